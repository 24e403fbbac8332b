//! Bounds the memory of fetch sessions. They last as long as their connections, so unlike requests
//! and responses they are never evicted.
//!
//! Small sessions are not counted, and very large ones may take only the first half of the budget.
//! So however greedy some connections are, sessions of typical sizes can still be opened. Nor may
//! one user hold more than four times what is still free.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use kore_model::Name;

use crate::error::CloseReason;

/// A session up to this size is not counted.
pub const SMALL_BYTES: usize = 64 << 10;
/// The largest session that may use the second half of the budget. It has several thousand
/// partitions.
const TYPICAL_BYTES: usize = 2 << 20;

/// The memory that all of a node's fetch sessions share.
pub struct SessionBudget {
    limit: usize,
    held: Arc<Mutex<Held>>,
}

/// The bytes that are claimed, by their users. A node without security has no users.
type Held = BTreeMap<Option<Name>, usize>;

/// One session's part of the budget, which is released on drop.
#[derive(Default)]
pub struct SessionClaim {
    of: Option<(Arc<Mutex<Held>>, Option<Name>)>,
    bytes: usize,
}

impl SessionBudget {
    pub fn new(bytes: usize) -> Self {
        Self { limit: bytes, held: Arc::default() }
    }

    /// Raises the claim to `bytes`.
    pub fn grow_to(
        &self,
        claim: &mut SessionClaim,
        bytes: usize,
        user: Option<&str>,
    ) -> Result<(), CloseReason> {
        if bytes <= SMALL_BYTES.max(claim.bytes) {
            return Ok(());
        }
        let (_, user) = claim.of.get_or_insert_with(|| (self.held.clone(), user.map(Name::from)));
        let (mut held, more) = (lock(&self.held), bytes - claim.bytes);
        let (total, own) =
            (held.values().sum::<usize>() + more, held.get(user).unwrap_or(&0) + more);
        let ceiling = if bytes > TYPICAL_BYTES { self.limit / 2 } else { self.limit };
        if total > ceiling || (user.is_some() && own > 4 * (self.limit - total)) {
            return Err(CloseReason::MemoryExhausted);
        }
        held.insert(user.clone(), own);
        claim.bytes = bytes;
        Ok(())
    }
}

impl Drop for SessionClaim {
    fn drop(&mut self) {
        let Some((held, user)) = self.of.take() else { return };
        let mut held = lock(&held);
        let left = held.remove(&user).unwrap_or(0) - self.bytes;
        held.extend((left > 0).then_some((user, left)));
    }
}

fn lock(held: &Mutex<Held>) -> MutexGuard<'_, Held> {
    held.lock().expect("a panic ends the process")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn larger_fetch_sessions_leave_room_for_smaller_ones() {
        let budget = SessionBudget::new(4 * TYPICAL_BYTES);
        let claim = |bytes| {
            let mut claim = SessionClaim::default();
            budget.grow_to(&mut claim, bytes, None).ok().map(|()| claim)
        };
        let large = claim(2 * TYPICAL_BYTES).unwrap();
        assert!(claim(TYPICAL_BYTES + 1).is_none());
        let _usual = [claim(TYPICAL_BYTES).unwrap(), claim(TYPICAL_BYTES).unwrap()];
        assert!(claim(SMALL_BYTES + 1).is_none() && claim(SMALL_BYTES).is_some());
        drop(large);
        assert!(claim(TYPICAL_BYTES).is_some());
    }

    #[test]
    fn one_user_leaves_room_for_the_sessions_of_another() {
        let budget = SessionBudget::new(8 * TYPICAL_BYTES);
        let claim = |bytes, user| {
            let mut claim = SessionClaim::default();
            budget.grow_to(&mut claim, bytes, Some(user)).ok().map(|()| claim)
        };
        let greedy: Vec<_> = std::iter::from_fn(|| claim(SMALL_BYTES + 1, "greedy")).collect();
        assert!(claim(TYPICAL_BYTES, "modest").is_some());
        drop(greedy);
        assert!(lock(&budget.held).is_empty());
    }
}
