# Bug 330: machines that took their time from a paused one outvoted those that had run

**A time that a node has just taken from its peers is a copy. A copy outvotes no later clock, and confirms none.**

**How it showed.** Of three machines, one was paused for 30 s, and another rebooted as it woke. The third ran throughout. In 6 runs of 200, cluster time went back by the pause on all three, and
keys were found 30 s after their TTLs. In a cluster of seven, three machines that booted together did the same. If the third node was away for a while, the time could also leap forward
as it returned, which ended newer lifetimes early.

**Cause.** A node with no time takes that of the first peer that it hears. So does one that hears of a new clock epoch. It then had a full vote, so the paused clock was counted twice.

**Fix.** A heartbeat says whether its time is a copy. Nodes also take the vote without the copies, and go by the later of the two. That is a tie here, which the wall clocks break as they would with
the rebooted node still off. While there are copies, a time is confirmed only by a majority of other clocks. So the lifetimes that began by the slow time move when it leaps.

A copy counts in full after 3 s. That alone still ended a lifetime early in 11 runs of 24, if the third node was away for longer. So the 3 s do not begin while the node's own wall clock is over a second
ahead of its copy and a neighbour is silent.

We considered reporting a copy as a lower bound, which needs no new field. But a machine that rebooted next could then hear no known time, and would believe the wall clocks.

**Tests.** `machines_that_take_their_time_from_a_paused_one_do_not_set_the_time_back` and `nor_do_they_shorten_a_lifetime_that_begins_meanwhile`, in `sim/tests/sim/clocks_outvoted.rs`.
The fix also prevents the tie in the test of [bug 327](bug-327-tie-taken-for-a-leap-back.md).
What remains is [bug 331](bug-331-time-of-a-paused-machine.md).

**Cost.** A byte in each heartbeat. After `accept-clocks`, or a reboot while another node is down, the time is unconfirmed for 3 s, or for as long as the copy is doubted. A pause then moves the lifetimes of that time too, and their rows
[wait](bug-237-pause-that-nobody-can-place.md).
