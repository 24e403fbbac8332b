//! Events survive encoding, Kafka's codec agrees with ours, and hostile bytes get only errors.

use bytes::{Bytes, BytesMut};
use kafka_protocol::records as kafka;
use kore_model::{Event, Header, Offset, Timestamp};
use kore_records::{DecodeError, Record, RecordBatch, decode, encode, encoded_len};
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
    let event = (field(), field(), vec(header, 0..4));
    vec(event.prop_map(|(key, value, headers)| Event { key, value, headers }), 1..80)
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

fn reseal(bytes: &mut [u8]) {
    let checksum = crc32c::crc32c(&bytes[21..]);
    bytes[17..21].copy_from_slice(&checksum.to_be_bytes());
}

proptest! {
    #[test]
    fn events_survive(first in 0..1_u64 << 62, time: u64, early in events(), late in events()) {
        let next = first + early.len() as u64;
        let mut bytes = encoded(first, time, &early);
        prop_assert_eq!(bytes.len(), encoded_len(&early));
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
        }
        let ours = Bytes::from(encoded(first, time, &events));
        let read = kafka::RecordBatchDecoder::decode(&mut ours.clone()).unwrap().records;
        let translated = read.iter().cloned().map(|record| {
            let headers = record.headers.into_iter();
            let headers = headers.map(|(name, value)| Header { name: name.to_string(), value });
            let event = Event { key: record.key, value: record.value, headers: headers.collect() };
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
        reseal(&mut bytes);
        prop_assert!(decode(bytes.clone().into()).count() < bytes.len());
    }
}

#[test]
fn a_huge_count_is_an_error_and_not_an_allocation() {
    let mut bytes = encoded(0, 0, &[Event::default()]);
    bytes[23..27].copy_from_slice(&(i32::MAX - 1).to_be_bytes());
    bytes[57..61].copy_from_slice(&i32::MAX.to_be_bytes());
    reseal(&mut bytes);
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
    let bytes = encoded(10, 99, &[Event::default(), Event::default()]);
    let expected =
        RecordBatch { first: Offset(10), count: 2, time: Timestamp(99), len: bytes.len() };
    assert_eq!(RecordBatch::peek(&bytes[..RecordBatch::HEADER_BYTES]), Ok(expected));
}

#[test]
fn no_events_are_no_bytes() {
    assert_eq!((encoded(3, 3, &[]), encoded_len(&[])), (Vec::new(), 0));
    assert_eq!(decoded(Vec::new()), Ok(Vec::new()));
}
