package kore

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	firstWait = 10 * time.Millisecond
	// longestWait is short enough that a new leader is not left idle for long.
	longestWait = 200 * time.Millisecond

	callsPerRetry = 10
	retryBurst    = 50
)

// backoff doubles with each round. Half of it is jitter, so that clients do not retry together.
func backoff(round int) time.Duration {
	full := min(firstWait<<min(round, 8), longestWait)
	return full/2 + rand.N(full/2+1)
}

// retryBudget limits retries to a tenth of all calls, after a burst. Its zero value is full.
type retryBudget struct{ debt atomic.Int32 }

func (b *retryBudget) earn() {
	for debt := b.debt.Load(); debt > 0 && !b.debt.CompareAndSwap(debt, debt-1); {
		debt = b.debt.Load()
	}
}

func (b *retryBudget) spend() bool {
	for {
		debt := b.debt.Load()
		if debt+callsPerRetry > retryBurst*callsPerRetry {
			return false
		}
		if b.debt.CompareAndSwap(debt, debt+callsPerRetry) {
			return true
		}
	}
}
