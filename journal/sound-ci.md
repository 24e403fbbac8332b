# Sound CI

**Decision. A run checks for room first, owns its temporary files, and fails where a test would be skipped. A simulated run is judged by itself, and not by a count over many.**

## The disk

CI refused `a9b87222` with `NearLimit { Disk }` in thirty tests, because the host had under 256 MiB free. One clone's `target` took 19 GB.

- `.ci/run` builds with no incremental caches and no line tables. A developer's build keeps line tables for Kore's own crates only.
- The stages have one temporary directory, which is deleted afterwards. As root, each also has its own `/dev/shm`, so no flush record stays. Another user's stay, up to the 1,024 that nodes allow.
- The run wants 12 GB before the build, and 5 GB after it.

Deleting the records that appeared in `/dev/shm` during the run was not built. It would also delete those of another cluster's killed nodes.

## Tests that failed by chance or by machine

| test | now |
|---|---|
| Over 377 backups in 208 runs | Each run must complete one under traffic, and with a lasting fault of one node if it has three replicas. That at once showed that one hung disk failed every backup with a short `--stall-timeout`. A review found that backups which give up at every fault would pass, so a count stays too. It is over 208, against a mean of about 416 and a deviation of 27. |
| The other counts in `seeds.rs` and `backup.rs` | Measured on fresh seeds. 41% of runs publish a transaction in steps and 78% stamp in a doubt, so those counts failed after 1% and 0.1% of changes. They now want the same share of three times the runs. The means of scans, transactions, deleted objects, restore points and switches are 2.5 to 11 times their bounds. |
| Two tests that held one place for a cluster and awaited another | A test's clusters share one place. |
| `run_test_enclosed` passed with no namespaces, or no such test | It needs "1 passed". In `cargo xtask test` a skip fails. |
| The day's advisories | They only warn in CI, and fail `cargo xtask deny`. |
| Locks of apt and Maven | They hold across clones. |
| The test of threads needs a fast CPU, and waits end after 60 s | Unchanged. |

## Tests that had been loosened

| change | now |
|---|---|
| `23704f73` let a key expire early by a pause, and `1d0b029d` widened an ID's window | See the entry on the failing seeds, among [the runs](runs/README.md). |
| `9d3a1bef` deleted the mutant `time-jump-not-saved` | It is back, with a unit test as its judge. |
| `c3dc73a7` left `--tier` seed 220 failing | Fixed: a leader deletes its own upload once a rival is listed. |
| `812bb792` raced for only eight keys | Races alternate between 8 and 32. |
| `9f08a1fc` began faults 2 s late | Undone, with [its bug](bugs/bug-1814-doubt-after-founding.md) fixed. |
| `4a896eba` dropped the results of the threads' load | They are checked. |
| Fillers overwrote the node's `ballast` | They have another name. |
| `85edfe2d` clears torn batches unchecked | Right only where the suite has made disks forget under load, which tears batches. After every other scenario, a report of a tear now fails the run, as it does in the simulator. |
| `c8f51c7b` and `start_uncompressed` | Right. Those nine tests find an event's bytes in a file, or need repetitive events to take room. `kept_events` covers retention, backups and the tier with compression. |

Simulator features can now be combined, and `--mixed` draws a set. Runs with backups draw bundles, but no other feature. Cluster tests of up to three nodes have five partitions in three Raft groups.

## The refused work

The commits up to `a9b87222` are lost, as are `37373c13`, `2ec8c6b1` and the branch `keep/site-review`. The tree survived, and is in the history as one commit, "all: keep the work that CI refused".

| part | what became of it |
|---|---|
| Fixes from sweeps of seeds | Taken, as bugs 1810 to 1816, with two for the tier. The fix for a put that was only prepared gave way to bug 1101. |
| Three looser checks in the simulator: of timers, of a follower's limit and of final scans | Left out. |
| Stored data of `5e9d2a8b`, judges for mutants that had survived, and mends of two flaky tests | Taken, but for a few judges in code that has since been rewritten. |
| A fenced map, and a lost site that returns | Taken: see [lost-site](lost-site.md). |
| Mends of import, of a usage line and of two messages, and of a resent first record batch | Taken. |
| `37373c13`, for a retried EndTxn | Written again: see [late-kafka-requests](late-kafka-requests.md). |
| A bound on all staged transactions together, and a cap on `--log-size` | Not taken yet. Many transactions together can still fill memory. |
| A cap on TCP segments, for a connection that stalled on a huge MTU | Left out. It was a suspect when forty machines did worse. |
| Packages, the hot balance, `__consumer_offsets`, windows of chunks, relief for strained nodes, reading ahead, a standby that resumes, and renames | Left out, as features or speed work. |
