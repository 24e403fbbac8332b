# Bug 211: a lost history that is recovered later can have rows under a new table's number

**This bug is open. It is what [bug 143](bug-143-table-numbers-can-meet.md) leaves.**

**What it needs.** `trust-disk` loses a whole epoch of the control group, in which a table was made, and *every* partition loses that
epoch too. Only a node that is away knows of it. The next epoch gives out the same number, which has a chance of about one in 65,536
for each table. The node returns and gets the new map. Before it hears from a partition's leader, that partition loses its other
replicas, and a second `trust-disk` or `recover` goes on from this node's copy.

**What happens.** On that partition, the new table has the rows of the lost one.

**What was tried.** The poll of bug 143 asks every partition, but no running node knows the lost number. To wait for every replica
would forbid new tables for as long as a node is away, which is when `trust-disk` is used. A partition could refuse the number if
the map said in which epoch each number was given out. That needs a new field in the map, and so a new format of every record that
holds one. Consumers' offsets and stored events would need the same mark.

**Test.** `a_lost_history_that_is_recovered_later_has_no_rows_in_a_new_table`, in `sim/tests/trust_disk.rs`.
