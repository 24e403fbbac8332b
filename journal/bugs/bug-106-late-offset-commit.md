# A late OffsetCommit took an offset back

**A Kafka request that changes something, and has no sequence number, is dropped if its client has closed the connection before it begins.**

**How it showed.** In a fault run of [the unreleased work](../runs/unreleased-work.md), a committed offset went from 291 to 290. The commit of 290 had taken two
seconds, so franz-go closed its connection, sent it again on another, and went on.

**Cause.** A connection's requests run one at a time. The first copy waited behind a slow request, and ran after the later commit.

**Fix.** The node asks the kernel whether the client has hung up, before it begins a commit, a deletion or a change of settings. A copy that the network
itself holds back is not caught, as in Kafka: the protocol gives it nothing by which to be known.

**Test.** `a_commit_that_waits_on_a_closed_connection_does_not_undo_a_later_one`, in `cluster/kafka/groups.rs`.

**Cost.** One system call for each such request.

**Review.** DeleteRecords was not among those requests. A late copy with the offset -1, which means the partition's end, deleted a record that had been produced
since. It is dropped now too: see `a_deletion_that_waits_on_a_closed_connection_deletes_no_later_record`.
