# The timing of release 0.3.0

**The last build passed 116,000 updates a second in one run on a quiet host, and 98,000 on a busy one. `aee78dda` passed none of 55,000 to 65,000 on either, so its capacity was not found. Other traffic is no slower than it was, but for two cases of the guided build.**

Three nodes and the load shared a Zen 3 VM of 32 cores. *Old* is a plain build of `aee78dda`. The builds ran in turn. The scripts are in the history, from "lab: time other traffic, old against new".

## The main job

*Guided* and *plain* are builds of `884da90e`, and the *baseline* is [`850c25d`](baseline.md). The rows are in the order of the runs. Each had the usual preload, and was verified.
A script lowered a build's rate after each miss. It took the variants' rates as shares of the one rate that passed.

**The host took up to 4.7 cores, in spells.** The script went on regardless. An update's CPU rose with the theft, in both builds.

| build | offered | | measured, s | p50 / p99, ms | consumers' p99 | nodes; generator, µs | device bytes | stolen, s | |
|---|--:|---|--:|--:|--:|--:|--:|--:|---|
| guided | 122,000 | | 60 | 14.9 / 126 | 123 | 113; 56 | 4,485 | 68 | |
| old | 65,000 | | 60 | 10.8 / 40 | 46 | 228; 68 | | 56 | |
| guided | 116,000 | | 60 | 11.4 / 49 | 53 | 114; 54 | 4,492 | 56 | |
| old | 60,000 | | 60 | 8.5 / 61 | 65 | 244; 63 | | 136 | |
| guided | 110,000 | | 60 | 15.6 / 56 | 63 | 121; 58 | 4,513 | 184 | |
| old | 55,000 | | 60 | 9.4 / 49 | 50 | 266; 70 | | 114 | |
| guided | 104,000 | | 60 | 8.8 / 46 | 52 | 121; 54 | 4,505 | 108 | |
| guided | 98,000 | | 60 | 6.9 / 12.6 | 24 | 122; 47 | 4,537 | 23 | **passes** |
| plain | 98,000 | | 40 | 7.6 / 15.7 | 27 | 139; 55 | 4,531 | 30 | **passes** |
| baseline | 10,000 | | 30 | 3.6 / 360 | 271 | 1,462; 175 | | 16 | |
| guided | 185,000 | in memory | 40 | 12.8 / 32 | 43 | 85; 41 | | 1 | |
| guided | 130,000 | in memory | 10 | 8.8 / 11.8 | 25 | 86.9; 40.4 | | 0 | **passes** |
| guided | 170,000 | in memory | 40 | 164 / ∞ | 1,435 | 95; 65 | | 379 | a fifth failed |
| guided | 83,000 | `--hot-balance` | 40 | 27 / 218 | 181 | 189; 74 | 4,769 | 329 | |
| guided | 74,000 | `--secure` | 40 | 25 / 171 | 135 | 217; 85 | 4,516 | 294 | |
| guided | 40,000 | eight cores | 40 | 54 / ∞ | 184 | 113; 80 | 4,502 | 0 | a fifth failed |
| guided | 59,000 | 1 ms on each round trip and sync | 40 | 63 / 433 | 349 | 290; 80 | 4,600 | 217 | |
| guided | 78,000 | | 600 | 14.7 / 133 | 110 | 211; 69 | 4,648 | 1,876 | none failed |
| guided | 130,000 | in memory | 10 | 28 / 139 | 123 | 118; 66 | | 49 | |
| guided | 130,000 | in memory | 10 | 12.1 / 60 | 55 | 109; 55 | | 46 | |

The run on eight cores lost no time, but it lies between two that lost three cores, and an update took a quarter more CPU than in the runs below. Neighbours on the same physical cores would explain that. So would a regression, but [plain builds show none](#again-on-a-quiet-host).

**PostgreSQL 15.18 passed 14,600 a second,** just after the baseline, with 1 s stolen. That was the search of `cargo xtask compare`, with trials of 4 s. At 16,000 its commits had a p99 of 5 ms, but its relay had 74 and 125. At 32,000 it was swamped.

## Again, on a quiet host

*New* is a plain build of `a0225712`, and the others are plain too. The rows are in the order of the runs, in two sittings. Every run was verified, and no update failed.

| build | offered | | measured, s | p50 / p99, ms | consumers' p99 | nodes; generator, µs | device bytes | stolen, s | |
|---|--:|---|--:|--:|--:|--:|--:|--:|---|
| `f1bfa919` | 40,000 | eight cores | 15 | 6.4 / 19.8 | 30 | 93; 50 | 4,709 | 0 | **passes** |
| new | 40,000 | eight cores | 15 | 6.0 / 16.9 | 28 | 93; 50 | 4,541 | 0 | **passes** |
| `f1bfa919` | 40,000 | eight cores | 15 | 8.5 / 32 | 41 | 92; 52 | 4,677 | 0 | |
| new | 40,000 | eight cores | 15 | 9.6 / 40 | 49 | 91; 53 | 4,488 | 0 | |
| `f1bfa919` | 40,000 | eight cores | 15 | 10.6 / 141 | 150 | 90; 54 | 4,643 | 0 | |
| new | 40,000 | eight cores | 15 | 8.2 / 41 | 49 | 91; 52 | 4,481 | 0 | |
| new | 116,000 | | 60 | 10.4 / 16.9 | 29 | 121; 53 | 4,501 | 6 | **passes** |
| old | 65,000 | | 60 | 7.5 / 109 | 118 | 237; 61 | | 6 | |
| new | 122,000 | | 60 | 11.0 / 95 | 104 | 110; 52 | 4,507 | 1 | |
| old | 58,000 | | 60 | 5.4 / 63 | 65 | 307; 58 | | 16 | |

On eight cores the two builds are alike, and each passed one run of three. The run that failed a fifth was of the guided build and lasted 40 s, and it was not repeated in that form.
The three full runs that missed were within 20 ms in most of their seconds, and had spells of 100 to 310 ms, whose cause was not traced.

## Other traffic

These are builds of `f1bfa919`, in three rounds of 2 s for each case. The host stole at most 6 s from a build's round. Every run of transfers was verified, and no call failed.
Cells are batches or records a second. Large values, puts and Kafka's records were kept in memory.

| | old | plain | guided |
|---|--:|--:|--:|
| **Transfers:** 256 clients, 50,000 accounts | 72,105; 70,970; 64,212 | 81,724; 72,881; 86,995 | 84,968; 88,552; 101,779 |
| adds to 16 accounts | 1,714; 1,690; 1,905 | 1,881; 1,887; 2,046 | 2,037; 1,854; 3,429 |
| compare-and-set on 16 accounts | 316; 283; 307 | 381; 311; 378 | 395; 353; 423 |
| beside 95% gets | 8,402; 8,805; 9,490 | 12,064; 12,540; 13,137 | 14,257; 12,468; 13,714 |
| 8 clients, each with 256 in flight | 221,835; 214,771; 208,028 | 256,232; 223,977; 255,785 | 263,721; 250,934; 232,535 |
| two values of 100 kB | 3,737; 3,904; 3,987 | 4,111; 4,142; 4,365 | 4,103; 4,197; 4,250 |
| 500 keys, 8 clients | 1,465; 1,331; 1,549 | 1,637; 1,552; 1,542 | **1,022; 1,008; 1,106** |
| **Single puts:** 100 B, one client | 1,951; 2,072; 2,391 | 2,352; 2,279; 2,443 | 2,837; 2,993; 2,719 |
| 100 B, 256 clients | 140,765; 149,793; 162,129 | 258,591; 243,746; 243,786 | 266,273; 262,180; 284,672 |
| 100 kB, 32 clients | 9,910; 10,354; 10,398 | 10,530; 11,502; 11,471 | 11,254; 10,361; 11,846 |
| 1 MB, 8 clients | 719; 699; 736 | 763; 791; 744 | 774; 803; 757 |
| **Kafka's Java producers:** four, 100 B, in thousands | 1,845; 3,048; 3,117 | 3,244; 3,176; 3,098 | 3,228; 3,259; 3,323 |
| four, 1 kB, in thousands | 249; 614; 584 | 662; 677; 617 | 662; 643; 632 |
| the same with a `batch.size` of 256 KiB | 266; 815; 852 | 352; 809; 882 | **787; 780; 767** |
| four, 100 kB | 2,612; 1,708; 3,194 | 3,515; 7,589; 9,113 | 3,539; 6,823; 8,487 |
| one that waits for each record | 1,136; 1,111; 1,334 | 1,377; 1,377; 1,331 | 1,453; 1,368; 1,519 |
| 32 such | 10,176; 21,059; 18,834 | 19,966; 13,473; 20,621 | 13,622; 20,967; 20,524 |

[A change of the rule for threads](../fixed-threads.md#a-few-clients-with-large-batches) did not mend the batches of 500 keys. With it, the last sitting's guided build made 1,071, 773 and 860 against the old one's 1,378, 1,087 and 813.
Transfers among 50,000 accounts were then 92,846, 34,424 and 40,677 against 78,590, 55,945 and 33,886. The host stole nothing from the first pair, and 8 to 33 s from each later round.

Kafka's large record batches were 4% below the old build's median. The guided build's training has no Kafka client, which may be why.
The p99 of 100 kB puts was 8 to 11 ms in the old build, and 8 to 25 in the new ones.

The guided build of `f1bfa919` also ran the main job for 10 s after 33. Every run was verified.

| offered | | p50 / p99, ms | nodes; generator, µs | stolen, s |
|--:|---|--:|--:|--:|
| 130,000 | in memory | 9.1 / 12.2 | 89; 43 | 1 |
| 130,000 | in memory, `--hot-balance` | 9.4 / 13.3 | 94; 45 | 3 |
| 130,000 | in memory, `--secure` | 10.1 / 14.2 | 103; 53 | 1 |
| 40,000 | eight cores | 9.4 / **133** | 88; 49 | 0 |
| 40,000 | eight cores | 4.7 / 12.6 | 92; 42 | 0 |

**No cheap way to the generator's goal of 40 µs was found.** In a profile of the first run, the kernel had 72% of the gateways' samples, which is 29 µs, and half of the shards'.
Its two largest entries are the ends of sections with interrupts off and of task switches, and have 7% of all busy samples together. No function of Kore's own has 2%.
