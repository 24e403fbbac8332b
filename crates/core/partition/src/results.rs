//! The results of a batch's parts, which are gathered from its Raft groups into a receipt.

use kore_model::{EventOffset, Receipt, Row, WriteResult};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The results of some of a batch's parts, each with its number among the parts of its kind.
#[derive(Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartResults(pub(crate) SmallVec<[(u32, PartResult); 2]>);

/// The result of one read, write or event.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum PartResult {
    Read(Option<Box<Row>>),
    Write(WriteResult),
    Event(EventOffset),
}

impl Clone for PartResults {
    /// The derived code takes several times as long for the usual one result.
    #[inline]
    fn clone(&self) -> Self {
        let mut copy = Self::default();
        copy.merge(self);
        copy
    }
}

impl PartResults {
    #[inline]
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|result| self.0.push(result.clone()));
    }

    /// The size of the values that were read.
    #[inline]
    pub fn read_bytes(&self) -> usize {
        let bytes = self.0.iter().map(|(_, result)| match result {
            PartResult::Read(Some(row)) => row.value.len(),
            _ => 0,
        });
        bytes.sum()
    }

    #[inline]
    pub(crate) fn push(&mut self, number: u32, result: PartResult) {
        self.0.push((number, result));
    }

    pub(crate) fn writes(&self) -> impl Iterator<Item = WriteResult> {
        self.0
            .iter()
            .filter_map(|(_, it)| if let PartResult::Write(it) = it { Some(*it) } else { None })
    }

    /// Fills an empty receipt. Between them, `all` must have each of the batch's results exactly once.
    pub(crate) fn receipt(all: &[&Self], mut receipt: Receipt) -> Receipt {
        let mut results = SmallVec::<[_; 8]>::new();
        all.iter().flat_map(|it| &it.0).for_each(|result| results.push(result));
        results.sort_unstable_by_key(|(number, _)| *number);
        for (_, result) in results {
            match result {
                PartResult::Read(row) => receipt.reads.push(row.as_deref().cloned()),
                PartResult::Write(written) => receipt.writes.push(*written),
                PartResult::Event(offset) => receipt.events.push(*offset),
            }
        }
        receipt
    }
}
