# Paced sweeps

**Decision.** A sweep carries two limits, in rows and in the bytes that it publishes. The leaders of a shard share one
allowance in each tick, which grows with what the shard logs.

Only the chosen option was built. The others were argued.

## The problem

A sweep deleted up to 8,192 rows of each Raft group, and the next began at once. That is a few milliseconds for small,
plain rows. With a change stream each row is copied into an event, and with indexes each has entries to remove. All of
a shard's groups swept in the same iteration, which [then took seconds](bugs/bug-9712-timers-stall-all-tables.md).

Every replica must stop at the same row. So no clock, and nothing that only one replica has, such as a built index, may
decide while a sweep is applied.

## The options

| option | |
|---|---|
| A smaller constant | It multiplies by the number of groups, and one busy partition would expire rows more slowly than it writes them. |
| Apply a sweep over several iterations | Later entries of the group wait behind it, and reads would need a state between two entries. |
| One sweep in flight for each shard | The rate then depends on the round trip, and across regions falls behind the writers. |
| A token bucket that makes leaders wait | The first groups with a backlog take it all, and the timers of the others wait for seconds. |
| **Divide each tick's allowance by the number of sweeps in the last** | No leader waits, and a lone one gets it all. |

The allowance is 512 KiB, plus twice what the shard has logged since the last tick with a sweep. A row counts 64 bytes,
and 1 KiB more for each index that the map gives to a table that is due. A published row counts its size and 256 bytes.
A node with no memory to spare publishes an eighth. Those weights are estimates, and were not measured one by one.

A follower applies the sweeps of every leader, so a shard does about three allowances in a tick. An iteration that is
late has only one tick, so a slow leader sweeps less.

## Figures

300,000 timers of 1.8 KB were due in one second, on three nodes of 1,024 MiB that began at about 775. The figures before are
from four runs of a release build. Those after are from one run of a debug build, on a very busy machine.

| | before | after |
|---|--:|--:|
| the longest iteration | up to 5.5 s | 0.9 s |
| the most memory, in MiB | 1,044 to 1,116 | 804 |
| puts to another table that failed, of 3,000 | 107 to 760 | 0 |

## What is still weak

- A leader does not know that a follower is short of memory, or slow to write its events.
- Request IDs still expire 8,192 at a time, for each group.
