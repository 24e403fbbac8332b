# A healthy cluster needed one particular node for a stream that was once compacted

**A replica compacts as far as a peer has, whatever the settings now are, and counts those events as missing until it has.**

**Who found it.** An independent test of streams, scans and timers.

**How it showed.** A tombstone was purged, compaction was turned off, and two disks were replaced in turn. The status was healthy, but without the third node every read failed.

**Cause.** A new replica gets old events from the Raft log, and serves none that is not clean as far as its peers have purged. With compaction off it never made a pass, and nothing counted those events. A minimum lag did the same, for as long as it lasted.

**Fix.** A pass now has a limit, which may lie within a segment or a record batch: as far as the settings allow, or else as far as a peer asks. No later event replaces any other, and with compaction off no tombstone goes. Making the events a hole was rejected, because the replica would give up a whole copy and depend on a peer until its backfill ended.

**Cost.** The segment that holds the limit counts as compacted, so a limit in bytes keeps it for longer.

**Test.** `a_new_replica_compacts_as_far_as_its_peers_purge_and_no_further_than_the_settings_allow`, in `crates/io/storage/tests/storage/compaction.rs`. In `crates/tools/cli/tests/cluster/history.rs`, a new replica must now serve the events by itself with compaction off too.
