//! Tells the record batches that a replica wrote from those that a producer put inside an event.
//!
//! A search for the record batch after some damage may find either. So a segment has a random *salt*
//! in its header, and each of its record batches has that in place of the leader epoch, which no
//! checksum covers. A read puts the leader epoch back, so the salt never leaves the node.

use kore_model::Offset;
use kore_records::RecordBatch;

/// What the record batches of one segment have for their leader epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Salt(Option<i32>);

impl Salt {
    /// That of a segment from before cluster version 3.
    pub const NONE: Self = Self(Some(RecordBatch::NO_LEADER_EPOCH));
    /// That of a segment whose header is damaged. It matches any record batch.
    pub const LOST: Self = Self(None);

    pub fn new(random: u32) -> Self {
        Self(Some(random as i32))
    }

    /// Reads the rest of a segment's header, after its file ID.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [] => Some(Self::NONE),
            _ => Some(Self::new(u32::from_le_bytes(bytes.try_into().ok()?))),
        }
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.extend(self.secret().into_iter().flat_map(u32::to_le_bytes));
    }

    /// Whether a record batch that has this salt was certainly written by a replica.
    pub fn is_secret(self) -> bool {
        self != Self::NONE && self != Self::LOST
    }

    /// The salt as a number, if it [is secret](Self::is_secret).
    pub fn secret(self) -> Option<u32> {
        self.0.filter(|_| self.is_secret()).map(i32::cast_unsigned)
    }

    /// In place of a lost salt, that of the header at the start of `bytes`, if it begins at `first`. A replica
    /// must have written a header there.
    pub fn or_stated(self, bytes: &[u8], first: Offset) -> Self {
        let header = RecordBatch::peek_with_leader_epoch(bytes).ok();
        Self(self.0.or(header.filter(|(batch, _)| batch.first == first).map(|(_, salt)| salt)))
    }

    /// Puts the salt in the record batch at the start of `bytes`.
    pub fn add(self, bytes: &mut [u8]) {
        RecordBatch::set_leader_epoch(bytes, self.0.expect("a writer knows its salt"));
    }

    /// Makes the record batch at the start of `bytes` what readers expect.
    pub fn remove(bytes: &mut [u8]) {
        Self::NONE.add(bytes);
    }

    /// The header at the start of `bytes`, if it has this salt.
    pub fn peek(self, bytes: &[u8]) -> Option<RecordBatch> {
        let (batch, found) = RecordBatch::peek_with_leader_epoch(bytes).ok()?;
        self.0.is_none_or(|salt| salt == found).then_some(batch)
    }

    /// The record batch at the start of `bytes`, if it is whole, has this salt, and begins at `first`.
    pub fn verify(self, bytes: &[u8], first: Offset) -> Option<RecordBatch> {
        let batch = self.peek(bytes).filter(|batch| batch.first == first)?;
        RecordBatch::matches_checksum(bytes.get(..batch.len)?).then_some(batch)
    }
}
