# Bug 211: a lost history that was recovered later had rows under a new table's number

**The map and each partition keep the reservations of their history. A partition that has one which the map lacks serves nothing
until it has dropped all that was numbered after it.**

**How it showed.** `trust-disk` lost a whole epoch in every group, so only a node that was away knew of a table. The next epoch gave
out the same number, which has a chance of about one in 65,536. A second `trust-disk` or `recover` went on from that node's copy,
and the new table had the rows of the lost one.

**Cause.** The poll of [bug 143](bug-143-table-numbers-can-meet.md) cannot ask a disk that is away.

**Fix.** A reservation is now a number and the version of the map that made it. Every partition logs it before any number after it
is given out. So a copy always says which history numbered its data, even if its node's map does not. See `node/src/shard/numbering.rs`.

- A leader whose map conflicts with its partition refuses requests, and asks the control group's leader which history is kept.
  Versions cannot say, because a lost map may have the higher one.
- The partition then drops the lost tables and streams. If one had a number that is still to be given out, a new poll passes it.
- A partition takes no message of two-phase commit from a node that has a reservation which it lacks. It would drop that write later.

The map keeps its reservations among its pending drops, because a new field would change every record that holds a map.

**Rejected.** To give out no number until every node has answered would forbid new tables just when `trust-disk` is used, and would
miss a disk that was put aside. To empty the table and go on using its number would leave lost events on a replica that skips that
entry with a snapshot.

**Test.** In `sim/tests/sim/trust_disk_tables.rs`: `a_lost_history_that_is_recovered_later_has_no_rows_in_a_new_table`,
`a_lost_history_that_is_recovered_alone_has_no_rows_in_any_new_table` and
`a_partition_of_a_lost_history_takes_no_part_in_a_batch_of_the_new_one`.

**Cost.** That partition refuses a table whose number has met a lost one, until it is dropped and created again. A group whose offsets
are in the recovered copy must be reset, as after any recovery. A partition in a conflict waits for the control group. Each epoch adds
about 30 bytes to the map and 12 to each partition, and a message of two-phase commit is longer by one byte, or by eight after an epoch.
The fix needs cluster version 3.
