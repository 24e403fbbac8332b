# After a leap second, NTP ended no tie

**The offset by which a tie is judged has a sign.**

- **Found by** an independent test of the clocks, on real processes.
- **How it showed.** All wall clocks stepped back 1 s. A machine was then paused for 0.3 s beside a dead node, and nothing was served for minutes.
- **Cause.** The offset came from the lead, which cannot be negative. The wall clocks then showed neither side.
- **Fix.** It is measured from the wall clocks. It was stored with a sign already.
- **Test.** `ntp_ends_a_tie_soon_after_a_leap_second`, in the model.
