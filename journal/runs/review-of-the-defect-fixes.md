# An independent review of the defect fixes and of remote coordinators

**Result.** No batch could be torn or applied twice. Five other faults and two weakened tests were found,
and fixed.

An independent review read the changes from `aa64b0d` to `eb23e5a`: every change to an existing test,
rule 13 of the commit protocol, and the fixes for clock jumps, `trust-disk`, late volumes and clones.
It found no order of messages that tears a batch or applies one twice. It found the five faults below.
Each has a test that failed before its fix.

## Faults

1. **A minority with wrong clocks could set the cluster's time.** Two nodes of five rebooted behind a cut,
   with clocks 50 minutes fast, and believed them after five minutes. That began an epoch, which
   overrules nodes that never stopped. See [cluster-time.md](../cluster-time.md).
2. **One silent partition stopped all of a remote coordinator's batches.** Those that waited for its vote
   filled the coordinator's room, in 2.1 s at 1,000 a second. Half is now kept for the rest, as rule 12
   has it at home.
3. **A remote coordinator called a committed batch's ID "from the future",** once the clocks that had
   dated it were corrected. It looked for the ID in its own partition. It now sends the batch home.
4. **A leader could have two tenures in one term,** if it moved to a shard that had not yet been told the
   time. The second would reuse the names of attempts and forget which were in the log, and rules 2 and 13
   rest on both. It takes a move just after a start, and was found by reading. Such a shard now sends the
   partition back.
5. **After `trust-disk`, a follower could miss that it had diverged,** if its last commit was of an earlier
   term than the trusted log's end. This was found by reading, and the rest of it was fixed later: see
   [trust-disk.md](../trust-disk.md).

## Changed tests

| Change | Verdict |
|---|---|
| A participant no longer asserts that an aborted intent was not placed, and acknowledges a Place whose intent is gone. | **Weaker** for the stories and the model, which relied on the assertion and the stall. Their harness now asserts both. A second look found that one participant's offsets could hide another's empty answer, so it also asserts that an awaited Place finds its intent. A node logs the first as an error. |
| `a_remote_decide_in_the_log_is_not_aborted` waited 3.2 s for its key, and not 1.2 s. | **Weaker**, since only the record waits for the longer takeover. The key is read at 1.2 s again. |
| Two other stories wait longer for their records to go. | Sound. Neither reads its keys any later. |
| The fault suite reads the streams' ends anew at each look. | Sound. An unknown batch may commit at any time, and positions must still equal the ends. |
| `converge` compares a replica that held the partition at rest. | Sound. A newcomer has nothing yet, and all replicas were compared byte for byte just before. |
| The oracle is off after a misplaced `trust-disk`, and one-voter control groups skip that phase. | Sound. The phase is new, and follows the whole judgement of the history. One-voter control groups now take part. |
| In runs whose clocks jump, any reboot excuses late expiry. | Wider than needed, as a lone reboot loses no time. It now takes a jump, and a rebooted node that no peer could tell the time: 127 seeds of the first 2,000, where it was 373. The scripts in `clocks.rs` allow a second. |
| The damage mixes of the simulator and of `damaged-disk-trap` include bad sectors. | Sound. Each older kind is drawn about a quarter less often. |
| The checker's clean story drops expired rows before its final reads. | Sound. It had shown rows long after their TTL, which is now a violation. |
| A late retry of a Kafka producer's last batch succeeds, and an unknown producer is told to retry. | Sound. The old answers were defects. Other records under the same numbers are refused, and the events are still counted. |
| A replaced disk may come back (`edge.rs`, `founding.rs`). | Sound. The old tests required the defect. A removed disk is still refused. |
| `history.rs` reads from a new node before it is `ready`. | Sound. `ready` now means that it has no hole, and the test needs one. |
| Tests of `cluster status` wait for `healthy`, or accept exit code 1. | Sound. `healthy` is stricter, and the JSON ones now check the code against the verdict. |
| `sim-cede-drops-need` is judged by a unit test. | Stricter. It survived the seeds. |
| Offsets in segments, version numbers, wording, routing keys and new fields. | Mechanical. |

## What held

- **A Place whose intent is gone hides no torn batch unless a disk forgot.** An intent goes only after
  home has logged its Complete. Any leader that still waits for offsets has by then been deposed, and can
  commit nothing.
- **Rule 13** was read against lost, late and repeated messages of each kind, elections and handovers on
  both sides, two deliverers of one record, the counts of windows, and any `coordinator` that a client names.
- The original reproductions of the clock jumps and of the cut log pass on real processes.
- The rules for admission and fencing were only read. Nothing was found beyond the limits that
  [guarantees.md](../../docs/guarantees.md) states.

A member's messages are trusted once they decode. A forged Prepare or Decide can stop a node, as it could
before there were remote coordinators.
