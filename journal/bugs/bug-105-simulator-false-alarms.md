# The simulator raised four kinds of false alarm

**The simulator now waits for coordinators, repeats lost drops, gives a stranded client its seeds, and prunes its search by the counts that reads saw.**

About one seed in 20,000 failed in one of these ways, though Kore had done nothing wrong. The seeds are those of commit `b0ff177b`.

- **A backup failed after `trust-disk`** (7014187, 7024884, 7154037 and 7154949, with `--backups`). The trusted disk took the map back to
  before a stream's drop, while a newer checkpoint still counted the deleted events. An operator must make such a drop again, and
  `World::repeat_lost_drops` now does. It drops only streams that a client had asked to drop.
- **"Committed, though every copy until then was refused"** (7116228). The callers had been told that the outcome was unknown, and a remote
  coordinator made another attempt 0.4 s after the last deadline. A cluster is now at rest only once no leader coordinates a batch, which is stricter than before.
- **"The search gave up on a serial order"** (7116273 and 7120329). Many adds overlapped a read, and the search tried their subsets one by one.
  It now tries no add that leaves a read with a count that the remaining adds cannot make. That only chooses which orders to try, so it can hide no failure.
- **A client was stuck at `Unavailable`** (7153905, with `--compaction`). It had only heard of the first node, which was then removed, and simulated clients had
  no seeds to ask. A client now gets the map from a seed, but only if no node that it has heard of is running.

**Test.** Seeds take other paths as the code changes. So these four changes alone were applied to `b0ff177b`: all eight seeds failed before, and each passed after, in under 3 s.
That clears 7120329 too. `a_read_amid_many_adds_is_sound_if_some_of_them_make_its_count`, in `oracle/tests.rs`, failed without the third change. The other three have no scripted test.

**Review.** By an independent reading, no real failure is hidden. A history still passes only once a whole order has run, and a search that gives up still fails.
The repeated drops come after the history is judged, and spare the stream whose backup is compared.
