package kore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/proto"
)

// Client is a connection to a cluster. It is safe for concurrent use, and one is enough for a
// process: concurrent calls share its connections, which it opens when it first needs them.
type Client struct {
	config   Config
	router   *router
	budget   retryBudget
	repeats  repeatPacer
	counters counters
	isClosed atomic.Bool
	cancel   context.CancelFunc
}

// Connect gets the cluster's map from any one of the servers. It fails once all of them have failed.
func Connect(ctx context.Context, config Config) (*Client, error) {
	config.Timeout = min(cmp.Or(config.Timeout, defaultTimeout), forEver)
	if len(config.Servers) == 0 {
		config.Servers = []string{defaultServer}
	}
	var err error
	if config.credentials, err = config.loadCredentials(); err != nil {
		return nil, err
	}
	description, err := describeAnySeed(ctx, &config)
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(context.Background())
	c := &Client{config: config, cancel: cancel}
	c.router = newRouter(lifetime, &c.config, description)
	resolveAll(ctx, c.router.clusterMap.Load().addresses)
	go c.router.runMonitor()
	return c, nil
}

// Close ends the client's connections, tails and calls. Leave any consumer groups first.
func (c *Client) Close() error {
	c.isClosed.Store(true)
	c.cancel()
	return nil
}

// Commit applies the batch atomically and at most once. The error is nil only if it committed, and is
// otherwise an [*AbortedError], a [*NotAttemptedError] or an [*UnknownOutcomeError].
//
// Cancelling the context stops the wait, but not a batch that has been sent.
func (c *Client) Commit(ctx context.Context, batch *Batch) (*Receipt, error) {
	if count := batch.elements(); count > elementsMax {
		return nil, invalid(TooLarge, "the batch has about %d parts and headers", count)
	}
	if !batch.id.IsZero() || batch.isReadOnly() {
		return c.commitAs(ctx, batch, batch.id)
	}
	began := monotonic()
	receipt, err := c.commitAs(ctx, batch, c.GenerateID(batch))
	// Not errors.Is, which could find the refusal behind an unknown outcome.
	if refusal, ok := err.(*NotAttemptedError); !ok || refusal.Reason != IDFromFuture {
		return receipt, err
	}
	// No copy has run and the caller has not seen the ID, so the batch can take another.
	refusedAt := monotonic()
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout-(refusedAt-began))
	defer cancel()
	if err := c.router.refreshUntil(ctx, func() bool { return c.router.clock.hasComparedSince(refusedAt) }); err != nil {
		return nil, err
	}
	return c.commitAs(ctx, batch, c.GenerateID(batch))
}

func (c *Client) commitAs(ctx context.Context, batch *Batch, id RequestID) (*Receipt, error) {
	e := newEncoder()
	defer e.release()
	if e.batch(batch, id); e.err != nil {
		return nil, invalid(Malformed, "%v", e.err)
	}
	route := func(m *clusterMap) (group, *NotAttemptedError) { return m.route(batch, id) }
	hasPartitions := func(m *clusterMap) bool { return m.hasPartitions(batch, id) }
	r, err := c.do(ctx, request{route: route, body: e.out, batch: batch, id: id, hasPartitions: hasPartitions})
	if err != nil {
		return nil, err
	}
	receipt, err := r.outcome(batch, id)
	if err != nil {
		return nil, err
	}
	// An operator may have freed the values in a stored outcome.
	areReadsValid := len(receipt.Reads) == len(batch.reads) || (receipt.Replayed && len(receipt.Reads) == 0)
	if !areReadsValid || len(receipt.Writes) != len(batch.writes) || len(receipt.Events) != len(batch.events) {
		return nil, unexpectedResponse(id)
	}
	return receipt, nil
}

func (r result) outcome(batch *Batch, id RequestID) (*Receipt, error) {
	if r.receipt != nil {
		r.receipt.ID = id
		return r.receipt, nil
	}
	switch it := r.response.GetResponse().(type) {
	case *korepb.CallResponse_Committed:
		receipt := receiptFrom(it.Committed)
		receipt.ID, receipt.Replayed = id, r.response.Replayed
		return receipt, nil
	case *korepb.CallResponse_Aborted:
		abort := abortFrom(it.Aborted, batch)
		abort.Replayed = r.response.Replayed
		return nil, abort
	case *korepb.CallResponse_NoOutcome:
		return nil, &UnknownOutcomeError{Reason: NoOutcome, ID: id}
	}
	return nil, unexpectedResponse(id)
}

// GenerateID returns a new ID for [Batch.WithID], for a caller that wants to record the ID before it
// commits. The cluster remembers such an ID for its ID window, 60 seconds by default.
func (c *Client) GenerateID(batch *Batch) RequestID {
	// Any partition can remember the ID, but the home takes part in the batch anyway.
	home, _ := c.router.clusterMap.Load().home(batch)
	return generatedID(c.router.clock.nowMs(), max(home, 0), rand.Uint64())
}

// Get reads one key, linearizably. It returns nil if the key is absent. To read several keys at one
// instant, commit a batch of [Batch.Read]s.
func (c *Client) Get(ctx context.Context, key Key) (*Row, error) {
	e := newEncoder()
	defer e.release()
	if e.get(key); e.err != nil {
		return nil, invalid(Malformed, "%v", e.err)
	}
	route := func(m *clusterMap) (group, *NotAttemptedError) { return m.groupOfKey(key), nil }
	r, err := c.do(ctx, request{route: route, body: e.out, isRepeatable: true, isGet: true, key: key})
	if err != nil {
		return nil, err
	}
	if r.isRead {
		return r.row, nil
	}
	if read := r.response.GetRead(); read != nil {
		return rowFrom(read.Row), nil
	}
	return nil, unexpectedResponse(RequestID{})
}

// Put sets one key, and returns its new version.
func (c *Client) Put(ctx context.Context, key Key, value []byte) (uint64, error) {
	receipt, err := c.Commit(ctx, NewBatch().Put(key, value))
	if err != nil {
		return 0, err
	}
	return receipt.Writes[0].Version, nil
}

// Delete removes one key. It succeeds if the key is absent.
func (c *Client) Delete(ctx context.Context, key Key) error {
	_, err := c.Commit(ctx, NewBatch().Delete(key))
	return err
}

// Append publishes one event.
func (c *Client) Append(ctx context.Context, stream string, event Event) (EventOffset, error) {
	receipt, err := c.Commit(ctx, NewBatch().Append(stream, event))
	if err != nil {
		return EventOffset{}, err
	}
	return receipt.Events[0], nil
}

// EndOffset returns the offset that the partition's next event will get. It is linearizable.
func (c *Client) EndOffset(ctx context.Context, stream string, partition uint32) (uint64, error) {
	of := &korepb.StreamPartitionRef{Stream: stream, Partition: partition}
	route := func(m *clusterMap) (group, *NotAttemptedError) { return m.groupOfPartition(stream, partition) }
	body, err := proto.Marshal(&korepb.Call{Request: &korepb.Call_EndOffset{EndOffset: of}})
	if err != nil {
		return 0, invalid(Malformed, "%v", err)
	}
	hasPartitions := func(m *clusterMap) bool { return partition < m.streams[stream].GetPartitions() }
	r, err := c.do(ctx, request{route: route, body: body, isRepeatable: true, hasPartitions: hasPartitions})
	if err != nil {
		return 0, err
	}
	if end, ok := r.response.GetResponse().(*korepb.CallResponse_EndOffset); ok {
		return end.EndOffset, nil
	}
	return 0, unexpectedResponse(RequestID{})
}

// ask sends a request that is safe to repeat.
func (c *Client) ask(ctx context.Context, route func(*clusterMap) (group, *NotAttemptedError), message *korepb.Call) (result, error) {
	body, err := proto.Marshal(message)
	if err != nil {
		return result{}, invalid(Malformed, "%v", err)
	}
	return c.do(ctx, request{route: route, body: body, isRepeatable: true})
}

func describeAnySeed(ctx context.Context, config *Config) (*korepb.ClusterDescription, error) {
	description, cause := firstSuccess(ctx, config.Servers, func(ctx context.Context, address string) (*korepb.ClusterDescription, error) {
		address = strings.TrimSpace(address)
		ips, err := resolveSeed(ctx, address)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", address, err)
		}
		// Each address may be another node, so each counts as a seed.
		description, err := firstSuccess(ctx, ips, func(ctx context.Context, ip string) (*korepb.ClusterDescription, error) {
			return describeSeed(ctx, config, address, ip)
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", address, err)
		}
		return description, nil
	})
	if cause == nil {
		return description, nil
	}
	if errors.Is(cause, Unauthenticated) {
		return nil, invalid(Unauthenticated, "the token is missing, wrong or revoked")
	}
	return nil, &NotAttemptedError{Reason: Unavailable, Detail: "no server responded", Cause: cause}
}

func describeSeed(ctx context.Context, config *Config, address, ip string) (*korepb.ClusterDescription, error) {
	ctx, cancel := context.WithTimeout(ctx, config.Timeout)
	defer cancel()
	opening, _ := appendFrame([]byte(pipelineOpening), describeCall(0))
	socket, err := config.dialAt(ctx, address, []string{ip}, nil, opening)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	for {
		var response korepb.CallResponse
		if err := readMessage(socket, &response); err != nil {
			if ctx.Err() == nil && config.credentials.tls == nil {
				return nil, fmt.Errorf("%w; a secured cluster needs TLS", err)
			}
			return nil, cmp.Or(ctx.Err(), err)
		}
		if refusal := response.GetNotAttempted(); refusal != nil {
			return nil, refusalFrom(refusal)
		}
		if description := response.GetDescription(); description.GetMap() != nil {
			return description, nil
		}
	}
}
