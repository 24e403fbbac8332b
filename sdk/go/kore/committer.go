package kore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kore/sdk/go/korepb"
)

// batchPartsMax is the most offsets that one batch can commit.
const batchPartsMax = 4096

// partitionCommit moves a group's committed offset in one partition.
type partitionCommit struct {
	partition uint32
	// generation is the one in which the member was assigned the partition.
	generation uint32
	expected   uint64
	offset     uint64
}

// offsetCommit is exact if the committed offsets must be the expected ones.
func (g *GroupConfig) offsetCommit(member string, commits []partitionCommit, isExact bool) *korepb.OffsetCommit {
	message := &korepb.OffsetCommit{Group: g.Group, Member: member, Stream: g.Stream}
	for _, it := range commits {
		commit := &korepb.PartitionCommit{Partition: it.partition, Generation: it.generation, Offset: it.offset}
		if isExact {
			commit.Expected = &it.expected
		}
		message.Partitions = append(message.Partitions, commit)
	}
	return message
}

// committer commits offsets by themselves, outside any batch of the application's. These commits
// only move an offset forward, so a copy that arrives late does no harm.
type committer struct {
	client *Client
	config *GroupConfig
	// applied has the latest membership that the consumer has applied and not yet acknowledged.
	applied chan *membership
	// flushing is held for a whole flush, so that no partition is released during its commit.
	flushing chan struct{}

	mu      sync.Mutex
	member  string
	pending map[uint32]partitionCommit
}

func newCommitter(c *Client, config *GroupConfig) *committer {
	return &committer{client: c, config: config, applied: make(chan *membership, 1), flushing: make(chan struct{}, 1)}
}

func (c *committer) enqueue(member string, commits []partitionCommit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.member != member {
		c.member, c.pending = member, map[uint32]partitionCommit{}
	}
	for _, commit := range commits {
		c.pending[commit.partition] = commit
	}
}

// noteApplied has the committer flush, and then acknowledge the membership.
func (c *committer) noteApplied(m *membership) {
	select {
	case <-c.applied:
	default:
	}
	c.applied <- m
}

// flush also commits more, which are offsets of the last member to enqueue. They are not queued if it fails.
func (c *committer) flush(ctx context.Context, more ...partitionCommit) error {
	select {
	case c.flushing <- struct{}{}:
		defer func() { <-c.flushing }()
	case <-ctx.Done():
		return &NotAttemptedError{Reason: Unavailable, Cause: ctx.Err()}
	}
	c.mu.Lock()
	member, commits := c.member, maps.Clone(c.pending)
	c.mu.Unlock()
	for _, commit := range more {
		commits[commit.partition] = commit
	}
	for chunk := range slices.Chunk(slices.Collect(maps.Values(commits)), batchPartsMax) {
		_, err := c.client.Commit(ctx, &Batch{offsets: c.config.offsetCommit(member, chunk, false)})
		// Only a member that has been removed is fenced here, and it owns no partitions.
		if err == nil || errors.Is(err, Fenced) {
			c.forget(func(pending partitionCommit) bool { return slices.Contains(chunk, pending) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *committer) forget(isDone func(partitionCommit) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.pending, func(_ uint32, commit partitionCommit) bool { return isDone(commit) })
}

// run flushes periodically, and before it acknowledges an assignment. If that flush fails, the
// partition's next owner gets some events again.
func (c *committer) run(ctx context.Context, s *session) {
	var ticks <-chan time.Time
	if c.config.AutoCommitInterval > 0 {
		ticker := time.NewTicker(c.config.AutoCommitInterval)
		defer ticker.Stop()
		ticks = ticker.C
	}
	for {
		var applied *membership
		select {
		case applied = <-c.applied:
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if err := c.flush(ctx); err != nil && ctx.Err() == nil {
			c.config.OnCommitError(err)
		}
		if applied != nil {
			c.flushing <- struct{}{}
			c.forget(func(commit partitionCommit) bool {
				_, isOwned := applied.partitions[commit.partition]
				return !isOwned && commit.generation <= applied.generation
			})
			s.acknowledge(applied)
			<-c.flushing
		}
	}
}
