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
