# Former names

**The journal and older commits use these names, which the code has since replaced.** `cargo xtask tidy` keeps
[the most peculiar](../xtask/retired-words.toml) from coming back.

## Raft, failure detection and old disks

| former name | now | known elsewhere as |
|---|---|---|
| anchor | truncation point | CockroachDB's RaftTruncatedState |
| ballot | `HardState` | |
| canvass, stand | campaign, pre-vote | RequestVote, PreVote |
| epoch | node epoch (`Epoch`) | Kafka's broker epoch |
| epoch, Gap | term epoch, `EpochGap` | like Kafka's unclean leader election |
| exposure, blink, unaware | removed along with attestors | |
| fitness (spent = AtDiskLimit, cramped = NearDiskLimit) | `Eligibility` | |
| handover, bequest | leadership transfer (`LeaderTransfer`, `PendingTransfer`) | |
| harvest | `CommittedEntries` | Ready.committed_entries |
| heir | transferee | |
| hurry, urge, deference | `FastElection` | |
| inheritance | `PreviousIncarnation` | |
| inquiry, poll, report | `RecoveryRound`, `RecoveryRequest`, `RecoveryResponse` | VSR's Recovery and RecoveryResponse |
| lineage | `TermHistory` | Kafka's leader-epoch cache |
| Log | `LogStorage` | Storage |
| Mark | `WalMark` | |
| not calm | `has_ready` | RawNode::has_ready |
| plain u64 | `Term`, `LogIndex`, `WalPosition` | term, log index; LSN |
| plea | `PressureReport` | |
| Replica | `RaftGroup` | RawNode in etcd and TiKV; Replica in CockroachDB |
| roll call, present | `ReadIndex`, `ReadIndexAck` | ReadIndex |
| roster | `Membership` | configuration, ConfState |
| run | incarnation | SWIM's and Kafka's incarnation |
| skip | install snapshot | InstallSnapshot |
| steward | `SystemWorker` (thread kore-system) | |
| succession | election priority | Kafka's preferred replica order |
| summary | `SnapshotMeta` | snapshot metadata |
| tip | `LogId` | (term, index) |
| usual journey, flow, Next, Accepted | fast path (`FastAppend`, `FastAppendAck`) | AppendEntries |
| vigil, hail, here | `FailureDetector`, `Ping`, `Pong` | SWIM's probe |
| witness, testimony, vouch | attestor and attestation, which the flush record has replaced | |

## Workers and shards

| former name | now | known elsewhere as |
|---|---|---|
| agenda, chance, sight, news | `Schedule`, `SimRng`, `Observation`, `WorldEvent` | |
| allowance | `CheckpointPermits` | |
| bookmark | `TransferCursor` | InstallSnapshot's offset |
| cede, adopt, parcel | migrate, `Migration` | |
| drafts | `PendingEntries` | Kafka's RecordAccumulator |
| envelope, body | `Envelope`, `PeerMessage` | |
| heat gauge | `HotPartitionDetector` | |
| host | `PartitionReplica` | Replica in CockroachDB; Partition in Kafka's broker |
| hosts | `ReplicaTable` | Store in CockroachDB |
| intake | `TransferStats` | |
| ledger | `Applier` | Raft's apply loop |
| letter | `TxnMessage` | |
| lobby, visitor, line, crowd | `AdmissionQueue`, `QueuedRequest` | admission control in CockroachDB |
| metronome | `Interval` | |
| notice, news, tell | `LocalEnvelope`, `LocalMessage` | |
| parcel, fate, weather, party | `Packet`, `Delivery`, `NetworkConditions`, `Endpoint` | |
| saver, save | `CheckpointScheduler` | |
| setting | `WorkerState` (`cx.state`) | |
| stir, settle | `mark_ready`, `process_ready` | the Raft scheduler and handleRaftReady in CockroachDB |
| tenure | `LeaderState` | Raft's volatile state on leaders |
| transfer, piece | `SnapshotTransfer`, `SnapshotChunk` | InstallSnapshot's chunks in Raft; FetchSnapshot in KRaft |
| turn | `Context` (`cx`) | |
| turn | iteration | one Ready cycle in etcd's raft |

## Commit, control and groups

| former name | now | known elsewhere as |
|---|---|---|
| abort, reject | `Decision::Abort`, `Decision::RecordAbort` | |
| amendment, proposal | `MetadataChange`, `MetadataProposal` | metadata record (Kafka's KRaft) |
| census, cohort, yield, obstacle | `PartitionStats`, `TimeBucket`, `PartResult`, `EvalError` | |
| chore, ousted, team | `GroupBatchTag`, `Unloaded`, `Subscribers` | |
| claim | owner row | |
| condition, survey, outlook | `ReplicaReport`, `ReplicaReports`, `PlannerView` | |
| coordinator, office | `GroupCoordinator`, `PartitionCoordinator` | group coordinator, coordinator shard (Kafka) |
| delivered | `AllResolved` | |
| delivery, deliveries | `Resolver` | intent resolver (CockroachDB) |
| desk, estate, upshot | `GroupStore`, `GroupMetadata`, `Changes` | group metadata (Kafka) |
| draft | `EntryBuilder` | record accumulator's batch (Kafka) |
| fate | `ReplacementStatus` | |
| leader, plan | `TxnLeader`, `BatchPlan` | transaction coordinator (Kafka, CockroachDB) |
| move | `PlacementChange`, copyset | partition reassignment (Kafka); copysets (Cidon et al.) |
| Place, placing, placed | `AssignOffsets` | |
| position | `ApplyPosition` | |
| record | transaction record (`TxnRecord`) | transaction record (CockroachDB) |
| reminder, rest | `ResendTimer`, backoff | |
| repeat | `Duplicate` | duplicate sequence (Kafka's idempotent producer) |
| ruling | `DecideResult` | |
| run | `InflightBatch` | |
| seal | `CheckpointEnd` | |
| seal | epoch row | coordinator epoch (Kafka) |
| share, portion, head | sub-batch (`SubBatch`, `SubBatchMeta`, `SubBatchHeader`) | a transaction's writes on one range (CockroachDB) |
| shelf, shelves | `SizeClass`, `RowStore` | slab class (memcached) |
| stamp | `TimeBounds` | uncertainty interval (CockroachDB), TrueTime interval (Spanner) |
| standing | `NodeState` | membership status (CockroachDB) |
| turn, giving way | wait-die | |
| voter | `ParticipantRole` | two-phase commit's participant |

## The API and the client

| former name | now | known elsewhere as |
|---|---|---|
| amend | `AlterCluster` | admin request (Kafka) |
| answer, inquiry, number | `Call`, `CallResponse`, correlation ID | correlation ID (Kafka) |
| carrier, locate | Raft partition (`Catalog::raft_partition`) | |
| change, written, found | `Mutation`, `WriteResult`, `FoundState` | |
| credentials, allotment, profile, origin | `MemberIdentity`, `MemberAssignment`, `MemberDescription`, `ClientInfo` | the same (Kafka) |
| delivery | `ConsumerRecord` | ConsumerRecord (Kafka) |
| description | `ClusterDescription` | metadata response (Kafka) |
| doubt, in doubt | unknown outcome (`UnknownOutcome`) | ambiguous result (CockroachDB) |
| errand | `PendingCall` | |
| glimpse | `RecordRef` | |
| heard, obeyed | known and acknowledged generation | member epoch (Kafka's KIP-848) |
| holder, claim | owner | partition owner (Kafka) |
| holdings | `OwnedPartitions` | SubscriptionState (Kafka) |
| lane | `StreamPartitionRef` | TopicPartition (Kafka) |
| minted ID | generated ID (`GeneratedId`) | idempotent producer's ID and sequence (Kafka) |
| news | `LeaderUpdates` | current-leader hints (Kafka's KIP-951) |
| placed | `EventOffset` | RecordMetadata (Kafka) |
| position | `ReadPosition` | position (Kafka) |
| position, saved | committed offset (`CommittedOffset`) | committed offset (Kafka) |
| process ID, run | `NodeIncarnation` | incarnation (SWIM), broker epoch (Kafka) |
| progress, advance, save | `OffsetCommit`, `PartitionCommit` | TxnOffsetCommit (Kafka) |
| refused, Refusal | not attempted (`NotAttempted`) | retriable error (Kafka), unambiguous error (CockroachDB) |
| rejected, Rejection | aborted (`Outcome::Aborted`, `AbortReason`) | aborted transaction |
| request, answer, reply, denial | `GroupRequest`, `GroupResponse`, `GroupError` | group coordinator's requests and error codes (Kafka) |
| survey | metadata refresh | metadata refresh (Kafka) |
| verdict | final outcome (`FinalOutcome`) | transaction status |

## The server

| former name | now | known elsewhere as |
|---|---|---|
| archive, shelf | `ColdReader`, `ColdCache` | |
| audience, lot | `ReplayFanout`, `ReplayBatch` | |
| balance, relief | `Balancer`, `Rebalance` | |
| bells, bell, rope, clapper | `Notifier`, `Watcher`, `WatchList` | purgatory and its watcher lists (Kafka) |
| blank | empty node | unformatted (Kafka), uninitialized (CockroachDB) |
| board, post | `TailCache` | |
| borrow, loan, lender | remote read | |
| chunks, needs | `FlushQueue`, `TrimPoints` | |
| door, entrance | `NativeListener`, `KafkaListener`, `ClientAcceptor` | listener, acceptor (Kafka) |
| due, outlet | `PendingResponse`, `ResponseSink` | response queue (Kafka) |
| feed, cursor | `LocalSubscription`, `ReadCursor` | fetch session (Kafka) |
| founding, presence, misfit | bootstrap, `NodeInfo`, `IdentityMismatch` | bootstrap, cluster ID mismatch |
| front | `FramedServer` | network processor (Kafka) |
| Groups, KafkaHost | `GroupService`, `KafkaBackend` | |
| hang, pull, peal, ring | watch, notify, `wake_all` | |
| hold | linger (between peers) | linger.ms (Kafka) |
| lane | `Peers`, `PeerLane` | transport; connection class (CockroachDB) |
| mail, bag | `Inbox`, `InboxMessage`, `InboxBatch` | request queue (Kafka) |
| mender, mend | backfill | |
| names | `Forwarder` | forwarding manager (Kafka) |
| nap, pace | batching delay | like linger.ms, for a thread |
| offer, charge | `Submission`, `RequestCost` | |
| referral, refer, gait, guest, crowd | follower reads, redirect, `ReaderStats` | preferred read replica (Kafka) |
| room | `TaskPermit` | |
| round | iteration | event loop iteration; one Raft Ready cycle |
| tender, rereader, sweeper, preparer, log-scrubber, scrubber | threads retention, event-scrub, event-flush, wal-prealloc, wal-scrub, checkpoint-scrub | log retention, flusher (Kafka) |
| view | `LocalView` | metadata cache (Kafka) |

## Storage, memory and Kafka's protocol

| former name | now | known elsewhere as |
|---|---|---|
| bell | `PartitionWatcher` | like Kafka's fetch purgatory |
| Budget, Claim | `MemoryBudget`, `MemoryClaim` | |
| cursor | `FlushBoundary` | |
| failure, hangup | `KafkaError`, `CloseReason` | |
| floor | log start offset | Kafka's log start offset |
| hearsay | `LeaderCache` | Kafka's metadata cache |
| host | `BrokerBackend` | |
| inventory | `SegmentList` | Kafka's LogSegments |
| label | `FileId` | |
| lane | `WriteHandle` | |
| opening | seed digest | |
| parcel, stamp | `ProducedBatch`, `ProducerSequence` | Kafka's record batch and sequence |
| Place | `CheckpointPosition` | |
| place | `TopicPartition` | Kafka's TopicPartition |
| relay, leg, baton | `ProduceOrder`, `ProduceTicket`, `PriorSequence` | |
| remnant, condemn | quarantined segment | |
| run | `RecordSet` | Kafka's record set |
| seal | end marker | |
| seal, sealed | checksummed | |
| series | `PartitionLog` | Kafka's partition log |
| session, watch, slot | `FetchSession`, `PartitionSet`, `SessionPartition` | Kafka's fetch session |
| shelf, shelves | thread cache | like jemalloc's tcache |
| stamp | `BlockTrailer` | |
| Stream | `MaybeTlsStream` | |
| supply, preparer | `SegmentPool`, `WalPreallocator` | |
| sweep | event flush (`EventStore::flush_if_due`) | like a memtable flush |
| tend | `apply_retention` | Kafka's log retention |
| terms, order, haul, portion, title | `FetchParams`, `FetchPartition`, `PartitionData`, `PartitionResponse`, `TopicRef` | the same in Kafka |
| thrift | `PagePolicy` | |
| trickle | `Writeback` | like RocksDB's bytes_per_sync |
| twin | mirrored | |
| warmer | prefaulter (thread `kore-prefault`) | |

## The benchmark

| former name | now | known elsewhere as |
|---|---|---|
| errand | `UpdateTask` | |
| lane | executor | |
| ledger, chronicle, testimony | `Matcher`, `OffsetHistory`, `PartialFindings` | |
| lookout, aftermath, diary | `FaultWatcher`, `FaultImpact`, `Sampler` | |
| patience | timeout | |
| seating, audience | `CoreAllocation`, `GroupLayout` | |
