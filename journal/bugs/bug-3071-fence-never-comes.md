# Bug 3071: the fence of a planned switch never comes

**Open, and seen only in the simulator.**

**Who found it.** Seed 94055374 with `--backups --switch`. It replays on `ec5b5a35`, and passes on `2601f1e7`.

**How it showed.** A switch began amid faults, and the run gave up waiting for the fence.

**Cause.** Not found.

**Fix.** None was tried.

**Test.** `the_fence_of_a_planned_switch_comes_after_faults` replays the seed, and is expected to fail. It needs a script.

Seed 96136379 fails with the same message at `9dd59867`.
