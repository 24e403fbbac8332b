# The repair of one absent node filled or killed all the others

**The planner plans no move that would take a node past 80% of its memory or its disk limit.**

**How it showed.** One of four nodes at 80% was away for longer than `--replace-after`. The others ran out of disk or of memory, and stayed down after it had returned.

**Cause.** The planner counted replicas, and knew nothing of sizes or limits.

**Fix.** It now takes each node's use and limits from the status that it polls, and counts the moves that are under way. A replica's size in memory
is estimated from its rows. Its size on disk is its rows and an equal share of the rest of its node's directory. What does not fit stays one
copy short until a node has room. If that estimate is too low, the disk limit still stops the copying of events.

**Test.** `a_repair_gives_no_node_more_than_it_has_room_for`, in `control/tests/planner.rs`.

**Cost.** A repair or a drain waits while no node has room.

**Review.** An independent review saw the tests of bugs 84, 89 and 90 fail with their fixes switched off. What remained was
[bug 174](bug-174-catching-up-past-the-memory-limit.md).
