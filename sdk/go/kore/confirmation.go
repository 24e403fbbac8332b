package kore

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kore/sdk/go/korepb"
)

// This file has gets in one round trip. The client asks followers for their terms as it asks the leader
// for the row, and counts the quorum itself, by the rule of UnconfirmedRead in call.proto. Only
// isConfirmed and the questions' timing concern safety: they are sent after the get began, for it alone.

const (
	// After the leader responds, the followers get twice as long as it took, within these bounds.
	graceMin = 2 * time.Millisecond
	graceMax = 100 * time.Millisecond
	// A follower that has failed to confirm a get is not asked for this long. It doubles with each
	// consecutive failure, up to half a minute.
	exclusionMin = 125 * time.Millisecond
	doublingsMax = 8
)

// confirmer is what a client knows of one connection's use for gets in one round trip.
type confirmer struct {
	hasSpareCapacity atomic.Bool

	mu            sync.Mutex
	failures      int
	excludedUntil time.Duration
}

func (c *confirmer) mayAsk(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.hasSpareCapacity.Load() && now >= c.excludedUntil
}

func (c *confirmer) note(hasConfirmed bool, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if hasConfirmed {
		c.failures = 0
	} else if now >= c.excludedUntil {
		// One stall fails many gets, and must count only once.
		c.excludedUntil = now + exclusionMin<<min(c.failures, doublingsMax)
		c.failures++
	}
}

// confirmation is the questions that went with one copy of a get.
type confirmation struct {
	sent    time.Duration
	asked   []*pipeline
	answers chan result
}

// askFollowers asks as many followers as a quorum needs. It returns nil if too few can be asked.
func (r *router) askFollowers(g group, leader uint32, now, deadline time.Duration) *confirmation {
	asked := r.chooseConfirmers(g, leader, now)
	if len(asked) == 0 {
		return nil
	}
	c := &confirmation{sent: now, asked: asked, answers: make(chan result, len(asked))}
	var question encoder
	question.varint(7, uint64(g))
	for _, p := range asked {
		a := &attempt{group: noGroup, due: now, deadline: deadline, done: c.answers}
		if _, refused := p.send(a, now, callOptions{timeout: deadline - now, coordinator: noGroup}, question.out); refused != "" {
			return nil
		}
	}
	return c
}

// chooseConfirmers returns enough followers or none. If it lacks some, it connects for the next get.
func (r *router) chooseConfirmers(g group, leader uint32, now time.Duration) (chosen []*pipeline) {
	replicas := r.clusterMap.Load().replicas(g)
	needed, first := len(replicas)/2, rand.IntN(len(replicas)+1)
	var unconnected *node
	r.mu.RLock()
	for i := 0; i < len(replicas) && len(chosen) < needed; i++ {
		switch n := r.nodes[replicas[(first+i)%len(replicas)]]; {
		case n == nil || n.id == leader || n.isSuspect.Load():
		case n.pipeline == nil:
			unconnected = n
		case n.pipeline.confirmer.mayAsk(now):
			chosen = append(chosen, n.pipeline)
		}
	}
	r.mu.RUnlock()
	if len(chosen) == needed {
		return chosen
	}
	if unconnected != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		if unconnected.pipeline == nil {
			r.dial(unconnected)
		}
	}
	return nil
}

// confirms waits for the followers, and reports whether the leader's row may be used.
func (c *confirmation) confirms(read *korepb.UnconfirmedRead, cancelled <-chan struct{}) bool {
	grace := time.NewTimer(min(max(2*(monotonic()-c.sent), graceMin), graceMax))
	defer grace.Stop()
	var reports []*korepb.TermReport
	for isLate := false; !isLate && len(reports) < len(c.asked); {
		select {
		case answer := <-c.answers:
			reports = append(reports, answer.response.GetTerm())
		case <-grace.C:
			isLate = true
		case <-cancelled:
			return false
		}
	}
	hasConfirmed, now := isConfirmed(read, reports), monotonic()
	for _, p := range c.asked {
		p.confirmer.note(hasConfirmed, now)
	}
	return hasConfirmed
}

// isConfirmed reports whether the leader and these reports make a quorum. A report may be nil.
func isConfirmed(read *korepb.UnconfirmedRead, reports []*korepb.TermReport) bool {
	leader := read.GetLeader()
	hasMajority := func(voters []uint32) bool {
		count := 0
		for _, voter := range voters {
			agrees := func(it *korepb.TermReport) bool {
				return it != nil && it.Node == voter && it.Term <= leader.Term &&
					isSameIncarnation(it, leader, voter) && isSameIncarnation(it, leader, leader.Node)
			}
			if voter == leader.Node || slices.ContainsFunc(reports, agrees) {
				count++
			}
		}
		return count > len(voters)/2
	}
	return leader != nil && read.Read != nil && hasMajority(read.Voters) && (len(read.Outgoing) == 0 || hasMajority(read.Outgoing))
}

func isSameIncarnation(a, b *korepb.TermReport, node uint32) bool {
	isOfNode := func(it *korepb.NodeIncarnation) bool { return it.Node == node }
	i, j := slices.IndexFunc(a.Incarnations, isOfNode), slices.IndexFunc(b.Incarnations, isOfNode)
	return i >= 0 && j >= 0 && a.Incarnations[i].Incarnation == b.Incarnations[j].Incarnation
}
