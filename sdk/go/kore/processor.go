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

	"example.com/kore/sdk/go/korepb"
)

const (
	deadLetterRunesMax = 1000
	reportedRunesMax   = 256
	forEver            = 100 * 365 * 24 * time.Hour
	joinRetryDelay     = 200 * time.Millisecond
)

// errBatchHasID stops a processor. A fenced attempt would use the ID up, and fail every later one.
var errBatchHasID error = invalid(Malformed, "a handler's batch must have no request ID")

// ErrDeadLetter is what a [Handler] wraps in its error to give up on an event. Any other error is
// retried for as long as it takes.
var ErrDeadLetter = errors.New("the event cannot be processed")

// Handler turns events into the batch of their effects, which may be nil. It may see an event many
// times, and only what it puts in the batch happens exactly once. The batch must have no request ID.
type Handler func(ctx context.Context, records []Record) (*Batch, error)

// RetryPolicy says what [Client.Process] does with an event that fails.
type RetryPolicy struct {
	// DeadLetters is the stream for the events that the handler gives up on. It is required, and must
	// exist. If it has the default retention of seven days, the processor changes that to for ever.
	DeadLetters string
	// Backoff is the wait after the first attempt, 100 ms by default. It doubles up to BackoffMax,
	// 30 seconds by default.
	Backoff, BackoffMax time.Duration
}

// processor commits each event's offset together with either its effects or its dead letter.
// Only the handler makes a dead letter: nothing here can tell a bad event from an outage.
type processor struct {
	consumer *Consumer
	policy   RetryPolicy
	handler  Handler
	// failed has the last event that failed in each partition.
	failed map[uint32]*failedEvent
}

type failedEvent struct {
	offset   uint64
	attempts int
	err      error
	// retryAt is set while the partition is paused.
	retryAt time.Time
}

// Process joins a group, and processes each of its events exactly once until the context ends. It then
// returns the context's error. Any other error is one that every event would meet, such as a missing
// table or right. It leaves the group before it returns, unless the member is static.
//
// If the handler fails or its batch is aborted, each half of the events is tried by itself, until the
// event at fault is found. That event holds up only its own partition. It is retried until it succeeds,
// or the handler returns [ErrDeadLetter]. The handler can judge that by the record's Attempt and
// LastError. Failures are logged with [log/slog].
func (c *Client) Process(ctx context.Context, config GroupConfig, policy RetryPolicy, handler Handler) error {
	if policy.DeadLetters == config.Stream || config.AutoCommitInterval != 0 {
		return invalid(Malformed, "a processor needs another stream for its dead letters, and no automatic commits")
	}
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
		p.reportRetries()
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
			slog.Warn("kore: events will be read again", "group", config.Group, "error", err)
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
		if err = c.keepDeadLetters(ctx, policy.DeadLetters); err == nil {
			consumer, err = c.Join(ctx, config)
		}
		if !isTransient(err) {
			return consumer, err
		}
		slog.Warn("kore: a processor could not yet join", "group", config.Group, "error", err)
	}
	return nil, ctx.Err()
}

// keepDeadLetters makes a stream that has the default retention keep its events for ever.
func (c *Client) keepDeadLetters(ctx context.Context, name string) error {
	stream, err := c.stream(ctx, name)
	if stream.GetRetention().GetAgeMs() != millis(defaultRetention) {
		return err
	}
	retention := &korepb.Retention{AgeMs: millis(forEver), Bytes: stream.Retention.Bytes, Compaction: stream.Retention.Compaction}
	alter := &korepb.AlterClusterRequest_AlterStream{Name: name, Retention: retention, IfRevision: &stream.Revision}
	refusal := c.change(ctx, &korepb.AlterClusterRequest{Change: &korepb.AlterClusterRequest_AlterStream_{AlterStream: alter}})
	if refusal == nil || isTransient(refusal) {
		return refusal
	}
	// Another member may have been first, which no cached map is sure to show.
	if stream, _, err = c.streamWith(ctx, name, everyPartition); stream.GetRetention().GetAgeMs() != millis(defaultRetention) {
		return err
	}
	return invalid(Malformed, "dead letters would expire after 7 days: run `kore stream alter %s --retention forever`, "+
		"which this client could not do: %v", name, refusal)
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
	// Without a committed offset, the next owner would not notice if retention took these events.
	if starts := p.consumer.owned.starts(); len(starts) > 0 {
		if err := p.commit(ctx, starts, nil); err != nil {
			return err
		}
	}
	// An event that has failed before is the first of its partition, and is tried first, by itself.
	var runs [][]Record
	var rest []Record
	seen := map[uint32]bool{}
	for _, r := range records {
		if failed := p.failed[r.Partition]; !seen[r.Partition] && failed != nil && failed.offset == r.Offset {
			r.Attempt, r.LastError = failed.attempts+1, failed.err
			runs = append(runs, []Record{r})
		} else {
			r.Attempt = 1
			rest = append(rest, r)
		}
		seen[r.Partition] = true
	}
	runs = append(runs, rest)
	held := map[uint32]bool{}
	for len(runs) > 0 {
		run := slices.DeleteFunc(runs[0], func(r Record) bool { return held[r.Partition] })
		if runs = runs[1:]; len(run) == 0 {
			continue
		}
		failure, err := p.attempt(ctx, run)
		switch {
		case err != nil:
			return err
		case failure == nil:
		case len(run) > 1:
			runs = slices.Insert(runs, 0, run[:len(run)/2], run[len(run)/2:])
		default:
			p.scheduleRetry(run[0], failure)
			held[run[0].Partition] = true
		}
		p.reportRetries()
	}
	return nil
}

// attempt commits the events' effects, or the dead letter of a single one. If it cannot, it returns
// either the attempt's failure, or an error that ends the work on this poll.
func (p *processor) attempt(ctx context.Context, records []Record) (failure, err error) {
	// The handler gets a copy, so that its changes reach no offset, retry or dead letter.
	batch, failure := p.handler(ctx, cloneRecords(records))
	switch isDeclared := errors.Is(failure, ErrDeadLetter); {
	case failure == nil:
	case ctx.Err() != nil || !isDeclared && isFatal(failure):
		return nil, failure
	case len(records) > 1 || !isDeclared:
		return failure, nil
	default:
		batch = NewBatch().Append(p.policy.DeadLetters, deadLetter(&p.consumer.config, records[0], failure))
		// The stream may have been created again since the join.
		err = p.consumer.client.keepDeadLetters(ctx, p.policy.DeadLetters)
	}
	if err == nil {
		err = p.commit(ctx, p.consumer.owned.commitsFor(records), batch)
	}
	switch {
	case err == nil && failure != nil:
		p.warn("kore: the handler gave up on an event", records[0], failure)
	case ctx.Err() != nil || isOvertaken(err) || isFatal(err):
		return nil, err
	}
	// A batch of unknown outcome may have committed, so each retry rereads the offset.
	return err, nil
}

func (p *processor) commit(ctx context.Context, commits []partitionCommit, batch *Batch) error {
	c, whole := p.consumer, *cmp.Or(batch, &Batch{})
	if !whole.id.IsZero() {
		return errBatchHasID
	}
	whole.offsets = c.config.offsetCommit(c.member, commits, true)
	_, err := c.client.Commit(ctx, &whole)
	if err == nil {
		c.owned.markPartlyCommitted(commits)
	}
	return err
}

func (p *processor) scheduleRetry(r Record, cause error) {
	p.warn("kore: an event failed", r, cause)
	pause := p.policy.Backoff
	for range min(r.Attempt-1, 64) {
		pause = min(2*pause, p.policy.BackoffMax)
	}
	p.failed[r.Partition] = &failedEvent{offset: r.Offset, attempts: r.Attempt, err: cause, retryAt: time.Now().Add(pause)}
	p.consumer.owned.rewindPartition(r.Partition)
	p.consumer.Pause(r.Partition)
}

// reportRetries forgets the events that have committed or moved, and has the heartbeats report the rest.
func (p *processor) reportRetries() {
	retries := map[uint32]*korepb.EventRetry{}
	for partition, it := range p.failed {
		if p.consumer.owned.awaits(partition, it.offset) {
			retries[partition] = &korepb.EventRetry{Offset: it.offset, Attempts: uint32(it.attempts), Error: errorText(it.err, reportedRunesMax)}
		} else if it.retryAt.IsZero() {
			delete(p.failed, partition)
		}
	}
	p.consumer.session.retries.Store(&retries)
}

func (p *processor) warn(message string, r Record, cause error) {
	slog.Warn(message, "group", p.consumer.config.Group, "partition", r.Partition, "offset", r.Offset, "attempts", r.Attempt, "error", cause)
}

// isOvertaken reports whether the group's offsets or owners are not as this member knew them.
func isOvertaken(err error) bool { return errors.Is(err, Fenced) || errors.Is(err, OffsetMoved) }

func isTransient(err error) bool {
	return IsRetryable(err) || errors.Is(err, ErrUnknownOutcome) && !errors.Is(err, ErrClosed) || isOvertaken(err) || errors.Is(err, SnapshotExpired)
}

// isFatal reports whether every event would meet the error, at every attempt.
func isFatal(err error) bool {
	isOfEvent := errors.Is(err, TooLarge) || errors.Is(err, Malformed) || errors.Is(err, UnknownPartition) || errors.Is(err, IDReused)
	return errors.Is(err, ErrNotAttempted) && !isOfEvent && !isTransient(err) || errors.Is(err, Dropped) || errors.Is(err, ErrClosed) || err == errBatchHasID
}

// errorText returns the start of the error's message, as valid UTF-8.
func errorText(err error, runesMax int) string {
	return fmt.Sprintf("%.*s", runesMax, string([]rune(err.Error())))
}

// deadLetter has the format that `kore stream replay` reads.
func deadLetter(config *GroupConfig, r Record, cause error) Event {
	letter := r.Event
	letter.Headers = slices.Concat(letter.Headers, []Header{
		{"kore.dead.stream", []byte(config.Stream)},
		{"kore.dead.partition", strconv.AppendUint(nil, uint64(r.Partition), 10)},
		{"kore.dead.offset", strconv.AppendUint(nil, r.Offset, 10)},
		{"kore.dead.group", []byte(config.Group)},
		{"kore.dead.attempts", strconv.AppendInt(nil, int64(r.Attempt), 10)},
		{"kore.dead.error", []byte(errorText(cause, deadLetterRunesMax))},
	})
	return letter
}
