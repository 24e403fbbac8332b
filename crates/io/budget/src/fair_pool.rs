//! A pool of connections, tails or bytes, of which no user can take all.
//!
//! A user gets more only while it holds at most four times what would be left. So one user leaves a
//! fifth of the pool, and a second leaves a fifth of that. A user that holds nothing may take all that
//! is free, so that the largest request still fits.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

const HELD_PER_FREE: usize = 4;

/// Its clones share the pool.
#[derive(Clone)]
pub struct FairPool(Arc<Mutex<Shares>>);

struct Shares {
    free: usize,
    /// It has only the users that hold something.
    held: HashMap<Arc<str>, usize>,
}

/// A part of a [`FairPool`], which is given back on drop.
pub struct FairPermit {
    pool: FairPool,
    user: Option<Arc<str>>,
    amount: usize,
}

impl FairPool {
    pub fn new(size: usize) -> Self {
        Self(Arc::new(Mutex::new(Shares { free: size, held: HashMap::new() })))
    }

    /// Returns `None` if the user has had its share, or too little is free. A caller with no user, as on a
    /// node without security, is bounded only by the pool.
    pub fn take(&self, user: Option<&str>, amount: usize) -> Option<FairPermit> {
        let mut shares = self.0.lock();
        let free = shares.free.checked_sub(amount)?;
        let user = match user.filter(|_| amount > 0) {
            Some(user) => {
                let known = shares.held.get_key_value(user);
                let (user, held) =
                    known.map_or_else(|| (user.into(), 0), |(user, &held)| (user.clone(), held));
                if held > free.saturating_mul(HELD_PER_FREE) {
                    return None;
                }
                shares.held.insert(user.clone(), held + amount);
                Some(user)
            }
            None => None,
        };
        shares.free = free;
        Some(FairPermit { pool: self.clone(), user, amount })
    }

    pub fn free(&self) -> usize {
        self.0.lock().free
    }
}

impl Drop for FairPermit {
    fn drop(&mut self) {
        let mut shares = self.pool.0.lock();
        shares.free += self.amount;
        if let Some(user) = &self.user {
            let held = shares.held.get_mut(user).expect("a user is listed while it holds anything");
            *held -= self.amount;
            if *held == 0 {
                shares.held.remove(user);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_user_leaves_a_fifth_of_what_it_found() {
        let pool = FairPool::new(1000);
        let fill = |user| Vec::from_iter(std::iter::from_fn(|| pool.take(user, 1)));
        let permits = [Some("a"), Some("b"), None].map(fill);
        assert_eq!(permits.each_ref().map(Vec::len), [800, 160, 40]);
        drop(permits);
        assert!(pool.0.lock().held.is_empty());
        assert!(pool.take(Some("a"), 1000).is_some(), "the largest request fits");
    }
}
