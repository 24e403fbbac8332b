package kore

import (
	"sync/atomic"
	"time"
)

// promptReportMax is how soon a report of cluster time must follow its request. A later one may be
// stale, and would make the wall clock seem further ahead than it is.
const promptReportMax = time.Second

// idClock gives the time for generated IDs, which the cluster ages by cluster time. It takes the later
// of that and the wall clock, because the monotonic clock stops while a machine is suspended.
type idClock struct {
	reading atomic.Pointer[clockReading]
	// isWallFast is set once the cluster has refused an ID as from the future.
	isWallFast atomic.Bool
	date       atomic.Pointer[clockReading]
}

// clockReading is the cluster time that a node last reported, and when that report arrived.
type clockReading struct {
	clusterMs uint64
	at        time.Duration
	// wallLeadMs is how far the wall clock was ahead of the last prompt report, which came at comparedAt.
	wallLeadMs int64
	comparedAt time.Duration
}

// observe records a report. Its callers must take turns.
func (c *idClock) observe(clusterMs uint64, askedAt time.Duration) {
	reading := clockReading{clusterMs: clusterMs, at: monotonic()}
	if askedAt != 0 && reading.at-askedAt <= promptReportMax {
		reading.wallLeadMs, reading.comparedAt = max(time.Now().UnixMilli()-int64(clusterMs), 0), reading.at
	} else if last := c.reading.Load(); last != nil {
		reading.wallLeadMs, reading.comparedAt = last.wallLeadMs, last.comparedAt
	}
	c.reading.Store(&reading)
}

func (c *idClock) hasComparedSince(since time.Duration) bool {
	reading := c.reading.Load()
	return reading != nil && reading.comparedAt >= since
}

func (c *idClock) nowMs() uint64 {
	wall, reading := uint64(time.Now().UnixMilli()), c.reading.Load()
	if reading == nil {
		return wall
	}
	if c.isWallFast.Load() {
		wall -= uint64(reading.wallLeadMs)
	}
	return max(wall, reading.clusterMs+uint64((monotonic()-reading.at).Milliseconds()))
}

func (c *idClock) observeDate(dateMs uint64) {
	c.date.Store(&clockReading{clusterMs: dateMs, at: monotonic()})
}

// noDateMs is a date that is always too old.
const noDateMs = 1

// dateMs returns the date for a copy of a batch with a chosen ID. No wall clock counts for it. Until a
// node has told us the date, it is noDateMs.
func (c *idClock) dateMs() uint64 {
	reading := c.date.Load()
	if reading == nil {
		return noDateMs
	}
	return reading.clusterMs + uint64((monotonic() - reading.at).Milliseconds())
}

// laterDateMs returns the date for a later copy of a call, whose first copy that may have run had the date
// first. It trails now, so that the copy is not too old. But it stops where the copy could outlive the ID.
// It is odd if it has moved on from first, and even otherwise.
func laterDateMs(first, now uint64, keep time.Duration) uint64 {
	if first == noDateMs {
		return first
	}
	first &^= 1
	trailing := now - min(now, uint64(copyDelay.Milliseconds())/2)
	if date := min(trailing, first+uint64(max(keep-copyDelay, 0).Milliseconds())); date > first {
		return (date - 1) | 1
	}
	return first
}
