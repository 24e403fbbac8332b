//! Gathers a committed batch's results from its Raft groups, and puts them in the batch's order.
//!
//! Every replica stores the outcome under the request ID, so that is encoded straight from here. Only a
//! leader builds a [`Receipt`], unless a participant has the ID.

use kore_model::{EventOffset, Receipt, Row, WriteResult};

use crate::PartResults;
use crate::codec::varint;
use crate::results::PartResult;

/// Larger buffers than these are freed after their command.
const RESULTS_MAX: usize = 64;
/// The packed result of a write or an event has a kind and two numbers at most.
const RESULT_BYTES_MAX: usize = 1 + 2 * varint::BYTES_MAX;

/// The results so far, each with its number among those of its kind. It is empty between commands,
/// and keeps its buffers.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReceiptParts {
    reads: Vec<(u32, Option<Row>)>,
    writes: Vec<(u32, WriteResult)>,
    events: Vec<(u32, EventOffset)>,
    packed: Vec<u8>,
}

impl ReceiptParts {
    #[inline(always)]
    pub fn add_write(&mut self, number: u32, written: WriteResult) {
        self.writes.push((number, written));
    }

    #[inline(always)]
    pub fn add_event(&mut self, number: u32, offset: EventOffset) {
        self.events.push((number, offset));
    }

    #[inline(always)]
    pub fn add(&mut self, results: &PartResults) {
        if !results.is_empty() {
            self.add_some(results);
        }
    }

    #[inline(never)]
    fn add_some(&mut self, results: &PartResults) {
        results.plain_writes().for_each(|(number, written)| self.add_write(number, written));
        for &(number, ref result) in results.others() {
            match result {
                PartResult::Read(row) => self.reads.push((number, row.as_deref().cloned())),
                PartResult::Write(written) => self.add_write(number, *written),
                PartResult::Event(offset) => self.add_event(number, *offset),
            }
        }
    }

    /// Call this once it has each of the batch's results.
    #[inline(always)]
    pub fn sort(&mut self) {
        sort(&mut self.reads);
        sort(&mut self.writes);
        sort(&mut self.events);
    }

    pub fn receipt(&self) -> Receipt {
        Receipt {
            reads: if self.reads.is_empty() { Vec::new() } else { values(&self.reads) },
            writes: values(&self.writes),
            events: values(&self.events),
        }
    }

    /// What postcard would make of the [`kore_model::FinalOutcome`] with that receipt.
    #[inline]
    pub fn pack(&mut self) -> &[u8] {
        // Two zeros stand for a commit with no reads. After any other start, `clear` frees the buffer.
        let mut at = if self.reads.is_empty() { 2 } else { self.pack_reads() };
        let results = self.writes.len().wrapping_add(self.events.len());
        let room = results.wrapping_add(2).wrapping_mul(RESULT_BYTES_MAX).wrapping_add(at);
        if self.packed.len() < room {
            self.make_room(room);
        }
        let out = &mut self.packed[..];
        at += varint::put(self.writes.len() as u64, room_at(out, at));
        for (_, written) in &self.writes {
            at += match (written, room_at::<RESULT_BYTES_MAX>(out, at)) {
                (WriteResult::Version(version), [kind, rest @ ..]) => {
                    *kind = 0;
                    1 + varint::put(version.0, room_at(rest, 0))
                }
                (WriteResult::Added, [kind, ..]) => {
                    *kind = 2;
                    1
                }
                (WriteResult::Counter { .. }, room) => pack_counter(written, room),
            };
        }
        at += varint::put(self.events.len() as u64, room_at(out, at));
        for (_, EventOffset { partition, offset }) in &self.events {
            at += varint::put(partition.0.into(), room_at(out, at));
            at += varint::put(offset.0, room_at(out, at));
        }
        &out[..at]
    }

    /// Begins the packed outcome, and returns its length so far.
    #[cold]
    fn pack_reads(&mut self) -> usize {
        self.packed.clear();
        crate::encode(&(0u8, values(&self.reads)), &mut self.packed);
        self.packed.len()
    }

    #[cold]
    fn make_room(&mut self, bytes: usize) {
        self.packed.resize(bytes, 0);
    }

    /// Takes all that it has, for a batch whose receipt is not complete yet.
    pub fn take(&mut self) -> PartResults {
        let mut results = PartResults::default();
        self.writes.iter().for_each(|&(number, written)| results.push_write(number, written));
        for (number, row) in self.reads.drain(..) {
            results.push(number, PartResult::Read(row.map(Box::new)));
        }
        self.events.iter().for_each(|&(number, it)| results.push(number, PartResult::Event(it)));
        self.clear();
        results
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        let is_large = self.writes.len().max(self.events.len()) > RESULTS_MAX;
        if is_large || self.reads.capacity() > 0 {
            self.free();
        }
        self.writes.clear();
        self.events.clear();
    }

    #[cold]
    fn free(&mut self) {
        *self = Self::default();
    }
}

#[inline(always)]
fn room_at<const BYTES: usize>(out: &mut [u8], at: usize) -> &mut [u8; BYTES] {
    out[at..].first_chunk_mut().expect("there is room")
}

#[cold]
fn pack_counter(written: &WriteResult, room: &mut [u8; RESULT_BYTES_MAX]) -> usize {
    postcard::to_slice(written, room).expect("there is room").len()
}

#[inline(always)]
fn sort<T>(results: &mut [(u32, T)]) {
    match results {
        [] | [_] => {}
        [first, second] if first.0 > second.0 => std::mem::swap(first, second),
        [_, _] => {}
        _ => results.sort_unstable_by_key(|(number, _)| *number),
    }
}

#[inline(always)]
fn values<T: Clone>(results: &[(u32, T)]) -> Vec<T> {
    let mut values = Vec::with_capacity(results.len());
    for (_, value) in results {
        values.push(value.clone());
    }
    values
}

#[cfg(test)]
mod tests {
    use kore_model::{FinalOutcome, Offset, StreamPartition, Version};
    use proptest::prelude::*;

    use super::*;

    fn any_result() -> impl Strategy<Value = PartResult> {
        let any_size = (any::<u64>(), 0..64_u32).prop_map(|(bits, shift)| bits >> shift);
        let number = prop_oneof![0..6u64, any_size];
        (0..8, number).prop_map(|(kind, number)| {
            let (version, partition) = (Version(number), StreamPartition(number as u32));
            let row = Row { value: "paid".into(), version, expires: None };
            match kind {
                0 => PartResult::Read((number % 2 == 0).then(|| row.into())),
                1 => PartResult::Event(EventOffset { partition, offset: Offset(number) }),
                2 => PartResult::Write(WriteResult::Counter { version, value: number as i64 }),
                3 => PartResult::Write(WriteResult::Added),
                _ => PartResult::Write(WriteResult::Version(version)),
            }
        })
    }

    proptest! {
        #[test]
        fn results_from_any_groups_make_the_batchs_receipt_and_its_stored_form(
            all in prop::collection::vec((any_result(), 0..3usize), 0..14),
        ) {
            let (mut receipt, mut groups) = (Receipt::default(), <[PartResults; 3]>::default());
            for (result, group) in all {
                let Receipt { reads, writes, events } = &mut receipt;
                let before = [reads.len(), writes.len(), events.len()];
                let number = match result.clone() {
                    PartResult::Read(row) => (reads.push(row.map(|it| *it)), before[0]).1,
                    PartResult::Write(written) => (writes.push(written), before[1]).1,
                    PartResult::Event(offset) => (events.push(offset), before[2]).1,
                };
                groups[group].push(number as u32, result);
            }
            let mut parts = ReceiptParts::default();
            for results in &groups {
                let sent = postcard::from_bytes(&postcard::to_stdvec(results).unwrap()).unwrap();
                prop_assert_eq!(results, &sent);
                parts.add(&sent);
            }
            let so_far = parts.take();
            parts.add(&so_far);
            parts.sort();
            prop_assert_eq!(&parts.receipt(), &receipt);
            prop_assert_eq!(parts.pack(), postcard::to_stdvec(&FinalOutcome::Ok(receipt)).unwrap());
        }
    }
}
