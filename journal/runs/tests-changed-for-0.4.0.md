# A second reading of the tests that changed for 0.4.0

**Most changed tests are as strict as before, or stricter, but sixteen are looser, and one of those hides a fault that Kore has.** A first base that never ends while streams are dropped no longer fails the check of promises. No test or mutant was removed, and no failed seed was taken off the list. All of this is from a model's reading of the changes from `42b4994d` to `4b642322`. The model wrote none of them, and built and ran nothing.

## Looser tests, worst first

| test | what changed | may a fault hide? | the smallest change to be as strict |
|---|---|---|---|
| promises: `follow-fails` | A first base had 120 s while streams came and went. After 30 s the load now stops creating and dropping them. | **Yes, and one does.** A drop makes a base begin again from nothing. An independent test dropped a stream every 5 s, and had no restorable cut after 80 s. | Fix that, and remove `keepsNames`. Until then, count its use as a violation, and add a known issue with a test that is expected to fail. |
| promises: `quota-ignored`, with a tier | The count starts again after any append that takes over about 100 ms. | Yes. It needs 320 quick appends in a row, over 32 s, under faults. So it can hardly fail. | Subtract the bytes that have left the disk, or hold the probe's stream back from the tier. |
| simulator: `--promotions`, a late decision | A decision whose write is late must include only the points from before the request. The old check was wrong, since it required points from after the decision. | Yes. A short listing may hide a point from between the request and the decision. Up to 30% of writes are late. | Note `newest_reported` at each `try_to_decide`, and hold a late decision to the value at the try that wrote it. |
| simulator: `--promotions`, the store | A quarter of the seeds now use a directory, which has no short listings. | Little in a sweep. But the failed seeds 77005237, 77019797 and 77014925 are among them, so they no longer meet the store that they failed on. | Choose the directory by a flag, and leave each seed its store. |
| `a_node_that_does_not_know_the_time_leaves_the_lead_to_one_that_does` | It failed once its tie ended by itself. Its node now reboots, where it had fallen into doubt while it led. | Yes. The power cut moves the lead, so no test shows that a leader in doubt gives it up. | Keep the old story as a second case, and drop the heartbeats to that node after its jump. |
| Kafka: Streams after a clean stop | One of four stops must restore nothing. It was the only one. | Yes. Produce may report a wrong offset in three stops of four. | Repeat only if the application's log shows a lost session or an aborted transaction. |
| Kafka: Connect, and the group tool | They wait for a periodic save before they stop. Connect saves every second, not every minute. | Yes. A commit that is lost as a member leaves now goes unseen. | Keep the default, and let no node be killed during that stop. For the tool, send more records just before the consumer leaves. |
| libraries: pauses | The limit is divided by the share of time that the driver's most starved thread did not wait for a core. | Yes. On a busy machine, 1 s can become 5 s. The share is of the driver's whole life, and a library that spins raises its own. | Subtract only the wait for a core within the pause, or keep the old limit unless the machine was overloaded. |
| `a_replica_whose_log_has_run_out_of_room_still_votes` | It begins again, up to five times, if the reserve's last part was spent. | Yes. It assumes an election, so a log that spends that part on deletes passes if it does not always. | Begin again only if a term has risen. |
| promises: the HTTP probes | All send `Idempotency-Keep`. | Yes. Kore now refuses some new batches without it, and no load under faults would see it refuse too many. | Have one probe leave it out, with the present as its first send, and forbid a 400. |
| Kafka: native calls | They have 60 s, not 5 s. | A slow failover. The libraries' suite still times that. | Keep 5 s for calls that follow no kill. |
| simulator: `come_to_rest` | For 60 s after any step of a cut, any chunk of any transfer prolongs the wait. The old check was wrong for a pinned file. | A transfer that starts over for up to 65 s, where 30 s was the limit. | Prolong it only while `restarted` does not rise, and only until the cut is released. |
| `security::detours`: `open` | A failed claim is repeated if the try took 3 s. | A node that sometimes stalls a detour for that long. | Allow two or three repeats, not a minute's worth. |
| promises: the shim | It removes `O_DIRECT`. That makes power cuts stricter. | A misaligned direct write, which the other suites would still meet. | Check the alignment in `pwrite64`. |
| `a_replay_with_a_later_date_keeps_only_its_own_id_…` | It compares the count of bytes with the loaded copy's, and no longer with a constant. | Bytes that both copies count for a row that has moved. | Compare with the sum for the four rows too. |
| the independent test of a replacement during a removal | Its copy slows the removal, and requires that it still waits when `replace` runs. The original still reports a fault. | Perhaps. In the one run that was traced, the removal ended first, and the empty machine joined as a new node. So `remove` exits with 0 while that address holds replicas. | Keep the original as a second case. Have `remove` say that the address has joined again. |

## Promises that shrank

In place of a fix:

- **Imports.** "It can be run again" became known issue 9612, by which a second run fires timers again. Its entry names a fix that is left to try. The same holds for 9014, which is new and loses data.
- **Transactions need no setting.** aiokafka and kafka-python 2 now need one, since they cannot name a member. librdkafka needs one against a hang, which it has on Kafka too. The tests pass only with those settings.
- **Erasure.** A deleted value stays in a scan's snapshot for up to four hours. Only the manual changed, which is sound, since that is what a snapshot is for.

Beside a fix, as its cost:

- **A chosen ID can be too old within its time,** after the time is set back. The API's page says so, but the guarantees still say that every retry gets the first outcome, and except only IDs that an operator has given up.
- A timer may fire later behind many that are due together.
- A new batch without `Idempotency-Keep` can get 400.
- KafkaJS with its own client ID needs `--kafka-js-clients`. Only a "recent" franz-go is safe from a doubled request.
- A user that is created again can learn its namesake's outcomes, and a revoked token may still get two metrics from a node with no quorum.
- A standby's directory must not be on NFS with `nocto`. FUSE with cached listings has the same hazard, and the manual does not name it.

The assumptions about snapshots, pauses, promotions and old disks ask less than they did.

## The rest

- **Stricter, since they could pass with nothing checked:** the libraries' cut links, a client's detour, silent detours, a stalled sender, a returning site's timer, and tokens in the audit log. The first two and the stalled sender need only one try in time, but had a minute.
- **Stricter, since they had required or allowed a wrong answer:** late retries, `recover --yes`, a commit after a refused record, a deleted group's row, a new replica of a stream that was once compacted, `ApiVersions`, and known issues 3003 and 2314.
- **Stricter rigs:** power cuts, site leases, the fuzzers, handlers that overwrite their records, slewing clocks, and the promises' rules for dropped names and failed backups.
- **As strict, with a new wait or premise:** the libraries' updates, snapshot scans, `a_backlog_that_counted_…`, and the read of Streams' changelog. So is the relays' `leader_has`: a lost event's offset is used again, so it has a rival once the leader is past it.
- **As strict, following the product:** `--no-other-promoted`, the order of look-ups, KafkaJS by its ID, the close after SASL, `stream_id`, the alert's metric, certificates, the wire's translation, `Heard`, TypeScript's offset of 0, and the honest kernel's 45 ms.
- **The independent test of old processors** wants `incompatible` in place of `malformed`. It still forbids any dead letter, so it is as strict.
- **Mutants** were only quoted anew, and each quotation fits the source once. Few were run.
- **Two failures are neither fixed nor expected.** `--mixed` 9010531 took 64 s against 60 s, and today has another trace. The model of time failed `AnyWithLies` 13055, with nodes 753 ms apart, and nobody has traced it. Neither limit was raised.

## Since this reading

`follow-fails` is as strict as it was, so it can fail for the open bug of dropped streams. The other fifteen are as described.
Three more tests changed afterwards, and had no second reader. Two cases of the libraries' suite required that an ended first send get a later use's commit, which is [bug 9210](../bugs/bug-9210-late-retry-gets-a-later-uses-outcome.md). They now require "too old".
`take_all_slots` failed once when a slot came free after the first refusal. It now goes on until a whole pass takes none.
