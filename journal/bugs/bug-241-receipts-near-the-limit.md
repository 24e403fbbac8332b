# The outcomes of deletes could take a node past its memory limit

**Near a memory limit, deletes and offset commits are refused as busy once their outcomes have grown a partition by its share of a 32nd of the limit.**

**How it showed.** The review of [bug 92](bug-092-outcomes-past-the-limit.md) noted it, and the simulator stored outcomes without end.

**Cause.** Such batches must go on near a limit, so their outcomes were not counted. Each is kept for the ID window, and deletes of keys that do not exist free nothing.

**Fix.** A leader notes its partition's size when it first meets such a batch near the limit. It refuses them while both the partition and its outcomes are larger than that by the allowance.
So deletes that free as much as they store are never refused, and a refusal ends by itself as outcomes expire. An outcome that is stored on another partition cannot be measured, so those are
counted against the same allowance for each ID window. A retry still gets its outcome.

**Test.** `the_outcomes_of_deletes_are_bounded_and_expire`, in `sim/tests/sim/near_limit.rs`.

**Cost.** Near a memory limit, a flood of such batches can have those of other clients refused as busy. Drops, expiry and retention go on.
