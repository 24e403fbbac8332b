package kore

import (
	"sync/atomic"
	"time"
)

const (
	// reviewPeriod is how often the calls in flight are checked. A call has no timer of its own.
	reviewPeriod = 10 * time.Millisecond
	// A node is suspected if a response is due and it sends nothing for silenceTimeout. Its peers
	// take about as long to elect a new leader.
	silenceTimeout = 400 * time.Millisecond
	// overdueAfter is when to check that a node that is not silent still leads.
	overdueAfter = time.Second
	// A connection that has a refresh in flight, and gives no byte for refreshTimeout, is closed as dead.
	refreshTimeout = 2 * time.Second
	// A review that is stallThreshold late shows that this process stalled, and may have unread
	// responses.
	stallThreshold = 100 * time.Millisecond
	// idleRefreshPeriod keeps an idle client from outliving every node that it knows.
	idleRefreshPeriod = 30 * time.Second
	// firstRound is the round of [backoff] at which refreshes start.
	firstRound = 2
	// After backoffResetAfter without a round, the backoff starts from the beginning again.
	backoffResetAfter = 500 * time.Millisecond
)

// monitor times out calls, detects silent nodes, and refreshes the leaders in rounds whose rate does
// not depend on how many calls wait. It sleeps while the client has nothing in flight.
type monitor struct {
	isAsleep atomic.Bool
	wake     chan struct{}

	// The router's lock guards the rest.
	requested map[uint32]bool
	round     int
	nextRound time.Duration
	// awakeSince is when the last stall ended. Silence before it does not count against a node.
	awakeSince time.Duration
}

func (m *monitor) activate() {
	if m.isAsleep.Load() && m.isAsleep.Swap(false) {
		signal(m.wake)
	}
}

func (m *monitor) request(node uint32) {
	m.requested[node] = true
	m.activate()
}

func (r *router) runMonitor() {
	m := &r.monitor
	timer := time.NewTimer(reviewPeriod)
	defer timer.Stop()
	for {
		// The flag is set before the review, so that a call made after the review clears it.
		m.isAsleep.Store(true)
		if !r.review() {
			timer.Reset(idleRefreshPeriod)
			select {
			case <-m.wake:
			case <-timer.C:
			case <-r.ctx.Done():
				return
			}
		}
		m.isAsleep.Store(false)
		timer.Reset(reviewPeriod)
		due := monotonic() + reviewPeriod
		select {
		case <-timer.C:
		case <-r.ctx.Done():
			return
		}
		if now := monotonic(); now-due > stallThreshold {
			r.mu.Lock()
			m.awakeSince = now
			r.mu.Unlock()
		}
	}
}

// review checks every node and every call in flight. It reports whether there is more to watch.
func (r *router) review() (isBusy bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m, now := &r.monitor, monotonic()
	hasLasted := func(since, limit time.Duration) bool { return since != 0 && now-max(since, m.awakeSince) >= limit }
	for _, n := range r.nodes {
		silentSince, hasCalls := n.dialingSince, false
		if n.pipeline != nil {
			silentSince, hasCalls = n.pipeline.review(func(a *attempt) Reason { return r.check(n, a, now) })
			if hasLasted(n.refreshingSince, refreshTimeout) && hasLasted(n.pipeline.heardAt(), refreshTimeout) {
				n.pipeline.close()
			}
		}
		if hasLasted(silentSince, silenceTimeout) && !n.isSuspect.Swap(true) {
			m.request(n.id)
			r.broadcast()
		}
		isBusy = isBusy || hasCalls || n.dialingSince != 0 || n.refreshingSince != 0
	}
	if now-m.nextRound >= idleRefreshPeriod {
		for id := range r.nodes {
			m.request(id)
		}
	}
	if len(m.requested) > 0 && now >= m.nextRound {
		r.refreshRound(now)
		return true
	}
	return isBusy || len(m.requested) > 0
}

// check returns why a copy should be given up, if it should. Slowness alone is no reason.
func (r *router) check(sentTo *node, a *attempt, now time.Duration) Reason {
	leader := r.leader(a.group)
	switch {
	case now >= a.deadline:
		return TimedOut
	case a.group == noGroup:
	case leader != nil && leader != sentTo:
		return Interrupted
	case leader == nil || now-a.due >= overdueAfter:
		r.requestRefresh(a.group)
	}
	return ""
}

// refreshRound asks one healthy node for the leaders, and every requested suspect to see if it is back.
func (r *router) refreshRound(now time.Duration) {
	m := &r.monitor
	if m.round++; now > m.nextRound+backoffResetAfter {
		m.round = firstRound
	}
	m.nextRound = now + backoff(m.round)
	// The map's random order breaks ties, so that not every client asks the same node first.
	var stalest *node
	for id := range m.requested {
		if n := r.nodes[id]; n != nil && n.dialingSince == 0 && n.refreshingSince == 0 {
			if n.isSuspect.Load() {
				r.refresh(n)
			} else if stalest == nil || n.lastAsked < stalest.lastAsked {
				stalest = n
			}
		}
	}
	if stalest != nil {
		r.refresh(stalest)
	}
	clear(m.requested)
	r.askSeedsIfLost()
	r.seekDetours(now)
	r.broadcast()
}
