# The fixes of release 0.3.0

**Release 0.3.0 fixes many faults of 0.2.0 that could delete events, skip or double them, or give a wrong answer.** [The changelog](../../CHANGELOG.md) says what users must do. This entry has the single fixes and their costs.

## Signs that an earlier release lost data

Kore kept no trace of most of these, so compare with your own records.

| if you did this | what could happen | how to tell |
|---|---|---|
| Used `--retention-bytes`, and replaced nodes, turned on the tier, restored or promoted a standby | Events within the limit were deleted. | The oldest offset jumped while the stream was under its limit. An earlier full backup has the events. |
| The same on a compacted stream, or only took a backup or had a node down | Live keys were deleted, perhaps on one replica. | Read the keys through each node. Replace the disk of one that starts later than its peers. |
| Conditioned a write on a counter's version from a scan | It erased an add. | Compare the counter with its events. |
| Ran Kafka transactions through a failover, or made a topic again | One committed without acknowledged records, or with aborted ones. A paused Streams instance doubled its output. | Compare the topics with the producers' records. |
| Migrated with MirrorMaker from brokers that set the retention or cleanup policy for all topics | The topics got Kore's defaults, and delete events after 7 days. | Compare `kore stream list` with Kafka's settings, and correct them at once. |
| Added partitions to a topic | A group skipped their first events. | Read those events again. |
| Repeated DeleteTopics or AlterConfigs in an outage | The first copy dropped a new topic, or undid a later setting. | Check the topic and its retention. |
| With a library, sought after a failed commit or before the first poll, started a group at the end, rewound after a failed `commit_offsets`, left Python's `with` early, or raced a TypeScript poll | Events were skipped or doubled. | They are still in the stream. Compare it with their effects. |
| Gave a time with a fraction and an offset to `cancel`, `group reset` or `restore --at` | The offset was dropped, so a committed batch was called aborted, or events were skipped. | Inspect those batches' effects. |
| Promoted with `--site-is-lost`, or `promote` printed a time far older than the lag | Both sites committed the same batch, or the second lacks some. | Compare the sites' tables. |
| Had a backup's volume remounted | Later restore points cannot be restored. | `kore backup list` now ends a span at a hole. |
| Exported through a pipe, or resumed an import from the line that it named | Rows are missing. | Count them. |
| Secured a cluster during its continuous backup | Its standby and restores serve with no token. | Check that their nodes have `--certs`. |
| Ran `recover` or `trust-disk`, which brought deleted or compacted events back | Later incremental backups, bases and the standby lack those events. | Compare a restore with the cluster. Take a full backup. |
| Had a transactional ID's partition stopped for over an hour, with its transaction open | It committed without its records on other partitions. | Compare the topics with the producer's records. |
| Started a lone node, or most replicas, while their disks failed reads | A sound checkpoint was deleted. | A partition's older rows are gone. Restore a backup. |

Replace any token or S3 session token that an error or `kore cluster status` has shown.

## Other fixes

- All of a batch's TTLs count from its commit. A paused or rebooted machine no longer moves a timer, and several rare faults no longer end a key early or show it late.
- A leader whose machine was paused no longer shows an expired key to a get that overlaps its put.
- Live scans show only sums that existed, and scans outlive an added, paused or restarted node. An event no longer follows that of a later batch which changed a key that it had checked.
- A node whose disk stays full can still vote in a few elections, for which it owns 1 to 8 MiB more.
- Up to 64 nodes, fast clocks on a minority end no key early, because every node exchanges heartbeats with every other.
- No event is dated early after a power cut or a restore, and no expired key is shown. One monotonic clock that jumps or runs fast ends no key early, even on a leader or beside a dead node.
- Reads from a time, Kafka's too, find events that an earlier release dated too early after a stop, and the search by key finds them after a stream has grown.
- An import works over a slow link, keeps expiry times across an outage, and reads times as PostgreSQL and spreadsheets write them.
- Backups work through retention, restarts, moves, a hot partition, a cut-off node and S3's timeouts. `--at` considers backups by hand, and passes over a damaged base. Restores bring back no deleted events, unless an earlier release stored the point.
- Groups of Kafka's new protocol work after a restore. A Kafka producer that sends too fast is slowed, and not cut off. A late heartbeat no longer gives one partition to two consumers. A commit or deletion of offsets whose client gave up while it waited in a node no longer undoes a later commit. A node that has been cut off since it started answers no Metadata.
- A hung member no longer takes its partitions back. `commit_offsets` no longer leaves out a partition that the member has lost and regained. Every library asks its seeds again once it can reach no node.
- TypeScript's dead letters keep a creation time above 2^53 exactly. `kore group describe` shows no lag for a partition that has no committed offset, if it cannot read the oldest event.
- A retry under a chosen ID never runs again, and a cancel never denies a batch that committed. A batch whose chosen ID is kept briefly is resent after a failover. Every library shows whether a scanned row's expiry is in doubt.
- `update` reports no false abort when an absent key comes and goes. A handler's lost snapshot does not stop its processor. A dead process's late join stops no static member.
- No reader gets part of a large Kafka transaction before its partition has all of it. Metadata has every earlier change, and DeleteRecords waits for the replicas.
- Writes resume after scattered deletes, and after a node has caught up near its memory limit. Scans, waiting fetches, idle groups, large descriptions and Kafka's transactions no longer stop them. `kore group list` shows dormant groups, and the metrics have every group's lag in turn.
- The log stays within `--log-size` under a burst of writes, and within a quarter of the disk, but for a [known issue](../../docs/known-issues.md). The tier, the default quota and the planner count the room that a shared file system really has. An upgraded node starts on a full disk.
- A new tier comes on once every running node has `--tier`, so a rolling restart stays healthy. A slow or hung tier keeps no node from starting, and no consumer from its other partitions. The status names a damaged object and a failed read.
- A catch-up that the writes have outrun goes on with a new, smaller checkpoint, also after its sender has restarted. A group that waits for one replica's checkpoint, as in `recover`, serves sooner on a slow disk. A node that is killed just after a change to the map needs only a quorum to start.
- Leaders leave a node that loses incoming packets, and both of two very slow neighbours. A node that has moved takes no stale address from its peers.
- `kore stream gaps --accept` lets the status and backups pass events that no replica has, and deletes nothing. The table of `kore stream gaps` has a new last column, and its JSON a new list, `accepted`.
- A standby keeps its copy at a gap until the new base has proved sound.
- No user can freeze a node with a pattern, or take all of its connections, tails or waiting fetches. Quotas hold however many tails a user has, a throttled consumer still commits, and every use of `admin` is audited.

## What the fixes cost

- The main job [runs about as fast as before](timing-of-the-fixes.md).
- `--retention-bytes` counts [what events took when first stored](../../docs/limits.md#what-counts-towards-a-streams-limits), also in the tier. A disk holds up to 20% more than the limit, where it held 12.5% more. A compacted stream holds a second copy while a backup runs.
- A backup needs every replica of a stream partition whose last deletion was an earlier release's, since they may start at different offsets.
- A replica that replaces a silent node's reads back the tier's objects that were evicted meanwhile. If one is damaged, the move waits for that node, which has the last good copy.
- Retention needs a majority of the partition. Moves of replicas end only after a running backup, unless a node is down.
- A write to a key that a batch has checked or read waits until that batch's events have offsets. A scan's first page takes one more round trip.
- A leader holds requests for about 0.4 s after its wall clock jumps forward, or stops being synchronised.
- Kafka's clients must repeat a request that could be late, which they do by themselves after 20 to 500 ms. Changing or describing a topic fails after two seconds without the control group.
- Readers of a partition wait while a large Kafka transaction is published there. Metadata takes a commit in the control group, or 500 ms without it. DeleteRecords takes up to a second longer.
- Writers wait when checkpoints fall behind the log, so keep `--log-size` above the size of the largest Raft group. From 82% of its memory limit, a node refuses scans of large unordered tables.
- Leaders read the tier's objects back once a week. A quiet stream partition with a long history keeps up to 1 MiB on the disks beyond `--tier-after`. The search by key reads every partition of a stream that an earlier release made.
- A library's join takes up to four more round trips, unless it starts at the oldest event, and fails while a partition with no committed offset is down.
- One user gets at most four fifths of a node's connections, tails and waiting fetches.
- `kore standby promote` reads its cut before it decides, and `kore backup follow` reads back a 24th of the backup at each base. After a gap, a standby reads the base twice.

## What earlier releases changed

These lists were in the changelog, and describe each release as it was.

### 0.2.0

- A node that reboots beside a lost disk waits for `trust-disk`, as it does beside a dead machine. A lost disk leaves three nodes one copy short until you replace it. Two nodes can no longer shrink to one.
- Without synchronised clocks, requests wait for keys that may have expired in a stop of all machines. They can also wait for a key that was put in the last second before most of its replicas rebooted.
- A scan of a whole table pauses writes for a round trip, and a rolling restart can end it.
- A new stream's first keyed write needs the control group. A batch with an unknown name needs its request ID's partition.
- A partition refuses new data while it needs a replica whose disk is full. Each node keeps up to 32 MiB in `log-reserve`, so that it can still vote then.
- With synchronised clocks, a stop of all machines needs no `accept-clocks`.
- No stop or restore ages an event or a request ID. Events from before the upgrade are kept longer by all earlier leaps of `accept-clocks`, up to one more retention.
- A node that was only killed, however often, needs no operator beside a dead machine or a lost disk.
- A key whose time may have lacked a pause keeps its expiry time, and is deleted later.
- Nodes that were paused with most of their neighbours catch up with cluster time.
- Scans, counts and exports never show part of a batch.
- In Go and Java, a handler that changes an event's bytes no longer changes its retries or its dead letter.
- The default of `--shards` is divided among the seeds that share a host, and is at most 16. A quiet node runs them all on one thread, unless `--min-threads` is above 1.
- Under lasting overload a node refuses reads first, and batches last. The Rust, Go, Java and Python libraries pace calls that an application repeats after a failure.
- Under 60% of its disk, a node reuses checkpoint files, and rewrites them later if it is busy. They can then take four times the tables' size, and a restart reads more.
- A busy cluster of nine nodes or more holds messages between nodes briefly, so that they share packets. A batch's locks on other nodes may then be released up to 20 ms later.
- A nearly full network no longer makes a cluster refuse most batches, or pass leaders from one busy node to the next.
- A node with thousands of streams idles on less CPU.
- A retry gets its first outcome even after a drop.
- An order update takes five round trips, and took seven.
- A dropped stream or one broken link no longer stalls other writes.
- `--retention-bytes` takes units, and lowering it frees the disk within seconds.
- A backup's `?endpoint=` wins over the environment, and outages of S3 are retried. A 403 for a missing key, or a stray key, fails no backup.

### 0.1.0

- **An operator is needed** to found a cluster whose nodes have `--join-only`, to accept the clocks after all machines were off for over 30 s, and when a node reboots while another is down.
- **While the control group has no quorum,** a secured cluster serves only root after 15 s. Lists of names fail, as do most reads of a whole stream, and retention frees no space.
- **A partition with no majority** cannot be fetched from.
- **A batch whose chosen ID is kept for 2 minutes or less** is not resent after a failover, and ends as unknown.
- **Near a memory or disk limit,** reads with a request ID and deletes with a chosen one are refused.
- **A Kafka member's commit** is refused if it names a partition that has gone to another member.
- **Batches cost more CPU and round trips,** and adds to one counter take turns in more cases.
- **Row versions** jump to about 2 x 10^15 in a restored cluster.
- **An HTTP tail** of a whole stream must be resumed with `*` at the end of its `partitions`, or it misses added partitions.

The new commands are `kore cluster init`, `kore cluster forget`, `kore stream gaps` and `kore stream trim`.
