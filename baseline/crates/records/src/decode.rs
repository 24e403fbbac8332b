//! Bytes into events, whose keys and values are slices of those bytes.
//!
//! No event is given out before its record batch's checksum has passed.

use bytes::{Buf, Bytes};
use kore_model::{Event, Header, Offset, limits};

use crate::DecodeError::Malformed;
use crate::{DecodeError, Record, RecordBatch, varint};

/// The events in any number of whole record batches, laid end to end.
pub fn decode(bytes: Bytes) -> Records {
    Records { rest: bytes, current: None }
}

/// Ends after its first error.
#[derive(Clone, Debug)]
pub struct Records {
    rest: Bytes,
    current: Option<Current>,
}

/// A verified record batch with at least one record left.
#[derive(Clone, Debug)]
struct Current {
    header: RecordBatch,
    taken: u32,
    records: Bytes,
}

impl Iterator for Records {
    type Item = Result<Record, DecodeError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.current.is_none() && self.rest.is_empty() {
            return None;
        }
        Some(self.take_record().inspect_err(|_| self.rest.clear()))
    }
}

impl Records {
    fn take_record(&mut self) -> Result<Record, DecodeError> {
        let mut current = self.current.take().map_or_else(|| self.take_record_batch(), Ok)?;
        let record = current.take_record()?;
        if current.taken < current.header.count {
            self.current = Some(current);
        } else if !current.records.is_empty() {
            return Err(Malformed("record count"));
        }
        Ok(record)
    }

    fn take_record_batch(&mut self) -> Result<Current, DecodeError> {
        let header = RecordBatch::verify(&self.rest)?;
        let mut records = self.rest.split_to(header.len);
        records.advance(RecordBatch::HEADER_BYTES);
        Ok(Current { header, taken: 0, records })
    }
}

impl Current {
    fn take_record(&mut self) -> Result<Record, DecodeError> {
        let mut outer = Fields { owner: &self.records, rest: &self.records };
        let body = outer.slice().flatten().ok_or(Malformed("record length"))?;
        let mut fields = Fields { owner: &self.records, rest: body };
        let event = fields.event(self.taken).ok_or(Malformed("record"))?;
        let offset = Offset(self.header.first.0 + u64::from(self.taken));

        let used = self.records.len() - outer.rest.len();
        self.records.advance(used);
        self.taken += 1;
        Ok(Record { offset, time: self.header.time, event })
    }
}

/// A cursor whose methods give `None` for malformed bytes, and `Some(None)` for an absent field.
struct Fields<'a> {
    owner: &'a Bytes,
    rest: &'a [u8],
}

impl<'a> Fields<'a> {
    fn event(&mut self, delta: u32) -> Option<Event> {
        self.rest = self.rest.strip_prefix(&[0, 0])?; // No attributes, and the header's time.
        self.number().filter(|&found| found == i64::from(delta))?;
        let (key, value) = (self.bytes()?, self.bytes()?);
        let count = usize::try_from(self.number()?).ok().filter(|&n| n <= limits::EVENT_HEADERS)?;
        let headers = (0..count).map(|_| self.header()).collect::<Option<_>>()?;
        self.rest.is_empty().then_some(Event { key, value, headers })
    }

    fn header(&mut self) -> Option<Header> {
        let name = str::from_utf8(self.slice()??).ok()?.to_owned();
        Some(Header { name, value: self.bytes()? })
    }

    fn bytes(&mut self) -> Option<Option<Bytes>> {
        Some(self.slice()?.map(|slice| self.owner.slice_ref(slice)))
    }

    fn slice(&mut self) -> Option<Option<&'a [u8]>> {
        match self.number()? {
            -1 => Some(None),
            len => self.rest.split_off(..usize::try_from(len).ok()?).map(Some),
        }
    }

    fn number(&mut self) -> Option<i64> {
        varint::take(&mut self.rest)
    }
}
