# After a recovery, events are a gap though an object has them

**Open: no safe way was found to trust an unlisted object. None of these was built.**

**Found by** a review of Kore's own documents.

**How it shows.** A survivor lacks some events. Its peers uploaded them, and were lost with the only entries that listed the objects.

**Cause.** Only the partition's log says that an object is of this history.

**What was considered.** Each way could put wrong events in a ledger, which is worse than a gap that is reported.

- Adopt the objects before the offsets at which the new epoch began. The survivor's last entries may never have committed, so the lost history can have other events there.
- Fill holes from objects of the same epoch, before the recovery. A copy of the cluster uploads to the same directory, in the same epoch, with other events at the same offsets.
- Do that only if no unconfirmed node has uploaded. A copy that ran an earlier release has left no trace, and the operator would have to put off the recovery until all is copied.

**Test.** `a_survivor_has_no_gap_where_an_unlisted_object_has_its_events` is expected to fail.
