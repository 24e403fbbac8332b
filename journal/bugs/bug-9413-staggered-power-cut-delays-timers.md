# After a staggered power cut, every timer was late

**Time that one machine ran alone after a stop is part of that stop, if synchronised clocks show it.**

- **Found by** a record of requests under faults, on real processes.
- **How it showed.** One machine lost power 2 s before the others, and booted 30 s before them. All keys were then in doubt for 28 s.
- **Cause.** The others took its higher lower bound, and disputed the leap, since it had not been in their last majority.
- **Fix.** A node that followed synchronised clocks into the stop counts that leap as believed. Until NTP answers, it keeps its own lower bound. A machine that ran on through the stop is disputed as before.
- **Test.** `a_staggered_power_cut_delays_no_older_timer`, in the model.
