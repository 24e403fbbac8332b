# Independent tests of 0.3.0, and of its fixes

**Three tests of `42b4994d` found 27 new bugs. Three more, of half an hour on the first fixes, found 21, and most of those came from the fixes.** No cost of a fix has been timed yet.

## The tests

Each read the code, and ran the unchanged program as separate processes. The machine's load was 60 to 270 on 32 cores.

| part | finds | what held |
|---|--:|---|
| The core | 11, one of them also the clients' | A record of 2.97 million calls through 498 faults broke none of about 170 promises. It had no rule for the newest 68. |
| Clients and connectors | 8 | 23,499 batches over HTTP and 1,424 Kafka transactions, under faults. The Go, Java and TypeScript libraries were only read. |
| The operator's tools | 9 | About 80 generations of promotion or restore under load. |
| Fixes of data and members | 5 | Five upgrades from `42b4994d` under load and faults, then changes of members: 37,000 batches, none lost or doubled. |
| Fixes of retries and consumers | 8 | 7,222 IDs with retries and cancels across an upgrade. No secured cluster and no slow link was run. |
| Fixes of sites, clocks and operating | 8 | Two online upgrades, one with a standby. |

Four finds in the fixes had one cause: the map in a node's identity, or one that it has replayed, was taken for the cluster's present map.
A fourth test, of the fixes from bug 9700 to 9899, soon found [bug 9719](../bugs/bug-9719-indexed-sweeps-fall-behind.md) and the fetch below. The fixes of these tests' own finds have had no independent test.

## Open, with no test

| what happens | cause, and the lead |
|---|---|
| Look-ups fail during a build after a restart or an upgrade, or for good near the memory limit. | Neither leadership nor the status knows of builds. Add them to `Incapacity`, counting only builds after a start or a move. |
| A routed look-up needs every Raft group. | `Client::snapshot` always cuts all groups. |
| Readers that subscribe together pass the memory limit, and fail writes. | Each confirms its own position. They should share any confirmation that began after they came. |
| Deleted long keys, expiring indexed rows and snapshots pass the memory limit. Repairs overfill a node. | A replica's size leaves out tombstones, indexes and sorted keys, and the planner estimates disks. `TableTotals` is the place for one footprint. |
| A slow fetch of a busy compacted stream never ends. | The fix of bug 9700 moves the end at every page. Only keys that have had no event need that. It stays, since leaving keys out was worse. |
| An empty node stays with a slow sender. | It leaves only one that is silent. |
| Two broken links stop healthy partitions' batches. | A leader's letters go only through the other group's replicas. They should go through any member. |
| A tail at a node that is cut off stalls. | Its relay retries for ever, and should end the tail as unavailable. |
| A request quota fails counts and exports. | The quota's `busy` looks like overload, and spends the retry budget. |
| An upgrade's pause passes `--max-pause`. | `QuickStart::estimate` has no term for open segments. |
| An earlier release cannot restore by time. | `pop_sound` fails at a later manifest before it compares the time. |
| A full backup store is never pruned. | `take_bases` prunes only after it has stored a base. |
| A full tier deletes nothing. | `may_delete` needs a sign, which must first be written. |
| Frequent drops of streams end every base. | A drop fails the base, and the next begins from nothing. A hold should keep a dropped stream. |
| Creating tables starves backups. | `has_changed_any` voids a cut if any name was created during it. |

Two simulations are not settled. `--mixed --seed 9010531` [still fails on the old logic](../bugs/bug-9012-rebuild-is-ordered-again.md), and later changes have shifted it.
The model of time fails one run of 90,000, `AnyWithLies` seed 13055, with two times 753 ms apart. Nobody has traced that, or tried it on `42b4994d`.
