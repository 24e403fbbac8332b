// Package trial offers a store one rate for some seconds, times the answers and checks them.
//
// The rules are those of `kore bench orders`: every time runs from the moment at which the update
// should have begun, and an update that is never acknowledged is infinitely slow.
package trial

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kore/compare/job"
)

type Fault int

const (
	NoFault Fault = iota
	KillWriter
	KillLeader
)

const (
	// FaultAfter is counted from the start of the measurement.
	FaultAfter = 2 * time.Second
	// drainTimeout is for what is outstanding at the end. It outlasts any pause that a fault causes.
	drainTimeout = 30 * time.Second
	// A store is swamped when this long's worth of updates wait for it.
	swampedBy  = 500 * time.Millisecond
	retryAfter = 50 * time.Millisecond
)

type Plan struct {
	Rate             int
	WarmUp, Duration time.Duration
	HotBalance       bool
	Fault            Fault
}

func (p Plan) faultAt() time.Duration { return p.WarmUp + FaultAfter }

func (p Plan) measures(at time.Duration) bool { return at >= p.WarmUp && at < p.WarmUp+p.Duration }

type trial struct {
	Plan
	clock
	store    job.Store
	ledger   *ledger
	orders   orders
	inFlight atomic.Int64
}

func Run(ctx context.Context, cluster job.Cluster, plan Plan) (Figures, error) {
	store, err := cluster.Open(ctx)
	if err != nil {
		return Figures{}, fmt.Errorf("open: %w", err)
	}
	defer store.Close()
	ledger := newLedger(job.Arrivals(plan.Rate, plan.WarmUp+plan.Duration), len(store.Consumers()))
	t := &trial{Plan: plan, clock: startClock(), store: store, ledger: ledger}
	if err := t.run(ctx); err != nil {
		return Figures{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	contents, err := store.Contents(ctx)
	if err != nil {
		return Figures{}, fmt.Errorf("read back: %w", err)
	}
	return ledger.figures(plan, ledger.audit(contents)), nil
}

func (t *trial) run(ctx context.Context) error {
	running, stop := context.WithCancel(ctx)
	others, running := errgroup.WithContext(running)
	for number, consume := range t.store.Consumers() {
		others.Go(func() error {
			err := consume(running, func(event []byte) { t.ledger.delivered(number, event, t.now()) })
			if running.Err() != nil {
				return nil
			}
			return fmt.Errorf("consume: %w", err)
		})
	}
	others.Go(func() error { return t.strike(running) })
	t.offer(running)
	for until := t.now() + drainTimeout; running.Err() == nil && t.now() < until && !t.ledger.isAllDelivered(); {
		time.Sleep(50 * time.Millisecond)
	}
	stop()
	return errors.Join(others.Wait(), ctx.Err())
}

// offer begins each update when it is due, and waits for them all. It gives up on a swamped store.
func (t *trial) offer(ctx context.Context) {
	var updates sync.WaitGroup
	ctx, giveUp := context.WithTimeout(ctx, t.WarmUp+t.Duration+drainTimeout)
	defer giveUp()
	defer updates.Wait()
	for number := range t.ledger.entries {
		entry := &t.ledger.entries[number]
		t.sleepUntil(entry.due)
		isSwamped := t.Fault == NoFault && float64(t.inFlight.Load()) > float64(t.Rate)*swampedBy.Seconds()
		if isSwamped || ctx.Err() != nil {
			giveUp()
			return
		}
		order := t.orders.take(entry.due)
		order.fill(&entry.Update)
		if t.HotBalance {
			entry.Amount = 1 + rand.Int64N(10_000)
		}
		entry.began.Store(int64(t.now()))
		t.inFlight.Add(1)
		updates.Go(func() {
			defer t.inFlight.Add(-1)
			if t.apply(ctx, &entry.Update) {
				entry.acknowledged = t.now()
				t.orders.advance(order, &entry.Update, entry.acknowledged)
			}
		})
	}
}

func (t *trial) apply(ctx context.Context, update *job.Update) (acknowledged bool) {
	for ctx.Err() == nil {
		switch err := t.store.Apply(ctx, update); {
		case err == nil:
			return true
		case errors.Is(err, job.ErrWrongStatus):
			t.ledger.violate(err.Error())
			return false
		case errors.Is(err, job.ErrInDoubt):
			return false
		}
		time.Sleep(retryAfter/2 + rand.N(retryAfter))
	}
	return false
}

func (t *trial) strike(ctx context.Context) error {
	if t.Fault == NoFault {
		return nil
	}
	time.Sleep(t.faultAt() - t.now())
	if t.Fault == KillLeader {
		return t.store.KillLeader(ctx)
	}
	return t.store.KillWriter(ctx, job.Stray(job.Hot))
}
