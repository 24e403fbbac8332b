# Bug 17: an old disk did not ask a voter that only a log named

**A round does not end while the newest reported membership has a member that the map does not name.**

**How it showed.** A peer followed a move in its log, and missed the map. An old disk heard every holder of the old map, and
voted for a log that lacked an acknowledged write.

**Cause.** The peers to ask came from the map alone.

**Fix.** The replica waits for a map that names every voter and learner of that membership, and its status names them.

**Test.** `an_old_disk_waits_for_a_voter_that_only_the_log_of_a_peer_names`, in `sim/tests/sim/restarts/`.

**Cost.** None.
