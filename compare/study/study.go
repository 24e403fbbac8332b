// Package study puts the same questions, in the same way, to Kore and to each of its peers.
package study

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"maps"
	"math"
	"runtime"
	"slices"
	"time"

	"kore/compare/trial"
)

const (
	// faultShare is the share of a system's capacity that it is under when it is harmed.
	faultShare    = 0.7
	faultDuration = trial.FaultAfter + 10*time.Second
	// troublesMax keeps a result short. The log has them all.
	troublesMax = 3
)

type Subject struct {
	Name, Version string
	Try           func(context.Context, trial.Plan) (trial.Figures, error)
	// The search for capacity begins at FirstRate, and goes no higher than Ceiling.
	FirstRate, Ceiling int
	// CannotAdd is true of a system that has no way to keep a balance.
	CannotAdd bool
	// HasNoWriterToKill is true of a system whose consumers are timed when its coordinator dies.
	HasNoWriterToKill bool
}

// Result is what `cargo xtask compare` keeps, as one short line. What was not measured is left out.
type Result struct {
	System  string       `json:"system"`
	Version string       `json:"version"`
	Cores   int          `json:"cores"`
	Fsync   trial.Millis `json:"fsync_ms,omitempty"`
	Seconds float64      `json:"trial_s"`
	// A capacity is zero if no rate passed.
	Capacity      int          `json:"capacity"`
	Peak          int          `json:"peak"`
	HotCapacity   *int         `json:"hot_capacity,omitempty"`
	FaultRate     int          `json:"fault_rate"`
	WritePause    trial.Millis `json:"write_pause_ms,omitempty"`
	ConsumerPause trial.Millis `json:"consumer_pause_ms,omitempty"`
	// Curve has rows of a rate, then its p50, its p99 and its consumers' p99.
	Curve [][4]any `json:"curve"`
	// These two are for each tenth of a second, from one second before the leader was killed.
	OnTime  []int          `json:"on_time_percent,omitempty"`
	Slowest []trial.Millis `json:"slowest_ms,omitempty"`
	// Troubles are the trials that could not be made or were not verified.
	Troubles []string `json:"troubles,omitempty"`
}

type study struct {
	Subject
	Result
}

// Run uses the plan's lengths of time. The leader is killed last, since it stays down.
func Run(ctx context.Context, subject Subject, plan trial.Plan) (Result, error) {
	s := study{subject, Result{
		System: subject.Name, Version: subject.Version, Cores: runtime.NumCPU(), Seconds: plan.Duration.Seconds(),
	}}
	s.findCapacity(ctx, plan)
	if !s.CannotAdd {
		s.findHotCapacity(ctx, plan)
	}
	// One that cannot meet the limit at any rate is given work that it can do with ease.
	s.FaultRate = round(faultShare * float64(cmp.Or(s.Capacity, s.Peak/2, s.FirstRate)))
	s.harm(ctx, trial.Plan{Rate: s.FaultRate, WarmUp: plan.WarmUp, Duration: faultDuration})
	return s.Result, ctx.Err()
}

func (s *study) search(ctx context.Context, what string, plan trial.Plan) *search {
	return newSearch(func(rate int) trial.Figures {
		plan.Rate = rate
		return s.try(ctx, what, plan)
	})
}

func (s *study) findCapacity(ctx context.Context, plan trial.Plan) {
	search := s.search(ctx, "plain", plan)
	search.climb(s.FirstRate, s.Ceiling)
	s.Capacity, s.Peak = search.capacity(), search.peak()
	for _, rate := range slices.Sorted(maps.Keys(search.trials)) {
		figures := search.trials[rate]
		s.Curve = append(s.Curve, [4]any{rate, figures.P50, figures.P99, figures.ConsumerP99})
	}
}

func (s *study) findHotCapacity(ctx context.Context, plan trial.Plan) {
	plan.HotBalance = true
	search := s.search(ctx, "hot balance", plan)
	search.descend(s.Capacity)
	s.HotCapacity = new(search.capacity())
}

func (s *study) harm(ctx context.Context, plan trial.Plan) {
	if !s.HasNoWriterToKill {
		plan.Fault = trial.KillWriter
		s.ConsumerPause = s.try(ctx, "writer killed", plan).ConsumerPause
	}
	plan.Fault = trial.KillLeader
	figures := s.try(ctx, "leader killed", plan)
	s.WritePause = figures.WritePause
	if s.HasNoWriterToKill {
		s.ConsumerPause = figures.ConsumerPause
	}
	for _, moment := range figures.AroundFault {
		s.OnTime = append(s.OnTime, 100*(moment.Updates-moment.Late)/max(moment.Updates, 1))
		s.Slowest = append(s.Slowest, trial.Millis(math.Ceil(float64(moment.Slowest))))
	}
}

// try lets the study go on whatever happens, but hides nothing.
func (s *study) try(ctx context.Context, what string, plan trial.Plan) trial.Figures {
	if ctx.Err() != nil {
		return trial.Failed
	}
	title := fmt.Sprintf("%s at %d/s", what, plan.Rate)
	figures, err := s.Try(ctx, plan)
	if err != nil {
		s.trouble("%s: %v", title, err)
		return trial.Failed
	}
	log.Printf("%s: %v", title, figures)
	if figures.Verdict != "verified" {
		s.trouble("%s: %s %v", title, figures.Verdict, figures.Violations)
	}
	s.Fsync = cmp.Or(s.Fsync, figures.Fsync)
	return figures
}

func (s *study) trouble(format string, args ...any) {
	trouble := fmt.Sprintf(format, args...)
	log.Print(trouble)
	if len(s.Troubles) < troublesMax {
		s.Troubles = append(s.Troubles, fmt.Sprintf("%.120s", trouble))
	}
}
