# A node that restarted past its memory limit never took part again

**A follower at its memory limit takes old entries if it lacks only a few small ones. Memory does not keep it from leading.**

**How it showed.** `a_follower_near_its_limit_bounds_offsets_too` failed once [bug 174](bug-174-catching-up-past-the-memory-limit.md) had been fixed: the cluster never settled.

**Cause.** A node that restarts misses the entries with which its successors open their terms. At its memory limit it took no old entry at all, so it stayed on probation. If its state was empty, it
installed a snapshot that it then had no room to fetch. It also counted as less fit to lead, which saves no state.

**Fix.** It takes old entries while it lacks at most 32, in messages of at most 8 KiB. It asks for snapshots instead only once it has had to refuse some. It installs none with no room at all.

**Test.** That test, unchanged, and `a_leader_that_restarts_past_its_memory_limit_takes_part_again` in `sim/tests/sim/catch_up_at_a_memory_limit.rs`.

**Cost.** Each replica can pass the limit by those entries.
