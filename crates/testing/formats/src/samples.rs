//! Hashes of samples of the encodings that are written by hand, which the tracer cannot see.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kore_control::{ClusterId, ClusterMap, ClusterMember, ClusterSettings, ClusterVersion, DiskId};
use kore_model::CheckpointTarget::{BaseDropping, NewBase, NewSegment};
use kore_model::{
    AbortReason, Add, Event, EventLogId, GeneratedId, Layout, NodeId, Offset, PartitionId,
    RaftGroupId, StreamId, StreamPartition, TableId, Term, Timestamp,
};
use kore_partition::{
    ApplyPosition, Attempt, BatchPart, ChangeRef, Decide, DecideCommand, Decision, EntryBuilder,
    ForgetCommand, IdLifetime, KeyRef, Participant, PrepareCommand, Priority, RaftGroupCommand,
    RaftGroupState, RequestIdPart, ResolveCommand, SessionId, SubBatch, SubBatchHeader, TimeBounds,
    Voter,
};
use kore_storage::{Checkpoints, Disk, EventStore, EventStoreConfig, MemoryDisk, Wal, WalConfig};
use xxhash_rust::xxh3::xxh3_64;

/// What is both logged and sent: an entry's time bounds, and a sub-batch with its fixed layouts.
pub fn entries() -> Vec<String> {
    let time = TimeBounds { earliest: Timestamp(1), latest: Timestamp(2) };
    let key = |bytes| KeyRef { table: TableId(1), bytes };
    let bounded = Add { delta: 1, floor: Some(-2), ceiling: Some(3) };
    let log = EventLogId { stream: StreamId(2), partition: PartitionId(3) };
    let (plain, dated) =
        (Event::new("k", "v"), Event { created: Some(Timestamp(4)), ..Event::default() });
    let put = |ttl| ChangeRef::Put { value: b"value", ttl };
    let parts = [
        (1, BatchPart::NextOffsetIn(log, Offset(5))),
        (0, BatchPart::Expect(key(b"b"), (&kore_model::Expect::Present).into())),
        (0, BatchPart::Read(key(b"a"))),
        (1, BatchPart::Write(key(b"b"), ChangeRef::Delete)),
        (2, BatchPart::Write(key(b"c"), ChangeRef::Add(Add::unbounded(-4)))),
        (3, BatchPart::Write(key(b"d"), ChangeRef::Add(bounded))),
        (4, BatchPart::Write(key(b"e"), ChangeRef::Escrow(bounded))),
        (5, BatchPart::Write(key(b"f"), put(Some(Duration::from_secs(1))))),
        (2, BatchPart::Expect(key(b"g"), (&kore_model::Expect::Absent).into())),
        (6, BatchPart::Write(key(b"g"), put(None))),
        (0, BatchPart::Event(log.stream, StreamPartition(1), (&plain).into())),
        (1, BatchPart::EventIn(log, StreamPartition(1), (&dated).into())),
        (0, BatchPart::CheckOwner(key(b"h"), b"owner")),
        (0, BatchPart::CommitOffset(key(b"i"), Some(Offset(1)), Offset(2))),
    ];
    let lifetime = IdLifetime::Chosen { keep: Duration::from_secs(1) };
    let id = Some(RequestIdPart { digest: [1; 16], fingerprint: [2; 8], lifetime });
    let sub_batch = SubBatch::new(SubBatchHeader { id, read_limit: Some(3) }, &parts);
    let entry = EntryBuilder::new(&RaftGroupCommand::Expire).finish(time);
    vec![
        line("an entry", &entry),
        line("a sub-batch", sub_batch.bytes()),
        line("flat commands", &flat_commands()),
        line("a checkpoint", &checkpoint()),
    ]
}

/// Runs of rows, of each kind of key, and of request IDs.
fn checkpoint() -> Vec<u8> {
    let (home, second) = (RaftGroupId(0), Duration::from_secs(1));
    let mut state = RaftGroupState::new(home, Layout::new(1, None), second);
    for (sequence, key) in (0..).zip(["order/0f", "order/1e", "order/abc", "order/xyz"]) {
        let attempt = Attempt { home, term: Term(1), session: SessionId::HOME, sequence };
        let (now, ttl) = (Timestamp(sequence), (sequence % 3 > 0).then_some(second));
        let key = KeyRef { table: TableId(1), bytes: key.as_bytes() };
        let parts = [(0, BatchPart::Write(key, ChangeRef::Put { value: b"value", ttl }))];
        let lifetime = IdLifetime::Generated { created: now };
        let digest = GeneratedId::new(now, PartitionId(0), sequence).0.to_be_bytes();
        let id = Some(RequestIdPart { digest, fingerprint: [2; 8], lifetime });
        let decide = RaftGroupCommand::Decide(Decide {
            attempt,
            priority: Priority { arrived: now, first: attempt },
            sub_batch: SubBatch::new(SubBatchHeader { id, read_limit: None }, &parts),
            votes: Ok(Default::default()),
            participants: Default::default(),
        });
        let entry = EntryBuilder::new(&decide).finish(TimeBounds { earliest: now, latest: now });
        state.apply(Term(1), &entry.into(), |_, _| {}).expect("the entry is valid");
    }
    state.unsaved_blocks().concat()
}

/// The commands of every batch, with none of their optional fields and with all.
fn flat_commands() -> Vec<u8> {
    let (home, mut out) = (RaftGroupId(1), Vec::new());
    let first = Attempt { home, term: Term(2), session: SessionId::HOME, sequence: 3 };
    let later = Attempt { term: Term(4 << 32), session: SessionId::first(RaftGroupId(5)), ..first };
    let (priority, sub_batch) = (Priority { arrived: Timestamp(6 << 32), first }, b"sub-batch");
    let committed = RaftGroupState::new(home, Layout::new(2, None), Duration::ZERO).commit_time();
    for (attempt, is_full) in [(first, false), (later, true)] {
        let (is_checked, begins_ttl) = (is_full, !is_full);
        PrepareCommand { attempt, priority, is_checked, begins_ttl, sub_batch }.write(&mut out);
        let position = ApplyPosition(attempt.term.0);
        let voter = Participant { group: home, position, has_id: is_full, has_events: !is_full };
        let (voters, none) = (&[Voter::new(voter, Default::default())], Default::default());
        let votes = if is_full { Err(&AbortReason::Dropped) } else { Ok(&none) };
        DecideCommand::write(attempt, &priority, sub_batch, voters, votes, &mut out);
        let decision = if is_full { Decision::Abort } else { Decision::Commit(None) };
        let committed = is_full.then_some(committed);
        ResolveCommand::write(attempt, Some(position), &decision, committed, &mut out);
        ForgetCommand::only(attempt).write(&mut out);
    }
    out
}

/// The frame around each message between nodes.
pub fn frame() -> String {
    let mut frame = Vec::new();
    kore_server::formats::put_frame(&mut frame, |out| out.extend(b"message"));
    line("a frame", &frame)
}

/// Every kind of file in a small data directory.
pub fn files() -> kore_storage::Result<Vec<String>> {
    let disk = Arc::new(MemoryDisk::new());
    let (stream, partition) = (StreamId(1), PartitionId(0));
    let founders = vec![ClusterMember::new(DiskId(1), "a:1", "rack")];
    let second = Duration::from_secs(1);
    let settings = ClusterSettings {
        partitions: 1,
        replicas: 1,
        nodes: 1,
        id_window: second,
        raft_groups: Some(1),
        replace_after: second,
    };
    let map = ClusterMap::bootstrap(ClusterId(1), settings, founders);
    let records =
        kore_node::restored_log(&map.founded_at(ClusterVersion::FIRST), NodeId(1), None, |_| {
            Term(1)
        });
    let mut wal = Wal::open(disk.clone(), WalConfig { segment_bytes: 1 << 16 })?;
    wal.flush(&[records.expect("the node has replicas")])?;
    kore_storage::identity::write(&*disk, b"identity")?;
    let (checkpoints, blocks) = (Checkpoints::open(disk.clone())?, &[Bytes::from("block")]);
    checkpoints.save(RaftGroupId(0), true, blocks, true)?;
    for target in [NewBase, NewSegment, NewSegment, BaseDropping(1)] {
        checkpoints.write(RaftGroupId(1), target, blocks, true)?;
    }
    let events = EventStore::open(disk.clone(), EventStoreConfig::default())?;
    for (stream, salt) in [(stream, None), (StreamId(2), Some(7))] {
        events.set_salt(salt);
        events.append(stream, partition, Offset(0), Timestamp(1), &[Event::new("key", "value")])?;
        events.sync(stream, partition)?;
    }
    // zstd cannot shrink these enough, so they are packed as deltas.
    let noise = |nth: u8| (0..12).flat_map(move |word| xxh3_64(&[nth, word]).to_le_bytes());
    let event = |nth| Event::new("merchant-0123", Vec::from_iter(noise(nth)));
    let (stream, similar) = (StreamId(3), Vec::from_iter((0..20).map(event)));
    events.append(stream, partition, Offset(0), Timestamp(1), &similar)?;
    events.sync(stream, partition)?;

    let mut paths = vec!["identity".to_owned()];
    for directory in ["wal", "checkpoints", "events"] {
        paths.extend(disk.list(directory)?.iter().map(|name| format!("{directory}/{name}")));
    }
    let hash = |path: &String| {
        let file = disk.open(path)?;
        Ok(line(path, &file.read(0, file.size()? as usize)?))
    };
    paths.iter().map(hash).collect()
}

fn line(name: &str, bytes: &[u8]) -> String {
    format!("sample of {name}: {} bytes, hash {:016x}", bytes.len(), xxh3_64(bytes))
}
