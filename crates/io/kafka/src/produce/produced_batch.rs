//! A record batch as a producer sends it. The layout is drawn in `records/src/header.rs`.

use bytes::{Buf, Bytes};
use kafka_protocol::ResponseError as Code;
use kore_compression::DecompressError;
use kore_model::{Bundle, Compression, Event, Timestamp, limits};
use kore_records::RecordBatch;

use super::sequence::ProducerSequence;
use crate::error::KafkaError;

/// The version of the record format, which Kafka calls the magic byte.
const FORMAT: u8 = 2;
const FORMAT_AT: usize = 16;
const LENGTH_ENDS: usize = 12;
const CHECKSUM_ENDS: usize = 21;
const COMPRESSION_BITS: u16 = 0b111;
const TRANSACTIONAL_BIT: u16 = 0b1_0000;
const CONTROL_BIT: u16 = 0b10_0000;
/// The limit on the uncompressed records: the largest Kore batch, and room for the records'
/// framing.
const UNPACKED_BYTES_MAX: usize = limits::BATCH_BYTES + (1 << 20);
/// The memory overhead of each event, and of each header, on its way to the log.
const EVENT_BYTES: usize = 256;
const HEADER_BYTES: usize = 128;
/// Fewer bytes of records make no bundle. They compress better in a segment, together with others.
const BUNDLE_BYTES_MIN: usize = 8 << 10;

/// The records of a [`ProducedBatch`].
pub struct UnpackedBatch {
    pub events: Vec<Event>,
    /// An estimate of the memory that they take on their way to the log.
    pub memory_bytes: usize,
    plain: Bytes,
}

/// A record batch whose header and checksum have been verified. Its records are still compressed.
#[derive(Debug)]
pub struct ProducedBatch {
    /// This is `None` unless the producer is idempotent.
    pub(super) sequence: Option<ProducerSequence>,
    pub(super) is_transactional: bool,
    count: u32,
    time: Timestamp,
    compression: Compression,
    records: Bytes,
}

/// A record batch's header, which may be wrong in any way.
pub(super) struct ClaimedHeader {
    rest: u32,
    /// It says nothing of the records, but tells some clients apart.
    pub leader_epoch: i32,
    checksum: u32,
    attributes: u16,
    last_delta: u32,
    time: Timestamp,
    /// Its producer is negative unless that is idempotent.
    pub sequence: ProducerSequence,
}

impl ClaimedHeader {
    pub fn read(bytes: &[u8]) -> Result<Self, KafkaError> {
        if bytes.get(FORMAT_AT).is_some_and(|&format| format != FORMAT) {
            return Err(invalid("only version 2 of the record format is known"));
        }
        let mut header =
            bytes.get(..RecordBatch::HEADER_BYTES).ok_or(invalid("it is cut short"))?;
        let (_first, rest) = (header.get_i64(), header.get_u32());
        let (leader_epoch, _format, checksum) =
            (header.get_i32(), header.get_u8(), header.get_u32());
        let (attributes, last_delta) = (header.get_u16(), header.get_u32());
        let (time, _latest_time) = (Timestamp(header.get_u64()), header.get_i64());
        let (producer, epoch, first) = (header.get_i64(), header.get_i16(), header.get_u32());
        let sequence = ProducerSequence { producer, epoch, first, count: header.get_u32() };
        Ok(Self { rest, leader_epoch, checksum, attributes, last_delta, time, sequence })
    }

    pub fn is_transactional(&self) -> bool {
        self.attributes & TRANSACTIONAL_BIT != 0
    }
}

impl ProducedBatch {
    /// Verifies the header and the checksum. `bytes` must be exactly one record batch.
    pub fn check(bytes: Bytes) -> Result<Self, KafkaError> {
        let header = ClaimedHeader::read(&bytes)?;
        let ClaimedHeader { rest, checksum, attributes, last_delta, time, sequence, .. } = header;
        let ProducerSequence { producer, epoch, first, count } = sequence;
        if rest as usize + LENGTH_ENDS != bytes.len() {
            return Err(invalid("a partition takes one whole record batch at a time"));
        } else if checksum != crc_fast::crc32_iscsi(&bytes[CHECKSUM_ENDS..]) {
            return Err(KafkaError::new(Code::CorruptMessage, "the checksum does not match"));
        } else if attributes & CONTROL_BIT != 0 {
            return Err(invalid("a client may not send a control batch"));
        } else if count.checked_sub(1) != Some(last_delta) {
            return Err(invalid("its count of records is wrong"));
        } else if producer >= 0 && (epoch < 0 || (first as i32) < 0) {
            return Err(invalid("it has a producer, but no epoch or sequence"));
        }
        limits::at_most(
            "a record batch's number of records",
            count as usize,
            limits::SINGLE_PARTITION_EVENTS,
        )?;
        Ok(Self {
            sequence: (producer >= 0).then_some(sequence),
            is_transactional: header.is_transactional(),
            count,
            time,
            compression: Compression::from_id(attributes & COMPRESSION_BITS)
                .ok_or(Code::UnsupportedCompressionType)?,
            records: bytes.slice(RecordBatch::HEADER_BYTES..),
        })
    }

    /// An upper bound on the memory that [`Self::unpack`] will report.
    pub(super) fn memory_bytes_max(&self) -> usize {
        let is_plain =
            self.compression == Compression::None && self.records.len() < UNPACKED_BYTES_MAX;
        let bytes = if is_plain { self.records.len() } else { UNPACKED_BYTES_MAX };
        memory_bytes(bytes, self.count as usize, limits::BATCH_HEADERS.min(bytes / 2))
    }

    pub fn unpack(&self) -> Result<UnpackedBatch, KafkaError> {
        let plain = kore_compression::decompress(
            self.compression,
            self.records.clone(),
            UNPACKED_BYTES_MAX,
        );
        let plain = plain.map_err(|why| match why {
            DecompressError::TooLarge(_) => KafkaError::new(Code::MessageTooLarge, why),
            DecompressError::Malformed(_) => invalid(why),
        })?;
        let (mut events, mut headers) = (Vec::new(), 0);
        for record in kore_records::decode_records(self.count, self.time, plain.clone()) {
            let mut event = record.map_err(invalid)?.event;
            // In Kafka, a timestamp of -1 means that there is none.
            event.created = event.created.or(Some(self.time)).filter(|time| time.0 as i64 >= 0);
            headers += event.headers.len();
            limits::at_most("a record batch's number of headers", headers, limits::BATCH_HEADERS)?;
            events.push(event);
        }
        let memory_bytes = memory_bytes(plain.len(), self.count as usize, headers);
        Ok(UnpackedBatch { events, memory_bytes, plain })
    }

    /// Its records as a bundle, if they suit one. Compressed ones stay as they came, and others are
    /// compressed here if `compresses` is set: once, and not by each replica.
    pub(super) fn bundle(&self, unpacked: &UnpackedBatch, compresses: bool) -> Option<Bundle> {
        let UnpackedBatch { events, plain, .. } = unpacked;
        if !(BUNDLE_BYTES_MIN..=limits::BATCH_BYTES).contains(&plain.len()) {
            return None;
        }
        // What is over a limit is refused on the usual path. So is a missing timestamp filled in.
        let checked = |it: &Event| limits::check_event(it).ok().and(it.created);
        let max_timestamp =
            events.iter().try_fold(Timestamp(0), |max, it| Some(max.max(checked(it)?)))?;
        let smaller = match self.compression {
            _ if !compresses => None,
            Compression::None => {
                kore_compression::shrink(plain).map(|it| (Compression::Zstd, it.into()))
            }
            codec => (self.records.len() < plain.len()).then(|| (codec, self.records.clone())),
        };
        let (compression, records) = smaller.unwrap_or_else(|| (Compression::None, plain.clone()));
        Some(Bundle {
            count: self.count,
            base_timestamp: self.time,
            max_timestamp,
            compression,
            records,
        })
    }
}

/// Estimates the memory of unpacked events. Their bytes are held twice: as they arrived, and as
/// they will be logged.
fn memory_bytes(bytes: usize, events: usize, headers: usize) -> usize {
    2 * bytes + events * EVENT_BYTES + headers * HEADER_BYTES
}

fn invalid(why: impl ToString) -> KafkaError {
    KafkaError::new(Code::InvalidRecord, why)
}

#[cfg(test)]
mod tests {
    use kore_model::Offset;

    use super::*;

    #[test]
    fn a_bundle_is_indexed_by_the_greatest_timestamp_of_its_events() {
        let event = |at| Event {
            created: Some(Timestamp(at)),
            ..Event::new("key", vec![7; BUNDLE_BYTES_MIN])
        };
        let mut bytes = Vec::new();
        kore_records::encode(Offset(0), Timestamp(10), &[20, 40, 30].map(event), &mut bytes);
        let produced = ProducedBatch::check(bytes.into()).unwrap();
        let bundle = produced.bundle(&produced.unpack().unwrap(), true).unwrap();
        assert_eq!(bundle.max_timestamp, Timestamp(40));
    }
}
