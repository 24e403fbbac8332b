# Bug 478: a replica with no room for its log does not help to serve reads

**This is open. It costs time, and gives no wrong answer.**

**How it shows.** One replica is down, and another restarts on a file system that something else has filled. Gets wait, as writes must, until there is room or the first returns.
The status says that the disk is full, and that there is no majority. [A check of every promise](../runs/check-of-promises.md) met this in run 3875.

**Cause.** A replica takes part only as its log is synced. Its votes and a new leader's first entry go into that log, for which it has no room of its own.

**What is left to try.** A node could keep room for those records, as it does for its peers' epochs. It would have to take the entries that it lacks too, before it could acknowledge a new leader's.

**Test.** `a_replica_with_no_room_for_its_log_still_helps_to_elect_a_leader`, in `sim/tests/sim/near_limit.rs`, is expected to fail. It first shows that the same get is served if there is room.

**Narrowed since.** A full replica that is needed has new data refused, and so [keeps the room](../ballast.md) that its log has preallocated. What remains is a replica that had already used that up.

**Narrowed again** by [the log's own reserve](../ballast.md#the-logs-own-reserve). What remains is a restart once that is spent. The leader now stays, but its reads need a follower to check its time.
A restarted follower learns the time from heartbeats, and its own wait for a synced mark.

**Fixed for a follower that restarts.** A node whose first mark finds no room sends heartbeats with a mark that claims nothing, and so learns the time. `a_replica_with_no_room_for_its_log_still_helps_to_serve_reads` now passes.

What remains is an election once the reserve is spent. A vote that is not saved could be given twice, so with no byte of room there is no safe fix. A larger reserve only puts that off.

**Fixed for a disk that only stays full.** Heartbeats and deletes used to spend the whole reserve, so time alone took a node's vote. The reserve now has a further part, of 1 to 8 MiB, that they cannot reach.
A replica with no leader opens it for three seconds when a candidate asks for its vote. The stalled log then moves again, and the candidate's next try succeeds. No rule of Raft or of time has changed.
It costs that much more disk. The test is `a_replica_whose_log_has_run_out_of_room_still_votes`, in `cli/tests/cluster/full_disks.rs`.

Each election adds an entry that only a checkpoint frees, so no fixed room lasts for all of them. A candidate that cannot win, as with three of five replicas down, spends the part too.
The simulator has no reserve, so its test shows what is then left. To send heartbeats without saving a mark was rejected by argument: each mark also saves the node's time.

**An independent test of that fix found it narrower than was claimed.** Only single gets were then served from a stalled log: see [bug 5502](bug-5502-reads-that-need-a-full-log.md).
With three Raft groups, each restart of the leader took 100 to 310 KiB of a part of 1 MiB. With all three disks full and no node stopped, two or all three nodes had spent their part after about 20 s of deletes, in both of two runs.
Probably leaders that cannot write resign, and so start elections. That was not confirmed.
