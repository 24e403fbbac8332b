package kore

import (
	"cmp"
	"maps"
	"slices"
)

// No partition is assigned in noGeneration, so a commit that has it is fenced.
const noGeneration = 0

// ownedPartitions has one member's partitions, and its position in each.
//
// A delivered event stays uncommitted until its offset is known to have committed, even if the member
// loses the partition meanwhile. So a batch that has an event's effects always has its offset too,
// and the cluster aborts that batch if another member has processed the event.
type ownedPartitions struct {
	partitions  map[uint32]*ownedPartition
	uncommitted map[uint32]partitionCommit
	// isCommitPending is set if a batch was sent with the uncommitted offsets, and is not known to
	// have committed.
	isCommitPending bool
}

type ownedPartition struct {
	generation uint32
	// isInitialized is set once the group's committed offset has been fetched.
	isInitialized bool
	committed     uint64
	next          Start
	isPaused      bool
	// hasOffset is set if the group is known to have a committed offset.
	hasOffset bool
	// first is the oldest event, or its offset once reading has begun there. Without a committed offset,
	// a rewind goes here.
	first Start
	// sought is a seek since a commit failed. The rewind goes here, and not to the committed offset.
	sought *uint64
}

func newOwnedPartitions() ownedPartitions {
	return ownedPartitions{partitions: map[uint32]*ownedPartition{}, uncommitted: map[uint32]partitionCommit{}}
}

// assign applies an assignment. A partition that was assigned again in a later generation may have
// had other owners in between, so it must be initialized again.
func (o *ownedPartitions) assign(generations map[uint32]uint32) {
	maps.DeleteFunc(o.partitions, func(partition uint32, owned *ownedPartition) bool {
		generation, isAssigned := generations[partition]
		return !isAssigned || generation != owned.generation
	})
	for partition, generation := range generations {
		if o.partitions[partition] == nil {
			o.partitions[partition] = &ownedPartition{generation: generation, first: Oldest()}
		}
	}
}

// endMembership records that the member has been removed. No later membership may commit what this one
// was given.
func (o *ownedPartitions) endMembership() {
	clear(o.partitions)
	for partition, commit := range o.uncommitted {
		commit.generation = noGeneration
		o.uncommitted[partition] = commit
	}
}

// uninitialized returns the generation of each partition whose committed offset must be fetched.
func (o *ownedPartitions) uninitialized() map[uint32]uint32 {
	generations := map[uint32]uint32{}
	for partition, owned := range o.partitions {
		if !owned.isInitialized {
			generations[partition] = owned.generation
		}
	}
	return generations
}

// initialize takes offsets that were fetched after uninitialized was last called.
func (o *ownedPartitions) initialize(committed map[uint32]uint64) {
	for partition, owned := range o.partitions {
		if !owned.isInitialized {
			offset, hasOffset := committed[partition]
			owned.isInitialized, owned.hasOffset, owned.committed, owned.next = true, hasOffset, offset, owned.first
			if hasOffset {
				owned.next = AtOffset(offset)
			}
			if offset := owned.sought; offset != nil {
				owned.sought = nil
				delete(o.uncommitted, partition)
				o.deliver(partition, *offset)
			}
		}
	}
}

func (o *ownedPartitions) positions() map[uint32]Start {
	positions := map[uint32]Start{}
	for partition, owned := range o.partitions {
		if owned.isInitialized && !owned.isPaused {
			positions[partition] = owned.next
		}
	}
	return positions
}

// beginDelivery records that the application is about to be given the partition's events from the offset on.
func (o *ownedPartitions) beginDelivery(partition uint32, offset uint64) {
	if owned := o.partitions[partition]; owned.next == Oldest() {
		owned.next, owned.first = AtOffset(offset), AtOffset(offset)
	}
}

// starts returns the commits that fix where the group starts, in the partitions that were read without
// a committed offset.
func (o *ownedPartitions) starts() (commits []partitionCommit) {
	for partition, commit := range o.uncommitted {
		if owned := o.partitions[partition]; owned != nil && !owned.hasOffset && owned.first != Oldest() {
			commit.offset = owned.first.value
			commits = append(commits, commit)
		}
	}
	return commits
}

// deliver records that the application has been given the partition's events before the offset.
func (o *ownedPartitions) deliver(partition uint32, offset uint64) {
	owned := o.partitions[partition]
	owned.next = AtOffset(offset)
	commit, isPending := o.uncommitted[partition]
	if !isPending {
		commit = partitionCommit{partition: partition, generation: owned.generation, expected: owned.committed}
	}
	// After a seek, the position can be behind the committed offset.
	commit.offset = max(commit.offset, offset, owned.committed)
	o.uncommitted[partition] = commit
}

// seek moves the position in an initialized partition, and with it the offset that the next commit has.
func (o *ownedPartitions) seek(partition uint32, offset uint64) {
	owned := o.partitions[partition]
	if o.isCommitPending {
		owned.sought = &offset
	}
	// An offset from an earlier generation stays, so that its events' batch is fenced.
	if o.uncommitted[partition].generation == owned.generation {
		delete(o.uncommitted, partition)
	}
	o.deliver(partition, offset)
}

// beginCommit makes the next poll undo every uncommitted delivery and seek, unless markCommitted follows.
func (o *ownedPartitions) beginCommit() {
	o.isCommitPending = true
	for partition := range o.uncommitted {
		if owned := o.partitions[partition]; owned != nil {
			owned.sought = nil
		}
	}
}

// commitsFor returns the commits for only these records, which must be the next uncommitted ones of
// their partitions.
func (o *ownedPartitions) commitsFor(records []Record) []partitionCommit {
	commits := map[uint32]partitionCommit{}
	for i := range records {
		commit := o.uncommitted[records[i].Partition]
		commit.offset = max(records[i].Offset+1, commit.expected)
		commits[commit.partition] = commit
	}
	return slices.Collect(maps.Values(commits))
}

// awaits reports whether the member owns the partition, and does not know that this event is committed.
func (o *ownedPartitions) awaits(partition uint32, offset uint64) bool {
	owned := o.partitions[partition]
	return owned != nil && owned.committed <= offset
}

// markPartlyCommitted records that a batch has committed with the result of commitsFor or starts.
func (o *ownedPartitions) markPartlyCommitted(commits []partitionCommit) {
	for _, commit := range commits {
		if rest := o.uncommitted[commit.partition]; rest.offset > commit.offset {
			rest.expected = commit.offset
			o.uncommitted[commit.partition] = rest
		} else {
			delete(o.uncommitted, commit.partition)
		}
		if owned := o.partitions[commit.partition]; owned != nil && owned.generation == commit.generation {
			owned.committed, owned.hasOffset = commit.offset, true
		}
	}
}

// commits are in order, so that a batch that is sent again under its ID is the same batch.
func (o *ownedPartitions) commits() []partitionCommit {
	return slices.SortedFunc(maps.Values(o.uncommitted), func(a, b partitionCommit) int { return cmp.Compare(a.partition, b.partition) })
}

// stillOwned returns the uncommitted offsets of only what was delivered since each partition was last assigned.
func (o *ownedPartitions) stillOwned() []partitionCommit {
	commits := make([]partitionCommit, 0, len(o.uncommitted))
	for partition, commit := range o.uncommitted {
		switch owned := o.partitions[partition]; {
		case owned == nil:
		case owned.generation == commit.generation:
			commits = append(commits, commit)
		case owned.isInitialized && owned.next.value > owned.committed:
			commit.generation, commit.expected, commit.offset = owned.generation, owned.committed, owned.next.value
			commits = append(commits, commit)
		}
	}
	return commits
}

// markCommitted returns those of the uncommitted offsets whose partitions the member still owns.
func (o *ownedPartitions) markCommitted() []partitionCommit {
	o.isCommitPending = false
	commits := o.stillOwned()
	for _, commit := range commits {
		o.partitions[commit.partition].committed = commit.offset
	}
	clear(o.uncommitted)
	return commits
}

// rewind goes back to the group's committed offsets, if a commit was begun and is not known to have
// succeeded. It reports whether it did.
func (o *ownedPartitions) rewind() bool {
	if !o.isCommitPending {
		return false
	}
	o.isCommitPending = false
	for partition := range o.uncommitted {
		o.rewindPartition(partition)
	}
	return true
}

// rewindPartition goes back to the group's committed offset in one partition.
func (o *ownedPartitions) rewindPartition(partition uint32) {
	owned := o.partitions[partition]
	if owned != nil {
		owned.isInitialized = false
	}
	if owned == nil || owned.sought == nil {
		delete(o.uncommitted, partition)
	}
}
