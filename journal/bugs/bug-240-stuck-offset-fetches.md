# Stuck fetches of one group's offsets held up all others

**One consumer group may have only a quarter of a node's turns to fetch offsets.**

**How it showed.** By reading. A fetch waits up to two seconds if an undecided batch has locked one of its rows, as when that batch's home has no majority.

**Cause.** All of a node's fetches waited in one queue, and four fetches of a whole group took every turn. So each four stuck fetches delayed all other groups by two seconds more.

**Fix.** A fetch first waits in its group's own queue. The delay now depends on how many groups are stuck, and not on how often they ask: up to three delay nobody.

**Test.** `the_stuck_fetches_of_one_group_hold_up_no_other`, in `server/src/api/offset_fetches.rs`.

**Cost.** Fetches of all the offsets of one group run one at a time.
