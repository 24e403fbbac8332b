# Bug 1812: a partition refused writes though its majority had room

**A leader goes by a node's own answers, if the map still calls it silent.**

**Who found it.** A sweep of fresh simulator seeds.

**How it shows.** `--transactions` seed 411004432 got stuck.

**Cause.** The control group could not commit, so the map still called a returned node silent. The leader took a full follower for one that it needed.

**Fix.** `RaftGroup::needs` counts a node that has answered.

**Test.** `a_majority_with_room_goes_on_though_the_map_still_calls_one_of_it_silent`.
