# Journal

Why Kore is as it is. Each entry opens with its decision, and then gives the problem, the options, the
measurements and the wrong guesses. An entry is a record of its day: it keeps its figures, and the names
that the code had then. [Former names](former-names.md) gives today's name for each.

This page lists the design decisions. [Bugs](bugs/README.md) and [runs and reviews](runs/README.md) have indexes of their own.

Read these five first:

1. [commit-protocol](commit-protocol.md): two-phase commit that never locks the hot key.
2. [parallel-commit](parallel-commit.md): a faster protocol, built and removed.
3. [old-disks](old-disks.md): what Raft needs when a disk can go back in time.
4. [cores](cores.md): why each shard serves its own sockets.
5. [simulation](simulation.md): how a run of a whole cluster is judged.

## Commit

| entry | question | decision | status |
|---|---|---|---|
| [commit-protocol](commit-protocol.md) | How does a batch commit across partitions? | By two-phase commit. The coordinator is one participant, the home, which votes last and so holds no lock across a round trip. | Stands. `hot-home` extends it. |
| [parallel-commit](parallel-commit.md) | Can a batch commit in one flush? | Parallel commit was built, is faster, and was removed: one partition's outage stopped the streams of others. | Stands. |
| [hot-home](hot-home.md) | Who coordinates the batches of a hot partition? | A participant's leader does, and sends home only the Decide. | Stands. |
| [contention](contention.md) | How can many batches share a few keys? | A bounded add can ask for escrow, and a crowded partition keeps doomed attempts out of its log. | Stands. Compare-and-set still loses 40% under overload. |
| [busy-keys](busy-keys.md) | How does a row expire while it is always locked? | A batch deletes the expired rows that it depends on. | Stands. |
| [routing-keys](routing-keys.md) | How do two keys share a partition? | By a separate routing key. Keys are hashed whole, as in Kafka. | Stands. |
| [inspecting-outcomes](inspecting-outcomes.md) | How does a restarted caller learn whether its batch committed? | It inspects the request ID, or cancels it to make "no" final. | Stands. `first-send` replaces its rule for late cancellations. |
| [first-send](first-send.md) | What keeps a late retry under a chosen ID from running again? | The ID has the date of its first send, and only its partition judges it. | Stands. `forgotten-ids` replaces its special cases. |
| [ordered-tables](ordered-tables.md) | How are the last 50 rows found quickly? | Replicas keep the indexes of scans, and a node merges the groups' pages. | Stands. |
| [indexes](indexes.md) | How are rows found by a field? | Each replica derives an index from its rows. A page is read again unless no group's part has changed since before it was asked for. | Stands. |
| [scans](scans.md) | How is a hash table listed? | From an ordered index that exists only while it is used, a bounded step for each request. | Stands. |
| [queries](queries.md) | How are rows filtered, added up and exported quickly? | On the shards, as part of a scan. A sum reads slots, and an export reads ahead. | Stands. |
| [table-snapshots](table-snapshots.md) | How does a scan see whole batches? | Leaders pause for one round trip, every replica keeps old rows, and each home settles what was undecided. | Stands. |
| [change-streams](change-streams.md) | How does a table publish its changes and expiries? | The command that changes a row publishes the event, on the same partition. | Stands. |
| [names](names.md) | How are names safe when a node's map is stale? | A dropped name stays reserved until every partition has logged the drop. Only the control group's leader may say that a name does not exist. | Stands. |
| [one-round-trip-reads](one-round-trip-reads.md) | Can a linearizable get take one round trip, with no lease? | Yes. The client asks a follower for its term while it asks the leader for the row. | Stands. |
| [unlogged-reads](unlogged-reads.md) | Can a batch read several partitions at one instant with no entry in a log? | Yes. It peeks at the versions, reads if they still hold, and otherwise locks. | Stands. |

## Raft and failures

| entry | question | decision | status |
|---|---|---|---|
| [raft-groups](raft-groups.md) | How do 512 partitions stop costing 512 logs? | They share 48 Raft groups, each with one state machine. | Stands. |
| [consensus-library](consensus-library.md) | Which Raft library? | TiKV's `raft` 0.7, because it does no IO and a group costs little. | Stands. |
| [usual-journey](usual-journey.md) | How can an entry cost less than it does in the library? | An append of the next entry, and its acknowledgement, take a compact fast path. All else goes through the library. | Stands. |
| [failover](failover.md) | How can a failover pause writes for only a moment? | A failure detector for each node triggers elections at once, and nodes tell clients of new leaders unasked. | Stands. The detector's timeout is now 200 ms. |
| [slow-nodes](slow-nodes.md) | What is done about a node that is slow but alive? | It compares itself with its neighbours, and transfers its leaders. | Stands. |
| [slow-disks](slow-disks.md) | What may a slow or stalled disk cost? | Only the time for which a commit needs it. No limiter takes a disk's latency for a queue, and a stall that has ended moves no leader. | Stands. |
| [catch-up](catch-up.md) | How does a follower catch up while the cluster writes? | It installs a snapshot's metadata first, takes the live log from there, and fetches a checkpoint second. | Stands. |
| [regrouping](regrouping.md) | How does a restore change the number of Raft groups? | It settles the batches in flight by ordinary entries, and moves all else with its partition. | Stands. |
| [backup](backup.md) | How is a running cluster backed up as of one instant? | Leaders pause for two round trips while each log gets a Cut, and replicas keep that state in their checkpoint files. An epoch in every message would miss what only clients know. | Stands. |
| [upgrades](upgrades.md) | How is a running cluster upgraded, and rolled back? | New formats wait for a cluster version, which takes effect once every node has marked its directory. Traced layouts catch unversioned changes. | Replaced, but for the traced layouts. |
| [upgrades-stop-all-nodes](upgrades-stop-all-nodes.md) | What does an upgrade promise, and how is that tested? | All nodes stop, the version rises by itself, and CI opens what earlier releases wrote. | Stands. |
| [upgrade-by-one-command](upgrade-by-one-command.md) | How do all nodes switch with no failed call? | Each prepares a quick start, and then runs the installed program in place. | Stands. |
| [tagged-records](tagged-records.md) | How can the map gain a field? | It is stored in MessagePack with names. Old layouts are frozen types, which are converted by name. | Stands. |
| [placement](placement.md) | Where do replicas go? | On consecutive nodes of a ring, so that few pairs of failures cost a partition its quorum. A dead node stays a member. | Stands. |
| [changing-racks](changing-racks.md) | Can a member change its rack? | Yes, at a restart. Balancing waits while only some nodes have one. | Stands. |
| [health](health.md) | What does `healthy` mean? | Every partition can commit, and any one node can be stopped now. | Stands. |

## Old disks, clones and clocks

| entry | question | decision | status |
|---|---|---|---|
| [old-disks](old-disks.md) | What if a node restarts on an old copy of its disk? | A restarted replica takes no part in Raft until it has heard from every other replica, or a peer attests that its disk is complete. | Probation stands. `flush-record` replaces attestors. |
| [accepted-gaps](accepted-gaps.md) | What ends a gap that no replica can fill? | An operator logs its range, and nothing is stored or deleted. A filler batch made a returning replica delete the real events. | Stands. |
| [backup-marker](backup-marker.md) | How does a backup know that its directory is the right one? | `kore backup init` leaves a marker on the volume. A look at `/etc/fstab` missed every other kind of mount. | Stands. |
| [continuous-backup](continuous-backup.md) | How is a cluster restored to any time? | Replicas keep their entries for a few seconds, and a backup stores them between cuts. A restore replays them from a base. | Stands. |
| [one-cut](one-cut.md) | How is a promotion decided once? | A promotion is a record that only grows, and a write counts only once the store has shown it. | Stands. |
| [lost-site](lost-site.md) | What stops a lost site that returns? | A lease that a majority renews by itself. | Replaced by [site-lease](site-lease.md). |
| [site-lease](site-lease.md) | What keeps two sites from both committing? | A lease that `follow` or all the standby's machines renew, and that a promotion waits out. | Stands. |
| [two-copies](two-copies.md) | What if two copies of one disk start on two sides of a cut? | A node names in advance the one peer that may attest, and a backup. | Replaced by `flush-record`. |
| [trust-disk](trust-disk.md) | What if an operator trusts a disk that did forget? | The group jumps to a new epoch of terms, and replicas that diverged start over. | Stands. |
| [lost-majority](lost-majority.md) | What if a majority is gone for good? | One command fences the lost nodes, and has each group's best survivor go on alone. | Stands. |
| [flush-record](flush-record.md) | What shows that a restarted node's disk is complete, if the network may lie? | Its machine keeps the position of its last flush in memory. | Stands. |
| [epoch-series](epoch-series.md) | How does a node that was only killed rule out a clone, while a replica is away? | The processes that hand one flush record on share an epoch's number, so a clone fences them all. | Stands. |
| [planned-reboots](planned-reboots.md) | How does a node return from a reboot beside a dead one? | Its groups drop the dead voter for the length of the stop, and a replica that stays up is its guarantor. | Taken out: an old disk could lose writes. |
| [clean-stop](clean-stop.md) | How does a node come back, at any address, while another is down? | A clean stop records who was absent, and only those are not waited for. | Replaced by [flush-record](flush-record.md). |
| [identity](identity.md) | Who is at an address? | Epochs fence clones, clients name the node that they mean, and an empty disk replaces only a member that can be spared. | Stands, but an empty disk now waits for a command. |
| [member-is-its-disk](member-is-its-disk.md) | What does an empty directory mean? | Silence. Only a command or the control group founds, replaces or retires a member, and no timer ends a wait. | Stands. |
| [time](time.md) | What if one clock is wrong? | Entries carry bounds on the time, taken from the clocks of a node and its neighbours. A lifetime starts at the upper bound and ends by the lower. | Stands. `cluster-time` changes which clocks are compared. |
| [cluster-time](cluster-time.md) | What if most clocks jump? | Cluster time runs with the monotonic clocks. | Stands. `one-rule-for-time` replaces its rules for stops and pauses. |
| [one-rule-for-time](one-rule-for-time.md) | How do stops and pauses count, with no operator and no round trip? | A lifetime ages only by measured time, and a key also by a stop that synchronised clocks show. | Stands. `no-time-no-service` ends its serving in doubt, and its tie-break. |
| [no-time-no-service](no-time-no-service.md) | What does a node do that does not know the time? | It serves nothing, until NTP, a peer or an operator tells it. | Stands. |
| [no-tie-is-won-alone](no-tie-is-won-alone.md) | May a node decide a tie of the clocks for itself? | It may give way, and otherwise waits for the other side. | Stands. |
| [assumptions](assumptions.md) | Which assumptions could Kore do without? | None of the six that stay. The rest are known issues. | Stands. |
| [delayed-deletions](delayed-deletions.md) | How can a key keep its expiry through a reboot, and never end early? | Its deletion is delayed, by a range of versions. | Stands. |
| [event-ages](event-ages.md) | How old is an event, if its date may be wrong? | Its log maps dates to measured time, in the replicated state. | Stands. |

## Storage and memory

| entry | question | decision | status |
|---|---|---|---|
| [write-ahead-log](write-ahead-log.md) | How is the log written? | By direct writes into zero-filled segments, with a checksum in every block. | Stands. Segments are now recycled. |
| [flushes](flushes.md) | How many logs, and how many syncs at once? | A node has one log. Up to four syncs overlap when the disk is slow. | Stands. |
| [checkpoints](checkpoints.md) | How is state saved without a pause? | A checkpoint saves the dirty rows a slice at a time, and is appended to the last one. | Stands. |
| [compression](compression.md) | How are stored events compressed? | A run of record batches becomes one packed record batch, at the flush. Readers get the original bytes. | Stands. |
| [logged-sizes](logged-sizes.md) | What do a limit in bytes and a quota count, and who deletes? | The leader logs each size once, any other event counts as zero, and only the log moves a start offset. | Stands. |
| [bundles](bundles.md) | How does a large Kafka record batch go through the log? | As one compressed part, which only a reader unpacks. | Stands. |
| [many-streams](many-streams.md) | How does a node with thousands of streams stay idle? | Periodic work visits changed streams at once, and the others in turn. | Stands. |
| [event-costs](event-costs.md) | What does an event cost on its way to the disk? | The fullest logs are flushed first, syncs are shared, and deleted files are blanked and reused. | Stands. |
| [events-written-once](events-written-once.md) | Should an event be written only to a log? | No. That saves a quarter of the bytes, but replays and retention pay far more. | Stands. |
| [event-format](event-format.md) | How are events stored? | As Kafka's record batches, the same bytes on disk and on the wire. | Stands. `tails` replaced its buffers. |
| [tiered-history](tiered-history.md) | How do old events move to an object store? | The partition's log lists objects that are named by their checksums. Each replica sees an object before it relies on it. | Stands. |
| [history](history.md) | How do old events survive without a sync for each write? | Segments are synced with each checkpoint, and holes are filled by ordinary fetches from peers. | Stands. |
| [read-errors](read-errors.md) | What if the device fails a read? | That is damage, and is repaired as a flipped bit is. | Stands. |
| [disk-footprint](disk-footprint.md) | Why did only long runs stall? | Runs overflowed the host's disk cache. The log is now kept to 2 GiB, and checkpoints are smaller. | Stands. |
| [background-writes](background-writes.md) | Why did p99 step up late in a run? | Files are freed in steps or reused, and checkpoints are written directly and paced, so that no flush of the log waits long. | Stands. |
| [checkpoint-segments](checkpoint-segments.md) | How do checkpoints shed short-lived rows? | They go to segments that are dropped whole, and the few survivors are appended to a base. | Stands. |
| [bytes-on-disk](bytes-on-disk.md) | Which of an update's bytes need not reach the disk? | What rows, request IDs and events repeat of their neighbours. Groups also take even turns at checkpoints, on a smaller ring of log. | Stands, but events now have deltas across record batches. |
| [runs-read-from-both-ends](runs-read-from-both-ends.md) | Can events share a header, and damage still cost only what it touches? | Yes. Each record batch depends only on a template, which its run has at both ends. | Stands. |
| [small-log](small-log.md) | How large should the log be? | A quarter of its limit, unless a replica or a backup is behind. | Stands. |
| [memory-layout](memory-layout.md) | How do rows fit in 64 bytes of overhead? | Rows lie in pages by size class, behind an index of 8-byte entries. That measured 58 bytes a key. | Stands. |
| [lean-state-machine](lean-state-machine.md) | What does applying a command cost, once groups are large? | Indexes grow a part at a time, rows are prefetched, and common parts are decoded by hand. | Stands. |
| [leaders-path](leaders-path.md) | What does an update cost its leaders, and what does it wait for? | Small envelopes travel in runs, ReadIndex rounds overlap, and a hot home's time is checked beside the Prepares. | Stands. |
| [period-by-load](period-by-load.md) | When does a shard nap, and what suits a small machine? | Only near its capacity, or when cores or packets are short. Eight shared cores get one shard a node and 18 groups. | Stands. |
| [fewer-shards](fewer-shards.md) | How many shards and Raft groups suit the lean commit path? | Nodes on one host share three cores in four. There are still 48 groups. | Stands. `period-by-load` changes both on small hosts. |
| [guided-build](guided-build.md) | How is the binary that users install built? | Twice, with a profile of the benchmarks in between. | Stands. |
| [the-meter](the-meter.md) | How is the cost of an update measured on a busy machine? | By counting instructions, stage by stage. | Stands. |
| [lean-commit](lean-commit.md) | How did an update come to cost 55,000 instructions in place of 126,000? | One path, whose sub-batches, commands and letters are read in place. It has each step's gain. | Stands. |
| [flat-sub-batches](flat-sub-batches.md) | How does a replica read a sub-batch cheaply, with no larger log? | In place, as operations with fixed heads. The fingerprint stays. | Stands. |
| [one-pass-sweep](one-pass-sweep.md) | What does it cost to expire a row? | One pass, which hashes and decodes no row. | Stands. |
| [apply-path](apply-path.md) | What is left of the cost of applying, and what removes it? | Commands are read in place, a Prepare is looked at once, and intents and locks are prefetched too. | Its formats and maps gave way to [flat-commands](flat-commands.md). |
| [flat-commands](flat-commands.md) | How are commands, intents, records and locks laid out, so that a replica does little for each? | Fixed layouts that are read in place, and one ring for each. | Stands. |
| [letters](letters.md) | How do leaders pass a batch's commands to each other cheaply? | A letter is written once, and copied into the log as it came. | Stands. |
| [watermarks](watermarks.md) | How does home learn that a participant has applied a decision, without an Ack? | Each Vote carries the position of the oldest intent. | Stands. |
| [waiting-for-memory](waiting-for-memory.md) | Why does everything cost five times what it should? | TLB misses are much of it, so a busy node uses huge pages, and a background thread takes their page faults. | Stands. It reverses a choice in `rounds`. |
| [stream-quotas](stream-quotas.md) | How is one stream kept from filling the disks? | Each node enforces its share of a quota, through the pressure reports. A stream with none is stopped at half of a crowded disk. | Stands. |
| [limits](limits.md) | Who refuses writes when a node is nearly full? | The node tells all others, and a batch's home refuses before anything is logged. | Stands. |
| [ballast](ballast.md) | How does a full disk find room for a rewrite? | The node owns that room in a file, and lends it to the draft. | Stands. |
| [broken-links](broken-links.md) | What if a link breaks between two nodes that run? | A third node relays the connection, and nodes probe each other with new connections. | Stands. |
| [client-detours](client-detours.md) | What if only a client cannot reach a leader? | Another node copies the bytes of its connections, with TLS from end to end. | Stands. |
| [client-memory](client-memory.md) | How much memory can clients hold? | All ports share two budgets, which evict the stalest connection. | Stands. |
| [spare-connections](spare-connections.md) | How does a node that is full of clients answer status calls? | On brief spare connections, which serve only operators' methods. | Stands. |

## Threads and the network

| entry | question | decision | status |
|---|---|---|---|
| [threads-and-connections](threads-and-connections.md) | How do the workers get threads and sockets? | Threads hand work over once for each pass of the event loop, and never once for each request. | The rule stands. `cores` and `packets` replaced the layout. |
| [rounds](rounds.md) | Why did an update cost 400 µs? | Wake-ups and small writes were most of it, so a busy worker waits briefly between passes and does more in each. | Stands. `cores` reverses what it says of pinning. |
| [fronts](fronts.md) | How are thousands of quiet connections served? | By a poll for each thread, with no task or buffer for a connection. | Stands. Since `cores`, the shards' threads do it. |
| [cores](cores.md) | Why was latency high with idle cores? | Threads were waiting for a core. So each shard serves its own sockets, on one thread with a core of its own. | Shards still serve their sockets. `elastic-threads` replaced fixed threads. |
| [ceding](ceding.md) | How does a hot partition get a thread to itself? | A busy shard migrates its other partitions to the node's other shards. | Stands. |
| [elastic-threads](elastic-threads.md) | How many threads should a node run? | As few as keep up. Shards are tasks, dealt to threads by load. | `fixed-threads` replaces it. |
| [fixed-threads](fixed-threads.md) | What makes the tail under load? | Shards that wait for a core. So a busy shard has a thread and a core to itself, and a quiet node has one thread. | Stands. |
| [one-machine](one-machine.md) | What did the work for a fleet cost on one machine? | Latency, and shedding under overload. Part of each was won back. | Capacity is still below that of `aa64b0d`. |
| [packets](packets.md) | How can nodes send fewer packets? | Shards share connections, and a busy node holds messages for up to one round trip. | `holds` replaces the hold. |
| [pacing](pacing.md) | What waits on a busy node? | Iterations and flushes keep one period, and leaders propose once in a round of several. Threads stay elastic. | `period-by-load` keeps it only for crowded nodes. |
| [holds](holds.md) | How does a wide cluster send few packets? | Each connection keeps a gap between packets, which grows with the busy connections and the round trip. | Stands. |
| [packets](packets.md) | How can nodes send fewer packets? | Shards share connections, and a busy node holds messages for up to one round trip. | `pacing` replaces the hold. |
| [pacing](pacing.md) | What waits on a busy node? | Iterations and flushes keep one period, and leaders propose once in a round of several. | `period-by-load` keeps it only for crowded nodes. |
| [pipeline-transport](pipeline-transport.md) | gRPC streams, or framed TCP? | The Rust client uses framed TCP, which costs about 60 µs less for each update. Nodes serve both. | Stands. |
| [overload](overload.md) | How does a node survive twice its capacity? | Each pass of a shard starts at most 128 client requests. The rest wait in a fair queue, which sheds load, as clients do too. Late votes limit a leader's batches in flight. | [overload-gate](overload-gate.md) replaced the shedding. |
| [overload-gate](overload-gate.md) | How does overload cost only the excess? | Each shard finds the share of requests that keeps its queue short. Clients and nodes apply it by one ticket for each request. | Stands, but libraries now [hold what it refuses](stalls-are-not-overload.md). |
| [stalls-are-not-overload](stalls-are-not-overload.md) | How does a stall or a surge only delay calls? | A library holds a refused call until the gate opens. A gate closes early only if the load has risen. | Stands. |
| [cost-of-a-command](cost-of-a-command.md) | What does applying a command cost? | Cache misses, mostly. Sub-batches now stay encoded, which saved a quarter where we had aimed for two thirds. | Stands. |

## Consumers and clients

| entry | question | decision | status |
|---|---|---|---|
| [tails](tails.md) | How does a commit wake its consumers? | A shard only marks the partition as changed. One task wakes all subscribers, and coalesces the wake-ups. | Stands. The longest delay has since grown. |
| [fan-out](fan-out.md) | How are hundreds of readers served? | They share a tail cache, a busy leader sends them to followers, and reads from disk are throttled. | Stands. The next entry retunes it. |
| [consumers-on-a-wide-cluster](consumers-on-a-wide-cluster.md) | Who serves a hot partition's readers? | Its followers do, and pushes are fewer where packets are scarce. | Since `placing-readers`, the leader keeps a share where it has room. |
| [groups](groups.md) | Where do consumer groups live? | In rows, which their coordinator writes by ordinary batches. Each partition's owner fences its committed offset. | Stands. |
| [idle-groups](idle-groups.md) | What becomes of a group that nobody uses? | It keeps its offsets, and gives up its slot when slots run short. | Stands. |
| [kip-848](kip-848.md) | How are consumers with `group.protocol=consumer` served? | As a third kind of member in the one coordinator. Only a partition's owner commits its offset. | Stands. |
| [group-start](group-start.md) | Who fixes where a new group starts? | The coordinator, in the batch that admits the first member. | Stands. |
| [key-placement](key-placement.md) | What keeps a Kafka producer from splitting a key that native batches write? | The first writer settles who places keys, and the other kind is refused. | Stands. |
| [dead-letters](dead-letters.md) | What does a consumer do with an event that always fails? | It finds the event by bisection, retries it in place, and commits it to a dead-letter stream with its offset. | Stands, but for the limit on attempts. |
| [only-handlers-make-dead-letters](only-handlers-make-dead-letters.md) | When does a processor give up on an event? | Only when its handler says so. Any other failure is retried for ever, and shown to operators. | Stands. |
| [kafka](kafka.md) | How does Kore speak Kafka's protocol? | Its requests become ordinary batches and reads. An idempotent producer's sequence is a row that its batch compares and sets. | Stands. `kafka-producers` closes two gaps. |
| [kafka-producers](kafka-producers.md) | What of retries that differ, and of forgotten producers? | A retry is known by a digest of its records, and no producer is told that it is unknown. | Stands. Its record batches are now pipelined. |
| [kafka-transactions](kafka-transactions.md) | Where do an open transaction's records wait? | As rows on their own partitions. One batch commits them, and publishes them in bounded steps. | Stands. |
| [late-kafka-requests](late-kafka-requests.md) | What keeps a late Kafka request out of the next transaction? | Its client must repeat it, unless its connection is known to be current. Only a setting exempts KafkaJS. | Stands. |
| [unnamed-offsets](unnamed-offsets.md) | What stops a zombie whose Kafka transaction names no member? | A group that has had members refuses such offsets, unless its setting accepts them. | Stands. |
| [kafka-admin-errors](kafka-admin-errors.md) | Where do admin requests, settings and sizes differ from Kafka's? | 280 requests were compared with a real broker. An event may have 4 MB, and compaction keeps the last record. | Stands. |
| [kafka-topics](kafka-topics.md) | How do topics change while they are in use? | Settings change in the map by compare-and-set. A start offset is a row on its own partition. | Stands. |
| [compaction](compaction.md) | How do replicas that compact on their own stay in agreement? | Record batches keep their ranges of offsets, and say how clean they are. Stale ones are backfilled. | Stands. |
| [client](client.md) | How do 2,500 clients find new leaders? | Calls wait while the client refreshes its metadata, and are sent again only when the connection or the leader changes. | Stands. Since `failover`, nodes also push leader changes. |
| [client-libraries](client-libraries.md) | How do other languages get the Rust client's behaviour? | They speak the framed transport alone, to one written protocol, and one suite tests them through thin drivers. | Stands. Its rates are from a busy machine. |
| [java-client](java-client.md) | How does Java get both blocking calls and futures? | Blocking sockets, calls as state machines, and futures that complete on a pool. | Stands. Its rates are from a busy machine. |
| [python-client](python-client.md) | How does one Python library serve both threads and asyncio? | The blocking client runs the asyncio client on a thread of its own. | Stands. Its rates are from a busy machine. |
| [typescript-client](typescript-client.md) | How does Node get the same promises as the other libraries? | A port of the asyncio client, with `bigint` and `AbortSignal`. | Stands. Its figures are from a busy machine. |
| [import](import.md) | How does an import read files as people save them? | The contents show the format, and nothing else is guessed. | Stands. |
| [client-cost](client-cost.md) | What does a client cost? | A caller now writes to the socket itself, and the load generator batches its work. That took an update from 107 µs to 43. | Stands. |
| [retry-storm](retry-storm.md) | What stops callers who retry at once from keeping a cluster overloaded? | A client knows a repeated call by its keys, and sends repeats only as fast as they are served. | Stands. |
| [lean-client](lean-client.md) | Why does the generator cost more than the prototype's? | Cold memory in its own code. At equal load, the kernel's part is the same. | Stands. |
| [lean-edges](lean-edges.md) | What can be saved in the clients, their sockets and the codec? | Little in the kernel: io_uring gained nothing. The direct codec still pays. | Stands. |
| [responses-together](responses-together.md) | What is left to save in the client and the generator? | Waits for memory, which overlap when the ready links are read together. The kernel's part is the prototype's. | Stands. |

## Security and monitoring

| entry | question | decision | status |
|---|---|---|---|
| [security](security.md) | Where are users and TLS handled? | At the node where a request arrives. The core knows of neither. | Stands. |
| [rotation-and-names](rotation-and-names.md) | How do clients outlast new credentials and failing name servers? | Each connection reads the files again, and falls back on a name's last addresses. | Stands. |
| [metrics](metrics.md) | How are metrics counted without slowing the shards? | Each thread has its own counters, and a scrape adds them up. | Stands. |

## Testing

| entry | question | decision | status |
|---|---|---|---|
| [simulation](simulation.md) | How does the simulator judge a run? | It searches for a serial order on a plain table, guided by row versions. A search that gives up is a failure. | Stands. |
| [mutants-and-models](mutants-and-models.md) | How do we know that the tests can fail? | Known bugs are planted in a scratch copy, and each must be caught. A model checker runs the real commit protocol. | Stands. |
| [ci-stages](ci-stages.md) | How does CI take half the time? | Its stages run side by side, each with a share of the cores. | Stands. |
| [sound-ci](sound-ci.md) | How does CI fail only for a wrong change? | It checks for room, owns its files, skips nothing, and judges each run by itself. | Stands, with parts not done. |
| [promise-list](promise-list.md) | What does the independent check hold Kore to? | 278 numbered promises. | Stands. |
| [fault-suite](fault-suite.md) | How are real processes judged? | From what clients sent and got back, both by row versions and by Porcupine. | Stands. |

## Benchmarks

| entry | question | decision | status |
|---|---|---|---|
| [load-generator](load-generator.md) | How can the benchmark be believed? | The load is open-loop, paced by `timerfd`, and every answer is verified in bounded memory. | Stands. |
| [peers](peers.md) | Is the comparison with other systems fair? | PostgreSQL, etcd and Kafka were each tuned, and one search and one rule judge them all. | Stands. |
| [other-traffic](other-traffic.md) | What of contended keys, large values and idle clusters? | Under contention, the oldest batch in backoff retries whenever another is answered. Nothing else needed a change. | Stands. |
| [fleet](fleet.md) | What changes at forty nodes? | Many generators verify one run by exchanging sums of hashes. Packets for each update grow with the cluster, and little else does. | `packets` acts on it. |
| [spreading-leaders](spreading-leaders.md) | Where do a dead or overloaded node's leaders go? | Successors alternate by a group's rank. A node whose own work fills its link sheds one cold group at a time. | Stands. |
| [snapshot-window](snapshot-window.md) | How does a snapshot fill a link with a long round trip? | The receiver grants a window, and the replica with most room streams into it. | Stands. |
| [bulk-budget](bulk-budget.md) | How do commits go before readers and snapshots? | Each node limits its bulk bytes when its heartbeats queue, and finds the rate by itself. | Stands. |
| [placing-readers](placing-readers.md) | Which replica serves a busy partition's reader? | The one whose node sends the fewest bytes, which may be the leader. | Stands. The next entry adds other nodes. |
| [relays](relays.md) | Who serves more readers than three links can? | Nodes with no replica, each from one copy. They are filled before any link is. | Stands. |
| [one-node-for-each-client](one-node-for-each-client.md) | Should a client send all its calls through one node? | No. It saves the client packets, and costs the nodes more. | Stands. |
| [thousand](thousand.md) | What changes at a thousand nodes? | The control group's nodes ended up with every other as a neighbour, and sent each the whole map. Now no node has more than eight, and maps travel as changes down a tree. | Stands. |

## Fixes of 0.4.0

| entry | question | decision | status |
|---|---|---|---|
| [forgotten-ids](forgotten-ids.md) | How does a partition know which chosen IDs it has forgotten? | A row keeps the dates that it has answered, and deleting it adds them to a short list of ranges. | Stands. |
| [root-stays-off](root-stays-off.md) | How does a renewal leave root as it was? | The hash from `kore certs issue` only keeps root on. | Stands. |
| [stored-origin](stored-origin.md) | From which map does the control group's log start? | From one that is stored. An older cluster logs its whole map at the upgrade, and voters compare their maps. | Stands. |
| [absent-objects](absent-objects.md) | When is an object in a directory absent? | Only if the request has found the marker through the same descriptor, and a listing lacks the name. | Stands. |
| [discards](discards.md) | When may a node delete a replica that its map has dropped? | Once a majority of the group's replicas attests to its last entry, and misses no event. | Stands. |
| [retried-changes](retried-changes.md) | How does a late retry of a change of the map apply only once? | It carries the map's version from before its first send, and is refused once its token may be forgotten. | Stands. |
| [incapacity](incapacity.md) | What if a leader cannot serve, and its followers can? | One type says what a replica lacks. Eligibility matches on it. | Stands. |
| [paced-sweeps](paced-sweeps.md) | How do rows that expire together stall nothing? | A sweep carries limits that its leader takes from an allowance of the shard. | Stands. |

## Names

| entry | question | decision | status |
|---|---|---|---|
| [former-names](former-names.md) | What are the names in older entries and commits called today? | Most were replaced by the words of Raft, Kafka and CockroachDB. | A record. |
