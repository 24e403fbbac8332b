# Bug 500: a name whose drop the map has lost is refused as busy for good

**This is open. It follows only a loss of data, and gives no wrong answer.**

**How it shows.** `trust-disk` or `recover` goes on from a map that lacks a drop, and from a partition that has logged it. That partition tells every request for the name to retry, until an operator drops it again. [The status says so](bug-482-lost-drop-unsaid.md).

**Cause.** A leader that finds the name's number among its drops [takes its map for old](bug-481-old-map-denies-a-new-table.md), and waits for a newer one. None comes.

**What is left to try.** The leader could ask the control group, and refuse with a final error if the latest map still has that number. It must not repeat the drop by itself:
a partition that lost the drop too may have acknowledged writes to the name since.

**Test.** `a_table_whose_drop_the_map_has_lost_is_not_busy_for_ever`, in `sim/tests/sim/trust_disk_tables.rs`, is expected to fail.
