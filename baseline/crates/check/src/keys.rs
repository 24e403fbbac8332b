//! Sorts what the operations did and saw by key.

use hashbrown::HashMap;

use crate::operations::{OpId, Operations, Saw};
use crate::record::{Change, Written};

pub struct Key<'h> {
    pub name: &'h str,
    pub sights: Vec<(OpId, Saw<'h>)>,
    /// Those that happened, or may have.
    pub writes: Vec<Write<'h>>,
}

#[derive(Clone, Copy)]
pub struct Write<'h> {
    pub op: OpId,
    pub change: &'h Change,
    /// Empty if the batch was never answered.
    pub written: Written,
}

impl Key<'_> {
    pub fn is_counter(&self) -> bool {
        self.writes.iter().any(|write| matches!(write.change, Change::Add { .. }))
    }
}

pub fn gather<'h>(operations: &Operations<'h>) -> Vec<Key<'h>> {
    let mut keys: HashMap<&str, Key> = HashMap::new();
    let blank = |name: &&'h str| Key { name, sights: Vec::new(), writes: Vec::new() };
    for (id, op) in operations.iter() {
        for (key, saw) in op.sights() {
            keys.entry(key).or_insert_with_key(blank).sights.push((id, saw));
        }
    }
    for (id, op, batch) in operations.batches().filter(|(_, op, _)| op.may_have_happened()) {
        for (n, (key, change)) in batch.writes.iter().enumerate() {
            let written = op.receipt().map(|receipt| receipt.writes[n]).unwrap_or_default();
            let write = Write { op: id, change, written };
            keys.entry(key).or_insert_with_key(blank).writes.push(write);
        }
    }
    keys.into_values().collect()
}
