//! An operator's order to free the memory that chosen request IDs hold.
//!
//! The order is a batch that puts one row of a built-in table, as in [`crate::start_offsets`]. So it
//! is replicated like any other write, and a late copy of it does nothing. The row is not stored.

use std::fmt;
use std::time::Duration;

use crate::{Batch, Catalog, Invalid, Key, Mutation, Request, TableId};

/// The built-in table. No user can create a table with this name.
pub const FORGETTING: &str = "$forgetting";
pub const FORGETTING_ID: TableId = TableId((1 << 30) + 2);

/// What a partition is to forget of the chosen IDs that it has now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForgetOrder {
    pub what: Forget,
    /// Only the IDs that have more than this left of their time.
    pub kept_longer_than: Duration,
}

/// How much of an ID is forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forget {
    /// The values in its outcome. A retry still learns that outcome, and is not applied.
    Values,
    /// All of it. A retry is then too old, or is applied again if its ID is undated.
    Ids,
}

impl ForgetOrder {
    /// Returns one batch for each partition, in order, that gives it this order.
    pub fn batches(self, catalog: &Catalog) -> Vec<Batch> {
        let mut batches = vec![None; catalog.partitions as usize];
        let (mut keys, mut missing) = ((0_u64..).map(u64::to_be_bytes), batches.len());
        while missing > 0
            && let Some(key) = keys.next()
        {
            batches[catalog.partition_of_key(&key).0 as usize].get_or_insert_with(|| {
                missing -= 1;
                Batch::new().put(Key::new(FORGETTING, key.to_vec()), self.encode())
            });
        }
        batches.into_iter().flatten().collect()
    }

    /// Returns the order that the request gives, if it writes to the built-in table.
    pub fn of(request: &Request) -> Result<Option<Self>, Invalid> {
        let Request::Batch(batch) = request else { return Ok(None) };
        let Some(write) = batch.writes.iter().find(|it| it.key.table == FORGETTING) else {
            return Ok(None);
        };
        let order = match &write.mutation {
            Mutation::Put { value, .. } if batch.parts() == 1 => Self::decode(value),
            _ => None,
        };
        let why = || format!("only `kore cluster forget` may write to `{FORGETTING}`");
        order.map(Some).ok_or_else(|| Invalid::Malformed(why()))
    }

    pub fn decode(value: &[u8]) -> Option<Self> {
        let (what, millis) = match value {
            [b'v', millis @ ..] => (Forget::Values, millis),
            [b'i', millis @ ..] => (Forget::Ids, millis),
            _ => return None,
        };
        let kept_longer_than = Duration::from_millis(u64::from_be_bytes(millis.try_into().ok()?));
        (kept_longer_than <= crate::limits::LIFETIME).then_some(Self { what, kept_longer_than })
    }

    fn encode(self) -> Vec<u8> {
        let what = if self.what == Forget::Values { b'v' } else { b'i' };
        let millis = self.kept_longer_than.min(crate::limits::LIFETIME).as_millis() as u64;
        [&[what][..], &millis.to_be_bytes()].concat()
    }
}

impl fmt::Display for ForgetOrder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = if self.what == Forget::Values { "the values of " } else { "" };
        let seconds = self.kept_longer_than.as_secs();
        write!(f, "forget {what}the chosen IDs that have over {seconds} s left")
    }
}
