# An idle node with thousands of streams

**Decision. Retention, compaction and the purges visit the streams that have changed, and a bounded number of the others in turn. A leader compares its tables and streams with
the map only when either has changed.**

## The problem

Three nodes had 5,000 streams, a tenth of them compacted, each with an event on 16 of its 512 partitions. With no client, a node took 22% of a core, against 3.3% with no stream:
retention 7.6, the shards 4.6, the purges 4.1 and compaction 1.6. Each pass visited every log, and built a new table of all retentions.

## The options

| option | verdict |
|---|---|
| Pause in proportion to a pass's cost | Used for the disk gauge and one legacy search. For retention it would delay a busy stream's limit in bytes by ten seconds or more, which is gigabytes. |
| A timer for each log's next expiry | Not built. Holds, tier objects, tombstones and peers' reports each have a deadline, and one that is forgotten keeps data for ever. |
| Changed streams at once, and the others in turn | Chosen. A forgotten cause costs only a delay. |

A stream has changed if its size has, if a peer has spoken of it, or if the map is new. So a shorter retention still acts at once. An event of a quiet stream is deleted up to one round of
turns late: a second for each 1,000 logs.

## What it gains

The same cluster, on a busy machine, with one run of each. The figures are percent of a core for each node.

| | no stream | just after the writes | settled |
|---|--:|--:|--:|
| before | 3.3 | 22.2 | not measured |
| after | 3.5 | 6.1 | 4.6 |

*Settled* is two minutes that begin 160 s after the writes, once the checkpoints have made all 80,000 files. Until then the disk gauge keeps its usual pace. Windows of 15 s had shown up to 7.7,
because one reading of that many files takes half a second.
