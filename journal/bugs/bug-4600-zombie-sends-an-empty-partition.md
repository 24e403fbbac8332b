# A zombie that also sent its position in an empty partition paid twice

**An offset of 0, or none, never counts as progress.**

**Who found it.** An independent test of the fix of [bug 3250](bug-3250-zombies-pass-the-owners-rule.md), with KafkaJS on three nodes.

**How it showed.** A member owned two partitions, read an order from the first, and was paused past its session. Its successor paid the order. It woke, sent offsets 1 and 0, and paid it again.

**Cause.** A position counted as idle only if a transaction had committed it before. So the 0 passed for progress.

**Fix.** No processed event leads to offset 0, so it is left out of the comparison. [A later position](bug-4602-zombie-sends-an-uncommitted-position.md) still passes for progress.

**Cost.** A possible zombie whose transaction has records, but has processed no new event, is refused whether it adds a 0 or not.

**Test.** `a_zombie_is_refused_though_it_also_sends_its_position_in_an_empty_partition`, in `transactions/tests/races`.
