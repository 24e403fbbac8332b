//! A receipt on its way to the participant that has the batch's request ID.
//!
//! Home's replicas keep it in their record, and the participant's store it under the ID. None of them reads it, so it
//! stays in its stored form all the way. Logs and checkpoints have it as they would a [`Receipt`].

use kore_model::{EventOffset, FinalOutcome, Receipt, WriteResult};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::{Codec, Reader};
use crate::request_ids::PackedOutcome;

/// How postcard begins a [`FinalOutcome`] that has a receipt.
const OK: u8 = 0;

/// The encoding of a [`FinalOutcome`] that has a receipt.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PackedReceipt(PackedOutcome);

impl PackedReceipt {
    #[inline]
    pub(crate) fn of_outcome(outcome: &[u8]) -> Self {
        Self(PackedOutcome::from_slice(outcome))
    }

    /// Returns `None` unless the bytes are the encoding of a [`Receipt`].
    pub(crate) fn checked(receipt: &[u8]) -> Option<Self> {
        let mut rest = Reader(receipt);
        for _ in 0..rest.read::<usize>()? {
            rest.read::<Option<kore_model::Row>>()?;
        }
        for _ in 0..rest.read::<usize>()? {
            rest.read::<WriteResult>()?;
        }
        for _ in 0..rest.read::<usize>()? {
            rest.read::<EventOffset>()?;
        }
        let mut outcome = PackedOutcome::with_capacity(1 + receipt.len());
        outcome.push(OK);
        outcome.extend_from_slice(receipt);
        rest.0.is_empty().then_some(Self(outcome))
    }

    #[inline]
    pub fn has_reads(&self) -> bool {
        self.receipt_bytes()[0] != 0
    }

    #[inline]
    pub(crate) fn outcome_bytes(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    pub(crate) fn receipt_bytes(&self) -> &[u8] {
        &self.0[1..]
    }
}

impl From<&Receipt> for PackedReceipt {
    fn from(receipt: &Receipt) -> Self {
        let mut outcome = Vec::with_capacity(64);
        outcome.push(OK);
        receipt.write(&mut outcome);
        Self::of_outcome(&outcome)
    }
}

impl Serialize for PackedReceipt {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let outcome: FinalOutcome = postcard::from_bytes(&self.0).expect("it was checked");
        outcome.expect("it has a receipt").serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PackedReceipt {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::from(&Receipt::deserialize(deserializer)?))
    }
}
