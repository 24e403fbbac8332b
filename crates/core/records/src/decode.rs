//! Decodes record batches. The events' keys and values are slices of the input, and are not copied.
//!
//! No event is returned before its record batch's checksum has been verified.

use bytes::Bytes;
use kore_model::{Event, Header, Offset, Timestamp, limits};

use crate::DecodeError::Malformed;
use crate::{DecodeError, Record, RecordBatch, varint};

/// Returns the events of any number of whole record batches, laid end to end.
pub fn decode(bytes: Bytes) -> Records {
    Records { bytes, position: DecodePosition::default() }
}

/// Returns the `count` events of one record batch whose header the caller has already read and
/// removed. Their offsets start at 0.
pub fn decode_records(count: u32, time: Timestamp, bytes: Bytes) -> Records {
    let header =
        RecordBatch { first: Offset(0), count, time, max_timestamp: time, len: bytes.len() };
    let current = Some(OpenBatch { header, records_read: 0, end: bytes.len() });
    Records { bytes, position: DecodePosition { at: 0, current } }
}

/// An iterator over decoded records. It ends after its first error.
#[derive(Clone, Debug)]
pub struct Records {
    bytes: Bytes,
    position: DecodePosition,
}

/// A record that borrows from its buffer. Unlike a [`Record`], it needs no allocation and no
/// reference counting.
#[derive(Clone, Copy, Debug)]
pub struct RecordRef<'a> {
    pub offset: Offset,
    pub time: Timestamp,
    pub created: Option<Timestamp>,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    headers: Fields<'a>,
    buffer: &'a Bytes,
}

/// How far a [`Records`] has read.
#[derive(Clone, Copy, Debug, Default)]
struct DecodePosition {
    /// The index of the next byte to read.
    at: usize,
    current: Option<OpenBatch>,
}

/// A verified record batch with at least one record left.
#[derive(Clone, Copy, Debug)]
struct OpenBatch {
    header: RecordBatch,
    records_read: u32,
    end: usize,
}

impl Iterator for Records {
    type Item = Result<Record, DecodeError>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.next_ref_from(Offset(0))?.map(Record::from))
    }
}

impl Records {
    /// Returns the next record whose offset is `first` or later.
    #[inline]
    pub fn next_ref_from(&mut self, first: Offset) -> Option<Result<RecordRef<'_>, DecodeError>> {
        let Self { bytes, position } = self;
        while position.current.is_some() || position.at < bytes.len() {
            match position.take(bytes) {
                Ok(record) if record.offset < first => {}
                Ok(record) => return Some(Ok(record)),
                Err(error) => {
                    *position = DecodePosition { at: bytes.len(), current: None };
                    return Some(Err(error));
                }
            }
        }
        None
    }
}

impl DecodePosition {
    #[inline]
    fn take<'a>(&mut self, buffer: &'a Bytes) -> Result<RecordRef<'a>, DecodeError> {
        let OpenBatch { header, records_read, end } =
            self.current.map_or_else(|| self.open_batch(buffer), Ok)?;
        let mut rest = Fields(&buffer[self.at..end]);
        let mut fields = Fields(rest.slice().flatten().ok_or(Malformed("record length"))?);
        let created = fields.created(header.time).ok_or(Malformed("record"))?;
        let [key, value] = fields.key_and_value(records_read).ok_or(Malformed("record"))?;
        fields.headers(|_, _| {}).ok_or(Malformed("record"))?;
        let offset = Offset(header.first.0 + u64::from(records_read));

        self.at = end - rest.0.len();
        self.current = Some(OpenBatch { header, records_read: records_read + 1, end });
        self.current.take_if(|current| current.records_read == header.count);
        if self.current.is_none() && self.at < end {
            return Err(Malformed("record count"));
        }
        Ok(RecordRef { offset, time: header.time, created, key, value, headers: fields, buffer })
    }

    fn open_batch(&mut self, bytes: &[u8]) -> Result<OpenBatch, DecodeError> {
        let header = RecordBatch::verify(&bytes[self.at..])?;
        let end = self.at + header.len;
        self.at += RecordBatch::HEADER_BYTES;
        Ok(OpenBatch { header, records_read: 0, end })
    }
}

impl From<RecordRef<'_>> for Record {
    fn from(
        RecordRef { offset, time, created, key, value, headers: fields, buffer }: RecordRef,
    ) -> Self {
        let to_bytes = |field: Option<&[u8]>| field.map(|slice| buffer.slice_ref(slice));
        let mut headers = Vec::new();
        let add =
            |name: &str, value| headers.push(Header { name: name.into(), value: to_bytes(value) });
        fields.headers(add).expect("the headers were checked when the record was read");
        Self {
            offset,
            time,
            event: Event { key: to_bytes(key), value: to_bytes(value), headers, created },
        }
    }
}

/// A cursor over a record's fields. Its methods return `None` for malformed bytes, and `Some(None)`
/// for an absent field.
#[derive(Clone, Copy, Debug)]
struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    fn created(&mut self, time: Timestamp) -> Option<Option<Timestamp>> {
        self.0 = self.0.strip_prefix(&[0])?; // No attributes.
        let time_delta = self.number()?;
        Some((time_delta != 0).then(|| Timestamp(time.0.wrapping_add_signed(time_delta))))
    }

    fn key_and_value(&mut self, delta: u32) -> Option<[Option<&'a [u8]>; 2]> {
        self.number().filter(|&found| found == i64::from(delta))?;
        Some([self.slice()?, self.slice()?])
    }

    /// Reads the headers, and checks that they end the record.
    fn headers(mut self, mut each: impl FnMut(&'a str, Option<&'a [u8]>)) -> Option<()> {
        let count = usize::try_from(self.number()?).ok().filter(|&n| n <= limits::EVENT_HEADERS)?;
        for _ in 0..count {
            each(str::from_utf8(self.slice()??).ok()?, self.slice()?);
        }
        self.0.is_empty().then_some(())
    }

    fn slice(&mut self) -> Option<Option<&'a [u8]>> {
        match self.number()? {
            -1 => Some(None),
            len => self.0.split_off(..usize::try_from(len).ok()?).map(Some),
        }
    }

    fn number(&mut self) -> Option<i64> {
        varint::take(&mut self.0)
    }
}
