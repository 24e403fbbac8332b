package kore

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kore/sdk/go/korepb"
)

const (
	wholeShare    = 1000
	shareLifetime = 500 * time.Millisecond
	// A batch is batchOdds times as likely to pass as a get, because the gets that led to it would be wasted.
	batchOdds = 3
	// Under overload a repeat waits repeatPause first, so its caller cannot spin.
	repeatPause = 250 * time.Millisecond
)

// shares has, for each overloaded Raft group, the highest ticket that it takes.
type shares struct {
	// until is when the last of them lapses. After that, calls take no lock.
	until   atomic.Int64
	mu      sync.RWMutex
	byGroup map[uint32]share
}

type share struct {
	highest uint32
	until   time.Duration
}

func (s *shares) learn(updates *korepb.LeaderUpdates) {
	s.mu.Lock()
	defer s.mu.Unlock()
	until := monotonic() + shareLifetime
	for i := range min(len(updates.OverloadedGroups), len(updates.Shares)) {
		if s.byGroup == nil {
			s.byGroup = map[uint32]share{}
		}
		s.byGroup[updates.OverloadedGroups[i]] = share{max(updates.Shares[i], 1), until}
		s.until.Store(int64(until))
	}
}

// of returns the lowest share among the groups of the request's home and keys. Only gets and batches
// are limited, and none that commits offsets or names a built-in table.
func (s *shares) of(m *clusterMap, home group, r *request) uint32 {
	until := time.Duration(s.until.Load())
	if until == 0 || !r.isGet && (r.batch == nil || r.batch.offsets != nil) {
		return wholeShare
	}
	now, lowest := monotonic(), uint32(wholeShare)
	if now >= until {
		return wholeShare
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	limitBy := func(partition group) {
		if known := s.byGroup[uint32(partition)%m.raftGroups]; now < known.until {
			lowest = min(lowest, known.highest)
		}
	}
	limitBy(home)
	keys := []Key{r.key}
	if !r.isGet {
		keys = r.batch.keys()
	}
	for _, key := range keys {
		if strings.HasPrefix(key.Table, "$") {
			return wholeShare
		}
		limitBy(m.groupOfKey(key))
	}
	return lowest
}

func (b *Batch) keys() []Key {
	keys := append([]Key(nil), b.reads...)
	for i := range b.conditions {
		if b.conditions[i].kind != expectNextOffset {
			keys = append(keys, b.conditions[i].key)
		}
	}
	for i := range b.writes {
		keys = append(keys, b.writes[i].key)
	}
	return keys
}

func drawTicket(isGet bool) uint32 {
	if isGet {
		return 1 + rand.Uint32N(wholeShare)
	}
	return 1 + rand.Uint32N(wholeShare/batchOdds)
}

func overloaded() *NotAttemptedError {
	return &NotAttemptedError{Reason: Busy, Detail: "the cluster is overloaded", RetryAfter: 100 * time.Millisecond}
}
