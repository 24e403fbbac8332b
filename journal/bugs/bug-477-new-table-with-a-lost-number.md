# Bug 477: a new table can be refused because a lost one had its number

**This is open. It needs two disasters and a chance of one in 65,536, and gives no wrong answer.**

**How it shows.** `trust-disk` loses a table that only a node which is away knows of. A new table gets the same number. If `trust-disk` or `recover` later goes on from that node's copy,
its partition refuses the new table until that is dropped and created again. The lost rows are [never served](bug-211-lost-history-recovered-later.md).

**Cause.** Two histories that cannot hear each other choose from 2^29 numbers, by [the seconds of their epochs](bug-043-table-number-used-twice.md).

**Tried.** A prototype let a partition use a lost table's number again, with two new commands and two new items of a checkpoint. It did nothing for streams, or for tables with change streams, whose numbers other rows name.
It also needed a leader to resign when its map gave way, and nothing tested that rule. It was left out, because a mistake there would serve lost rows, where today there is only a refusal.

**What is left to try.** A number could have the epoch of the control group in it. That changes the layout of every row, entry and event file that names a table or a stream.

**Test.** `a_lost_history_that_is_recovered_later_serves_a_new_table`, in `sim/tests/sim/trust_disk_tables.rs`, is expected to fail. It sets the clocks so that the numbers meet.
