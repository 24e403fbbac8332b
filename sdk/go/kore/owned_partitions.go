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
	isPaused      bool
	// deferredSeek takes effect once the partition has been initialized.
	deferredSeek *uint64
	// isPastCrashes is set once a processor has committed events here, past all that were in a crash.
	isPastCrashes bool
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
			if offset := owned.deferredSeek; offset != nil {
				owned.deferredSeek = nil
				o.seek(partition, *offset)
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

// seek moves the position in an owned partition, and with it the offset that the next commit has.
func (o *ownedPartitions) seek(partition uint32, offset uint64) {
	owned := o.partitions[partition]
	commit, isUncommitted := o.uncommitted[partition]
	if !owned.isInitialized || o.isCommitPending && isUncommitted {
		owned.isInitialized, owned.deferredSeek = false, &offset
		return
	}
	// An offset from an earlier generation stays, so that its events' batch is fenced.
	if commit.generation == owned.generation {
		delete(o.uncommitted, partition)
	}
	o.deliver(partition, offset)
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

// markPartlyCommitted records that a batch has committed with the result of commitsFor.
func (o *ownedPartitions) markPartlyCommitted(commits []partitionCommit) {
	for _, commit := range commits {
		if rest := o.uncommitted[commit.partition]; rest.offset > commit.offset {
			rest.expected = commit.offset
			o.uncommitted[commit.partition] = rest
		} else {
			delete(o.uncommitted, commit.partition)
		}
		if owned := o.partitions[commit.partition]; owned != nil && owned.generation == commit.generation {
			owned.committed = commit.offset
		}
	}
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
		if owned := o.partitions[partition]; owned != nil && owned.generation == commit.generation {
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
		o.rewindPartition(partition)
	}
	return true
}

// rewindPartition goes back to the group's committed offset in one partition.
func (o *ownedPartitions) rewindPartition(partition uint32) {
	delete(o.uncommitted, partition)
	if owned := o.partitions[partition]; owned != nil {
		owned.isInitialized = false
	}
}
