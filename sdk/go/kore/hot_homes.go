package kore

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// After renewAfter, one batch goes to the home, whose response shows whether it is still hot.
	renewAfter = 5 * time.Second
	// Meanwhile the others use remote coordinators for renewalTimeout, which outlasts a failover.
	renewalTimeout = 3 * time.Second
)

// hotHomes tracks the partitions that have said that they are the home of very many batches, and
// sends those batches to another participant's leader. The outcome is the same either way.
type hotHomes struct {
	isAny atomic.Bool
	mu    sync.Mutex
	hints map[group]hotHint
}

type hotHint struct {
	until      time.Duration
	isRenewing bool
}

func (h *hotHomes) learn(partitions []uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, partition := range partitions {
		if h.hints == nil {
			h.hints = map[group]hotHint{}
		}
		h.hints[group(partition)] = hotHint{until: monotonic() + renewAfter}
		h.isAny.Store(true)
	}
}

// coordinator returns the partition whose leader should coordinate the batch, or noGroup for its
// home. It picks the same one for a retry, which can then join the first attempt, unless that one was busy.
func (h *hotHomes) coordinator(m *clusterMap, home, busy group, b *Batch, now time.Duration) group {
	if !h.isAny.Load() || len(b.reads) > 0 {
		return noGroup
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	hint, isHot := h.hints[home]
	switch {
	case !isHot:
		return noGroup
	case now >= hint.until && hint.isRenewing:
		delete(h.hints, home)
		h.isAny.Store(len(h.hints) > 0)
		return noGroup
	case now >= hint.until:
		h.hints[home] = hotHint{until: now + renewalTimeout, isRenewing: true}
		return noGroup
	}
	for i := range b.events {
		if g, _ := m.groupOfEvent(&b.events[i]); g != home {
			return noGroup
		}
	}
	onlyChoice := noGroup
	for i := len(b.writes) - 1; i >= 0; i-- {
		g := m.groupOfKey(b.writes[i].key)
		if _, isHot := h.hints[g]; isHot {
			continue
		}
		if g != busy {
			return g
		}
		onlyChoice = g
	}
	return onlyChoice
}
