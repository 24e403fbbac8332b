# Bug 541: a reboot that puts slow clocks right makes a short stop seem longer

**This is open. The lifetimes that began while all clocks were slow end early by the clocks' error.**

**How it shows.** All machines are [paused with their clocks](bug-413-all-machines-paused.md) for 20 s, and a key is put after they wake. Nobody corrects the clocks. All machines are then off for 5 s, and boot with the right time. The key ends 20 s early.

**Cause.** The clocks show a stop of 25 s, and [a stop of under 30 s is believed](bug-061-guessed-stop.md) with no operator. By the time that one gives `--after-pause`, there is no leap left.

After a longer stop, that flag [keeps the lifetimes](bug-540-pause-that-no-lead-shows.md).

**Why it is not fixed.** The nodes read the same as after a true stop of 25 s. To doubt every stop would make each short power cut wait for an operator.

**Test.** `nor_if_that_pause_and_the_stop_are_short`, in `sim/tests/sim/clocks_outvoted.rs`, is expected to fail. It first shows that the same stop ends nothing early without the pause.

Fixed by [one rule for time](../one-rule-for-time.md).
