//! The numbers of tables and streams that a history of the cluster map has reserved.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// For each epoch of the control group: the number after which its tables and streams are numbered,
/// and the version of the map that reserved it. Two histories may share a number, but no version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reservations(pub BTreeMap<u32, u64>);

impl Reservations {
    /// The version of the last reservation, or 0.
    pub fn last_version(&self) -> u64 {
        self.0.values().next_back().copied().unwrap_or(0)
    }

    pub fn has_version(&self, version: u64) -> bool {
        self.0.values().rev().any(|&it| it == version)
    }

    /// The number of the first reservation that `other` lacks.
    pub fn first_missing_from(&self, other: &Self) -> Option<u32> {
        let mut missing = self.0.iter().filter(|(number, it)| other.0.get(number) != Some(it));
        missing.next().map(|(&number, _)| number)
    }
}
