# Bugs

Each entry says how a bug showed, what caused it, how it was fixed and which test shows it. The open ones are the
[known issues](../../docs/known-issues.md). Numbers are not consecutive, and related bugs are listed together.

| entry | what happened | fix | status |
|---|---|---|---|
| [bug-001-stale-retention](bug-001-stale-retention.md) | Retention and compaction went by a stale map, and new replicas copied the loss. | Confirm the settings with the control group before deleting, and ask every peer. | Fixed. |
| [bug-002-oversized-record-batch](bug-002-oversized-record-batch.md) | Readers and backups stopped for good at a record batch of over 16 MiB. | The store splits new ones, and reads old ones in parts. | Fixed. |
| [bug-003-stale-replica-reads](bug-003-stale-replica-reads.md) | An old, empty or cut-off replica gave wrong offsets, and a dropped stream's events. | It first catches up with an end offset from its leader. | Fixed. |
| [bug-004-backup-lacks-deleted-events](bug-004-backup-lacks-deleted-events.md) | A backup lacked the events that were deleted while it ran, and verified. | Hold them until they are copied, or else fail. | Fixed. |
| [bug-005-tombstones-out-of-step](bug-005-tombstones-out-of-step.md) | Replicas purged tombstones out of step: live keys became unreadable, deleted ones returned, and holes never filled. | Purge only once every replica has compacted past the tombstone. | Fixed. |
| [bug-006-restore-forgets-time](bug-006-restore-forgets-time.md) | A restore forgot cluster time, and deleted fresh events or refused every write. | Keep the time in the manifest. | Fixed. |
| [bug-007-foreign-files](bug-007-foreign-files.md) | Another cluster's checkpoint was served. | Tag each file's number with its cluster. | Fixed. |
| [bug-008-forged-record-batch](bug-008-forged-record-batch.md) | A forged record batch counted as events after a flipped bit. | Take nothing from inside the damaged record batch. | Fixed. |
| [bug-009-reads-during-a-move](bug-009-reads-during-a-move.md) | Tails stalled and fetches failed during a move. | Leaving replicas hand their readers on, and new ones read from peers. | Fixed. |
| [bug-010-damaged-spare-segment](bug-010-damaged-spare-segment.md) | A flipped bit in an unused segment of the log stopped the node. | Make the segment again. | Fixed. |
| [bug-450-failed-sync-left-in-the-cache](bug-450-failed-sync-left-in-the-cache.md) | After a failed sync, the next process trusted bytes that were only in the page cache. | Recovery reads them from the device. | Fixed. |
| [bug-451-foreign-log](bug-451-foreign-log.md) | A node replayed another cluster's log, and took its map. | An empty file in `wal/` names the cluster. | Fixed. |
| [bug-011-look-up-by-time](bug-011-look-up-by-time.md) | A look-up by time in a compacted stream gave earlier events. | Pass over record batches with no events. | Fixed. |
| [bug-012-backfill-races-a-close](bug-012-backfill-races-a-close.md) | A backfill that raced the closing of a segment panicked. | Check the segment again under the lock. | Fixed. |
| [bug-013-failed-restore](bug-013-failed-restore.md) | Nodes started from a restore that had failed early, and founded an empty cluster. | Mark the directory first. | Fixed. |
| [bug-014-missing-checkpoint-directory](bug-014-missing-checkpoint-directory.md) | A node spun when its directory of checkpoints was gone. | Make the directory again. | Fixed. |
| [bug-015-copy-from-a-clean-stop](bug-015-copy-from-a-clean-stop.md) | An old copy from a clean stop undid writes. | A peer's word that no later process has run counts only if such a process could not have passed that peer over. | Fixed. |
| [bug-016-founder-returns](bug-016-founder-returns.md) | A founder that got its partition back led an empty log. | A founder that returns with no log counts as incomplete, and the floor covers whatever any peer has applied. | Fixed. |
| [bug-017-voter-that-the-map-lacks](bug-017-voter-that-the-map-lacks.md) | An old disk did not ask a voter that only a log named. | A round does not end while the newest reported membership has a member that the map does not name. | Fixed. |
| [bug-018-attestor-behind-a-proxy](bug-018-attestor-behind-a-proxy.md) | Behind a proxy or a firewall, an old disk was attested. | Attestors are removed, and a record in the machine's memory shows that a disk is complete. | Fixed. |
| [bug-019-lost-log-passes](bug-019-lost-log-passes.md) | A log that was deleted or wholly unreadable passed for a complete one. | A file outside the log records how far it was synced. | Fixed. |
| [bug-020-emptied-seed](bug-020-emptied-seed.md) | A seed with an empty disk founded a second cluster. | A node that could found one alone takes no members, and members invite empty nodes. | Fixed. |
| [bug-021-flipped-bit-always-trusted](bug-021-flipped-bit-always-trusted.md) | Where disks are always trusted, one flipped bit lost a write. | A log that does not reach its flush record is not excused, even by `trust-disk --always on`. | Fixed. |
| [bug-022-always-off](bug-022-always-off.md) | `trust-disk --always off` was acknowledged before it held. | The command succeeds only once every member has the map. | Fixed. |
| [bug-023-resumed-machine](bug-023-resumed-machine.md) | A machine that is resumed from a snapshot of its memory undoes writes. | It starts again if a peer's echo, its clock, its kernel or the hypervisor shows that. What remains cannot be told from a pause or a restart. | The rest is a stated assumption. |
| [bug-024-known-old-disk](bug-024-known-old-disk.md) | A disk that was known to be old did not count as having lost data. | A disk that its machine or a peer shows to be old counts as having lost data, until it has caught up. | Fixed. |
| [bug-025-map-goes-back](bug-025-map-goes-back.md) | A log that was cut back to an older map made the node delete a partition. | The map is also saved with the checkpoints. | Fixed. |
| [bug-026-floor-of-a-dead-peer](bug-026-floor-of-a-dead-peer.md) | A restarted replica waited for good for an uncommitted entry. | A complete disk may measure its floor again with a quorum, and the status names the peers that a floor waits for. | Fixed. |
| [bug-027-lone-voter-term](bug-027-lone-voter-term.md) | A lone voter wrote two entries with one term and index. | A leader changes the membership only once an entry of its term has committed. | Fixed. |
| [bug-028-second-sigterm](bug-028-second-sigterm.md) | A second SIGTERM undid a clean stop. | A process that has met no peer leaves its disk as complete as it found it. | Fixed. |
| [bug-029-stop-during-a-repair](bug-029-stop-during-a-repair.md) | A restart just as a repair began left a sound majority down. | A node's marks say which of its replicas are on probation, so that a new replica makes no other wait. | Fixed. |
| [bug-030-replaced-disk-and-moved-peers](bug-030-replaced-disk-and-moved-peers.md) | A disk from before its replacement never rejoined. | Until a node has been ready, it asks its seeds whether it is retired. | Fixed. |
| [bug-031-two-late-volumes](bug-031-two-late-volumes.md) | Two late volumes that are mounted together stop the cluster. | An empty node waits for a volume that `/etc/fstab` lists. Otherwise the status gives a way out that loses nothing. | Fixed by [member-is-its-disk](../member-is-its-disk.md). |
| [bug-032-all-addresses-change](bug-032-all-addresses-change.md) | Nodes that all got new addresses never found each other. | Nodes pass on where they have found others. | Fixed. |
| [bug-033-old-disk-exits](bug-033-old-disk-exits.md) | A node on an old disk exited if its clock was once ahead. | It starts again in place, with a higher epoch. | Fixed. |
| [bug-034-floor-of-a-former-voter](bug-034-floor-of-a-former-voter.md) | After a power cut at the end of a move, nobody could be elected. | A replica that is not a voter of the newest membership adds to the floor only what it has applied. | Fixed. |
| [bug-035-moved-node-locked-out](bug-035-moved-node-locked-out.md) | A newcomer at a moved node's old address locked that node out. | A replaced member may join again at another address. | Fixed. |
| [bug-036-removed-node-returns](bug-036-removed-node-returns.md) | A removed node could become a member again. | A removed member gives up its address. | Fixed. |
| [bug-037-discarded-replica-returns](bug-037-discarded-replica-returns.md) | After `recover`, a restart lost later writes, or stopped the partition. | Replay drops a discarded replica's state. | Fixed. |
| [bug-038-two-survivors-rebuild](bug-038-two-survivors-rebuild.md) | `recover` rebuilt a group on two survivors, which could erase it. | A rebuild needs the consent of every survivor. | Fixed. |
| [bug-039-recovery-from-a-stale-map](bug-039-recovery-from-a-stale-map.md) | `recover` deleted tables and undid writes that running nodes had. | Maps spread beyond neighbours, and a plan takes the newest. | Fixed. |
| [bug-040-commit-after-a-lost-vote](bug-040-commit-after-a-lost-vote.md) | After `recover`, the survivor panicked at every start. | Such a Commit is a tear, and its outcome is kept. | Fixed. |
| [bug-041-trust-during-a-move](bug-041-trust-during-a-move.md) | After `trust-disk` during a move, old events could never be read. | The leader sends leaving replicas its term history. | Fixed. |
| [bug-042-version-used-twice](bug-042-version-used-twice.md) | A stale compare-and-set committed after a restore. | A restored group begins an epoch. | Fixed. |
| [bug-043-table-number-used-twice](bug-043-table-number-used-twice.md) | A new table had the rows of a lost one. | The skip depends on the epoch. | Fixed, with bug 143. |
| [bug-044-hole-filled-with-lost-events](bug-044-hole-filled-with-lost-events.md) | Replicas differed for good after one copy was trusted twice. | Stores are marked with the first term of their epoch. | Fixed. |
| [bug-045-healthy-with-one-copy](bug-045-healthy-with-one-copy.md) | The status was healthy after `recover`, with one copy. | Redundancy is judged by the settings and the members. | Fixed. |
| [bug-046-restoring-across-an-epoch](bug-046-restoring-across-an-epoch.md) | A restoring replica fetched checkpoints for ever after `trust-disk`. | A snapshot of a later epoch replaces the backlog. | Fixed. |
| [bug-047-stuck-at-one-replica](bug-047-stuck-at-one-replica.md) | After a recovery, complete partitions kept one replica. | Replicas with no source are not counted as incoming. | Fixed. |
| [bug-048-partition-given-to-the-dead](bug-048-partition-given-to-the-dead.md) | `recover` gave a partition to a dead member. | Spares are taken from the available members. | Fixed. |
| [bug-049-removal-waits-for-the-dead](bug-049-removal-waits-for-the-dead.md) | `remove` of a control voter never ended. | The control group falls back to three voters. | Fixed. |
| [bug-050-removed-by-its-checkpoint](bug-050-removed-by-its-checkpoint.md) | A trusted replica won every election, and stepped down at once. | It does not campaign. | Fixed. |
| [bug-051-restart-soon-after-trust](bug-051-restart-soon-after-trust.md) | The trusted node waited again after one restart. | A log that was discarded on purpose is not a loss. | Fixed. |
| [bug-052-gap-in-a-compacted-stream](bug-052-gap-in-a-compacted-stream.md) | DeleteRecords was refused, so the status stayed unhealthy. | The runbook uses `kore stream trim`. | Fixed. |
| [bug-053-recover-again-by-address](bug-053-recover-again-by-address.md) | After the fence, the same command failed with "no node at". | It also looks among the lost nodes. | Fixed. |
| [bug-054-copy-outlives-its-id](bug-054-copy-outlives-its-id.md) | One request with a short-lived chosen ID was applied twice. | No copy is sent that could outlive the ID. | Fixed. |
| [bug-055-commit-after-too-old](bug-055-commit-after-too-old.md) | A batch committed after a cancel had said that it never would. | "Too old" waits for a copy that has voted. | Fixed. |
| [bug-056-change-stream-order](bug-056-change-stream-order.md) | A change stream published balances that never existed. | Adds to its table lock exclusively. | Fixed. |
| [bug-057-expired-key-found](bug-057-expired-key-found.md) | A get returned a key long after its TTL, and its timer did not fire. | Reads wait for an expired row to go, and late puts do not keep it. | Fixed. |
| [bug-058-leaps-of-cluster-time](bug-058-leaps-of-cluster-time.md) | `accept-clocks` with right clocks ran a chosen ID twice, and ended TTLs early. | A leap of cluster time moves lifetimes with it. | Fixed. |
| [bug-059-paused-machine](bug-059-paused-machine.md) | One paused machine ended TTLs early, or set cluster time back. | The later clock wins a tie, and the woken leader corrects its lifetimes. | Fixed. |
| [bug-060-minority-sets-the-time](bug-060-minority-sets-the-time.md) | After a reboot, a minority of wrong clocks set the time, and the next reboot stopped the cluster. | A stop is believed only from a majority of clocks. | Fixed. |
| [bug-061-guessed-stop](bug-061-guessed-stop.md) | After a reboot, old IDs were run, expired keys were found, and time could leap. | What depends on a stop in doubt waits. Only an operator confirms a long one. | Fixed. |
| [bug-062-prolonged-lease](bug-062-prolonged-lease.md) | One wrong clock at a reboot made a lease of a second last for weeks. | Lifetimes start by the saved time, and move when the stop is known. | Fixed. |
| [bug-063-events-of-adds](bug-063-events-of-adds.md) | The events of an add and of a later put were in the wrong order. | The counter stays locked until the events have offsets. | Fixed. |
| [bug-064-escrow-abort-value](bug-064-escrow-abort-value.md) | An escrow add's abort counted a deposit that was aborted. | The abort waits for the undecided adds. | Fixed. |
| [bug-065-adds-starve](bug-065-adds-starve.md) | An unbounded add starved while escrow adds went on. | It locks exclusively after half a second. | Fixed. |
| [bug-066-retry-near-a-limit](bug-066-retry-near-a-limit.md) | Near a limit, the retry of a committed batch was refused. | The ID is looked up before the refusal. | Fixed. |
| [bug-067-participant-outage-blocks-gets](bug-067-participant-outage-blocks-gets.md) | A get waited for a partition that its key was not on. | Home lets the participant apply its part. | Fixed. |
| [bug-068-expiry-backlog](bug-068-expiry-backlog.md) | One table's expiries delayed the timers of the others. | The tables share each sweep, and sweeps follow each other while rows are due. | Fixed. |
| [bug-069-legal-batch-refused](bug-069-legal-batch-refused.md) | A valid batch of 50,000 events closed its connection. | The bound on elements covers it. | Fixed. |
| [bug-070-time-set-back](bug-070-time-set-back.md) | After `accept-clocks` set the time back, writes were too old and the status was healthy. | Clients date IDs by the highest time, and lifetimes follow the time back. | Fixed. |
| [bug-071-false-duplicates](bug-071-false-duplicates.md) | New records under old sequence numbers were acknowledged, and never written. | The producer's row lists its last five record batches. | Fixed. |
| [bug-072-cancelled-commit](bug-072-cancelled-commit.md) | A commit that was never polled left its offsets for the next. | The commit is noted when it is called. | Fixed. |
| [bug-073-added-partitions](bug-073-added-partitions.md) | Tails and groups silently missed the events of added partitions. | Pushes give the count, and the coordinator commits offset 0. | Fixed. |
| [bug-074-unknown-new-partition](bug-074-unknown-new-partition.md) | Consumers ended with `unknown_partition`. | The node waits for the map, and libraries retry. | Fixed. |
| [bug-075-sequence-gap](bug-075-sequence-gap.md) | A producer that gave up on a record batch was refused for ever. | A gap that stays open is skipped. | Fixed. |
| [bug-076-one-link-cut](bug-076-one-link-cut.md) | A follower said that a healthy partition had no leader. | It asks the other replicas. | Fixed. |
| [bug-077-empty-record-batch](bug-077-empty-record-batch.md) | KafkaJS stopped at a record batch with no records. | A fetch reads on to the next record. | Fixed. |
| [bug-078-commit-of-a-lost-partition](bug-078-commit-of-a-lost-partition.md) | A Kafka member moved the offset of a partition that it had lost. | The commit is checked against the assignment. | Fixed. |
| [bug-079-refused-join](bug-079-refused-join.md) | One refused JoinGroup made a native group's offsets expire. | Only an admitted member changes the protocol. | Fixed. |
| [bug-080-compacted-lag](bug-080-compacted-lag.md) | A group that had caught up kept a lag. | The position follows the page's end. | Fixed. |
| [bug-081-hot-follower](bug-081-hot-follower.md) | A follower of a hot partition never caught up. | A transfer outruns the writes, and keeps what it has loaded when its backlog overflows. | Fixed. |
| [bug-082-rewrites-fill-the-disk](bug-082-rewrites-fill-the-disk.md) | Rewriting checkpoints filled the disks, and the cluster stopped for good. | A new checkpoint file is begun only if it fits, and is given up if the disk fills all the same. | Fixed. |
| [bug-083-full-sender](bug-083-full-sender.md) | One full disk stopped a partition whose other replicas were sound. | A sender that sends nothing is replaced, whatever it answers. | Fixed. |
| [bug-084-repair-fills-survivors](bug-084-repair-fills-survivors.md) | The repair of one absent node filled or killed all the others. | The planner plans no move that would take a node past 80% of its memory or its disk limit. | Fixed. |
| [bug-085-backlog-pins-the-log](bug-085-backlog-pins-the-log.md) | A restoring follower's own backlog held it at its disk limit. | A restoring follower that is short of room drops its backlog, and a transfer goes on at the limit. | Fixed. |
| [bug-086-behind-after-deletes](bug-086-behind-after-deletes.md) | A node at its disk limit stayed behind after the data had been deleted. | A follower at its disk limit installs a snapshot that is smaller than its own state. | Fixed. |
| [bug-087-stuck-requests-crowd-out](bug-087-stuck-requests-crowd-out.md) | Requests for a dead partition had a sound one's batches refused. | They get half of each budget. | Fixed. |
| [bug-088-blocked-port](bug-088-blocked-port.md) | A node whose port was blocked kept leading. | A node that gets no heartbeat from any neighbour for two seconds transfers its leaderships. | Fixed. |
| [bug-089-delete-records-near-the-limit](bug-089-delete-records-near-the-limit.md) | DeleteRecords was refused near the disk limit. | A put of a stream's start offset does not count as adding data. | Fixed. |
| [bug-090-large-packets](bug-090-large-packets.md) | The status was healthy while a link dropped all large packets. | A system worker's connection begins with 9,000 bytes of padding, and has as much every second. | Fixed. |
| [bug-091-duration-stops-a-node](bug-091-duration-stops-a-node.md) | One HTTP request with an odd duration stopped a node. | Durations are added up with a check. | Fixed. |
| [bug-092-outcomes-past-the-limit](bug-092-outcomes-past-the-limit.md) | A reader's stored outcomes took every replica past its memory limit. | Outcomes count against the limit. | Fixed. |
| [bug-093-revoked-token-works](bug-093-revoked-token-works.md) | A revoked token still worked at a node that was cut off, and the revocation was called confirmed. | Users are served for 15 seconds after the map was last confirmed. | Fixed. |
| [bug-094-huge-group-entry](bug-094-huge-group-entry.md) | A group's coordinator proposed an entry that no peer accepted. | What waits to be saved is bounded, and so is any batch. | Fixed. |
| [bug-095-huge-map](bug-095-huge-map.md) | Topic settings made the map too large for any client. | Their sum is bounded. | Fixed. |
| [bug-096-offsets-pass-the-limit](bug-096-offsets-pass-the-limit.md) | Committed offsets grew past the memory limit. | Near the limit, new rows count against an allowance. | Fixed. |
| [bug-097-memory-spikes](bug-097-memory-spikes.md) | Single requests took hundreds of megabytes outside every budget. | Each is counted before it is kept. | Fixed. |
| [bug-098-relayed-tails](bug-098-relayed-tails.md) | Relayed tails used up the file descriptors, and the node stopped. | They share a reserve of their own. | Fixed. |
| [bug-099-health-watches](bug-099-health-watches.md) | Health watches took every subscription of a node. | They have their own pool, and count against quotas. | Fixed. |
| [bug-100-long-chosen-id](bug-100-long-chosen-id.md) | On a secured cluster, a long chosen ID could not be inspected or cancelled. | The node forwards the call. | Fixed. |
| [bug-101-stranger-fills-the-log](bug-101-stranger-fills-the-log.md) | A stranger's odd HTTP/2 frames filled the node's log. | `h2` logs only errors. | Fixed. |
| [bug-102-group-requests-escape-the-quota](bug-102-group-requests-escape-the-quota.md) | Group requests escaped the quota of bytes. | They are charged their size. | Fixed. |
| [bug-103-kafka-stage](bug-103-kafka-stage.md) | The `kafka` stage of CI failed now and then. | Three faults of the test are mended. | Fixed. |
| [bug-104-damaged-majority-scenario](bug-104-damaged-majority-scenario.md) | A fault scenario failed with "No such file or directory". | The scenario keeps the log that it will damage. | Fixed. |
| [bug-105-simulator-false-alarms](bug-105-simulator-false-alarms.md) | The simulator raised four kinds of false alarm. | A better search, and three missing steps. | Fixed. |
| [bug-106-late-offset-commit](bug-106-late-offset-commit.md) | A late OffsetCommit took an offset back. | It is dropped if its connection has been closed. | Fixed. |
| [bug-107-late-reset](bug-107-late-reset.md) | A late copy of a group's reset could be applied again. | Only one copy can run. | Fixed. |
| [bug-108-go-fast-clock](bug-108-go-fast-clock.md) | Go did not retry after `id_from_future`. | It follows the rule of the other libraries. | Fixed. |
| [bug-109-races-in-the-rigs](bug-109-races-in-the-rigs.md) | Three races in the test rigs failed runs by chance. | Each is closed. | Fixed. |
| [bug-110-forged-behind-a-lost-header](bug-110-forged-behind-a-lost-header.md) | A forged record batch counted as events if the header around it was lost. | Each segment has a salt. | Fixed. |
| [bug-111-unnamed-gaps](bug-111-unnamed-gaps.md) | Consumers stopped at events that no replica had, and nothing named the offsets. | The status lists them, and `kore stream trim` passes them. | Fixed. |
| [bug-260-unclean-replica-after-a-purge](bug-260-unclean-replica-after-a-purge.md) | A new replica served a key whose tombstone its peers had purged. | Serve only what is clean to the peers' purge. | Fixed. |
| [bug-261-gaps-took-in-readable-events](bug-261-gaps-took-in-readable-events.md) | The list of gaps reached to the end of a damaged segment. | Leave out what can be salvaged. | Fixed. |
| [bug-262-lost-read-costs-the-cut](bug-262-lost-read-costs-the-cut.md) | One lost read cost a backup its whole cut. | Ask again while the replica has the state. | Fixed. |
| [bug-263-replayed-cut](bug-263-replayed-cut.md) | A backup lacked events that were deleted between its cut and a restart. | Keep nothing for a replayed Cut. | Fixed. |
| [bug-264-purge-of-an-unheard-peer](bug-264-purge-of-an-unheard-peer.md) | An old disk served a key whose tombstone an unheard peer had purged. | Bound the purge by how far the others are clean. | Fixed. |
| [bug-265-compaction-turned-off](bug-265-compaction-turned-off.md) | A deleted key came back once compaction was turned off. | The map remembers that the stream was compacted. | Fixed. |
| [bug-266-start-ahead-of-the-log](bug-266-start-ahead-of-the-log.md) | A backup lacked events that a lagging replica had heard were deleted. | Catch up before giving up a hole. | Fixed. |
| [bug-267-retention-lowered-at-the-cut](bug-267-retention-lowered-at-the-cut.md) | A backup lacked events that a retention from after its cut had deleted. | Take a new cut. | Fixed. |
| [bug-268-compaction-off-before-the-upgrade](bug-268-compaction-off-before-the-upgrade.md) | A stream whose compaction was turned off before the upgrade had no mark. | A node that stores a purge adds the mark. | Fixed. |
| [bug-269-cut-lost-from-the-log](bug-269-cut-lost-from-the-log.md) | A backup lacked events after a power cut took its Cut from a log. | Keep nothing for a Cut from before probation ended. | Fixed. |
| [bug-292-created-during-a-cut](bug-292-created-during-a-cut.md) | A backup lacked events of a stream that was created during its cut, and altered or dropped after it. | Take a new cut. | Fixed. |
| [bug-310-leader-of-a-later-epoch](bug-310-leader-of-a-later-epoch.md) | A thawed follower served events that a recovery had lost. | The leader answers only for its own epoch. | Fixed. |
| [bug-300-failed-connection-kept](bug-300-failed-connection-kept.md) | One refused connection kept a follower from serving readers. | Open the connection again. | Fixed. |
| [bug-120-late-retry-offset](bug-120-late-retry-offset.md) | A late Kafka retry got a negative offset. | The partition keeps the last five offsets. | Fixed. |
| [bug-311-offset-never-kept](bug-311-offset-never-kept.md) | A late Kafka retry of a record batch from before cluster version 3 got a negative offset. | Search the stored events, or say in the client's own way that there is no offset. | Closed: the search is deleted. |
| [bug-431-old-retry-refused](bug-431-old-retry-refused.md) | A late Kafka retry from before cluster version 3 was refused, and the Java client stored it again. | Look for its records first. | Fixed. |
| [bug-485-missing-records-taken-for-never-stored](bug-485-missing-records-taken-for-never-stored.md) | It was still refused if its records were gone and older timestamps were left. | Judge what is missing by commit times. | Fixed. |
| [bug-486-skipped-record-batch-acknowledged](bug-486-skipped-record-batch-acknowledged.md) | A skipped Kafka record batch was acknowledged with a later one's offset. | The producer's row marks the gap. | Fixed. |
| [bug-487-new-topic-denied](bug-487-new-topic-denied.md) | A cut-off node denied a new topic, and librdkafka skipped its events. | Deny only by the latest map. | Fixed. |
| [bug-291-offset-of-another-copy](bug-291-offset-of-another-copy.md) | A late Kafka retry got the offset of another producer's records. | Search all events, or give no offset. | Fixed. |
| [bug-312-backfill-across-a-recovery](bug-312-backfill-across-a-recovery.md) | A peer's late answer could fill a hole with events that a recovery had lost. | A hole counts only in the epoch in which it was found. | Fixed. |
| [bug-313-backfill-across-a-truncation](bug-313-backfill-across-a-truncation.md) | A backfill could store lost events just after their offsets were truncated. | A truncation voids its log's holes. | Fixed. |
| [bug-314-cached-pages-of-a-lost-history](bug-314-cached-pages-of-a-lost-history.md) | Cached pages outlived a truncation. | It empties the caches. | Fixed. |
| [bug-293-first-epoch-fills-from-any](bug-293-first-epoch-fills-from-any.md) | A replica in epoch 0 filled a hole with the events of a later epoch. | Epoch 0 is no exception. | Fixed. |
| [bug-294-starting-over-in-epoch-0](bug-294-starting-over-in-epoch-0.md) | A replica that was starting over filled a hole with lost events. | Its events are of no epoch. | Fixed. |
| [bug-390-leaving-while-starting-over](bug-390-leaving-while-starting-over.md) | A replica that left its group while starting over destroyed the shared events. | It goes by the gap at which it diverged. | Fixed. |
| [bug-130-copy-from-before-trust](bug-130-copy-from-before-trust.md) | A copy from a clean stop could undo what a later process wrote. | The record of a clean stop no longer shows that a disk is complete. | Fixed. |
| [bug-131-old-id-with-few-clocks](bug-131-old-id-with-few-clocks.md) | An old ID was run after a reboot, while most clocks were unheard. | If no majority of the wall clocks is heard, those that are heard bound a stop of up to 30 s for request IDs. | Fixed. |
| [bug-132-original-after-its-clone](bug-132-original-after-its-clone.md) | An original undid what its clone wrote. | A copy voids the original's flush record, or holds back until the peers have met it or the original is said to be gone. | Fixed. |
| [bug-140-trust-reaches-another-node](bug-140-trust-reaches-another-node.md) | Trust went to whichever node was at an address. | The request names its node. | Fixed. |
| [bug-141-correct-copy-discarded](bug-141-correct-copy-discarded.md) | A replica that was away across an epoch discarded a correct copy. | Terms from before the last epoch are kept. | Fixed, with bug 144. |
| [bug-142-rival-maps](bug-142-rival-maps.md) | Two maps had one version, or a lost map undid a recovery. | Heartbeats carry a digest, and the control group moves past a rival. | Fixed. |
| [bug-143-table-numbers-can-meet](bug-143-table-numbers-can-meet.md) | A lost epoch and a new one could give out one table number. | An epoch reserves its numbers with every partition. | Fixed. |
| [bug-144-far-behind-at-an-epoch](bug-144-far-behind-at-an-epoch.md) | A replica that missed many elections before an epoch discarded a correct copy. | Old terms are folded, and checkpoints keep the history. | Fixed. |
| [bug-145-transfer-from-a-slow-disk](bug-145-transfer-from-a-slow-disk.md) | A snapshot from a slow disk started again and again. | A chunk is read once. | Fixed. |
| [bug-146-old-copy-that-was-starting-over](bug-146-old-copy-that-was-starting-over.md) | A group went on although two of its disks were known to be old. | Such a replica counts as lost. | Fixed. |
| [bug-151-escrow-convoy](bug-151-escrow-convoy.md) | Escrow adds near their floor all fell back to exclusive locks, and ran out of time. | They lock exclusively in one attempt of eight. | Fixed. |
| [bug-154-chosen-ids-cannot-be-deleted](bug-154-chosen-ids-cannot-be-deleted.md) | Outcomes under chosen IDs could hold a cluster at its memory limit. | `kore cluster forget`. | Fixed. |
| [bug-155-forwards-fill-the-pool](bug-155-forwards-fill-the-pool.md) | Forwards to many dead partitions crowd out others until their deadlines. | They leave a quarter of the pool, and are ended early if it runs short. | Fixed. |
| [bug-153-copy-delayed-past-its-id](bug-153-copy-delayed-past-its-id.md) | A copy that is delayed past its chosen ID's time was applied again. | Each copy has a date, and an old one is not run. | Fixed. |
| [bug-160-woken-leader](bug-160-woken-leader.md) | A leader that woke from a pause used its old time for about 0.3 s. | A follower checks the time before it is used. | Fixed. |
| [bug-161-lifetimes-that-grow](bug-161-lifetimes-that-grow.md) | A pause or a stop prolonged lifetimes that began before it. | Followers vouch for a leader's time, a counter's version says how old its lifetime is, and a restore keeps the doubt. | Fixed. |
| [bug-162-paused-majority](bug-162-paused-majority.md) | A majority that is paused together confirms its own old time. | The next leader moves its lifetimes. It can still show an expired key as it wakes. | What is left is an assumption of `one-rule-for-time`. |
| [bug-163-backlog-without-a-log](bug-163-backlog-without-a-log.md) | A replica whose log was damaged kept a full backlog, and never caught up. | A backlog goes with its log. | Fixed. |
| [bug-170-one-down-and-one-full](bug-170-one-down-and-one-full.md) | With one node down and one at its disk limit, even deletes timed out. | Once a replica is at its disk limit, a replica that is down counts as having no room. | Fixed. |
| [bug-171-transfer-fills-its-sender](bug-171-transfer-fills-its-sender.md) | A slow transfer kept its sender's file from being rewritten. | A peer pins no file on a node near its limit. | Fixed. |
| [bug-172-given-up-draft](bug-172-given-up-draft.md) | A follower at its limit stayed restoring after it gave a draft up. | The old file's size counts again. | Fixed. |
| [bug-180-all-seeds-emptied](bug-180-all-seeds-emptied.md) | Seeds that are all emptied at once, and cut off from the other members, found a second cluster. | `kore cluster init` with `--join-only` closes it. Other command lines are guarded, and cannot be made safe. | Fixed by [member-is-its-disk](../member-is-its-disk.md). |
| [bug-173-behind-at-the-disk-limit](bug-173-behind-at-the-disk-limit.md) | A follower that is behind at its disk limit misses some deletes. | It passes the limit if the quorum needs it, and is told what was deleted. | Fixed. |
| [bug-174-catching-up-past-the-memory-limit](bug-174-catching-up-past-the-memory-limit.md) | Catching up can take a node past its memory limit. | It stops at 95% of the limit. | Fixed. |
| [bug-181-describe-escapes-the-quota](bug-181-describe-escapes-the-quota.md) | Requests for the cluster map counted against no quota. | They have a bucket of their own. | Fixed. |
| [bug-182-reads-on-many-partitions](bug-182-reads-on-many-partitions.md) | Large reads away from home were bounded for each partition, and not for a node. | A shard's leaders share one budget. | Fixed. |
| [bug-183-admin-log-flood](bug-183-admin-log-flood.md) | Any admin could push others' actions out of `admin.log`. | Each user has a share of one more file. | Fixed. |
| [bug-184-one-client-fills-the-pools](bug-184-one-client-fills-the-pools.md) | One client's small groups or fetch sessions kept others' off a node. | Nobody gets more than four times what is still free. | Fixed. |
| [bug-190-link-to-a-replacement](bug-190-link-to-a-replacement.md) | The Rust client took a replacement for the node that it had replaced. | It closes that connection. | Fixed. |
| [bug-191-calls-sent-after-their-deadlines](bug-191-calls-sent-after-their-deadlines.md) | The Rust client sent calls whose callers had given up. | A call's wait counts against its timeout. | Fixed. |
| [bug-192-founder-with-no-entry](bug-192-founder-with-no-entry.md) | A founder that never had an entry counted as having forgotten. | A node remembers which of the groups that it founded it has left and been given again. | Fixed. |
| [bug-200-resumed-and-restarted](bug-200-resumed-and-restarted.md) | A resumed machine undid writes if its process restarted. | What shows a resume is kept with the flush record. | Fixed. |
| [bug-201-two-containers-of-one-name](bug-201-two-containers-of-one-name.md) | An original could undo what its copy wrote in another container of the same name. | Within one boot, another file system for the flush records is another machine. | Fixed. |
| [bug-202-distrust-not-synced](bug-202-distrust-not-synced.md) | A power cut could undo an acknowledged `trust-disk --always off`. | The command waits until every member has synced the map. | Fixed. |
| [bug-203-trust-outvotes-a-longer-log](bug-203-trust-outvotes-a-longer-log.md) | Trusted disks discarded writes that a running replica still had. | They give way to a longer log while its replica responds. | Fixed. |
| [bug-204-always-trusted-in-a-move](bug-204-always-trusted-in-a-move.md) | With `--always on`, a majority waited after a restart in joint consensus. | A new voter counts before it knows that it is one. | Fixed. |
| [bug-205-nobody-to-elect](bug-205-nobody-to-elect.md) | Old disks left a group with nobody to elect, and no command helped. | `recover` rebuilds a group in which no replica could win. | Fixed. |
| [bug-391-lost-membership-denies-a-vote](bug-391-lost-membership-denies-a-vote.md) | A replica of a lost history ignored the only candidate, and `recover` did not end. | A commit in a later epoch is ahead at any index. | Fixed. |
| [bug-392-trusted-as-it-starts](bug-392-trusted-as-it-starts.md) | Disks that are trusted as they start overrule nodes that are running. | For two seconds, they wait for every peer. | Fixed. |
| [bug-393-every-known-peer-is-old](bug-393-every-known-peer-is-old.md) | They still do, if every peer that they know is old too. | Trust counts only two seconds after a start. | Fixed. |
| [bug-401-trust-answered-too-soon](bug-401-trust-answered-too-soon.md) | `trust-disk` succeeded, and a power cut undid it. | It is answered once its effect is saved. | Fixed. |
| [bug-400-lone-seed-killed-as-it-grows](bug-400-lone-seed-killed-as-it-grows.md) | A lone seed that was killed as it grew started with unsafe flags. | It counts the members by its whole log. | Fixed. |
| [bug-206-rival-map-holds-trust-back](bug-206-rival-map-holds-trust-back.md) | Trust waited for ever for a map that the node refused. | It does not wait for a rival map. | Fixed. |
| [bug-193-lone-node-behind-its-map](bug-193-lone-node-behind-its-map.md) | A lone node acknowledged changes to the map that it never made. | It restores its saved map. | Fixed. |
| [bug-220-invitations](bug-220-invitations.md) | Invitations took in a stranger at a lost seed's address, and missed the successor of a removed seed. | A member invites at every seed that is no member, and only a node with the same seeds accepts. | Fixed. |
| [bug-271-stale-node-and-a-new-partition](bug-271-stale-node-and-a-new-partition.md) | A node that had not heard of a new partition ended processors, or made dead letters. | Check all the request's partitions against the latest map. | Fixed. |
| [bug-270-crashing-event](bug-270-crashing-event.md) | An event that crashed its processor never became a dead letter. | The coordinator counts the handler's calls that never returned. | Superseded by [only-handlers-make-dead-letters](../only-handlers-make-dead-letters.md). |
| [bug-273-rust-member-lags](bug-273-rust-member-lags.md) | A Rust member that committed after each poll fell several commits behind. | Bound a tail's queue in bytes. | Fixed. |
| [bug-272-new-partition-called-unknown](bug-272-new-partition-called-unknown.md) | A node that was behind called a new partition unknown, over HTTP and in a reset. | Look partitions up as names are. | Fixed. |
| [bug-274-blamed-for-another-processor](bug-274-blamed-for-another-processor.md) | A healthy event became a dead letter when another processor crashed its process. | An event that has crashed has the process to itself. | Superseded by [only-handlers-make-dead-letters](../only-handlers-make-dead-letters.md). |
| [bug-275-outage-counted-as-a-crash](bug-275-outage-counted-as-a-crash.md) | Outages, rebalances and orderly stops were counted as crashes. | Say that a call has returned until the coordinator hears it. | Superseded by [only-handlers-make-dead-letters](../only-handlers-make-dead-letters.md). |
| [bug-276-resumed-http-tail](bug-276-resumed-http-tail.md) | An HTTP tail that was resumed missed the events of added partitions. | `*` in its list adds all other partitions. | Fixed. |
| [bug-277-handlers-wait-for-each-other](bug-277-handlers-wait-for-each-other.md) | After a kill, a handler that hung or waited for another stopped all the processors of its process. | No wait for a turn takes over a minute. | Superseded by [only-handlers-make-dead-letters](../only-handlers-make-dead-letters.md). |
| [bug-278-frequent-kills](bug-278-frequent-kills.md) | Frequent kills made dead letters of healthy events. | A process must live for 10 seconds before an event's last attempt. | Superseded by [only-handlers-make-dead-letters](../only-handlers-make-dead-letters.md). |
| [bug-250-freed-memory-kept](bug-250-freed-memory-kept.md) | An idle node stayed near its memory limit after the memory had been freed. | Near the limit, the gauge has the allocator return free memory. | Fixed. |
| [bug-251-empty-protocols](bug-251-empty-protocols.md) | A Kafka member with many empty protocols took eight times what it counted for. | Each protocol counts for its own size. | Fixed. |
| [bug-252-abort-without-room](bug-252-abort-without-room.md) | A batch that had to abort was refused as contended, if some participants had no room for its reads. | Any vote against ends it, and the ID is prepared alone. | Fixed. |
| [bug-253-readers-starve](bug-253-readers-starve.md) | Younger batches could take the room for reads from an older one, in every attempt. | The oldest has a reserve. | Fixed. |
| [bug-254-forgetting-after-a-leap](bug-254-forgetting-after-a-leap.md) | After a leap of time, `forget ids` gave up IDs whose calls could still be resending. | The leap moves the time at which they were stored. | Fixed. |
| [bug-255-freed-reads-in-libraries](bug-255-freed-reads-in-libraries.md) | After `forget values`, Go and Java reported a committed batch's outcome as unknown. | They accept a replay with no reads. | Fixed. |
| [bug-256-crashed-calls-undercounted](bug-256-crashed-calls-undercounted.md) | The calls that a group remembers as crashed took six times what they counted for. | Each counts for its own size. | Fixed. |
| [bug-257-long-call-after-forgetting](bug-257-long-call-after-forgetting.md) | After `forget ids`, a long call's own resend could be applied twice. | Such a partition runs no copy that is over 30 seconds old. | Fixed. |
| [bug-194-lone-node-reuses-numbers](bug-194-lone-node-reuses-numbers.md) | A lone node on an old disk gave out table numbers again. | It waits for an operator, and then begins an epoch. | Fixed. |
| [bug-210-diverged-replica-drops-shared-events](bug-210-diverged-replica-drops-shared-events.md) | A replica that had diverged destroyed the last copy of old events. | It keeps the events from before the gap. | Fixed. |
| [bug-211-lost-history-recovered-later](bug-211-lost-history-recovered-later.md) | A lost history that is recovered later had rows under a new table's number. | A partition records its history's reservations, and drops what a lost one made. | Fixed. |
| [bug-212-leader-with-a-lost-map](bug-212-leader-with-a-lost-map.md) | A leader with a lost map dropped a new table. | It serves and drops nothing by a map of another history. | Fixed. |
| [bug-213-restart-before-the-first-flush](bug-213-restart-before-the-first-flush.md) | A founder that restarted before its first flush counted as having forgotten. | A sound log with no mark has discarded nothing. | Fixed. |
| [bug-214-old-voters-outrank-a-newer-map](bug-214-old-voters-outrank-a-newer-map.md) | Old copies of the control voters dropped tables that other nodes had. | Their leader goes on from a newer map. | Fixed. |
| [bug-215-old-lone-replica-goes-on](bug-215-old-lone-replica-goes-on.md) | An old copy of a lone replica went on alone, though its group had grown. | A group of known old copies waits for a newer map or an operator. | Fixed. |
| [bug-216-trust-during-a-move-loses-later-writes](bug-216-trust-during-a-move-loses-later-writes.md) | Old disks that were trusted during a move undid later writes. | Trust waits for a majority of the new replicas, and yields to their log. | Fixed. |
| [bug-217-time-in-doubt-runs-fast](bug-217-time-in-doubt-runs-fast.md) | Nodes in doubt pushed each other's time ahead. | They ignore a bound that rounding can explain. | Fixed. |
| [bug-218-lost-log-returns-in-replay](bug-218-lost-log-returns-in-replay.md) | A group that was rebuilt from a lost log never served after a restart. | Replay forgets the lost log where the next begins. | Fixed. |
| [bug-219-trusted-replica-waits-again](bug-219-trusted-replica-waits-again.md) | A trusted replica waited again after a restart, because another had yet to catch up. | A disk counts as old group by group. | Fixed. |
| [bug-221-backup-of-a-lost-history](bug-221-backup-of-a-lost-history.md) | A backup could copy the events of an epoch that began twice from the wrong history. | It names the epoch by its first term. | Fixed. |
| [bug-222-two-nodes-never-healthy](bug-222-two-nodes-never-healthy.md) | A recovered cluster of two was never healthy again. | A lost member and its successor count as one node. | Fixed. |
| [bug-223-old-id-after-a-long-stop](bug-223-old-id-after-a-long-stop.md) | An old ID was run after a long stop, while most clocks were unheard. | The clocks that are heard bound a stop of any length. | Fixed. |
| [bug-224-mounted-over-a-running-node](bug-224-mounted-over-a-running-node.md) | A node wrote to a volume that was mounted over it, and destroyed its identity. | It keeps to the directory that it has locked. | Fixed. |
| [bug-225-note-of-a-deleted-cluster](bug-225-note-of-a-deleted-cluster.md) | A new cluster waited for a member of one that had been deleted. | A member whose directory on this machine is gone is not asked. | Fixed. |
| [bug-226-copy-of-an-empty-directory](bug-226-copy-of-an-empty-directory.md) | A copy of an empty directory took the original's place, and led an empty log. | It takes a new disk ID. | Fixed. |
| [bug-227-ordered-cluster-stopped](bug-227-ordered-cluster-stopped.md) | A cluster that `kore cluster init` had founded stopped as a second one. | The order counts as `--join-only` does. | Fixed. |
| [bug-228-stopped-by-another-cluster](bug-228-stopped-by-another-cluster.md) | A wrong address in an older cluster stopped a younger one's seed. | The caller must have expected a node there since before the founding. | Fixed. |
| [bug-240-stuck-offset-fetches](bug-240-stuck-offset-fetches.md) | Stuck fetches of one group's offsets held up all others. | A group has a quarter of the turns. | Fixed. |
| [bug-241-receipts-near-the-limit](bug-241-receipts-near-the-limit.md) | The outcomes of deletes were unbounded near a memory limit. | They have an allowance. | Fixed. |
| [bug-242-waiting-for-room](bug-242-waiting-for-room.md) | The status did not say that a repair waited for room. | It names the partitions. | Fixed. |
| [bug-243-senders-in-turn](bug-243-senders-in-turn.md) | A slow transfer began again for ever if each sender in turn came near its disk limit. | A sender keeps its file, and new data is refused. | Fixed. |
| [bug-244-slow-senders](bug-244-slow-senders.md) | Many transfers from slow disks began again for ever. | A late chunk doubles the timeout. | Fixed. |
| [bug-230-two-stops-in-doubt](bug-230-two-stops-in-doubt.md) | A key that was put during a stop in doubt outlived its TTL by an outage or a second stop. | It ages by the outage, and waits for the length of the second stop. | Fixed. |
| [bug-231-copy-of-a-later-call](bug-231-copy-of-a-later-call.md) | A delayed copy of an application's retry was applied again. | No dated copy runs after 2 minutes. | Fixed. |
| [bug-290-no-date-yet](bug-290-no-date-yet.md) | Batches with chosen IDs failed at once if their client had no date. | A refused date does not use the retry budget. | Fixed. |
| [bug-233-clock-that-keeps-jumping](bug-233-clock-that-keeps-jumping.md) | A leader whose wall clock kept jumping served no read. | A round waits for one exchange of heartbeats at most. | Fixed. |
| [bug-234-one-paused-follower](bug-234-one-paused-follower.md) | One paused follower prolonged lifetimes, if the leader failed. | The age of the log's last command bounds a correction. | Fixed. |
| [bug-235-pause-forgotten](bug-235-pause-forgotten.md) | A follower that restarted forgot its pause, so lifetimes ended early. | It saves the pause with its time. | Fixed. |
| [bug-236-pause-in-doubt](bug-236-pause-in-doubt.md) | One paused machine ended a doubt, or prolonged the lifetimes that began in it. | A woken node hears its neighbours again, and a leader asks its followers. | Fixed. |
| [bug-237-pause-that-nobody-can-place](bug-237-pause-that-nobody-can-place.md) | Keys that were put just before a pause outlived their TTLs, if no follower could vouch for them. | They wait for the length of the pause. | Fixed. |
| [bug-238-read-across-a-retime](bug-238-read-across-a-retime.md) | A read that waited while the clocks were accepted showed an expired key. | Its time moves with the rows. | Fixed. |
| [bug-239-scans-that-wait](bug-239-scans-that-wait.md) | Scans that waited for one key held up all others. | They back off, and get half of the places. | Fixed. |
| [bug-320-accepted-during-a-pause](bug-320-accepted-during-a-pause.md) | Accepting the clocks while a leader was paused prolonged every lifetime. | The node that accepts them says how far the time leapt. | Fixed. |
| [bug-321-log-age-by-a-stale-time](bug-321-log-age-by-a-stale-time.md) | A leader that was paused as a doubt ended shortened lifetimes. | The log's age counts only as far as its time has caught up. | Fixed. |
| [bug-322-call-keeps-no-date](bug-322-call-keeps-no-date.md) | In Go, Java and Python, a call whose undated copy was lost ended as unknown. | It takes the first date that it learns. | Fixed. |
| [bug-323-epoch-hides-a-pause](bug-323-epoch-hides-a-pause.md) | Accepting the clocks while a majority was paused ended its next lifetimes early. | The next leader moves the unconfirmed lifetimes by all that it cannot account for. | Fixed. |
| [bug-324-moved-date-that-is-ahead](bug-324-moved-date-that-is-ahead.md) | After `forget ids`, a resend was applied twice if its client's date was ahead. | A date that has moved on is odd, and such a partition runs none. | Fixed. |
| [bug-325-accepted-stop-without-a-leader](bug-325-accepted-stop-without-a-leader.md) | A stop did not age the keys of a partition that had no leader until the clocks were accepted. | The node that accepts them sums the leaps over stops. | Fixed. |
| [bug-326-leap-taken-for-a-stop](bug-326-leap-taken-for-a-stop.md) | Replicas that were off while the time was set forward expired their keys by the leap. | A log in doubt goes by the same sums. | Fixed. |
| [bug-327-tie-taken-for-a-leap-back](bug-327-tie-taken-for-a-leap-back.md) | A paused node's vote made a leap back of accepted clocks, and lifetimes ended early. | The leap goes by the furthest clock. | Fixed. |
| [bug-330-copied-time-outvotes](bug-330-copied-time-outvotes.md) | Machines that took their time from a paused one outvoted those that had run. | A copied time has no vote against a later one. | Fixed. |
| [bug-331-time-of-a-paused-machine](bug-331-time-of-a-paused-machine.md) | A paused machine's time prevails if no other node has run without a break. | Save the reasons to doubt a time, and let a steady time win a tie. | What is left is an assumption of `one-rule-for-time`. |
| [bug-328-stop-believed-too-soon](bug-328-stop-believed-too-soon.md) | A majority that reboots with wrong clocks overrules the nodes that ran on. | Wait 3 s for them, with no time at all. | Fixed by `one-rule-for-time`. |
| [bug-329-abort-of-an-old-id](bug-329-abort-of-an-old-id.md) | While a stop was in doubt, a batch whose ID was too old could get an abort. | It waits, as it would to commit. | Fixed. |
| [bug-370-tie-that-wrong-clocks-decide](bug-370-tie-that-wrong-clocks-decide.md) | With one node paused and one down, wrong wall clocks let keys outlive their TTLs. | Either wall clock, or the gap between them, can show the pause. | Fixed. |
| [bug-371-slow-clock-hid-a-second-stop](bug-371-slow-clock-hid-a-second-stop.md) | With a node down, one slow clock hid a second stop, and keys outlived their TTLs. | Either bound of the stop can show it. | Fixed. |
| [bug-373-pause-at-the-end-of-a-doubt](bug-373-pause-at-the-end-of-a-doubt.md) | Keys outlived their TTLs if a doubt ended just as their paused leader woke. | The leap that ends a doubt is checked for a gap too. | Fixed. |
| [bug-372-doubt-below-version-3](bug-372-doubt-below-version-3.md) | The fix of 328 let an older cluster show expired keys while a node stayed down. | That fix was undone. | Fixed. |
| [bug-410-expiry-in-doubt](bug-410-expiry-in-doubt.md) | A row that is put while a stop is in doubt says too early a time. | A scan says so, and an export fails. No more is possible. | What is left is an assumption of `one-rule-for-time`. |
| [bug-411-bounds-that-swap](bug-411-bounds-that-swap.md) | A clock that was fast and then slow hid a second stop. | Bounds that are apart may hide one. | Fixed. |
| [bug-412-fast-clock-hid-a-pause](bug-412-fast-clock-hid-a-pause.md) | A fast clock hid a pause at the end of a doubt. | A jump of a peer's clock shows it. | Fixed. |
| [bug-413-all-machines-paused](bug-413-all-machines-paused.md) | A pause of all machines together counts towards no lifetime. | Count a suspension, and let an operator say that there was a pause. | What is left is an assumption of `one-rule-for-time`. |
| [bug-495-events-aged-by-a-pause](bug-495-events-aged-by-a-pause.md) | An event that is stamped just after a pause is aged by that pause. | A replica ages an event from when it first had it. | Open after a restart or a snapshot. |
| [bug-497-starts-that-differ](bug-497-starts-that-differ.md) | A Kafka consumer with a rack looped at a deleted offset, and a reader failed if replicas' starts differed. | The leader redirects only for an offset that it has. A replica reads from a peer what it has deleted. | Fixed. |
| [bug-510-doubt-of-a-lost-history](bug-510-doubt-of-a-lost-history.md) | A doubt in a history that was lost stopped a replica's retention. | It gives up that history's clock with its events. | Fixed. |
| [bug-511-end-of-a-lagging-peer](bug-511-end-of-a-lagging-peer.md) | A page that was read from a lagging peer ended before acknowledged events. | It ends no earlier than the serving replica does. | Fixed. |
| [bug-496-commit-time-after-a-pause](bug-496-commit-time-after-a-pause.md) | An event that is stamped just after a pause has too early a commit time. | A follower checks the time before every entry, and a leader waits out a tie. | What is left is an assumption of `one-rule-for-time`. |
| [bug-470-events-aged-by-a-stop](bug-470-events-aged-by-a-stop.md) | An event that is stamped just after a reboot is aged by the stop before it. | Retention goes by what the partition's log knows of its doubts. | Fixed. Events may be kept longer after a doubt. |
| [bug-471-events-aged-by-a-pause](bug-471-events-aged-by-a-pause.md) | An event that is stamped just after a pause is aged by it. | Retention allows for the node's last pause, and for those in the log. | Fixed. Events may be kept longer after a pause. |
| [bug-414-pause-before-a-stop](bug-414-pause-before-a-stop.md) | `--after-pause` did nothing if all machines had rebooted since the pause. | The pause counts in a leap over a stop too. | Fixed. |
| [bug-540-pause-that-no-lead-shows](bug-540-pause-that-no-lead-shows.md) | It also did nothing if the clocks had no lead before the stop. | The whole leap may then be the pause. | Fixed. |
| [bug-541-pause-taken-for-a-stop](bug-541-pause-taken-for-a-stop.md) | A reboot that puts slow clocks right makes a short stop seem longer. | None. | Fixed by `one-rule-for-time`. |
| [bug-545-lead-taken-for-the-pause](bug-545-lead-taken-for-the-pause.md) | `--after-pause` took any lead of the clocks before a stop for the whole pause. | Ignore the lead, and wait for the whole leap. | Fixed. |
| [bug-245-past-the-memory-limit](bug-245-past-the-memory-limit.md) | A follower that was past its memory limit never learned of deletes. | It may load as much as it will free. | Fixed. |
| [bug-246-needed-but-held](bug-246-needed-but-held.md) | With one link cut, a follower at its disk limit did not help deletes to commit. | It reports the partition as full. | Fixed. |
| [bug-247-deletes-refused-as-busy](bug-247-deletes-refused-as-busy.md) | Near a memory limit, deletes that freed memory were refused as busy. | What they free counts. | Fixed. |
| [bug-248-too-large-to-hold-twice](bug-248-too-large-to-hold-twice.md) | A follower cannot replace a state that its machine cannot hold twice. | It unloads the old state, which stays in its checkpoint. | Fixed. |
| [bug-249-restart-past-the-memory-limit](bug-249-restart-past-the-memory-limit.md) | A node that restarted past its memory limit never took part again. | It takes a few small entries. | Fixed. |
| [bug-279-unreleased-layout](bug-279-unreleased-layout.md) | A directory of a development build looked damaged. | Its identity shows the layout, and the node refuses it before it reads on. | Fixed. |
| [bug-280-waits-for-a-lost-volume](bug-280-waits-for-a-lost-volume.md) | An attempt on bug 31 made an empty disk wait for a volume that was gone. | The attempt is undone. | Fixed. |
| [bug-281-full-backlog-of-an-earlier-epoch](bug-281-full-backlog-of-an-earlier-epoch.md) | A replica with a full backlog never entered its group's new epoch. | It drops the backlog from memory. | Fixed. |
| [bug-282-original-and-a-new-voter](bug-282-original-and-a-new-voter.md) | The original of a clone formed a majority with a new voter. | A new replica either meets the clone, or saves its epoch on a peer's word. | Fixed. |
| [bug-283-map-of-a-lost-log](bug-283-map-of-a-lost-log.md) | After a recovery and a restart, the control group applied no change. | Replay drops the map along with a log that was given up. | Fixed. |
| [bug-284-lost-log-looks-whole-again](bug-284-lost-log-looks-whole-again.md) | A log that was given up looked whole at the snapshot that replaced it. | A commit index that has gone back to 0 shows it. | Fixed. |
| [bug-285-needed-unnoticed](bug-285-needed-unnoticed.md) | A leader did not notice that it needed its follower at the disk limit. | It goes by the answers to its heartbeats. | Fixed. |
| [bug-286-trickle-holds-writes](bug-286-trickle-holds-writes.md) | A transfer that slowed to a trickle held up a partition's writes. | It must keep half of its last rate. | Fixed. |
| [bug-287-waits-for-memory-unsaid](bug-287-waits-for-memory-unsaid.md) | The status did not say that a follower waited for memory. | It says so. | Fixed. |
| [bug-475-keys-in-doubt-unsaid](bug-475-keys-in-doubt-unsaid.md) | The status did not say that keys waited in a doubt. | It names their partitions. | Fixed. |
| [bug-476-accepted-with-no-leader](bug-476-accepted-with-no-leader.md) | Timers fire late if the clocks are accepted while their partition has no leader. | None. | Fixed by `one-rule-for-time`. |
| [bug-477-new-table-with-a-lost-number](bug-477-new-table-with-a-lost-number.md) | A new table can be refused because a lost one had its number. | None. | Open. |
| [bug-478-no-room-for-the-log](bug-478-no-room-for-the-log.md) | A replica with no room for its log does not help to serve reads. | It answers heartbeats, logs no new data, borrows from a reserve, of which a part is for elections alone, and learns the time after a restart. | Open once elections have spent their part. |
| [bug-479-two-states-past-the-limit](bug-479-two-states-past-the-limit.md) | A follower passes its memory limit while it holds two states. | None. | Fixed. |
| [bug-500-lost-drop-stays-busy](bug-500-lost-drop-stays-busy.md) | A name whose drop the map had lost was refused as busy for good. | It gets a final error once the map is confirmed. | Fixed. |
| [bug-560-terms-escape-the-quota](bug-560-terms-escape-the-quota.md) | A user's requests for a partition's term count against no quota. | A bucket of their own. | Fixed. |
| [bug-590-old-id-behind-slow-clocks](bug-590-old-id-behind-slow-clocks.md) | A batch can run after its ID's window, if all machines reboot with their clocks behind. | None. | What is left is an assumption of `one-rule-for-time`. |
| [bug-591-cut-after-a-truncation](bug-591-cut-after-a-truncation.md) | A replica whose log was truncated after a restart keeps no state for a backup, which can then give up. | None. A restart ends it. | Fixed. |
| [bug-592-late-first-copy-unjudged](bug-592-late-first-copy-unjudged.md) | The simulator missed a batch that arrived during its last read. | It asks for that outcome too. | Fixed. |
| [bug-593-waste-takes-the-room](bug-593-waste-takes-the-room.md) | Fast overwrites can take the room that is kept for a rewrite, and the node then cannot free its waste. | None. A larger disk ends it. | Fixed. |
| [bug-561-trim-refused-when-secured](bug-561-trim-refused-when-secured.md) | On a secured cluster, nobody could run `kore stream trim`. | It needs `admin:cluster`, and is audited. | Fixed. |
| [bug-301-status-without-the-right](bug-301-status-without-the-right.md) | The status called a sound cluster down if its user lacked the right. | Fail with the refusal. | Fixed. |
| [bug-302-connection-evicts-itself](bug-302-connection-evicts-itself.md) | A connection that asked for too much at once got nothing, however often it tried. | Only the calls that do not fit are refused. | Fixed. |
| [bug-315-status-over-quota](bug-315-status-over-quota.md) | The status called a sound cluster down if its user was over a quota. | Fail with the refusal. | Fixed. |
| [bug-316-slow-refusal-taken-for-lost](bug-316-slow-refusal-taken-for-lost.md) | A recovery offered to remove a survivor that had yet to admit its user. | Ask a silent node again, for longer. | Fixed. |
| [bug-360-leaving-voter-discards-its-replica](bug-360-leaving-voter-discards-its-replica.md) | A voter whose volume was late during a move discarded its replica. | Its replacement is leaving in its place. | Fixed. |
| [bug-402-leaving-voter-below-version-3](bug-402-leaving-voter-below-version-3.md) | It still did below cluster version 3. | There, its replacement waits for the move. | Fixed. |
| [bug-361-leader-ignores-a-recovery](bug-361-leader-ignores-a-recovery.md) | A recovery did not end while a survivor was restoring. | A leader that cannot commit obeys the order. | Fixed. |
| [bug-362-sender-that-was-removed](bug-362-sender-that-was-removed.md) | A follower waited over a minute for a checkpoint that its sender could never write. | A sender with no leader says that it is behind. | Fixed. |
| [bug-380-old-disk-forgets-a-clone](bug-380-old-disk-forgets-a-clone.md) | An old disk formed a majority with the original of a clone. | Every replica on probation saves the epochs that its peers have accepted. | Fixed. |
| [bug-381-kept-replica-misses-a-clone](bug-381-kept-replica-misses-a-clone.md) | So did a leaving replica whose move was undone. | A learner saves the epochs that its leader has accepted. | Fixed. |
| [bug-420-passed-over-and-kept](bug-420-passed-over-and-kept.md) | So did a leaving voter or learner that was kept. | Votes and changes of membership carry the epochs. | Fixed. |
| [bug-421-voter-discards-by-an-old-map](bug-421-voter-discards-by-an-old-map.md) | A voter discarded its replica when its map caught up. | A learner votes only once its map has the move. | Fixed. |
| [bug-422-learner-ahead-of-old-voters](bug-422-learner-ahead-of-old-voters.md) | A move never ended after every voter came back on an old disk. | None. A new epoch erased writes, and was undone. | The rest is a stated assumption. |
| [bug-423-incoming-voter-retired](bug-423-incoming-voter-retired.md) | A late volume retired the voter that a move had just added. | Count the incoming voters too. | Fixed. |
| [bug-425-retired-learner-promoted](bug-425-retired-learner-promoted.md) | A learner that ended unseen was promoted just as it was replaced. | It may be promoted or replaced, never both. | Fixed. |
| [bug-426-copy-of-a-lone-replica](bug-426-copy-of-a-lone-replica.md) | A copy from when a group had one replica led beside the real leader. | A replica with no peer waits until its map is known to be current. | Fixed by [member-is-its-disk](../member-is-its-disk.md). |
| [bug-505-lone-copy-beside-late-volumes](bug-505-lone-copy-beside-late-volumes.md) | That copy still led while the other control voters' volumes were late. | A control replica that has lost its majority does not vouch for the map. | Fixed. |
| [bug-520-old-copy-beside-an-empty-disk](bug-520-old-copy-beside-an-empty-disk.md) | An old copy beside a late volume lost what the third replica lacked. | None. Waiting made a power cut with one empty disk need an operator. | Fixed by [member-is-its-disk](../member-is-its-disk.md). |
| [bug-521-lone-copy-beside-one-late-volume](bug-521-lone-copy-beside-one-late-volume.md) | A lone replica's old copy led while the only other control voter's volume was late. | Only a control replica that could be elected alone vouches for the map. | Fixed. |
| [bug-522-advice-to-recover-after-a-reboot](bug-522-advice-to-recover-after-a-reboot.md) | A cluster of one advised `recover` for 2 s after every reboot. | It only says that it is catching up. | Fixed. |
| [bug-523-upgrade-that-raised-nothing](bug-523-upgrade-that-raised-nothing.md) | `kore cluster upgrade` succeeded at the old version just after a restart. | It waits for a node's report, and otherwise fails. | Fixed. |
| [bug-295-accepted-in-silence](bug-295-accepted-in-silence.md) | `accept-clocks` reported success though no node had said so. | Wait for a report. | Fixed. |
| [bug-460-two-rows-one-version](bug-460-two-rows-one-version.md) | The expiry of a Kafka producer's rows made replicas differ, or stopped them all. | Each row has a version of its own. | Fixed. |
| [bug-440-failed-question](bug-440-failed-question.md) | A failed question about a committed batch said "not attempted". | Its outcome is unknown. | Fixed. |
| [bug-441-relayed-tail-from-the-end](bug-441-relayed-tail-from-the-end.md) | An HTTP tail from the end skipped events that committed after its response began. | The node finds the ends of relayed partitions first. | Fixed. |
| [bug-443-abandoned-start-in-java](bug-443-abandoned-start-in-java.md) | A Java member that started at the end could skip events. | An abandoned fetch of start offsets commits nothing. | Fixed. |
| [bug-442-partitions-by-a-stale-map](bug-442-partitions-by-a-stale-map.md) | The Rust client and the command missed a stream's new partitions, by a stale node's map. | They send a barrier first. | Fixed. |
| [bug-444-replay-meets-a-new-partition](bug-444-replay-meets-a-new-partition.md) | A replay of dead letters panicked if their stream gained a partition. | Those letters are left for the next replay. | Fixed. |
| [bug-445-tail-denies-a-new-partition](bug-445-tail-denies-a-new-partition.md) | In Go, Java and Python, a tail could call a new partition unknown. | It waits for the latest map. | Fixed. |
| [bug-490-counted-without-the-control-group](bug-490-counted-without-the-control-group.md) | Without the control group, a reset or a fetch missed partitions, and lists were stale. | They need the latest map. | Fixed. |
| [bug-530-tail-at-a-cut-off-leader](bug-530-tail-at-a-cut-off-leader.md) | A tail that opened at a cut-off former leader never began. | The node says that it does not lead. | Fixed. |
| [bug-531-tail-of-a-remade-stream](bug-531-tail-of-a-remade-stream.md) | A stale map denied a tail a stream that had been made again. | Rust asks the control group, and a node stops the tail as unavailable. | Fixed. |
| [bug-532-tail-by-the-last-map](bug-532-tail-by-the-last-map.md) | A library still did so while the control group was silent. | The tail ends as unavailable. | Fixed. |
| [bug-533-member-by-the-last-map](bug-533-member-by-the-last-map.md) | A group's member is still denied such a stream. | The coordinator's partition checks the stream's ID. | Fixed. |
| [bug-461-checked-add-overtaken](bug-461-checked-add-overtaken.md) | The event of an add overtook that of an earlier one, which had checked the counter. | Such an add locks as a put does. | Fixed. |
| [bug-480-commit-after-a-drop](bug-480-commit-after-a-drop.md) | A batch committed to a table after its drop was acknowledged. | The drop waits for the batches that have voted. | Fixed. |
| [bug-481-old-map-denies-a-new-table](bug-481-old-map-denies-a-new-table.md) | A leader with an old map aborted a batch, and refused reads, for a table that had been made again. | It answers that it is busy. | Fixed. |
| [bug-482-lost-drop-unsaid](bug-482-lost-drop-unsaid.md) | A name whose drop the map had lost was refused as busy, and the status said nothing. | The status names it. | Fixed. |
| [bug-488-offsets-of-a-dropped-stream](bug-488-offsets-of-a-dropped-stream.md) | A coordinator with an old map gave a group a dropped stream's offsets, and lost a commit. | The leader refuses such a batch. | Fixed. |
| [bug-550-position-in-a-dropped-stream](bug-550-position-in-a-dropped-stream.md) | A Rust member and `kore stream fetch` went on in a new stream from their place in the dropped one. | They keep the stream's ID. | Fixed. |
| [bug-551-retry-after-a-drop](bug-551-retry-after-a-drop.md) | A retry is refused, and does not get its outcome, once one of its names has been dropped. | Look the ID up before any final refusal. | Fixed. |
| [bug-552-deletion-by-an-old-id](bug-552-deletion-by-an-old-id.md) | DeleteTopics with a dropped topic's ID deleted the topic that had its name. | The node waits for the latest map. | Fixed. |
| [bug-553-records-of-a-dropped-topic](bug-553-records-of-a-dropped-topic.md) | DeleteRecords succeeded and deleted nothing, at a node that had missed a drop. | The leader confirms the topic's ID. | Fixed. |
| [bug-554-overtaken-deletion](bug-554-overtaken-deletion.md) | A deletion by ID that is overtaken deleted the next topic of that name. | The drop carries the ID. | Fixed. |
| [bug-650-two-majorities-with-two-times](bug-650-two-majorities-with-two-times.md) | Lifetimes that a paused majority confirmed end early, if a second majority ran on apart from it. | A leap is disputed unless a machine of our own last majority ran through the pause. | Fixed. |
| [bug-651-saved-time-behind-the-log](bug-651-saved-time-behind-the-log.md) | After a stall and a power cut, a log's time stands still, and new keys are found late. | The leader tells its node what the log knows of the time. | Stands. |
| [bug-1100-scan-shows-a-version-with-another-value](bug-1100-scan-shows-a-version-with-another-value.md) | A scan gave a counter's present version with another sum, so a compare-and-set erased an add. | Each Take reserves a version for such sums. | Fixed. |
| [bug-1101-outage-restarts-a-ttl](bug-1101-outage-restarts-a-ttl.md) | A key away from its batch's home began its TTL again after an outage. | A Resolve carries the time of the commit. | Fixed. |
| [bug-1102-cursor-of-another-scan](bug-1102-cursor-of-another-scan.md) | A cursor gave other rows with another prefix, and a garbled live one skipped rows. | Every cursor has its scan's digest and a checksum. | Fixed. |
| [bug-1103-new-leader-ends-scans](bug-1103-new-leader-ends-scans.md) | Adding, pausing or restarting a node ended running scans. | A follower that holds the snapshot serves its pages. | Fixed. |
| [bug-1104-cut-off-export-exits-with-0](bug-1104-cut-off-export-exits-with-0.md) | An export whose pipe closed exited with 0. | It fails. | Fixed. |
| [bug-1105-import-blames-a-sound-line](bug-1105-import-blames-a-sound-line.md) | An import named a later line than the bad one. | It names the record's first line. | Fixed. |
| [bug-1106-import-moves-expiry-times](bug-1106-import-moves-expiry-times.md) | An outage moved an import's expiry times, and common forms of them were refused. | A slow batch's rows are put again. | Fixed. |
| [bug-1107-live-scan-shows-a-sum-that-never-was](bug-1107-live-scan-shows-a-sum-that-never-was.md) | A live page had a later add and lacked an acknowledged one. | It waits while an add is overtaken. | Fixed. |
| [bug-1108-event-passes-a-revoked-condition](bug-1108-event-passes-a-revoked-condition.md) | "Paid" committed on condition of "open", and was published after "closed". | Conditions stay locked until events have offsets. | Fixed. |
| [bug-1109-init-founds-a-second-cluster](bug-1109-init-founds-a-second-cluster.md) | `init` founded a second cluster on late volumes, and Compose ran it at each start. | `--cluster-id`, and a Compose profile. | Fixed. |
| [bug-1110-read-from-a-time-misses-events](bug-1110-read-from-a-time-misses-events.md) | After a reboot with no NTP, a read from a time missed events. | Each log notes the periods of early dates. | Fixed. |
| [bug-1000-copies-deleted-events-within-their-limit](bug-1000-copies-deleted-events-within-their-limit.md) | A move, the tier or a restore deleted events within their limit, or filled a quota. | Limits count the sizes that the leader logged, and not what a copy takes. | Fixed. |
| [bug-1001-late-compaction-lost-live-keys](bug-1001-late-compaction-lost-live-keys.md) | A compacted stream lost live keys whenever compaction was late. | A limit in bytes deletes from a compacted stream only by what a new pass finds its live keys to take. | Fixed. |
| [bug-1002-restore-revived-deleted-events](bug-1002-restore-revived-deleted-events.md) | A restore brought back events that retention had deleted. | Retention moves a start offset only through the log, which a restore replays. | Fixed. |
| [bug-1003-backup-lost-its-tiered-events](bug-1003-backup-lost-its-tiered-events.md) | A backup of a tiered stream failed once retention passed its events. | Nodes serve held events from the tier, and keep their holds through a restart. | Fixed. |
| [bug-1004-move-deleted-last-good-copy](bug-1004-move-deleted-last-good-copy.md) | A move deleted the last good copies of a damaged object. | A new replica reads back each object whose events its peers may still have on disk. | Fixed. |
| [bug-1005-copy-deleted-the-originals-objects](bug-1005-copy-deleted-the-originals-objects.md) | A copy of a stopped cluster deleted the original's objects. | Once a disk has run in two places, no node deletes an object until an operator confirms. | Fixed. |
| [bug-1006-skipped-events-became-a-hole-again](bug-1006-skipped-events-became-a-hole-again.md) | A new replica could be left with a hole that no peer could explain. | Events that a replica skips count as missing until its start offset is saved. | Fixed. |
| [bug-1007-unlisted-upload-stayed-for-an-hour](bug-1007-unlisted-upload-stayed-for-an-hour.md) | A leader's unlisted upload stayed in the store until the next inventory. | A leader deletes its own upload as soon as a rival is listed. | Fixed. |
| [bug-1200-late-end-txn](bug-1200-late-end-txn.md) | A late EndTxn ended the producer's next transaction. | An EndTxn on another connection than the last must be repeated before it is served. | Fixed. |
| [bug-1201-aborted-records-commit](bug-1201-aborted-records-commit.md) | Aborted records committed in place of the next transaction's. | After an abort, each connection must repeat one Produce before any is staged. | Fixed. |
| [bug-1202-false-retry](bug-1202-false-retry.md) | A transaction acknowledged new records as a retry, and committed without them. | A retry must have the sequence numbers and the digest of one of the transaction's last five record batches. | Fixed. |
| [bug-1203-staged-for-a-dropped-topic](bug-1203-staged-for-a-dropped-topic.md) | A transaction lost its records for a topic that had been made again. | A partition refuses the staged rows, offsets and owners of a stream that it has dropped. | Fixed. |
| [bug-1204-streams-zombie-commits](bug-1204-streams-zombie-commits.md) | A paused instance of Kafka Streams paid twice. | A thread of Streams commits only while its group's coordinator keeps a row for it. | Fixed. |
| [bug-1205-offset-moved-back](bug-1205-offset-moved-back.md) | A transaction moved a group's offset back. | If an offset has changed since TxnOffsetCommit, the commit leaves the greater one. | Fixed. |
| [bug-1206-fast-producer-cut-off](bug-1206-fast-producer-cut-off.md) | A fast producer was cut off after its records had committed, again and again. | A connection is not read until there is room for its next request. | Fixed. |
| [bug-1207-self-assigned-group-skips](bug-1207-self-assigned-group-skips.md) | A group that assigned itself partitions skipped an added partition's first events. | A later partition of a stream that the group uses reads as offset 0. | Fixed. |
| [bug-1208-subscribed-group-skips](bug-1208-subscribed-group-skips.md) | A subscribed group skipped an added partition's first events. | A coordinator takes a partition for missing only if the control group says so. | Fixed. |
| [bug-1209-retried-end-txn-overtaken](bug-1209-retried-end-txn-overtaken.md) | A later record overtook a transaction whose retried EndTxn had succeeded. | A retry writes the ID's row before it is answered. | Fixed. |
| [bug-1210-deleted-offset-survives](bug-1210-deleted-offset-survives.md) | A transaction committed though its offset had been deleted. | Deleting an offset or a group deletes its fencing tokens. | Fixed. |
| [bug-1211-gap-hangs-transaction](bug-1211-gap-hangs-transaction.md) | A transactional producer hung on a topic that had been made again. | A record batch after a gap is deferred only until its producer goes back to it. | Fixed. |
| [bug-1212-full-node-refuses-offsets](bug-1212-full-node-refuses-offsets.md) | A full node could not commit a staged transaction with offsets. | An open transaction's fencing token is written even near the limit. | Fixed. |
| [bug-1213-late-add-partitions](bug-1213-late-add-partitions.md) | A late AddPartitionsToTxn fenced a healthy producer. | It must be repeated if it comes on another connection than the last. So must AddOffsetsToTxn and InitProducerId. | Fixed. |
| [bug-1214-commit-after-revocation](bug-1214-commit-after-revocation.md) | EndTxn wrote to a stream and a group after those rights were revoked. | A commit checks the right to write to each of its streams and groups. | Fixed. |
| [bug-1215-staged-for-a-change-stream](bug-1215-staged-for-a-change-stream.md) | A transaction staged records for a change stream, and then could not commit. | Produce and AddPartitionsToTxn refuse a change stream. | Fixed. |
| [bug-1216-high-watermark-between-steps](bug-1216-high-watermark-between-steps.md) | A consumer could reach the high watermark in the middle of a transaction. | While a transaction is being published, a fetch's high watermark is past all that it has. | Fixed. |
| [bug-1217-held-delete-topics](bug-1217-held-delete-topics.md) | A cut-off node held a DeleteTopics, and dropped the topic that was made afterwards. | A change of a topic is decided within two seconds, while its client is connected, and is bound to the stream's ID or revision. | Fixed. |
| [bug-1218-old-settings-described](bug-1218-old-settings-described.md) | A cut-off node described a topic's old settings. | DescribeConfigs fails unless the node has the latest map. | Fixed. |
| [bug-1219-unnamed-zombie-rewinds](bug-1219-unnamed-zombie-rewinds.md) | A paused member that named itself in no offset paid twice, and moved the offset back. | An offset that names no member is refused if the partition's owner has reached it. | Fixed. |
| [bug-1220-unnamed-zombie-ahead](bug-1220-unnamed-zombie-ahead.md) | A zombie that names no member, and is ahead of the new owner, publishes events twice. | Offsets that name no member are refused. | Fixed. |
| [bug-1800-zone-of-a-time-dropped](bug-1800-zone-of-a-time-dropped.md) | A time's zone was dropped. | One parser honours a time's offset, for the command and for HTTP. | Fixed. |
| [bug-1801-http-cancel-in-a-doubt](bug-1801-http-cancel-in-a-doubt.md) | HTTP's cancel called a committed batch aborted. | A node that is in doubt of the time treats every first send as too old, and otherwise goes by the later of its clocks. | Fixed. |
| [bug-1802-search-by-key-misses-events](bug-1802-search-by-key-misses-events.md) | The search by key missed events. | The search reads every partition unless the map can name all those where the key was ever hashed. | Fixed. |
| [bug-1803-recover-lists-stored-keys](bug-1803-recover-lists-stored-keys.md) | `recover` listed routed keys by their stored bytes. | The report gives each key as it was written, and its routing key beside it. | Fixed. |
| [bug-1810-paused-majority-and-an-old-disk](bug-1810-paused-majority-and-an-old-disk.md) | A paused majority ended lifetimes early. | A node that ran on remembers a majority with another time, and disputes the pause itself. | Fixed. |
| [bug-1811-slow-heartbeats-swallow-a-pause](bug-1811-slow-heartbeats-swallow-a-pause.md) | A stop gained an earlier pause. | The wall clocks' lead from before a stop stands as far as the readings allow. | Fixed. |
| [bug-1812-returned-node-counts-as-silent](bug-1812-returned-node-counts-as-silent.md) | A partition refused writes though its majority had room. | A leader goes by a node's own answers, if the map still calls it silent. | Fixed. |
| [bug-1813-wide-readings-leave-a-doubt](bug-1813-wide-readings-leave-a-doubt.md) | A stop stayed in doubt with perfect clocks. | Readings that are too wide to agree count as unheard. | Fixed. |
| [bug-1814-doubt-after-founding](bug-1814-doubt-after-founding.md) | A power cut in the first second stayed in doubt. | A founder waits up to 3 s for a majority's clocks before its time begins. | Fixed. |
| [bug-1815-timer-moved-after-founding](bug-1815-timer-moved-after-founding.md) | A kill in the first second moved a timer. | A new log has no unconfirmed lifetimes, and the first time is saved and shared before it is used. | Fixed. |
| [bug-1816-leap-before-the-last-answer](bug-1816-leap-before-the-last-answer.md) | A timer moved though one replica had run throughout. | Before a long leap, a new leader waits 100 ms for the replicas outside its quorum. | Fixed. |
| [bug-1501-long-polls-stop-writes](bug-1501-long-polls-stop-writes.md) | Waiting fetches filled the pool that every request with a task needs. | A pool of their own. | Fixed. |
| [bug-1502-one-user-takes-all-connections](bug-1502-one-user-takes-all-connections.md) | A user with no quota could take all of a node's connections, tails or health watches. | Each pool has shares. | Fixed. |
| [bug-1503-tails-exceed-quota](bug-1503-tails-exceed-quota.md) | Each tail got a page a minute, whatever its user's quota of bytes. | Debt has no cap, and readers ask again. | Fixed. |
| [bug-1504-admin-calls-not-audited](bug-1504-admin-calls-not-audited.md) | A change of a group's settings left no entry in the audit log, and nor did a listing of the users. | The check writes the entry. | Fixed. |
| [bug-1505-old-secured-directory-served](bug-1505-old-secured-directory-served.md) | A secured directory of release 0.1.0 started without `--certs` once its audit log had been moved. | Such a directory needs a flag. | Fixed. |
| [bug-1506-backup-cursor-forces-rewrites](bug-1506-backup-cursor-forces-rewrites.md) | A position that was at no frame of a checkpoint file was taken for damage. | The position is checked. | Fixed. |
| [bug-1507-pods-share-a-key](bug-1507-pods-share-a-key.md) | A removal revoked nothing there, because the remaining members used the same key. | A secret for each pod. | Fixed. |
| [bug-1508-token-printed-as-a-file](bug-1508-token-printed-as-a-file.md) | The command and all five libraries repeated a token that was in `KORE_TOKEN_FILE` or `--token-file`. | It is left out. | Fixed. |
| [bug-1500-patterns-freeze-a-node](bug-1500-patterns-freeze-a-node.md) | A user with `write` on one group could stop a node's groups and HTTP writes for 20 s at a time. | Patterns are matched outside the lock. | Fixed. |
| [bug-1509-points-forget-security](bug-1509-points-forget-security.md) | A cluster that was secured during a continuous backup was restored as an unsecured one. | Each point records it. | Fixed. |
| [bug-1510-restore-forgets-revoked-keys](bug-1510-restore-forgets-revoked-keys.md) | A removed node's key had every right in a restored cluster or a standby with the same authority. | Backups keep them. | Fixed. |
| [bug-1511-store-errors-have-secrets](bug-1511-store-errors-have-secrets.md) | A session token that the store repeated, or a password in its endpoint, reached logs, messages and the cluster's status. | Errors are cut down. | Fixed. |
| [bug-1400-damaged-site-never-fenced](bug-1400-damaged-site-never-fenced.md) | After a promotion, a first site that had lost one group went on committing in the others. | Each group is fenced by itself. | Fixed. |
| [bug-1401-points-beneath-a-mount](bug-1401-points-beneath-a-mount.md) | After a remount no later point could be restored, while the lag showed a second. | A write is confirmed before it counts. | Fixed. |
| [bug-1402-latest-ignores-newer-backup](bug-1402-latest-ignores-newer-backup.md) | A backup by hand lost to any older cut of a continuous backup. | The later cut wins. | Fixed. |
| [bug-1403-failed-listing-passes-for-empty](bug-1403-failed-listing-passes-for-empty.md) | One error inside a 200 sent a promotion back to the last base. | Such an answer is repeated. | Fixed. |
| [bug-1404-late-put-rewrites-promotion](bug-1404-late-put-rewrites-promotion.md) | A write that arrived late undid a `cancel`, or a decision. | The record only grows. | Fixed. |
| [bug-1405-standby-promoted-twice](bug-1405-standby-promoted-twice.md) | On empty mount points it brought the cluster back at the old cut, with the same ID. | A node is promoted in one directory. | Fixed. |
| [bug-1406-base-dated-before-points](bug-1406-base-dated-before-points.md) | A base was dated by a clock that was behind the points. | Points and bases share one date. | Fixed. |
| [bug-1407-clock-glitch-dates-points-ahead](bug-1407-clock-glitch-dates-points-ahead.md) | After three seconds a day ahead, every later point was dated tomorrow. | The nodes' clocks bound a date. | Fixed. |
| [bug-1408-restore-stops-incremental-groups](bug-1408-restore-stops-incremental-groups.md) | No consumer could join such a group, and none got an added partition. | A lower version alone proves nothing. | Fixed. |
| [bug-1409-prune-deletes-promotion-cut](bug-1409-prune-deletes-promotion-cut.md) | A machine that was later than `--keep` could never finish, and the second site never served. | A promotion stops pruning. | Fixed. |
| [bug-1410-promotion-at-damaged-cut](bug-1410-promotion-at-damaged-cut.md) | `promote` fenced the first site for a cut that the standby could not reach. | The cut is checked first. | Fixed. |
| [bug-1411-one-time-two-clusters](bug-1411-one-time-two-clusters.md) | A base that ended between their commands changed the ID. | The advice names the base. | Fixed. |
| [bug-1412-fence-refuses-reads](bug-1412-fence-refuses-reads.md) | The fence stopped batches that only read. | Reads pass the fence. | Fixed. |
| [bug-1413-lost-and-found-fails-backups](bug-1413-lost-and-found-fails-backups.md) | At the top of its own volume, a location was of no use to a user other than root. | Other directories are left alone. | Fixed. |
| [bug-1414-s3-timeout-fails-backup](bug-1414-s3-timeout-fails-backup.md) | A 400 `RequestTimeout` was not repeated. | It is repeated. | Fixed. |
| [bug-1415-damaged-manifest-blocks-all-times](bug-1415-damaged-manifest-blocks-all-times.md) | `--at` failed for times that needed nothing of the damaged base. | It is passed over. | Fixed. |
| [bug-1416-delete-error-panics](bug-1416-delete-error-panics.md) | Each leader of the control group in turn met the same answer, and stopped. | The answer is checked first. | Fixed. |
| [bug-1417-line-break-in-aws-key](bug-1417-line-break-in-aws-key.md) | So did one in the session token or the region. | Settings are trimmed and checked. | Fixed. |
| [bug-1418-apostrophe-hides-objects](bug-1418-apostrophe-hides-objects.md) | On MinIO the tier called its events lost, and no backup was listed. | Keys are decoded first. | Fixed. |
| [bug-1419-object-lock-behind-endpoint](bug-1419-object-lock-behind-endpoint.md) | Only a location with no `endpoint` sent the checksum that such a bucket needs. | A bucket that asks gets checksums. | Fixed. |
| [bug-1420-salvage-takes-error-for-nothing](bug-1420-salvage-takes-error-for-nothing.md) | A passing error at a node's start could make `recover` give up writes that were still on the disk. | Only damage is passed over. | Fixed. |
| [bug-1421-flipped-bit-spoils-all-bases](bug-1421-flipped-bit-spoils-all-bases.md) | Each base reused a damaged object, and the lag showed nothing. | Bases are read back in shares. | Fixed. |
| [bug-1422-lost-site-takes-writes](bug-1422-lost-site-takes-writes.md) | Until its `follow` ran, a first site that came back acknowledged writes which the promoted standby lacked. | Writes need a site lease. | Fixed. |
| [bug-1423-fenced-cluster-changes-its-map](bug-1423-fenced-cluster-changes-its-map.md) | It acknowledged changes that the standby never got, such as the revocation of a token. | The map is fenced too. | Fixed. |
| [bug-1424-gap-after-restart](bug-1424-gap-after-restart.md) | No time could be restored until the next base, and a standby copied everything again. | Replay keeps the entries. | Fixed. |
| [bug-1425-hot-group-gaps-backup](bug-1425-hot-group-gaps-backup.md) | Only the instants of the bases could be restored. | The groups share one budget. | Fixed. |
| [bug-1426-cut-off-node-stops-points](bug-1426-cut-off-node-stops-points.md) | `follow` waited ten minutes for a replica that could not catch up. | The series ends all the same. | Fixed. |
| [bug-1427-newest-backup-by-chance](bug-1427-newest-backup-by-chance.md) | Of two backups that began in one second, a command could take the older for the newest. | Names sort by time. | Fixed. |
| [bug-1428-revision-repeats-after-restore](bug-1428-revision-repeats-after-restore.md) | Two changes that each required the same revision could both pass. | A revision always rises. | Fixed. |
| [bug-1429-final-point-before-changes](bug-1429-final-point-before-changes.md) | A change event could get another offset on the standby than at the first site. | It waits for every write. | Fixed. |
| [bug-1430-stuck-replica-fails-backup](bug-1430-stuck-replica-fails-backup.md) | With `--stall-timeout` under ten seconds, one hung or full disk failed every backup. | It goes on at the deadline. | Fixed. |
| [bug-1111-late-retry-runs-again](bug-1111-late-retry-runs-again.md) | A retry after its chosen ID's time ran again. | A chosen ID needs the date of its first send. | Fixed. |
| [bug-1112-export-copies-an-early-expiry](bug-1112-export-copies-an-early-expiry.md) | A key that is put between an unnoticed pause and a reboot is exported with an early expiry. | | Open. |
| [bug-1113-rolling-restart-ends-scans](bug-1113-rolling-restart-ends-scans.md) | A scan ends once every replica of a partition has restarted. | | Open. |
| [bug-1512-restart-forgets-revoked-keys](bug-1512-restart-forgets-revoked-keys.md) | A starting node believed a removed seed, even if it had known of the removal. | The identity file keeps the revocations. | Fixed. |
| [bug-1513-missed-removal](bug-1513-missed-removal.md) | A node that was down during a removal believes the removed seed, if no other answers. | None: it cannot tell who was removed. | Open. |
| [bug-1600-short-pause-before-a-power-cut](bug-1600-short-pause-before-a-power-cut.md) | A short pause just before a power cut ended a key early. | A leader now holds its answers until the nodes have saved any sign of a pause that its wall clock shows. | Fixed. |
| [bug-1601-one-pause-moves-a-timer](bug-1601-one-pause-moves-a-timer.md) | One machine's pause moved a timer. | An expiry now stays as callers saw it, unless a whole quorum may have gone by an earlier time. | Fixed. |
| [bug-1602-paused-side-reboots](bug-1602-paused-side-reboots.md) | A paused majority that rebooted ended lifetimes early. | A rebooted node that was apart from some neighbours disputes a later time, unless one of its companions has it. | Fixed. |
| [bug-1603-lone-paused-clock](bug-1603-lone-paused-clock.md) | A machine that was paused while the others rebooted kept expired keys alive. | While cluster time rests on one machine, what the wall clocks show beyond it is in doubt. | Fixed. |
| [bug-1604-cuts-keep-leaders-resting](bug-1604-cuts-keep-leaders-resting.md) | Tries at a snapshot kept each other from succeeding. | A cut pauses no leader until all have said that they are not resting. | Fixed. |
| [bug-1605-proven-before-it-is-saved](bug-1605-proven-before-it-is-saved.md) | A node reported the end of its probation before its disk had it. | A node now reports that only once the mark is synced. | Fixed. |
| [bug-1610-clocks-come-back-behind](bug-1610-clocks-come-back-behind.md) | Clocks that come back behind after a stop keep expired keys alive. | Nothing is served until the time is known. | Fixed. |
| [bug-1611-restart-hides-a-resume](bug-1611-restart-hides-a-resume.md) | A restart just after a resume hides it, and writes are lost. | None. | Open. |
| [bug-1612-pause-under-a-tenth-of-a-second](bug-1612-pause-under-a-tenth-of-a-second.md) | A pause of under 100 ms ended a key early. | A lifetime begins no earlier than by its checker's time, and a small correction is a leap too. | Fixed. |
| [bug-1613-deleted-late-after-a-reboot](bug-1613-deleted-late-after-a-reboot.md) | A key that is put just before its replicas reboot is deleted late. | None. | Open. |
| [bug-1431-many-small-tier-objects](bug-1431-many-small-tier-objects.md) | With a distant store, the backup failed with "no replica has offset 0". | A node answers within two seconds. | Fixed. |
| [bug-1150-late-retry-gets-another-batchs-receipt](bug-1150-late-retry-gets-another-batchs-receipt.md) | A late retry of a different batch under a used ID was called committed. | A copy that cannot run checks the fingerprint. | Fixed. |
| [bug-1151-import-over-a-slow-link-stops](bug-1151-import-over-a-slow-link-stops.md) | An import of rows with expiries stopped halfway on a slow link. | It sends fewer and smaller batches, and finishes the file. | Fixed. |
| [bug-1050-limit-freed-no-full-disk](bug-1050-limit-freed-no-full-disk.md) | A lower limit on a compacted stream freed no full disk. | Live keys are counted by reading alone. | Fixed. |
| [bug-1051-end-of-compaction-deleted-keys](bug-1051-end-of-compaction-deleted-keys.md) | Turning compaction off deleted a busy stream's keys within its limit. | What a pass frees is logged first. | Fixed. |
| [bug-1052-upgraded-replica-kept-expired-events](bug-1052-upgraded-replica-kept-expired-events.md) | After an upgrade, a replica that had been down kept expired events for ever. | A leader with no event left logs their expiry. | Fixed. |
| [bug-1250-zombie-sends-offsets-first](bug-1250-zombie-sends-offsets-first.md) | A paused member that sent its offsets before its records paid twice. | EndTxn checks that an offset has moved on. | Fixed. |
| [bug-1251-kafkajs-cannot-end](bug-1251-kafkajs-cannot-end.md) | KafkaJS could not end a transaction with no staged record on a new connection. | The ID's row notes that its client is KafkaJS. | Fixed. |
| [bug-1252-old-sarama-repeats-badly](bug-1252-old-sarama-repeats-badly.md) | Older releases of sarama failed some transactions after an abort. | Old sarama repeats no Produce. Instead, after an abort, a partition takes a transaction's records from one connection only. | Fixed. |
| [bug-1550-quota-starves-a-consumer](bug-1550-quota-starves-a-consumer.md) | A consumer under a quota of bytes could not heartbeat or commit | Calls to groups wait only for their own bytes | Fixed. |
| [bug-1551-admin-checks-flood-the-logs](bug-1551-admin-checks-flood-the-logs.md) | One user's checks of `admin` kept others out of the audit log, and flooded the node's | Each user has a share of the queue | Fixed. |
| [bug-1552-token-printed-as-an-id](bug-1552-token-printed-as-an-id.md) | `revoke-token` printed a token that was given in place of its ID | The error leaves out the value | Fixed. |
| [bug-1450-promote-outlives-cancel](bug-1450-promote-outlives-cancel.md) | A `promote` that was checking the base went on after a `cancel`. | It ends if a cancellation takes its step. | Fixed. |
| [bug-1451-damaged-point-defeats-fall-back](bug-1451-damaged-point-defeats-fall-back.md) | A damaged newest point blocked a lost site's promotion. | `fall-back` covers the point itself. | Fixed. |
| [bug-1452-export-of-a-cut-in-doubt](bug-1452-export-of-a-cut-in-doubt.md) | `backup export` of a cut in a doubt gave early expiry times, and exited with 0. | It prints every row, and fails. | Fixed. |
| [bug-1453-cut-off-site-takes-writes](bug-1453-cut-off-site-takes-writes.md) | A site that is only cut off takes writes after the promotion. | A lease that the promotion waits out. | Fixed. |
| [bug-1454-backup-on-a-bare-mount-point](bug-1454-backup-on-a-bare-mount-point.md) | A backup that starts on a bare mount point writes there. | A directory needs the marker of `kore backup init`. | Fixed. |
| [bug-1455-standby-empties-itself-at-a-gap](bug-1455-standby-empties-itself-at-a-gap.md) | At a gap, a standby emptied itself before it had read the new base. | It checks the base first. | Fixed. |
| [bug-1650-read-from-a-time-after-late-ntp](bug-1650-read-from-a-time-after-late-ntp.md) | After a reboot with late NTP, a read from a time began too early. | The believed stop bounds the doubt's dates. | Fixed. |
| [bug-1651-healthy-while-every-key-waits](bug-1651-healthy-while-every-key-waits.md) | The status was healthy while every older key with a TTL waited for NTP. | Such clocks count as behind. | Fixed. |
| [bug-1652-kafka-search-misses-events-of-a-doubt](bug-1652-kafka-search-misses-events-of-a-doubt.md) | Kafka's search by time missed events that were dated in a doubt. | The search also takes the first event with no creation time that a native read from that time gives. | Fixed. |
| [bug-1653-image-deletes-the-originals-objects](bug-1653-image-deletes-the-originals-objects.md) | An exact image of a cluster's machines deleted the original's objects. | A node's place includes its boot, and only a confirmed peer or an operator confirms a new one. | Fixed. |
| [bug-1300-seek-after-failed-commit](bug-1300-seek-after-failed-commit.md) | A commit ignored a seek after a failed commit. | A seek moves the partition's entry at once, even after a failed commit. A commit that fails undoes the seeks before it. | Fixed. |
| [bug-1301-seek-before-first-poll](bug-1301-seek-before-first-poll.md) | A seek before the first poll was not committed. | A seek waits for its partition's committed offset. | Fixed. |
| [bug-1302-with-block-commits](bug-1302-with-block-commits.md) | The end of a Python block committed unhandled events. | Only an explicit `leave` commits the last poll. | Fixed. |
| [bug-1303-end-fixed-late](bug-1303-end-fixed-late.md) | A member that joined at the end skipped later events. | The start is turned into offsets before the member joins, and committed before `join` returns. | Fixed. |
| [bug-1304-generation-repeats](bug-1304-generation-repeats.md) | A paused member committed its events twice. | A removed member's uncommitted entries are always fenced, and a native group's generations never repeat. | Fixed. |
| [bug-1305-tail-loop-drops-rest](bug-1305-tail-loop-drops-rest.md) | A second loop over a Python tail skipped events. | A tail keeps what a loop has not yielded. | Fixed. |
| [bug-1306-update-stale-abort](bug-1306-update-stale-abort.md) | `update` reported an abort of a stale decision. | After an abort that is not its own conflict, `update` reads again, and reports the abort only if nothing has changed. | Fixed. |
| [bug-1307-update-timeout](bug-1307-update-timeout.md) | `update` outlasted its timeout. | Each step of `update` gets only the time that is left. | Fixed. |
| [bug-1308-wrapped-outage](bug-1308-wrapped-outage.md) | A wrapped outage made dead letters. | A processor looks for an outage in all that an error wraps, and waits through one while it joins. | Fixed. |
| [bug-1309-handler-batch-with-id](bug-1309-handler-batch-with-id.md) | A handler's request ID made a dead letter. | A processor stops if its handler's batch has a request ID. | Fixed. |
| [bug-1310-replay-wrong-event](bug-1310-replay-wrong-event.md) | A replay published another event in a letter's place. | A letter that omits its original says when that committed, and a replay checks it. | Fixed. |
| [bug-1311-replay-many-headers](bug-1311-replay-many-headers.md) | Letters with many headers could not be replayed. | A replay bounds each batch's headers. | Fixed. |
| [bug-1312-late-join](bug-1312-late-join.md) | A static member was replaced by a late join. | A join must name the member that it replaces, so it takes a live client to replace one. | Fixed. |
| [bug-1313-old-creation-time](bug-1313-old-creation-time.md) | An odd creation time stopped a processor. | A dead letter carries any creation time, modulo 2⁶⁴. | Fixed. |
| [bug-1314-hung-member](bug-1314-hung-member.md) | A hung member took its partitions back. | A removed member joins again only at its next poll. One that has not polled for ten release timeouts is removed, if there is another. | Fixed. |
| [bug-1315-moved-nodes](bug-1315-moved-nodes.md) | Four libraries never found nodes that had all moved. | A client that suspects every node of its map asks its seeds again. | Fixed. |
| [bug-1316-offset-past-end](bug-1316-offset-past-end.md) | A group could commit an offset past the end. | A seek stops at the end. A node refuses such an offset in a reset, and in a batch that is not `direct`. | Fixed. |
| [bug-1317-lag-of-stopped-group](bug-1317-lag-of-stopped-group.md) | A stopped group showed no lag where it had no offset. | Lag counts every partition of a stream that the group has read, and that no member reads now. | Fixed. |
| [bug-1318-raced-poll](bug-1318-raced-poll.md) | A TypeScript poll that lost a race skipped events. | Unless a poll is awaited directly, its events count as delivered only once the program reads its result. | Fixed. |
| [bug-1320-kills-of-hanging-handler](bug-1320-kills-of-hanging-handler.md) | Slow kills of a hanging handler make a dead letter. | Only a handler makes a dead letter. | Fixed. |
| [bug-1319-failed-commit-offsets](bug-1319-failed-commit-offsets.md) | A failed `commit_offsets` committed later. | `commit_offsets` marks offsets as committed only once they are, and never queues them. | Fixed. |
| [bug-1321-leave-timeout](bug-1321-leave-timeout.md) | `leave`, and Rust's `join` and `tail`, outlasted their timeout. | One timeout covers all the steps of these calls. | Fixed. |
| [bug-1322-first-sent-in-future](bug-1322-first-sent-in-future.md) | A first send in the future made a cancellation look final. | A time of the first send that is over 10 seconds ahead gives `too_old`. | Fixed. |
| [bug-1350-raced-poll-then-awaited](bug-1350-raced-poll-then-awaited.md) | A TypeScript tail's raced poll still skipped events. | Each poll knows whether it was raced. | Fixed. |
| [bug-1351-polling-ahead-starves](bug-1351-polling-ahead-starves.md) | A TypeScript program that polled ahead got no events. | The first result to be read has them. | Fixed. |
| [bug-1352-slow-members-fence-each-other](bug-1352-slow-members-fence-each-other.md) | Members with slow handlers fenced each other. | A member that joins again asks for the release timeout that its polls have needed. | Fixed. |
| [bug-1700-failed-read-deletes-checkpoint](bug-1700-failed-read-deletes-checkpoint.md) | One failed read at a start deleted a sound checkpoint. | A failed read is repeated, and a node with the only copy stops rather than discard what it cannot read. | Fixed. |
| [bug-1701-full-disk-at-unlink](bug-1701-full-disk-at-unlink.md) | A deletion that found the disk full stopped a node, or spoiled its backups. | An unused checkpoint file that cannot be deleted is left for later. | Fixed. |
| [bug-1702-healthy-while-tier-reads-fail](bug-1702-healthy-while-tier-reads-fail.md) | The status was healthy while every read of the tier failed. | A request to the store reports its own failure, whether or not its reader still waits. | Fixed. |
| [bug-1703-deletes-free-no-memory](bug-1703-deletes-free-no-memory.md) | Freed rows stayed resident, so writes stayed refused. | Above 82% of its memory limit, a node moves rows out of memory that is mostly free. | Fixed. |
| [bug-1704-shared-disk-and-deleted-ballast](bug-1704-shared-disk-and-deleted-ballast.md) | A node misjudged the room on a shared disk, and a deleted ballast. | One disk limit counts the file system's free space, and the ballast is measured before each use. | Fixed. |
| [bug-1710-no-replica-can-read-at-start](bug-1710-no-replica-can-read-at-start.md) | Replicas that all failed to read a checkpoint as they started all discarded it. | A node discards it only once a replica of every group has started. | Fixed. |
| [bug-1711-rolling-restart-with-tier](bug-1711-rolling-restart-with-tier.md) | A rolling restart that added a tier stopped at the first node. | The tier comes on only once every node has the flag. | Fixed. |
| [bug-2800-search-after-an-upgrade](bug-2800-search-after-an-upgrade.md) | The search by key missed events of an earlier release. | It reads every partition of such a stream. | Fixed. |
| [bug-2100-waiting-fetches-hold-pages](bug-2100-waiting-fetches-hold-pages.md) | Fetches that waited for `fetch.min.bytes` held pages that nothing counted. | They claim them, or answer early. | Fixed. |
| [bug-2101-groups-work-at-once](bug-2101-groups-work-at-once.md) | Checks of idle groups, and deletions of offsets, ran for all groups at once. | One bound on rows in flight. | Fixed. |
| [bug-2102-new-topics-grow-groups](bug-2102-new-topics-grow-groups.md) | Partitions that a group gained were not counted as its growth. | They count, and wait for room. | Fixed. |
| [bug-2103-transaction-offsets-grow](bug-2103-transaction-offsets-grow.md) | An open transaction's row could grow without bound near the memory limit. | Its growth is counted. | Fixed. |
| [bug-2104-answers-built-uncounted](bug-2104-answers-built-uncounted.md) | Answers about settings, groups and offsets were built whole before anything counted them. | They are streamed, or claim as they grow. | Fixed. |
| [bug-2200-hung-mount-stops-a-start](bug-2200-hung-mount-stops-a-start.md) | No node started while the tier's mount hung. | A member opens its tier without looking at the path. | Fixed. |
| [bug-2202-read-ahead-jams-a-slow-link](bug-2202-read-ahead-jams-a-slow-link.md) | Reading ahead jammed a slow link to the tier. | The number of requests at once halves at each slow one, and grows with quick ones. | Fixed. |
| [bug-2203-tier-failure-blamed-on-the-leader](bug-2203-tier-failure-blamed-on-the-leader.md) | A failed read of the tier was blamed on the partition's leader. | The error says that the tier's store did not give the events. | Fixed. |
| [bug-2204-damaged-object-goes-unnoticed](bug-2204-damaged-object-goes-unnoticed.md) | A damaged object went unnoticed until somebody read it. | A leader reads each of its objects back once a week. | Fixed. |
| [bug-2205-backlog-of-tiny-objects](bug-2205-backlog-of-tiny-objects.md) | A backlog of slow writes took an object and a commit for each batch. | An object that is cut late takes up to a day of events. | Fixed. |
| [bug-2210-image-of-memory-deletes-objects](bug-2210-image-of-memory-deletes-objects.md) | A snapshot of the nodes' memory deletes the original's objects. | A later sign from the same place stops deletions. | Open if the original wrote no later sign. |
| [bug-2211-gap-beside-an-unlisted-object](bug-2211-gap-beside-an-unlisted-object.md) | After a recovery, events are a gap though an object has them. | None. | Open. |
| [bug-2212-clearing-a-gap-deletes-earlier-events](bug-2212-clearing-a-gap-deletes-earlier-events.md) | Clearing a gap deleted the events before it. | `kore stream gaps --accept` logs the gap, and deletes nothing. | Fixed. |
| [bug-2213-runaway-stream-with-no-quota](bug-2213-runaway-stream-with-no-quota.md) | A runaway stream with no quota can stop all new data. | Beside another stream, it is stopped by its growth. | Open for a lone stream. |
| [bug-2214-list-of-objects-grows](bug-2214-list-of-objects-grows.md) | The list of a quiet stream's objects grew without end. | Small objects span a part of the history. | Fixed. |
| [bug-2300-sarama-taken-for-kafkajs](bug-2300-sarama-taken-for-kafkajs.md) | Sarama 1.45 passed for KafkaJS, so its late requests were served. | A client is taken for KafkaJS only if it also has KafkaJS's client ID or its timeout. | Fixed. |
| [bug-2301-owner-cannot-seek-back](bug-2301-owner-cannot-seek-back.md) | An owner that named no member could not replay events in transactions. | A transactional ID may go back from an offset that it committed itself. | Fixed. |
| [bug-2302-zombie-commits-with-no-owner](bug-2302-zombie-commits-with-no-owner.md) | A zombie that was behind paid twice while its successor was stopped. | Offsets that name no member are compared in any group that has ever had a member. | Fixed. |
| [bug-2303-kafkajs-cannot-begin-with-offsets](bug-2303-kafkajs-cannot-begin-with-offsets.md) | KafkaJS failed a transaction that began with offsets on a new connection. | KafkaJS's AddOffsetsToTxn is not sent back. | Fixed. |
| [bug-2304-readers-end-within-a-transaction](bug-2304-readers-end-within-a-transaction.md) | A reader could take part of a large transaction for all of it. | A replica withholds a transaction's events from every reader until it has stored them all. | Fixed. |
| [bug-2305-metadata-from-an-old-map](bug-2305-metadata-from-an-old-map.md) | Metadata left out a partition that had been added. | Metadata waits for the latest map, and a node that cannot get it names another as the controller. | Fixed. |
| [bug-2306-follower-serves-deleted-records](bug-2306-follower-serves-deleted-records.md) | A follower served records after DeleteRecords had succeeded. | DeleteRecords waits for each live replica, and the tail cache drops deleted events. | Fixed. |
| [bug-2307-committed-transaction-called-fenced](bug-2307-committed-transaction-called-fenced.md) | A retried commit was called fenced after a restore that had it. | A row that shows the commit of the request's own epoch answers the retry, whatever was lost since. | Fixed. |
| [bug-2308-held-group-settings](bug-2308-held-group-settings.md) | A cut-off node held a change of a group's settings, and could undo a later one. | The change is decided within two seconds, while its client is connected. | Fixed. |
| [bug-2310-late-copies-that-look-live](bug-2310-late-copies-that-look-live.md) | Some late copies of a request cannot be told from live ones. | None is possible. | Open. |
| [bug-2311-commit-unknown-after-a-restore](bug-2311-commit-unknown-after-a-restore.md) | A retried commit is called fenced after a restore, if its client keeps its epoch. | The answer is "unknown". | Fixed. |
| [bug-2312-late-heartbeat-releases](bug-2312-late-heartbeat-releases.md) | A late heartbeat of KIP-848 passed for a release. | A revocation has an epoch of its own. | Fixed. |
| [bug-2313-metadata-without-the-control-group](bug-2313-metadata-without-the-control-group.md) | A node without the control group describes topics as they were. | None. | Open. |
| [bug-2314-retry-of-a-forgotten-record-batch](bug-2314-retry-of-a-forgotten-record-batch.md) | An idempotent producer's retry is not recognised once its row is gone or too old. | It times out if the events, or its timestamps, show that it may be stored. | Open in part. |
| [bug-2309-lease-outlasts-the-records](bug-2309-lease-outlasts-the-records.md) | A transaction committed without records that had expired during a stop of its ID's partition. | One that is half an hour overdue can neither stage nor commit on a partition with no head. | Fixed. |
| [bug-2206-live-keys-were-compressed-anew](bug-2206-live-keys-were-compressed-anew.md) | A compacted stream lost live keys, because its count compressed them anew. | Live events count no more than their share of their range's logged size. | Fixed. |
| [bug-2215-restart-forgets-a-pass](bug-2215-restart-forgets-a-pass.md) | Live keys could still count more than they first took. | The log has how well they were first compressed. | Fixed. |
| [bug-2400-waiting-retry-outlives-its-id](bug-2400-waiting-retry-outlives-its-id.md) | A retry that waited outlived its ID, and ran twice. | A retry's copies are dated no later than its first send allows. | Fixed. |
| [bug-2401-future-first-send-runs](bug-2401-future-first-send-runs.md) | A first send in the future made a late retry look fresh. | Such a retry counts as late, by the rule of bug 1322. | Fixed. |
| [bug-2402-inspect-says-too-old](bug-2402-inspect-says-too-old.md) | HTTP's inspection said `too_old`, and the batch then committed. | A doubt about its age does not make an ID with no outcome too old. | Fixed. |
| [bug-2403-one-clock-cancels-retries](bug-2403-one-clock-cancels-retries.md) | One node's wrong clock cancelled fresh batches. | A node takes the age from cluster time or the vote of the wall clocks, whichever is later. | Fixed. |
| [bug-2404-libraries-hide-doubtful-expiries](bug-2404-libraries-hide-doubtful-expiries.md) | Four libraries hid that a scan's expiry times were in doubt. | Each entry says whether its expiry is in doubt. | Fixed. |
| [bug-2405-python-poll-during-commit](bug-2405-python-poll-during-commit.md) | A Python poll during a commit doubled an event. | A commit's answer marks only the offsets that it sent, and only if nothing has superseded it. | Fixed. |
| [bug-2406-python-blames-an-old-outage](bug-2406-python-blames-an-old-outage.md) | A Python processor took every failure for an old outage. | The error that its caller was handling excuses no event. | Fixed. |
| [bug-3500-commit-of-offsets-commits-nothing](bug-3500-commit-of-offsets-commits-nothing.md) | A commit of offsets succeeded and committed nothing. | It has the position since each partition was last assigned. | Fixed. |
| [bug-3501-java-forgets-an-abandoned-send](bug-3501-java-forgets-an-abandoned-send.md) | Java ran a retry again after an interrupt. | A response that nobody waits for leaves the ID with its first send. | Fixed. |
| [bug-3502-python-waiting-poll](bug-3502-python-waiting-poll.md) | A waiting Python poll ignored a failed commit. | A poll looks for an unsettled commit whenever it wakes. | Fixed. |
| [bug-3503-blocking-python-blames-an-old-outage](bug-3503-blocking-python-blames-an-old-outage.md) | Python's blocking processor took every failure for an old outage. | The caller's own thread says which error it is handling. | Fixed. |
| [bug-3504-rust-dead-letter-loses-its-time](bug-3504-rust-dead-letter-loses-its-time.md) | A Rust dead letter lost its event's time. | A letter's creation time is its original's, or else the original's commit time. | Fixed. |
| [bug-3505-lag-counts-deleted-events](bug-3505-lag-counts-deleted-events.md) | A group's lag metric counted deleted events. | A partition with no committed offset counts from its oldest event. | Fixed. |
| [bug-4604-lag-without-the-oldest-event](bug-4604-lag-without-the-oldest-event.md) | `kore group describe` counted deleted events if it could not read the oldest one. | That lag is unknown. | Fixed. |
| [bug-4603-dead-letter-rounds-a-time](bug-4603-dead-letter-rounds-a-time.md) | TypeScript's dead letters rounded a creation time above 2^53. | The decoder keeps it exactly. | Fixed. |
| [bug-3152-brief-id-and-a-fast-clock](bug-3152-brief-id-and-a-fast-clock.md) | A library ran a retry again if the ID was brief and the first send's clock was fast. | The libraries and the command allow 10 seconds for that clock, as a node does. | Fixed. |
| [bug-4051-key-outlives-its-ttl](bug-4051-key-outlives-its-ttl.md) | A woken leader showed an expired key to a get that its client confirms. | A get that finds a row with a TTL waits for the leader's own round. | Fixed. |
| [bug-4052-fall-back-misses-a-base](bug-4052-fall-back-misses-a-base.md) | A fall-back gave up batches that a later, sound base had. | It considers every base. | Fixed. |
| [bug-4053-recovery-is-stuck](bug-4053-recovery-is-stuck.md) | A recovery waited minutes for a checkpoint on a slow disk. | A checkpoint for which the whole group waits is written eight slices at a time. | Fixed. |
| [bug-4054-replica-stays-restoring](bug-4054-replica-stays-restoring.md) | A sender kept an ever longer file for a transfer that could not catch up. | A peer that is too far from the end gets a new file, even if it asks to keep the old. | Fixed. |
| [bug-5200-migration-loses-a-retention](bug-5200-migration-loses-a-retention.md) | The recipe for a migration lost a topic's inherited retention. | It first sets that on the topic itself. | Fixed. |
| [bug-5201-one-reboot-moves-a-timer](bug-5201-one-reboot-moves-a-timer.md) | One machine's reboot between two cuts moved a timer. | A dispute alone delays deletions, with no NTP too. | Fixed. |
| [bug-4055-request-stuck-after-a-switch](bug-4055-request-stuck-after-a-switch.md) | A request stayed refused after a simulated switch. | The run waits for the control group before it cancels. | Fixed in the simulator. |
| [bug-4056-backup-does-not-go-on](bug-4056-backup-does-not-go-on.md) | A simulated base outlasted the time for it. | The run allows for its own rate limit and lost reads. | Fixed in the simulator. |
| [bug-3070-key-ends-early-after-brief-power-cuts](bug-3070-key-ends-early-after-brief-power-cuts.md) | A key ended early after a brief power cut of all machines. | A log's age counts from the earlier bound of its time. | Fixed. |
| [bug-3071-fence-never-comes](bug-3071-fence-never-comes.md) | The fence of a simulated switch came too late. | The run waits for the control group first. | Fixed in the simulator. |
| [bug-2407-processor-never-joins](bug-2407-processor-never-joins.md) | A processor with a short timeout never joined. | Each step of a processor's join has its own timeout. | Fixed. |
| [bug-2408-import-floods-a-slow-link](bug-2408-import-floods-a-slow-link.md) | An import failed on a link of 10 Mbit/s. | An import starts with one batch in flight, and sends more only while they are quick. | Fixed. |
| [bug-2409-cursor-of-another-stream](bug-2409-cursor-of-another-stream.md) | A search by key took another stream's cursor. | The cursor's checksum covers the stream's ID. | Fixed. |
| [bug-2410-listed-member-gets-added-partition](bug-2410-listed-member-gets-added-partition.md) | A member that listed its partitions was given an added one. | Such a member is removed when its group grows, and its next join gets `incompatible`. | Fixed. |
| [bug-2411-deposed-coordinator-stops-a-member](bug-2411-deposed-coordinator-stops-a-member.md) | A cut-off coordinator could call a sound member replaced. | That answer waits for a save, which needs a quorum. | Fixed. |
| [bug-2412-import-ignores-text-after-an-offset](bug-2412-import-ignores-text-after-an-offset.md) | An import ignored any text after a time's offset. | Only the zone's name may follow an offset. | Fixed. |
| [bug-2500-backup-lacks-undeleted-events](bug-2500-backup-lacks-undeleted-events.md) | Backups lacked the events that a recovery had brought back. | Reuse checks the start and the compaction too. | Fixed. |
| [bug-2501-slow-promote-outlives-cancel](bug-2501-slow-promote-outlives-cancel.md) | A slow `promote` still outlived a `cancel`. | One try for one step, and a dated cancellation. | Fixed. |
| [bug-2502-latest-is-of-lost-history](bug-2502-latest-is-of-lost-history.md) | `--at latest` gave a backup of a lost history, for good. | Two of three orders must agree. | Fixed. |
| [bug-2503-follow-undoes-forget](bug-2503-follow-undoes-forget.md) | A running `follow` undid `standby forget`. | The mark is read after the tickets. | Fixed. |
| [bug-2504-damage-passes-for-another-error](bug-2504-damage-passes-for-another-error.md) | Two kinds of damage defeated `--on-damage fall-back`. | Both count as damage. | Fixed. |
| [bug-2505-damaged-promotion-step](bug-2505-damaged-promotion-step.md) | A damaged last step of a promotion blocked everything. | Each step has a copy. | Fixed. |
| [bug-2506-bases-named-out-of-order](bug-2506-bases-named-out-of-order.md) | An older base passed for the newest. | Names rise with every cut. | Fixed. |
| [bug-2507-promotion-needs-damaged-base](bug-2507-promotion-needs-damaged-base.md) | A lost site's promotion chose a cut whose base was damaged. | It reads a base that any machine may need. | Fixed. |
| [bug-2508-slow-record-grants-no-lease](bug-2508-slow-record-grants-no-lease.md) | A record that was slow to read granted no site lease. | Only three requests follow the ticket. | Fixed. |
| [bug-2510-regroup-in-a-doubt](bug-2510-regroup-in-a-doubt.md) | A backup that was taken in a doubt cannot be restored to other Raft groups. | No new backup has a doubt. An earlier release's is still refused. | Fixed. |
| [bug-2509-old-standby-exits-at-upgrade](bug-2509-old-standby-exits-at-upgrade.md) | The upgrade's steps left a standby unable to follow. | The standby is upgraded first. | Fixed. |
| [bug-2105-tails-starve-own-requests](bug-2105-tails-starve-own-requests.md) | Under a quota of bytes, a processor whose handler read a table never committed. | Requests keep half of the rate. | Fixed. |
| [bug-2106-abandoned-fetch-is-charged](bug-2106-abandoned-fetch-is-charged.md) | A throttled Kafka fetch was served and charged after its client had closed the connection. | It is dropped. | Fixed. |
| [bug-2107-token-as-a-name](bug-2107-token-as-a-name.md) | A token in place of a name reached the audit log, and the command's errors. | Its secret is left out. | Fixed. |
| [bug-2108-transactions-fill-memory](bug-2108-transactions-fill-memory.md) | Open transactions together took a node near its memory limit, where native batches are refused. | They stop first. | Fixed. |
| [bug-2109-dormant-groups-cannot-be-found](bug-2109-dormant-groups-cannot-be-found.md) | Dormant groups stayed in memory until they were deleted by name, and nothing listed their names. | `kore group list` shows them. | Fixed. |
| [bug-2110-clients-trust-a-removed-node](bug-2110-clients-trust-a-removed-node.md) | A client that dials a removed node's address trusts its certificate, and sends it a token. Nodes trust it too, if it was removed before it ran release 0.2.0. | None. | Open. |
| [bug-2111-store-writer-fences](bug-2111-store-writer-fences.md) | Whoever can write to the backup store can fence a cluster whose `follow` has `admin:backup`, with no token, or change a backup unseen. | None. | Open. |
| [bug-2112-one-user-fills-memory](bug-2112-one-user-fills-memory.md) | A user who may write to one table can fill the nodes' memory, and so stop everybody's writes. | None. | Open. |
| [bug-2315-zombie-overtaken-before-its-commit](bug-2315-zombie-overtaken-before-its-commit.md) | A zombie that was overtaken after it had sent its offsets paid twice. | The commit compares offsets that name no member again. | Fixed. |
| [bug-2000-catch-up-stops-writes](bug-2000-catch-up-stops-writes.md) | A node that had caught up stayed near its memory limit. | All transfers but one must fit below 82%, and the old states' gaps are closed. | Fixed. |
| [bug-2001-scan-stops-writes](bug-2001-scan-stops-writes.md) | A retried scan of one row stopped all writes. | A scan's index gives way at 82% of the memory limit. | Fixed. |
| [bug-2002-burst-overruns-the-log](bug-2002-burst-overruns-the-log.md) | A burst of writes overran the log, and filled the disk. | The log's growth drives checkpoints, and writers wait before it passes its size. | Fixed, but for bug 2050. |
| [bug-2003-log-too-large-for-the-disk](bug-2003-log-too-large-for-the-disk.md) | A log that was too large for its disk filled it for good. | The log keeps to a quarter of the usable disk. | Fixed. |
| [bug-3000-fetched-file-outgrows-its-state](bug-3000-fetched-file-outgrows-its-state.md) | A transfer had to read a file many times the size of its state. | A peer that is too far from the end gets a new file. | Fixed. |
| [bug-3001-reload-reads-a-slice-at-a-time](bug-3001-reload-reads-a-slice-at-a-time.md) | `recover` was slow on a survivor that had unloaded its state. | It reads larger chunks. | Fixed. |
| [bug-3002-mark-outlives-its-map](bug-3002-mark-outlives-its-map.md) | A killed node waited for all its peers, if its map had just been written. | The log keeps the map that the last mark speaks for. | Fixed. |
| [bug-3003-tied-votes-split-the-time](bug-3003-tied-votes-split-the-time.md) | Tied votes kept the time of a large cluster split. | Nodes pass on that a majority has had their time. | Fixed. |
| [bug-2004-upgrade-on-a-full-disk](bug-2004-upgrade-on-a-full-disk.md) | An upgraded node did not start on a full disk. | The identity's second copy gives up its room. | Fixed. |
| [bug-2600-old-backup-counts-as-synchronised](bug-2600-old-backup-counts-as-synchronised.md) | A backup of 0.1.0 counted as one of synchronised clocks, so with no NTP every restored key with a TTL waited. | It counts as one with no NTP. | Fixed. |
| [bug-2601-cut-off-follower-reads-a-dropped-table](bug-2601-cut-off-follower-reads-a-dropped-table.md) | A replica that was cut off served a dropped table's pages. | A follower serves a page only to its leader. | Fixed. |
| [bug-2602-pause-in-a-doubt-shows-keys-late](bug-2602-pause-in-a-doubt-shows-keys-late.md) | A majority's pause during a doubt showed keys late, even once it had heard another node. | What the wall clocks gain in a doubt is no known part of the stop. | Fixed. |
| [bug-2603-events-of-a-doubt-are-dated-early](bug-2603-events-of-a-doubt-are-dated-early.md) | An event that commits in a doubt is dated early by the stop. | Nothing is served until the time is known. | Fixed. |
| [bug-2604-expiry-stays-early-after-a-doubt](bug-2604-expiry-stays-early-after-a-doubt.md) | A key that was put in a doubt kept its early expiry, if a machine that ran throughout ended the doubt. | Such keys move by the stop. | Fixed. |
| [bug-2201-throttled-tier-starves-a-fetch](bug-2201-throttled-tier-starves-a-fetch.md) | Throttled reads of the tier kept a Kafka consumer from a healthy topic. | A fetch reads in the background whatever its node lacks. | Fixed. |
| [bug-2250-rehearsed-upgrade-deletes-objects](bug-2250-rehearsed-upgrade-deletes-objects.md) | A copy that rehearsed an upgrade deleted the original's objects. | An earlier release's tier awaits an operator. | Fixed. |
| [bug-2251-cloned-volume-deletes-objects](bug-2251-cloned-volume-deletes-objects.md) | A clone of the volumes deleted the original's objects. | A place includes its device. | Fixed. |
| [bug-2252-laggard-vouches-for-a-checkpoint](bug-2252-laggard-vouches-for-a-checkpoint.md) | Two replicas discarded an unreadable checkpoint, though the third was behind. | A peer must have all that the node's log lacks. | Fixed. |
| [bug-2253-bad-mirror-stops-a-lone-node](bug-2253-bad-mirror-stops-a-lone-node.md) | A bad sector in one copy of its map stopped a lone node. | It uses the other copy. | Fixed. |
| [bug-2450-inspect-hides-a-forgotten-commit](bug-2450-inspect-hides-a-forgotten-commit.md) | HTTP's inspection said `no_outcome` of a forgotten commit. | It says `too_old` once cluster time is past the first send plus the time to keep. | Fixed. |
| [bug-2451-far-import-with-expiries](bug-2451-far-import-with-expiries.md) | A distant import with expiries sent one batch at a time. | It sends more while its batches hardly wait for each other. | Fixed. |
| [bug-2452-clock-set-back](bug-2452-clock-set-back.md) | A clock that was set back made a late retry run again. | The partition keeps the ID until its first send and its time to keep have passed. | Fixed. |
| [bug-2801-tail-spins-after-a-transaction](bug-2801-tail-spins-after-a-transaction.md) | A tail spun for ever on a partition that had had a Kafka transaction. | It marks the cache as stale. | Fixed. |
| [bug-2350-zombie-inherits-a-shared-id](bug-2350-zombie-inherits-a-shared-id.md) | A zombie that took a shared transactional ID paid twice after its successor had restarted. | Only the client that committed an offset may go back from it. | Fixed. |
| [bug-2351-overtaken-zombie-with-no-owner](bug-2351-overtaken-zombie-with-no-owner.md) | A zombie that had been overtaken paid twice once its successor had stopped. | The commit asks whether the group has had members. | Fixed. |
| [bug-2352-owner-taken-for-a-zombie](bug-2352-owner-taken-for-a-zombie.md) | An owner that named no member was refused, though the group's offset had passed its events. | Only a transaction overtakes another, and only if one may be a zombie's. | Fixed. |
| [bug-3200-new-pool-taken-for-a-zombie](bug-3200-new-pool-taken-for-a-zombie.md) | After a crash, a pool's new producer that names no member can be taken for a zombie. | Offsets that name no member are refused. | Fixed. |
| [bug-3201-count-within-a-transaction](bug-3201-count-within-a-transaction.md) | A limit in bytes deleted live keys, because it counted half of a transaction. | No count ends within one. | Fixed. |
| [bug-3202-restarted-node-describes-old-topics](bug-3202-restarted-node-describes-old-topics.md) | A node that had been cut off since it started described topics as they were. | It closes the connection. | Fixed. |
| [bug-3203-short-list-of-dormant-groups](bug-3203-short-list-of-dormant-groups.md) | A short list left out dormant groups. | All Raft groups share the list's room. | Fixed. |
| [bug-3204-commit-asks-the-groups-coordinator](bug-3204-commit-asks-the-groups-coordinator.md) | A sound commit hung, or was denied, because it asked to describe its group. | It reads only rows. | Fixed. |
| [bug-3250-zombies-pass-the-owners-rule](bug-3250-zombies-pass-the-owners-rule.md) | Three kinds of zombie that name no member paid twice, though they were behind. | The rule tells each from an owner. | Fixed. |
| [bug-3251-zombie-looks-like-a-pool](bug-3251-zombie-looks-like-a-pool.md) | A zombie that looks like the owner's pool pays twice. | Offsets that name no member are refused. | Fixed. |
| [bug-4600-zombie-sends-an-empty-partition](bug-4600-zombie-sends-an-empty-partition.md) | A zombie that also sent its position in an empty partition paid twice. | Offset 0 is never progress. | Fixed. |
| [bug-4601-zombie-after-a-named-owner](bug-4601-zombie-after-a-named-owner.md) | A zombie paid twice after its partition came back from an owner that named its member. | A commit records the member that it named. | Fixed. |
| [bug-4602-zombie-sends-an-uncommitted-position](bug-4602-zombie-sends-an-uncommitted-position.md) | A zombie pays twice if it also sends an idle position that no transaction has committed. | Offsets that name no member are refused. | Fixed. |
| [bug-5450-reconnected-producer-taken-for-a-zombie](bug-5450-reconnected-producer-taken-for-a-zombie.md) | An attempt at bug 4602 refused a sound producer after an auto-commit and a rebalance. | The attempt is undone. | Fixed. |
| [bug-5150-offset-change-waits-past-its-client](bug-5150-offset-change-waits-past-its-client.md) | A change of offsets that waited inside a node undid a later commit. | The node looks for a closed connection again, just before the change. | Fixed. |
| [bug-5151-dropped-socket-stays-open](bug-5151-dropped-socket-stays-open.md) | The test of a commit on a closed connection did not always close it. | It shuts the socket down. | Fixed. |
| [bug-5152-successor-with-unmoved-positions](bug-5152-successor-with-unmoved-positions.md) | After a crash, a producer's records are refused if none of its positions has moved. | Offsets that name no member are refused. | Fixed. |
| [bug-2550-cancel-with-a-wrong-clock](bug-2550-cancel-with-a-wrong-clock.md) | A slow `promote` outlived a `cancel` whose clock was wrong. | `cancel` takes a second step after a pause, and no date counts. | Fixed. |
| [bug-2551-backup-makes-the-mount-point](bug-2551-backup-makes-the-mount-point.md) | A backup made a missing mount point, and wrote there. | The check needs no directory. | Fixed. |
| [bug-2552-promotion-believes-an-old-answer](bug-2552-promotion-believes-an-old-answer.md) | A promotion believed the old answer of a machine that was down. | Each run asks again. | Fixed. |
| [bug-2553-latest-goes-by-a-lost-log](bug-2553-latest-goes-by-a-lost-log.md) | In a doubt, `--at latest` went by the log of a lost history. | Cluster time settles it. | Fixed. |
| [bug-2554-latest-of-a-long-lost-history](bug-2554-latest-of-a-long-lost-history.md) | In a doubt, `--at latest` gave a backup of a long lost history. | Each backup records what the store had before it. | Fixed. |
| [bug-3306-restore-to-the-tier-counts-uncompressed](bug-3306-restore-to-the-tier-counts-uncompressed.md) | After `restore --tier`, events counted uncompressed. | The restore measures them. | Fixed. |
| [bug-3305-fetch-drops-late-answers](bug-3305-fetch-drops-late-answers.md) | A fetch dropped the answers of replicas that waited for the tier. | It listens to all that it has asked. | Fixed. |
| [bug-3304-slow-store-is-never-read-ahead](bug-3304-slow-store-is-never-read-ahead.md) | A store that took over a second was never read ahead. | Slowness is judged by its latency. | Fixed. |
| [bug-3303-backup-takes-the-latest-start](bug-3303-backup-takes-the-latest-start.md) | A backup lacked the events that one replica had deleted. | It begins at the earliest start. | Fixed. |
| [bug-3302-promotion-trusts-a-stuck-standby](bug-3302-promotion-trusts-a-stuck-standby.md) | A promotion trusted a standby that was stuck before the base. | The base is read for such a machine. | Fixed. |
| [bug-3301-compacted-later-with-an-unsampled-producer](bug-3301-compacted-later-with-an-unsampled-producer.md) | A stream that is compacted later can lose well compressed keys. | The log has the fewest bytes for each event of any bundle. | Fixed. |
| [bug-3352-copied-stream-taken-for-a-runaway](bug-3352-copied-stream-taken-for-a-runaway.md) | Replacing disks stopped streams that had not grown. | Copies count as no growth. | Fixed. |
| [bug-3350-unpacked-copy-leads-after-an-upgrade](bug-3350-unpacked-copy-leads-after-an-upgrade.md) | After an upgrade, an unpacked copy can make every replica delete early. | Copies count as if compressed. | Fixed. |
| [bug-4000-copy-of-better-compressed-events](bug-4000-copy-of-better-compressed-events.md) | After an upgrade, a copy of very well compressed events counts too much. | A limit adds no estimate to exact sizes, and the leader asks every replica. | Fixed. |
| [bug-5100-lower-limit-goes-by-an-estimate](bug-5100-lower-limit-goes-by-an-estimate.md) | A limit that is lowered goes by an estimate of what copied events first took. | An unmeasured event counts as zero. | Fixed. |
| [bug-5500-no-replica-has-the-originals](bug-5500-no-replica-has-the-originals.md) | After an upgrade, the sizes of copies were settled as exact. | They stay estimates unless a replica seems to have the originals. | Fixed. |
| [bug-5501-sample-misses-unpacked-bundles](bug-5501-sample-misses-unpacked-bundles.md) | A replica's sample misses its unpacked bundles. | An earlier release's events count as zero. | Fixed. |
| [bug-5502-reads-that-need-a-full-log](bug-5502-reads-that-need-a-full-log.md) | Batches of reads, exports and lists wait while a needed replica's log has no room. | Small batches of reads and barriers are not logged. | Open for snapshots. |
| [bug-5101-tiered-events-count-uncompressed-after-an-upgrade](bug-5101-tiered-events-count-uncompressed-after-an-upgrade.md) | After an upgrade, events that were only in the tier counted uncompressed, and went early. | They count as nothing. | Fixed. |
| [bug-5103-restart-forgets-a-copy](bug-5103-restart-forgets-a-copy.md) | A restart made a replica forget that its unmeasured events were a copy, and a limit deleted early. | They count as if compressed. | Fixed. |
| [bug-5104-one-sample-counts-for-its-neighbours](bug-5104-one-sample-counts-for-its-neighbours.md) | A sample that did not compress made a copy count too much. | All extents are compressed if the samples differ. | Fixed. |
| [bug-3351-backup-misses-the-whole-replica](bug-3351-backup-misses-the-whole-replica.md) | A backup is short if the only whole replica does not answer. | It waits for that replica, or fails. | Fixed. |
| [bug-5350-whole-replica-dies-during-a-backup](bug-5350-whole-replica-dies-during-a-backup.md) | A backup was short if the only whole replica died while it was copied. | Only a replica's own answer shows that it lacks events. | Fixed. |
| [bug-5351-silent-node-discards-the-last-copy](bug-5351-silent-node-discards-the-last-copy.md) | A returning node discarded the last good copy of a damaged object's events. | No eviction is logged while a replica is silent. | Fixed. |
| [bug-3510-update-blames-a-key-that-came-and-went](bug-3510-update-blames-a-key-that-came-and-went.md) | An update reported a false abort when an absent key came and went. | The confirming read also has the blamed key, and the abort is judged again by its row. | Fixed. |
| [bug-3511-handlers-timeout-hides-an-outage](bug-3511-handlers-timeout-hides-an-outage.md) | A handler's own timeout turned an outage into dead letters. | A handler's failure is no attempt if Kore left a call unanswered meanwhile. | Superseded by [only-handlers-make-dead-letters](../only-handlers-make-dead-letters.md). |
| [bug-3512-lost-snapshot-stops-a-processor](bug-3512-lost-snapshot-stops-a-processor.md) | A handler's lost snapshot stopped its processor. | It is an outage, so the events are tried again. | Fixed. |
| [bug-3513-java-timed-get-forgets-first-send](bug-3513-java-timed-get-forgets-first-send.md) | Java's timed wait for a commit forgot its first send. | A timed or interrupted `get`, and a value of the application's own, leave the ID with its first send. | Fixed. |
| [bug-3514-python-waiting-poll-sleeps-through-failed-commit](bug-3514-python-waiting-poll-sleeps-through-failed-commit.md) | A waiting Python poll slept through a failed commit. | A failed commit wakes the poll. | Fixed. |
| [bug-3515-replay-of-omitted-event-loses-creation-time](bug-3515-replay-of-omitted-event-loses-creation-time.md) | A replay lost the creation time of an event that its letter omitted. | The replay falls back to the original's commit time. | Fixed. |
| [bug-3516-late-join-stops-a-removed-member](bug-3516-late-join-stops-a-removed-member.md) | A dead process's late join stopped a sound static member. | A member is told that it was replaced only once its successor has sent a heartbeat after joining. | Fixed. |
| [bug-3550-another-tasks-calls-block-a-bad-event](bug-3550-another-tasks-calls-block-a-bad-event.md) | Another task's failing calls keep a bad event from its dead letter. | Only a handler makes a dead letter. | Fixed. |
| [bug-3551-java-derived-future-pays-twice](bug-3551-java-derived-future-pays-twice.md) | Java ran a retry again after a derived future had timed out. | A chosen ID keeps its first send until `get` or `join` on the commit's own future has given the outcome. | Fixed. |
| [bug-3552-second-client-hides-an-outage](bug-3552-second-client-hides-an-outage.md) | A handler's timeout on a second client hides an outage. | Only a handler makes a dead letter. | Fixed. |
| [bug-5451-cancelled-call-blocks-a-bad-event](bug-5451-cancelled-call-blocks-a-bad-event.md) | An attempt at bug 3552 took a handler's cancelled call for an outage, so a bad event blocked its partition. | The attempt is undone. | Fixed. |
| [bug-3553-update-reports-a-false-size](bug-3553-update-reports-a-false-size.md) | An update reports a false `reads_too_large`. | That abort is judged again too, by a read of any size. | Fixed. |
| [bug-3554-go-update-omits-an-empty-value](bug-3554-go-update-omits-an-empty-value.md) | Go's update left an empty value out of its abort. | It gives an empty slice, as a commit does. | Fixed. |
| [bug-3300-scrub-starts-again-with-each-term](bug-3300-scrub-starts-again-with-each-term.md) | Leaders that changed daily never read an object back. | The first read is due by the date. | Fixed. |
| [bug-2050-log-passes-its-size](bug-2050-log-passes-its-size.md) | A follower's log can still pass `--log-size`, and so can a very small one. | None. | Open. |
| [bug-2051-restart-with-room-for-one-mark](bug-2051-restart-with-room-for-one-mark.md) | A follower that restarted with room for one mark stopped reads. | On a full disk it sends heartbeats until it has learned the time. | Fixed. |
| [bug-2650-restore-hides-a-new-step](bug-2650-restore-hides-a-new-step.md) | A restore did not say that a backup of 0.1.0 needs `accept-clocks` with NTP too. | It says so. | The step stays, as a cost of bug 2600. |
| [bug-2651-retry-after-a-late-cancel](bug-2651-retry-after-a-late-cancel.md) | After a late cancel, a retry of a committed batch is aborted. | A late cancel stores nothing, and an undated one is refused. | Fixed. |
| [bug-3100-outvoted-node-keeps-a-lead](bug-3100-outvoted-node-keeps-a-lead.md) | A node that was outvoted stayed up to 100 ms ahead. | A reading of a clock is as exact as a round trip. | Fixed. |
| [bug-3101-search-in-a-doubt-goes-too-far-back](bug-3101-search-in-a-doubt-goes-too-far-back.md) | Kafka's search by time went too far back in a doubt. | The stop's bound is narrower, and the check knows of early dates. | Fixed. |
| [bug-3102-fresh-id-too-old-in-a-doubt](bug-3102-fresh-id-too-old-in-a-doubt.md) | In a doubt, HTTP called a fresh ID too old. | It says that the clocks are in doubt. | Fixed. |
| [bug-3103-status-waits-for-ntp-in-vain](bug-3103-status-waits-for-ntp-in-vain.md) | The status said to wait for NTP where that never helps. | It says so only if NTP will end the doubt. | Fixed. |
| [bug-3104-fast-minority](bug-3104-fast-minority.md) | Fast clocks on a minority of the nodes ended keys early. | All nodes vote together, unless the cluster is large. | Open above 64 nodes. |
| [bug-3105-age-by-an-unchecked-clock](bug-3105-age-by-an-unchecked-clock.md) | A node judged an ID's age by whichever clock was at hand. | One rule gives the age two bounds, by a time that peers have checked. | Fixed. |
| [bug-3106-waiting-retry-gets-a-late-abort](bug-3106-waiting-retry-gets-a-late-abort.md) | A dated retry of a committed batch was told "aborted". | The age is checked when the abort arrives, with a margin. | Fixed. |
| [bug-3107-first-send-outlives-its-cancel](bug-3107-first-send-outlives-its-cancel.md) | A first send that a node held committed after its cancel. | The node dates it by its arrival. | Fixed. |
| [bug-3108-paused-majority-sets-the-rest-back](bug-3108-paused-majority-sets-the-rest-back.md) | A paused majority sets the other nodes back. | A node that ran on takes them along once NTP agrees with it. | Open without NTP. |
| [bug-3150-one-jump-takes-all-along](bug-3150-one-jump-takes-all-along.md) | One monotonic clock's jump ended every key and ID, and retries ran twice. | The fix of bug 3108 is undone. | Fixed. |
| [bug-3151-leaders-monotonic-clock-jumps](bug-3151-leaders-monotonic-clock-jumps.md) | A jump of a leader's monotonic clock ends its partitions' keys early. | A follower that is behind objects, and a stamp stays near its check. | Fixed. |
| [bug-4100-fast-clock-wins-a-tie](bug-4100-fast-clock-wins-a-tie.md) | One fast clock ends keys early while another node is down. | A wide tie stops service, and a narrow one goes to the slower clock. | Fixed. |
| [bug-6200-recovery-waits-for-the-time](bug-6200-recovery-waits-for-the-time.md) | With no NTP, `recover` timed out after a power cut, and did not name the clocks. | It says what it waits for. | Fixed. |
| [bug-6201-idle-time-counts-as-a-pause](bug-6201-idle-time-counts-as-a-pause.md) | After a reboot and `--after-pause`, keys were in doubt for their log's idle time too. | The time before the stop counts as measured. | Fixed. |
| [bug-7201-stopped-peer-hides-a-pause](bug-7201-stopped-peer-hides-a-pause.md) | A woken node kept its stale time, if a peer had stopped just before the pause. | A tie goes by the lead that a majority had agreed with. | Fixed. |
| [bug-7501-short-pause-taken-for-a-lead](bug-7501-short-pause-taken-for-a-lead.md) | A short pause that ended in a cut put cluster time ahead. | The same, and no node serves until one side has given way. | Fixed. |
| [bug-7502-time-ahead-after-repeated-accepts](bug-7502-time-ahead-after-repeated-accepts.md) | Accepting the clocks on a bad network put the time half a second ahead. | No node's time counts past the one by which the date was set. | Fixed. |
| [bug-2150-scrape-passes-the-memory-limit](bug-2150-scrape-passes-the-memory-limit.md) | Measuring the lag of wide groups took a node past its memory limit. | Offsets are read in pages, for a few groups at a time. | Fixed. |
| [bug-2151-groups-with-no-lag-metric](bug-2151-groups-with-no-lag-metric.md) | A node with many groups left the same ones out of every scrape. | Groups take turns. | Fixed. |
| [bug-2152-wide-group-passes-the-memory-limit](bug-2152-wide-group-passes-the-memory-limit.md) | One request to a wide group can take a node past its memory limit. | None. | Open. |
| [bug-2470-serialized-ids](bug-2470-serialized-ids.md) | An ID that an earlier Java or Python library had serialized could not be used. | It is read as an ID with no first send. | Fixed. |
| [bug-2471-naive-first-send](bug-2471-naive-first-send.md) | Python took a first send with no zone for local time. | It counts as local time or UTC, whichever is earlier. | Fixed. |
| [bug-2472-slightly-fast-caller](bug-2472-slightly-fast-caller.md) | A caller's clock that was a little fast made a late retry run again. | A node allows for the 10 seconds by which it lets that clock be fast. | Fixed. |
| [bug-2802-maps-written-without-end](bug-2802-maps-written-without-end.md) | In a small log, a node wrote its map again without end. | Its own writes call for no renewal before the next tick. | Fixed. |
| [bug-3400-stale-route](bug-3400-stale-route.md) | A peer's stale route replaced the right one. | A route is taken only if the member's disk answers there. | Fixed. |
| [bug-3401-incoming-loss](bug-3401-incoming-loss.md) | A node that lost incoming packets kept its leaders. | It counts segments that arrive out of order. | Fixed. |
| [bug-3050-lossy-client-demotes-a-node](bug-3050-lossy-client-demotes-a-node.md) | One client's lossy link had a sound node demoted. | Incoming loss counts only while a neighbour has retransmissions. | Fixed. |
| [bug-3402-two-slow-neighbours](bug-3402-two-slow-neighbours.md) | Of two slow neighbours, one kept its leaders. | Both are demoted if they are far over their limits. | Fixed. |
| [bug-3403-client-cut-from-a-leader](bug-3403-client-cut-from-a-leader.md) | A client does not route round its broken link to a leader. | Another node copies the bytes of its connections. | Fixed. |
| [bug-4500-search-in-a-doubt-passes-a-new-event](bug-4500-search-in-a-doubt-passes-a-new-event.md) | In a doubt, Kafka's search by time passed an event that committed while it ran. | Both parts of the search have one end. | Fixed. |
| [bug-5000-reused-segments-pass-the-log-size](bug-5000-reused-segments-pass-the-log-size.md) | Segments that were kept for reuse took a small log past its size. | They are deleted a margin earlier. | Fixed. |
| [bug-5001-ballast-lags-a-burst](bug-5001-ballast-lags-a-burst.md) | The room for a rewrite lagged behind a burst of writes. | The size is reported before early checkpoints. | Fixed. |
| [bug-5002-mark-pins-a-small-log](bug-5002-mark-pins-a-small-log.md) | The node's last mark kept a small log from being trimmed in a burst. | It is renewed early. | Fixed. |
| [bug-5003-slow-deletes-free-too-little](bug-5003-slow-deletes-free-too-little.md) | Slow deletes freed only enough memory to end a shortage. | Rows are moved for a minute more. | Fixed. |
| [bug-6050-idle-group-forgets-its-members](bug-6050-idle-group-forgets-its-members.md) | A group that was deleted as idle took its former members' unnamed offsets. | A row outlasts the group. | Fixed. |
| [bug-6051-sizes-that-were-still-guessed](bug-6051-sizes-that-were-still-guessed.md) | A new leader counted bytes that no event had. | A divided run, and compacted events that it lacks, count as nothing. | Fixed. |
| [bug-6052-quota-blocks-a-once-compacted-stream](bug-6052-quota-blocks-a-once-compacted-stream.md) | A quota kept out the events that would push out compacted ones. | It excuses those, as an earlier release's. | Fixed. |
| [bug-5352-whole-replica-rebuilt-during-a-backup](bug-5352-whole-replica-rebuilt-during-a-backup.md) | A backup is short if the only whole replica is rebuilt while it is copied. | A backup skips nothing past the earliest start at the cut. | Fixed. |
| [bug-5503-upgraded-stream-fills-the-disk](bug-5503-upgraded-stream-fills-the-disk.md) | After an upgrade, a Kafka stream can fill the disks. | The status names the stream, and the upgrade steps say to trim or leave room. | A stated cost. |
| [bug-6000-unreadable-profile-means-amazon](bug-6000-unreadable-profile-means-amazon.md) | An AWS profile that Kore could not read meant Amazon. | Such a file or profile is an error, and AWS's other spellings are read. | Fixed. |
| [bug-6001-returned-object-stays-excused](bug-6001-returned-object-stays-excused.md) | A returned object of the tier stayed an accepted gap. | The leader ends the acceptance once it has read the object back. | Fixed. |
| [bug-6002-consume-deaf-behind-a-slow-pipe](bug-6002-consume-deaf-behind-a-slow-pipe.md) | `group consume` ignored SIGTERM behind a slow pipe. | It yields after each event, and exits 15 s after a signal at the latest. | Fixed. |
| [bug-6003-ring-ordered-at-the-wrong-time](bug-6003-ring-ordered-at-the-wrong-time.md) | A change of racks left the ring uneven, or reordered it for nothing. | The ring is ordered afresh when that relieves its busiest node. | Fixed. |
| [bug-6004-start-too-large-for-a-batch](bug-6004-start-too-large-for-a-batch.md) | A group's start could be too large for a batch. | Such a join is refused, and the error names the limit. | Fixed. |
| [bug-6100-default-keep-denies-a-commit](bug-6100-default-keep-denies-a-commit.md) | A cancel with no time to keep denied a forgotten commit. | A cancel must give the time. | Fixed. |
| [bug-6101-fast-clock-gives-an-id-up](bug-6101-fast-clock-gives-an-id-up.md) | `forget ids` let a fast clock's short ID run twice. | The order counts from the newest first send. | Fixed. |
| [bug-6102-future-date-stores-an-abort](bug-6102-future-date-stores-an-abort.md) | A first send far in the future stored an abort until then. | It is refused, whatever the votes. | Fixed. |
| [bug-6103-committed-event-retried-for-ever](bug-6103-committed-event-retried-for-ever.md) | The Rust processor retried for ever an event that had committed unseen. | Each retry rereads the committed offset. | Fixed. |
| [bug-6150-two-locations-both-promoted](bug-6150-two-locations-both-promoted.md) | The standbys of two locations are both promoted. | Only the first location in the map needs no operator's word. | Fixed. |
| [bug-6151-forget-cannot-be-repeated](bug-6151-forget-cannot-be-repeated.md) | A refused `standby forget` cannot be repeated. | The location keeps every lease's ID. | Fixed. |
| [bug-6152-standby-exits-in-an-outage](bug-6152-standby-exits-in-an-outage.md) | A standby exits in an outage of the store. | It renews until the store is back. | Fixed. |
| [bug-8001-late-record-in-a-new-topic](bug-8001-late-record-in-a-new-topic.md) | A late record batch was published again in a topic that was made again. | A transaction with both topics aborts, if its records in one may be late. | Fixed. |
| [bug-8200-transfer-in-debt](bug-8200-transfer-in-debt.md) | A node that had caught up under writes fetched nothing for half a minute once they stopped. | What a transfer fetches ahead of its rate is owed to the writes. | Fixed. |
| [bug-9000-new-voters-after-new-racks](bug-9000-new-voters-after-new-racks.md) | A change of racks, and then of voters, deleted every key. | The map from which the control group's log starts is stored, and never derived. | Fixed. |
| [bug-9100-tests-that-race](bug-9100-tests-that-race.md) | Tests failed on a busy machine with no fault in Kore, and others passed because they were slow. | Wait for states, and repeat a try that a timeout may have spoilt. | Fixed. |
| [bug-9200-ttl-differs-after-forwarding](bug-9200-ttl-differs-after-forwarding.md) | A TTL of no whole millisecond made a retry another batch. | A node's parsers make a `Lifetime`, which has whole, bounded milliseconds. So a request equals its forwarded copy. | Fixed. |
| [bug-9201-huge-keep-stops-a-node](bug-9201-huge-keep-stops-a-node.md) | One question with a huge time to keep ended a node. | An inspection's time to keep is bounded like a batch's, on every interface. | Fixed. |
| [bug-9202-first-send-without-a-key](bug-9202-first-send-without-a-key.md) | A first send with no key was ignored. | `Idempotency-First-Sent` without `Idempotency-Key` gets 400. | Fixed. |
| [bug-9203-failed-question-says-not-attempted](bug-9203-failed-question-says-not-attempted.md) | A malformed question called a committed batch not attempted. | Every error on the two routes for questions says "unknown", whichever layer makes it. | Fixed. |
| [bug-9204-new-user-reads-a-dropped-users-outcomes](bug-9204-new-user-reads-a-dropped-users-outcomes.md) | A new user read the outcomes of a dropped user of that name. | The map records the names of dropped users. A question under such a name gets an outcome that has values only with `read:table:*`. | Fixed. |
| [bug-9205-forget-ids-pays-twice](bug-9205-forget-ids-pays-twice.md) | After `forget ids`, an exact retry paid twice. | An ID that is given up is refused by the dates that its row has answered. | Fixed. |
| [bug-9206-old-id-pays-twice-after-a-set-back](bug-9206-old-id-pays-twice-after-a-set-back.md) | An ID from before the upgrade paid twice after a set-back. | A row with no dates gets the widest that it can have had, before it moves back. | Fixed. |
| [bug-9207-wrong-date-refuses-for-a-year](bug-9207-wrong-date-refuses-for-a-year.md) | One wrongly dated ID made all new ones too old for a year. | Only dates near those of forgotten IDs are refused after a set-back. | Fixed. |
| [bug-9208-fast-client-refuses-others](bug-9208-fast-client-refuses-others.md) | After `forget ids`, one fast client made others' new IDs too old. | An order refuses only the dates of the rows that it deletes, and deletes none before its first send. | Fixed. |
| [bug-9209-retry-without-keep-pays-twice](bug-9209-retry-without-keep-pays-twice.md) | A retry that left out `Idempotency-Keep` paid twice. | A batch with no time to keep is refused, with 400, if an ID with its first send may have been forgotten. | Fixed. |
| [bug-9210-late-retry-gets-a-later-uses-outcome](bug-9210-late-retry-gets-a-later-uses-outcome.md) | A late retry or cancel got the receipt of a later use of its name. | An ID that is too old gets only the outcome of a row that has answered its own first send. | Fixed. |
| [bug-9300-credentials-from-a-pipe](bug-9300-credentials-from-a-pipe.md) | A token or an authority from a pipe failed, or hung. | Credentials are read once at the start, and only a regular file is read again. | Fixed. |
| [bug-9301-waiting-events-deleted-in-silence](bug-9301-waiting-events-deleted-in-silence.md) | A processor skipped a group's first events, if retention deleted them while they waited. | A processor commits where its group starts before its handler sees an event, and a rewind goes back to the first event that was delivered. | Fixed. |
| [bug-9302-python-handler-changes-its-records](bug-9302-python-handler-changes-its-records.md) | A Python handler's change to a record reached its retries and its dead letter. | A handler gets copies of the records, in every library whose records can change. | Fixed. |
| [bug-9303-go-stops-at-a-declared-letter](bug-9303-go-stops-at-a-declared-letter.md) | Go's processor stopped at an event that its handler had given up on. | A handler's declaration of a dead letter wins over any error that it wraps. | Fixed. |
| [bug-9304-python-returns-at-a-cancelled-future](bug-9304-python-returns-at-a-cancelled-future.md) | Python's processor ended in silence when its handler met a cancelled future. | Only the cancellation of the processor's own task stops it. | Fixed. |
| [bug-9305-processors-that-start-together](bug-9305-processors-that-start-together.md) | Processors that started together stopped, over a long link. | Only a map that the control group has confirmed can show that dead letters would expire. | Fixed. |
| [bug-9306-longest-timeout-panics](bug-9306-longest-timeout-panics.md) | The longest timeout panicked the Rust client. | A timeout is cut to a century where it is set. | Fixed. |
| [bug-9307-replay-sticks-at-a-large-letter](bug-9307-replay-sticks-at-a-large-letter.md) | A replay stuck at a large dead letter. | A replay adds a letter to a batch only if the batch still fits with it. | Fixed. |
| [bug-9308-second-client-under-gevent](bug-9308-second-client-under-gevent.md) | Under gevent, a second blocking Python client never connected. | Blocking clients whose threads are really one share an event loop. | Fixed. |
| [bug-9309-runbook-skips-sound-events](bug-9309-runbook-skips-sound-events.md) | The runbook for a stalled group skipped sound events. | `kore group reset --skip` passes exactly one event or nothing, and every reset says how many it passes. | Fixed. |
| [bug-9310-crashing-consumer-raises-no-alert](bug-9310-crashing-consumer-raises-no-alert.md) | A consumer that crashed at one event raised no alert. | `KoreGroupStalled` goes by the longest that any one partition has lagged at one offset. | Fixed. |
| [bug-9311-dead-member-outlives-its-session](bug-9311-dead-member-outlives-its-session.md) | After a failover, a dead member outlived its session. | A session counts from the start of the coordinator's term, even if the groups are loaded later. | Fixed. |
| [bug-9600-sigpipe-in-a-switch](bug-9600-sigpipe-in-a-switch.md) | An upgrade killed nodes with SIGPIPE. | A node calls `execve` itself, and so ignores SIGPIPE throughout. | Fixed. |
| [bug-9601-log-ends-or-hangs-a-node](bug-9601-log-ends-or-hangs-a-node.md) | A full log ended every node, and a stalled one hung it. | Log lines pass through a bounded queue to a thread that ignores errors. | Fixed. |
| [bug-9602-silence-marks-the-directory](bug-9602-silence-marks-the-directory.md) | A node that waited for an upgrade took silence for a stop. | A directory is marked only once another member has answered, or refused the connection. | Fixed. |
| [bug-9603-check-passes-a-taken-port](bug-9603-check-passes-a-taken-port.md) | An upgrade's check passed a taken port and a bad audit directory. | The running node tells the check which ports are its own. | Fixed. |
| [bug-9604-renewal-turns-root-on](bug-9604-renewal-turns-root-on.md) | Renewing a certificate turned root on again. | A hash from `kore certs issue` only keeps root on. | Fixed. |
| [bug-9605-secret-empties-every-pod](bug-9605-secret-empties-every-pod.md) | Changing one secret turned root off in every pod. | Each file has its own mount, and a directory that is wholly away says nothing about root. | Fixed. |
| [bug-9606-orders-are-not-audited](bug-9606-orders-are-not-audited.md) | `replace`, `init` and the reset of a group were not audited. | Each is logged where it arrives. | Fixed. |
| [bug-9607-no-metrics-without-a-quorum](bug-9607-no-metrics-without-a-quorum.md) | A secured cluster that lost its quorum raised the wrong alert. | A node that is out of touch still gives its monitor two gauges. | Fixed. |
| [bug-9608-short-certificate-alerts](bug-9608-short-certificate-alerts.md) | A new certificate of two days raised the critical alert. | A node's certificate has the time of its issue in its subject. | Fixed. |
| [bug-9609-patch-goes-past-a-dead-host](bug-9609-patch-goes-past-a-dead-host.md) | `patch.sh` carried a bad patch from host to host. | The script waits until as many nodes answer as at its start. | Fixed. |
| [bug-9610-accepted-object-stays-a-fault](bug-9610-accepted-object-stays-a-fault.md) | The accepted loss of an object left the cluster unhealthy. | An absent object is no fault if it overlaps an accepted gap. | Fixed. |
| [bug-9611-damaged-gzip-is-imported](bug-9611-damaged-gzip-is-imported.md) | An import of a damaged gzip file stored wrong values. | A gzip file is read to its checksum before anything is written. | Fixed. |
| [bug-9612-second-import-fires-timers-again](bug-9612-second-import-fires-timers-again.md) | The second run of a stopped import fires timers again. | A file for a table with a change stream is checked whole first, but a stopped import cannot be resumed. | Open in part. |
| [bug-9613-refused-connections-uncounted](bug-9613-refused-connections-uncounted.md) | Connections that a quota refused reached no metric. | Each counts as a request that was not attempted. | Fixed. |
| [bug-9614-operation-aborted](bug-9614-operation-aborted.md) | One 409 from S3 failed a backup. | `OperationAborted` is retried like the other conflict. | Fixed. |
| [bug-9615-image-without-authorities](bug-9615-image-without-authorities.md) | The container image could not use S3. | The image installs `ca-certificates`. | Fixed. |
| [bug-9616-restore-counts-inflated-sizes](bug-9616-restore-counts-inflated-sizes.md) | A restore to a time deleted events within a stream's size limit. | What a restore or a standby stores is a copy, whose size no limit counts. | Fixed. |
| [bug-9617-restore-writes-deleted-events](bug-9617-restore-writes-deleted-events.md) | A restore to a time filled a disk with events that retention had deleted. | The replay deletes events where the log did. | Fixed. |
| [bug-9001-half-surrogate-in-a-name](bug-9001-half-surrogate-in-a-name.md) | Half a surrogate pair in a name hid a row from filters. | A member's name is decoded only to compare it, and one that cannot be decoded matches no path. | Fixed. |
| [bug-9002-look-up-sorts-by-routing-key](bug-9002-look-up-sorts-by-routing-key.md) | A look-up sorted equal fields by routing key. | An index's entry has the key before the routing key. | Fixed. |
| [bug-9003-failed-reads-stop-a-node](bug-9003-failed-reads-stop-a-node.md) | Failed reads of the log stopped a running node. | The log needs no read in order to go on. | Fixed. |
| [bug-9004-damaged-segment-is-not-synced](bug-9004-damaged-segment-is-not-synced.md) | A damaged segment was never synced again. | A checkpoint syncs every segment that has unsynced events, damaged or not. | Fixed. |
| [bug-9005-retention-of-zero](bug-9005-retention-of-zero.md) | A retention with no age, or a negative one, deleted every event. | No 0 in a native request deletes anything. | Fixed. |
| [bug-9006-recover-gives-up-running-nodes](bug-9006-recover-gives-up-running-nodes.md) | `recover` gave up nodes that refused a login. | A node is lost only if it gives no answer at all, and no peer hears it. | Fixed. |
| [bug-9007-recover-with-no-names](bug-9007-recover-with-no-names.md) | `recover --yes` with no names said that all was well. | An empty plan is reported only if it holds without the nodes that gave no status. | Fixed. |
| [bug-9008-resumed-tail-in-a-new-stream](bug-9008-resumed-tail-in-a-new-stream.md) | A resumed HTTP tail skipped the events of a stream that was made again. | A reader over HTTP is told its stream's ID, and gives it back. | Fixed. |
| [bug-9009-reads-during-a-move](bug-9009-reads-during-a-move.md) | During a move, trimmed events were served, and reads from a time failed. | A leaving replica answers only for the holes of a new one. The new one's start and events complete the answer. | Fixed. |
| [bug-9010-quota-during-a-move](bug-9010-quota-during-a-move.md) | During a move, a full stream took its quota again. | A quota counts a hole by its logged size. | Fixed. |
| [bug-9011-late-retry-of-a-change](bug-9011-late-retry-of-a-change.md) | A retried drop deleted the new table of that name. | A change of the map applies once, however late its retry, or is refused as too old. | Fixed. |
| [bug-9012-rebuild-is-ordered-again](bug-9012-rebuild-is-ordered-again.md) | `recover` rebuilt one group again and again. | A survivor saves its fetched state before it ends its rebuild. | Fixed. |
| [bug-9013-returning-replica-deletes-the-last-copy](bug-9013-returning-replica-deletes-the-last-copy.md) | After `trust-disk`, a returning replica deleted the last copy of sound events. | A Raft group also records its offsets at the last entry that it knows to have been committed before an epoch. | Fixed. |
| [bug-9014-last-copy-that-nothing-names](bug-9014-last-copy-that-nothing-names.md) | A returning replica can still delete the last copy of old events. | None yet. | Open. |
| [bug-9015-unlisted-object-beside-a-gap](bug-9015-unlisted-object-beside-a-gap.md) | A leader could delete an unlisted object that had the last copy of events. | An object that overlaps a listed one is garbage only if the leader has all its events elsewhere. | Fixed. |
| [bug-9016-move-passes-returned-events](bug-9016-move-passes-returned-events.md) | A move did not wait for events that had returned into an accepted gap. | During a move, an accepted gap counts as missing until every holder that is not silent has said that it lacks the gap's next event. | Fixed. |
| [bug-9017-events-uncounted-for-good](bug-9017-events-uncounted-for-good.md) | After a disk was replaced, some events were uncounted for good. | Any replica that has uncounted events as first stored reports their size. | Fixed. |
| [bug-9018-replacement-ends-a-removal](bug-9018-replacement-ends-a-removal.md) | Replacing a disk ended a drain or a removal in silence. | A replacement inherits a drain or a removal, and the command follows it. | Fixed. |
| [bug-9101-power-cuts-lost-no-direct-write](bug-9101-power-cuts-lost-no-direct-write.md) | Power cuts on real processes lost no write of the log, so they could not show a missing sync. | Both rigs drop and tear unsynced direct writes. | Fixed. |
| [bug-9102-lost-only-replica-is-not-reported](bug-9102-lost-only-replica-is-not-reported.md) | An only replica on a disk from before it came had no leader, and nothing asked for `recover`. | It stays on probation, and says that a majority has lost data. | Fixed. |
| [bug-9103-unchecked-letters](bug-9103-unchecked-letters.md) | A peer's spoilt sub-batch could enter the log, and stop every replica. | The leader checks it first. | Fixed. |
| [bug-9104-three-wrong-checks-of-the-simulator](bug-9104-three-wrong-checks-of-the-simulator.md) | Six seeds failed for faults of the simulator's checks. | Each check waits for its premise, or judges by what was published. | Fixed. |
| [bug-9105-deferred-replay-panics](bug-9105-deferred-replay-panics.md) | A deferred replay panicked on an entry that it could not decode. | Replay checks the entry, and returns the error. | Fixed. |
| [bug-9211-woken-node-runs-an-abandoned-request](bug-9211-woken-node-runs-an-abandoned-request.md) | A node that woke from a long pause ran an abandoned request. | After a pause of over a minute, a node closes its clients' connections unread, with those that wait to be accepted and the detours through it. | Fixed. |
| [bug-9212-retry-as-another-user](bug-9212-retry-as-another-user.md) | A library paid twice when its token file got another user's token. | A client keeps the user of its first token. It ignores any other user's token in the file, and logs a warning. | Fixed. |
| [bug-9312-old-processor-makes-dead-letters](bug-9312-old-processor-makes-dead-letters.md) | A processor of 0.2.0 turned every event into a dead letter. | A group request of an unknown kind is refused as `incompatible`, which stops such a processor before it passes anything. | Fixed. |
| [bug-9313-group-error-shows-keys](bug-9313-group-error-shows-keys.md) | A group's last error showed keys of a table that the user could not read. | A retry shows only to a reader of its stream, and its error only to a reader of all tables. | Fixed. |
| [bug-9314-later-start-skips-a-backlog](bug-9314-later-start-skips-a-backlog.md) | After a lost session, a later member's start skipped the group's backlog. | A group remembers the partitions that its former members read, and takes no start for them. | Fixed. |
| [bug-9315-negative-offset-cancels-a-start](bug-9315-negative-offset-cancels-a-start.md) | An aborted Kafka transaction made a native group that starts at the end read all history. | A negative offset counts as none when a start is committed, as it does when offsets are fetched. | Fixed. |
| [bug-9316-replay-gives-anothers-letters](bug-9316-replay-gives-anothers-letters.md) | A replay gave one group the dead letters of another. | A replay takes the letters of one group, which must be named if the stream has those of several. | Fixed. |
| [bug-9317-replay-hangs-at-a-full-stream](bug-9317-replay-hangs-at-a-full-stream.md) | A replay hung in silence while its target was full. | A replay fails with its last refusal once nothing has committed for its timeout. | Fixed. |
| [bug-9318-letters-expire-in-a-remade-stream](bug-9318-letters-expire-in-a-remade-stream.md) | Dead letters expired if their stream was created again under a running processor. | A processor checks the retention of its dead letters before each letter. | Fixed. |
| [bug-9319-reset-group-expires](bug-9319-reset-group-expires.md) | Kafka's expiry deleted a group that only a native reset had used. | A group that a native reset creates is native. | Fixed. |
| [bug-9320-large-message-on-a-slow-link](bug-9320-large-message-on-a-slow-link.md) | A large batch or value never crossed a slow link. | A library closes a connection only when no byte has come, and a node sends a sign of life while a call arrives slowly. | Fixed. |
| [bug-9321-rust-member-keeps-a-dead-connection](bug-9321-rust-member-keeps-a-dead-connection.md) | A Rust member never left one dead connection. | New requests take a new gRPC connection once the old one has owed a response for two seconds. | Fixed. |
| [bug-9322-python-takes-none-for-zero](bug-9322-python-takes-none-for-zero.md) | Python took a missing amount for 0. | A required number that is `None` raises `TypeError`. | Fixed. |
| [bug-9323-java-merges-half-surrogates](bug-9323-java-merges-half-surrogates.md) | Java made one key of two that had half a surrogate pair. | Text that UTF-8 cannot encode is refused. | Fixed. |
| [bug-9400-cached-absence-renews-the-lease](bug-9400-cached-absence-renews-the-lease.md) | A mount that caches look-ups let both sites commit. | In a directory, an object is absent only if a fresh listing lacks it. | Fixed. |
| [bug-9401-no-record-passes-for-no-rival](bug-9401-no-record-passes-for-no-rival.md) | Two locations were both promoted, if a node was down at the set-up. | A location is promoted only if its lease or its fence is known to be the first, or on an operator's word. | Fixed. |
| [bug-9402-paused-site-outlives-its-lease](bug-9402-paused-site-outlives-its-lease.md) | A paused site committed, though its clocks showed that its lease was over. | Whatever the wall clock or a peer's time gains on a node's monotonic clock counts against its site lease. | Fixed. |
| [bug-9403-promotion-after-a-bare-forget](bug-9403-promotion-after-a-bare-forget.md) | After a bare `standby forget`, `promote` waited out a lease that nobody needed. | A standby's machine that finds a node with no need of the lease says so in the store, and `promote` reads that up to its decision. | Fixed. |
| [bug-9404-flickering-volume-lowers-the-cut](bug-9404-flickering-volume-lowers-the-cut.md) | A promotion went back an hour if the store's volume went twice. | Each request to a directory stays with the volume in which it found the marker. No cut is chosen before one that the command or a standby has seen. | Fixed. |
| [bug-9405-switch-drops-returned-events](bug-9405-switch-drops-returned-events.md) | A planned switch dropped events that had returned into a gap. | When events return, `follow` takes a base, no point is final before that, and the standby begins again from it. | Fixed. |
| [bug-9406-lone-clock-jumps](bug-9406-lone-clock-jumps.md) | One clock that jumped while the others rebooted ended keys early. | A time that one machine has measured is in doubt if most wall clocks are 0.75 s off it, either way. | Fixed. |
| [bug-9407-export-after-a-pause](bug-9407-export-after-a-pause.md) | An export after a pause succeeded, and its import ended keys early. | An export of rows with a TTL fails if its own clock, or a node that ran on, shows that cluster time is behind. | Fixed. |
| [bug-9408-slews-leave-a-tie-for-good](bug-9408-slews-leave-a-tie-for-good.md) | After slews of 40 ms, a returning node tied with the survivor for good. | Both sides of a tie read the wall clocks by the offset that a majority has had last. | Fixed. |
| [bug-9409-no-tie-ends-after-a-leap-second](bug-9409-no-tie-ends-after-a-leap-second.md) | After a leap second, NTP ended no tie. | The offset by which a tie is judged has a sign. | Fixed. |
| [bug-9410-standby-beside-a-down-node-never-renews](bug-9410-standby-beside-a-down-node-never-renews.md) | A standby that was set up beside a down node never renewed. | `follow` stores the site's addresses before its first grant. | Fixed. |
| [bug-9411-earlier-directory-renews-in-vain](bug-9411-earlier-directory-renews-in-vain.md) | A standby's machine on its earlier directory renewed in vain. | A process whose directory is not its node's last takes a new seat, and a renewal counts only if a node admits it. | Fixed. |
| [bug-9412-forget-at-another-cluster](bug-9412-forget-at-another-cluster.md) | `standby forget` at another cluster stopped the location's own. | `forget` deletes nothing unless the location is that of the cluster which answers. | Fixed. |
| [bug-9413-staggered-power-cut-delays-timers](bug-9413-staggered-power-cut-delays-timers.md) | After a staggered power cut, every timer was late. | Time that one machine ran alone after a stop is part of that stop, if synchronised clocks show it. | Fixed. |
| [bug-9414-own-fence-passes-for-a-rival](bug-9414-own-fence-passes-for-a-rival.md) | A location took its own fence for a rival's. | A fence is a rival's only if none of this location's requests supersedes it. | Fixed. |
| [bug-9415-manifest-beneath-the-volume](bug-9415-manifest-beneath-the-volume.md) | A base was reported whose manifest was beneath an unmounted volume. | A backup counts only if the store lists all its objects after the manifest was written. | Fixed. |
| [bug-9416-standby-cannot-restart-in-an-outage](bug-9416-standby-cannot-restart-in-an-outage.md) | A standby that restarted while the store was away stopped the first site. | A machine keeps its right to renew in its directories and in memory, and clears both before it says that it has stopped. | Fixed. |
| [bug-9417-promoted-node-cannot-restart](bug-9417-promoted-node-cannot-restart.md) | A node of a promoted site could not restart under its supervisor. | The directory records its promotion. | Fixed. |
| [bug-9418-switch-waits-for-rare-points](bug-9418-switch-waits-for-rare-points.md) | With rare restore points, a planned switch fenced the site and failed. | A fence makes points due every two seconds. | Fixed. |
| [bug-9500-transaction-commits-without-refused-records](bug-9500-transaction-commits-without-refused-records.md) | A Kafka transaction committed in part, with its offsets, after Kore had refused some records. | A refusal makes the transaction abort-only, or its records owed. | Fixed. |
| [bug-9501-self-assigned-consumer-cannot-commit](bug-9501-self-assigned-consumer-cannot-commit.md) | A self-assigned consumer of KIP-848 could not commit, and skipped events. | In a group that nobody has joined, a negative generation names no member. | Fixed. |
| [bug-9502-aiokafka-resets-after-a-failover](bug-9502-aiokafka-resets-after-a-failover.md) | aiokafka took an error of OffsetFetch for a missing offset, and skipped events. | Each partition has the error too. | Fixed. |
| [bug-9503-client-taken-for-kafkajs](bug-9503-client-taken-for-kafkajs.md) | kafka-python passed for KafkaJS, so one late EndTxn committed aborted records. | The exemption is a setting. | Fixed. |
| [bug-9504-franz-go-sees-no-features](bug-9504-franz-go-sees-no-features.md) | franz-go 1.22 often saw no features, and kept its epoch. | The refusal of ApiVersions makes it ask again. | Fixed. |
| [bug-9505-old-position-in-a-new-topic](bug-9505-old-position-in-a-new-topic.md) | A member of KIP-848 committed its old position to a topic that was made again. | It may commit only what it holds, until it has released the dropped stream. | Fixed. |
| [bug-9506-negative-offset-hides-the-lag](bug-9506-negative-offset-hides-the-lag.md) | A committed offset of -1 hid a group's lag from the metric. | It counts from the oldest event. | Fixed. |
| [bug-9507-event-from-before-1970](bug-9507-event-from-before-1970.md) | One event from before 1970 was the answer to look-ups by time. | Searches pass over negative times. | Fixed. |
| [bug-9508-deleted-group-forgets-its-members](bug-9508-deleted-group-forgets-its-members.md) | After `kore group delete`, or 7 idle days, a zombie's unnamed offsets were taken. | The row that remembers a group's members never goes. | Fixed. |
| [bug-9509-broken-link-hides-a-broker](bug-9509-broken-link-hides-a-broker.md) | One broken link hid a broker, so lists of groups were short and consumers never started. | Every leader is listed. | Fixed. |
| [bug-9510-offsets-sent-back-after-an-abort](bug-9510-offsets-sent-back-after-an-abort.md) | franz-go 1.18 and kafka-python 2 committed no offsets after an abort. | One gets a code that it repeats, and the other's are taken unproven. | Fixed. |
| [bug-9511-login-stops-kafkajs](bug-9511-login-stops-kafkajs.md) | A secured node without its peers stopped KafkaJS's consumers for good. | It closes the connection after the SASL exchange. | Fixed. |
| [bug-9512-consumers-stall-at-a-lagging-follower](bug-9512-consumers-stall-at-a-lagging-follower.md) | Kafka's consumers stalled in silence at a full or cut-off follower. | They use only followers that the leader has in step. | Fixed. |
| [bug-9513-retention-erases-settings-of-compaction](bug-9513-retention-erases-settings-of-compaction.md) | A native change of retention erased an uncompacted topic's settings for compaction. | It rewrites only the policy and the limits. | Fixed. |
| [bug-9514-librdkafka-hangs-after-a-stop](bug-9514-librdkafka-hangs-after-a-stop.md) | librdkafka's transactional producers hang after a stop of all brokers. | None in Kore: it hangs on Kafka too. The manual names a setting. | The client's own. |
| [bug-9700-fetch-misses-compacted-keys](bug-9700-fetch-misses-compacted-keys.md) | A fetch of a compacted stream left out live keys. | A reader that stops at an end offset reads on as far as compaction has looked in the pages that it got. | Fixed. |
| [bug-9701-read-from-a-time-begins-early](bug-9701-read-from-a-time-begins-early.md) | In a compacted stream, a read from a time began before that time. | A look-up by time gives the offset of an event, and never one that compaction has emptied. | Fixed. |
| [bug-9702-condition-in-words-exports-nothing](bug-9702-condition-in-words-exports-nothing.md) | A condition in SQL's words made an export empty. | In the text of a filter, a path has no second word that begins with a slash. | Fixed. |
| [bug-9703-long-key-panics-the-command](bug-9703-long-key-panics-the-command.md) | A long event key panicked the command after its commit. | A column is at most 512 characters wide, and a longer cell shifts only its own row. | Fixed. |
| [bug-9704-http-end-misses-changes](bug-9704-http-end-misses-changes.md) | HTTP's end offset missed acknowledged changes. | A page `from=end` begins at the linearizable end offset. | Fixed. |
| [bug-9705-once-compacted-stream-needs-one-node](bug-9705-once-compacted-stream-needs-one-node.md) | A healthy cluster needed one particular node for a stream that was once compacted. | A replica compacts as far as a peer has, whatever the settings now are, and counts those events as missing until it has. | Fixed. |
| [bug-9706-trimmed-compacted-stream-stays-full](bug-9706-trimmed-compacted-stream-stays-full.md) | A compacted stream stayed full after nearly all of it was trimmed. | While a stream is full, a segment that its quota counts whole is cut at the start offset. | Fixed. |
| [bug-9707-snapshot-of-a-frozen-holder-expires](bug-9707-snapshot-of-a-frozen-holder-expires.md) | A snapshot was called expired while its one holder was frozen. | A snapshot is expired only if each holder says that it lacks it, refuses connections, or has been silent for longer than a lease lasts. | Fixed. |
| [bug-9708-scan-is-evicted-before-abandoned-ones](bug-9708-scan-is-evicted-before-abandoned-ones.md) | A scan that was being read was evicted before abandoned ones. | A scan renews its snapshot after 250 ms, 1 s, 4 s and so on, and those that have been read for longest go last. | Fixed. |
| [bug-9709-erasure-omits-snapshots](bug-9709-erasure-omits-snapshots.md) | The page on erasure left out the snapshots of scans. | A deleted value remains in the snapshot of any scan that began earlier, and the manual says so. | Fixed. |
| [bug-9710-refreshes-of-a-large-map-stop-writes](bug-9710-refreshes-of-a-large-map-stop-writes.md) | Clients that refreshed a large map stopped all writes. | A node encodes each version of the map once, and a shard sends about 1 MiB of maps in one iteration. | Fixed. |
| [bug-9711-indexed-deletes-stall-all-tables](bug-9711-indexed-deletes-stall-all-tables.md) | One batch of deletes in an indexed table stalled every node. | An index keeps what it parsed from each value of 2 KiB or more, so removing a row parses at most that much. | Fixed. |
| [bug-9712-timers-stall-all-tables](bug-9712-timers-stall-all-tables.md) | Timers that fired together stalled all tables, and passed the memory limit. | A sweep carries limits in rows and bytes, and a shard's leaders share one allowance for them in each tick. | Fixed. |
| [bug-9713-many-tables-overload-an-idle-cluster](bug-9713-many-tables-overload-an-idle-cluster.md) | Thousands of small tables overloaded an idle cluster. | A Raft group's sizes and due tables cost time only for the tables that have been lent out for a change since the last count. | Fixed. |
| [bug-9714-scans-lists-have-no-bound](bug-9714-scans-lists-have-no-bound.md) | A scan's lists were decoded with no bound. | Every request with a list is counted before it is decoded. | Fixed. |
| [bug-9715-full-node-refuses-small-scans](bug-9715-full-node-refuses-small-scans.md) | A node that refused new data refused to list three rows. | A full node refuses a scan only if that would add to a sort that is already large. | Fixed. |
| [bug-9716-look-up-page-passes-its-size](bug-9716-look-up-page-passes-its-size.md) | A look-up's page passed its size. | A merged page counts both the key and the routing key of each row. | Fixed. |
| [bug-9718-produce-passes-the-memory-limit](bug-9718-produce-passes-the-memory-limit.md) | Kafka's producers took nodes past their memory limit. | A record batch takes one of the node's slots before its commit takes any memory. | Fixed. |
| [bug-9800-operators-broken-link](bug-9800-operators-broken-link.md) | The operator's broken link stopped backups. | A request that only one member can answer looks for a detour by itself. | Fixed. |
| [bug-9801-leader-with-no-lease-or-time](bug-9801-leader-with-no-lease-or-time.md) | A leader with no lease or no time kept leading. | A leader that can serve nothing hands over to a replica that can, and is given no leadership. | Fixed. |
| [bug-9802-backup-keeps-dead-connections](bug-9802-backup-keeps-dead-connections.md) | `follow` and the standby kept dead connections. | A gRPC connection fails once its bytes have gone unacknowledged for three seconds, and a backup leaves one that owes a response for two. | Fixed. |
| [bug-9803-backfill-on-a-slow-link](bug-9803-backfill-on-a-slow-link.md) | Backfill never ended on a slow link. | A read from another replica ends only after three seconds in which no data has come. | Fixed. |
| [bug-9806-look-up-does-not-wait](bug-9806-look-up-does-not-wait.md) | A look-up did not wait for a build. | A look-up is retried outside the retry budget while its index is being built. | Fixed. |
| [bug-9807-tail-stalls-at-a-follower](bug-9807-tail-stalls-at-a-follower.md) | An HTTP tail stalled in silence at a follower. | While a tail that relies on one node is quiet, that node checks that its replica still has what the leader has. | Fixed. |
| [bug-9618-root-returns-at-a-stopped-node](bug-9618-root-returns-at-a-stopped-node.md) | Root stays on at a node that was stopped while it was turned off. | Open: only a running node sees that its `root.hash` is gone. | Open. |
| [bug-9719-indexed-sweeps-fall-behind](bug-9719-indexed-sweeps-fall-behind.md) | Sweeps of an indexed table fell behind its writers for good. | What writers earn for a sweep is not charged for indexes. | Fixed. |
| [bug-9900-paused-replay-doubles-letters](bug-9900-paused-replay-doubles-letters.md) | A paused replay doubled the letters that a second one had sent. | A replay that has lost its place fails, and every replay fences both groups that can hold its progress. | Fixed. |
| [bug-9901-left-member-moves-offset-back](bug-9901-left-member-moves-offset-back.md) | A member that had left moved its group's offset back. | A member ID with a negative generation resets only a group that has never had a member. | Fixed. |
| [bug-9902-replay-fails-after-a-trim](bug-9902-replay-fails-after-a-trim.md) | After a trim of replayed letters, every replay failed. | The common group stands at the first letter that is not replayed, and each replay starts no earlier. | Fixed. |
| [bug-9920-set-back-before-the-upgrade-refuses-all-ids](bug-9920-set-back-before-the-upgrade-refuses-all-ids.md) | After a set-back and an upgrade, every new dated ID was too old. | What an earlier release has set back is covered only as far as it was set back. | Fixed. |
| [bug-9921-fast-client-before-the-upgrade-refuses-new-ids](bug-9921-fast-client-before-the-upgrade-refuses-new-ids.md) | A fast client before the upgrade made new IDs invalid after it. | No row of an earlier release ends before the newest first send that its log has had. | Fixed. |
| [bug-9922-dates-that-an-earlier-release-did-not-record](bug-9922-dates-that-an-earlier-release-did-not-record.md) | An upgrade soon after a set-back or an order refuses new IDs. | An ID that an earlier release may have forgotten is refused. | Open. |
| [bug-9923-late-event-blocks-an-old-producer](bug-9923-late-event-blocks-an-old-producer.md) | A day-late event blocks an old producer on a quiet topic. | A record batch that may be stored already times out. | Open. |
| [bug-9924-invalid-batch-is-unavailable-for-ever](bug-9924-invalid-batch-is-unavailable-for-ever.md) | An invalid batch with no time to keep was unavailable for ever. | If the lookup of an invalid batch's ID is refused, the batch gets that refusal. | Fixed. |
| [bug-9940-first-change-of-an-epoch-too-old](bug-9940-first-change-of-an-epoch-too-old.md) | The first change after `trust-disk` was "too old". | Its age is counted before the skip. | Fixed. |
| [bug-9941-new-disk-stays-drained](bug-9941-new-disk-stays-drained.md) | The runbook for a slow disk left the node drained. | A drain that has ended is not inherited. | Fixed. |
| [bug-9942-leaving-node-never-ready](bug-9942-leaving-node-never-ready.md) | `kore cluster upgrade` failed during a drain, though it had worked. | A leaving replica needs no leader for readiness. | Fixed. |
| [bug-9943-new-backup-cannot-read-the-old-map](bug-9943-new-backup-cannot-read-the-old-map.md) | The new `backup follow` could not follow 0.3.0. | None in the code. The manual starts it after the switch. | Worked around. |
| [bug-9944-upgrade-refuses-http-retries](bug-9944-upgrade-refuses-http-retries.md) | An upgrade makes HTTP retries with no time to keep fail with 400. | None. | Open. |
| [bug-9960-restart-forgets-a-jumped-clock](bug-9960-restart-forgets-a-jumped-clock.md) | A restart while a jumped clock is in doubt ends keys early. | Open: the doubt is only in memory. | Open. |
| [bug-9961-read-only-shared-memory](bug-9961-read-only-shared-memory.md) | A standby that could not write to `/dev/shm` blocked a lost site's promotion. | A copy that does not exist needs no deleting. | Fixed. |
| [bug-9962-power-cut-after-a-step-back](bug-9962-power-cut-after-a-step-back.md) | After the wall clocks step back, a power cut prolongs every key by the step. | Open: a stop is measured by a lead that has no sign. | Open. |
| [bug-9963-damaged-survivor-denies-the-lease](bug-9963-damaged-survivor-denies-the-lease.md) | One damaged survivor of a lost site blocks its promotion. | Open: it denies the lease by an old map. | Open. |
| [bug-9808-leaders-leave-at-the-start](bug-9808-leaders-leave-at-the-start.md) | Leaders of a new cluster handed over for a moment without the time. | A replica leads for its first second without the time. | Fixed. |
| [bug-9809-planner-polls-by-detour](bug-9809-planner-polls-by-detour.md) | The planner's polls took detours. | The planner asks each member directly. | Fixed. |
