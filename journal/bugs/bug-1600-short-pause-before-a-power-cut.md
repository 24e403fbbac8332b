# Bug 1600: a short pause just before a power cut ended a key early

**This is fixed. A leader now holds its answers until the nodes have saved any sign of a pause that its wall clock shows.**

**Found by.** A sweep of fresh simulator seeds: `--tier` 81106051 at `5e9d2a8b`. A review found that the oracle excused the other half of it.

**How it showed.** All machines are paused for 0.54 s, and wake with right wall clocks. A key is put, and all lose power within 0.1 s. The key ends early by the pause.

**Cause.** No node had saved that its wall clock was now ahead of cluster time, so the pause counted as a part of the believed stop. A leader waited for that only after a jump of over a second. It did not wait at all if its clock stayed behind, and its kernel withdrew the word "synchronised". The oracle allowed that case by name.

**Fix.** A jump of over 100 ms, or the loss of synchronisation, counts as a sign of a pause. The oracle's excuse is gone.

**Cost.** A leader holds requests for about 0.4 s after either sign.

**Test.** `a_pause_of_all_machines_just_before_a_power_cut_ends_no_key_early`.
