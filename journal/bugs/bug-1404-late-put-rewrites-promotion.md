# A late PUT rewrote a promotion

**A write that arrived late undid a `cancel`, or a decision.**

- **Found by** independent tests of the object store and of the second site.
- **How it showed.** After a `cancel`, a late decision promoted a standby that lacked 21 of 22 puts. A late request reopened a decision, and 36 offsets then differed between replicas.
- **Cause.** Every step overwrote one key, with no condition.
- **Fix.** Each step has a key of its own, which is written only if absent and then read back. A store that ignores the condition is refused. See [one cut](../one-cut.md).
- **Cost.** A second site needs conditional writes.
- **Test.** `a_promotion_leaves_one_site_with_one_history_in_a_fixed_set_of_runs`, which fails with the mutant `promotion-step-overwritten`.
