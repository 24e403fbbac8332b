# A get returned a key long after its TTL

**A read that meets an expired row waits until the row is deleted, and a put that comes after the TTL does not keep the row.**

It showed in two ways. A batch checked a key, and its home then lost its majority: gets returned the key a minute after its
TTL. And a steady flow of puts that aborted elsewhere kept a key for 30 s, with no fault, and its timer did not fire.

The sweep passed over every locked row, and gets and scans never looked at a row's expiry. A put does not depend on the
row, so it locked the row without deleting it, and overlapping puts never left it free.

A get now compares the row's expiry with the leader's time. If the row is due and free, the get runs as a batch, which
deletes it. If it is locked, the get waits. It may not say "absent", because the batch that holds the row may still commit.
A page of a scan waits for the sweep. The new Sweep command deletes a row that is locked only by puts and deletes that came
after its TTL. One that came in time still keeps the row, so a timer that was cancelled in time does not fire.

The tests are `no_reader_finds_an_expired_key_that_an_undecided_batch_holds`, the story `expiry_respects_locks` and
`a_put_that_comes_after_the_ttl_does_not_keep_the_row`. The simulator's oracle and the fault suite's checker now hold gets to the
same limit as batches.

A get of a key that has just expired costs a log entry, and a scan may wait 100 ms. Sweep needs cluster version 3.

**Review.** An independent review read the paths of gets, scans and sweeps, and found no way to see an expired row but a [paused leader](bug-160-woken-leader.md).
It saw the tests of the late put and of [bug 68](bug-068-expiry-backlog.md) fail without their fixes.
