# Bug 281: a replica with a full backlog never entered its group's new epoch

**A restoring replica drops a full backlog from memory while its leader is in an epoch that its log has yet to enter.**

**How it showed.** In seeds 501 and 1376 of `--memory`, a replica was still restoring long after `trust-disk`. It fetched a checkpoint, rejected it, and fetched it again. Nothing was lost, but the partition was one copy short.

**Cause.** It had restarted while it was restoring, so it could not skip the entries that waited for the transfer. Once those filled its backlog, it took no more. So its log never entered the new epoch, and it could
accept no checkpoint of that epoch. The fix of bug 46 helped only once the leader's log no longer reached it.

**Fix.** It drops the backlog and takes more entries. Its log keeps them all, so it forgets nothing that it helped to commit. The leader has committed them too, so it can supply a checkpoint that covers them.

**Test.** `a_restoring_replica_with_a_full_backlog_catches_up_across_an_epoch`, in `sim/tests/sim/catch_up.rs`.

**Cost.** Until the transfer ends, those entries keep the write-ahead log from being trimmed.
