# Fewer shards, and as many groups

**Nodes that share a host take three of its cores in four for their shards, and a new cluster still has 48 Raft groups.** The benchmark's generator gets a core for each 16,000 updates a second.

## The problem

A cheaper update makes smaller iterations, and an iteration's packets and sleeps cost the same however little they carry. So after the [lean commit path](lean-commit.md), six shards on each of
three nodes still spent about 45 µs an update in the kernel. And at 170,000 a second the generator's nine threads were the first to saturate.

## The runs

These are single verified runs of 8 s after 6, in memory, on 32 cores of a Zen 3 VM, with the [guided build](guided-build.md). The switches and the script are in the history, from
"lab: switches for the pacing, and a sweep of the main job". The host stole under a second from each.

| offered | shards | groups | generator's threads | period; round, µs | p50 / p99, ms | nodes, µs |
|--:|--:|--:|--:|--:|--:|--:|
| 130,000 | 6 | 48 | 9 | 250; 450 | 6.6 / 9.4 | 104 |
| | 6 | 48 | 9 | 500; 500 | 9.5 / 12.6 | 88 |
| | 6 | 18 | 9 | 600; 600 | 10.5 / 14.1 | 82 |
| | 4 | 12 | 9 | 250; 450 | 6.8 / 9.7 | 79 |
| 200,000 | 6 | 18 | 11 | 250; 450 | 12.5 / 34 | 80 |
| | 6 | 18 | 11 | 500; 500 | 13.2 / 19.7 | 77 |
| | 5 | 15 | 12 | 250; 450 | 9.8 / 24.6 | 75 |
| | **5** | **48** | **12** | 250; 450 | 9.6 / 20.8 | 75 |

Fewer shards save as much CPU as a longer period, and cost no latency. Before the lean path, five saturated sooner than six, and four failed at 140,000.
The rule at first rounded down. That left four shards beside twelve of the generator's threads, and those committed only 161,000 a second.
A node with a machine to itself was not measured, so its default stays.

## The number of groups

On the old path at 140,000 a second, 18 groups took 128 and 125 µs, against 134 and 130 with 48, and had medians of 12.2 and 10.7 ms against 14.8 and 16.1.
On the lean path they saved 3 µs at 170,000, on a busy host, and nothing at 200,000. With 18 groups, 22 of forty nodes would lead none. So 48 stay.

Eight cores, shared with the generator, do care. These runs were at 40,000 a second, on a disk:

| shards | groups | p50 / p99, ms | nodes, µs |
|--:|--:|--:|--:|
| 1 | 18 | 7.4 / 15.1 | 91 |
| 1 | 48 | 16.4 / 483 | 90 |
| 2 | 18 | 13.2 / 23.6 | 105 |
| 2, the default | 48 | 12.3 / 25.0 | 101 |

One shard is better only while it is not saturated, so the default stays at two until an update is cheaper still.

## Naps, across zones

With 1 ms on each round trip and sync, at 50,000 a second with 18 groups and a plain build, p50 / p99 was 15.7 / 18.8 ms at 275 µs. With no naps it was 12.7 / 16.2 at 409, and with polling too 12.1 / 17.2 at 450.
These count `--network-delay` from the send, and had the old letters. One period cannot suit both that load and the highest, and no rule for it is built yet.
