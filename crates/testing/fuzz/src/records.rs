//! Any bytes as record batches: as they are, and with the length and checksum put right.

use bytes::Bytes;
use kore_model::{Bundle, Compression, Event, Header, Offset, TierObject, Timestamp};
use kore_records::{RecordBatch, decode, encode, encoded_len};
use kore_tier::ChunkIndex;
use xxhash_rust::xxh3::xxh3_64;

pub fn run(bytes: &[u8]) {
    read(bytes.to_vec());
    read_as_tier_index(bytes);
    read_as_bundle(bytes);
    sealed(bytes).into_iter().for_each(read);
}

/// With the length and checksum put right, if there is room for them.
pub fn sealed(bytes: &[u8]) -> Option<Vec<u8>> {
    let mut sealed = (bytes.len() >= RecordBatch::HEADER_BYTES).then(|| bytes.to_vec())?;
    sealed[8..12].copy_from_slice(&(bytes.len() as u32 - 12).to_be_bytes());
    sealed[17..21].copy_from_slice(&crc_fast::crc32_iscsi(&bytes[21..]).to_be_bytes());
    Some(sealed)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let headers = [None, Some(Bytes::from("v"))].map(|value| Header { name: "é".into(), value });
    let events = [
        Event::default(),
        Event { created: Some(Timestamp(0)), ..Event::new("key", vec![7; 200]) },
        Event { headers: headers.into(), ..Event::new("", "") },
    ];
    let first_few = |count| {
        let mut bytes = Vec::new();
        encode(Offset(0), Timestamp(1), &events[..count], &mut bytes);
        bytes
    };
    (1..=events.len()).map(first_few).chain([first_few(1).repeat(2)]).collect()
}

/// Whatever decodes must come through a round trip unchanged.
fn read(bytes: Vec<u8>) {
    for record in decode(bytes.into()).flatten() {
        let (events, mut again) = ([record.event], Vec::new());
        encode(Offset(0), record.time, &events, &mut again);
        assert_eq!(again.len(), encoded_len(record.time, &events));
        assert!(decode(again.into()).map(|it| it.map(|it| it.event)).eq(events.map(Ok)));
    }
}

/// The first two bytes choose the codec and the count.
fn read_as_bundle(bytes: &[u8]) -> Option<()> {
    let (&[codec, count], records) = bytes.split_first_chunk()?;
    let (count, compression) = (count.into(), Compression::from_id(u16::from(codec % 5))?);
    let (base_timestamp, max_timestamp, records) =
        (Timestamp(1), Timestamp(1), records.to_vec().into());
    let bundle = Bundle { count, base_timestamp, max_timestamp, compression, records };
    kore_compression::events_of(&bundle).map(|events| assert_eq!(events.len(), count as usize))
}

/// The checksum is put right, as if the partition's log had listed the object.
fn read_as_tier_index(bytes: &[u8]) {
    let object = TierObject { checksum: xxh3_64(bytes), ..TierObject::default() };
    ChunkIndex::decode(&object, bytes).expect("it has its checksum").chunks_from(Offset(1));
}
