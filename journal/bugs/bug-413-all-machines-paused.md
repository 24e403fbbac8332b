# Bug 413: a pause of all machines together counts towards no lifetime

**This is open in part. If a hypervisor stops every clock of every machine, keys outlive their TTLs by the pause until an operator says so, and timers stay late. None ends early, unless [a reboot follows](bug-541-pause-taken-for-a-stop.md). No fix is left to try.**

**How it shows.** All virtual machines are paused for 30 s, and their wall clocks are then put right. A key with a TTL of a minute is found for 90 s.

**Cause.** No monotonic clock has measured the pause. Afterwards it looks just like slow clocks that were put right. `accept-clocks` used to age every key by its leap, which [ended lifetimes early](bug-058-leaps-of-cluster-time.md)
in that other case, and so it no longer does.

## What is fixed

**A machine that suspends itself does measure that time**, in `CLOCK_BOOTTIME`, which a node read only as it started. A restart after a suspension even took it for a part of the stop, and so aged the keys that had been put since.
A node's monotonic clock now includes what that clock has gained on `CLOCK_MONOTONIC`. So a suspension is like a `SIGSTOP`, and needs no rule of its own.

- Only the gain counts, so the offsets of a time namespace cancel out. Both clocks are read past the C library, so libfaketime makes no gain. The order of the readings keeps a delay between them out of it.
- The signs of [bug 23](bug-023-resumed-machine.md) go by the raw clock, which stands still in a suspension, as the keepalives do. So they are as before: a suspension of all machines restarts no node.
- The kernel may take the length from the hardware clock. If that was set meanwhile, the peers outvote the node. A restart trusted it already.
- This is tested with made-up readings. No machine was suspended.

**An operator can say that there was a pause**, with `accept-clocks --after-pause`. Nobody knows which keys were put before it, because the clocks may have been put right much later, and a row does not say when it was put.
To age them all, as release `b0ff177b` did, would end the newer leases early. So every row becomes [late](bug-237-pause-that-nobody-can-place.md) by the leap: it keeps its later end, and is neither used nor deleted from the earlier end on.
Chosen IDs and events are kept for longer by the pause.

**Cost.** After `--after-pause`, requests for each key that had a TTL wait for the length of the pause before it expires, or for all that is left of it. A put or a delete with no condition ends that. A worker reads two more clocks in each iteration.
Heartbeats, saved time and backups carry one more sum.

## What cannot be fixed

If the hypervisor stops every clock, the nodes read the same as if slow clocks had been put right. A key has expired in one case and is alive in the other, so no node can be right by itself.
To wait whenever the wall clocks jump would let one bad source of time stop every key that has a TTL.

**Tests.** `nor_is_one_found_late_if_the_operator_says_that_they_were_paused`, in `sim/tests/sim/clocks_outvoted.rs`, and `no_key_is_found_after_its_ttl_once_an_operator_says_that_all_were_paused` on real processes.
`a_suspension_counts_once` and `a_delay_between_two_readings_is_no_suspension`, in the server's `os/clock.rs`. `a_pause_of_all_machines_prolongs_no_key` is expected to fail.

This is now a stated assumption of [one rule for time](../one-rule-for-time.md).
