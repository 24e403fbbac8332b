package trial

import (
	"bytes"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"kore/compare/job"
)

// never is the time of what has not happened.
const never = time.Duration(math.MaxInt64)

// ledger has an entry for each update of a trial, from before it begins. A trial is short enough.
//
// An update that was never acknowledged may have been applied or not, and is held only to "at most
// once". Its order is not used again.
type ledger struct {
	trial     uint64
	entries   []entry
	consumers int

	mu         sync.Mutex
	violations map[string]int
}

type entry struct {
	job.Update
	due, acknowledged time.Duration
	// These are atomic, as consumers share them with the generator.
	began     atomic.Int64
	delivered [job.Groups]atomic.Int64
}

func newLedger(arrivals []time.Duration, consumers int) *ledger {
	l := &ledger{trial: rand.Uint64(), consumers: consumers, violations: map[string]int{}}
	l.entries = make([]entry, len(arrivals))
	for number, due := range arrivals {
		e := &l.entries[number]
		e.Label = job.Label{Trial: l.trial, Number: uint64(number)}
		e.due, e.acknowledged = due, never
		e.began.Store(int64(never))
		for consumer := range e.delivered {
			e.delivered[consumer].Store(int64(never))
		}
	}
	return l
}

func (e *entry) beganAt() time.Duration { return time.Duration(e.began.Load()) }

func (e *entry) deliveredAt(consumer int) time.Duration {
	return time.Duration(e.delivered[consumer].Load())
}

func (l *ledger) violate(what string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.violations[what]++
}

// entryOf finds the update that wrote a value, if it is of this trial.
func (l *ledger) entryOf(value []byte) *entry {
	label, ok := job.LabelOf(value)
	if !ok || label.Trial != l.trial || label.Number >= uint64(len(l.entries)) {
		return nil
	}
	return &l.entries[label.Number]
}

func (l *ledger) delivered(consumer int, event []byte, now time.Duration) {
	e := l.entryOf(event)
	switch {
	case e == nil: // A killed writer's, or the last trial's.
	case e.beganAt() == never || !bytes.Equal(event, e.Event()):
		l.violate("an event was never sent")
	case !e.delivered[consumer].CompareAndSwap(int64(never), int64(now)):
		l.violate("an event came twice")
	case e.Previous != nil && l.entries[e.Previous.Number].deliveredAt(consumer) == never:
		l.violate("an event came before its order's previous one")
	}
}

func (l *ledger) isDelivered(e *entry) bool {
	for consumer := range l.consumers {
		if e.deliveredAt(consumer) == never {
			return false
		}
	}
	return true
}

// isAllDelivered is for when every update has ended, as is audit.
func (l *ledger) isAllDelivered() bool {
	for number := range l.entries {
		if e := &l.entries[number]; e.acknowledged != never && !l.isDelivered(e) {
			return false
		}
	}
	return true
}

// audit returns all of the trial's violations, with how often each occurred.
func (l *ledger) audit(contents job.Contents) map[string]int {
	sure, doubtful := map[job.Merchant]int64{}, map[job.Merchant]int64{}
	for number := range l.entries {
		e := &l.entries[number]
		if e.acknowledged == never {
			doubtful[e.Merchant] += e.Amount
			continue
		}
		sure[e.Merchant] += e.Amount
		if !l.isDelivered(e) {
			l.violate("an acknowledged update has no event")
		}
		if !l.isOrFollows(contents.Statuses[e.OrderKey()], e) {
			l.violate("an acknowledged update has no status")
		}
	}
	for merchant, sum := range sure {
		if over := contents.Balances[merchant.Key()] - sum; over < 0 || over > doubtful[merchant] {
			l.violate("a balance is not the sum of its payments")
		}
	}
	return l.violations
}

func (l *ledger) isOrFollows(status []byte, e *entry) bool {
	last := l.entryOf(status)
	return last != nil && last.Order == e.Order && last.Number >= e.Number && bytes.Equal(status, last.Status())
}
