package kore

import (
	"container/list"
	"hash/maphash"
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// turnCost is how many prompt responses earn one turn.
	turnCost = 4
	// creditMax is the most that is saved up before anything fails.
	creditMax = 4 * turnCost
	// probeGap is how long after the last turn the next one needs no credit.
	probeGap = 100 * time.Millisecond
	// promptDivisor is the part of its call's timeout within which a response is prompt.
	promptDivisor = 4
	failureMemory = time.Second
	failuresMax   = 1 << 16
)

var digestSeed = maphash.MakeSeed()

// repeatPacer paces the calls that an application repeats because they have just failed. Otherwise
// callers with short timeouts turn an outage's backlog into an overload that never ends.
//
//   - A repeat costs a turn, which comes back if it is served. Prompt responses earn more turns.
//   - A repeat that gets no turn waits, unsent, until its deadline. No other call ever waits here.
type repeatPacer struct {
	// isActive spares calls the lock while nothing has failed lately.
	isActive    atomic.Bool
	mu          sync.Mutex
	failures    map[uint64]failures
	lastFailure time.Duration
	forgetAt    time.Duration
	credit      int
	nextProbe   time.Duration
	// waiting holds a channel for each repeat, which is closed to give it its turn.
	waiting list.List
}

// failures are those of one request that have yet to be repeated.
type failures struct {
	count int
	last  time.Duration
}

// digest stands for a get's key, or for a batch's keys and its first event if it writes no key. It is
// zero for any other request.
func (r *request) digest() uint64 {
	if r.isGet {
		return maphash.Bytes(digestSeed, r.body)
	}
	if r.batch == nil {
		return 0
	}
	var digest uint64
	add := func(names ...string) {
		for _, name := range names {
			digest = digest*31 + maphash.String(digestSeed, name)
		}
	}
	for _, key := range r.batch.reads {
		add(key.Table, key.RoutingKey, key.Name)
	}
	for i := range r.batch.writes {
		key := &r.batch.writes[i].key
		add(key.Table, key.RoutingKey, key.Name)
	}
	if len(r.batch.writes) == 0 && len(r.batch.events) > 0 {
		first := &r.batch.events[0]
		add(first.stream, string(first.event.Key))
		digest = digest*31 + maphash.Bytes(digestSeed, first.event.Value)
	}
	return digest
}

// invitesRepeat is false for a lack of room, which lasts whatever the load. Its repeats would take every turn.
func invitesRepeat(refusal *NotAttemptedError) bool {
	return !refusal.Invalid && refusal.Reason != DiskFull && refusal.Reason != NearLimit
}

func (p *repeatPacer) noteFailure(now time.Duration, digest uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if digest == 0 || len(p.failures) >= failuresMax {
		return
	}
	if !p.isActive.Swap(true) {
		p.failures, p.credit = map[uint64]failures{}, creditMax
	}
	p.failures[digest], p.lastFailure = failures{p.failures[digest].count + 1, now}, now
}

// recognize reports whether a new call is a repeat. Each failure has at most one.
func (p *repeatPacer) recognize(now time.Duration, req *request) bool {
	if !p.isActive.Load() {
		return false
	}
	digest := req.digest()
	p.mu.Lock()
	defer p.mu.Unlock()
	if now >= p.forgetAt {
		p.forgetAt = now + failureMemory
		maps.DeleteFunc(p.failures, func(_ uint64, it failures) bool { return now >= it.last+failureMemory })
		if now >= p.lastFailure+failureMemory && p.credit >= creditMax {
			p.failures = nil
			p.isActive.Store(false)
		}
	}
	found, isRepeat := p.failures[digest]
	if delete(p.failures, digest); found.count > 1 {
		p.failures[digest] = failures{found.count - 1, found.last}
	}
	return isRepeat
}

// noteServed earns credit, and gives turns to the newest repeats, which have the most time left.
func (p *repeatPacer) noteServed(isRepeat bool, sent, timeout time.Duration) {
	if !isRepeat && !p.isActive.Load() {
		return
	}
	now := monotonic()
	p.mu.Lock()
	defer p.mu.Unlock()
	if isRepeat {
		p.credit += turnCost
	}
	if now-sent <= timeout/promptDivisor {
		p.credit++
	}
	// Callers that have just been told of a failure will be back for their turns.
	p.credit = min(p.credit, creditMax+len(p.failures)*turnCost)
	for p.waiting.Len() > 0 && p.spend(now) {
		close(p.waiting.Remove(p.waiting.Back()).(chan struct{}))
	}
}

// takeTurn reports whether a copy of a repeat may be sent, at once or when wait has returned.
func (p *repeatPacer) takeTurn(now time.Duration, wait func(granted <-chan struct{})) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.spend(now) {
		return true
	}
	granted := make(chan struct{})
	place := p.waiting.PushBack(granted)
	p.mu.Unlock()
	wait(granted)
	p.mu.Lock()
	select {
	case <-granted:
		return true
	default:
		p.waiting.Remove(place)
		return false
	}
}

func (p *repeatPacer) spend(now time.Duration) bool {
	if p.credit < turnCost && now < p.nextProbe {
		return false
	}
	p.credit, p.nextProbe = max(p.credit-turnCost, 0), now+probeGap
	return true
}
