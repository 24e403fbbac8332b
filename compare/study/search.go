package study

import (
	"math"

	"kore/compare/job"
	"kore/compare/trial"
)

const (
	lowestRate = 100
	// closeEnough is the least ratio of a rate that passed to one that failed.
	closeEnough = 0.9
	// secondChances bounds how many trials of a search are repeated because only their tail failed.
	// One stall of the machine's is enough for that.
	secondChances = 2
)

// search looks for the highest rate that passes. Its trials are also the points of a curve.
type search struct {
	run    func(rate int) trial.Figures
	trials map[int]trial.Figures
}

func newSearch(run func(rate int) trial.Figures) *search {
	return &search{run: run, trials: map[int]trial.Figures{}}
}

func (s *search) try(rate int) trial.Figures {
	s.trials[rate] = s.run(rate)
	return s.trials[rate]
}

// climb doubles the rate until even the median is far too slow in two trials, whatever else fails.
func (s *search) climb(from, ceiling int) {
	for rate, strikes := min(from, ceiling), 0; strikes < 2; {
		if s.try(rate).P50 > 5*trial.InMillis(job.AcknowledgedWithin) {
			strikes++
		} else if rate < ceiling {
			rate, strikes = min(2*rate, ceiling), 0
		} else {
			break
		}
	}
	s.closeIn()
}

func (s *search) descend(from int) {
	for rate := from; rate >= lowestRate && !s.try(rate).Passed; {
		rate = round(float64(rate) / 2)
	}
	s.closeIn()
}

func (s *search) closeIn() {
	for chances := secondChances; ; {
		passed := s.capacity()
		failed, found := s.nextAbove(passed)
		if passed == 0 || !found {
			return
		}
		switch {
		case float64(passed) < closeEnough*float64(failed):
			s.try(round(math.Sqrt(float64(passed) * float64(failed))))
		case chances > 0 && s.trials[failed].P50 < trial.InMillis(job.AcknowledgedWithin)/2:
			chances--
			if !s.try(failed).Passed {
				return
			}
		default:
			return
		}
	}
}

// capacity is zero if no rate passed.
func (s *search) capacity() (highest int) {
	for rate, figures := range s.trials {
		if figures.Passed {
			highest = max(highest, rate)
		}
	}
	return highest
}

// peak is the most that was committed, however slowly.
func (s *search) peak() (most int) {
	for _, figures := range s.trials {
		most = max(most, int(figures.UpdatesPerS))
	}
	return most
}

func (s *search) nextAbove(floor int) (next int, found bool) {
	for rate := range s.trials {
		if rate > floor && (!found || rate < next) {
			next, found = rate, true
		}
	}
	return next, found
}

// round keeps three figures.
func round(rate float64) int {
	unit := math.Max(1, math.Pow10(int(math.Log10(rate))-2))
	return int(math.Round(rate/unit) * unit)
}
