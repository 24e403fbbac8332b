# The timing of release 0.3.0

**The lean commit path made no other traffic slower than it was at `aee78dda`, but for two cases of the guided build.**

Three nodes and the load shared a Zen 3 VM of 32 cores. *Old* is a plain build of `aee78dda`. The builds ran in turn. The scripts are in the history, from "lab: time other traffic, old against new".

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

The batches of 500 keys led to [a change of the rule for threads](../fixed-threads.md#a-few-clients-with-large-batches). Kafka's large record batches were 4% below the old build's median. The guided build's training has no Kafka client, which may be why.
The p99 of 100 kB puts was 8 to 11 ms in the old build, and 8 to 25 in the new ones.

The guided build then ran the main job for 10 s after 33. Every run was verified.

| offered | | p50 / p99, ms | nodes; generator, µs | stolen, s |
|--:|---|--:|--:|--:|
| 130,000 | in memory | 9.1 / 12.2 | 89; 43 | 1 |
| 130,000 | in memory, `--hot-balance` | 9.4 / 13.3 | 94; 45 | 3 |
| 130,000 | in memory, `--secure` | 10.1 / 14.2 | 103; 53 | 1 |
| 40,000 | eight cores | 9.4 / **133** | 88; 49 | 0 |
| 40,000 | eight cores | 4.7 / 12.6 | 92; 42 | 0 |

**No cheap way to the generator's goal of 40 µs was found.** In a profile of the first run, the kernel had 72% of the gateways' samples, which is 29 µs, and half of the shards'.
Its two largest entries are the ends of sections with interrupts off and of task switches, and have 7% of all busy samples together. No function of Kore's own has 2%.
