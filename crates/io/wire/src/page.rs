//! A page of events, and the iterator that decodes it.

use bytes::Bytes;
use kore_model::{Invalid, Offset, StreamPartition};
use kore_records::{DecodeError, Record, RecordBatch, RecordRef, Records};

use crate::pb;

/// The events of one stream partition, from `first` up to but not including `next`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub partition: StreamPartition,
    pub first: Offset,
    /// The offset to continue from.
    pub next: Offset,
    /// The offset of the next event to commit, as far as the serving node knows.
    pub end: Offset,
    /// Whole Kafka record batches. They may begin before `first`.
    pub batches: Bytes,
}

/// An iterator over a page's records. It yields exactly the page's offsets, less any that
/// compaction has removed, or ends with an error.
#[derive(Clone, Debug)]
pub struct PageRecords {
    records: Records,
    expected_offset: Offset,
    next: Offset,
}

impl Page {
    pub fn is_empty(&self) -> bool {
        self.first == self.next
    }

    /// Returns the part of the page from offset `first`, which must not be before the page's own
    /// first offset.
    pub fn rest_from(&self, first: Offset) -> Self {
        let mut rest = if first < self.next { &self.batches[..] } else { &[] };
        while first > self.first
            && let Ok(batch) = RecordBatch::peek(rest)
            && batch.end() <= first
        {
            rest = rest.get(batch.len..).unwrap_or_default();
        }
        Self { first, next: self.next.max(first), batches: self.batches.slice_ref(rest), ..*self }
    }

    /// Shortens the page to its first record batch and as many more as fit in `max_bytes`.
    pub fn within(self, max_bytes: usize) -> Self {
        if self.batches.len() <= max_bytes {
            return self;
        }
        let (mut len, mut next) = (0, self.first);
        while let Ok(batch) = RecordBatch::peek(&self.batches[len..])
            && (len == 0 || len + batch.len <= max_bytes)
        {
            (len, next) = (self.batches.len().min(len + batch.len), batch.end());
        }
        Self { next: next.min(self.next), batches: self.batches.slice(..len), ..self }
    }

    /// The offset before which are the events that have replaced any that compaction removed from the
    /// page. A reader that stops earlier may have no event at all of their keys.
    pub fn replaced_before(&self) -> Offset {
        let (mut rest, mut before) = (&self.batches[..], Offset(0));
        while let Ok(batch) = RecordBatch::peek(rest) {
            before = batch.compacted.map_or(before, |it| before.max(it.clean_to));
            rest = rest.get(batch.len..).unwrap_or_default();
        }
        // A recovery may have cut those events off.
        before.min(self.end)
    }

    pub fn records(&self) -> PageRecords {
        let records = kore_records::decode(self.batches.clone());
        PageRecords { records, expected_offset: self.first, next: self.next }
    }

    /// Returns the page for a caller that set `decoded`.
    pub fn decoded(self) -> Result<pb::Page, DecodeError> {
        let records = self.records().map(|record| record.map(Into::into));
        let records = records.collect::<Result<_, _>>()?;
        Ok(pb::Page { batches: Bytes::new(), records, ..self.into() })
    }
}

impl PageRecords {
    /// Like [`Iterator::next`], but it borrows the record, which is cheaper.
    #[inline]
    pub fn next_ref(&mut self) -> Option<Result<RecordRef<'_>, DecodeError>> {
        let expected_offset =
            Some(self.expected_offset).filter(|&expected_offset| expected_offset < self.next)?;
        let record = self.records.next_ref_in(expected_offset..self.next);
        self.expected_offset = match &record {
            Some(Ok(record)) => Offset(record.offset.0 + 1),
            _ => self.next,
        };
        record
    }
}

impl Iterator for PageRecords {
    type Item = Result<Record, DecodeError>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(self.next_ref()?.map(Record::from))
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

#[cfg(test)]
mod tests {
    use kore_model::{Event, Timestamp};

    use super::*;

    #[test]
    fn a_page_is_cut_only_between_record_batches() {
        let (pair, mut batches) = ([Event::default(), Event::default()], Vec::new());
        for first in [0, 2, 4].map(Offset) {
            kore_records::encode(first, Timestamp(0), &pair, &mut batches);
        }
        let (each, [first, next]) = (batches.len() / 3, [0, 6].map(Offset));
        let page =
            Page { partition: StreamPartition(0), first, next, end: next, batches: batches.into() };
        let cut = |first, max_bytes| {
            let part = page.rest_from(Offset(first)).within(max_bytes);
            let offsets: Vec<_> = part.records().map(|record| record.unwrap().offset.0).collect();
            (offsets, part.batches.len() / each)
        };
        assert_eq!(cut(3, usize::MAX), (vec![3, 4, 5], 2));
        assert_eq!(cut(1, 2 * each + 1), (vec![1, 2, 3], 2));
        assert_eq!(cut(2, 1), (vec![2, 3], 1));
        assert_eq!(cut(6, 1), (vec![], 0));
    }
}
