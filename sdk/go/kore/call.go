package kore

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"example.com/kore/sdk/go/korepb"
	"google.golang.org/protobuf/proto"
)

// immediateRetries is how many retries after a leader change have no backoff. A batch can meet two
// leadership transfers in a row: its home's and another partition's.
const immediateRetries = 2

// request is what a call sends, and where.
type request struct {
	// route returns the group to send to. It runs for each copy, because the map may change.
	route func(*clusterMap) (group, *NotAttemptedError)
	// body is the encoded request field of a Call.
	body []byte
	// withOptions replaces body for a request that carries its own options.
	withOptions func(*korepb.CallOptions) *korepb.Call
	// hold is how long the node may delay the response on purpose.
	hold  time.Duration
	batch *Batch
	id    RequestID
	// hasPartitions is set if the request can name a stream's partitions. It reports whether the map
	// has them all.
	hasPartitions func(*clusterMap) bool
	// isAboutNames is set if a refusal for an unknown name is authoritative.
	isAboutNames bool
	// isRepeatable is set for a read or a group request. Its caller has no use for the knowledge that
	// an earlier copy may have run, and needs to know why the last was invalid.
	isRepeatable bool
	isGet        bool
	// key is that of a get.
	key Key
}

// call is one request across all its copies. It runs on its caller's goroutine.
//
//   - It has one copy in flight, and every copy has the same bytes but for its options.
//   - Once any copy may have run, only a final response settles it. Any other ending is unknown.
type call struct {
	request
	client   *Client
	ctx      context.Context
	began    time.Duration
	deadline time.Duration
	// retryCutoff is when the last retry may start. A later one would probably be cut short by the
	// deadline, and turn "not attempted" into "unknown".
	retryCutoff time.Duration
	copies      int
	// hasLostLeader exempts the call from the retry budget, because such a backlog is finite.
	hasLostLeader bool
	// unknown is set once any copy may have run.
	unknown     Reason
	lastRefusal *NotAttemptedError
	// isRepeat is set if the call repeats one that has just failed. Each copy then needs a turn.
	isRepeat bool
	hasTurn  bool
	lastSent time.Duration
	// needsHome is set once a remote coordinator has said that only the home can take the batch.
	needsHome bool
	// home is where the last copy was routed, and ticket is 0 until a share limits the call.
	home   group
	ticket uint32
}

// do runs the request until it has a response that is neither not_attempted nor unknown.
func (c *Client) do(ctx context.Context, req request) (result, error) {
	timeout := c.config.Timeout + req.hold
	if req.id.isUndated {
		timeout = min(timeout, undatedTimeoutMax)
	}
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline))
	}
	now := monotonic()
	call := call{request: req, client: c, ctx: ctx, began: now, deadline: now + timeout, retryCutoff: now + timeout - timeout/8}
	c.budget.earn()
	c.counters.calls.Add(1)
	call.isRepeat = c.repeats.recognize(now, &req)
	r, err := call.run()
	if err == nil {
		c.repeats.noteServed(call.isRepeat, call.lastSent, timeout)
	} else if refusal, ok := err.(*NotAttemptedError); !ok || invitesRepeat(refusal) {
		c.repeats.noteFailure(monotonic(), req.digest())
	}
	return r, err
}

func (c *call) run() (result, error) {
	router := c.client.router
	for {
		now, m := monotonic(), router.clusterMap.Load()
		if now >= c.deadline || c.cause() != nil {
			return result{}, c.giveUp()
		}
		g, refusal := c.route(m)
		if refusal != nil {
			if err := c.handleInvalid(refusal, true); err != nil {
				return result{}, err
			}
			continue
		}
		c.home = g
		if share, since := c.share(); share < wholeShare {
			if c.unknown != "" {
				c.ticket = 1
			} else if c.ticket == 0 {
				if c.ticket = drawTicket(c.isGet); c.isRepeat {
					c.lastRefusal = overloaded()
					c.wait(nil, min(repeatPause, c.deadline-now))
					continue
				}
			}
			if c.ticket > share {
				if err := c.holdBack(since); err != nil {
					return result{}, err
				}
				continue
			}
		}
		options := callOptions{timeout: (c.deadline - now) / 10 * 9, coordinator: noGroup, ticket: c.ticket}
		if c.batch != nil && !c.needsHome {
			if options.coordinator = router.hotHomes.coordinator(m, g, c.batch, now); options.coordinator != noGroup {
				g = options.coordinator
			}
		}
		node, p := router.connection(g)
		if p == nil {
			changed, hasLeader, refusal := router.seek(g)
			if refusal != nil {
				return result{}, c.fail(refusal)
			}
			c.hasLostLeader = c.hasLostLeader || !hasLeader
			c.wait(changed, c.deadline-now)
			continue
		}
		if c.isRepeat && !c.hasTurn {
			c.awaitTurn(now)
			continue
		}
		c.hasTurn, c.lastSent = false, now
		var confirmation *confirmation
		if c.isGet && c.copies == 0 && p.confirmer.hasSpareCapacity.Load() {
			confirmation = router.askFollowers(g, node, now, c.deadline)
			options.isUnconfirmed = confirmation != nil
		}
		r, refusal := c.send(p, g, now, options)
		if read := r.response.GetUnconfirmed(); read != nil && confirmation != nil {
			if confirmation.confirms(read, c.ctx.Done()) {
				return result{isRead: true, row: rowFrom(read.Read.Row)}, nil
			}
			// The next copy leaves that to the leader, who may be another by now.
			router.refreshFor(g)
			continue
		}
		if refusal == nil && r.lost == "" {
			if r.lost, refusal = c.interpret(r.response, node, g, options); refusal == nil && r.lost == "" {
				return r, nil
			}
		}
		if err := c.prepareRetry(r.lost, refusal); err != nil {
			return result{}, err
		}
	}
}

func (c *call) share() (uint32, time.Duration) {
	return c.client.router.shares.of(c.client.router.clusterMap.Load(), c.home, &c.request)
}

// holdBack pauses a call that overload has refused. It fails the call if it has no time left, or if the
// overload had already outlasted its timeout when it began.
func (c *call) holdBack(overloadedSince time.Duration) error {
	c.ticket, c.lastRefusal = lastTicket, overloaded()
	if monotonic()-c.began >= holdMax {
		c.ticket = 0
	}
	if c.began-overloadedSince >= c.deadline-c.began || monotonic()+holdPause >= c.retryCutoff {
		return c.giveUp()
	}
	c.wait(nil, holdPause)
	return nil
}

// awaitTurn returns when a repeat has got its turn, or should ask again.
func (c *call) awaitTurn(now time.Duration) {
	wait := func(granted <-chan struct{}) { c.wait(granted, min(c.deadline-now, probeGap)) }
	if c.hasTurn = c.client.repeats.takeTurn(now, wait); !c.hasTurn && c.lastRefusal == nil {
		c.lastRefusal = &NotAttemptedError{Reason: Busy, RetryAfter: probeGap}
	}
}

// send sends one copy, and waits for it to end.
func (c *call) send(p *pipeline, g group, now time.Duration, options callOptions) (result, *NotAttemptedError) {
	body := c.body
	if c.withOptions != nil {
		var err error
		if body, err = proto.Marshal(c.withOptions(&korepb.CallOptions{TimeoutMs: options.timeoutMs(), Direct: true})); err != nil {
			return result{}, invalid(Malformed, "%v", err)
		}
	}
	// The node would close the connection, which other calls share. The margin is for the options.
	if len(body) > messageBytesMax-64 {
		return result{}, invalid(TooLarge, "the request has %d bytes", len(body))
	}
	a := attempts.Get().(*attempt)
	defer attempts.Put(a)
	a.group, a.due, a.deadline = g, now+c.hold, c.deadline
	c.copies++
	id, refused := p.send(a, now, options, body)
	if refused != "" {
		return result{}, &NotAttemptedError{Reason: refused}
	}
	c.client.router.monitor.activate()
	if c.copies > 1 {
		c.client.counters.retries.Add(1)
	}
	if options.coordinator != noGroup {
		c.client.counters.remotelyCoordinated.Add(1)
	}
	if done := c.ctx.Done(); done != nil {
		select {
		case r := <-a.done:
			return r, nil
		case <-done:
			p.finish(id, result{lost: TimedOut})
		}
	}
	return <-a.done, nil
}

// interpret returns why the response leaves the outcome unknown, or why the copy was not attempted.
// It returns neither for any other response, which is final.
func (c *call) interpret(response *korepb.CallResponse, from uint32, sentTo group, options callOptions) (Reason, *NotAttemptedError) {
	refusal, groupError := response.GetNotAttempted(), response.GetGroup().GetError()
	if unknown, ok := response.GetResponse().(*korepb.CallResponse_Unknown); ok {
		return unknownReason(unknown.Unknown), nil
	}
	if groupError != nil {
		switch reason := reasonOf(groupError); reason {
		case "", "unknown_outcome":
			return Interrupted, nil
		case "not_attempted":
			refusal = groupError.GetNotAttempted()
		default:
			return "", &NotAttemptedError{Reason: reason, Invalid: true}
		}
	}
	if refusal == nil {
		return "", nil
	}
	if hint := refusal.GetNotLeader(); hint != nil {
		if g := groupOf(hint.Partition); options.coordinator != noGroup && g != options.coordinator {
			c.needsHome = true
		} else {
			c.client.router.redirect(from, g, hint.GetLeader())
			if g != sentTo {
				// A stream has more partitions in the node's map than in ours.
				c.client.router.refreshClock()
			}
		}
	}
	return "", refusalFrom(refusal)
}

// prepareRetry waits until the next copy may be sent, or returns the error that ends the call.
func (c *call) prepareRetry(lost Reason, refusal *NotAttemptedError) error {
	var pause time.Duration
	isFree := lost == Interrupted
	if refusal == nil {
		c.unknown = lost
	} else if refusal.Invalid {
		return c.handleInvalid(refusal, false)
	} else if share, since := c.share(); refusal.Reason == Busy && c.unknown == "" && share < wholeShare {
		return c.holdBack(since)
	} else if isFree = refusal.Reason == notLeader; !isFree {
		c.lastRefusal, pause = refusal, refusal.RetryAfter
	}
	if lost == TooOld {
		c.client.router.refreshClock()
		return c.giveUp()
	}
	// Following a leader change adds no load to an overloaded node.
	c.hasLostLeader = c.hasLostLeader || isFree
	if !isFree || c.copies > immediateRetries {
		pause += backoff(c.copies - 1)
	}
	if monotonic()+pause >= c.retryCutoff || c.cause() != nil || !(c.hasLostLeader || c.client.budget.spend()) {
		return c.giveUp()
	}
	c.wait(nil, pause)
	return nil
}

// handleInvalid returns the error for a mistake in the request, or nil if the mistake was only that
// of a stale map. A name is reported as unknown only after a barrier through the control group.
func (c *call) handleInvalid(refusal *NotAttemptedError, isFromOwnMap bool) error {
	isStreamStale := (isFromOwnMap || c.hasPartitions != nil) && refusal.Reason == UnknownPartition
	if refusal.Reason == IDFromFuture {
		c.client.router.clock.isWallFast.Store(true)
		c.client.router.refreshClock()
	}
	if c.isAboutNames || !(refusal.Reason == UnknownTable || refusal.Reason == UnknownStream || isStreamStale) {
		return c.fail(refusal)
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.deadline-monotonic())
	defer cancel()
	m, err := c.client.latestMap(ctx)
	if err != nil {
		return c.giveUp()
	}
	if _, still := c.route(m); still != nil {
		return c.fail(still)
	}
	if isFromOwnMap {
		return nil
	}
	if refusal.Reason == UnknownTable && !m.tables[refusal.Detail] || refusal.Reason == UnknownStream && m.streams[refusal.Detail] == nil ||
		isStreamStale && !c.hasPartitions(m) {
		return c.fail(refusal)
	}
	c.wait(nil, min(backoff(c.copies-1), c.deadline-monotonic()))
	return nil
}

// wait returns when the channel closes, the time has passed, or the call is cancelled.
func (c *call) wait(changed <-chan struct{}, limit time.Duration) {
	if limit <= 0 {
		return
	}
	timer := time.NewTimer(limit)
	defer timer.Stop()
	select {
	case <-changed:
	case <-timer.C:
	case <-c.ctx.Done():
	case <-c.client.router.ctx.Done():
	}
}

// cause returns the error of the caller's context, or ErrClosed, if either has ended the call.
func (c *call) cause() error {
	if c.client.isClosed.Load() {
		return ErrClosed
	}
	return c.ctx.Err()
}

// giveUp returns the error for a call that has run out of time, retries or interest.
func (c *call) giveUp() error {
	cause := c.cause()
	// The monitor may notice the context's deadline a moment before the context does.
	if deadline, ok := c.ctx.Deadline(); ok && cause == nil && time.Until(deadline) < time.Millisecond {
		cause = context.DeadlineExceeded
	}
	if c.unknown != "" {
		return &UnknownOutcomeError{Reason: c.unknown, ID: c.id, Cause: cause}
	}
	refusal := *cmp.Or(c.lastRefusal, &NotAttemptedError{Reason: Unavailable, Detail: c.client.router.explainUnavailable()})
	refusal.Cause = cause
	return &refusal
}

// fail returns the refusal, unless an earlier copy may have run.
func (c *call) fail(refusal *NotAttemptedError) error {
	if c.unknown != "" && !c.isRepeatable {
		return &UnknownOutcomeError{Reason: c.unknown, ID: c.id, Cause: opaque(refusal)}
	}
	return refusal
}

// alterCluster makes a change of the metadata, and returns the version of the map that has it.
func (c *Client) alterCluster(ctx context.Context, change *korepb.AlterClusterRequest) (uint64, error) {
	change.ChangeId = rand.Uint64() | 1
	r, err := c.do(ctx, request{
		route:        func(*clusterMap) (group, *NotAttemptedError) { return controlGroup, nil },
		isAboutNames: true,
		withOptions: func(options *korepb.CallOptions) *korepb.Call {
			change.Options = options
			return &korepb.Call{Request: &korepb.Call_AlterCluster{AlterCluster: change}}
		},
	})
	if err != nil {
		return 0, err
	}
	if changed, ok := r.response.GetResponse().(*korepb.CallResponse_MapVersion); ok {
		return changed.MapVersion, nil
	}
	return 0, unexpectedResponse(RequestID{})
}

// latestMap returns a map that has every change that was made before the call.
func (c *Client) latestMap(ctx context.Context) (*clusterMap, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	version, err := c.alterCluster(ctx, &korepb.AlterClusterRequest{Change: &korepb.AlterClusterRequest_Barrier{Barrier: &korepb.Unit{}}})
	if err != nil {
		return nil, err
	}
	return c.router.awaitMap(ctx, version)
}

// unexpectedResponse is the error for a success of the wrong kind, or of a kind that this version
// does not know. It says nothing about the request.
func unexpectedResponse(id RequestID) error {
	return &UnknownOutcomeError{Reason: Interrupted, ID: id}
}
