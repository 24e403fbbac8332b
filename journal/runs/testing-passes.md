# The passes of independent testing since `5e9d2a8b`

**Each commit that was tested had new bugs, so testing is not finished. Most of the later ones were in a recent fix.**

Each bug was shown on real processes, with a control that passed. Each has [an entry](../bugs/README.md). The kinds are model-labelled.

| code | part | lost data | wrong answers | security | hangs and others |
|---|---|--:|--:|--:|--:|
| `5e9d2a8b` | The core, and the recorded check | 1 | 4 | 0 | 2 |
| `5e9d2a8b` | Clients and connectors | 2 | 4 | 0 | 2 |
| `5e9d2a8b` | The operator's tools. It also found one of the core's. | 2 | 4 | 1 | 2 |
| `576f52b0` | The core, and the recorded check | 1 | 1 | 0 | 2 |
| `576f52b0` | Clients and connectors | 0 | 2 | 1 | 1 |
| `576f52b0` | The operator's tools. It also found the core's loss. | 1 | 3 | 0 | 2 |
| `ccc60db2` | The core, and the recorded check | 0 | 6 | 0 | 2 |
| `ccc60db2` | Clients and connectors | 1 | 7 | 0 | 3 |
| `ccc60db2` | The operator's tools | 3 | 0 | 0 | 1 |
| `9b819568` | The core, and the recorded check. It was brief, and left [a lead](../bugs/bug-2603-events-of-a-doubt-are-dated-early.md) that nobody could repeat. | 0 | 0 | 0 | 0 |
| `9b819568` | Look-ups by time after reboots, which followed that lead | 0 | 1 | 0 | 0 |
| `9b819568` | Clients and connectors. It was brief. | 0 | 1 | 0 | 1 |
| `9b819568` | The operator's tools. It was brief. | 0 | 0 | 0 | 0 |
| `ed822585` | The core, and the recorded check. Its loss was in the manual's recipe for MirrorMaker. It also showed the simulator's bug 4051 on real processes. | 1 | 0 | 0 | 0 |
| `ed822585` | Clients and connectors, with Connect's sinks, and Streams while nodes came and went | 0 | 0 | 0 | 1 |
| `ed822585` | The operator's tools: upgrades, backups and the tier | 5 | 0 | 0 | 0 |
| `2228823e` | The latest fixes of the core, Kafka and the libraries. Two of those fixes were undone for it. | 1 | 1 | 0 | 1 |
| `2228823e` | The latest fixes of retention, standbys and full disks. It also found that a node panics on data of an unreleased commit. | 1 | 0 | 0 | 1 |
| `2eba33c5` | The latest fixes of time, the log and backups. Its wrong answer widens bug 1112. | 1 | 1 | 0 | 0 |
| `bac35c5d` | The last fixes of retention and memory. It was brief. | 0 | 0 | 0 | 1 |

Others attacked each group of fixes, and found these in them or beside them.

| fixes | before `576f52b0` | since |
|---|---|---|
| Deletion and the tier | 1050 to 1052, 1653 | 2250 to 2253, 3350 to 3352 |
| Scans, imports and retries | 1150, 1151 | 2450 to 2452 |
| Kafka | 1250 to 1252 | 2350 to 2352, 3250, 3251 |
| The libraries' consumers | 1350 to 1352 | 3502, 3503, 3513 to 3515, 3550 to 3554 |
| Backups and standbys | 1450 to 1452 | 2550 to 2554 |
| Security and the memory of requests | 1550 to 1552 | 2150 to 2152 |
| Time | 1650 to 1652 | 2650, 2651, 3150 to 3152 |
| A node's memory, disk and network | | 2051, 3050 |
