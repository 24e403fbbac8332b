package kore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/proto"
)

const (
	groupRetryDelay = 50 * time.Millisecond
	// heartbeatHoldMax is the longest that a coordinator delays a heartbeat's response.
	heartbeatHoldMax = time.Second
)

// membership is a consumer's member ID and its assignment. It never changes.
type membership struct {
	member     string
	generation uint32
	// partitions has the generation in which each partition was assigned.
	partitions map[uint32]uint32
}

func newMembership() *membership { return &membership{member: fmt.Sprintf("%016x", rand.Uint64())} }

// session sends the heartbeats that keep a consumer in its group, whatever the application is doing.
// A member that has been removed joins again at its next poll, with a new ID that fences its requests.
type session struct {
	client *Client
	config *GroupConfig
	host   string
	// changed has a signal when latest or err is new.
	changed chan struct{}
	// idleSince is when the last poll ended, or 0 during a poll.
	idleSince atomic.Int64
	// longestIdle is the longest time between two polls. After a removal the member asks for a release
	// timeout that covers it, or slow members would remove each other in turn.
	longestIdle atomic.Int64
	// retries has the events that a processor is retrying, which each heartbeat reports.
	retries atomic.Pointer[map[uint32]*korepb.EventRetry]

	// Only the goroutine that sends the heartbeats uses these.
	streamID uint32
	// replaces is the only member whose instance this one may take.
	replaces     string
	wasRemoved   bool
	releaseMsMax uint64

	mu     sync.Mutex
	latest *membership
	err    error
	// acked is the latest membership that the consumer has applied.
	acked *membership
	// interrupt ends the heartbeat in flight, so that the next can carry an acknowledgement.
	interrupt context.CancelFunc
}

func beginSession(ctx context.Context, c *Client, config *GroupConfig, streamID uint32) (*session, error) {
	s := &session{client: c, config: config, changed: make(chan struct{}, 1), interrupt: func() {}}
	s.releaseMsMax = millis(config.ReleaseTimeout)
	s.host, _ = os.Hostname()
	s.acked = newMembership()
	s.latest, s.streamID = s.acked, streamID
	for s.latest.generation == 0 {
		var err error
		if s.latest, err = s.heartbeat(ctx, s.acked, 0); err != nil {
			return nil, err
		}
	}
	s.noteIdle()
	return s, nil
}

func (s *session) noteIdle() { s.idleSince.Store(int64(monotonic())) }

func (s *session) beginPoll() {
	if since := s.idleSince.Swap(0); since != 0 {
		s.longestIdle.Store(max(s.longestIdle.Load(), int64(monotonic())-since))
	}
}

// run ends with the context, or after an error that a retry cannot fix.
func (s *session) run(ctx context.Context) {
	for ctx.Err() == nil {
		beat, cancel := context.WithCancel(ctx)
		s.mu.Lock()
		known, acked := s.latest, s.acked
		s.interrupt = cancel
		s.mu.Unlock()
		if acked.member != known.member {
			<-beat.Done()
			continue
		}

		next, err := s.heartbeat(beat, known, acked.generation)
		isInterrupted := beat.Err() != nil
		cancel()
		switch {
		case err == nil && next.generation > known.generation:
			s.publish(next, nil)
		case err == nil && next.generation == known.generation, isInterrupted:
		case errors.Is(err, unknownMember):
			s.replaces, s.wasRemoved = known.member, true
			s.releaseMsMax = min(10*s.releaseMsMax, 1<<31)
			s.publish(newMembership(), nil)
		case err != nil && !IsRetryable(err):
			s.publish(known, err)
			return
		default:
			// An older assignment comes from a coordinator that has lost its leadership.
			sleep(ctx, groupRetryDelay)
		}
	}
}

func (s *session) publish(m *membership, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest, s.err = m, err
	signal(s.changed)
}

func (s *session) state() (*membership, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.latest, s.err
}

// acknowledge lets the coordinator give away the partitions that are not in the membership.
func (s *session) acknowledge(m *membership) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.acked = m
	s.interrupt()
}

func (s *session) heartbeat(ctx context.Context, known *membership, acked uint32) (*membership, error) {
	neededMs := min(2*millis(time.Duration(s.longestIdle.Load())), s.releaseMsMax)
	heartbeat := &korepb.GroupHeartbeat{
		Member:           known.member,
		Client:           &korepb.ClientInfo{Id: s.config.Name, Host: s.host},
		Stream:           s.config.Stream,
		Replaces:         proto.String(s.replaces),
		IsRejoin:         s.wasRemoved,
		Partitions:       s.config.Partitions,
		SessionTimeoutMs: uint32(min(millis(s.config.SessionTimeout), 1<<31)),
		ReleaseTimeoutMs: uint32(min(max(millis(s.config.ReleaseTimeout), neededMs), 1<<31)),
		KnownGeneration:  known.generation,
		AckedGeneration:  acked,
	}
	if known.generation == 0 {
		heartbeat.StreamId, heartbeat.Start = &s.streamID, s.config.Start.position(0)
	}
	if retries := s.retries.Load(); retries != nil {
		heartbeat.Retries = *retries
	}
	if since := s.idleSince.Load(); since != 0 {
		heartbeat.IdleMs = uint32(min(millis(monotonic()-time.Duration(since)), 1<<31))
	}
	if s.config.Instance != "" {
		heartbeat.Instance = &s.config.Instance
	}
	request := &korepb.GroupRequest{Group: s.config.Group, Request: &korepb.GroupRequest_Heartbeat{Heartbeat: heartbeat}}
	response, err := s.client.callGroup(ctx, request, min(s.config.SessionTimeout/4, heartbeatHoldMax))
	if err != nil {
		return nil, err
	}
	assigned := response.GetAssigned()
	if assigned == nil {
		return nil, unexpectedResponse(RequestID{})
	}
	s.replaces = cmp.Or(assigned.InstanceHolder, s.replaces)
	return &membership{known.member, assigned.Generation, assigned.Partitions}, nil
}

// callGroup sends a request to its group's coordinator.
func (c *Client) callGroup(ctx context.Context, message *korepb.GroupRequest, hold time.Duration) (*korepb.GroupResponse, error) {
	r, err := c.do(ctx, request{
		route:        func(m *clusterMap) (group, *NotAttemptedError) { return m.groupOfName(message.Group), nil },
		hold:         hold,
		isRepeatable: true,
		withOptions: func(options *korepb.CallOptions) *korepb.Call {
			message.Options = options
			return &korepb.Call{Request: &korepb.Call_Group{Group: message}}
		},
	})
	return r.response.GetGroup(), err
}

// CommittedOffsets returns a group's committed offset in each partition of the stream that has one.
func (c *Client) CommittedOffsets(ctx context.Context, group, stream string) (map[uint32]uint64, error) {
	return c.fetchOffsets(ctx, group, stream, nil)
}

func (c *Client) fetchOffsets(ctx context.Context, group, stream string, partitions []uint32) (map[uint32]uint64, error) {
	wanted := &korepb.GroupRequest_Partitions{}
	for _, partition := range partitions {
		wanted.Partitions = append(wanted.Partitions, &korepb.StreamPartitionRef{Stream: stream, Partition: partition})
	}
	response, err := c.callGroup(ctx, &korepb.GroupRequest{Group: group, Request: &korepb.GroupRequest_FetchOffsets{FetchOffsets: wanted}}, 0)
	if err != nil {
		return nil, err
	}
	if response.GetOffsets() == nil {
		return nil, unexpectedResponse(RequestID{})
	}
	offsets := map[uint32]uint64{}
	for _, entry := range response.GetOffsets().Offsets {
		if entry.Partition.GetStream() == stream {
			offsets[entry.Partition.Partition] = entry.Offset
		}
	}
	return offsets, nil
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
