package study

import (
	"math"
	"testing"

	"kore/compare/trial"
)

// against is a system with the given capacity, on a machine that stalls during one of the trials.
func against(capacity, stalled int) *search {
	count := 0
	return newSearch(func(rate int) trial.Figures {
		if count++; rate > capacity {
			return trial.Failed
		}
		return trial.Figures{P50: 1, Passed: count != stalled}
	})
}

func TestOneStallDoesNotSinkASearch(t *testing.T) {
	for _, capacity := range []int{3_000, 35_000, 250_000} {
		for stalled := range 14 {
			up, down := against(capacity, stalled), against(capacity, stalled)
			up.climb(1000, math.MaxInt)
			down.descend(300_000)
			for _, found := range []int{up.capacity(), down.capacity()} {
				if found > capacity || found < capacity*9/10 {
					t.Errorf("found %d for %d, with trial %d stalled", found, capacity, stalled)
				}
			}
		}
	}
}

func TestASearchStopsAtItsCeiling(t *testing.T) {
	s := against(250_000, 0)
	if s.climb(1000, 150_000); s.capacity() != 150_000 {
		t.Errorf("found %d", s.capacity())
	}
}
