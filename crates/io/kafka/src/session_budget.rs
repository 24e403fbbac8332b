//! Bounds the memory of fetch sessions. They last as long as their connections, so unlike requests
//! and responses they are never evicted.
//!
//! Small things are not counted, and large ones may take only the first half of a budget. So
//! however greedy some connections are, sessions of usual sizes can still be opened.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::CloseReason;

pub const SMALL_BYTES: usize = 64 << 10;
/// Several thousand partitions.
const TYPICAL_BYTES: usize = 2 << 20;

pub struct SessionBudget {
    limit: usize,
    available: Arc<Semaphore>,
}

/// Part of a budget, for as long as it is kept.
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
        claim.0.take().into_iter().for_each(|held| permit.merge(held));
        claim.0 = Some(permit);
        Ok(())
    }

    /// What is left for large things.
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
