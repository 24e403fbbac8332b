# The promises of 0.2.0

**No run lost, doubled or tore a batch, but where it did so on purpose. Eleven of the twelve seeds on `b2599288` passed. In the twelfth, a Kafka transaction's records came behind
events that were sent after its commit had succeeded. That fault is open.**

This repeats [the last check](promises-with-a-standby.md). The checker wrote none of Kore, and its program shares no code with Kore's tests. It records what clients send and get back while real nodes fail,
and holds each answer to a final replay from every replica. No rule was tolerated. "Held" means only that nothing was found.

The machine's load was up to 250 on 32 cores, so a run commits at most about 1,000 batches a second, and says nothing of speed. The runs use no secured cluster, no S3 and none of Kore's libraries.

## What the check now does

**Balance.** Bursts of ten payments go to one node. Each makes an escrow add to a balance near its floor, has events on up to three partitions, and mostly has its home elsewhere. One balance has a change stream, and one has none.
Copies race, and half of the answered payments are at once sent again, inspected or cancelled. A replay of either partition that has every add must never pass the floor.
Each get must be the sum of all adds seen before it and of some concurrent ones. With no change stream and over 14 concurrent adds, it need only lie between their extremes.
In run 6108 a debugger counted 94 relayed batches on one node, so the load does move homes.

**Standby.** Tables are made and dropped during the promotion. The standby must have each acknowledged change, and the first cluster may acknowledge none that begins after the promotion.

## Every run

"Kafka" means transactions and KIP-848. The seconds are those of faults. The last check explains the other words.

| code | seed | nodes | partitions / groups | what | seconds | episodes | faults | calls | commits | result |
|---|--:|--:|---|---|--:|--:|--:|--:|--:|---|
| `2addde11` | 6105 | 5 | 8 / 8 | balance, chosen episodes | 60 |  |  |  |  | the check did not compile |
| `2addde11` | 6102 | 5 | 8 / 8 | after `recover` | 90 | 10 | 40 | 149,597 | 21,363 | passed |
| `2addde11` | 6101 | 4 | 12 / 5 | heavy, after `trust-disk` | 90 | 11 | 46 | 208,837 | 44,962 | passed |
| `2addde11` | 6103 | 3 | 8 / 3 | heavy, follow, standby, Kafka | 120 | 13 | 49 | 182,869 | 55,328 | failed by the check's own rule |
| `2addde11` | 6104 | 4 | 8 / 8 | tier, Kafka | 150 | 15 | 39 | 293,895 | 48,727 | passed |
| `2addde11` | 6105 | 5 | 8 / 8 | balance, chosen episodes | 60 | 11 | 52 | 121,303 | 23,449 | passed |
| `2addde11` | 6107 | 4 | 8 / 8 | balance, follow, standby, chosen episodes | 90 | 12 | 80 | 169,554 | 27,950 | passed |
| `2addde11` | 6103 | 3 | 8 / 3 | heavy, follow, standby, Kafka | 120 | 14 | 48 | 238,503 | 68,070 | passed |
| `2addde11` | 6106 | 3 | 12 / 5 | balance, heavy | 200 | 25 | 89 | 509,530 | 161,614 | passed |
| `2addde11` | 6108 | 5 | 8 / 8 | balance, no faults | 30 | 0 | 0 | 73,520 | 15,824 | passed |
| `2addde11` | 6109 | 3 | 8 / 8 | balance, chosen episodes | 15 | 3 | 5 | 29,254 | 7,402 | passed, and caught all 69 planted violations |
| `2addde11` | 6111 | 5 | 8 / 8 | balance, ordered, after `trust-disk` | 200 | 28 | 141 | 574,425 | 115,397 | passed |
| `2addde11` | 6110 | 4 | 8 / 8 | balance, tier, follow, standby, Kafka | 240 | 25 | 98 | 662,486 | 128,820 | passed |
| `d39d6a54` | 6113 | 10 | 24 / 12 | balance, Kafka | 120 | 17 | 143 | 624,110 | 81,841 | passed |
| `d39d6a54` | 6112 | 3 | 8 / 8 | balance, heavy, follow, standby, Kafka | 120 | 18 | 102 | 509,990 | 146,294 | passed |
| `b2599288` | 6207 | 5 | 8 / 8 | after `recover` | 100 | 11 | 47 | 187,811 | 28,651 | passed |
| `b2599288` | 6210 | 5 | 8 / 3 | balance, heavy, follow, Kafka | 100 | 8 | 19 | 173,158 | 48,359 | passed |
| `b2599288` | 6204 | 5 | 12 / 5 | balance, after `trust-disk` | 100 | 11 | 60 | 211,796 | 32,019 | passed |
| `b2599288` | 6201 | 5 | 12 / 5 | balance, heavy, follow, standby, Kafka | 120 | 11 | 73 | 258,043 | 61,834 | passed |
| `b2599288` | 6211 | 10 | 24 / 12 | balance, Kafka | 100 | 13 | 72 | 314,857 | 43,556 | passed |
| `b2599288` | 6205 | 3 | 8 / 8 | balance, heavy, ordered, Kafka | 120 | 14 | 45 | 238,099 | 75,529 | passed |
| `b2599288` | 6208 | 3 | 8 / 3 | balance, heavy, tier, Kafka | 120 | 13 | 51 | 278,581 | 84,785 | passed |
| `b2599288` | 6202 | 3 | 8 / 8 | balance, tier, Kafka | 120 | 13 | 37 | 321,947 | 79,024 | passed |
| `b2599288` | 6212 | 4 | 8 / 8 | balance, after `trust-disk` | 100 | 16 | 65 | 338,743 | 65,274 | passed |
| `b2599288` | 6206 | 4 | 8 / 3 | balance, after `recover` | 100 | 19 | 66 | 353,143 | 75,350 | passed |
| `b2599288` | 6209 | 4 | 8 / 8 | balance, follow, standby, Kafka | 120 | 19 | 83 | 349,299 | 67,722 | **failed: a transaction was out of order** |
| `b2599288` | 6203 | 4 | 8 / 8 |  | 120 | 16 | 80 | 338,541 | 77,605 | passed |
| `b2599288` | 6213 | 5 | 8 / 3 | balance, heavy, ordered, Kafka, chosen episodes | 20 | 7 | 9 | 115,327 | 27,058 | passed, and caught all 69 planted violations |

Only `b2599288` was a release build, and no later commit was checked. Its runs are short, so each plays only some of the episodes. No planted violation tests the standby's new rules.

## What failed

**Run 6209 found a transaction that was acknowledged before it had offsets.** Its EndTxn was sent at 25.5 s, the network was split at 25.8 s, and the producer was told of success at 27.7 s.
Its three records got their offsets at 31.3 s, behind batches and records that were sent after 30 s. [The guarantees](../../docs/guarantees.md#streams) put an acknowledged event ahead of any sent later.
Each record was there once, and requests for the end offset waited, as they must.

The cause was found by reading. A retried EndTxn is answered from a get of the transactional ID's row. A batch keeps its keys locked until its events have offsets, but a get passes that lock.
That code is as it was at the last check, and the standby had no part in it.

**Run 6103 failed by a rule that was out of date.** The check took any refusal of a new table for a wrong one. A fenced cluster now refuses those, as [the manual](../../docs/second-site.md#a-planned-switch) says, and all 22 violations were that refusal.
The rule now allows only that one, and only once a promotion has been asked for. The two rules for the standby above came with it. Nobody else has checked that change yet.

## The reproductions

27 scripts each repeat a fault that was once found in use, on real processes. At `b2599288`, 26 passed at the first try. One could not start, because it hides the directory in which the checker had put the binary. It passed with the same binary in another.

## The first 107 promises

These have the numbers of [the first check](check-of-promises.md). *Runs* are those of the last code above, and *scripts* are the reproductions. *Own tests* are this repository's, which the checker did not run.
"As narrowed" means within [what is not promised](../../docs/guarantees.md#what-is-not-promised): above all, a reboot beside a dead machine or a lost disk needs an operator, whom the check plays.

| | promise | verdict | checked by |
|--:|---|---|---|
| 1 | An acknowledged write is never lost while a majority survives. | held | runs |
| 2 | A reader sees all of a batch or none. | held | runs |
| 3 | Offsets only increase, with no gaps or reordering, and replays are identical. | **broken** by a retried EndTxn; otherwise held | runs |
| 4 | Reads and compare-and-set are linearizable for each key. | held | runs |
| 5 | No writes without a majority, and a retried ID applies once. | held | runs |
| 6 | A kill, pause, cut or restart never costs a right answer. | **broken** by a retried EndTxn; otherwise held | runs |
| 7 | An old or empty disk catches up before it votes or answers. | held | runs; scripts |
| 8 | What was confirmed as saved is never lost. | held | runs |
| 9 | Acknowledged writes survive a power cut of all nodes. | held | runs |
| 10 | Whatever was read or delivered is durable. | held | runs |
| 11 | A replica that has forgotten cannot undo history. | held | runs; scripts |
| 12 | Damage is never served, and nothing is invented. | held | runs |
| 13 | Damage on a minority is repaired with no operator. | held | runs |
| 14 | Replicas that are damaged in different places repair each other. | held | runs (events only) |
| 15 | After `trust-disk` or `recover`, every partition serves, replicas agree and later writes are kept. | held; **broken** by known issues 477 and 500 | runs |
| 16 | `trust-disk` on sound disks loses nothing, and `recover` the least possible. | held | runs (`trust-disk` only) |
| 17 | No status without its event, and no event without its status. | held | runs |
| 18 | Nothing of an aborted batch is ever visible. | held | runs |
| 19 | A failed condition voids the whole batch. | held | runs |
| 20 | Batches and reads are strictly serializable. | held | runs |
| 21 | Once one part of a batch is seen, later gets see the rest. | held | runs |
| 22 | An event's reader finds the batch's writes, and the other way round. | held | runs |
| 23 | Batches on one key have that key's order in a stream. | held | runs |
| 24 | An invalid request changes nothing, and one within the limits is accepted. | held | runs (no limit is tried) |
| 25 | Offsets start at 0, and each page begins where the last ended. | held | runs |
| 26 | An offset holds one event and one timestamp, everywhere. | held | runs |
| 27 | An acknowledged event comes ahead of any sent later. | **broken** by a retried EndTxn; otherwise held | runs |
| 28 | The end offset is linearizable. | held | runs |
| 29 | Folding the events gives the table. | held | runs |
| 30 | Replicas keep what retention asks for, and a dropped offset is an error. | held | runs (by age only); scripts |
| 31 | A tail resumes at exactly the next offset. | held | runs (not its speed) |
| 32 | A read from a time gives the first event at or after it. | held | runs |
| 33 | Keys and events are placed as documented. | held | runs |
| 34 | Gets and conditions are linearizable whatever the clocks say. | held | runs |
| 35 | A version has one successor. | held | runs |
| 36 | A failed condition reports what was really there. | held | runs |
| 37 | A key's versions only rise. | held | runs |
| 38 | A counter is the sum of its adds, and keeps its bounds. | held | runs |
| 39 | A key lives for at least its TTL. | held | runs (with 1.1 s of slack) |
| 40 | A key goes soon after its TTL. | held | runs (batches only, with 1.1 s of slack) |
| 41 | Wrong wall clocks expire nothing and stop no write. | held | runs |
| 42 | After all machines reboot, keys and IDs last no less than they should. | held | runs (short stops, trusted clocks) |
| 43 | A partition with no majority commits nothing. | held | runs |
| 44 | A call returns by its deadline. | held | runs (with 6 s of slack) |
| 45 | A request ID applies at most once, by any route. | held | runs |
| 46 | Every retry gets the first final outcome. | held | runs; scripts |
| 47 | "Aborted" is final, and "not attempted" is certain. | held | runs |
| 48 | An ID is remembered for its window or its time to keep. | held | runs |
| 49 | One ID cannot serve two batches. | held | runs |
| 50 | `inspect` is linearizable, and a batch or its `cancel` wins. | held | runs; scripts |
| 51 | Over gRPC, only a committed batch has the status OK. | held | runs |
| 52 | A change stream has each change once, in order. | held | runs |
| 53 | A change stream's end covers every acknowledged batch. | held | runs |
| 54 | A timer fires once and not early, or is cancelled. | held | runs |
| 55 | A scan gives each lasting key exactly once. | held | runs (live scans); scripts |
| 56 | An export is complete, and an import can be run again. | held in a few cases | scripts; otherwise own tests: `scans.rs` |
| 57 | A committed offset survives, and no member moves it back. | held | runs |
| 58 | A group's members miss no event. | held | runs |
| 59 | A partition has one owner in a generation. | held | runs |
| 60 | An offset commits with the rest of its batch. | held | runs |
| 61 | Each event has its effects or its dead letter, once. | not checked here | only own tests: `dead_letters.rs` |
| 62 | A group's lag comes to zero, and dead members are replaced. | held | runs (lag only) |
| 63 | A group with members cannot be reset or deleted. | not checked here | only own tests: `groups.rs` |
| 64 | What a Kafka producer has had acknowledged is committed. | held | runs |
| 65 | An idempotent producer's records are appended once, in order. | held | runs |
| 66 | Kafka's and native consumers see the same events. | held | runs (franz-go only) |
| 67 | Kafka's latest, earliest and timed offsets are exact. | held | runs; scripts |
| 68 | Kafka's groups keep 57, 58 and 62. | held | runs; scripts |
| 69 | DeleteRecords is durable, and topic settings are honoured or refused. | held | runs (DeleteRecords only) |
| 70 | A compacted topic gives each key its latest value. | held | runs |
| 71 | Kafka's clients work with their default settings. | held in a few cases | scripts; otherwise own tests: `cargo xtask conformance` |
| 72 | HTTP's status tells the truth, and an `Idempotency-Key` applies once. | held | runs (status and retries) |
| 73 | An HTTP page or tail has no gaps. | held | runs |
| 74 | The command's exit codes tell the truth. | not checked here | only own tests: `commands.rs` |
| 75 | The five libraries keep every required rule. | not checked here | only own tests: the conformance suite |
| 76 | Nothing reads or writes a name after its drop. | held | runs; scripts |
| 77 | An acknowledged change to the map stays, and applies once. | held | runs |
| 78 | A crashed coordinator or client leaves nothing stuck. | held | runs |
| 79 | A follower catches up in one pass under load, and every replica does once faults end. | held | runs (at about 1,000 batches a second, and not that it takes one pass) |
| 80 | Failover under a hot key is quick, and does not feed on retries. | held | runs (not its speed) |
| 81 | A partition with a healthy majority serves, whatever else is down. | held, as narrowed | runs; scripts |
| 82 | When an accident ends, so does the outage. | held, as narrowed | runs |
| 83 | A node that restarts while another is down serves again. | held, as narrowed | runs |
| 84 | Late volumes retire no needed member, and real disks are taken back. | held | runs; scripts |
| 85 | Of two live copies of a node, only one takes part. | held | runs (clones only) |
| 86 | A full disk stops no node and no majority with room. | held; **broken** by known issue 478 | runs; scripts |
| 87 | Overload is refused, and no batch starves. | held | runs (a flood) |
| 88 | No client takes a node past its memory limit. | held | runs (no hostile client); scripts |
| 89 | No input, fault or disk makes a node panic. | held | runs (faults only) |
| 90 | A slow node gives up its leaders. | not checked here | only own tests: those of slow nodes |
| 91 | Nodes can be added, drained and removed under load. | held | runs |
| 92 | A dead node's replicas are rebuilt, and a removed node cannot return. | held | runs (removal only) |
| 93 | On SIGTERM a node transfers its leaders and exits with 0. | held | runs (exit code only) |
| 94 | The status tells the truth, and gives no harmful advice. | held | runs; scripts |
| 95 | A rolling upgrade or a rollback loses nothing. | withdrawn | An upgrade [stops all nodes](../upgrades-stop-all-nodes.md). |
| 96 | Kore works at Tollgate's size. | not checked here | Nothing here. [Performance](../../docs/performance.md) has what was measured. |
| 97 | A backup is the cluster at one instant. | held | runs |
| 98 | A restore keeps the promises, and gives out no version again. | held | runs; scripts |
| 99 | A bad backup is refused, and the cluster serves during a backup. | held | runs (no damaged backup); scripts |
| 100 | A secured node needs TLS and a token on every port. | held in a few cases | scripts; otherwise own tests: `security/` |
| 101 | Nobody gets more than their rights. | not checked here | only own tests: `security/` |
| 102 | Request IDs and producer IDs are private to their user. | not checked here | only own tests: `security/` |
| 103 | A revoked right or token stops working. | not checked here | only own tests: `security/` |
| 104 | Quotas hold across a node's ports. | not checked here | only own tests: `security/` |
| 105 | The audit log is complete, and certificates reload. | not checked here | only own tests: `security/` |
| 106 | No web page can use the HTTP API from another origin. | not checked here | only own tests: those of HTTP and the console |
| 107 | The documents' commands run as shown, and the tests pass. | not checked here | only own tests: `docs.rs` |

## The later promises

| promise | verdict | checked by |
|---|---|---|
| A batch that is answered before its Complete keeps its offsets, and every retry gets them. | held | runs (balance) |
| A replay of a partition that has every add to a counter passes no escrow bound. | held | runs (balance; floors only) |
| A batch whose home a node has moved applies once, and the change stream has every sum in order. | held | runs (balance) |
| A late copy of a moved batch cannot outlive its chosen ID. | not checked here | only own tests: `a_late_copy_is_too_old_even_if_its_home_is_moved` |
| Partitions that share a Raft group keep their own offsets, trims, scans and changes. | held | runs (shared groups) |
| Kills beside a lost disk need no operator. | held | runs |
| No event is skipped or repeated when load moves a leader or a reader. | not checked here | only own tests. Tails in the runs follow failovers, but nothing shows that load moved one. |
| A Kafka transaction commits whole, shows nothing while open or aborted, and never commits for a replaced producer. | held | runs (Kafka; records only) |
| A transaction's offsets commit with it, and its limits hold. | not checked here | only own tests |
| An idempotent producer's records stay once and in order when a follower sends it to the new leader. | held | runs (heavy; they do not count such redirects) |
| Staged records cause no refusal of a native batch, a transactional producer is told of a gap, and `__consumer_offsets` copies the groups' offsets. | not checked here | only own tests, and one script for that topic |
| Members of a KIP-848 group miss no event. | held | runs (Kafka) |
| A large record batch commits whole, once and in order, with each codec. | held | runs (heavy) |
| No key is split between Kafka's producers and native batches. | held in one case | scripts; otherwise own tests |
| No event is deleted before the tier has it, the tier serves no wrong bytes, and writes go on while it is away. | held | runs (tier; a directory as the store) |
| A copy of a running cluster deletes none of its objects. | not checked here | only own tests: `a_copy_of_a_running_cluster_deletes_none_of_its_objects` |
| Compression is invisible, and a power cut brings back no old row from a reused file. | held | runs (heavy; no forged frame) |
| A batch for a full stream does nothing, and the retry of a committed one gets its receipt. | held | runs (heavy) |
| A merged or reversed scan gives each row once and in order. | held | runs (heavy; live scans) |
| A scan, a count or an export is of one instant. | held in one case | scripts; otherwise own tests |
| A cancel never denies a batch that committed and was forgotten. | held in one case | scripts; otherwise own tests |
| Data and backups are private to their owner, and a restored secured cluster needs a token. | held in two cases | scripts; otherwise own tests |
| A restore point is one instant, also in another number of groups, and an export has its rows. | held | runs (follow, heavy) |
| A promoted standby has every acknowledged batch, and the fenced cluster commits nothing more, even after a power cut. | held | runs (standby) |
| It also has every acknowledged change of a table, a stream or a user. | held for tables | runs (standby; a few changes in each); otherwise own tests |
| After a restart, a cluster whose standby was not promoted goes on once `follow` has read the store. | held | runs (standby) |
| Until then it takes no write, so a lost site that returns cannot diverge. | not checked here | only own tests: `a_lost_site_that_returns_without_its_follower_takes_no_write` |
| A killed standby goes on from its files. | not checked here | only own tests: `a_standby_that_was_killed_reads_no_base_again_unless_its_files_lack_events` |
| A restart of all nodes leaves no gap in a continuous backup. | not checked here | only own tests: `a_continuous_backup_has_no_gap_after_all_nodes_restart_from_later_checkpoints` |
| A cancelled promotion lifts the fence, and pruning keeps every point within `--keep`. | not checked here | only own tests |
| Who may only read a backup pauses writes for at most 1% of the time. | not checked here | only own tests: `a_reader_that_keeps_asking_for_pauses_gets_a_hundredth_of_the_time` |
| What earlier releases stored opens whole. | not checked here | only own tests: `crates/testing/stored` |
| The libraries pace repeats, and a trace never changes an outcome. | not checked here | only own tests |
| One task's calls keep their order when many threads share a Rust client. | not checked | **nothing** that was written for it |
| Each package gives a working command or library. | not checked here | only own tests: CI's stage `dist` |
| The Debian package never starts or restarts a node, and stops it on removal. | not checked | **nothing** has run it under systemd |
| The figures for throughput, latency and failover. | not checked here | only the benchmarks in [performance](../../docs/performance.md) |
