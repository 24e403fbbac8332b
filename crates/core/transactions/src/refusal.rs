//! Keeps a transaction from committing without records that were refused.
//!
//! Some clients commit whatever became of their sends. So a refusal is saved before its client hears of it.
//!
//! - After most, the transaction can only abort.
//! - A producer may split a record batch that is too large, or go back to fill a gap. So those records
//!   are only *owed*: the transaction cannot commit until they have all been staged.
//! - Records whose sequence numbers have been passed are not owed, since their request may be a late copy.

use serde::{Deserialize, Serialize};

use crate::coordinator::Loaded;
use crate::host::Result;
use crate::staging::SEQUENCE_MODULUS;
use crate::{
    Transaction, TransactionCoordinator, TransactionError, TransactionHost, TransactionState,
};

/// The sequence numbers of one partition's refused records, from `first` to just before `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OwedRecords {
    first: u32,
    end: u32,
}

impl OwedRecords {
    pub fn new(first: u32, count: u32) -> Self {
        Self { first, end: first.wrapping_add(count) % SEQUENCE_MODULUS }
    }

    pub fn with(self, other: Option<Self>) -> Self {
        let Self { first, end } = other.unwrap_or(self);
        Self {
            first: if is_before(first, self.first) { first } else { self.first },
            end: if is_before(self.end, end) { end } else { self.end },
        }
    }

    /// What is still owed once a record batch has been staged. One that skips any settles nothing.
    pub fn after(self, first: u32, count: u32) -> Option<Self> {
        if first != self.first {
            return Some(self);
        }
        let first = Self::new(first, count).end;
        is_before(first, self.end).then_some(Self { first, ..self })
    }
}

fn is_before(sequence: u32, other: u32) -> bool {
    (1..SEQUENCE_MODULUS / 2).contains(&(other.wrapping_sub(sequence) % SEQUENCE_MODULUS))
}

impl<H: TransactionHost> TransactionCoordinator<'_, H> {
    /// Makes the transaction abort-only, unless it has ended.
    pub async fn forbid_commit(&self, open: &Transaction) -> Result<()> {
        let forbid = |_: &Loaded, new: &mut Transaction| {
            new.state = TransactionState::AbortOnly;
            (new.serial == open.serial).then_some(()).ok_or(TransactionError::WrongState)
        };
        match self.update(open.producer, &[], forbid).await {
            Ok(_) | Err(TransactionError::WrongState | TransactionError::Fenced) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
