package trial

import (
	"testing"
	"time"

	"kore/compare/job"
)

const ms = time.Millisecond

// story is one order's two updates, both acknowledged, and what a store shows of them.
type story struct {
	*ledger
	first, second *entry
	events        [][]byte
	contents      job.Contents
}

func tell() *story {
	l := newLedger([]time.Duration{0, 100 * ms}, 1)
	s := &story{ledger: l, first: &l.entries[0], second: &l.entries[1]}
	s.second.Previous = &s.first.Update
	for _, e := range []*entry{s.first, s.second} {
		e.began.Store(int64(e.due))
		e.Amount, e.acknowledged = 5, e.due+ms
		s.events = append(s.events, e.Event())
	}
	s.contents.Statuses = map[string][]byte{s.second.OrderKey(): s.second.Status()}
	s.contents.Balances = map[string]int64{job.Hot.Key(): 10}
	return s
}

func (s *story) judge() map[string]int {
	for _, event := range s.events {
		s.delivered(0, event, 200*ms)
	}
	return s.audit(s.contents)
}

func TestEachWrongAnswerIsCaught(t *testing.T) {
	if violations := tell().judge(); len(violations) > 0 {
		t.Fatalf("a true story has violations: %v", violations)
	}
	for want, spoil := range map[string]func(*story){
		"an acknowledged update has no event":           func(s *story) { s.events = s.events[:1] },
		"an event came twice":                           func(s *story) { s.events = append(s.events, s.events[0]) },
		"an event came before its order's previous one": func(s *story) { s.events[0], s.events[1] = s.events[1], s.events[0] },
		"an event was never sent":                       func(s *story) { s.events[0][99]++ },
		"an acknowledged update has no status":          func(s *story) { s.contents.Statuses[s.first.OrderKey()] = s.first.Status() },
		"a balance is not the sum of its payments":      func(s *story) { s.contents.Balances[job.Hot.Key()]++ },
	} {
		s := tell()
		spoil(s)
		if violations := s.judge(); violations[want] != 1 {
			t.Errorf("want %q, got %v", want, violations)
		}
	}
}

func TestIdlenessIsNoPause(t *testing.T) {
	s := tell()
	s.second.acknowledged = 130 * ms
	if pause := s.writePause(0); pause != 30 {
		t.Errorf("paused %v ms", pause)
	}
}
