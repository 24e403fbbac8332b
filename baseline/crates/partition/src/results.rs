//! A receipt in the making.

use kore_model::{Placed, Receipt, Row, Written};
use serde::{Deserialize, Serialize};

/// The results of some of a batch's parts, each with its number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Results {
    pub(crate) reads: Vec<(u32, Option<Row>)>,
    pub(crate) writes: Vec<(u32, Written)>,
    pub(crate) events: Vec<(u32, Placed)>,
}

impl Results {
    pub fn merge(&mut self, other: Self) {
        self.reads.extend(other.reads);
        self.writes.extend(other.writes);
        self.events.extend(other.events);
    }

    pub fn read_bytes(&self) -> usize {
        self.reads.iter().flat_map(|(_, row)| row).map(|row| row.value.len()).sum()
    }

    pub(crate) fn into_receipt(self) -> Receipt {
        fn in_order<T>(mut parts: Vec<(u32, T)>) -> Vec<T> {
            parts.sort_unstable_by_key(|(number, _)| *number);
            parts.into_iter().map(|(_, result)| result).collect()
        }
        Receipt {
            reads: in_order(self.reads),
            writes: in_order(self.writes),
            events: in_order(self.events),
        }
    }
}
