package kore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	promptAnswer      = 500 * time.Millisecond
	answerCheckPeriod = 5 * time.Millisecond
	// contextHadEnded is the detail of a call that Kore was given no time for.
	contextHadEnded = "the context had ended before the call"
)

// callWatch tells a processor whether Kore left a call unanswered while its handler ran. It covers all
// the calls that the client starts meanwhile, from any goroutine.
//
// A handler that puts its own timeout on a call may fail with an error that says nothing of Kore. An
// unfinished call alone shows no outage, because a handler may always fail in the middle of one. So such
// a call is judged by its answer, which must be to its first copy, and prompt.
type callWatch struct {
	unanswered atomic.Int64
	isClosed   atomic.Bool
}

// callWatches has a client's open watches. A change replaces the slice, so that calls take no lock.
type callWatches struct {
	mu   sync.Mutex
	open atomic.Value
}

func (s *callWatches) list() []*callWatch {
	open, _ := s.open.Load().([]*callWatch)
	return open
}

func (s *callWatches) during(w *callWatch, work func()) {
	s.mu.Lock()
	s.open.Store(append(slices.Clip(s.list()), w))
	s.mu.Unlock()
	defer func() {
		w.isClosed.Store(true)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.open.Store(slices.DeleteFunc(slices.Clone(s.list()), func(it *callWatch) bool { return it == w }))
	}()
	work()
}

// runWatched shows the call to the watches that are open when it starts.
func (c *call) runWatched() (result, error) {
	watches := c.client.watches.list()
	if len(watches) == 0 || c.hold > 0 || c.client.isClosed.Load() {
		return c.run()
	}
	if cause := c.ctx.Err(); cause != nil {
		return result{}, &NotAttemptedError{Reason: Unavailable, Detail: contextHadEnded, Cause: cause}
	}
	for _, w := range watches {
		w.unanswered.Add(1)
	}
	r, err := c.run()
	isAnswered := !isTransient(err) || errors.Is(err, TooOld)
	// A cancelled call gets no answer, so it is judged by its age.
	isPrompt := (isAnswered || errors.Is(err, context.Canceled)) && c.copies <= 1 && monotonic()-c.began < promptAnswer
	for _, w := range watches {
		if isPrompt || isAnswered && !w.isClosed.Load() {
			w.unanswered.Add(-1)
		}
	}
	return r, err
}

// judge returns the handler's error as the processor should take it.
func (w *callWatch) judge(err error) error {
	if refusal := (*NotAttemptedError)(nil); errors.As(err, &refusal) && refusal.Detail == contextHadEnded &&
		!errors.Is(err, ErrTemporary) && !errors.Is(err, ErrDeadLetter) {
		// The handler had spent its time on something else.
		err = errors.New(err.Error())
	}
	if err == nil || isTransient(err) || isFatal(err) || errors.Is(err, ErrDeadLetter) {
		return err
	}
	for deadline := monotonic() + promptAnswer; w.unanswered.Load() > 0; time.Sleep(answerCheckPeriod) {
		if monotonic() >= deadline {
			return fmt.Errorf("%w: Kore left a call unanswered: %w", ErrTemporary, err)
		}
	}
	return err
}
