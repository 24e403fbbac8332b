use std::time::Duration;

use kore_model::{
    Add, Bundle, Compression, Event, EventLogId, Header, Offset, PartitionId, StreamId,
    StreamPartition, TableId, Timestamp, Version,
};
use proptest::prelude::*;

use super::*;
use crate::locks::{LockMode, LockTarget};
use crate::part::BundlePart;
use crate::{ChangeRef, ExpectRef, KeyRef, StagedRows};

const PUT: ChangeRef = ChangeRef::Put { value: b"paid", ttl: None };
const BOUNDED: Add = Add { delta: -3, floor: Some(0), ceiling: Some(i64::MAX) };
static LONG: [u8; u16::MAX as usize] = [3; _];
const LOG: EventLogId = EventLogId { stream: StreamId(7), partition: PartitionId(65_535) };

fn key(bytes: &[u8]) -> KeyRef<'_> {
    KeyRef { table: TableId(1), bytes }
}

fn events() -> Vec<Event> {
    let headers = vec![Header { name: "h".into(), value: None }];
    vec![
        Event::new("", "value"),
        Event { key: None, ..Event::new("", "") },
        Event { value: None, ..Event::new("key", "") },
        Event::new(vec![1; 1 << 16], "long key"),
        Event { headers, ..Event::default() },
        Event { created: Some(Timestamp(5)), ..Event::default() },
    ]
}

fn every_part(events: &[Event]) -> Vec<BatchPart<'_>> {
    let (partition, time) = (StreamPartition(65_535), Timestamp(9));
    let bundle = Bundle {
        count: 2,
        base_timestamp: time,
        max_timestamp: time,
        compression: Compression::Lz4,
        records: serde_bytes::Bytes::new(b"records"),
    };
    let rows = StagedRows { prefix: b"t", count: 3, log: LOG, is_first_log: true, partition };
    let mut parts = vec![
        BatchPart::NextOffset(LOG.stream, Offset(u64::MAX)),
        BatchPart::NextOffsetIn(LOG, Offset(0)),
        BatchPart::Publish(rows),
        BatchPart::Bundle(BundlePart { log: LOG, is_first_log: false, partition, bundle }),
    ];
    for key in [key(b"a"), key(&[1; 256]), KeyRef { table: TableId(u32::MAX), bytes: b"a" }] {
        let (version, value) = (ExpectRef::Version(Version(u64::MAX)), ExpectRef::Value);
        let expects = [ExpectRef::Absent, ExpectRef::Present, version, value(b""), value(&[7; 20])];
        let changes = [
            PUT,
            ChangeRef::Put { value: b"", ttl: Some(limits::TTL) },
            ChangeRef::Put { value: &LONG[64..], ttl: Some(limits::TTL) },
            ChangeRef::Put { value: &LONG, ttl: None },
            ChangeRef::Delete,
            ChangeRef::Add(Add::unbounded(i64::MIN)),
            ChangeRef::Escrow(Add { floor: None, ..BOUNDED }),
            ChangeRef::ExactEscrow(BOUNDED),
        ];
        parts.extend(expects.map(|it| BatchPart::Expect(key, it)));
        parts.extend(changes.map(|it| BatchPart::Write(key, it)));
        parts.extend([BatchPart::Read(key), BatchPart::CheckOwner(key, b"member")]);
        parts.push(BatchPart::CommitOffset(key, Some(Offset(1)), Offset(300)));
    }
    for event in events {
        parts.push(BatchPart::Event(LOG.stream, partition, event.into()));
        parts.push(BatchPart::EventIn(LOG, partition, event.into()));
    }
    parts
}

/// The part as text, with its event in one form however it is held.
fn show(number: u32, part: BatchPart) -> String {
    let encoded = |event: crate::EventRef| {
        let mut bytes = Vec::new();
        event.write(&mut bytes);
        xxhash_rust::xxh3::xxh3_64(&bytes)
    };
    match part {
        BatchPart::Event(stream, at, event) => format!("{number} {stream} {at} {}", encoded(event)),
        BatchPart::EventIn(log, at, event) => format!("{number} {log:?} {at} {}", encoded(event)),
        BatchPart::Write(key, ChangeRef::Put { value, ttl }) => {
            format!("{number} {key:?} {} {ttl:?}", xxhash_rust::xxh3::xxh3_64(value))
        }
        _ => format!("{number} {part:?}"),
    }
}

fn any_header() -> impl Strategy<Value = SubBatchHeader> {
    let (keep, created) = (Duration::from_secs(600), Timestamp(0x0101_0101_0101));
    let lifetimes = vec![
        IdLifetime::Generated { created },
        IdLifetime::Generated { created: Timestamp(1) },
        IdLifetime::Lookup { created },
        IdLifetime::Chosen { keep: Duration::MAX },
        IdLifetime::Dated { keep, date: kore_model::CopyDate(7) },
        IdLifetime::FirstSent { first_sent: created, keep },
    ];
    let id = prop::sample::select(lifetimes).prop_map(|lifetime| RequestIdPart {
        digest: [1; 16],
        fingerprint: [2; 8],
        lifetime,
    });
    (prop::option::of(id), any::<Option<u32>>())
        .prop_map(|(id, read_limit)| SubBatchHeader { id, read_limit })
}

proptest! {
    #[test]
    fn any_parts_are_read_as_they_were_written_and_damage_never_panics(
        header in any_header(),
        picks in prop::collection::vec((prop_oneof![0..300_u32, 0..1_u32 << 24], any::<prop::sample::Index>()), 0..60),
        (damaged, byte) in (any::<prop::sample::Index>(), any::<u8>()),
    ) {
        let events = events();
        let all = every_part(&events);
        let parts = Vec::from_iter(picks.iter().map(|(number, pick)| (*number, *pick.get(&all))));
        let sub_batch = SubBatch::new(header, &parts);
        prop_assert!(SubBatch::is_valid(sub_batch.bytes()));
        prop_assert_eq!(sub_batch.open().header(), header);
        let written = Vec::from_iter(parts.iter().map(|&(number, part)| show(number, part)));
        let read = sub_batch.open().parts().map(|(number, part)| show(number, part));
        prop_assert_eq!(Vec::from_iter(read), written);

        let mut bytes = sub_batch.bytes().to_vec();
        *damaged.get_mut(&mut bytes) = byte;
        if let Some(accepted) = SubBatch::checked(bytes.into()) {
            let open = accepted.open();
            prop_assert!(open.locks().count() >= open.id().iter().len());
            prop_assert!(open.parts().count() >= open.ops().count());
        }
    }
}

#[test]
fn a_condition_and_the_next_write_to_its_key_are_one_operation_with_one_lock() {
    let parts = [
        (2, BatchPart::Expect(key(b"a"), ExpectRef::Absent)),
        (5, BatchPart::Write(key(b"a"), PUT)),
    ];
    let sub_batch = SubBatch::new(SubBatchHeader::default(), &parts);
    let open = sub_batch.open();
    let [op] = Vec::from_iter(open.ops())[..] else { panic!("it has one operation") };
    assert_eq!((op.condition(), op.number()), (Some((2, ExpectRef::Absent)), 5));
    assert_eq!(open.kinds(), Kinds::EXPECT | Kinds::PUT);
    let lock = Lock { target: LockTarget::row(key(b"a")), mode: LockMode::Replace };
    assert_eq!(Vec::from_iter(open.locks()), [lock]);
}

/// In the other order they never join.
#[test]
fn joining_any_condition_to_any_write_changes_neither_them_nor_their_locks() {
    let all = every_part(&[]);
    let keys =
        all.iter().filter_map(|it| if let BatchPart::Read(key) = *it { Some(key) } else { None });
    let near_the_limit = keys.flat_map(|key| {
        (9..14).map(move |len| BatchPart::Expect(key, ExpectRef::Value(&LONG[..len])))
    });
    let conditions = all.iter().copied().filter(|it| matches!(it, BatchPart::Expect(..)));
    let writes = all.iter().copied().filter(|it| matches!(it, BatchPart::Write(..)));
    for (condition, write, (first, second), adds) in itertools::iproduct!(
        conditions.chain(near_the_limit),
        writes,
        [(0, 0), (0, 256), (128, 255), (op::tag::NUMBER_MAX, 0)],
        [AddLocking::Shared, AddLocking::Held, AddLocking::Exclusive],
    ) {
        let parts = [(first, condition), (second, write)];
        let joined = SubBatch::of_parts(SubBatchHeader::default(), parts.into_iter(), adds);
        let apart = SubBatch::of_parts(SubBatchHeader::default(), parts.into_iter().rev(), adds);
        assert!(SubBatch::is_valid(joined.bytes()));
        let (joined, apart) = (joined.open(), apart.open());
        let read = Vec::from_iter(joined.parts().map(|(number, part)| show(number, part)));
        assert_eq!(read, parts.map(|(number, part)| show(number, part)));
        assert_eq!(Vec::from_iter(joined.locks()), Vec::from_iter(apart.locks()));
        assert_eq!(joined.kinds(), apart.kinds());
    }
}

#[test]
fn a_lower_read_limit_keeps_any_number_of_locks() {
    let keys = Vec::from_iter((0..100_u8).map(|nth| [nth]));
    for count in [0, 28, 29, 100] {
        let reads = keys[..count].iter().map(|it| (0, BatchPart::Read(key(it))));
        let sub_batch = SubBatch::of_parts(SubBatchHeader::default(), reads, AddLocking::Held);
        let limited = sub_batch.with_read_limit(9).unwrap();
        assert_eq!((limited.open().read_bytes_max(), limited.open().locks().count()), (9, count));
        assert!(limited.open().locks().all(|lock| lock.mode == LockMode::HeldRead));
    }
}

/// Releases up to 0.2 stored the request ID's lock, and the first of them stored numbers that are 0.
#[test]
fn a_legacy_sub_batch_keeps_its_parts_and_the_locks_that_its_planner_chose() {
    let lifetime = IdLifetime::Generated { created: Timestamp(3) };
    let id = RequestIdPart { digest: [1; 16], fingerprint: [2; 8], lifetime };
    let odd_lock = Lock { target: LockTarget(9), mode: LockMode::Update };
    let bytes = [
        &[1, 16][..],
        &[1; 16],
        &[8],
        &[2; 8],
        &[0, 3, 0, 2],
        &odd_lock.target.0.to_le_bytes(),
        &[2],
        &[0; 8],
        &Lock::of_id(id).target.0.to_le_bytes(),
        &[0x83],
        &[0, 0, 1, 1, b'a', 0],
        &[0, 3, 1, 1, b'b', 1],
        &[1, 0x7f, 0, 4],
        b"paid",
        &[1, 2, 0],
        &[0, 4, 7, 3, 0, 0, 1, 1, b'h', 0, 0],
    ]
    .concat();
    let sub_batch = SubBatch::checked(bytes.clone().into()).unwrap();

    let ttl = Some(Duration::from_secs(2));
    let events = events();
    let parts = [
        (0, BatchPart::Expect(key(b"a"), ExpectRef::Absent)),
        (0, BatchPart::Write(key(b"b"), ChangeRef::Delete)),
        (1, BatchPart::Write(key(b"a"), ChangeRef::Put { value: b"paid", ttl })),
        (0, BatchPart::Event(StreamId(7), StreamPartition(3), (&events[4]).into())),
    ];
    let open = sub_batch.open();
    let read = open.parts().map(|(number, part)| show(number, part));
    assert_eq!(Vec::from_iter(read), parts.map(|(number, part)| show(number, part)));
    assert_eq!(Vec::from_iter(open.locks()), [Lock::of_id(id), odd_lock]);
    assert_eq!(open.id(), Some(id));
    assert_eq!(SubBatch::from_legacy(&bytes[..bytes.len() - 1]), None);
}

#[test]
fn a_malformed_sub_batch_fails_to_deserialize() {
    let valid = SubBatch::id_only(None);
    let arrive =
        |sub_batch: &SubBatch| postcard::from_bytes(&postcard::to_stdvec(sub_batch).unwrap());
    assert_eq!(arrive(&valid), Ok(valid.clone()));
    assert!(arrive(&SubBatch([&valid.0[..], &[0, 99]].concat().into())).is_err());
}

#[test]
fn a_legacy_write_that_refers_to_no_condition_is_malformed() {
    assert_eq!(SubBatch::checked(vec![0, 0, 0, 0, 0x7f, 1].into()), None);
}

#[test]
fn every_pair_of_parts_is_read_as_it_was_written() {
    let events = events();
    let all = every_part(&events);
    for (&first, &second) in itertools::iproduct!(&all, &all) {
        for parts in [[(255, first), (255, second)], [(0, first), (256, second)]] {
            let sub_batch = SubBatch::new(SubBatchHeader::default(), &parts);
            let read = sub_batch.open().parts().map(|(number, part)| show(number, part));
            assert_eq!(Vec::from_iter(read), parts.map(|(number, part)| show(number, part)));
        }
    }
}
