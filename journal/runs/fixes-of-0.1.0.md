# The fixes of release 0.1.0

**Release 0.1.0 (`7e9ce451`) only fixed bugs. This is its changelog as first written: each fix and its cost, by the number of
[the bug's entry](../bugs/README.md).** The release before it was `b0ff177b`.

## How to upgrade

**The upgrade needs a stop of all nodes,** because the peer protocol has changed. Data directories and backups stay readable.

1. Wait until `kore cluster status` is healthy, and take a backup. Start or remove any dead node, because each node waits
   for all its peers at its first start.
2. Let Kafka's producers flush, and stop them ([known issue 311](../../docs/known-issues.md)).
3. Give every node `--join-only`. A member whose only seed is itself no longer starts without it. The files in `deploy/` for
   systemd and Kubernetes have it.
4. In containers, keep `/dev/shm` across restarts, or name a tmpfs that lasts with `--runtime-dir`: see [containers](../../docs/containers.md).
5. Stop every node, and start each with this release. Leave the machines running, or the stop may need `kore cluster accept-clocks`.
6. Run `kore cluster status --wait 10m`. To roll back, stop every node again, and start each with the old release.
7. Run `kore cluster upgrade --yes` with this release's command. That cannot be undone. **Many fixes take effect only then,** at cluster version 3.
8. Upgrade the client libraries, which have fixes of their own, and the command that takes your backups.

## What you will notice

These now need an operator:

- **A new cluster** whose nodes have `--join-only` is founded by `kore cluster init`, once. A cluster of one takes a second node only
  after a restart with that flag.
- **After all machines were off for over 30 s,** run `kore cluster accept-clocks`. Until then the status is unhealthy, and requests wait
  for keys that may have expired.
- **A node that reboots while another is down** waits for that one, or for `kore cluster trust-disk`, even after a clean stop. So does one
  with a new `/dev/shm`, or on a virtual machine that was paused for seconds. A disk from another machine or container also needs `--original-is-gone`.
  With `--replicas 1`, it waits whenever the control group has no leader.
- **If most of a partition's disks are known to be old copies,** it waits for `trust-disk` or `kore cluster recover`.
- **An empty node does not start** while a volume that `/etc/fstab` lists for its directory is not mounted.

These now wait or fail, where they could give a wrong answer:

- **While the control group has no quorum,** a secured cluster serves only root after 15 s. On any cluster, lists of names fail, and so do most
  reads of a whole stream that name no partitions. Retention frees no space.
- **A partition with no majority** cannot be fetched from.
- **A batch whose chosen ID is kept for 2 minutes or less** is not resent after a failover, and ends as unknown. Keep IDs for longer.
- **Near a memory or disk limit,** reads with a request ID and deletes with a chosen one are refused. A node is also near its disk limit once its
  largest partition would hardly fit twice.
- **A Kafka member's commit** is refused if it names a partition that has gone to another member.

Applications may see:

- **More CPU and more round trips.** The main job takes about 13% more CPU, and about 2 ms longer. Each logged step of a batch takes one more round trip, so transfers between accounts are about 30% slower. A fetch takes one or two more.
  Adds to one counter take turns in more cases. [The costs](#what-the-fixes-cost) has the figures.
- **Row versions** jump to about 2 x 10^15 in a restored cluster.
- **An HTTP tail** of a whole stream must be resumed with `*` at the end of its `partitions`, or it misses added partitions.

The new commands are `kore cluster init`, `kore cluster forget`, `kore stream gaps` and `kore stream trim`. The new flags are `--runtime-dir`,
`trust-disk --original-is-gone` and `accept-clocks --after-pause`.

## What the fixes cost

- **Protocol.** The peer protocol is now version 5. So an upgrade from `b0ff177b` cannot be rolling: stop every node, and start
  each with this release. The data directories are kept.
- **Format.** Fixes that change what a log holds, or how it is applied, take effect at cluster version 3. After the upgrade, run
  `kore cluster upgrade`.
- **Speed.** The main job takes about 13% more CPU, and its median latency is about 2 ms higher. That is from five alternate runs each of `b0ff177b` and `a06f38f0`, on one 32-core machine:
  `kore bench orders --local 3 --rate 40000 --warm-up 10s --duration 15s`. All were verified, and no update failed. These are their medians and ranges, before and after.
  The nodes' CPU for an update went from 376 µs (341–403) to 426 µs (422–440). The p50 went from 7.3 ms (6.8–8.6) to 9.5 ms (9.0–10.1), and the p99 from 11.3 ms (10.7–21.1) to 16.7 ms (14.2–18.4).
  On a machine that is nearly full, [a rejoin](../catch-up.md#a-rejoin-under-the-main-job-after-the-fix-of-bug-81) took up to twice as long. Capacity was not measured, nor were most of the costs below.

### Formats and protocols

- **19.** A data directory has a new file, `synced`, which takes one more sync for each segment of the log.
- **25.** A data directory has two new files, `map` and `map.copy`.
- **42.** A restored cluster's row versions jump to about 2 x 10^15, as they do after `trust-disk`.
- **43, 143.** Table numbers last for about 10,000 epochs of the control group, where they lasted for 53,000. After each, a new table or stream waits until every partition has a leader.
- **71.** A Kafka producer's row is 80 bytes longer.
- **73.** A tail's push has a new field, which older libraries ignore.
- **110.** From cluster version 3, an event segment has a salt in its header. In an older one, a bad sector may cost a replica up to 64 KiB of events.
- **120.** Each idempotent Kafka record batch writes a second row, of up to 110 bytes.
- **144.** From cluster version 3, a checkpoint holds its partition's term history. After `trust-disk` or `recover`, a leader's heartbeats carry up to 64 terms for each epoch.
- **153.** Calls and descriptions have a new field, `date_ms`, which counts from cluster version 3. After `accept-clocks`, each client's first batch with a chosen ID takes a refresh and a retry.
  A copy that waits for longer than its ID is kept, and over a second, is sent again.
- **221.** Two messages between `kore backup` and the nodes have changed, so take backups with this release's command.
- **234, 235.** An answer to a ReadIndex is about 8 bytes longer. A node that has been paused writes about 50 bytes more with each heartbeat.
- **276.** A reader that resumes an HTTP tail of a whole stream must add `*`, which an older node refuses.
- **279.** A directory that a development build wrote at cluster version 3 can be carried over only by a backup.
- **324.** The client protocol gives a meaning to the lowest bit of `date_ms`.
- **410.** Rows that have a TTL cannot be exported until the clocks are corrected or accepted. A page of a scan has a new field, `expiries_in_doubt`.
- **425.** An empty directory replaces a learner up to a second later. A replica's status has a new field.
- **554.** `AlterClusterRequest` has `drop_topic`, and the control group's log has an entry for it, from cluster version 3.

### Speed

- **2.** Each page of a record batch of over 5 MiB, which only the last release wrote, reads and decodes all of it.
- **3.** A partition with no majority cannot be fetched from. A fetch, a new tail, and a Kafka consumer's first fetch or seek take one more round trip, or two at a follower.
- **39.** While a neighbour is silent, a node sends its map to up to eight other members a second.
- **56.** Adds to one counter take turns if its table has a change stream.
- **57.** A get of a key that has just expired costs a log entry, and waits while an undecided batch holds the key. A scan may wait 100 ms for a sweep.
- **63.** Batches that have events away from their home take turns on a counter, unless their adds are unbounded and the cluster is at version 3.
- **64.** On a busy counter, an escrow add takes up to half a second longer to abort. Escrow adds take turns until the
  cluster is at version 3.
- **76.** During an election, Kafka's metadata may wait half a second for a frozen node.
- **81.** A node that catches up can exceed `--catch-up-rate` by twice the rate of writes to the partitions that it fetches.
- **90.** Each node sends 9 KB a second more to each neighbour.
- **97.** A participant's leader decodes each Prepare once more.
- **160.** A get of a key that has a TTL takes one more round trip, if its client would have confirmed it. For batches, see 496.
- **162.** A new leader of a partition that has TTLs or chosen IDs waits for one round trip before its first entry, and later logs one more entry. After a node's wall clock jumps forward by over a second,
  its reads, TTLs and chosen IDs wait for heartbeats: about 0.2 s, or up to 4 s if a neighbour has just failed.
- **236.** A partition logs nothing for 100 to 200 ms when a doubt ends, or before it moves lifetimes for a pause.
- **239.** A scan waits up to a quarter longer for an expired row. Beyond 16 such scans, a partition refuses them as busy.
- **240.** Fetches of all the offsets of one group run one at a time.
- **260.** The first events of a compacted stream's partition reach their readers up to 0.4 s later.
- **264.** A replica of a compacted stream that starts while a peer is away may make one more pass, and sends its readers to a peer meanwhile.
- **265.** A stream that was once compacted keeps the costs of 260 and 264, and a replica that was not clean asks a peer for its old events.
- **270.** A processor's first commit in each partition takes two more round trips. After a crash, the events of that call commit one at a time.
- **290.** A batch whose date is refused again and again is retried until its timeout, outside the retry budget.
- **311, 431.** A late retry of a record batch from before cluster version 3 reads events for up to 5 s. If it is not of the last, and its events may be gone, it times out.
- **421.** A move waits until its new replicas have the map that began it. Each Raft message off the fast path is a byte or two longer.
- **441.** An HTTP or plain gRPC tail from the end begins a round trip later, or up to 5 s later while one of its partitions has no leader.
- **442.** In Rust and the command, looking up a stream or listing names adds an entry to the control group's log. A tail of a whole stream from its oldest events opens up to 5 s later while that group is down.
- **450.** A restart reads the log, the open event segments and each partition's last checkpoint from the device, and not from the page cache.
- **461.** A batch that reads or checks a counter that it adds to, and has events away from its home, keeps other adds waiting until those have offsets.
- **496.** Every entry takes one more round trip, with no sync. On a busy machine with three healthy nodes, transfers among 100,000 accounts fell from 2,153/s to 1,544/s, and among 16 from 599/s to 413/s.
  Each took about 40% more CPU. An update of the main job takes seven round trips for six, and its CPU was within the noise.
  A jump of a wall clock holds up all of that node's writes, as in 162. While the only other node that is heard is over a second behind, a leader's writes wait, for up to 4 s.
- **497.** To refuse an offset that retention has dropped takes two round trips between nodes, or up to 0.7 s if a replica has just failed.
- **531.** Rust's `tail_from` and `kore stream tail --partition` add an entry to the control group's log, and open up to 5 s later while that group is down.
- **552, 553.** DeleteTopics sends a barrier for each topic. DeleteRecords takes one more round trip, and needs a replica that has caught up.

### Availability

- **15.** A restart waits for an absent replica if the remaining peer has restarted and got ahead of it, or if the group's members have changed.
- **16.** `trust-disk` does not let a founder go on that has got its partition back with no log. If the leaving voters are gone for good, that takes `recover`.
- **18.** After a crash, a node waits for an absent replica if its container has a new `/dev/shm`, or its data directory another path. `--runtime-dir` names another place for the record.
- **20.** A cluster of one takes a second node only after its first has been restarted with `--join-only`, or with more seeds. Founding a cluster takes a second longer.
- **22.** `trust-disk --always off` ends with an unknown outcome while a member is away.
- **23.** Where the hypervisor counts resumes, any resume restarts the node, which then waits as after a reboot. So does a pause of a virtual machine that stops its clock for over 3 s, or that lasts about 5 s while its clock runs. If another replica is down then, the partition waits for it or for `trust-disk`. An idle connection between neighbours carries a packet a second, and so does one that each node keeps to itself on loopback.
- **24, 215.** A group waits for `trust-disk` or `recover` if most of its disks are known to be old copies, even in a cluster of one node.
- **31.** A disk that is gone for good must be taken out of `/etc/fstab` before its node may start on the file system beneath.
- **38.** `kore cluster recover` waits for as long as the survivors of a group cannot reach each other.
- **44, 293, 294.** After `trust-disk` or `recover`, a replica backfills no events until it has joined its group's new history.
- **45.** A recovered cluster is not healthy until it has three nodes again, nor one that grows to three until it has copied its partitions.
- **54.** A batch whose chosen ID is kept for 2 minutes or less is not resent once it may have run. It ends as unknown.
- **75.** A Kafka client that retries a later record batch for over three seconds, while it holds back an earlier one, has the earlier one refused.
- **78.** A Kafka member's commit is refused whole if it names a partition that is no longer its own. After a failover during a rebalance, the next owner can read some events again.
- **93.** A secured node that has not reached the control group for 15 seconds serves only root. So does a whole cluster whose control group has no quorum.
- **107.** A reset or a deletion of a group that meets a failover may end with an unknown outcome.
- **130.** A node that stops cleanly while another is down waits for that one, or for `trust-disk`, if it comes back after a reboot, on another machine, at another path or with a new `/dev/shm`.
- **132.** `trust-disk` needs `--original-is-gone` for a disk that has come from another machine or container. Such a disk also waits for an operator if another replica of three is lost before its peers have met it.
- **180.** A member of a cluster of several that has no seed but itself starts only with `--join-only`, or with `--nodes` above one. The systemd unit and the Kubernetes manifests need `kore cluster init` for a new cluster.
- **201.** A container that comes back with a new `/dev/shm` may need `trust-disk --original-is-gone`.
- **202.** `trust-disk --always off` ends with an unknown outcome while a member's disk hangs.
- **203, 392, 393, 401.** `trust-disk` can take four seconds longer, even past `--timeout`, and waits for a node that answers with a longer log until that is trusted too. A recovery response is one byte longer.
- **211, 212.** A partition whose leader has a map of another history waits for the control group. If it is recovered with a lost table under a new one's number, it refuses the new one until that is created again.
- **216.** After `trust-disk`, a group that is moving still waits for a majority of the replicas that may have taken over, or for `recover`.
- **226.** A node that crashes just as it is admitted, and comes back at another address, joins as a new member. The one that was admitted must be removed.
- **231.** A copy of a batch with a chosen ID that waits for over 2 minutes is sent again.
- **257.** After `kore cluster forget ids`, a call whose ID is kept as long as those ends as unknown, if it has not committed after a minute in doubt.
- **271, 272.** A partition that does not exist is reported only while the control group has a majority.
- **282, 420.** Votes, snapshots, changes of membership and the responses of probation carry the holders' epochs. A candidate that has yet to meet a restarted peer can lose one election. A node whose disk has come from another machine waits until its peers' maps name it.
- **316.** `kore cluster recover` shows its plan up to one timeout later, if no nodes are named.
- **360, 402.** A node that replaces another is not ready until the moves away from that one have finished. Below cluster version 3, it does not join until then.
- **380, 381.** A replica whose peer restarted while it was down may end its probation a tenth of a second later. Each Raft message off the fast path is a byte longer.
- **426, 505, 521.** With no flush record, as after a reboot, a partition's only replica waits for the control group to have a leader, or for `trust-disk`. The control group's only replica waits for 2 s, and so does a cluster of one.
- **480, 481.** A drop waits for the batches that have voted on its name. A request that meets a drop may be refused as busy before it is told that the name is unknown.
  If the map has lost a drop, that lasts until the name is dropped again.
- **487.** While the control group has no quorum, a Kafka consumer of a deleted topic keeps trying.
- **488.** A commit of offsets that meets its stream's drop makes the coordinator load that partition's groups again.
- **490.** While the control group is down, these fail as unavailable: listing names or users, counting a stream's partitions, and fetching, resetting or opening a tail of all of them, except for a library's or HTTP tail from the oldest events. Name the partitions instead.
- **523.** If all nodes are older than the command, `kore cluster upgrade` fails after 3 s unless `--to` names their version.
- **532.** A tail that opened without the control group can end with a retryable error. Open another, since polling it again does not help.
- **550.** A Rust member must join again once its stream has been made again. While the control group is down, joining takes up to 5 s longer.

### Waits after a stop or a pause of machines

- **58.** `accept-clocks` rewrites every row that has a TTL, and needs a majority of clocks that agree.
- **61.** After all machines were off for over 30 s, the status is unhealthy until `kore cluster accept-clocks`. Keys that may have expired meanwhile wait. Keys with no TTL, new keys and streams do not.
- **161.** A cluster that is restored from a backup of a stop in doubt needs `accept-clocks`.
- **223.** After a reboot of all machines, a minority that is back with fast clocks holds up IDs that right clocks have dated.
- **230.** After a second stop in doubt, the keys that were put between the two wait for its length before they expire, even once the clocks are accepted. A new leader in doubt waits for one round trip.
- **237.** If no follower can say whether keys were put before a pause or after it, requests for them wait for its length before they expire.
- **238, 320, 323.** After `accept-clocks`, writes and the reads of keys with a TTL wait for about 0.2 s, or up to 4 s if a neighbour has just failed. Heartbeats, saved time and backups
  carry two more sums. If no replica of a partition ran meanwhile, requests for its last leader's keys wait before they expire.
- **328.** After a short stop of all machines, service returns up to 3 s later if two nodes are still down, or if some nodes are not neighbours.
- **330.** A heartbeat is a byte longer. After a reboot or `accept-clocks`, cluster time may count as unconfirmed for 3 s, or while a wall clock is ahead of it and a neighbour is silent. A pause then makes more keys wait.
- **331.** A heartbeat is 3 bytes longer, and a node that doubts its time logs a new record with each, from cluster version 3. `accept-clocks` takes effect up to 0.5 s later, and needs a majority that is in touch. Its call can take 4 s, and has a response of its own. If fast clocks are put right during a short stop of all machines,
  older keys can end late by their error.
- **371, 373.** If a clock changes during a doubt as a partition changes its leader, or the clocks that were heard had the stop wrong, requests wait for the keys that were put in the doubt before they expire.
- **411, 412.** Requests wait for the keys that were put in a doubt if their leader changes while the clocks disagree, or if a slow clock is put right as the doubt ends.
- **413.** After `accept-clocks --after-pause`, requests for a key wait for the length of the pause before it expires. Heartbeats, saved time and backups carry one more sum. A worker reads two more clocks in each iteration.
- **470.** After a stop of all machines for over 30 s, service returns up to 3 s later if any node is still down, or if some nodes are not neighbours.
- **470, 471.** For one retention period after a doubt or a pause, events may be kept longer by the sum of such gaps. No tombstone is purged and no Kafka group expires in a doubt. After a restart, a stream ages only as far as its log has been replayed. A checkpoint has two more numbers, from cluster version 3.
- **540, 545.** If a stop is in doubt too, requests after `accept-clocks --after-pause` wait for the length of the pause and the stop together, and timers are late by up to as much.

### Space, limits and catching up

- **1.** Retention and compaction wait for the control group. While a node cannot reach its leader, they free no space there.
- **5.** No tombstone is purged while a replica is away. A node that has started serves a compacted stream only once it has heard from a majority of its replicas.
- **82.** A node is near its disk limit once its largest partition would hardly fit twice, so a single partition can take about 40% of a disk. Checkpoints are rewritten more often as a disk nears 80%.
- **84.** A repair or a drain waits while it would take every possible node past 80% of a limit.
- **87.** A node forwards at most 32 MiB at once to one partition. A full shard refuses the youngest of the batches
  that wait for a lock.
- **92.** Near a limit, reads with a request ID and deletes with a chosen one are refused.
- **95.** From cluster version 3, all topics' settings together are at most 4 MiB.
- **98.** Clients' connections may take 76% of a node's file descriptors, down from 88%.
- **155.** A node forwards at most 48 MiB at once. When that pool is short, requests for silent partitions fail before their deadlines.
- **171.** A transfer starts again, from another replica, if its sender comes near its disk limit.
- **173.** While another replica is down, a node can pass `--disk-limit` by all that it had missed.
- **174.** A replica that does not fit in memory stays behind, and a node that has filled itself has new data refused.
- **182.** Intents that have read megabytes, and whose home is down, can hold up other reads of over 4 KiB away from home on the same shard.
- **184.** On a secured cluster, one user gets four fifths of the memory for groups and fetch sessions, and eight ninths of a partition's groups.
- **210.** A replica that has diverged frees the disk of its events only once it has fetched the partition again.
- **241.** Near a memory limit, a flood of deletes that free nothing has deletes and offset commits refused as busy.
- **243.** If no sender has disk for the overwrites during one transfer, the partition refuses new data until the transfer has ended.
- **245.** A follower that is past its memory limit goes further past it while it loads a smaller state.
- **246.** If a follower at its disk limit was needed, new data is refused for up to a second after the third replica is back.
- **248.** `recover` must first load a state that has left memory. If its checkpoint is damaged meanwhile, the node restarts.
- **253.** Each shard's leaders may hold up to 8 MiB more of values that batches have read.
- **266.** While a partition has no leader, a replica that lacks some events does not accept that its peers have deleted them.
- **268.** If a stream's compaction was turned off before cluster version 3, its revision rises once. That comes up to a second after the change, or after the first start of this release.
- **362.** A transfer starts again if its sender lacks entries and has no leader for two seconds.
- **495.** Events are kept up to a second longer. A replica that was cut off or paused, and catches up from the log, keeps those that it got late longer by that delay.

### Backups

- **4.** While a backup runs, the events before its cut free no space.
- **262.** A backup leaves a node that has gone silent two seconds later.
- **263.** A replica that restarts just after a backup's cut no longer serves that backup's state, or keeps its events.
- **267.** A stream that is altered during a backup's cut costs that backup another cut.
- **269.** A replica that is on probation at a backup's cut does not serve that backup's state, or keep its events.
- **292.** A table or stream that is created during a backup's cut costs that backup another cut. If that never stops, the backup fails.

### Processors

- **274.** While a handler has an event that has crashed before, the other processors of its process wait. After a panic that the application survives, that event waits 10 seconds.
- **277.** A handler that takes over a minute can be blamed for the crashes of another processor in its process.
- **278.** A processor waits 10 seconds before the last attempt at an event that has crashed.

## Fixed

### Events, retention and damaged files

- **1.** A node that restarted or was cut off deleted events by a retention that had been raised, and new replicas copied the loss.
- **2.** The event store splits events into record batches of at most 5 MiB, and serves a larger one from disk in parts.
- **3.** A replica serves a reader only once it has reached an end offset that its leader has confirmed.
- **5.** Replicas of a compacted stream purged tombstones out of step. Live keys could become unreadable, and deleted ones return.
- **7.** A node refuses to start with another cluster's checkpoint or event file.
- **8.** A record batch that a producer has put inside its own is no longer served after a flipped bit.
- **9.** A tail leaves a replica that is moving away, and a new replica fetches old events for its readers during a move.
- **10.** Damage to a segment of the log that is not yet in use no longer stops the node.
- **11.** A look-up by time in a compacted stream no longer gives earlier events after a backfill.
- **12.** A backfill that races the closing of a stale segment no longer stops the node.
- **14.** A node whose directory of checkpoints is deleted makes it again.
- **110.** A record batch that a producer has put inside its own is no longer served after a bad sector or a torn write.
- **111.** The status and `kore stream gaps` name the offsets that no replica has, and `kore stream trim` deletes up to them.
- **260.** A new or restored replica of a compacted stream no longer serves a key whose tombstone its peers have purged.
- **261.** The list of gaps leaves out the events that can still be read from a damaged segment.
- **264.** An old disk no longer serves a key whose tombstone a peer that it has yet to hear has purged.
- **265.** From cluster version 3, a new or restored replica serves no key whose tombstone was purged before compaction was turned off.
- **268.** A new or restored replica serves no key whose tombstone was purged, even if compaction was turned off before cluster version 3.
- **300.** One refused connection no longer keeps a follower from serving readers, or the Rust client from fetching at a node.
- **450.** After a failed sync, the next process no longer takes what is only in the page cache for saved. It could lose acknowledged events and rows.
- **451.** A node refuses to start with another cluster's write-ahead log. It took that cluster's map, and replayed its entries.
- **470, 471.** Events that were stamped while a stop was in doubt, or before a pause was found, seemed older once the time was known. Retention deleted them early, and tombstones and unused Kafka groups could go early too. For a stop, the whole fix needs cluster version 3.
- **495.** An event that was stamped as a machine woke from a pause seemed older by the pause, and retention deleted it early. A replica now ages an event from when it first had it, unless it has restarted since or had to backfill it. That stays open.
- **496.** In part: events got the old time of a machine that woke from a pause, if a replica was down or the followers could not reach each other.
- **497.** A Java Kafka consumer with `client.rack` never got past an offset that was out of range. And a reader could be told that an offset was dropped which another replica had just given it.
- **510.** A replica that gave up a lost history, in which a stop had been in doubt, could keep every event until it restarted.
- **511.** A page that a replica had read from a peer had that peer's `end_offset`. If the peer lagged, a reader could believe too early that it had read everything.

### Backups

- **4.** A backup lacked the events that retention or DeleteRecords removed while it ran.
- **6.** A restored cluster goes on with the old cluster's time. It could delete fresh events and keys, or refuse every write.
- **13.** No node starts from a restore that failed before it had written a partition.
- **42.** A restored cluster gave out row versions again, so a stale compare-and-set could commit.
- **221.** A backup copies no events from the lost history of an epoch that began twice.
- **262.** A read that gets no answer no longer costs a backup its cut.
- **263.** A backup no longer succeeds without the events that were deleted just after its cut, by replicas that then restarted.
- **266.** A backup no longer succeeds without events whose deletion a lagging replica heard of before it applied the cut.
- **267.** A backup no longer succeeds without events that were deleted by a retention which was lowered just after its cut.
- **269.** A backup no longer succeeds without events after a replica has lost the cut from its log and kept a later deletion.
- **292.** A backup no longer succeeds without the events of a stream that was created during its cut, and altered or dropped just after.

### Restarts, old disks and clones

- **15.** An old copy of a disk from a clean stop could undo acknowledged writes.
- **16.** A founder that got its partition back with no log could lead it, and lose acknowledged writes.
- **17.** An old disk could lose a write, because it did not ask a voter that only its peers' logs named.
- **18.** Behind a proxy or a firewall, a peer could take an old disk for complete, and a write was lost. A record in the machine's memory now shows that a disk is complete.
- **19.** A log that is deleted or wholly unreadable counts as damaged, and the node waits for its peers.
- **21.** With `trust-disk --always on`, one flipped bit could lose a write. A log that does not reach its flush record now waits for its peers.
- **22.** `trust-disk --always off` succeeds only once every member has the setting, and names those that may lack it.
- **23.** A node whose machine was resumed from a snapshot of its memory starts again, on probation, if a peer, its clock, its kernel or the hypervisor can tell. With none of those, the bug is still open.
- **24.** A disk that its machine or a peer shows to be old counts as having lost data, until it has caught up.
- **25.** A node whose log has lost its end no longer deletes the partitions that it had gained since.
- **26.** A restarted replica could wait for good for an entry that was never committed. The status now names the peers that it waits for.
- **27.** A lone voter could lead one term twice, and its successor then crashed at every start.
- **28.** A second SIGTERM no longer makes the next start wait for a node that is down.
- **29.** A restart just as a repair began could leave a sound majority down.
- **33.** A node on an old disk exited if its clock was once ahead. It starts again in place, with a higher epoch.
- **34.** After a power cut at the end of a move, a group could elect nobody.
- **130.** A copy of a disk from a clean stop could undo what a later process wrote. Only the flush record now shows that a disk is complete.
- **132.** The original of a cloned disk no longer undoes what the clone wrote.
- **146.** A replica that is starting over counts as having lost data if its disk is known to be old.
- **163.** A replica whose log was damaged while it fetched a snapshot could keep a full backlog, and never catch up.
- **192.** A founder that never had an entry no longer counts as having lost data.
- **193.** A lone node whose log has lost its end goes on from the map that it saved, and makes the changes that it acknowledges.
- **194, 215.** A group whose voters are all known to be old copies gives no answer from them, and no version or table number again.
- **200.** A resumed machine is found out even if its process restarts before it meets a peer.
- **201.** A disk that starts in another container of the same name, on the same host, counts as having moved.
- **202.** `trust-disk --always off` waits until every member has synced the setting, so it does not succeed while a disk hangs.
- **213.** A founder that restarts before its first flush does not count as having lost data.
- **214.** Old copies of all the control group's voters go on from the newer map of the other nodes.
- **279.** A directory that a development build wrote at cluster version 3 is refused with a clear message, and left as it is.
- **282.** After a move, a clone and its original could each be in a majority, and both take writes.
- **380, 381.** The original of a clone could still form a majority with an old disk, or with a replica whose move away was undone.
- **420.** The original of a clone could form a majority with a voter or a learner that was leaving when the clone began, and was then kept.
- **421.** A node that had missed the maps by which a partition left it and came back could become a voter, and then discard its replica.
- **426.** In part: a node that booted on a copy from when a partition had one replica served old values, and lost the writes that it acknowledged.
- **505, 521.** A node that booted on a copy from when a partition had one replica still served it while the other control voters' volumes were late. It now waits for them, and the status names them.
- **522.** For 2 s after a reboot, a cluster of one advised `kore cluster recover`.

### Founding, joining, moves and upgrades

- **20.** A seed that loses its disk joins its cluster again, and founds no second one.
- **30.** A disk from before its node's replacement never rejoined. A node that is not yet ready now asks its seeds whether it has been replaced.
- **31.** An empty node does not start while its volume in `/etc/fstab` is not mounted. If volumes hide a majority, the status says so, and no longer advises `recover`.
- **32.** Nodes that all got new addresses never found each other. Nodes pass on where they have found others.
- **35.** A newcomer at a moved node's old address locked that node out. A replaced member may join again at another address.
- **36.** A removed node could become a member again. A removed member gives up its address.
- **49.** A control voter that is drained or removed leaves even if the only spare is dead: the group shrinks to three voters.
- **180.** `kore cluster init` founds a cluster on nodes that run with `--join-only`, which then never found another. Without that flag, emptied seeds wait for the members that their machines remember, and a second cluster stops when it hears from a running member of the first.
- **220.** Members invite the successor of a removed seed, and no longer take in a new cluster's node at a lost seed's address.
- **224.** A running node no longer writes to a volume that is mounted over its directory. An empty one starts again on the volume.
- **225.** A cluster on one machine that grew, and was deleted, starts again with only its seeds.
- **226.** A copy of a directory that had yet to join a cluster takes a disk ID of its own. It could take the place of the original, and answer from an empty log.
- **227.** No member of an earlier cluster stops one that `kore cluster init` has founded.
- **228.** A cluster no longer stops another's seed because it lists that address only after the founding, or calls while the seed's clock shows a time before it.
- **280.** An empty disk is admitted whatever volume its predecessor had. Only development builds held it up.
- **360, 402.** A node whose volume was late keeps the replicas that are moving away from it, since it may still vote.
- **400.** A lone seed that is killed just as it admits a second node still refuses flags that could found a second cluster.
- **422.** In part: a move never ended if the only voter came back on an old disk. The status now says that it has lost data, and `recover` goes on from the new replica.
- **423, 425.** A node that booted without its volume, just as a move made it a voter, could be replaced. That left the partition with no leader.
- **523.** Just after a restart of all nodes, `kore cluster upgrade` could succeed and raise nothing. It now waits up to 3 s for a node's report, and fails if the cluster stays below the tool's own version.

### `trust-disk` and `recover`

- **37.** After `recover`, a plain restart could lose later writes, or stop the partition.
- **38.** `recover` could rebuild a group on two survivors, and so erase a partition. A survivor now needs the consent of the others.
- **39.** `recover` went by a stale map, and deleted tables and writes that running nodes had. It now plans from the newest map.
- **40.** After `recover`, a torn batch could stop the survivor at every start. It is now reported as torn.
- **41.** A correct `trust-disk` during a move could make old events unreadable for good.
- **43.** After `trust-disk` or `recover`, a new table could get a lost one's number, and its rows. The fix needs cluster version 3.
- **44.** If one old copy was trusted twice, a replica could fill a hole with lost events, and differ for good.
- **45.** After a recovery, the status is not healthy until every group has three voters again.
- **46.** A replica that was fetching a snapshot during `trust-disk` never caught up.
- **47.** After a recovery, complete partitions could stay at one replica.
- **48.** From cluster version 3, a partition that has lost every replica is given only to a member that is available. `recover` gives none to a member that does not answer.
- **50.** A trusted replica whose checkpoint had it removed won every election, and stepped down at once.
- **51.** A restart soon after `trust-disk` no longer needs the operator again.
- **52.** The runbook for a lost majority closes a gap with `kore stream trim`, which works for a compacted stream too.
- **53.** `recover` finds a node that an earlier run has fenced by its address too.
- **140.** `trust-disk --all` names each node that it trusts, so another node at that address refuses.
- **141, 144.** A replica that was away during `trust-disk` or `recover` keeps a correct copy, however many elections it has missed. From cluster version 3, it does so even if the trusted log was cut behind its checkpoint.
- **142.** Nodes notice a map of the same version that differs, or a later one that lacks a recovery's fence, and the control group supersedes it.
- **143.** From cluster version 3, a new epoch gives out no table number that any partition knows.
- **203, 392, 393.** Trusted disks do not outvote a replica that answers with a longer log, even just after their nodes have started.
- **204.** With `trust-disk --always on`, a majority serves after a restart in the middle of a move.
- **205.** `recover` rebuilds a group in which old disks have left nobody to elect, and the status points to it.
- **206.** A map that a recovery has ended does not keep `trust-disk` from taking effect.
- **210.** From cluster version 3, a replica that has diverged keeps the events that both histories share, and others can fetch them.
- **211, 212.** From cluster version 3, no partition serves or drops a table by the map of a history that `trust-disk` or `recover` has lost.
- **216.** Old disks that are trusted during a move do not undo the writes of the new replicas.
- **218.** A group that was rebuilt from a damaged log does not have its followers start over for ever after a restart.
- **219.** From cluster version 3, a replica that was trusted needs no operator after a restart because another has yet to catch up.
- **222.** A recovered cluster of two is healthy again once its lost node has a successor.
- **281.** A replica that was restoring when its group began an epoch catches up even if its backlog is full.
- **283, 284.** A control replica whose log was lost to damage does not take that log's map for the next one's after a restart. It could apply no change again, or have a wrong map.
- **293, 294.** A replica that is in epoch 0, or is starting over, no longer fills a hole with the events of another history. Its holes wait until it has entered its group's epoch.
- **310.** A follower that was paused through a recovery no longer serves the events that were lost in it.
- **312.** A replica that fills a hole during a recovery ignores a late answer from the history that was lost.
- **313.** A replica that fills a hole no longer stores lost events just after a recovery has truncated their offsets.
- **314.** A replica serves no cached page of a history that was lost. Dropping a stream or moving a replica now empties the node's caches of pages.
- **316.** `kore cluster recover` takes no node for lost that has yet to admit its user. Its plan comes up to one timeout later.
- **361.** `kore cluster recover` rebuilds a partition whose leader cannot commit because a follower is restoring. It waited for that follower.
- **390.** A replica that has diverged keeps the events that both histories share, even if it is moved away before it has a snapshot.
- **391.** After `trust-disk` has undone a move, a replica that remembers the move no longer keeps its group from electing a leader, or `recover` from ending.
- **401.** `trust-disk` succeeds only once the node has saved its effect. A power cut just after it could make the node wait again.
- **482.** The status names a table or stream that is refused because the map has lost its drop.

### Batches, request IDs and names

- **54.** A library or a node resent a batch after its chosen ID had been forgotten, and so applied it twice.
- **55.** A batch could commit after a cancel or a retry of its ID had been told "too old".
- **56.** A change stream could reorder a key's adds, and publish sums that never existed.
- **63.** The event of an add could be published after that of a later write to its key.
- **64.** An escrow add's abort could report a value that counted an aborted batch.
- **65.** An add could starve while escrow adds on its counter overlapped.
- **66.** Near a memory or disk limit, the retry of a committed batch did not get its outcome.
- **67.** A participant's outage made a committed batch's keys unreadable on other partitions.
- **69.** A batch with very many events and headers, within the limits, could not be sent or forwarded.
- **151.** Under heavy contention near their floor, escrow adds ran out of time.
- **153.** A copy that was delayed until its chosen ID had been forgotten was applied again. Libraries and nodes now date their copies.
- **231.** A delayed copy of an application's retry was applied again once its chosen ID had been forgotten.
- **252.** A batch that reads too much, or whose condition fails, gets its abort though some participants have no room for its reads.
- **253.** Batches that read much on many partitions no longer starve each other.
- **257.** After `kore cluster forget ids`, a library's own resend is not applied twice, however long its call's timeout is.
- **290.** A burst of batches with chosen IDs no longer fails as unavailable because its client has no date yet, or a stale one.
- **322.** In Go, Java and Python, a call with a chosen ID no longer ends as unknown because a copy was lost before the client knew the date.
- **324.** After `forget ids`, a resend was still applied twice if its client's date was 30 to 60 seconds ahead, as after a power cut.
- **329.** While a stop was in doubt, a batch whose generated ID was too old could get an abort from another partition's vote.
- **440.** A failed inspection or cancellation of a request ID, by HTTP or the command, no longer says that the batch was not attempted.
- **442.** A reset of a group, a fetch and the lists of names no longer go by the map of a node that is cut off or has an old disk.
- **461.** If a batch reads or checks a counter that it adds to, the events of later adds no longer overtake its own.
- **480.** No batch commits to a table or stream after its drop is acknowledged.
- **481.** A leader with an old map no longer aborts a batch, or tells a reader that the name is unknown, if the name has been made again.
- **488.** A coordinator with an old map no longer gives a group the offsets that it had in a dropped stream, or loses one that it commits in a new stream of that name.
- **490.** Resets, fetches and lists of names no longer go by a stale map while the control group is down, in any library or over HTTP. A tail of a whole stream no longer delivers events from before its start by such a map.

### TTLs, timers and clocks

- **57.** A get returned a key long after its TTL, and its timer did not fire. Reads wait for an expired row to go, and late puts do not keep it.
- **58.** `accept-clocks` with right clocks ran a chosen ID twice, and ended TTLs early. A leap of cluster time moves lifetimes with it.
- **59.** One paused machine ended TTLs early, or set cluster time back. The later clock wins a tie, and the woken leader corrects its lifetimes.
- **60.** After a reboot, a minority of wrong clocks set the time, and the next reboot stopped the cluster. A stop is believed only from a majority of clocks.
- **61.** After a reboot, old IDs were run, expired keys were found, and time could leap. What depends on a stop in doubt waits. Only an operator confirms a long one.
- **62.** One wrong clock at a reboot made a lease of a second last for weeks. Lifetimes start by the saved time, and move when the stop is known.
- **68.** One table's expiries delayed the timers of the others. The tables share each sweep, and sweeps follow each other while rows are due.
- **70.** After `accept-clocks` set the time back, writes were too old and the status was healthy. Clients date IDs by the highest time, and lifetimes follow the time back.
- **131.** After a reboot of all machines, an old request ID could be run while most clocks were unheard.
- **160.** A leader that woke from a pause showed expired keys, and could end new TTLs early. A follower checks its time first.
- **161.** A key outlived its TTL if it was put just before its leader was paused, if it was added to during a stop in doubt, or if a backup was taken then.
- **162.** In part: lifetimes ended early if a leader was paused with its follower and then failed. The next leader now moves them.
- **217.** Cluster time does not run fast while a stop is in doubt.
- **223.** An ID that is past its window is not run after a long stop, while only a minority of the machines is back.
- **230.** A key that was put during a stop in doubt outlived its TTL by an outage of its partition, or by a second stop.
- **233.** A leader whose wall clock kept jumping forward served no read.
- **234.** One paused follower prolonged lifetimes, if its leader failed at the same time.
- **235.** Lifetimes that a paused majority had begun ended early if its follower restarted before the next election.
- **236.** During a stop in doubt, one paused machine could drop the stop from cluster time, or prolong every newer lifetime by its pause.
- **237.** Keys that were put just before a pause were found after their TTLs, if no follower could say when they began.
- **238.** A scan or a get that waited while the clocks were accepted could show an expired key.
- **239.** Scans that waited for a key whose end was in doubt held up the scans of other keys.
- **295.** `kore cluster accept-clocks` no longer reports success if no node answers afterwards.
- **320, 321.** Accepting the clocks while a leader's machine was paused prolonged its partition's lifetimes, or shortened those that had begun in a doubt. So did setting the time back while its replicas were off.
- **323, 327.** Lifetimes could end early if the clocks were accepted while one replica or a majority was paused.
- **325, 326.** If the clocks were accepted while a partition had no leader, a stop did not age its keys, or a leap forward ended them early.
- **328.** Machines that reboot with wrong clocks no longer overrule two or more nodes that ran on and can be reached. The rest stays open.
- **330.** Machines that rebooted as a paused one woke could set cluster time back by the pause, so that keys outlived their TTLs or newer ones ended early. What remains is open as 331.
- **331.** A paused machine's time no longer prevails because its copies restart, because the wall clocks are wrong, or because it accepts the clocks as it wakes. Wall clocks that were ahead before a short stop of all
  machines no longer make it seem longer, which ended TTLs and chosen IDs early. `accept-clocks` goes only by readings from after the command, and says so if it has changed nothing. The rest stays open.
- **370.** With one node paused and one down, keys outlived their TTLs if the paused node woke with a fast wall clock, or if all wall clocks were wrong.
- **371.** While a stop was in doubt and a node was down, one slow clock could hide a second stop, so that keys outlived their TTLs.
- **372.** Below cluster version 3, a development build showed expired keys after a short stop, while a node stayed down.
- **373.** Keys outlived their TTLs if a stop's doubt ended just as their leader woke from a pause.
- **410.** `kore table export` fails at a row with a TTL while cluster time is in doubt, or far from the wall clocks. An import ended such rows early. The rest stays open.
- **411, 412.** One fast clock could hide a second stop, or a pause at the end of a doubt, so that keys outlived their TTLs.
- **413.** The time for which a machine suspends itself counts towards lifetimes. After a pause of all virtual machines, `accept-clocks --after-pause` keeps keys from being found after their TTLs. The rest stays open.
- **414.** `accept-clocks --after-pause` also works if all machines have rebooted since their clocks were put right.
- **475.** The status says when requests wait for keys that may have expired in a pause or a stop.
- **540.** `accept-clocks --after-pause` also works if only a reboot has put the clocks right, or if the pause came while a stop was in doubt. Keys ended early in the first case, and were found late in the second.
- **545.** `accept-clocks --after-pause` no longer takes the clocks' lead before a stop for the whole pause. If the lead was less, keys ended early or were found late.

### Kafka's clients

- **71.** New Kafka records could be acknowledged as duplicates, and never written. A record batch is now a duplicate only if it matches one that was appended.
- **75.** A gap in a Kafka producer's sequence numbers is skipped once it has stayed open for a few seconds.
- **76.** A node whose replica knows no leader asks the other replicas before it answers a Kafka client.
- **77.** A Kafka fetch reads on past pages whose records compaction has all removed.
- **78.** A Kafka member can no longer commit the offset of a partition that was given to another.
- **79.** A refused JoinGroup no longer makes a native group's offsets expire.
- **89.** Kafka's DeleteRecords works near a limit.
- **106.** A Kafka commit that waited on a closed connection no longer undoes a later one, and such a DeleteRecords deletes no later record.
- **120.** A Kafka retry that comes after the ID window gets its original offset.
- **291, 311.** A late Kafka retry of a record batch from before cluster version 3 gets its original offset, if its partition is whole, has those records once, and can be read in 5 s. Otherwise it succeeds with no offset, which is -1 for the Java client and franz-go. That is still open.
- **431.** A late Kafka retry from before cluster version 3 is not refused though its record batch was not the producer's last. The Java client stored those records again.
- **460.** The expiry of a Kafka producer's rows no longer makes replicas differ, or stops them all.
- **485.** A late Kafka retry from before cluster version 3 is not refused if its records were deleted or compacted away from beside ones with older timestamps.
- **486.** A Kafka record batch that a gap has skipped is not acknowledged because a later one has the same records.
- **487.** A node that is cut off does not tell a Kafka consumer that a new topic is unknown. librdkafka then skipped to its end.
- **552.** A node that had missed a drop no longer deletes a new topic when a Kafka client names the ID of the old one.
- **553.** A node that had missed a drop no longer acknowledges a DeleteRecords that deleted nothing.
- **554.** A Kafka deletion by ID that is overtaken by a drop and a creation no longer deletes the new topic. This needs cluster version 3.

### Libraries, tails and consumer groups

- **72.** In Rust, a `Consumer::commit` that is dropped before its first poll makes the next poll rewind. In every library, `commit_offsets` leaves out the events of a commit that has failed.
- **73.** Tails of a whole stream and consumer groups, Kafka's too, read each added partition from its first event.
- **74.** A node waits briefly for a partition that its map lacks, and the libraries subscribe again if it still does.
- **80.** The Go, Java and Python libraries move a member's position to the end of each page that it has delivered.
- **107.** A reset or a deletion of a group is applied at most once.
- **108.** The Go library corrects a fast clock as the others do.
- **190.** The Rust client finds a replaced node that has come back at another address.
- **191.** The Rust client no longer sends a queued call after its deadline.
- **255.** After `kore cluster forget values`, a retry from Go or Java learns that its batch committed.
- **270.** An event that crashes its processor becomes a dead letter, in all four libraries.
- **271.** A node that has not heard of a new partition no longer fails commits or makes dead letters in Go, Java and Python. Rust reports a partition that does not exist, wherever it is in the batch.
- **272.** A node that is behind no longer calls a new partition unknown in an HTTP tail, a reset or a join.
- **273.** A Rust member that commits after each poll no longer falls several commits behind.
- **274.** A healthy event is not blamed for the crashes of another processor in its process.
- **275.** An outage, a slow release or an orderly stop no longer counts as a crash of the handler. A static member in Rust stops with `Processor::close`.
- **276.** An HTTP tail of a whole stream can be resumed without missing added partitions. The reader must end its `partitions` with `*`.
- **277.** After a kill, a handler that hangs or waits for another processor no longer stops its process's other processors for good.
- **278.** Kills that come every few seconds no longer make dead letters of healthy events.
- **441.** An HTTP or plain gRPC tail from the end no longer skips the first events of a partition that its node relays.
- **443.** In Java, a new group that starts at the end or at a time no longer skips events after an early rebalance.
- **444.** A replay of dead letters no longer panics if their stream gains a partition.
- **445.** In Go, Java and Python, a tail no longer calls a new partition unknown while the control group is slow.
- **530.** A tail or a group's member that begins at a former leader, which is cut off from its peers, no longer waits there until the cut ends.
- **531.** A node's stale map no longer denies a tail a stream that has been made again, in Rust or over HTTP or gRPC.
- **532.** In every library, a tail that opens without the control group, by a map from before its stream was made again, ends as `unavailable` and not as `unknown_stream`.
- **550.** A Rust member and `kore stream fetch` no longer go on in a stream that was made again, from their place in the dropped one.

### Catching up, and limits on memory and disk

- **81.** A follower of a hot partition catches up in one pass.
- **82.** Rewriting checkpoints no longer fills the disk.
- **83.** A replica that gets no snapshot from one peer asks another.
- **84.** A repair gives no node more than it has room for.
- **85.** A follower's backlog no longer holds it at its disk limit.
- **86.** A node at its disk limit catches up once the data has been deleted.
- **87.** Requests that waited for a partition with no majority had sound partitions' batches refused as busy.
- **88.** A node whose port is blocked gives up its leaderships.
- **90.** The status reports a link that loses large packets.
- **92.** Outcomes that were stored under request IDs ignored the memory limit, so a reader could kill every replica.
- **94.** A consumer group can no longer stop its partition with one huge entry.
- **95.** Topic settings can no longer make the cluster's map too large for clients.
- **96.** Committed offsets no longer grow without bound near the memory limit.
- **97.** Long lists in `AlterCluster`, heartbeats and JSON, pipelined fetches of offsets, and large reads away from home are bounded in memory.
- **98.** Tails that a node relays can no longer use up its file descriptors.
- **145.** A snapshot from a slow disk no longer starts again and again.
- **154.** `kore cluster forget` frees the memory that chosen request IDs hold. It needs cluster version 3.
- **155.** Forwards to many partitions that fail together no longer crowd out requests for sound ones.
- **170.** With one replica down and one at its disk limit, deletes commit and new data is refused.
- **171.** A slow transfer no longer fills the disk of its sender.
- **172.** A follower at its disk limit saves a smaller state even if its first try found the disk full.
- **173.** A follower that is behind at its disk limit helps deletes to commit if it is needed, and learns of deleted events and rows.
- **174.** Catching up no longer takes a node past its memory limit.
- **182.** What batches read is bounded for each shard, and no longer only for each partition.
- **240.** Stuck fetches of one group's offsets no longer hold up those of other groups.
- **241.** The outcomes of deletes and offset commits are bounded near a memory limit.
- **242.** The status says when a repair or a drain waits for room.
- **243.** A transfer ends even if each of its senders in turn comes near its disk limit.
- **244.** Transfers end even if each chunk waits for seconds at a slow disk.
- **245.** A follower that is past its memory limit learns of deletes.
- **246.** A follower at its disk limit helps deletes to commit if the third replica is cut off from the leader alone.
- **247.** Near a memory limit, deletes that free more than they store are not refused, wherever their IDs are kept.
- **248.** A follower catches up even if its machine cannot hold the old state and the new one together.
- **249.** A node that restarts past its memory limit, and has missed only elections, takes part again.
- **250.** A node with a memory limit under 2 GiB could go on refusing writes after the memory had been freed.
- **251.** A Kafka member's protocols count against the groups' memory even if they are empty.
- **254.** After a leap of cluster time, `kore cluster forget ids` still keeps each ID for its first three minutes.
- **256.** The calls that a group remembers as crashed count in full against the groups' memory.
- **285.** A follower at its limit catches up whenever the third replica does not answer their leader.
- **286.** A transfer that slows down ceases to hold up its partition's writes. It may then take one more pass.
- **287.** The status says when a follower has no memory to catch up.
- **302.** A gRPC connection that asks for more at once than a node keeps for its clients gets the answers that fit. It lost them all, at every retry.
- **362.** A follower does not wait for a snapshot from a replica that its group has removed or cannot reach.

### Security

- **91.** An HTTP request whose duration overflows gets a 400, and no longer stops the node.
- **93.** A revoked token works for at most 15 seconds on any node, and only nodes that have a revocation confirm it.
- **99.** gRPC health watches count against their user's quotas, and take nothing from tails.
- **100.** On a secured cluster, a chosen ID of over 224 bytes often could not be inspected or cancelled.
- **101.** Odd HTTP/2 frames no longer fill the node's log.
- **102.** Native requests to consumer groups count against the quota of bytes.
- **181.** Requests for the cluster map count against the user's rate of requests.
- **183.** One user's flood no longer pushes others' entries out of the audit log. They go to `admin.log.kept`.
- **184.** On a secured cluster, one user's groups and fetch sessions leave room for those of others.
- **301.** `kore cluster status` reports no outage to a user who lacks `read:cluster`. It fails, and names that right.
- **315.** `kore cluster status` reports no outage to a user who is over a quota.
- **561.** `kore stream trim` works on a secured cluster too. It needs `admin:cluster`, and is audited.

### Tests and tools

- **103.** The `kafka` stage of CI no longer fails by three faults of its own.
- **104.** The scenario `damaged-majority` gives its two nodes a log that is not trimmed while it runs.
- **105.** The simulator no longer raises four kinds of false alarm.
- **109.** `kore dev` no longer fails if another program takes its usual Kafka or HTTP port while it starts.
- **592.** The simulator could report no serial order for a sound run, if a batch first arrived during its last read.
