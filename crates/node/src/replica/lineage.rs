//! Tells a follower how much of its log is committed, when the leader's no longer reaches it.
//!
//! One leader wrote all the entries of a term, in order. So if one of them is committed, so is any
//! earlier entry of that term, in whichever log it is found.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Tip;

/// A follower that has slept through more leaders than this learns nothing.
const TERMS_MAX: usize = 64;

/// For each of the latest terms, the index of its last entry that is known to be committed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Lineage(BTreeMap<u64, u64>);

impl Lineage {
    pub fn note(&mut self, committed: Tip) {
        let last = self.0.entry(committed.term).or_default();
        *last = committed.index.max(*last);
        if self.0.len() > TERMS_MAX {
            self.0.pop_first();
        }
    }

    /// Oldest first.
    pub fn tips(&self) -> impl Iterator<Item = Tip> {
        self.0.iter().map(|(&term, &index)| Tip { term, index })
    }
}
