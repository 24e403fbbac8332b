package kore

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// dyingTime is how long a process may take to end after a handler's panic.
	dyingTime       = 10 * time.Second
	turnCheckPeriod = 10 * time.Millisecond
	// turnWaitMax ends the wait for a handler that hangs, or that is waiting for this one.
	turnWaitMax = time.Minute
)

// turns gives an event that has crashed a handler the process to itself, so that the crash of another
// processor is not blamed on it. It is a readers-writer lock whose waits can be cancelled.
var turns = handlerTurns{gate: make(chan struct{}, 1)}

type handlerTurns struct {
	// gate is held for all of an exclusive turn, and only to begin a shared one.
	gate   chan struct{}
	shared atomic.Int64
	// dyingUntil is a reading of [monotonic]. Until then, the process may be ending because of a panic.
	dyingUntil atomic.Int64
}

// take waits for a turn. An exclusive one waits until no other handler is running, and none has just
// panicked.
func (t *handlerTurns) take(ctx context.Context, isExclusive bool) error {
	for ctx.Err() == nil {
		select {
		case t.gate <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		if !isExclusive {
			t.shared.Add(1)
			<-t.gate
			return nil
		}
		for t.shared.Load() > 0 && ctx.Err() == nil {
			sleep(ctx, turnCheckPeriod)
		}
		wait := time.Duration(t.dyingUntil.Load()) - monotonic()
		if wait <= 0 && ctx.Err() == nil {
			return nil
		}
		<-t.gate
		sleep(ctx, wait)
	}
	return ctx.Err()
}

// run calls the function in a turn, or without one if none comes in time.
func (t *handlerTurns) run(ctx context.Context, isExclusive bool, call func(hasTurn bool)) error {
	limited, cancel := context.WithTimeout(ctx, turnWaitMax)
	hasTurn := t.take(limited, isExclusive) == nil
	cancel()
	if !hasTurn && ctx.Err() != nil {
		return ctx.Err()
	}
	hasReturned := false
	defer func() {
		if !hasReturned {
			t.dyingUntil.Store(int64(monotonic() + dyingTime))
		}
		if hasTurn && isExclusive {
			<-t.gate
		} else if hasTurn {
			t.shared.Add(-1)
		}
	}()
	call(hasTurn)
	hasReturned = true
	return nil
}
