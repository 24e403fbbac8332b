//! Bounds the memory of fetch sessions. They last as long as their connections, so unlike requests
//! and responses they are never evicted.
//!
//! Small sessions are not counted, and very large ones may take only the first half of the budget.
//! So however greedy some connections are, sessions of typical sizes can still be opened.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::CloseReason;

/// A session up to this size is not counted.
pub const SMALL_BYTES: usize = 64 << 10;
/// The largest session that may use the second half of the budget. It has several thousand
/// partitions.
const TYPICAL_BYTES: usize = 2 << 20;

/// The memory that all of a node's fetch sessions share.
pub struct SessionBudget {
    limit: usize,
    available: Arc<Semaphore>,
}

/// One session's part of the budget, which is released on drop.
#[derive(Default)]
pub struct SessionClaim(Option<OwnedSemaphorePermit>);

impl SessionBudget {
    pub fn new(bytes: usize) -> Self {
        Self { limit: bytes, available: Arc::new(Semaphore::new(bytes)) }
    }

    /// Raises the claim to `bytes`.
    pub fn grow_to(&self, claim: &mut SessionClaim, bytes: usize) -> Result<(), CloseReason> {
        let more = bytes.saturating_sub(claim.0.as_ref().map_or(0, |held| held.num_permits()));
        if bytes <= SMALL_BYTES {
            return Ok(());
        } else if more > self.limit || (bytes > TYPICAL_BYTES && more > self.spare()) {
            return Err(CloseReason::MemoryExhausted);
        }
        let permit = self.available.clone().try_acquire_many_owned(more as u32);
        let mut permit = permit.map_err(|_| CloseReason::MemoryExhausted)?;
        if let Some(held) = claim.0.take() {
            permit.merge(held);
        }
        claim.0 = Some(permit);
        Ok(())
    }

    /// The bytes that are left for very large sessions.
    pub fn spare(&self) -> usize {
        self.available.available_permits().saturating_sub(self.limit / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_large_leave_room_for_the_usual_and_the_usual_for_the_small() {
        let budget = SessionBudget::new(4 * TYPICAL_BYTES);
        let claim = |bytes| {
            let mut claim = SessionClaim::default();
            budget.grow_to(&mut claim, bytes).ok().map(|()| claim)
        };
        let large = claim(2 * TYPICAL_BYTES).unwrap();
        assert!(claim(TYPICAL_BYTES + 1).is_none());
        let _usual = [claim(TYPICAL_BYTES).unwrap(), claim(TYPICAL_BYTES).unwrap()];
        assert!(claim(SMALL_BYTES + 1).is_none() && claim(SMALL_BYTES).is_some());
        drop(large);
        assert!(claim(TYPICAL_BYTES).is_some());
    }
}
