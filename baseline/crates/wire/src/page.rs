//! A page of events, and the one way to read them out of it.

use bytes::Bytes;
use kore_model::{Invalid, Offset, StreamPartition};
use kore_records::{DecodeError, Record, Records};

use crate::pb;

/// The events of one stream partition from `first` up to `next`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub partition: StreamPartition,
    pub first: Offset,
    /// Where to continue.
    pub next: Offset,
    /// The offset of the next event to commit, as far as the serving node knows.
    pub end: Offset,
    /// Whole Kafka record batches. They may begin before `first`.
    pub batches: Bytes,
}

/// Yields exactly the offsets that its page claims, or ends with an error.
#[derive(Clone, Debug)]
pub struct PageRecords {
    records: Records,
    due: Offset,
    next: Offset,
}

impl Page {
    pub fn is_empty(&self) -> bool {
        self.first == self.next
    }

    pub fn records(&self) -> PageRecords {
        let records = kore_records::decode(self.batches.clone());
        PageRecords { records, due: self.first, next: self.next }
    }

    /// The form for a caller that asked for `decoded`.
    pub fn decoded(self) -> Result<pb::Page, DecodeError> {
        let records = self.records().map(|record| record.map(Into::into));
        let records = records.collect::<Result<_, _>>()?;
        Ok(pb::Page { batches: Bytes::new(), records, ..self.into() })
    }
}

impl Iterator for PageRecords {
    type Item = Result<Record, DecodeError>;

    fn next(&mut self) -> Option<Self::Item> {
        let due = Some(self.due).filter(|&due| due < self.next)?;
        let found = self.records.find(|record| !record.as_ref().is_ok_and(|r| r.offset < due));
        let record = match found {
            Some(Ok(record)) if record.offset > due => Err(DecodeError::Malformed("offset")),
            Some(record) => record,
            None => Err(DecodeError::Truncated),
        };
        self.due = if record.is_ok() { Offset(due.0 + 1) } else { self.next };
        Some(record)
    }
}

impl From<Record> for pb::Record {
    fn from(Record { offset, time, event }: Record) -> Self {
        Self { offset: offset.0, time_ms: time.0, event: Some(event.into()) }
    }
}

impl From<Page> for pb::Page {
    fn from(page: Page) -> Self {
        Self {
            partition: page.partition.0,
            first_offset: page.first.0,
            next_offset: page.next.0,
            end_offset: page.end.0,
            batches: page.batches,
            records: Vec::new(),
        }
    }
}

impl TryFrom<pb::Page> for Page {
    type Error = Invalid;

    fn try_from(page: pb::Page) -> Result<Self, Invalid> {
        if page.next_offset < page.first_offset {
            return Err(Invalid::Malformed("a page ends before it begins".into()));
        }
        Ok(Self {
            partition: StreamPartition(page.partition),
            first: Offset(page.first_offset),
            next: Offset(page.next_offset),
            end: Offset(page.end_offset),
            batches: page.batches,
        })
    }
}
