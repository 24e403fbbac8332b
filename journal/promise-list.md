# What Kore promises

**These are the promises of the customer's brief and of Kore's documents at `5e9d2a8b`, and from 251 on those that 0.3.0 added last, under the numbers that [their check](../crates/testing/promises/README.md) uses.** A promise is broken if one run
shows the opposite, even where a document admits it.

Each ends with its sources, which are mostly pages of the manual and their sections. *Before* means that one call had returned when the other began. An operation of
unknown outcome may take effect later or never, and once any part of it is seen it has committed. A node *forgets* if it comes back with an empty, damaged or old disk.

## A. The brief's five promises, and the rule on faults

1. An acknowledged write or batch is never lost while a majority of each partition's replicas survive. *(brief)*
2. Every reader sees either all of a batch or none of it. *(brief)*
3. Offsets within a partition only ever increase, with no gaps and no reordering, and replays return identical records. *(brief)*
4. Reads and compare-and-set operations are linearizable per key. *(brief)*
5. A partition without a majority refuses or times out writes, and a retried request ID is applied at most once. *(brief)*
6. Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. *(the user's rule)*
7. A node that comes back with an old or empty disk catches up before it votes or answers. *(the user's rule)*
8. Data that was confirmed as saved is never lost. *(the user's rule)*

## B. Durability

9. Acknowledged means synced on a majority's disks: it survives a power cut of any or all nodes that drops unsynced writes, and `kill -9`. *(README; guarantees, Nothing is lost; running)*
10. Whatever was read or delivered is durable too, even if its writer got no answer. *(guarantees, Nothing is lost)*
11. A replica that has forgotten cannot undo history, even while the only other copy of the newest writes is away. The partition waits instead. *(guarantees, Nothing is lost)*
12. Damage is never served and nothing is invented: each value, key, header and event is one that was sent, byte for byte. *(guarantees, Nothing is lost)*
13. Damage on a minority (a flipped bit, a short or missing file, `EIO`) in the log, a checkpoint, an event segment or one copy of a small file is repaired with no operator. A node stops only if it cannot list, write or sync, or both copies of its identity are damaged. *(storage, opening and Damage)*
14. Event segments that are damaged in different places on all replicas repair each other. With `recover`, logs that are damaged in different places lose nothing. *(storage, Events; guarantees, Nothing is lost; runbooks, A majority is gone for good)*
15. After `trust-disk` on a disk that did forget, or after `recover`, replicas come to agree, later writes are kept, terms and versions jump so that a compare-and-set on a lost version fails, and a lost node cannot return. Each partition goes on from the longest log among the replicas that answer. *(guarantees, Nothing is lost; restarts, Trusting a disk that did forget)*
16. `trust-disk` on disks that forgot nothing loses nothing, and the absent node may return later. `recover` loses only what the best survivor had yet to receive, and can be run again if interrupted. *(runbooks, Nodes wait after a restart; A majority is gone for good)*

## C. Atomicity and isolation

17. No status without its event: if any write of a batch shows, all its events are in their streams, and the other way round. *(brief; guarantees, A batch is all or none)*
18. Nothing of a batch that was aborted or not attempted is ever visible, however briefly, to a read, a live delivery or a condition. *(brief; guarantees, A batch is all or none)*
19. A failed condition voids the whole batch: its idempotency key stays free and none of its events exist. *(guarantees, A batch is all or none)*
20. Batches and reads are strictly serializable. A batch of reads sees one instant, and transfers conserve their total. Conditions and reads see the state just before the batch's own writes. *(guarantees, A batch is all or none; api, Batches)*
21. Once anyone has seen one part of a batch, every get begun later sees that batch or something newer. *(guarantees, What "all or none" means)*
22. A consumer that gets an event and then reads the table finds that batch's writes or newer ones. Whoever has seen a write and then asks for an end offset gets one that covers the event. *(guarantees, What "all or none" means)*
23. Batches that write one key have that key's order in every stream partition that they share, except for adds that do not depend on each other. *(guarantees, Streams; commit, rule 6)*
24. A request that is invalid or over a limit changes nothing, and what is within the limits is accepted. The limits: name 249; key 1 byte to 4 KiB; value 1 MiB; event 4,000,000 bytes; 4,096 headers; batch 4 MiB, 4,096 parts and 131,072 headers, or 65,536 events for one partition; reads 4 MiB, or with an ID the batch's size and 64 KiB; chosen ID 256 bytes; TTL 1 ms to 100 years; message 16 MiB; 10,000 names. *(api, Limits)*

## D. Streams

25. Offsets start at 0 and have no gaps, unless the stream is compacted. Aborts, commit markers and table records leave no holes. Each page of a fetch or a tail begins where the last ended. *(guarantees, Streams; stream.proto)*
26. An offset holds one event and one timestamp, on every replica, through every protocol and for ever. It is the offset in the receipt. *(guarantees, Streams)*
27. In one stream partition, an event that was acknowledged or delivered comes ahead of any sent later. A batch's events keep their order. *(guarantees, Streams)*
28. The end offset is linearizable, and so is a condition on the next offset. *(guarantees, Streams; kore.proto)*
29. Where every write has an event, folding the events gives the final table, apart from expiry. *(brief; guarantees, Streams)*
30. Every replica keeps at least what a stream's retention asks for (7 days by default), by age and by stored bytes, on its disk or in the tier. One that is starting or cut off keeps everything. Reading a dropped offset is an explicit error that names the oldest, and never skips ahead. *(brief; guarantees, Streams; api, Streams; storage, Retention)*
31. A tail follows failovers and resumes at exactly the next offset. A slow reader loses nothing and delays no writer. An event larger than a page is never stuck. *(api, Streams; stream.proto)*
32. Reading from a time gives the first event that committed at or after it, or the end. *(stream.proto, ReadPosition)*
33. Keys and events are placed by murmur2 as documented. A routing key is part of a key's or an ID's identity. Placement affects only speed. *(api, Routing; protocol, Routing)*

## E. Tables, counters and time

34. Gets and conditions are linearizable whatever the clocks say, at frozen and cut-off leaders too, in one round trip or two. "Absent" is a value. *(README; guarantees, Tables; call.proto, UnconfirmedRead)*
35. A version has one successor, and a race to create a key has one winner. *(guarantees, Tables)*
36. A failed condition reports what was really there, never an aborted batch's work. The loser of a race to create a key is shown the winner's value. A lock conflict is never reported as a failed condition. *(guarantees, Tables; commit, rule 10)*
37. A key's versions only rise, across deletion and expiry too. *(guarantees, Tables)*
38. A counter is the sum of its adds and keeps its bounds, for unbounded, bounded and escrow adds. An absent or expired key counts as 0, an add keeps the expiry, and overflow or a value that is no counter aborts. *(guarantees, Tables; api, Counters)*
39. A key lives for at least its TTL, to within 100 ms, and about 100 ms more for each pause or jump of a machine's clocks, even if every wall clock jumps. Once seen gone, it stays gone. A put replaces the expiry. *(guarantees, Tables; clocks, The rule; api, TTL)*
40. A key goes soon after its TTL, however busy it is, and its memory is freed. No batch, get or scan finds it after its TTL: each waits until it is deleted. It can be shown for under a second of doubt. *(guarantees, Tables; commit, rule 9; clocks, The rule)*
41. Wrong or jumping wall clocks, on a minority or on all nodes, expire nothing, delete no event and stop no write. Status names them. *(clocks, The rule)*
42. After all machines reboot, a key ages by the stop only if the stop is believed, and no ID runs twice. No stop, restore or `accept-clocks` ages an event, a request ID, a Kafka producer or an idle group. *(clocks, The rule and Accepting the clocks)*

## F. Outcomes and retries

43. A partition with no majority commits nothing new. It may repeat an earlier final outcome. *(guarantees, Outcomes)*
44. A call returns by its deadline (5 s by default, 60 s at most). *(guarantees, Outcomes; options.proto)*
45. A request ID, generated or chosen, applies at most once: by any route, with concurrent copies, and across failover, snapshot and full restart. *(guarantees, Outcomes)*
46. Every retry gets the first final outcome, with the same versions, offsets and reads, even after its table or stream was dropped, and never fails on its own first attempt. At most one response is not marked as a replay. After `forget values` a receipt may lack its reads. *(guarantees, Outcomes; api, Request IDs; runbooks, KoreNearLimit)*
47. "Aborted" is final, and "not attempted" is certain for that copy. A library says "not attempted" only if no copy that it sent can have run. *(guarantees, Outcomes; api, The four outcomes)*
48. A generated ID is remembered for the ID window (60 s by default). Past it, a retry gets its final outcome or "too old", and is not run. So does a chosen ID, past its first send and its time to keep, or after `forget ids`. An undated one is remembered for at least its time to keep, which is 10 minutes or more, unless an operator runs `forget ids`. *(guarantees, Outcomes; api, Request IDs)*
49. One ID cannot serve two different batches: the second is `id_reused`, and is neither applied nor answered as committed. *(guarantees, Outcomes)*
50. `inspect` and `cancel` agree with the batch's outcome: while the ID is kept, nobody is told "no outcome" after anybody was told a final one, and exactly one of a batch and its `cancel` wins. A cancel needs a chosen ID's first send, and is "too old" past its time to keep. *(api, Did it commit?; guarantees, Outcomes)*
51. Over gRPC only a committed batch has the status OK, and each error carries its outcome in its details. *(api, The four outcomes; kore.proto)*

## G. Change streams, timers and scans

52. A change stream has each change of each committed batch once, in the order of the key's versions, and no other. Folding it gives exactly its table. Only Kore appends to it. *(tables, Change streams)*
53. A change stream's end offset covers every batch that was acknowledged before it was read, so the recipe for an exact copy is exact. *(tables, Change streams and Keeping a copy)*
54. Each timer fires exactly once and not early by cluster time, or is cancelled, and never both. As a rule it fires within 100 ms. It moves with a leap, and its event shows the new time. *(tables, Timers)*
55. A live scan gives each key that exists throughout exactly once, across failovers. Each page has the committed rows as they then are, and its cursor never expires. The default scan is now a snapshot: see section T. *(tables, Scans; scan.proto)*
56. An export that exits with 0 is complete and of one instant. It fails at a row with a TTL while cluster time is not following the wall clocks. An import is safe to run again, and keeps expiry times by the importing machine's clock. *(tables, Export and import)*

## H. Consumer groups

57. A committed offset survives faults and is read linearizably, and a new member starts exactly there. It stays until its group is deleted or its stream dropped, and no member moves it back. *(guarantees, Groups; groups)*
58. Members may be given an event again, but between them they miss none, and get what any reader gets. Groups are independent. An offset that retention has passed is an error. *(guarantees, Groups; groups)*
59. A partition has one owner in a generation. Once a new owner has been told, the old one can neither move the offset nor commit a batch that would. That includes a replaced static member, and excludes Kafka transactions that name no member in a group with `unnamed.offsets=accept`. *(guarantees, Groups; groups, Static members)*
60. An offset in a batch commits with the rest of it or not at all, so each event is processed exactly once. *(README; guarantees, Groups; groups, Exactly once)*
61. Each event has either its effects or its dead letter, exactly once. `kore stream replay` replays each letter exactly once, even if killed. *(groups, Retries and dead letters)*
62. When faults end, each group's lag comes to exactly zero. A dead member is replaced after its session timeout (10 s), and one that does not release after its release timeout (30 s). Members keep their partitions through a failover. *(guarantees, Groups; groups, Rebalancing)*
63. Resetting and deleting a group are refused while it has members. A group has members of one kind at a time, and both kinds share its committed offsets. *(groups, Looking after groups; kafka, Consuming)*

## I. Kafka's clients

64. What a producer has had acknowledged is committed on a majority's disks, even with `acks=1`, at the offset that it was told. A record batch commits whole, at consecutive offsets, or not at all. *(kafka, Producing; guarantees, Groups)*
65. An idempotent producer's records are appended once each and in its order, through failovers and restarts. A retry within the ID window, or of one of its last five record batches, gets its original offset. A partition forgets a producer after a day with no writes. *(kafka, Producing; guarantees, Groups)*
66. Kafka's and native consumers see the same events. Keys, values, headers and timestamps are kept exactly, null or empty, with every codec, but a negative timestamp becomes the commit time, and a header key that is not UTF-8 is refused. There are no markers or aborted records. *(kafka, opening and Producing)*
67. The latest offset is linearizable, and the earliest can be fetched. An offset is out of range only if it was deleted or the leader confirms that it is past the end. A look-up by time is exact. A fetch returns at least one record batch. *(kafka, Consuming)*
68. Kafka's groups keep 57, 58 and 62. By default their offsets never expire. With `--kafka-offsets-retention`, a group is deleted only once it has been unused for that long and no event is past its offsets. *(kafka, Flags and Consuming; guarantees, Groups)*
69. DeleteRecords survives any failure that a write does. Every topic setting of Kafka 4.4 is honoured, refused with `INVALID_CONFIG`, or listed as having no effect. Adding partitions leaves records where they are. Transactions are now served: see section W. *(kafka, Topics)*
70. In a compacted topic a record keeps its offset, order and contents, a replay from any replica that has caught up gives each key its latest value, and a tombstone stays for `delete.retention.ms`. *(kafka, Compacted topics)*
71. The Java client and its tools, librdkafka, franz-go, KafkaJS, Streams (exactly once too) and Connect work with their default settings. But librdkafka needs `partitioner=murmur2_random`, and an idempotent KafkaJS producer must send to one partition at a time. *(README; kafka, opening and Producing)*

## J. HTTP, the command and the libraries

72. HTTP keeps the native promises, and its status tells the truth: 200 committed, 409 aborted, 429, 503, 507 and other 4xx not attempted, 504 unknown. An `Idempotency-Key` applies once for 24 hours, and another body gets 422. An unknown field is an error. *(http)*
73. An HTTP page or tail has each partition's events with no gaps, and resumes on any node. With `*` it also gets partitions that are added later. `from=end` has every event that commits after the response begins. *(http, Tails)*
74. The command's exit codes tell the truth: 0 committed, 2 nothing sent, 3 aborted, 4 not attempted, 5 unknown. A rerun with `--request-id` applies once. *(cli, For scripts and Retries)*
75. The Rust, Go, Python, Java and TypeScript libraries keep every **Required** rule: one ID for all copies, only "committed" is a success, "unknown" is never reported as "not attempted", a tail never skips, and checksums are verified. *(protocol; sdk/README and each library's README)*

## K. Names

76. A drop is acknowledged only once every partition has logged it, and nothing reads or writes the name afterwards. A name that is made again starts empty, with a new ID. A drop of unknown outcome finishes by itself. *(cli, opening; commit, rule 11; cluster.proto)*
77. An acknowledged change to the map stays, and applies once for its `change_id`. A library reports a name unknown only once the control group has confirmed that. Two maps with one version are equal. *(protocol, The map; cluster.proto)*

## L. Recovery and availability

78. A crashed coordinator or client leaves nothing stuck, with no need for the dead node or an operator. An undecided batch holds up nobody else's events. When faults end, no batch is left holding a key. *(brief; README; guarantees, Recovery)*
79. A follower that rejoins catches up in one pass under load, if its disk and network are faster than the writes. When faults end, every replica catches up, with all retained events. *(brief; architecture, On disk; guarantees, Recovery)*
80. Failover under a key with 30% of the traffic does not feed on its retries, and 45 holds throughout. A killed leader pauses writes for about 0.1 s, and a frozen one for under a second. *(brief; README; protocol)*
81. A partition whose majority is healthy commits and delivers, whatever has become of the others, while its leader has any site lease that it needs. Reads, writes and failover go on while the control group is down, except for a new stream's first keyed event, calls that must know all of a stream's partitions, and on a secured cluster every user but root. *(guarantees, Recovery and What is not promised; architecture, opening)*
82. When an accident ends, so does the outage, with no operator and no loss: after kills, pauses, cuts (one-way too), power cuts of all nodes in any order, wrong clocks, a changed address or a slow node. A stop of all machines without synchronised clocks, or a pause of all, needs `accept-clocks`, and a late volume needs a restart of its node. *(guarantees, Recovery; restarts; clocks, The rule; runbooks, KoreClusterDown)*
83. A node that is killed, however often, or stopped cleanly, and started beside a dead machine or a lost disk serves again with no operator. That holds if it keeps its flush record: its machine has not rebooted or been paused, it has the same path and `/dev/shm`, and it had once caught up. *(guarantees, Recovery; restarts, When a restarted node waits; CHANGELOG, What you will notice)*
84. Nodes that boot before their volumes wait, and retire no member, and the real disks are taken back. A replacement prints `ready` only once it has copied the old member's partitions. `kore serve` never founds a cluster. *(restarts, opening and Replace a disk; CHANGELOG, What breaks)*
85. Of two live copies of a node only one takes part, and the other stops. After addresses are swapped, clients and forwarding find the right nodes once DNS does. *(guarantees, Recovery; restarts, Clones)*
86. A node whose disk is full or near its limit gives up its leaders, and a majority with room goes on. Otherwise new data is refused until there is room, while reads with no ID, plain deletes and offset commits with a generated ID, expiry and drops go on. No node stops for it, and each carries on by itself. *(guarantees, Recovery; limits, Memory and disk)*
87. Overload is refused, not absorbed: no crash, bounded memory and explicit `busy`. A contended key always has a winner, and no batch starves. *(architecture, Overload; commit, rule 10)*
88. No client takes a node past its memory limit or stops others' writes, by stalling or otherwise. At 85% of the memory limit, batches that add data are refused. *(guarantees, Recovery; limits, Memory and disk and Clients' memory)*
89. No input on any port, no fault and no content of a disk makes a node panic. A failed sync makes it exit, and is never acknowledged. *(testing; running, Under systemd; storage, Write errors)*
90. A slow node gives up its leaders in about two seconds, with no operator, and does not set everyone's latency. *(operating, A slow node)*

## M. Operating

91. Nodes can be added, drained and removed while the cluster serves, with all other promises kept. An old copy is deleted only when every replica has the table and all retained events. Each command can be interrupted and repeated, and is refused if it would cost a majority. *(operating, Add a node; Drain or remove)*
92. After `--replace-after` (5 minutes) a dead node's replicas are rebuilt elsewhere. The cluster never retires it. A removed node exits and cannot return. With enough racks, no partition has two replicas in one. *(operating, When a node dies; Add a node)*
93. On SIGTERM a node transfers its leaders, waits 3 s at most for that, and exits with 0. A rolling restart costs a library's caller only a short delay. *(operating, Restart a node)*
94. Status tells the truth: healthy means that every partition commits and any one node can be stopped now, as of two seconds ago at most. Otherwise it names the cause. Probes are as documented. No message advises destroying sound data. *(operating, What the status says; monitoring, Probes)*
95. An upgrade, with a stop of all nodes, loses nothing. An older release refuses a directory that a newer one has marked, and changes no data. A file of an unknown format is named and left alone. *(operating, Upgrade; running, When a node will not start)*
96. Kore works at Tollgate's size: 250,000 updates a second, 2,500 clients, 40 nodes, 512 partitions, 60 million keys and 300 groups together, with many nodes on one machine and on up to 1,000 small ones. *(brief)* Performance, On separate machines, admits that 0.001% fail at that rate under faults, with a p99 of 1,028 ms.

## N. Backups

97. A backup is the cluster at one instant after it began. It has everything acknowledged before, tears no batch, and has every batch that was acknowledged or seen before one that it has. Rows, events, committed offsets, request IDs, names and users are all as of the cut. *(README; backup, What a backup holds)*
98. A restore, to any number of nodes, keeps 17 to 29 and 45. No version is given out again. The time since the cut ages no event and no ID, and ages keys once it is believed. No node starts from a restore that failed. *(backup, Restoring)*
99. A directory with no marker and no manifest is refused. An incomplete or damaged backup, full or incremental, is shown as such and refused. The cluster serves throughout a backup, pausing writes for 1.6 s at most, and the backup goes on if a node fails. *(backup, Where it goes; What it costs)*

## O. Security

100. On a secured node every port needs TLS 1.3 and a valid token, and nodes authenticate each other. Without `--certs` a node listens only on loopback, unless `--insecure`. *(security, opening)*
101. Nobody gets more than their rights, on any protocol. Every part of a batch is checked before any is run. *(security, Rights; http)*
102. Request IDs, idempotency keys and Kafka's producer IDs are private to their user. *(security, Rights)*
103. A revoked right or token works for at most 15 s on any node, open tails included. A node that has not confirmed its map for that long, or since it started, refuses every user but root, so an old disk cannot bring a token back. *(security, Tokens)*
104. Quotas hold on each node across its ports. Logins are bounded in time (10 s) and number, and a flood of them delays no heartbeat. *(security, Quotas)*
105. The audit log has each administrative act, synced before it starts unless that takes over two seconds, each connection that reads for a backup, and up to 100 refusals a second. Only hashes of tokens are stored. Certificates reload within a second, and invalid ones are ignored. *(security, The audit log; Tokens; Certificates)*
106. A web page cannot use the HTTP API from another origin or through its own DNS name, and the console shows stored data only as text. *(http, Security; monitoring, The console)*

## P. The documents themselves

107. The commands and code in the documents run as shown, unless marked `Untested`, and `cargo xtask test` passes. *(README, Test it; CONTRIBUTING)*

## Q. Shared Raft groups and regrouping

108. Partition *p* is in group *p* mod `--raft-groups`: 48 by default, or 3 for each node if that is more. Clients need not know of groups, and every other promise holds for any number of them. *(architecture, opening; running, Flags)*
109. A cluster keeps the number of groups that it was founded with. An upgraded one keeps a group for each partition. *(capacity, Growing and healing; CHANGELOG, What is new)*
110. After `kore restore --raft-groups N`, keys stay on their partitions, with their versions, offsets and request IDs. Each batch that was in flight is whole or absent. *(backup, Changing the number of Raft groups)*
111. Regrouping refuses only a backup that an earlier release took while a stop was in doubt. Consumer groups that get no slot keep their offsets, and are listed once they are used. *(backup, Changing the number of Raft groups)*
112. A dropped stream or one broken link stalls no other writes. A node that cannot reach a peer forwards through a third after about a second, and one that no neighbour hears gives up its leaders after 2 s. *(CHANGELOG, What you will notice; operating, A broken link)*
113. If a participant does not answer, home aborts the attempt after half a second, and later attempts lock nothing elsewhere. Such batches take at most half of their coordinator's capacity. *(commit, rule 12)*

## R. Founding, restarts and replacing members

114. Only `kore cluster init` founds a cluster. Until then nodes wait, and say so in their logs and status. On nodes that have a cluster it changes nothing. *(running, Several hosts; CHANGELOG, What breaks)*
115. A node refuses to start or join if `--partitions`, `--raft-groups`, `--replicas`, `--id-window` or `--replace-after` differs from its cluster's. It also refuses another cluster's file or log, and a directory that is in use. *(running, Flags; storage, opening)*
116. An empty directory at a member's address counts as silence. Only a command or the control group replaces a member, and no timer ends a wait. *(restarts, opening; architecture, Disks that go back in time)*
117. `kore cluster replace` waits until every group has a complete majority without the old member, and is safe to repeat. The node joins under a new number, and the old disk can never come back. *(restarts, Replace a disk)*
118. A node that comes back from a reboot, a move or a pause of its machine while another replica is away waits, and the status says for whom. It serves when the other returns, or on `trust-disk`. *(restarts, When a restarted node waits; runbooks, Nodes wait after a restart)*
119. A power cut from which all disks return, however late, needs no operator. *(restarts, When a restarted node waits)*
120. `trust-disk` speaks only for the processes that are running, and a disk from another machine also needs `--original-is-gone`. With `--always on`, any majority serves after any restart. *(runbooks, Nodes wait after a restart)*
121. A machine that is resumed from a snapshot of its memory is noticed by its peers, its clocks or `/dev/vmclock0`, and its process starts again. An original that starts after its clone has run waits as after a reboot. *(guarantees, Assumptions; architecture, Clones and wrong addresses; restarts, Clones)*
122. A cluster that is founded or restored with one node serves at once after a reboot, and never takes a second. With `--single-node=false` it grows online. Two nodes cannot shrink to one. *(running, One node; operating, Drain or remove a node)*
123. A node may restart at another address. If seeds are names, all may move at once. *(restarts, When a restarted node waits)*
124. `recover --dry-run` shows the nodes to remove, each group's survivor and what may be lost. `recover` lists the batches that were under way, with their keys. *(runbooks, A majority is gone for good)*
125. A tear that Kore can prove is logged, raises `kore_torn_batches`, and keeps the status unhealthy until `clear-torn-batches`. *(backup, Disk snapshots are not a backup)*
126. Events that no replica has are listed by the status and by `kore stream gaps`. Consumers stop at such a gap and never skip it, until `kore stream trim` or retention passes it. After `kore stream gaps --accept`, the status, backups, restores and a standby pass it, readers still get an error, and events that return are served again. *(runbooks, No replica has some events; storage, Events)*

## S. Cluster time

127. A lifetime ages only by time that a monotonic clock has measured since its request arrived, so no jump of a wall clock ends a key, an ID or an event early. The order of commits and reads never depends on time. *(clocks, opening and The rule)*
128. With synchronised clocks, a stop of all machines is believed, however long, with no operator. Expiry times stay. `--trust-clock` takes a clock for synchronised. *(clocks, opening and The rule)*
129. After a stop of all machines, a restore or a wide tie, nothing is served until NTP, a peer or an operator gives the time. *(clocks, When the time is not known)*
130. A put or delete with no condition replaces a key in doubt at once. A request that depends on a key in doubt waits for no longer than the rest of its TTL, and at its deadline is not attempted, with a reason that names the clocks. *(clocks, Keys in doubt)*
131. The status is unhealthy, and says what to do, while the time is not known or most clocks are over 10 s off. *(clocks)*
132. `accept-clocks` changes nothing without `--yes`, and needs a majority of clocks to agree within about a second. Keys keep the time that they had left, less any stop in doubt. *(clocks, Accepting the clocks)*
133. After `accept-clocks --after-pause`, no key is found after its TTL, and none is deleted early. *(clocks, Accepting the clocks)*
134. If most clocks are synchronised and 0.25 to 10 s ahead for a minute, time leaps to them and ages nothing. If they are up to 10 s behind, it falls back by 1 ms a second. If accepted time goes back, events' times stand still. *(clocks, The rule and Accepting the clocks)*
135. A leader that wakes from a pause stamps no entry with its stale time. Nodes that were paused with most of their neighbours catch up with cluster time. *(commit, The time check; CHANGELOG, What you will notice)*
136. All replicas age an event alike, through restarts, snapshots and restores, from one to three seconds after its commit. None deletes or compacts by settings that the control group has not confirmed. *(clocks, The rule; storage, Retention)*

## T. Snapshot scans

137. A scan, a count or an export is of one instant, however many pages it has, in every library and over HTTP. It has every batch that was acknowledged before it began, and all of any other batch or none. *(README; guarantees, Tables; tables, Scans)*
138. A scan of a whole table fails if a partition is down, and never leaves it out. A library fails a scan if a page that is not the last names no snapshot. *(tables, Scans; protocol, Request IDs)*
139. A snapshot lasts for its lease after each page (1 minute by default, 10 s to 10 minutes), and 4 hours at most. Once it has ended, by time, a drop, a leap or a replica's limits, its cursor gets `snapshot_expired`, or 410 over HTTP. A garbled cursor is invalid. *(tables, Scans; http)*
140. A snapshot of a whole table outlives a failover, unless the new leader has restarted since. In Rust, `snapshot` lets several scans and counts share one instant. *(tables, Scans)*
141. A page has at most 1,000 rows, and ends once it has 256 KiB. *(tables, Scans)*
142. Snapshots pause writes for one round trip each, and for at most 2% of the time, or 20% across regions. A scan with a routing key takes no pause. *(tables, What a scan costs)*

## U. Ordered tables

143. `--from` and `--to` select the keys from the first on and below the second, with `--reverse` too. *(tables, Scans)*
144. Keys come in order of their bytes if the table is ordered, or if the scan has a bound, a routing key or `--reverse`. Otherwise they are in order within each partition. *(tables, Scans)*
145. Every replica of an ordered table keeps its keys sorted. With a routing key a page is one request to one leader. Without, it is merged from all groups, and a node refuses more than about 40 at once as busy. *(tables, Ordered tables)*
146. Every library has ordered tables, and scans with bounds, in reverse and a page at a time. *(CHANGELOG, What is new; each library's README, More)*

## V. Key placement

147. A stream refuses a writer that would split a key between Kafka's producers and native batches, unless its placement is `any`. *(CHANGELOG, What breaks; kafka, Key placement)*
148. A native keyed event settles a stream as `hashed`, and a Kafka record batch with a key off its hash then gets `INVALID_RECORD`. Once such an event has committed, no record can make the next one invalid. *(kafka, Key placement)*
149. Each of the first eight keys that Kafka's producers put off their hash keeps native batches from that key alone. The ninth settles the stream as `producers`, which refuses native keyed events that name no partition. *(kafka, Key placement)*
150. After partitions are added, a record may hash by any of the last four counts. Without the control group, a write that would settle a stream gets a retriable error. *(kafka, Key placement)*

## W. Kafka's transactions

151. A transaction commits as one batch: its records and its groups' offsets all appear, or none do. Kafka Streams' and Flink's exactly-once modes need no setting for Kore. *(kafka-transactions, opening and What a transaction guarantees; CHANGELOG, What is new)*
152. No consumer sees a record of an open or aborted transaction, whatever its `isolation.level`. An abort leaves no record, marker or gap. Staged records are on a majority's disks. *(kafka-transactions, What a transaction guarantees; guarantees, Groups)*
153. An open transaction delays no produce and no fetch. The last stable offset is always the end offset. *(kafka-transactions, What a transaction guarantees)*
154. A transaction's records in one partition keep their order, and come after everything that committed before it. *(kafka-transactions, What a transaction guarantees)*
155. A producer that has been replaced, or whose transaction has timed out, can never commit it. *(kafka-transactions, What a transaction guarantees)*
156. EndTxn may be retried at any node. Once it has succeeded, every end offset covers the records. While a large transaction is published in steps, a request for the end offset waits for the last. *(kafka-transactions, What a transaction guarantees)*
157. Produce in a transaction reports a negative offset. Kafka Streams gets a lower bound instead, which is exact if no other producer writes the partition. *(kafka-transactions, Differences from Kafka)*
158. A partition's new owner never waits for the old owner's transaction: TxnOffsetCommit gets `ILLEGAL_GENERATION`, or EndTxn aborts with `PRODUCER_FENCED`. Any other reader of a pending offset gets `UNSTABLE_OFFSET_COMMIT`. *(kafka-transactions, Differences from Kafka)*
159. EndTxn aborts if one of its offsets was reset or deleted, or if a restore, `recover` or `trust-disk` touched it while it was open. If the ID's own row may have lost writes, it gets `UNKNOWN_SERVER_ERROR`. Offsets that name no member get `UNKNOWN_MEMBER_ID` in a group that has had members, unless its setting accepts them and it has no native member. The transaction can then only abort. *(kafka-transactions, Differences from Kafka)*
160. A node near its memory limit stages no more, and still commits and aborts. A dead producer's records are freed when its successor starts, or ten seconds after the timeout. An unused ID is forgotten after a week. *(kafka-transactions, Limits)*
161. Each limit gives its documented error: a timeout of an hour; a 16th of the memory limit through one connection; 1 GiB for one partition; 4,096 partitions and offsets; an ID of 1,024 bytes. *(kafka-transactions, Limits)*

## X. Kafka's new group protocol, and more of Kafka

162. Groups with `group.protocol=consumer` keep 57 to 59 and 62. A rebalance stops only the partitions that move, and a partition gets its new owner only once the old one has released it or been removed. Members keep their partitions through a failover. *(kafka, The new consumer protocol; guarantees, Groups)*
163. The group uses the assignor that most members name, `uniform` or `range`. A pattern must match a topic's whole name, and matches only topics that the user may read. *(kafka, The new consumer protocol)*
164. A static member that closes keeps its place for one session. A second process with its instance ID gets `UNRELEASED_INSTANCE_ID` until the first has closed or timed out. *(kafka, The new consumer protocol)*
165. A group changes protocol only while it is empty, and keeps its offsets. `kafka-configs` sets its session timeout (45 s) and heartbeat (1 s), for members that join afterwards. *(kafka, The new consumer protocol)*
166. An OffsetCommit is refused for any partition that is now another member's, and the member's own are committed. A commit, a deletion or a change of settings is dropped if its connection closed before it began. *(kafka, Consuming)*
167. Every group starts an added partition at its first event, whatever `auto.offset.reset` says. Native clients follow added partitions within about a second. *(kafka, Topics; protocol, Tails)*
168. A record batch under passed sequence numbers that is no known retry gets `OUT_OF_ORDER_SEQUENCE_NUMBER`. One that is ahead is refused as retriable for three or four seconds. With `acks=0`, a failure closes the connection. *(kafka, Producing)*
169. Every listed request and version is served. Kafka's internal topics cannot be created, and changed settings apply to the records that a topic has. *(kafka, What is served; Topics)*
170. With the given MirrorMaker 2 file, topics, settings and groups' offsets are copied, with no aborted record and none twice in a failover. The recipe is marked `Untested`. *(kafka, Migrating from Kafka)*

## Y. Compression and bundles

171. Stored events are compressed where that saves 30%, unless `--compress-events false`. Every reader gets the bytes that it would get without that. A node reads either kind, and nodes may differ. *(limits, Compression; running, Flags; storage, Events)*
172. A Kafka record batch of 8 KiB or more is logged, replicated and stored as its producer compressed it, or else is compressed by its leader. Consumers get all records uncompressed. *(kafka, Producing; storage, Events)*
173. `--retention-bytes` counts what events took when first stored, any other event as zero, and deletes nothing of a compacted stream. The status names a stream with uncounted events. The tier and backups have events uncompressed. Lowering `--retention-bytes` frees counted events within seconds. *(limits, Compression; CHANGELOG, What you will notice)*
174. Damage to a packed run costs that replica only the run, is never served, and is repaired from peers. Neither a record batch forged inside an event nor an old frame in a reused checkpoint file is taken for data. *(storage, Events and Checkpoints)*

## Z. Tiered history

175. With `--tier`, readers get the same offsets and bytes over every protocol, and look-ups by time give the same answers. Retention covers both places. It can be turned on in a rolling restart. *(tiered-history, opening)*
176. No node deletes an event before the store has it, the log and its own checkpoint list it, and it has read the whole object back. If the object is gone or damaged, it uploads it again. *(tiered-history, What it promises)*
177. An event is uploaded once, unless the upload fails or its leader changes. Events that a leader lacks stop no upload. Compacted streams, and those kept no longer than `--tier-after`, never go there. *(tiered-history, What it promises; What goes there)*
178. A new replica copies only the table and the events that are not in the tier. It is a full copy only once it has seen every listed object. *(tiered-history, What it promises)*
179. Objects go only by a confirmed retention, a trim, DeleteRecords or a drop, and up to one more is kept than was asked for. Kore leaves any other key in the store alone. *(tiered-history, What it promises; In the store)*
180. No wrong bytes are served from the tier, and no old leader or old disk can damage it. *(tiered-history, What it promises)*
181. Writes never wait for the store, and nodes start without it. While it is away, events stay on disk, a read of one that is only there fails as unavailable, and the status is unhealthy within seconds. Nodes resume by themselves. *(tiered-history, When the store is slow or away; runbooks, KoreTierFailing)*
182. A node that lacks the flag, or whose store lacks the marker, uploads nothing and keeps all its events. *(tiered-history, When the store is slow or away)*
183. Events also stay on disk for `--tier-after`. Above 70% of its disk limit, a node keeps none that are in the tier. *(tiered-history, opening)*
184. A backup has every retained event, also those that are only in the tier. A restored cluster never reads, writes or deletes the original's objects, and `restore --tier` puts events straight into the tier. *(tiered-history, Backups)*
185. If a cluster and a copy of its disks both run on one store, the status says so, and neither deletes an object until the other has stopped. *(tiered-history, Copies of a cluster)*
186. After `trust-disk` or `recover`, objects that only lost entries listed are no longer read. What is missing shows as a gap. *(tiered-history, After `trust-disk` or `recover`)*

## AA. Quotas, sizes and room

187. A quota deletes nothing. A stream that is full on a majority of a partition's replicas refuses new events until there is room or the quota is raised, and other streams and tables go on. It passes its quota by no more than about a quarter of a second's writes. *(limits, A stream's quota; runbooks, KoreStreamFull)*
188. A stream with no quota is full on a node once it takes half of `--disk-limit`, the node is over 75% of that, and the cluster has another stream. *(limits, A stream's quota)*
189. A batch for a full stream is not attempted at all, and a retry of one that committed still gets its receipt. A table whose change stream is full takes only deletes, and a Kafka transaction still commits. *(limits, A stream's quota)*
190. The error names the stream: `StreamFull` in Rust, `near_limit` in other libraries, 507 `stream_full` over HTTP, and `KAFKA_STORAGE_ERROR` for Kafka. *(limits, A stream's quota)*
191. The lists, the console and the metrics give each table's and stream's size, and a list shows `-` if a leader does not answer. Over 60% of a disk's limit, or 72% with a tier, the status names what takes the most. *(limits, A stream's quota)*
192. No replica is moved to a node that it would take past 80% of a limit. After deletes, memory returns within seconds, and so does disk near the limit. *(limits, Memory and disk)*
193. If another program fills the file system, `log-reserve` lets an idle node go on voting for ten minutes or more. *(limits, Memory and disk)*
194. After `forget values` a retry is still not applied, and learns whether it committed. `forget ids` gives up only IDs that are three minutes old and have more than the named time left, and a library's own resend is still not applied twice. *(runbooks, KoreNearLimit)*

## AB. Continuous backup and restore to a time

195. `kore backup follow` stores a restore point every two seconds and a base every hour. Each point is a cut, and keeps 97. *(backup, Continuous backup)*
196. `--at` makes `restore`, `verify` and `export` use the last cut by that time, and print its time. The cut has every batch that was acknowledged before then, by the clock of `follow`'s machine. *(backup, Continuous backup)*
197. `kore backup export` prints what `kore table export` would have at the cut. `verify` checks every hash, and that events, state and unfinished batches agree. Neither needs a cluster. *(backup, Continuous backup; Where it goes)*
198. `follow` goes on by itself after an outage of the store or of nodes, and after its own restart. It ends only if the cluster refuses it, the store fails at its start, or another `follow` takes over. *(backup, Continuous backup)*
199. Writes never wait for entries to be stored. Replicas keep them for ten minutes, in at most a quarter of the free memory. If none has, there is a gap, which cannot be restored, and a new base at once. *(backup, Continuous backup)*
200. `follow` deletes only points and bases that no time within `--keep` needs, and never a backup that was taken by hand. `kore backup list` shows the spans that have points, and `kore_backup_lag_seconds` is the age of the newest cut that can be restored. *(backup, Continuous backup; Where it goes)*
201. A restore point pauses writes for 0.8 s at most. After any pause, writes run for at least as long. If the command dies, replicas let go after a minute. *(backup, What it costs)*
202. A backup has every event that a stream had at the cut, outside accepted gaps, or it fails and says so. *(backup, What a backup holds)*
203. A backup needs only `read:backup`, and the documented rights on the store. `?endpoint=` wins over the environment, credentials come in the documented order, and timeouts, 429 and 5xx are retried for `--stall-timeout`. A 403 for a missing key, or a stray key, fails no backup. *(backup, opening and Where it goes; CHANGELOG, What you will notice)*
204. A restore needs an empty directory, and makes a cluster with a new ID. Nodes that were restored from different backups, flags or labels refuse each other. *(backup, Restoring)*

## AC. A second site

205. A standby is always at one instant of the first cluster, so no batch is torn. It serves nothing until it is promoted, and commits never wait for it. While all its machines run, the first site serves without `follow` and the store. *(second-site, opening; The site lease)*
206. After a planned switch the standby has every batch that the first cluster ever acknowledged. Request IDs and groups' offsets are kept, and open Kafka transactions are aborted. *(second-site, A planned switch)*
207. A fenced cluster commits nothing more, even after a restart. It refuses each new batch with a reason that names the standby, and its status shows the fence. It serves no reads, and is not ready. *(second-site, A planned switch)*
208. No key expires on a fenced cluster, so a timer fires only on the standby. A get or a scan of an overdue key fails there. *(second-site, A planned switch)*
209. If the fence does not come within `--wait`, `promote` fails and its request stays, to be run again or withdrawn by `cancel`. Only a `follow` with `admin:backup` can fence. *(second-site, A planned switch; Setting it up)*
210. `promote --site-is-lost` prints a time, and the standby has every batch that was acknowledged before then. From then on the first cluster serves nothing, even if it is only cut off. Of several locations, only one is promoted without `--no-other-promoted`. It is fenced once its `follow` reaches both it and the store, and the backup then has what the standby lacks. *(second-site, The first site is lost)*
211. `standby run` succeeds only at the promotion. A promotion while it copies again, after its restart or a gap, loses no more. It deletes only what it wrote itself. *(second-site, Setting it up)*
212. The same steps, with a new location, switch back. *(second-site, The way back)*

## AD. Import

213. An import reads JSON lines, a JSON array or CSV with a header, gzipped or not, in UTF-8 or UTF-16 with a mark. `--key`, `--value`, `--routing-key` and `--expires` name columns. *(tables, Importing other files)*
214. A CSV field is always a string, and keeps its zeros and spaces, unless the header has a space after each delimiter. JSON's numbers keep their digits. *(tables, Importing other files)*
215. `--if-absent` replaces no existing row and no live write, and the first of two rows with one key wins. Without it the last wins. *(tables, Importing other files)*
216. `--dry-run` checks the whole file, and writes nothing. *(tables, Importing other files)*
217. A bad line stops the import, which names the line and the cause. All rows before it are imported, and it says how many. If the cluster fails, it counts the rows that committed and those of unknown outcome. *(tables, Importing other files)*

## AE. The libraries

218. The TypeScript library runs on Node 20.19, with `import` and `require`. Versions, offsets and sums are each a `bigint`, and nothing is rounded. *(sdk/typescript/README, opening and Connect)*
219. In TypeScript, `commit` resolves only if the batch committed. A `signal` that ends the wait for a sent batch gives `UnknownOutcomeError`, and if the error is the signal's own reason, nothing was applied. *(sdk/typescript/README, Commit a batch)*
220. In every library the three kinds of error can be told apart, and an unknown outcome carries its ID. A cancelled context in Go, or an interrupt in Java, is an unknown outcome once the batch was sent. One client may be shared by a whole process. *(protocol, Outcomes and retries; each library's README)*
221. `update`, in all five libraries, commits only if the keys that it read have not changed, and otherwise reads again. *(tutorial, Refund it; each library's README)*
222. A chosen ID needs the time of its first send, unless it is called undated. No library defaults either, and a copy that is delayed until a dated ID is forgotten is not applied. *(api, Request IDs; protocol, Request IDs)*
223. Generated IDs do not repeat across forks, seeds or processes that start together. A library corrects a clock that is an hour fast, and never replaces an ID that the application gave. *(protocol, Request IDs; sdk/README, The conformance suite)*
224. A failed `inspect` or `cancel` is never reported so that it could be taken for the batch's own outcome. *(protocol, Outcomes and retries; http, Retries)*
225. A tail or a member never goes on in a new stream of the same name: it fails. A tail of a whole stream reads added partitions from offset 0. *(protocol, Tails; groups, Looking after groups)*
226. After any commit of a consumer that is not "committed", even one cancelled before it was sent, the next poll rewinds to the committed offsets. Automatic commits skip no event, and a failed one is reported. *(protocol, Consumer groups; groups, At least once)*
227. Only a handler makes a dead letter. Any other failure is retried while only its partition waits, and shows in `kore group describe` and a metric unless it is a crash or a hang. Dead letters do not expire by default. *(groups, Retries and dead letters)*
228. A dead letter has the original's key, value, creation time and headers, and the `kore.dead.*` headers. In Go and Java, a handler that changes an event's bytes changes neither its retries nor its letter. *(protocol, Dead letters; CHANGELOG, What you will notice)*
229. With every library, a killed or frozen leader pauses calls, tails and members for under a second. *(protocol, opening; sdk/README, The conformance suite)*
230. A library verifies the node's certificate, never sends a token without TLS, and names the cluster and node that it wants, so that any other node closes the connection. *(protocol, Connections)*

## AF. Upgrade and stored data

231. Every release opens the data directories and backups of earlier ones, from format 4 on. *(operating, Upgrade; CHANGELOG, How to upgrade)*
232. A node waits, and changes nothing, while a peer still runs an earlier release. Once all run 0.2.0, the cluster version rises to 6 by itself. *(operating, Upgrade; CHANGELOG, How to upgrade)*
233. The old release restores a backup that was taken before the upgrade. Old libraries keep working, apart from the listed breaks. *(CHANGELOG, How to upgrade; What breaks)*
234. The upgrade deletes no event early: older events are kept longer, by up to one more retention. In a backup from before 0.1.0, retention begins again at the restore. *(CHANGELOG, What you will notice; backup, Restoring)*
235. The log stays within `--log-size`, and a restart's time depends on the data's size, not on the node's age. Reused checkpoint files take up to four times the tables' size, and give the room back over 60% of the disk or after 20 s idle. *(architecture, On disk; storage, Checkpoints; CHANGELOG, What you will notice)*

## AG. Overload and speed

236. Under lasting overload a node refuses reads first and batches last. A backlog that drains is refused nothing. If it still grows after half a second, or three for a bulk load, the groups concerned take only a share of the gets and batches that need them, from every client alike. Heartbeats, offset commits and an operator's calls have no share. The queue is fair between partitions. *(api, Overload; architecture, Overload; limits, Waits and queues)*
237. The libraries send a repeat of a failed call only as fast as the cluster answers, or ten a second. A repeat that gets no turn fails as `busy`, unsent, and new calls never wait for repeats. *(api, opening)*
238. A busy shard cannot make its node look dead. A nearly full network does not make a cluster refuse most batches, or pass leaders from one busy node to the next. *(architecture, Threads; CHANGELOG, What you will notice)*
239. Batches that all write one key at their home do not wait for each other. A hot home's remote coordinators change no outcome, and if one dies its intents are asked about within half a second. *(commit, The path and A hot home; protocol, Optional: hot homes)*
240. What a node keeps for clients stays within the documented bounds. A request that does not advance by 16 KiB in 10 s loses its connection. *(limits, Clients' memory; kafka, Limits)*
241. Holding messages on a busy cluster releases a lock up to 20 ms later. A quiet node runs its shards on one thread, and a sudden load waits up to 50 ms for the others. *(limits, Waits and queues; running, Flags)*
242. Three nodes and their load on one 32-core VM commit 90,000 updates a second, with 99% within 20 ms and every answer verified. The runs are of 0.1.0. *(README, How fast it is; performance, The main job)*

## AH. More of security, groups and monitoring

243. A secured cluster's directories, and any restored from its backups or from a backup before 0.2.0, start only with `--certs` or `--insecure`, even on loopback. *(security, Securing a cluster)*
244. Data directories, audit logs and backups in a directory are private to their owner, whatever the umask. Other files in those directories are left alone. *(security, Securing a cluster)*
245. `remove`, `recover` and `replace` revoke a node's key for good, unless a remaining member uses it. *(security, Certificates; restarts, Replace a disk)*
246. A transactional ID needs `write:transaction`, and an add needs `read` as well as `write`. Root works with no quorum, and `root.hash` can be removed or put back with no restart. *(security, Rights and Tokens)*
247. A batch's `traceparent` reaches each event that has none of its own. It never changes an outcome: a retry may have another, and one that is invalid or would pass a limit is left out. *(api, Tracing)*
248. A dormant group keeps its offsets, and is listed again once a request names it. *(groups, Looking after groups)*
249. HTTP and the console find the events with a key. HTTP refuses a query that is not UTF-8, and tells an absent key from a missing table by its `reason`. *(http, opening; CHANGELOG, What is new)*
250. Each metric means what its row says, and each alert has a runbook. With `--json`, each result, event or failure of the command is one line. *(monitoring, Metrics; runbooks, opening; cli, For scripts)*

## AI. Upgrades by one command, patching, relays, rotation and fast gets

Each of these also says what checks it. *Episodes* and *rules* are the independent check's. Any other test is by the feature's author or its second reader, and a file with no path is in `crates/tools/cli/tests/cluster`.

251. Nothing switches unless every node passes its check, all have the same release, the cluster is healthy, and the pause is within `--max-pause`. A node runs only the file at the path from which it was started. *(upgrading, What the command does)* Checked by `upgrade_command.rs`.
252. With the same cluster version, the nodes restart in turn, each once the cluster is healthy, and no answer is wrong. *(upgrading, What the command does)* Checked by the episode `upgrade-in-turn`.
253. With a higher one they switch together, within their processes, and no answer is wrong. *(upgrading, What the command does)* Checked by the episode `upgrade-together`.
254. The command, run again, goes on from wherever it or a node was stopped. When it succeeds, every node runs the installed program. *(upgrading, If something fails)* Checked by the rules `command-fails` and `not-upgraded`, and with kills of the command by `upgrade_command.rs`.
255. The libraries wait out a pause that is shorter than their timeout. *(upgrading, The pause)* Checked by `upgrade_command.rs`, for Rust alone.
256. A node that starts early with a higher cluster version waits, and changes nothing. Once it has run, earlier releases refuse its directory. *(upgrading, If something fails)* Checked by `upgrade_command.rs` and `upgrades.rs`. Nothing checks the steps for Kubernetes.
257. With a third of the nodes in each zone, every partition has one replica in each. The status names a rack whose loss would stop a partition. *(patching, opening)* Checked by `racks.rs`.
258. `deploy/patch.sh` reboots a host only while the cluster is healthy, and no write is lost. *(patching, Patch every machine)* Checked by `patching.rs`.
259. The next node may be stopped when every node passes `/readyz/strict`. *(monitoring, Probes; containers, Kubernetes)* Checked by `racks.rs`. Nothing checks the disruption budget on Kubernetes.
260. A relay's readers get every event once and in order, through elections and the failure of any replica or of the relay. *(architecture; protocol, Tails)* Checked by `relays.rs`, the simulator's `--relays` and the conformance suite. The independent check's tails are never sent to a relay.
261. A relay has the leader confirm each new reader. So it serves no deleted event, no dropped stream, and no user without the right. *(architecture)* Checked by `relays.rs`.
262. With *n* readers of one partition, each follower and relay sends about √*n* copies. *(capacity)* Checked by the tests of `kore-fanout`'s placement, and measured by the fleet's rig.
263. Kafka's consumers of a busy partition are dealt among its replicas only if their client leaves a dead one, and are never sent to a relay. *(kafka)* Checked by `kafka/fetching.rs`.
264. The libraries read the files of the token and the authority for each connection, and use the last content of a missing or empty one. With the new token in the file, calls, tails and consumers outlast the old one's revocation. *(security, Logging in and Tokens)* Checked by the conformance suite's `rotation.rs`, in all five.
265. A certificate's or authority's near expiry shows in the status, the log, a metric and an alert. *(security, Certificates)* Checked by `security/nodes.rs`.
266. A silent name server or a dead address stops no node and no library. A seed is never dialled at a remembered address. *(restarts; protocol, Connections)* Checked by the conformance suite's `names.rs`, and by tests of dialling in the libraries.
267. The default `--memory-limit` heeds a cgroup's `memory.high`. Probes and `/metrics` are served while clients have no descriptor. *(running, Flags; limits)* Checked by `cgroups.rs` and `full_connections.rs`.
268. Each of the five libraries uses a row from a get in one round trip only once a quorum has confirmed it. *(protocol; sdk/README, The conformance suite)* Checked by the conformance suite's `fast_gets.rs`, against scripted nodes. The rule `stale-read` checks the nodes' side, with a client of its own.
269. A disk that stalls for a second and recovers moves no leader. *(operating)* Checked by the simulator's `slow_disks.rs`.
270. KafkaJS and old sarama publish no late record batch, even in a topic that was made again. They may have to abort. *(kafka-transactions)* Checked by the races of `kore-transactions`, and the simulator's `--transactions`.

## AJ. Queries, indexes, batches of reads and held calls

271. A filtered scan, a count and a sum are each of one instant, however many pages they have. They have every batch that was acknowledged before they began, and all of any other or none of it. *(tables, Scans)* Checked by the rules `filter` and `sum`, over HTTP.
272. Numbers compare exactly, and sums are exact, even of decimals. A row with no scalar at a condition's path is left out, and counted. *(tables, Filters and sums)* Checked by the rule `sum`, for two decimal places and rows that are not JSON.
273. Each page of a look-up is of one instant, has every batch that was acknowledged before it began, and is in the order of the index's fields and then of the keys. *(modelling, Indexes)* Checked by the rule `look-up`, for first pages over HTTP.
274. An index is built while writes go on, and again after a restart. No look-up is answered from one that is not whole. *(modelling, Indexes)* Checked by the rule `look-up`, for tables of 16 rows.
275. A look-up's cursor never expires. Backups and standbys have the definitions of indexes. A build waits while its node is above 82% of its memory limit. *(modelling, Indexes)* The independent check does not cover it.
276. A batch that only reads sees one instant, though it is usually not logged. *(commit, Reads)* Checked by the rules `cycle`, `stale-read` and `wrong-sum`.
277. A small batch of reads with no request ID, and a list of names, are served on full disks. *(CHANGELOG, What you will notice)* The independent check does not cover it.
278. A library holds the excess of an overload unsent, so a short one only delays calls. A held call never takes the place of a new one, and fails as `busy` shortly before its timeout. *(api, Overload)* The independent check does not cover it, since it uses no library.
