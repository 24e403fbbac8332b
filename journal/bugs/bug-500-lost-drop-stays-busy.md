# Bug 500: a name whose drop the map had lost was refused as busy for good

**The partition now refuses it with a final error, once the control group has confirmed that the map is current.**

**How it showed.** `trust-disk` or `recover` went on from a map that lacked a drop, and from a partition that had logged it. That partition told every request for the name to retry, until an operator dropped it again.

**Cause.** A leader that found the name's number among its drops [took its map for old](bug-481-old-map-denies-a-new-table.md), and waited for a newer one. None came.

**Fix.** The leader has its map checked. A drop is logged only after it has committed, so a map that is current since then and still has the number has lost the drop.
The error points to [the status](bug-482-lost-drop-unsaid.md). Kore must not repeat the drop by itself: a partition that lost the drop too may have acknowledged writes to the name since.

**Test.** `a_table_whose_drop_the_map_has_lost_is_not_busy_for_ever`, in `sim/tests/sim/trust_disk_tables.rs`.
