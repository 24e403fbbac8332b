# After the wall clocks step back, a power cut prolongs every key by the step

**Open. A stop must be measured by the wall clocks' offset, which has a sign.**

- **Found by** an independent test of the clocks, on real processes.
- **How it showed.** All wall clocks stepped back 6 s. A key with a TTL of 25 s was put 5 s later. After a power cut of 10 s, gets found it until 31.0 s. After a cut that was shorter than the step, nothing was served.
- **Cause,** by reading. `believe_stop` shifts the wall clocks by the lead, which cannot be negative. The slew takes 1,000 s to make up each second.
- **Fix.** None has been tried, for lack of time. The signed offset of [bug 9409](bug-9409-no-tie-ends-after-a-leap-second.md) is saved already. But too low an offset ends keys early, so the nodes must agree on the one from just before the stop.
- **Test.** `a_power_cut_after_the_wall_clocks_have_stepped_back_shows_no_key_late`, in the model, is expected to fail.
