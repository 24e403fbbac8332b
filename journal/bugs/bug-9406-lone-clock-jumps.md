# One clock that jumped while the others rebooted ended keys early

**A time that one machine has measured is in doubt if most wall clocks are 0.75 s off it, either way.**

- **Found by** a test of the known limits, on real processes.
- **How it showed.** One monotonic clock jumped 8 s while two machines rebooted. A key with a TTL of 45 s was gone after 37.
- **Cause.** [The doubt in a lone clock](bug-1603-lone-paused-clock.md) let it be 10 s ahead. Beyond that, accepting the clocks moved the expiries back with the date, and so kept the jump.
- **Fix.** The bound holds both ways, from the offset that the rebooted nodes had saved. Accepting the clocks takes the jump off the elapsed time, which no majority agrees with meanwhile. Counting only synchronised clocks was rejected, since a machine copies the time before NTP has answered.
- **Test.** `one_clock_that_jumps_while_the_others_reboot_ends_no_lifetime_early`, in the model.
- **Cost.** Without NTP, two machines that reboot together with clocks a second slow now wait, as they did with fast ones.
