package kore

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kore/sdk/go/korepb"
)

// Start is where to start reading a partition. The zero value is [Oldest].
type Start struct {
	kind  startKind
	value uint64
}

type startKind uint8

const (
	startAtTime startKind = iota
	startAtOffset
	startAtEnd
)

// Oldest starts at the oldest event that is still retained.
func Oldest() Start { return Start{} }

// End starts after every event that has committed when the reader is opened.
func End() Start { return Start{kind: startAtEnd} }

// AtOffset starts at an offset. If retention has removed it, reading fails with [OffsetDropped].
func AtOffset(offset uint64) Start { return Start{startAtOffset, offset} }

// AtTime starts at the first event that committed at or after the time.
func AtTime(t time.Time) Start { return Start{startAtTime, uint64(max(t.UnixMilli(), 0))} }

func (s Start) position(partition uint32) *korepb.ReadPosition {
	position := &korepb.ReadPosition{Partition: partition}
	switch s.kind {
	case startAtTime:
		position.Start = &korepb.ReadPosition_TimeMs{TimeMs: s.value}
	case startAtOffset:
		position.Start = &korepb.ReadPosition_Offset{Offset: s.value}
	case startAtEnd:
		position.Start = &korepb.ReadPosition_End{End: &korepb.Unit{}}
	}
	return position
}

// Tail reads partitions of a stream as their events commit. It follows failovers, and resumes at
// exactly the next offset. Order holds within a partition, and not between them.
//
// Only Close may be called concurrently with its other methods.
type Tail struct {
	queue  *pageQueue
	cancel context.CancelFunc
	// damage ends the tail, because reading on would skip events.
	damage error
}

// Tail reads every partition of the stream, and any that it gains from their first events. The context
// bounds only the opening, which needs the control group unless the start is [Oldest].
func (c *Client) Tail(ctx context.Context, stream string, start Start) (*Tail, error) {
	// A partition that a stale map lacks would be taken for a new one, and read from its first event.
	needed := everyPartition
	if start == Oldest() {
		needed = 0
	}
	info, mayBeStale, err := c.streamWith(ctx, stream, needed)
	if err != nil {
		return nil, err
	}
	from := map[uint32]Start{}
	for partition := range info.Partitions {
		from[partition] = start
	}
	return c.tailFrom(ctx, info, from, tailOptions{isWhole: true, mayBeStale: mayBeStale})
}

// TailFrom reads the given partitions, each from its own start.
func (c *Client) TailFrom(ctx context.Context, stream string, from map[uint32]Start) (*Tail, error) {
	if len(from) == 0 {
		return nil, invalid(Malformed, "a tail needs a partition")
	}
	info, mayBeStale, err := c.streamWith(ctx, stream, slices.Max(slices.Collect(maps.Keys(from))))
	if err != nil {
		return nil, err
	}
	for partition := range from {
		if partition >= info.Partitions {
			return nil, invalid(UnknownPartition, "%s has %d partitions, and no partition %d", stream, info.Partitions, partition)
		}
	}
	return c.tailFrom(ctx, info, from, tailOptions{mayBeStale: mayBeStale})
}

func (c *Client) tailFrom(ctx context.Context, stream *korepb.StreamInfo, from map[uint32]Start, options tailOptions) (*Tail, error) {
	from, err := c.resolveEnds(ctx, stream.Name, from)
	if err != nil {
		return nil, err
	}
	return c.startTail(stream, from, options), nil
}

// resolveEnds replaces each End with its offset, so that no later event can be missed.
func (c *Client) resolveEnds(ctx context.Context, stream string, from map[uint32]Start) (map[uint32]Start, error) {
	var (
		mu      sync.Mutex
		calls   sync.WaitGroup
		failure error
	)
	resolved := maps.Clone(from)
	for partition, start := range from {
		if start.kind != startAtEnd {
			continue
		}
		calls.Add(1)
		go func() {
			defer calls.Done()
			end, err := c.EndOffset(ctx, stream, partition)
			mu.Lock()
			defer mu.Unlock()
			if resolved[partition] = AtOffset(end); err != nil {
				failure = err
			}
		}()
	}
	calls.Wait()
	return resolved, failure
}

func (c *Client) startTail(stream *korepb.StreamInfo, from map[uint32]Start, options tailOptions) *Tail {
	ctx, cancel := context.WithCancel(c.router.ctx)
	t := &Tail{queue: newPageQueue(), cancel: cancel}
	subscriptions := newSubscriptions(c, stream, from, options)
	go func() {
		defer cancel()
		t.queue.end(subscriptions.run(ctx, t.queue))
	}()
	return t
}

// Poll waits for events through any outage, and returns those that have arrived. If the context ends
// first, it returns the context's error, and no event is lost. Any other error ends the tail.
// After a retryable one, open another.
func (t *Tail) Poll(ctx context.Context) ([]Record, error) {
	for t.damage == nil {
		select {
		case <-t.queue.ready:
			pages, err := t.queue.take()
			if err != nil {
				return nil, err
			}
			var records []Record
			if records, t.damage = decodePages(nil, pages); len(records) > 0 {
				return records, nil
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, t.damage
}

// Records yields events until the first error from [Tail.Poll], which it yields last. The tail is
// closed when the loop ends.
func (t *Tail) Records(ctx context.Context) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		defer t.Close()
		for {
			records, err := t.Poll(ctx)
			if err != nil {
				yield(Record{}, err)
				return
			}
			for _, record := range records {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}

// Close ends the tail's connections.
func (t *Tail) Close() error {
	t.cancel()
	return nil
}

// decodePages appends the records of the pages before the first that is damaged.
func decodePages(records []Record, pages []*korepb.Page) ([]Record, error) {
	count := 0
	for _, page := range pages {
		// No record has fewer than seven bytes, whatever the offsets claim.
		count += int(min(page.NextOffset-page.FirstOffset, uint64(len(page.Batches)/7)))
	}
	records = slices.Grow(records, count)
	for _, page := range pages {
		var err error
		if records, err = appendRecords(records, page); err != nil {
			return records, err
		}
	}
	return records, nil
}

// resolveOffsets turns starts into offsets. A time is resolved by its partition's first page.
func (c *Client) resolveOffsets(ctx context.Context, stream *korepb.StreamInfo, from map[uint32]Start) (map[uint32]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	offsets, times, ends := map[uint32]uint64{}, map[uint32]Start{}, map[uint32]Start{}
	for partition, start := range from {
		if start.kind == startAtOffset || start == End() {
			ends[partition] = End()
		} else {
			times[partition] = start
		}
	}
	ends, err := c.resolveEnds(ctx, stream.Name, ends)
	if err != nil {
		return nil, err
	}
	// No offset is past its end.
	for partition, end := range ends {
		if offsets[partition] = end.value; from[partition] != End() {
			offsets[partition] = min(from[partition].value, end.value)
		}
	}
	tail := c.startTail(stream, times, tailOptions{})
	defer tail.Close()
	for len(offsets) < len(from) {
		select {
		case <-tail.queue.ready:
			pages, err := tail.queue.take()
			if err != nil {
				return nil, err
			}
			for _, page := range pages {
				if _, isResolved := offsets[page.Partition]; !isResolved {
					offsets[page.Partition] = page.FirstOffset
				}
			}
		case <-ctx.Done():
			return nil, &NotAttemptedError{Reason: Unavailable, Cause: ctx.Err()}
		}
	}
	return offsets, nil
}
