# Forwards to many partitions that failed together filled a node's pool

**New forwards leave a quarter of the pool, and those to overdue partitions are ended early if it runs short.**

**How it showed.** This is what remained of [bug 87](bug-087-stuck-requests-crowd-out.md). After many partitions had lost their majority at once, HTTP and plain gRPC requests for sound ones were refused
as busy until the stuck ones timed out. No answer was wrong.

**Cause.** For the first half second a node cannot tell a dead partition from a slow one, and each could take as much of the pool as was still free. A forward was never ended before its deadline.

**Fix.** The forwards that are not overdue may hold three quarters of the pool between them. A partition's first request is still always admitted, so the pool can fill nevertheless. If a request finds
that overdue forwards hold over three times what is free, their deadlines are moved to now. Each is then answered as at any deadline: as unknown if a copy may have run, and otherwise as not attempted.

**Test.** `partitions_that_fail_together_leave_room_for_a_sound_one` and `overdue_requests_are_ended_when_the_pool_is_short` in `server/src/api/forwarded.rs`, and
`requests_for_many_dead_partitions_give_way_to_a_sound_one` on real processes.

**Cost.** A node forwards at most 48 MiB at once. When its pool is short, a request for a partition that has been silent for half a second fails before its deadline.

**Review.** `sim/tests/sim/ended_forwards.rs` ends calls at random moments while nodes fail. None that was answered as not attempted has committed.
