package trial

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"kore/compare/job"
)

// Figures are named as `kore bench orders --json` names them, so that Kore's decode as they are.
type Figures struct {
	UpdatesPerS   float64  `json:"updates_per_s"`
	P50           Millis   `json:"p50_ms"`
	P99           Millis   `json:"p99_ms"`
	ConsumerP99   Millis   `json:"consumer_p99_ms"`
	LatenessP99   Millis   `json:"lateness_p99_ms"`
	WritePause    Millis   `json:"write_pause_ms"`
	ConsumerPause Millis   `json:"bystander_consumer_pause_ms"`
	AroundFault   []Moment `json:"around_fault"`
	Fsync         Millis   `json:"fsync_ms"`
	Verdict       string   `json:"verdict"`
	Passed        bool     `json:"passed"`
	Violations    []string `json:"-"`
}

// Moment is of the updates that were due in one tenth of a second.
type Moment struct {
	Updates int    `json:"updates"`
	Late    int    `json:"late"`
	Slowest Millis `json:"slowest_ms"`
}

type Millis float64

// Infinite is how Kore writes it, as JSON has no infinity.
const Infinite Millis = 1e308

// Failed stands for a trial that could not be made.
var Failed = Figures{P50: Infinite, P99: Infinite, ConsumerP99: Infinite, Verdict: "incomplete"}

func InMillis(span time.Duration) Millis { return Millis(span.Seconds() * 1000) }

func between(from, until time.Duration) Millis {
	if until == never {
		return Infinite
	}
	return InMillis(until - from)
}

// String has three figures, or all the whole ones.
func (m Millis) String() string {
	if m >= 999 && m < Infinite {
		return fmt.Sprintf("%.0f", float64(m))
	}
	return fmt.Sprintf("%.3g", float64(m))
}

func (m Millis) MarshalJSON() ([]byte, error) { return []byte(m.String()), nil }

func (l *ledger) figures(plan Plan, violations map[string]int) Figures {
	var latencies, deliveries, lateness []Millis
	commits := 0
	for number := range l.entries {
		e := &l.entries[number]
		if !plan.measures(e.due) {
			continue
		}
		if plan.measures(e.acknowledged) {
			commits++
		}
		latencies = append(latencies, between(e.due, e.acknowledged))
		lateness = append(lateness, between(e.due, e.beganAt()))
		for consumer := range l.consumers {
			if e.acknowledged != never {
				deliveries = append(deliveries, between(e.due, e.deliveredAt(consumer)))
			}
		}
	}
	f := Figures{
		UpdatesPerS: float64(commits) / plan.Duration.Seconds(),
		P50:         quantile(latencies, 0.5),
		P99:         quantile(latencies, 0.99),
		ConsumerP99: quantile(deliveries, 0.99),
		LatenessP99: quantile(lateness, 0.99),
		Verdict:     "verified",
	}
	if plan.Fault != NoFault {
		f.WritePause, f.AroundFault = l.writePause(plan.faultAt()), l.around(plan.faultAt())
		f.ConsumerPause = l.slowestDelivery(plan.faultAt())
	}
	for what, count := range violations {
		f.Verdict, f.Violations = "violated", append(f.Violations, fmt.Sprintf("%s (%d)", what, count))
	}
	f.Passed = len(violations) == 0 &&
		f.P99 <= InMillis(job.AcknowledgedWithin) && f.ConsumerP99 <= InMillis(job.DeliveredWithin)
	return f
}

func quantile(of []Millis, share float64) Millis {
	if len(of) == 0 {
		return Infinite
	}
	slices.Sort(of)
	return of[int(math.Ceil(share*float64(len(of))))-1]
}

// writePause is the longest that the hot merchant had updates waiting and none acknowledged.
func (l *ledger) writePause(fault time.Duration) Millis {
	var hot []*entry
	for number := range l.entries {
		if e := &l.entries[number]; e.Merchant == job.Hot && e.acknowledged > fault && e.acknowledged != never {
			hot = append(hot, e)
		}
	}
	if len(hot) == 0 {
		return Infinite
	}
	slices.SortFunc(hot, func(a, b *entry) int { return cmp.Compare(a.acknowledged, b.acknowledged) })
	longest, oldestWaiting := Millis(0), never
	for i, e := range slices.Backward(hot) {
		oldestWaiting = min(oldestWaiting, e.due)
		last := fault
		if i > 0 {
			last = hot[i-1].acknowledged
		}
		longest = max(longest, between(max(last, oldestWaiting), e.acknowledged))
	}
	return longest
}

func (l *ledger) slowestDelivery(fault time.Duration) (slowest Millis) {
	for number := range l.entries {
		for consumer := range l.consumers {
			if e := &l.entries[number]; e.acknowledged != never && e.deliveredAt(consumer) > fault {
				slowest = max(slowest, between(e.due, e.deliveredAt(consumer)))
			}
		}
	}
	return slowest
}

// around covers one second before the fault, and seven after it.
func (l *ledger) around(fault time.Duration) []Moment {
	moments := make([]Moment, 80)
	for number := range l.entries {
		e := &l.entries[number]
		since := e.due - (fault - time.Second)
		if tenth := int(since / (time.Second / 10)); since >= 0 && tenth < len(moments) {
			moment, latency := &moments[tenth], between(e.due, e.acknowledged)
			moment.Updates++
			moment.Slowest = max(moment.Slowest, latency)
			if latency > InMillis(job.AcknowledgedWithin) {
				moment.Late++
			}
		}
	}
	return moments
}

func (f Figures) String() string {
	if f.P50 == Infinite {
		return "swamped"
	}
	gist := fmt.Sprintf("%.0f/s, p50 %v, p99 %v, consumers' p99 %v, lateness %v ms",
		f.UpdatesPerS, f.P50, f.P99, f.ConsumerP99, f.LatenessP99)
	if f.AroundFault != nil {
		gist += fmt.Sprintf("; writes paused %v, consumers %v ms", f.WritePause, f.ConsumerPause)
	}
	return gist
}
