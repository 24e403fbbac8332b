# A follower could not replace a state that its machine could not hold twice

**A restoring replica that lacks memory unloads its old state. That stays in its checkpoint until the new one is saved.**

**How it showed.** This is what remained of [bug 174](bug-174-catching-up-past-the-memory-limit.md). A follower that the log no longer reached stayed behind for ever, if its machine had less
free memory than the partition was large. Nothing was lost, but the partition was one copy short.

**Cause.** The follower kept its old state in memory until it had loaded the new one.

**Fix.** A follower installs a snapshot that would fit once its old state is gone. If the transfer then lacks memory in the machine, it frees the old rows and request IDs.

- Nothing changes on disk, so a crash at any step finds what it found before. Peers can still fetch the old state.
- It unloads only a state that is behind its log, and is exactly what its checkpoint has. Such a replica applies nothing, does not lead, and counts towards no commit. It keeps the
  rest of the state, such as its place in the log and its streams' offsets. So it votes, and cuts its events back at a new epoch, as before.
- It reads the file through first, since damage can be repaired only while the rows are in memory. If the file is damaged later, the node restarts, and claims only what its disk has.
- Only `recover` goes on from the old state, and it loads the file again. To apply an entry to an unloaded state, or to checkpoint it, is a panic. So a path that was missed would cost a restart, and no data.
- A restart loads the old state. So that still counts against the memory limit, less what the transfer has loaded, and new data cannot take its place while a transfer stalls.

Fetching the snapshot to disk first was not built. It needs a second kind of file, and the old state must still leave memory before the new one can be loaded and checked.

**Tests.** In `sim/tests/sim/catch_up_at_a_memory_limit.rs`: `a_follower_replaces_a_state_that_its_machine_cannot_hold_twice`, `a_survivor_that_was_replacing_its_state_has_the_old_one_or_the_new` and
`a_follower_that_has_unloaded_its_state_catches_up_after_any_fault`. Random seeds reach it with `--memory`: about three in five unload a state, and one in fifty loads it again for `recover`.
By hand, a real node that was told that its machine had 900 MiB replaced a state of 500 MB, and took 548 MiB at most.

**Cost.** One read of the old checkpoint, and another for `recover`, whose plan shows no count of keys for such a survivor. A state that does not fit even once still waits, and the status
[says so](bug-287-waits-for-memory-unsaid.md).
