package kore

import (
	"bufio"
	"context"
	"sync/atomic"
	"time"

	"example.com/kore/sdk/go/korepb"
)

const (
	// assignPeriod is how often partitions that lack a subscription are given one.
	assignPeriod = 10 * time.Millisecond
	// silenceCheckPeriod is how often a healthy tail looks for silent subscriptions.
	silenceCheckPeriod = 50 * time.Millisecond
	// subscriptionTimeout is when a silent connection is closed as dead.
	subscriptionTimeout = 10 * time.Second
	// Partitions that move to a node get a new subscription, so that the others are not disturbed.
	// Beyond perNodeMax subscriptions on one node, they are merged.
	perNodeMax = 4
)

// subscriptions keeps one tail's partitions subscribed to their leaders, or to the followers that
// the leaders redirect them to. One goroutine owns it.
//
//   - A page is accepted only from its partition's current subscription, and only if it begins where
//     the previous page ended. So no failover can skip or repeat an event.
//   - A silent leader may only be slow. It loses a partition only once another node leads it.
type subscriptions struct {
	client *Client
	stream *korepb.StreamInfo
	tailOptions
	cursors map[uint32]*cursor
	open    map[*subscription]bool
	events  chan subscriptionEvent
}

type tailOptions struct {
	// isWhole is set if the partitions that the stream gains are read too.
	isWhole bool
	// mayBeStale is set if the control group did not confirm the stream, until that gives a page.
	mayBeStale bool
}

type cursor struct {
	next   Start
	server *subscription
	// follower is the node to try next in place of the leader, or 0.
	follower uint32
}

type server struct {
	node       uint32
	isFollower bool
}

type subscription struct {
	server
	partitions int
	cancel     context.CancelFunc
	// waitingSince is when its listener began to wait for the node, or 0 while it does not.
	waitingSince atomic.Int64
	isSilent     bool
}

// subscriptionEvent has a push, or nil when the connection has ended.
type subscriptionEvent struct {
	from *subscription
	push *korepb.Push
}

func newSubscriptions(c *Client, stream *korepb.StreamInfo, from map[uint32]Start, options tailOptions) *subscriptions {
	s := &subscriptions{client: c, stream: stream, tailOptions: options, cursors: map[uint32]*cursor{}, open: map[*subscription]bool{}, events: make(chan subscriptionEvent)}
	for partition, start := range from {
		s.cursors[partition] = &cursor{next: start}
	}
	return s
}

// run forwards pages until an error that a retry cannot fix.
func (s *subscriptions) run(ctx context.Context, out *pageQueue) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for isSettled := false; ; {
		select {
		case <-timer.C:
			var err error
			if isSettled, err = s.assign(ctx); err != nil {
				return err
			}
			if timer.Reset(assignPeriod); isSettled {
				timer.Reset(silenceCheckPeriod)
			}
		case event := <-s.events:
			hasMoved, err := s.receive(ctx, event, out)
			if err != nil {
				return err
			}
			if hasMoved && isSettled {
				isSettled = false
				timer.Reset(assignPeriod)
			}
		case <-ctx.Done():
			return ErrClosed
		}
	}
}

// receive reports whether any partition has lost its subscription.
func (s *subscriptions) receive(ctx context.Context, event subscriptionEvent, out *pageQueue) (hasMoved bool, err error) {
	from := event.from
	if !s.open[from] {
		return false, nil
	}
	if event.push == nil {
		s.client.router.suspect(from.node)
		s.close(from)
		return true, nil
	}
	from.isSilent = false
	for s.isWhole && uint32(len(s.cursors)) < event.push.Partitions {
		partition := uint32(len(s.cursors))
		s.cursors[partition], hasMoved = &cursor{next: AtOffset(0)}, true
	}
	accepted := event.push.Pages[:0]
	for _, page := range event.push.Pages {
		switch c := s.cursors[page.Partition]; {
		case c == nil || c.server != from:
		case c.next.kind == startAtOffset && c.next.value != page.FirstOffset, page.NextOffset < page.FirstOffset:
			s.close(from)
			hasMoved = true
		default:
			c.next = AtOffset(page.NextOffset)
			accepted = append(accepted, page)
		}
	}
	if len(accepted) > 0 {
		s.mayBeStale = false
		out.put(ctx, accepted)
	}
	return hasMoved || len(event.push.Stops) > 0, s.stop(ctx, from, event.push.Stops)
}

func (s *subscriptions) stop(ctx context.Context, from *subscription, stops []*korepb.PartitionStop) error {
	router, isStreamUnknown := s.client.router, false
	for _, stop := range stops {
		c := s.cursors[stop.Partition]
		if c == nil || c.server != from {
			continue
		}
		switch refusal := refusalFrom(stop.Reason); {
		case refusal.Reason == Busy && !from.isFollower:
			c.follower = router.chooseFollower(s.group(stop.Partition), from.node, stop.GetPreferredFollower())
		case refusal.Reason == notLeader:
			router.redirect(from.node, s.group(stop.Partition), stop.Reason.GetNotLeader().GetLeader())
		case refusal.Reason == UnknownStream:
			isStreamUnknown = true
		case refusal.Reason == UnknownPartition:
			// The partition is new, and the node's map does not have it yet.
		case refusal.Invalid:
			return refusal
		}
		s.release(c)
	}
	// Either the stream has been dropped, or the node's map does not have it yet.
	if isStreamUnknown {
		if m, err := s.client.latestMap(ctx); err == nil && m.streams[s.stream.Name].GetId() != s.stream.Id {
			// The name may have been another stream's since before the tail was opened.
			if s.mayBeStale && m.streams[s.stream.Name] != nil {
				return &NotAttemptedError{Reason: Unavailable, Detail: "the tail was opened by a stale map"}
			}
			return invalid(UnknownStream, "%s", s.stream.Name)
		}
	}
	return nil
}

// assign subscribes each partition that needs it, and reports whether all have a live subscription.
func (s *subscriptions) assign(ctx context.Context) (isSettled bool, err error) {
	router, now := s.client.router, monotonic()
	for sub := range s.open {
		since := time.Duration(sub.waitingSince.Load())
		if since == 0 || now-since < silenceTimeout {
			continue
		}
		if !sub.isSilent {
			sub.isSilent = true
			router.suspect(sub.node)
		}
		if sub.isFollower || now-since >= subscriptionTimeout {
			s.close(sub)
		}
	}
	isSettled = true
	arrivals := map[server][]uint32{}
	for partition, c := range s.cursors {
		if c.server != nil && !c.server.isSilent {
			continue
		}
		isSettled = false
		target := server{c.follower, true}
		if c.follower = 0; target.node == 0 {
			leader, refusal := router.findLeader(s.group(partition))
			if refusal != nil {
				return false, refusal
			}
			target = server{leader, false}
		}
		if target.node != 0 && (c.server == nil || c.server.node != target.node) {
			arrivals[target] = append(arrivals[target], partition)
		}
	}
	for target, partitions := range arrivals {
		s.subscribe(ctx, target, partitions)
	}
	return isSettled, nil
}

func (s *subscriptions) subscribe(ctx context.Context, target server, partitions []uint32) {
	for _, partition := range partitions {
		s.release(s.cursors[partition])
	}
	siblings := 0
	for sub := range s.open {
		if sub.server == target {
			siblings++
		}
	}
	for partition, c := range s.cursors {
		if siblings >= perNodeMax && c.server != nil && c.server.server == target {
			s.release(c)
			partitions = append(partitions, partition)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	sub := &subscription{server: target, partitions: len(partitions), cancel: cancel}
	sub.waitingSince.Store(int64(monotonic()))
	s.open[sub] = true
	if target.isFollower {
		s.client.counters.followerReads.Add(1)
	}
	request := &korepb.TailRequest{Stream: s.stream.Name, StreamId: &s.stream.Id, Direct: true, FollowerRead: target.isFollower}
	for _, partition := range partitions {
		c := s.cursors[partition]
		c.server = sub
		request.From = append(request.From, c.next.position(partition))
	}
	go func() {
		s.listen(ctx, sub, request)
		s.report(ctx, subscriptionEvent{from: sub})
	}()
}

// listen forwards a subscription's pushes until its connection ends. It runs on its own goroutine.
func (s *subscriptions) listen(ctx context.Context, sub *subscription, request *korepb.TailRequest) {
	by := s.client.router.wayTo(sub.node)
	opening, err := appendFrame([]byte(tailOpening), request)
	if err != nil || by == nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(by.ctx, cancel)()
	socket, err := s.client.router.dialBy(ctx, by.via, sub.node, opening)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	// Time spent waiting for the application is not silence.
	reader := bufio.NewReader(readFunc(func(buffer []byte) (int, error) {
		sub.waitingSince.Store(int64(monotonic()))
		defer sub.waitingSince.Store(0)
		return socket.Read(buffer)
	}))
	for ctx.Err() == nil {
		frame, err := readFrame(reader)
		if err != nil {
			return
		}
		push, err := decodePush(frame)
		if err != nil {
			return
		}
		s.report(ctx, subscriptionEvent{sub, push})
	}
}

func (s *subscriptions) report(ctx context.Context, event subscriptionEvent) {
	select {
	case s.events <- event:
	case <-ctx.Done():
	}
}

// release takes a partition from its subscription, and ends a subscription that has no other.
func (s *subscriptions) release(c *cursor) {
	if sub := c.server; sub != nil {
		c.server = nil
		if sub.partitions--; sub.partitions == 0 {
			sub.cancel()
			delete(s.open, sub)
		}
	}
}

func (s *subscriptions) close(sub *subscription) {
	for _, c := range s.cursors {
		if c.server == sub {
			s.release(c)
		}
	}
}

func (s *subscriptions) group(partition uint32) group {
	return group((s.stream.First + partition) % s.client.router.clusterMap.Load().partitions)
}

// findLeader returns the group's leader. If none is usable, it returns 0 and requests a refresh.
func (r *router) findLeader(g group) (uint32, *NotAttemptedError) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := r.leader(g); n != nil {
		return n.id, nil
	}
	r.requestRefresh(g)
	return 0, r.checkLogin()
}

// chooseFollower returns a follower that is not suspected, or 0. The leader's preference comes first,
// because it spreads readers evenly. It may be a relay, which has no replica.
func (r *router) chooseFollower(g group, leader, preferred uint32) uint32 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, id := range append([]uint32{preferred}, r.clusterMap.Load().replicas(g)...) {
		if n := r.nodes[id]; n != nil && id != leader && !n.isSuspect.Load() {
			return id
		}
	}
	return 0
}
