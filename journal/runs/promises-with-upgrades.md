# The promises, with upgrades by one command

**All 21 runs on real processes passed. Four of 7,490 simulated seeds failed:** one by a rule that has since been taken out, one by a fault of the simulator's check that is not mended, and two whose causes are not known.

Somebody who wrote none of the changes ran these, and listed [promises 251 to 270](../promise-list.md). The binaries had the `quick` profile. The 32 cores had a load of 120 to 170 for the first build.

## Real processes

Each run of [the check](../../crates/testing/promises/README.md) had 150 s of faults, or 25 to 90 s where its episodes were chosen. None tolerated a rule, and none was repeated.

| code | seed | nodes | features | episodes | faults | commits | result |
|---|--:|--:|---|--:|--:|--:|---|
| `8b924e94` | 73101 | 5 | tier, certs, follow | 17 | 67 | 95,517 | passed |
| `8b924e94` | 73102 | 3 | no-ntp, follow, standby | 15 | 50 | 104,355 | passed |
| `8b924e94` | 73103 | 4 | certs, follow, standby | 12 | 52 | 45,877 | passed, with only upgrades |
| `8b924e94` | 73104 | 5 | tier, certs, follow | 15 | 136 | 65,603 | passed |
| `8b924e94` | 73105 | 3 | tier, no-ntp, certs, kip-848 | 18 | 74 | 79,775 | passed |
| `8b924e94` | 73106 | 4 | tier, kip-848 | 4 | 101 | 30,195 | passed, from older data |
| `8b924e94` | 73107 | 5 | tier, certs, standby, follow | 13 | 65 | 76,791 | passed |
| `8b924e94` | 73108 | 3 | tier, kip-848 | 19 | 65 | 115,685 | passed |
| `8b924e94` | 73109 | 4 | no-ntp, certs, kip-848, follow, standby | 20 | 85 | 103,473 | passed |
| `8b924e94` | 73110 | 5 | tier, no-ntp, certs, kip-848 | 12 | 49 | 62,795 | passed |
| `8b924e94` | 73111 | 3 | tier, no-ntp, certs, kip-848 | 16 | 55 | 74,502 | passed |
| `8b924e94` | 73112 | 4 | tier, certs, standby, follow | 17 | 63 | 96,219 | passed |
| `8b924e94` | 73115 | 4 | certs, kip-848, follow | 24 | 88 | 87,278 | passed |
| `edb6e01a` | 73121 | 4 | certs, kip-848, follow, standby | 18 | 67 | 93,773 | passed |
| `edb6e01a` | 73122 | 5 | certs, kip-848 | 20 | 82 | 92,222 | passed |
| `edb6e01a` | 73123 | 3 | follow, standby | 18 | 67 | 110,286 | passed |
| `edb6e01a` | 73124 | 4 | follow, standby | 6 | 29 | 24,057 | passed, with only `upgrade-together` |
| `edb6e01a` | 73125 | 5 | follow, standby | 7 | 28 | 27,919 | passed, with only `upgrade-together` |
| `1da62ad2` | 73131 | 5 | tier, no-ntp, kip-848, follow | 20 | 105 | 103,225 | passed |
| `1da62ad2` | 73132 | 3 | kip-848, follow, standby | 17 | 64 | 108,602 | passed |
| `1da62ad2` | 73133 | 4 | certs, follow, standby | 17 | 60 | 74,701 | passed, with only upgrades |

- **Two episodes are new.** They run `kore cluster upgrade`, mostly while a node is killed, paused, cut off or loses power. The next release is a copy with a higher stamp, so no format changes. They allow a pause of 30 s, and so do not judge its length.
- **Older data.** In seed 73106, a build from before the new rows, checkpoints and segments ran a storm. All nodes were killed under load, and the new build went on from their directories. That episode was not kept. The 64 tests of `stored_data` passed on `8b924e94` too.
- **Not covered here:** relays, rotation and the libraries. The list says what checks those.

## The simulator

The modes were `--mixed`, `--relays`, `--transactions`, `--recovery`, `--timers`, `--backups` and plain. Each began 10,000 seeds after the one before.

| code | first seed | seeds in each mode | failed |
|---|--:|--:|---|
| `8b924e94` | 7300000 | 200 | none |
| `8b924e94` | 7400000 | 450 | 7410080, 7460104 |
| `edb6e01a` | 7500000 | 120 | none |
| `1da62ad2` | 7600000 | 300 | 7610050, 7610240 |

- **7460104, plain.** All three replicas ran, and their groups waited for ever, because a disk "may have a twin" in a reduced membership. That rule left with [planned reboots](../planned-reboots.md), and the seed passes on `edb6e01a`.
- **7410080, `--relays`.** After a recovery, a reader of the new epoch got an event that its feed had read from a store of epoch 0. The event was right: the new leader had the same one at that offset.
  The feed's replica had [adopted the epoch](../../crates/core/node/src/shard/shared_events.rs), and was confirmed in it. It then applied the last entries before the gap, which the new leader had committed. That names its store's epoch 0 again, until it applies the next entry.
  The check takes that name for the event's history. The server confirms a feed only once the replica's own term is of the epoch, so no old leader can add to its log. That part is argued.
  A check as strict would accept such an event only if a leader of the reader's epoch has the same.
- **7610240, `--relays`.** It has the same message, between two later epochs, just after a replica installed a snapshot. Its event was right too: the new epoch's leader had the same one at that offset.
- **7610050, `--relays`.** A group has one replica, whose node gets an old disk and is trusted. The group never serves again: the replica has an empty log beside a state at entry 582, is incomplete, and waits on probation for itself.
  The old disk's replica was discarded as it started, and the status says that the majority is lost. So Kore may be rightly waiting for `recover`, which this run's operator does not give. That is argued.

All have been settled since. The check of epochs now accepts such an event if the feed's store has borne the reader's epoch, and that epoch's leader has the same event. 7410080, 7610240 and 7717216 pass with no change to Kore.
With a feed that waits for no confirmation planted, the old check and the new one fail the same 30 of 271 seeds of `--relays --recovery`, from 8300000.
A first version asked only the leader. It caught that bug in 1 seed of 600, since a stale feed's events are mostly right.
Neither the old check nor that version caught `ring-of-any-epoch` in 1,200 seeds. A unit test catches it.
In 7610050, trust does not cover a replica that came with a move and has no log. Its status asks for `recover`, the simulated operator now runs that, and the seed passes.

## By reading

- **Rows, locks and commands.** No fault was found. The new form of a row exists only in memory, and no entry's result depends on its size. A row counts about a byte more, before rounding, towards a table's size. The only new `unsafe` is the call of `mi_malloc`, and a test checks its alignment.
- **Ties of clocks.** The story `a_stop_that_only_a_log_remembers_is_taken_over_by_its_node` waits one round more in its set-up, and asserts the same. The model lost an excuse, so it is stricter. The wait to hear all neighbours counts from the process's start, so a node that hears nobody for half a second copies the first time that it then hears.
- **A late record in a topic that was made again.** No fault was found.
- **A snapshot from before the epoch.** The first fix of that covered only a snapshot of the gap's own term. If the trusted disk had a new term's first entry and had not applied it, a diverged replica still dropped all its shared events. A story showed that. It has been fixed since. To compare epochs instead of terms would not have been sound, because an epoch can begin twice.
