package job

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Merchant is a rank by traffic.
type Merchant int

const (
	Hot Merchant = 0

	// Merchants counts the hot one.
	Merchants    = 100_001
	hotShare     = 0.3
	zipfExponent = 0.99
)

// weightUpTo[m] sums the weights of merchants 1 to m. The library's Zipf needs an exponent over 1.
var weightUpTo = func() []float64 {
	sums := make([]float64, Merchants)
	for rank := 1; rank < Merchants; rank++ {
		sums[rank] = sums[rank-1] + math.Pow(float64(rank), -zipfExponent)
	}
	return sums
}()

func DrawMerchant() Merchant {
	if rand.Float64() < hotShare {
		return Hot
	}
	rank, _ := slices.BinarySearch(weightUpTo, rand.Float64()*weightUpTo[Merchants-1])
	return Merchant(rank)
}

func (m Merchant) Key() string { return fmt.Sprintf("merchant-%d", m) }

// Arrivals are the times of a Poisson process. They are fixed beforehand, so that a slow system
// cannot slow them down.
func Arrivals(perSecond int, span time.Duration) []time.Duration {
	gap := func() time.Duration {
		return time.Duration(rand.ExpFloat64() / float64(perSecond) * float64(time.Second))
	}
	var times []time.Duration
	for at := gap(); at < span; at += gap() {
		times = append(times, at)
	}
	return times
}
