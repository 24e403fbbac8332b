# Delayed deletions

**When a key may have been stamped by too early a time, and the clocks are synchronised, its expiry stays and only its deletion is delayed. Requests
for it wait in between. A delay covers a range of versions, so rows gain no field.**

## The problem

After a reboot, "paused, then stamped" and "stamped, then off" [read the same](one-rule-for-time.md#an-expiry-that-moved). Moving such keys changed
expiries that callers had seen. Leaving them alone ended a key early after a pause, which was [bug 162](bugs/bug-162-paused-majority.md).

## Options

Only the last was built.

| option | why not |
|---|---|
| A second time in each row. | Every row pays for a rare case, and the layout of checkpoints changes. |
| Move the stored expiry, and subtract the move wherever it is shown. | Gets, reads in batches, scans, snapshots and change events would all need the delay. |
| A bit in the version, as late rows have. | An add would need eight positions to find its class, and one bit cannot tell ranges apart. |
| Never move a key, whatever the clocks. | It is one rule less. But a date that is known to be early would stay so, and an export would copy it. |
| Ranges of versions, and a map for the counters that were added to. | Chosen. Only deletion looks at it, since a row that is past its expiry is never shown anyway. |

The leap's flag became an enum whose first two values are the old `false` and `true`, so old logs replay as they did.

## Two faults that had no known cause

Both came from machines that lose power over half a second apart. The last two have then agreed without the first, so they *dispute* whatever it
has measured since it booted. That is right, because it might have run through a pause of theirs.

- **An expiry moved by 0.25 s.** A dispute moved every key. A story of staggered power cuts showed it within 300 seeds. A dispute now delays, unless a node knows that it was paused. [Bug 5201](bugs/bug-5201-one-reboot-moves-a-timer.md) extended that to clocks with no NTP.
- **An event outlived its retention.** If the first machine believed the stop before the others, they disputed the stop too. It was then in two sums, so the
  stopwatch by which events age went back by its length. The story fails without the fix. That the one failure on real processes had this cause is only argued.

A leap of under a second delays whatever the clocks are. In the timers' seed 5200305 at `2c3bc2aa`, one node's pause of 0.29 s had moved a timer by as much.

## What it costs

- After a staggered stop and boot, any key with a TTL can wait at its expiry, for as long as the first machine ran alone. It waited as long before, if that was over a second.
- After a pause that nobody noticed, the key shows too early an expiry, and an export copies that date.
