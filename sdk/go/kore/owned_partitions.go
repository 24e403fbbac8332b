package kore

import (
	"cmp"
	"maps"
	"slices"
)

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
			o.partitions[partition] = &ownedPartition{generation: generation}
		}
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
			owned.isInitialized, owned.committed, owned.next = true, offset, Oldest()
			if hasOffset {
				owned.next = AtOffset(offset)
			}
		}
	}
}

func (o *ownedPartitions) positions() map[uint32]Start {
	positions := map[uint32]Start{}
	for partition, owned := range o.partitions {
		if owned.isInitialized {
			positions[partition] = owned.next
		}
	}
	return positions
}

// deliver records that the application has been given the partition's events before the offset.
func (o *ownedPartitions) deliver(partition uint32, offset uint64) {
	owned := o.partitions[partition]
	owned.next = AtOffset(offset)
	commit, isPending := o.uncommitted[partition]
	if !isPending {
		commit = partitionCommit{partition: partition, generation: owned.generation, expected: owned.committed}
	}
	commit.offset = max(commit.offset, offset)
	o.uncommitted[partition] = commit
}

// commits are in order, so that a batch that is sent again under its ID is the same batch.
func (o *ownedPartitions) commits() []partitionCommit {
	return slices.SortedFunc(maps.Values(o.uncommitted), func(a, b partitionCommit) int { return cmp.Compare(a.partition, b.partition) })
}

// markCommitted returns those of the uncommitted offsets whose partitions the member still owns.
func (o *ownedPartitions) markCommitted() []partitionCommit {
	o.isCommitPending = false
	commits := make([]partitionCommit, 0, len(o.uncommitted))
	for partition, commit := range o.uncommitted {
		if owned := o.partitions[partition]; owned != nil && owned.isInitialized && owned.generation == commit.generation {
			owned.committed = commit.offset
			commits = append(commits, commit)
		}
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
		if owned := o.partitions[partition]; owned != nil {
			owned.isInitialized = false
		}
	}
	clear(o.uncommitted)
	return true
}
