# After slews of 40 ms, a returning node tied with the survivor for good

**Both sides of a tie read the wall clocks by the offset that a majority has had last.**

- **Found by** an independent test of the clocks, on real processes.
- **How it showed.** NTP slewed two machines' clocks while the third node was stopped. One of the two died, the third started, and nothing was served until an operator came.
- **Cause.** Narrow ties go to the slower clock, so the pair's time fell. Each side then read the wall clocks by its own offset, found its own time, and waited for the other.
- **Fix.** Heartbeats carry the offset. The returning node gives way, as it would to both of the others.
- **Test.** `a_node_that_returns_after_slews_serves_with_the_one_survivor`, in the model, whose clocks now slew.
