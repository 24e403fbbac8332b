package trial

import (
	"syscall"
	"time"
)

// clock tells the time since a trial began.
type clock struct{ zero time.Time }

func startClock() clock { return clock{time.Now()} }

func (c clock) now() time.Duration { return time.Since(c.zero) }

// sleepUntil asks the kernel, as an idle Go runtime wakes a millisecond late, and that would be
// counted against the store.
func (c clock) sleepUntil(at time.Duration) {
	for left := at - c.now(); left > 0; left = at - c.now() {
		span := syscall.NsecToTimespec(int64(left))
		_ = syscall.Nanosleep(&span, nil) // It fails only by ending early.
	}
}
