# A follower at its disk limit never saved a smaller state once it had given a draft up

**When a draft is given up, the old file's size counts again.**

**How it showed.** In the simulator, a follower at its limit fetched [a smaller state](bug-086-behind-after-deletes.md), and its disk was full for a moment while
it saved that. It stayed restoring for good.

**Cause.** At the limit, a state is saved only if it is no larger than the file that it replaces. The scheduler took the size of the deleted draft for that of the file.

**Fix.** It keeps the old size while a checkpoint is under way.

**Test.** `a_follower_at_its_disk_limit_saves_a_smaller_state_after_giving_a_draft_up`, in `sim/tests/sim/catch_up_at_a_disk_limit.rs`.

**Cost.** None.
