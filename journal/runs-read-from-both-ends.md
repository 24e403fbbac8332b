# Runs of deltas that are read from both ends

**Events that zstd does not shrink share one header for each 32 KiB. Each record batch in such a run depends only on a template, which the run has at both ends. So damage still costs only the record batches that it touches.**

## The problem

An event of the main job has 314 bytes of key and value, and took 345 on each replica. Most partitions commit one event at a time, and each such event had Kafka's header of 61 bytes.
These bytes stay on the disk, so they count towards [the limit that stalls it](runs/what-the-disk-bears.md).

[Deltas across record batches](bytes-on-disk.md#events) had been built, and turned down: one flipped bit cost about 45 events. Replicas that are damaged in the same run could then no longer repair each other.

## Options

| option | bytes for an event | verdict |
|---|--:|---|
| Deltas within each record batch. | 345 | What stood. |
| A chain of deltas across 16 KiB. | 295, by the example `event_costs` | Damage costs the run. |
| A short header for each record batch. | about 320, by our sums | Not built. The salt, the index, recovery and salvage would each need a second form. |
| A chain that can be undone backwards, from a last state. | | Not built. A record's length is itself a delta, so each record would need two more bytes. |
| Parity in each run. | | Not built. It mends a flipped bit, but a bad page would still cost whole runs. |
| A template at both ends. | **298** | Chosen. |

The first and last rows are from [real nodes](runs/every-byte-of-an-update.md).

## The design

A run is still one packed record batch with one checksum. So the index, recovery and the scrub are unchanged, and only salvage looks inside.

Salvage already knows where the damaged part of an extent begins and ends, in bytes and in offsets. It reads forwards from the start with the first template. It reads backwards from the end with the second, by the size that
follows each record batch. Each stops at the first that fails its own checksum. Damage to a header or to one template thus costs no event, though the segment is still replaced.

**An inner checksum is masked with the salt and with its first offset.** A damaged size may point into a value, where a producer can have put a record batch. And a run that the device wrote to the wrong place has no header
left to say whose offsets it has. A mutant removes each part of the mask.

## What it costs

- A run has 214 bytes of header and templates. So a write of under about five lone events stays plain, and one record batch of a few events gains less than it did.
- A read of one event unpacks up to 32 KiB. Compressed events already take 64.
- **Two kinds of double damage cost more than they did:** a whole run, in place of one record batch. One is damage to the run and to the index, which is rebuilt only from whole runs. An open segment whose last index entries
  were lost in a power cut is the same case. The other is damage to the headers of both the segment and the extent's first run, which leaves no salt.
- The nodes' CPU for an update did not differ beyond the noise: 121, 119 and 112 µs before, and 119, 120 and 109 after.

## A test that changed

`damage_to_random_values_costs_one_record_batch_and_is_never_served` damaged the middle of its file, and expected to lose 20 events. A run now ends there, so it lost none. It now damages the middle of a value, and expects the same 20.
A new test damages every fifth byte, and sectors and pages throughout.

The simulator's usual workloads never stored deltas in 40 seeds, since their events compress. So a script damages all three replicas in one run, after a power cut. Its first draft cut the power before the run's index entries were synced, and lost events.
Recovery ends an open segment at the first damage after its last index entry, as it did before. So damage to the last synced events of every replica, together with a power cut of all, is not repaired.

## A second reading

It found no lost or wrong event. The changed test is as strict as it was, and the three mutants of the mask and the salt are caught.

The usual seeds store no deltas for a second reason: their extents of 512 bytes cannot pay for two templates. `cargo xtask sim --deltas` now has random events and extents of 4 KiB. It is not among the mixed features, so no other seed changed.
The fault suite's events were not relied on to be packed either. So most runs used a build that packs every run as deltas, whatever that saves.

| build | what ran, with seeds from 8,300,000 | result |
|---|---|---|
| as it is | 750 seeds with `--deltas`: alone, and with a recovery, the tier, or compaction, bundles and transactions | All passed. |
| always deltas | 1,790 seeds: usual, mixed, and with compaction, the tier, a recovery, backups, a standby, bundles or moves | All passed. |
| always deltas | two minutes of the fault suite: flipped bits, bad sectors, short and deleted files, old and empty disks, and kills of all | No violation in 222,066 deliveries. |
| always deltas | two backups under faults, and 45 s of compaction under faults | Both passed. |

Kafka's clients were not part of these runs. A fetch gets its record batches from the same read of the store.
