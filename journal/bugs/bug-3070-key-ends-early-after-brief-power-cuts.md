# Bug 3070: a key ends early after brief power cuts of all machines

**Open, and seen only in the simulator.**

**Who found it.** Seed 94049011 with `--compaction`. It replays on `ec5b5a35`. It passes before `f843cbce`, which may only have drawn the run anew.

**How it showed.** All machines lost power for 50 to 220 ms, and none was paused with its clocks after that. Four seconds later a key was put with a TTL of 1.5 s. It was gone about 80 ms before its time.

**Cause.** Not found. Keys that were put in those seconds show expiries about 85 ms too early, and a later one does not. So cluster time seems to have been behind, and to have caught up without moving them.

**Fix.** None was tried.

**Test.** `no_key_ends_early_after_brief_power_cuts_of_all_machines` replays the seed, and is expected to fail. It needs a script.
