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
	// A group's overload has ended if its share has lapsed for overloadBreak.
	overloadBreak = 3 * time.Second
	// A batch is batchOdds times as likely to pass as a get, because the gets that led to it would be wasted.
	batchOdds = 3
	// Under overload a repeat waits repeatPause first, so its caller cannot spin.
	repeatPause = 250 * time.Millisecond
	// A refused call gets lastTicket, which passes no share, and is held for holdPause at a time.
	lastTicket = wholeShare
	holdPause  = 100 * time.Millisecond
	// An older call draws a new ticket each time, or an overload that never ends would starve it.
	holdMax = 5 * time.Second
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
	// since is when the overload was first announced, and until is when the share lapses.
	since, until time.Duration
}

func (s *shares) learn(updates *korepb.LeaderUpdates) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := monotonic()
	until := now + shareLifetime
	for i := range min(len(updates.OverloadedGroups), len(updates.Shares)) {
		if s.byGroup == nil {
			s.byGroup = map[uint32]share{}
		}
		last, isKnown := s.byGroup[updates.OverloadedGroups[i]]
		if !isKnown || now >= last.until+overloadBreak {
			last.since = now
		}
		s.byGroup[updates.OverloadedGroups[i]] = share{max(updates.Shares[i], 1), last.since, until}
		s.until.Store(int64(until))
	}
}

// of returns the lowest share among the groups of the request's home and keys, and when the oldest of
// their overloads began. Only gets and batches are limited, and none that commits offsets or names a built-in table.
func (s *shares) of(m *clusterMap, home group, r *request) (lowest uint32, since time.Duration) {
	until := time.Duration(s.until.Load())
	if until == 0 || !r.isGet && (r.batch == nil || r.batch.offsets != nil) {
		return wholeShare, 0
	}
	now := monotonic()
	if now >= until {
		return wholeShare, 0
	}
	lowest, since = wholeShare, now
	s.mu.RLock()
	defer s.mu.RUnlock()
	limitBy := func(partition group) {
		if known := s.byGroup[uint32(partition)%m.raftGroups]; now < known.until && known.highest < wholeShare {
			lowest, since = min(lowest, known.highest), min(since, known.since)
		}
	}
	limitBy(home)
	keys := []Key{r.key}
	if !r.isGet {
		keys = r.batch.keys()
	}
	for _, key := range keys {
		if strings.HasPrefix(key.Table, "$") {
			return wholeShare, 0
		}
		limitBy(m.groupOfKey(key))
	}
	return lowest, since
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
		return 1 + rand.Uint32N(lastTicket-1)
	}
	return 1 + rand.Uint32N(wholeShare/batchOdds)
}

func overloaded() *NotAttemptedError {
	return &NotAttemptedError{Reason: Busy, Detail: "the cluster is overloaded", RetryAfter: 100 * time.Millisecond}
}
