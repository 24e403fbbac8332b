//! Decodes record batches. The events' keys and values are slices of the input, and are not copied.
//!
//! No event is returned before its record batch's checksum has been verified.

use std::ops::Range;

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
    let (next, end_offset, end) = (Offset(0), Offset(count.into()), bytes.len());
    let batch = OpenBatch { first: next, next, end_offset, time, records_left: count, end };
    let current = Some(batch).filter(|_| count > 0);
    Records { bytes, position: DecodePosition { current, ..Default::default() } }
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
#[derive(Clone, Debug, Default)]
struct DecodePosition {
    /// The index of the next byte to read.
    at: usize,
    current: Option<OpenBatch>,
    /// The offsets that the record batches opened so far cover without a break, up to the last.
    covered: Range<Offset>,
}

/// A verified record batch with at least one record left.
#[derive(Clone, Copy, Debug)]
struct OpenBatch {
    first: Offset,
    /// The least offset that its next record may have.
    next: Offset,
    end_offset: Offset,
    time: Timestamp,
    records_left: u32,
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
        self.position.next_from(&self.bytes, first)
    }

    /// Returns the first record among `offsets`. It is an error if an earlier one of those offsets is
    /// not covered by a record batch, so an event that is missing is never taken for one that was
    /// compacted away.
    #[inline]
    pub fn next_ref_in(
        &mut self,
        offsets: Range<Offset>,
    ) -> Option<Result<RecordRef<'_>, DecodeError>> {
        let next = self.position.next_from(&self.bytes, offsets.start);
        let covered = &self.position.covered;
        match next {
            Some(Err(error)) => Some(Err(error)),
            Some(Ok(_)) if covered.start > offsets.start => Some(Err(Malformed("offset"))),
            Some(Ok(record)) => (record.offset < offsets.end).then_some(Ok(record)),
            None if covered.start <= offsets.start && offsets.end <= covered.end => None,
            None => Some(Err(DecodeError::Truncated)),
        }
    }
}

impl DecodePosition {
    #[inline]
    fn next_from<'a>(
        &mut self,
        bytes: &'a Bytes,
        first: Offset,
    ) -> Option<Result<RecordRef<'a>, DecodeError>> {
        let error = loop {
            let step = match self.current {
                Some(batch) => self.take(batch, bytes).map(Some),
                None if self.at < bytes.len() => self.open_batch(bytes).map(|()| None),
                None => return None,
            };
            match step {
                Ok(Some(record)) if record.offset >= first => return Some(Ok(record)),
                Ok(_) => {}
                Err(error) => break error,
            }
        };
        (self.at, self.current) = (bytes.len(), None);
        Some(Err(error))
    }

    #[inline]
    fn take<'a>(
        &mut self,
        batch: OpenBatch,
        buffer: &'a Bytes,
    ) -> Result<RecordRef<'a>, DecodeError> {
        let OpenBatch { time, end, records_left, .. } = batch;
        let mut rest = Fields(&buffer[self.at..end]);
        let mut fields = Fields(rest.slice().flatten().ok_or(Malformed("record length"))?);
        let created = fields.created(time).ok_or(Malformed("record"))?;
        let offset = fields.offset(&batch).ok_or(Malformed("record"))?;
        let (key, value) = fields.slice().zip(fields.slice()).ok_or(Malformed("record"))?;
        fields.headers(|_, _| {}).ok_or(Malformed("record"))?;

        self.at = end - rest.0.len();
        let next = Offset(offset.0 + 1);
        self.proceed(OpenBatch { next, records_left: records_left - 1, ..batch })?;
        Ok(RecordRef { offset, time, created, key, value, headers: fields, buffer })
    }

    fn open_batch(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        let header @ RecordBatch { first, time, count, .. } =
            RecordBatch::verify(&bytes[self.at..])?;
        let (end, end_offset) = (self.at + header.len, header.end());
        let follows = first == self.covered.end;
        self.covered = if follows { self.covered.start } else { first }..end_offset;
        self.at += RecordBatch::HEADER_BYTES;
        self.proceed(OpenBatch { first, next: first, end_offset, time, records_left: count, end })
    }

    /// Keeps the record batch open while it has records left. Its bytes must end with the last.
    #[inline]
    fn proceed(&mut self, batch: OpenBatch) -> Result<(), DecodeError> {
        self.current = (batch.records_left > 0).then_some(batch);
        if self.current.is_none() && self.at < batch.end {
            return Err(Malformed("record count"));
        }
        Ok(())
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

    /// Offsets rise, and leave room for the records that follow. So they are consecutive, unless the
    /// record batch has fewer records than offsets.
    fn offset(&mut self, batch: &OpenBatch) -> Option<Offset> {
        let offset = batch.first.0 + u64::from(u32::try_from(self.number()?).ok()?);
        let last = batch.end_offset.0.checked_sub(batch.records_left.into())?;
        (batch.next.0..=last).contains(&offset).then_some(Offset(offset))
    }

    /// Reads the headers, and checks that they end the record.
    fn headers(mut self, mut each: impl FnMut(&'a str, Option<&'a [u8]>)) -> Option<()> {
        let most = limits::EVENT_HEADERS + limits::DEAD_LETTER_HEADERS;
        let count = usize::try_from(self.number()?).ok().filter(|&n| n <= most)?;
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
