package kore

import (
	"bufio"
	"net"
	"runtime"
	"sync"
	"time"

	"example.com/kore/sdk/go/korepb"
)

const (
	readBytes = 32 << 10
	// unsentBytesMax bounds the calls that wait for a stalled socket. Further calls are busy.
	unsentBytesMax = 64 << 20
	// keptBytesMax is the largest write buffer that is kept for reuse.
	keptBytesMax = 1 << 20
	// The writer writes as soon as it has encoded writeBytes.
	writeBytes = 64 << 10
)

// pipeline is one logged-in connection for calls. It never reconnects. Each copy that it accepts
// gets exactly one result, unless the caller abandons it first.
//
// A node counts a call's timeout from its arrival. So the time that a call waits here is taken off its
// timeout, and a call with none left is not sent.
type pipeline struct {
	socket net.Conn
	// wake tells the writer of unsent bytes, or that the pipeline has closed.
	wake      chan struct{}
	confirmer confirmer

	mu                sync.Mutex
	isClosed          bool
	unsent            sendQueue
	inFlight          map[uint64]*attempt
	lastCorrelationID uint64
	lastHeard         time.Duration
	// dueSince is when the first call since the node last sent anything was made, or 0. It outlives
	// that call, so that calls with short timeouts still show a silence.
	dueSince time.Duration
}

// sendQueue has the messages that have yet to be written, and their bytes one after another.
type sendQueue struct {
	messages []queuedMessage
	bytes    []byte
}

// queuedMessage is the body of a call or, without a correlation ID, a whole frame.
type queuedMessage struct {
	correlationID uint64
	options       callOptions
	since         time.Duration
	end           int
}

// attempt is one copy of a request, in flight. Its times are readings of [monotonic].
type attempt struct {
	// group is noGroup for a question that is not for a leader.
	group group
	// due is from when a response is expected. Only a long poll's is later than its sending.
	due      time.Duration
	deadline time.Duration
	done     chan result
}

// result is how a copy ended: with a response, or else with the reason why none came.
type result struct {
	response *korepb.CallResponse
	// The usual responses to a batch and to a get are decoded into these, in place of response.
	receipt *Receipt
	row     *Row
	isRead  bool
	lost    Reason
}

var attempts = sync.Pool{New: func() any { return &attempt{done: make(chan result, 1)} }}

func newPipeline(socket net.Conn) *pipeline {
	return &pipeline{socket: socket, wake: make(chan struct{}, 1), inFlight: map[uint64]*attempt{}, lastHeard: monotonic()}
}

// send queues a copy, and returns its correlation ID. If it refuses, nothing was sent.
func (p *pipeline) send(a *attempt, now time.Duration, options callOptions, body []byte) (uint64, Reason) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed {
		return 0, notLeader
	}
	if len(p.unsent.bytes) > unsentBytesMax {
		return 0, Busy
	}
	if p.dueSince == 0 && a.due == now {
		p.dueSince = now
	}
	p.lastCorrelationID++
	p.inFlight[p.lastCorrelationID] = a
	if len(p.unsent.messages) == 0 {
		signal(p.wake)
	}
	p.unsent.bytes = append(p.unsent.bytes, body...)
	p.unsent.messages = append(p.unsent.messages, queuedMessage{p.lastCorrelationID, options, now, len(p.unsent.bytes)})
	return p.lastCorrelationID, ""
}

// describe asks for the node's view of the cluster. The response goes to the router.
func (p *pipeline) describe(knownVersion uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unsent.bytes, _ = appendFrame(p.unsent.bytes, describeCall(knownVersion))
	p.unsent.messages = append(p.unsent.messages, queuedMessage{end: len(p.unsent.bytes)})
	signal(p.wake)
}

func describeCall(knownVersion uint64) *korepb.Call {
	return &korepb.Call{Request: &korepb.Call_Describe{Describe: &korepb.DescribeRequest{KnownVersion: knownVersion}}}
}

// finish gives a copy its result, unless it has had one.
func (p *pipeline) finish(correlationID uint64, r result) {
	p.mu.Lock()
	a := p.inFlight[correlationID]
	delete(p.inFlight, correlationID)
	p.mu.Unlock()
	if a != nil {
		a.done <- r
	}
}

// review ends each copy for which check gives a reason. It returns since when the node has owed a
// response and sent nothing, or 0, and whether there is any more to review.
func (p *pipeline) review(check func(*attempt) Reason) (silentSince time.Duration, isBusy bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	silentSince = p.dueSince
	for id, a := range p.inFlight {
		if since := max(a.due, p.lastHeard); silentSince == 0 || since < silentSince {
			silentSince = since
		}
		if lost := check(a); lost != "" {
			delete(p.inFlight, id)
			a.done <- result{lost: lost}
		}
	}
	return silentSince, len(p.inFlight) > 0
}

func (p *pipeline) heardAt() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lastHeard
}

func (p *pipeline) close() {
	p.socket.Close()
	p.mu.Lock()
	p.isClosed = true
	p.mu.Unlock()
	signal(p.wake)
	p.review(func(*attempt) Reason { return Interrupted })
}

// write sends the calls that are ready together, until the pipeline closes.
func (p *pipeline) write() {
	var spare sendQueue
	var out []byte
	for range p.wake {
		// Callers that are already runnable can then add their calls to this write.
		runtime.Gosched()
		p.mu.Lock()
		sending, isClosed := p.unsent, p.isClosed
		p.unsent = sendQueue{spare.messages[:0], spare.bytes[:0]}
		p.mu.Unlock()
		if isClosed {
			return
		}
		now, start := monotonic(), 0
		for i, m := range sending.messages {
			body := sending.bytes[start:m.end]
			if start = m.end; m.correlationID == 0 {
				out = append(out, body...)
			} else if m.options.timeout -= now - m.since; m.options.timeout > 0 {
				out = appendCall(out, m.correlationID, m.options, body)
			}
			if len(out) >= writeBytes || i+1 == len(sending.messages) {
				if _, err := p.socket.Write(out); err != nil {
					p.close()
					return
				}
				now, out = monotonic(), out[:0]
			}
		}
		if spare = sending; cap(spare.bytes) > keptBytesMax {
			spare, out = sendQueue{}, nil
		}
	}
}

// read passes each response to its copy, until the connection fails. It calls heard whenever bytes
// arrive, and gives learn every response that may concern routing.
func (p *pipeline) read(heard func(), learn func(*korepb.CallResponse)) error {
	reader := bufio.NewReaderSize(readFunc(func(buffer []byte) (int, error) {
		n, err := p.socket.Read(buffer)
		if n > 0 {
			p.mu.Lock()
			p.lastHeard, p.dueSince = monotonic(), 0
			p.mu.Unlock()
			heard()
		}
		return n, err
	}), readBytes)
	for {
		frame, err := borrowFrame(reader)
		if err != nil {
			return err
		}
		correlationID, r, err := decodeResponse(frame)
		if err != nil {
			return err
		}
		if r.response != nil {
			if hasSpare := r.response.HasSpareCapacity; hasSpare != nil {
				p.confirmer.hasSpareCapacity.Store(*hasSpare)
			}
			learn(r.response)
		}
		p.finish(correlationID, r)
	}
}

type readFunc func([]byte) (int, error)

func (f readFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// signal wakes the receiver of a channel with room for one, and never waits.
func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

var processStart = time.Now().Add(-time.Hour)

// monotonic reads the monotonic clock. A reading is never near 0, which can stand for "never".
func monotonic() time.Duration { return time.Since(processStart) }
