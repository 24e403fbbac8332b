package kore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/kore/sdk/go/korepb"
)

// GroupConfig holds the settings of one member of a consumer group. Group and Stream are required.
type GroupConfig struct {
	Group  string
	Stream string
	// Name describes the member to operators, like Kafka's client.id.
	Name string
	// Instance makes the member static, like Kafka's group.instance.id. Give each process a name that
	// stays the same when it restarts. It then has its partitions back at once, if it did not Leave.
	Instance string
	// Partitions limits the group to some of the stream's. All members must give the same ones.
	Partitions []uint32
	// Start is where the group begins in a partition that has no committed offset. The Start of
	// the group's first member holds for all.
	Start Start
	// SessionTimeout is how long a dead member keeps its partitions. The default is 10 seconds.
	SessionTimeout time.Duration
	// ReleaseTimeout is how long the member may go without polling, once another needs one of its
	// partitions. The default is 30 seconds.
	ReleaseTimeout time.Duration
	// AutoCommitInterval, if set, gives at-least-once processing. Each poll marks the events of the one
	// before as processed, and their offsets are committed in the background.
	AutoCommitInterval time.Duration
	// OnCommitError is called, on another goroutine, when such a commit fails. The next one retries.
	// The default logs a warning with [log/slog].
	OnCommitError func(error)
	// MaxPollRecords is the most events that one poll returns. The default is 1,000.
	MaxPollRecords int
}

// Consumer is one member of a consumer group. It is not safe for concurrent use.
//
// Its partitions change only inside Poll. So between polls the application can commit what it was
// given, and no other member gets the same events.
type Consumer struct {
	client    *Client
	config    GroupConfig
	stream    *korepb.StreamInfo
	session   *session
	committer *committer
	// ctx ends the background work, when the consumer leaves.
	ctx    context.Context
	cancel context.CancelFunc

	member string
	owned  ownedPartitions
	// tail reads the initialized partitions, if there are any.
	tail *Tail
	// buffered has been read from the tail but not yet delivered. damage comes after it.
	buffered []Record
	damage   error
	// ends has where the pages of buffered end. That is past a partition's last record if compaction
	// has removed the rest.
	ends map[uint32]uint64
	// starts gets the committed offsets of the other partitions.
	starts      chan startOffsets
	cancelFetch context.CancelFunc
}

type startOffsets struct {
	committed map[uint32]uint64
	err       error
}

// Join joins a consumer group. The context bounds only the joining.
func (c *Client) Join(ctx context.Context, config GroupConfig) (*Consumer, error) {
	config.SessionTimeout = cmp.Or(config.SessionTimeout, 10*time.Second)
	config.ReleaseTimeout = cmp.Or(config.ReleaseTimeout, 30*time.Second)
	config.MaxPollRecords = cmp.Or(max(config.MaxPollRecords, 0), 1000)
	if config.OnCommitError == nil {
		config.OnCommitError = func(err error) { slog.Warn("kore: offsets were not committed", "group", config.Group, "error", err) }
	}
	stream, err := c.stream(ctx, config.Stream)
	if err != nil {
		return nil, err
	}
	consumer := &Consumer{client: c, config: config, stream: stream, owned: newOwnedPartitions(), ends: map[uint32]uint64{}, cancelFetch: func() {}}
	consumer.session, err = beginSession(ctx, c, &consumer.config, stream.Id)
	if errors.Is(err, streamReplaced) {
		// The control group did not answer, and the map that served instead was stale.
		if consumer.stream, _, err = c.streamWith(ctx, config.Stream, everyPartition); err == nil {
			consumer.session, err = beginSession(ctx, c, &consumer.config, consumer.stream.Id)
		}
	}
	if err != nil {
		return nil, err
	}
	consumer.committer = newCommitter(c, &consumer.config)
	consumer.ctx, consumer.cancel = context.WithCancel(c.router.ctx)
	consumer.apply(consumer.session.latest)
	go consumer.session.run(consumer.ctx)
	go consumer.committer.run(consumer.ctx, consumer.session)
	return consumer, nil
}

// Poll waits for events through any outage, and returns those of each partition in order. If the
// context ends first, it returns the context's error, and no event is lost.
func (c *Consumer) Poll(ctx context.Context) ([]Record, error) {
	c.session.beginPoll()
	defer c.session.noteIdle()
	c.finishPolled()
	for {
		if c.ctx.Err() != nil {
			return nil, ErrClosed
		}
		// A new assignment comes before any event, or a busy member would never release a partition.
		select {
		case <-c.session.changed:
			if err := c.applyLatest(); err != nil {
				return nil, err
			}
		default:
		}
		if len(c.buffered) > 0 {
			return c.deliver(), nil
		}
		if err := c.wait(ctx); err != nil {
			return nil, err
		}
	}
}

// Commit commits the batch together with the offsets of everything that has been polled, which gives
// exactly-once processing. The batch may be nil.
//
// After any error, the next poll goes back to the group's committed offsets. So exactly the events
// that did not take effect are delivered again, here or to another member. [Fenced] and [OffsetMoved]
// are ordinary after a rebalance or a failover: just poll again.
func (c *Consumer) Commit(ctx context.Context, batch *Batch) (*Receipt, error) {
	whole := *cmp.Or(batch, &Batch{})
	if commits := c.owned.commits(); len(commits) > 0 {
		whole.offsets = c.config.offsetCommit(c.member, commits, true)
	} else if whole.isReadOnly() && len(whole.reads)+len(whole.conditions) == 0 {
		return &Receipt{}, nil
	}
	c.owned.beginCommit()
	receipt, err := c.client.Commit(ctx, &whole)
	if err == nil {
		c.owned.markCommitted()
	}
	return receipt, err
}

// CommitOffsets commits the offsets of everything that has been polled, for at-least-once processing.
// It leaves out the events of a [Consumer.Commit] that has failed, which are delivered again.
// If it fails, the offsets stay uncommitted, so the application can try again or rewind.
func (c *Consumer) CommitOffsets(ctx context.Context) error {
	if c.owned.rewind() {
		c.restartReading()
	}
	c.committer.enqueue(c.member, nil)
	err := c.committer.flush(ctx, c.owned.stillOwned()...)
	if err == nil {
		c.owned.markCommitted()
	}
	return err
}

// Rewind goes back to the committed offsets, so that all uncommitted events are delivered again.
func (c *Consumer) Rewind() {
	c.owned.beginCommit()
	c.finishPolled()
}

// Leave leaves the group, so that the other members get its partitions at once. With automatic
// commits, it first commits everything that has been polled. So call it only once the last poll has been
// handled, or after [Consumer.Rewind], and defer [Consumer.Close] instead.
func (c *Consumer) Leave(ctx context.Context) error {
	c.finishPolled()
	ctx, cancel := context.WithTimeout(ctx, c.client.config.Timeout)
	defer cancel()
	committed := c.committer.flush(ctx)
	c.Close()
	latest, _ := c.session.state()
	leave := &korepb.GroupRequest{Group: c.config.Group, Request: &korepb.GroupRequest_Leave{Leave: latest.member}}
	if _, err := c.client.callGroup(ctx, leave, 0); err != nil && !errors.Is(err, unknownMember) {
		return err
	}
	return committed
}

// Close stops the member without leaving the group or committing. Its partitions wait for its session
// timeout, or for the next process with its [GroupConfig.Instance].
func (c *Consumer) Close() error {
	c.cancel()
	c.stopReading()
	return nil
}

// Pause stops the delivery of these partitions, and keeps them. Go on polling, so that rebalances can
// proceed. A pause ends when its partition moves to another member.
func (c *Consumer) Pause(partitions ...uint32) { c.setPaused(partitions, true) }

// Resume continues each partition from the event after the last that a poll returned.
func (c *Consumer) Resume(partitions ...uint32) { c.setPaused(partitions, false) }

func (c *Consumer) setPaused(partitions []uint32, isPaused bool) {
	for _, partition := range partitions {
		if owned := c.owned.partitions[partition]; owned != nil {
			owned.isPaused = isPaused
		}
	}
	c.restartReading()
}

// Seek makes the next poll read an owned partition from start, and returns that offset, or the end if
// that is lower. The events before it count as processed at the next commit.
//
// A member cannot move its group's committed offset back. So a seek to an earlier offset lasts only
// until a commit fails or the partition moves.
func (c *Consumer) Seek(ctx context.Context, partition uint32, start Start) (uint64, error) {
	if c.owned.partitions[partition] == nil {
		return 0, invalid(Malformed, "this member does not own partition %d", partition)
	}
	offsets, err := c.client.resolveOffsets(ctx, c.stream, map[uint32]Start{partition: start})
	if err == nil && !c.owned.partitions[partition].isInitialized {
		err = c.awaitStartOffsets(ctx)
	}
	if err != nil {
		return 0, err
	}
	c.owned.seek(partition, offsets[partition])
	c.restartReading()
	return offsets[partition], nil
}

// Member returns the member's ID, which changes if it is removed and joins again.
func (c *Consumer) Member() string { return c.member }

// Partitions returns the partitions that the member owned at its last poll, in order.
func (c *Consumer) Partitions() []uint32 { return slices.Sorted(maps.Keys(c.owned.partitions)) }

// wait handles one thing that happens: an assignment, fetched offsets, or pages.
func (c *Consumer) wait(ctx context.Context) error {
	if damage := c.damage; damage != nil {
		c.restartReading()
		return damage
	}
	var hasPages chan struct{}
	if c.tail != nil {
		hasPages = c.tail.queue.ready
	}
	select {
	case <-c.session.changed:
		return c.applyLatest()
	case starts := <-c.starts:
		return c.takeStartOffsets(starts)
	case <-hasPages:
		pages, err := c.tail.queue.take()
		if err != nil {
			c.restartReading()
			return err
		}
		c.buffered, c.damage = decodePages(nil, pages)
		for _, page := range pages {
			if c.damage == nil && page.NextOffset > page.FirstOffset {
				c.ends[page.Partition] = page.NextOffset
			}
		}
		if len(c.buffered) == 0 {
			// This poll has no events so far, so the application has finished with all that it was given.
			c.passRemoved()
			c.finishPolled()
		}
		return nil
	case <-c.ctx.Done():
		return ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *Consumer) takeStartOffsets(starts startOffsets) error {
	if starts.err == nil {
		c.owned.initialize(starts.committed)
	}
	c.restartReading()
	return starts.err
}

func (c *Consumer) awaitStartOffsets(ctx context.Context) error {
	if len(c.owned.uninitialized()) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.client.config.Timeout)
	defer cancel()
	select {
	case starts := <-c.starts:
		return c.takeStartOffsets(starts)
	case <-c.ctx.Done():
		return ErrClosed
	case <-ctx.Done():
		return &NotAttemptedError{Reason: Unavailable, Detail: "the group's offsets did not come in time", Cause: ctx.Err()}
	}
}

func (c *Consumer) deliver() []Record {
	count := min(len(c.buffered), c.config.MaxPollRecords)
	records := c.buffered[:count:count]
	c.buffered = c.buffered[count:]
	for i := range records {
		partition := records[i].Partition
		if i == 0 || records[i-1].Partition != partition {
			c.owned.beginDelivery(partition, records[i].Offset)
		}
		if i+1 == count || records[i+1].Partition != partition {
			c.owned.deliver(partition, records[i].Offset+1)
		}
	}
	if len(c.buffered) == 0 {
		c.passRemoved()
	}
	return records
}

// passRemoved moves on to the ends of the pages, all of whose records have been delivered.
func (c *Consumer) passRemoved() {
	for partition, end := range c.ends {
		c.owned.beginDelivery(partition, end)
		c.owned.deliver(partition, end)
	}
	clear(c.ends)
}

// finishPolled runs when the application has finished with the events that it polled.
func (c *Consumer) finishPolled() {
	if c.owned.rewind() {
		c.restartReading()
	} else if c.config.AutoCommitInterval > 0 {
		c.committer.enqueue(c.member, c.owned.markCommitted())
	}
}

func (c *Consumer) applyLatest() error {
	latest, err := c.session.state()
	if err != nil {
		// The session has ended, so every later poll must fail too.
		signal(c.session.changed)
		return err
	}
	c.apply(latest)
	return nil
}

func (c *Consumer) apply(m *membership) {
	if c.member != m.member {
		c.member = m.member
		c.owned.endMembership()
	}
	c.owned.assign(m.partitions)
	c.restartReading()
	c.committer.noteApplied(m)
}

func (c *Consumer) stopReading() {
	if c.tail != nil {
		c.tail.Close()
	}
	c.cancelFetch()
	c.tail, c.buffered, c.damage, c.starts = nil, nil, nil, nil
	clear(c.ends)
}

// restartReading discards all that has not been delivered, and reads on from the positions.
func (c *Consumer) restartReading() {
	c.stopReading()
	if c.ctx.Err() != nil {
		return
	}
	if from := c.owned.positions(); len(from) > 0 {
		c.tail = c.client.startTail(c.stream, from, tailOptions{})
	}
	if generations := c.owned.uninitialized(); len(generations) > 0 {
		ctx, cancel := context.WithCancel(c.ctx)
		starts := make(chan startOffsets, 1)
		c.starts, c.cancelFetch = starts, cancel
		go func() {
			for ; ctx.Err() == nil; sleep(ctx, groupRetryDelay) {
				committed, err := c.client.fetchOffsets(ctx, c.config.Group, c.config.Stream, slices.Collect(maps.Keys(generations)))
				if err == nil || !IsRetryable(err) {
					starts <- startOffsets{committed, err}
					return
				}
			}
		}()
	}
}
