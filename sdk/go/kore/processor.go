package kore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"time"
)

const (
	eventBytesMax      = 1 << 20
	eventHeadersMax    = 4096
	deadLetterRunesMax = 1000
	joinRetryDelay     = 200 * time.Millisecond
)

// errBatchHasID stops a processor. A fenced attempt would use the ID up, and fail every later one.
var errBatchHasID error = invalid(Malformed, "a handler's batch must have no request ID")

// A [Handler] wraps one of these in its error to say how it should be treated.
var (
	// ErrDeadLetter means that no attempt will succeed, so the event is a dead letter at once.
	ErrDeadLetter = errors.New("the event cannot be processed")
	// ErrTemporary means that the fault is not the events': something that the handler needs is down.
	// They are tried again with backoff, for as long as it takes.
	ErrTemporary = errors.New("the handler is temporarily unavailable")
)

// Handler turns events into the batch of their effects, which may be nil. It may see an event many
// times, and only what it puts in the batch happens exactly once. The batch must have no request ID.
type Handler func(ctx context.Context, records []Record) (*Batch, error)

// RetryPolicy says what [Client.Process] does with an event that fails.
type RetryPolicy struct {
	// DeadLetters is the stream for the events that it gives up on. It is required, and must exist.
	DeadLetters string
	// Attempts is how many times an event is tried by itself. The default is 5. Failures are counted in
	// each process. Crashes are counted by the group, which allows for at least 3 and at most 100.
	Attempts int
	// Backoff is the wait after the first attempt, 100 ms by default. It doubles up to BackoffMax,
	// 30 seconds by default.
	Backoff, BackoffMax time.Duration
}

// processor commits each event's offset together with either its effects or its dead letter.
type processor struct {
	consumer *Consumer
	policy   RetryPolicy
	handler  Handler
	// failed has the last event that failed in each partition.
	failed map[uint32]*failedEvent
	// caller is the member ID under which a call was announced, until the coordinator has heard of its end.
	caller string
}

type failedEvent struct {
	offset   uint64
	attempts int
	// retryAt is set while the partition is paused.
	retryAt time.Time
}

// Process joins a group, and processes each of its events exactly once until the context ends. It then
// returns the context's error. Any other error is one that every event would meet, such as a missing
// table or right. It leaves the group before it returns, unless the member is static.
//
// If the handler fails or its batch is aborted, each half of the events is tried by itself, until the
// event at fault is found. That event holds up only its own partition. After the policy's last attempt
// it is appended to the dead-letter stream, in the same commit as its offset. An outage or a rebalance
// never counts as an attempt. Failures are logged with [log/slog].
func (c *Client) Process(ctx context.Context, config GroupConfig, policy RetryPolicy, handler Handler) error {
	if policy.DeadLetters == config.Stream || config.AutoCommitInterval != 0 {
		return invalid(Malformed, "a processor needs another stream for its dead letters, and no automatic commits")
	}
	policy.Attempts = cmp.Or(policy.Attempts, 5)
	policy.Backoff, policy.BackoffMax = cmp.Or(policy.Backoff, 100*time.Millisecond), cmp.Or(policy.BackoffMax, 30*time.Second)
	consumer, err := c.joinThroughOutage(ctx, config, policy)
	if err != nil {
		return err
	}
	defer consumer.Close()
	if config.Instance == "" {
		// If this fails, the session times out instead.
		defer consumer.Leave(context.WithoutCancel(ctx))
	}
	p := &processor{consumer: consumer, policy: policy, handler: handler, failed: map[uint32]*failedEvent{}}
	for interruptions := 0; ; {
		records, err := p.poll(ctx)
		// The last call may have ended in an outage.
		p.endCall(ctx)
		if err == nil {
			err = p.process(ctx, records)
		}
		if err == nil {
			// Compaction has removed the events of any offsets that remain.
			_, err = consumer.Commit(ctx, nil)
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil:
			interruptions = 0
		case isTransient(err):
			slog.Warn("kore: events will be processed again", "group", config.Group, "error", err)
			consumer.Rewind()
			sleep(ctx, min(firstWait<<min(interruptions, 9), policy.BackoffMax))
			interruptions++
		default:
			return err
		}
	}
}

func (c *Client) joinThroughOutage(ctx context.Context, config GroupConfig, policy RetryPolicy) (consumer *Consumer, err error) {
	for ; ctx.Err() == nil; sleep(ctx, joinRetryDelay) {
		if _, err = c.stream(ctx, policy.DeadLetters); err == nil {
			consumer, err = c.Join(ctx, config)
		}
		if !isTransient(err) {
			return consumer, err
		}
		slog.Warn("kore: a processor could not yet join", "group", config.Group, "error", err)
	}
	return nil, ctx.Err()
}

// poll resumes the partitions that are due for a retry. It returns no events when the next is due.
func (p *processor) poll(ctx context.Context) ([]Record, error) {
	var due []uint32
	// A poll that has only passed removed events must end too, so that their offsets are committed.
	next := time.Now().Add(time.Second)
	for partition, failed := range p.failed {
		switch {
		case failed.retryAt.IsZero():
		case time.Until(failed.retryAt) <= 0:
			due, failed.retryAt = append(due, partition), time.Time{}
		case failed.retryAt.Before(next):
			next = failed.retryAt
		}
	}
	if len(due) > 0 {
		p.consumer.Resume(due...)
	}
	ctx, cancel := context.WithDeadline(ctx, next)
	defer cancel()
	records, err := p.consumer.Poll(ctx)
	if err == context.DeadlineExceeded {
		return nil, nil
	}
	return records, err
}

// process commits the events of one poll, in as many batches as it takes. After an error, some may be
// left uncommitted.
func (p *processor) process(ctx context.Context, records []Record) error {
	// An event that has failed before is the first of its partition, and is tried first, by itself.
	var runs [][]Record
	seen := map[uint32]bool{}
	rest := slices.DeleteFunc(records, func(r Record) bool {
		failed := p.failed[r.Partition]
		isRetry := !seen[r.Partition] && failed != nil && failed.offset == r.Offset
		if seen[r.Partition] = true; isRetry {
			runs = append(runs, []Record{r})
		}
		return isRetry
	})
	runs = append(runs, rest)
	held := map[uint32]bool{}
	for len(runs) > 0 {
		run := slices.DeleteFunc(runs[0], func(r Record) bool { return held[r.Partition] })
		if runs = runs[1:]; len(run) == 0 {
			continue
		}
		batch, isSuspect, err := p.handle(ctx, run)
		if err == nil {
			err = p.commit(ctx, run, batch)
		}
		switch {
		case err == nil:
			for _, r := range run {
				p.consumer.owned.partitions[r.Partition].isPastCrashes = !isSuspect
			}
		case ctx.Err() != nil || isTransient(err) || isFatal(err):
			return err
		case len(run) > 1:
			runs = slices.Insert(runs, 0, run[:len(run)/2], run[len(run)/2:])
		default:
			if held[run[0].Partition], err = p.fail(ctx, run[0], err); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *processor) commit(ctx context.Context, records []Record, batch *Batch) error {
	c, whole := p.consumer, *cmp.Or(batch, &Batch{})
	if !whole.id.IsZero() {
		return errBatchHasID
	}
	commits := c.owned.commitsFor(records)
	whole.offsets = c.config.offsetCommit(c.member, commits, true)
	_, err := c.client.Commit(ctx, &whole)
	if err == nil {
		c.owned.markPartlyCommitted(commits)
	}
	return err
}

// fail counts an attempt. It either commits the event's dead letter, or holds its partition.
func (p *processor) fail(ctx context.Context, r Record, cause error) (isHeld bool, err error) {
	c, failed := p.consumer, p.failed[r.Partition]
	if failed == nil || failed.offset != r.Offset {
		failed = &failedEvent{offset: r.Offset}
		p.failed[r.Partition] = failed
	}
	failed.attempts++
	isDead := failed.attempts >= p.policy.Attempts || errors.Is(cause, ErrDeadLetter)
	if crashed, ok := cause.(crashError); ok {
		failed.attempts, isDead = crashed.count, true
	}
	slog.Warn("kore: an event failed", "group", c.config.Group, "partition", r.Partition, "offset", r.Offset,
		"attempts", failed.attempts, "dead", isDead, "error", cause)
	if isDead {
		letter := deadLetter(&c.config, r, failed.attempts, cause)
		return false, p.commit(ctx, []Record{r}, NewBatch().Append(p.policy.DeadLetters, letter))
	}
	pause := p.policy.Backoff
	for range failed.attempts - 1 {
		pause = min(2*pause, p.policy.BackoffMax)
	}
	failed.retryAt = time.Now().Add(pause)
	c.owned.rewindPartition(r.Partition)
	c.Pause(r.Partition)
	return true, nil
}

func isTransient(err error) bool {
	return IsRetryable(err) || errors.Is(err, ErrUnknownOutcome) && !errors.Is(err, ErrClosed) ||
		errors.Is(err, Fenced) || errors.Is(err, OffsetMoved) || errors.Is(err, SnapshotExpired) || errors.Is(err, ErrTemporary)
}

// isFatal reports whether every event would meet the error.
func isFatal(err error) bool {
	isOfEvent := errors.Is(err, TooLarge) || errors.Is(err, Malformed) || errors.Is(err, UnknownPartition) || errors.Is(err, IDReused)
	return errors.Is(err, ErrNotAttempted) && !isOfEvent || errors.Is(err, Dropped) || errors.Is(err, ErrClosed) || err == errBatchHasID
}

// deadLetter has the format that `kore stream replay` reads.
func deadLetter(config *GroupConfig, r Record, attempts int, cause error) Event {
	headers := []Header{
		{"kore.dead.stream", []byte(config.Stream)},
		{"kore.dead.partition", strconv.AppendUint(nil, uint64(r.Partition), 10)},
		{"kore.dead.offset", strconv.AppendUint(nil, r.Offset, 10)},
		{"kore.dead.group", []byte(config.Group)},
		{"kore.dead.attempts", strconv.AppendInt(nil, int64(attempts), 10)},
		{"kore.dead.error", fmt.Appendf([]byte{}, "%.*s", deadLetterRunesMax, string([]rune(cause.Error())))},
	}
	letter := r.Event
	letter.Headers = slices.Concat(letter.Headers, headers)
	size := len(letter.Key) + len(letter.Value)
	for _, header := range letter.Headers {
		size += len(header.Name) + len(header.Value)
	}
	if size > eventBytesMax || len(letter.Headers) > eventHeadersMax {
		committed := strconv.AppendInt(nil, r.Time.UnixMilli(), 10)
		return Event{Headers: append(headers, Header{"kore.dead.omitted", []byte{}}, Header{"kore.dead.time", committed})}
	}
	return letter
}
