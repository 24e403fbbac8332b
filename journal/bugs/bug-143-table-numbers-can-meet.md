# Bug 143: two histories could give out one table number

**After an epoch of the control group, no table or stream is made until every partition has reported the highest number that it
knows, and has logged a reservation above all of those.**

**How it showed.** `trust-disk` or `recover` went on from a map that lacked a whole epoch, in which a table was made. No node had
that epoch's map, and a partition had the rows. A new table got the same number, and so the rows.

**Cause.** Each epoch skipped 10,000 numbers, and as many more as its seconds modulo 65,536 ([bug 43](bug-043-table-number-used-twice.md)).
No skip is a proof, because a clock's seconds do not fit in 2^29 numbers with room for the tables.

**Fix.** `control/src/numbering.rs` has two rounds. Each is the drop of an unused number, which every partition logs and reports
as it does any drop, so neither the map nor a partition has a new field. The first round finds the highest number that any partition
holds or has dropped. The second leaves a number 10,000 above that in every partition, and new numbers follow it. At most 10,000 are
ever given out above a partition's highest drop. So the next poll also passes a number of which only a consumer's offset is left.

A skip also stops at the last number now. Beyond it, Kore's own tables would have counted as dropped.

**Why it waits.** A partition that does not answer may be the only one with the lost rows. So a new table is refused as busy until
that partition is back, or `recover` has rebuilt it. A drop waits in the same way. Reads, writes and other changes do not wait.

For a number that only a replica which is away has ever known, see [bug 211](bug-211-lost-history-recovered-later.md).

**Test.** `no_number_that_a_partition_has_known_is_given_to_a_new_table`, in `sim/tests/sim/trust_disk_tables.rs`, sets the clocks so that both
epochs skip alike, and fails without the fix. See also `two_epochs_that_are_18_hours_apart_give_out_different_table_numbers`, in
`control/tests/rules.rs`. `a_lone_control_voter_on_an_old_disk_gives_out_no_version_twice` now asks for its table again.

**Cost.** The first new table of an epoch takes about a second, and needs every partition. Numbers last for about 10,000 epochs.
The fix needs cluster version 3.
