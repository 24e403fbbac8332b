//! Events survive encoding, Kafka's codec agrees with ours, and hostile bytes get only errors.

use bytes::{Bytes, BytesMut};
use kafka_protocol::records as kafka;
use kore_model::{Event, Header, Offset, Timestamp};
use kore_records::{
    DecodeError, Record, RecordBatch, decode, encode, encoded_len, read_deltas, salvage_deltas,
    write_deltas,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

fn field() -> impl Strategy<Value = Option<Bytes>> {
    let len = prop_oneof![Just(0), 0..200_usize];
    proptest::option::of(len.prop_flat_map(|len| vec(any::<u8>(), len)).prop_map(Bytes::from))
}

/// Header names are few, so that they often repeat.
fn events() -> impl Strategy<Value = Vec<Event>> {
    let header = ("[aé]{0,2}", field()).prop_map(|(name, value)| Header { name, value });
    let created = proptest::option::of(any::<u64>().prop_map(Timestamp));
    let event = (field(), field(), vec(header, 0..4), created);
    vec(
        event.prop_map(|(key, value, headers, created)| Event { key, value, headers, created }),
        1..80,
    )
}

fn encoded(first: u64, time: u64, events: &[Event]) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(Offset(first), Timestamp(time), events, &mut bytes);
    bytes
}

fn decoded(bytes: impl Into<Bytes>) -> Result<Vec<Record>, DecodeError> {
    decode(bytes.into()).collect()
}

fn records(first: u64, time: u64, events: &[Event]) -> Vec<Record> {
    let record = |(offset, event)| Record { offset: Offset(offset), time: Timestamp(time), event };
    (first..).zip(events.to_vec()).map(record).collect()
}

fn fix_checksum(bytes: &mut [u8]) {
    let checksum = crc_fast::crc32_iscsi(&bytes[21..]);
    bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
}

proptest! {
    #[test]
    fn events_survive(first in 0..1_u64 << 62, time: u64, early in events(), late in events()) {
        let next = first + early.len() as u64;
        let mut bytes = encoded(first, time, &early);
        prop_assert_eq!(bytes.len(), encoded_len(Timestamp(time), &early));
        encode(Offset(next), Timestamp(7), &late, &mut bytes);
        let expected = [records(first, time, &early), records(next, 7, &late)].concat();
        prop_assert_eq!(decoded(bytes), Ok(expected));
    }

    #[test]
    fn kafka_reads_our_bytes_and_writes_the_same(
        first in 0..1_u64 << 62,
        time in 0..1_u64 << 47,
        mut events in events(),
    ) {
        // The other codec keeps headers in a map, so it cannot repeat a name.
        for event in &mut events {
            event.headers.sort_by(|a, b| a.name.cmp(&b.name));
            event.headers.dedup_by(|a, b| a.name == b.name);
            // And it would choose other times for the header.
            event.created = None;
        }
        let ours = Bytes::from(encoded(first, time, &events));
        let read = kafka::RecordBatchDecoder::decode(&mut ours.clone()).unwrap().records;
        let translated = read.iter().cloned().map(|record| {
            let headers = record.headers.into_iter();
            let headers = headers.map(|(name, value)| Header { name: name.to_string(), value });
            let event = Event { key: record.key, value: record.value, headers: headers.collect(), created: None };
            let (offset, time) = (Offset(record.offset as u64), Timestamp(record.timestamp as u64));
            Record { offset, time, event }
        });
        prop_assert_eq!(translated.collect::<Vec<_>>(), records(first, time, &events));

        let mut theirs = BytesMut::new();
        let options = kafka::RecordEncodeOptions { version: 2, compression: kafka::Compression::None };
        kafka::RecordBatchEncoder::encode(&mut theirs, &read, &options).unwrap();
        prop_assert_eq!(theirs.freeze(), ours);
    }

    #[test]
    fn a_flipped_bit_after_the_first_offset_yields_no_event(events in events(), bit: Index) {
        let mut bytes = encoded(5, 5, &events);
        let bit = 64 + bit.index(bytes.len() * 8 - 64);
        bytes[bit / 8] ^= 1 << (bit % 8);
        let results: Vec<_> = decode(bytes.into()).collect();
        prop_assert!(matches!(results[..], [Err(_)]));
    }

    #[test]
    fn a_cut_is_noticed(events in events(), cut: Index) {
        let mut bytes = encoded(5, 5, &events);
        bytes.truncate(1 + cut.index(bytes.len() - 1));
        prop_assert_eq!(decoded(bytes), Err(DecodeError::Truncated));
    }

    #[test]
    fn hostile_bytes_with_a_good_checksum_never_panic(
        events in events(),
        edits in vec((any::<Index>(), prop_oneof![Just(0xff), any::<u8>()], 1..12_usize), 1..4),
    ) {
        let mut bytes = encoded(5, 5, &events[..events.len().min(3)]);
        for (at, byte, len) in edits {
            let at = at.index(bytes.len());
            bytes[at..].iter_mut().take(len).for_each(|old| *old = byte);
        }
        fix_checksum(&mut bytes);
        prop_assert!(decode(bytes.clone().into()).count() < bytes.len());
    }
}

const SALT: u32 = 0x5a17_0a5e;

/// Consecutive record batches from offset 7.
fn encoded_run(run: &[(Vec<Event>, u64)]) -> Vec<Vec<u8>> {
    let mut first = 7;
    Vec::from_iter(run.iter().map(|(events, time)| {
        first += events.len() as u64;
        encoded(first - events.len() as u64, *time, events)
    }))
}

fn deltas_of(batches: &[Vec<u8>]) -> Vec<u8> {
    let mut deltas = Vec::new();
    write_deltas(batches.iter().map(|it| &it[..]), SALT, &mut deltas).unwrap();
    deltas
}

fn salvaged(deltas: &[u8], count: usize) -> Vec<Vec<u8>> {
    let (offsets, mut out) = (Offset(7)..Offset(7 + count as u64), Vec::new());
    let found = salvage_deltas(deltas, offsets, SALT, &mut out);
    Vec::from_iter(found.iter().map(|&(at, batch)| out[at..at + batch.len].to_vec()))
}

proptest! {
    #[test]
    fn damage_to_deltas_costs_only_the_record_batches_that_it_touches(
        run in vec((events(), any::<u64>()), 2..6),
        at: Index,
        damage in prop_oneof![vec(any::<u8>(), 1..3), vec(any::<u8>(), 1..3000), vec(Just(0), 1..3000)],
    ) {
        let batches = encoded_run(&run);
        let mut deltas = deltas_of(&batches);
        let start = at.index(deltas.len());
        let end = deltas.len().min(start + damage.len());
        deltas[start..end].copy_from_slice(&damage[..end - start]);
        let found = salvaged(&deltas, run.iter().map(|it| it.0.len()).sum());

        // Each prefix of the run has both templates too.
        let size_of = |batches: &[Vec<u8>]| deltas_of(batches).len();
        let template = size_of(&batches[..1]) - size_of(&vec![batches[0].clone(); 2]) / 2;
        let ends = (1..=batches.len()).map(|count| size_of(&batches[..count]) - template);
        let (mut from, mut found) = (template, &found[..]);
        for (batch, to) in batches.iter().zip(ends) {
            if found.first() == Some(batch) {
                found = &found[1..];
            } else {
                prop_assert!(start < to && from < end);
            }
            from = to;
        }
        prop_assert!(found.is_empty());
    }

    #[test]
    fn deltas_give_back_the_very_bytes_and_damaged_ones_no_other_event(
        run in vec((events(), any::<u64>()), 1..4),
        (at, flipped) in (any::<Index>(), 1..=u8::MAX),
    ) {
        let batches = encoded_run(&run);
        let (mut deltas, mut read) = (deltas_of(&batches), Vec::new());
        read_deltas(&deltas, Offset(7), &mut read).unwrap();
        prop_assert_eq!(&read, &batches.concat());

        *at.get_mut(&mut deltas) ^= flipped;
        let mut damaged = Vec::new();
        if read_deltas(&deltas, Offset(7), &mut damaged).is_some() && damaged != read {
            prop_assert!(decoded(damaged).is_err());
        }
    }
}

#[test]
fn a_huge_count_is_an_error_and_not_an_allocation() {
    let mut bytes = encoded(0, 0, &[Event::default()]);
    bytes[23..27].copy_from_slice(&(i32::MAX - 1).to_be_bytes());
    bytes[57..61].copy_from_slice(&i32::MAX.to_be_bytes());
    fix_checksum(&mut bytes);
    assert_eq!(decoded(bytes), Err(DecodeError::Malformed("record length")));
}

#[test]
fn decoding_copies_no_value() {
    let bytes = Bytes::from(encoded(0, 0, &[Event::new("merchant", "paid")]));
    let value = decoded(bytes.clone()).unwrap().remove(0).event.value.unwrap();
    assert!(bytes.as_ptr_range().contains(&value.as_ptr()));
}

#[test]
fn a_header_tells_what_follows() {
    let bytes = encoded(
        10,
        99,
        &[Event { created: Some(Timestamp(120)), ..Event::default() }, Event::default()],
    );
    let (time, max_timestamp) = (Timestamp(99), Timestamp(120));
    let expected = RecordBatch {
        is_packed: false,
        first: Offset(10),
        span: 2,
        count: 2,
        time,
        max_timestamp,
        len: bytes.len(),
        compacted: None,
    };
    assert_eq!(RecordBatch::peek(&bytes[..RecordBatch::HEADER_BYTES]), Ok(expected));
}

#[test]
fn no_events_are_no_bytes() {
    assert_eq!((encoded(3, 3, &[]), encoded_len(Timestamp(3), &[])), (Vec::new(), 0));
    assert_eq!(decoded(Vec::new()), Ok(Vec::new()));
}
