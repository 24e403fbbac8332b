# Timers that fired together stalled all tables, and passed the memory limit

**A sweep carries limits in rows and bytes, and a shard's leaders share one allowance for them in each tick.**

**Who found it.** An independent test of Kore at its limits.

**How it showed.** 300,000 timers of 1.8 KB were due in one second. Iterations took up to 5.5 s, puts to another table failed, and nodes passed their memory limit.

**Cause.** A sweep was bounded only at 8,192 rows, for each Raft group. All groups swept together, and each event copied its value.

**Fix.** See [paced sweeps](../paced-sweeps.md).

**Cost.** A new command in the log. The last of many timers that are due together fires later.

**Test.** `a_sweep_publishes_no_more_than_its_leader_allows`, in `crates/core/partition/src/expiry.rs`, and the test in `crates/core/node/src/state/sweep_budget.rs`.
