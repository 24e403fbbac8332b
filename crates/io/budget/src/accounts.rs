//! Tracks how much of one budget each holder has, and chooses whom to evict. It has no locks and no
//! clock.
//!
//! - Live holders, which are those not evicted, never have more than the limit together.
//! - With the evicted holders that have yet to release their memory, they never have more than one
//!   and a half times the limit.
//! - Holders are classed as small or large, and the victim comes from the class that holds more
//!   bytes. So a few huge requests cannot push out many ordinary ones, nor the reverse.
//! - An owner is not evicted to make room for itself, unless it has stalled. Its new claim is refused
//!   instead. Otherwise it would lose all its calls at once, and again when it retried them all.

use std::collections::BTreeSet;
use std::time::Duration;

use slab::Slab;

use crate::{BudgetExceeded, STALL_TIMEOUT};

/// A holder of at most this many bytes is in the small class.
const SMALL_BYTES: usize = 64 << 10;

/// The holders of one budget. `T` identifies the owner to notify of an eviction. Times are measured
/// from any fixed origin.
#[derive(Debug)]
pub struct Accounts<T> {
    limit: usize,
    holders: Slab<Holder<T>>,
    /// The small holders and the large ones.
    classes: [HolderClass; 2],
    evicted_bytes: usize,
}

#[derive(Debug)]
struct Holder<T> {
    /// `None` once it has been evicted.
    owner: Option<T>,
    bytes: usize,
    last_progress: Duration,
    /// Whether it holds a partly received request, and so is evicted if it stalls.
    is_receiving: bool,
}

#[derive(Debug, Default)]
struct HolderClass {
    bytes: usize,
    /// The live holders' keys, ordered by the time of their last progress.
    by_progress: BTreeSet<(Duration, usize)>,
}

impl<T: PartialEq> Accounts<T> {
    pub fn new(limit: usize) -> Self {
        Self { limit, holders: Slab::new(), classes: Default::default(), evicted_bytes: 0 }
    }

    /// The bytes of all holders, including the evicted ones that have not closed.
    pub fn held(&self) -> usize {
        self.live_bytes() + self.evicted_bytes
    }

    /// Adds a holder of zero bytes, and returns its key.
    pub fn open(&mut self, owner: T) -> usize {
        let last_progress = Duration::ZERO;
        self.holders.insert(Holder {
            owner: Some(owner),
            bytes: 0,
            last_progress,
            is_receiving: false,
        })
    }

    /// Resizes a holder, which counts as progress. Returns the owners that were evicted to make
    /// room.
    pub fn set(
        &mut self,
        key: usize,
        bytes: usize,
        is_receiving: bool,
        now: Duration,
    ) -> Result<Vec<T>, BudgetExceeded> {
        let holder = &self.holders[key];
        let held = self.held() - holder.bytes + bytes;
        if holder.owner.is_none() || bytes > self.limit || held > self.limit + self.limit / 2 {
            return Err(BudgetExceeded);
        }
        let victims = self.victims(key, bytes);
        let is_own_work =
            |it: &Holder<T>| it.owner == holder.owner && now < it.last_progress + STALL_TIMEOUT;
        if victims.iter().any(|&victim| is_own_work(&self.holders[victim])) {
            return Err(BudgetExceeded);
        }
        self.remove_from_class(key);
        let evicted = victims.into_iter().map(|victim| self.evict(victim)).collect();
        let holder = &mut self.holders[key];
        (holder.bytes, holder.last_progress, holder.is_receiving) = (bytes, now, is_receiving);
        let class = &mut self.classes[usize::from(bytes > SMALL_BYTES)];
        class.bytes += bytes;
        class.by_progress.insert((now, key));
        assert!(self.live_bytes() <= self.limit, "live holders must fit in the limit");
        assert!(self.held() <= self.limit + self.limit / 2, "evicted holders must stay bounded");
        Ok(evicted)
    }

    /// Removes a holder and releases its bytes.
    pub fn close(&mut self, key: usize) {
        match self.holders[key].owner {
            Some(_) => self.remove_from_class(key),
            None => self.evicted_bytes -= self.holders[key].bytes,
        }
        self.holders.remove(key);
    }

    /// Evicts the senders that have stalled in the middle of a request.
    pub fn expire(&mut self, now: Duration) -> Vec<T> {
        let is_old =
            |&&(last_progress, _): &&(Duration, usize)| last_progress + STALL_TIMEOUT <= now;
        let old = self.classes.iter().flat_map(|class| class.by_progress.iter().take_while(is_old));
        let stalled = old.map(|&(_, key)| key).filter(|&key| self.holders[key].is_receiving);
        let stalled: Vec<_> = stalled.collect();
        stalled.into_iter().map(|key| self.evict(key)).collect()
    }

    /// The other holders that must go if the holder `key` is to have `bytes`.
    fn victims(&self, key: usize, bytes: usize) -> Vec<usize> {
        let mut held = self.classes.each_ref().map(|class| class.bytes);
        let mut others = self.classes.each_ref().map(|class| {
            class.by_progress.iter().map(|&(_, other)| other).filter(move |&other| other != key)
        });
        let own = self.holders[key].bytes;
        held[usize::from(own > SMALL_BYTES)] -= own;
        let mut victims = Vec::new();
        while held[0] + held[1] + bytes > self.limit {
            let fuller = usize::from(held[1] >= held[0]);
            let stalest = others[fuller].next().expect("others hold the excess");
            held[fuller] -= self.holders[stalest].bytes;
            victims.push(stalest);
        }
        victims
    }

    fn live_bytes(&self) -> usize {
        self.classes.iter().map(|class| class.bytes).sum()
    }

    fn evict(&mut self, key: usize) -> T {
        self.remove_from_class(key);
        self.evicted_bytes += self.holders[key].bytes;
        self.holders[key].owner.take().expect("only live holders are listed")
    }

    fn remove_from_class(&mut self, key: usize) {
        let Holder { bytes, last_progress, .. } = self.holders[key];
        let class = &mut self.classes[usize::from(bytes > SMALL_BYTES)];
        class.by_progress.remove(&(last_progress, key));
        class.bytes -= bytes;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const MIB: usize = 1 << 20;

    fn hold(
        accounts: &mut Accounts<u64>,
        second: u64,
        bytes: usize,
    ) -> Result<Vec<u64>, BudgetExceeded> {
        let key = accounts.open(second);
        accounts.set(key, bytes, true, Duration::from_secs(second))
    }

    #[test]
    fn the_stalest_large_holder_makes_way_and_small_ones_stay() {
        let mut accounts = Accounts::new(8 * MIB);
        for (second, bytes) in [(0, 100), (1, 3 * MIB), (2, 3 * MIB)] {
            assert_eq!(hold(&mut accounts, second, bytes), Ok(vec![]));
        }
        assert_eq!(hold(&mut accounts, 3, 3 * MIB), Ok(vec![1]));
        assert_eq!(hold(&mut accounts, 4, 3 * MIB), Err(BudgetExceeded), "it has yet to let go");
        accounts.close(1);
        assert_eq!(hold(&mut accounts, 5, 3 * MIB), Ok(vec![2]));
    }

    #[test]
    fn an_owner_is_evicted_for_its_own_sake_only_once_it_has_stalled() {
        let mut accounts = Accounts::new(8 * MIB);
        let mut hold = |owner, now| {
            let key = accounts.open(owner);
            accounts.set(key, 3 * MIB, false, now)
        };
        assert_eq!(hold('a', Duration::ZERO), Ok(vec![]));
        assert_eq!(hold('a', Duration::ZERO), Ok(vec![]));
        assert_eq!(hold('a', STALL_TIMEOUT / 2), Err(BudgetExceeded));
        assert_eq!(hold('a', STALL_TIMEOUT), Ok(vec!['a']));
    }

    #[test]
    fn only_a_sender_that_has_stalled_is_timed_out() {
        let mut accounts = Accounts::new(MIB);
        let [stalled, slow, reader] = [0, 1, 2].map(|owner| accounts.open(owner));
        for (key, is_receiving) in [(stalled, true), (slow, true), (reader, false)] {
            accounts.set(key, 100, is_receiving, Duration::ZERO).unwrap();
        }
        accounts.set(slow, 100, true, STALL_TIMEOUT / 2).unwrap();
        assert!(accounts.expire(STALL_TIMEOUT / 2).is_empty());
        assert_eq!(accounts.expire(STALL_TIMEOUT), [0]);
        assert_eq!(accounts.set(stalled, 1, true, STALL_TIMEOUT), Err(BudgetExceeded));
    }

    proptest! {
        /// Connections send, stall, hang up and are slow to notice their eviction, in any order.
        #[test]
        fn the_bounds_hold_whatever_connections_do(
            steps in prop::collection::vec((0..12usize, 0..4u8, 0..23u32, 0..3000u64), 0..200),
        ) {
            let (mut accounts, mut now) = (Accounts::new(4 * MIB), Duration::ZERO);
            // Each connection's key, its bytes, and whether it has been evicted.
            let mut model = [None::<(usize, usize, bool)>; 12];
            for (who, action, magnitude, millis) in steps {
                now += Duration::from_millis(millis);
                let mut evicted = accounts.expire(now);
                if action == 0 {
                    if let Some((key, ..)) = model[who].take() {
                        accounts.close(key);
                    }
                    evicted.retain(|&it| it != who);
                } else {
                    let (key, bytes, _) =
                        model[who].get_or_insert_with(|| (accounts.open(who), 0, false));
                    if let Ok(more) = accounts.set(*key, 1 << magnitude, action == 1, now) {
                        prop_assert!(!more.contains(&who));
                        *bytes = 1 << magnitude;
                        evicted.extend(more);
                    }
                }
                for it in evicted {
                    model[it].as_mut().unwrap().2 = true;
                }
                let all = || model.iter().flatten();
                let live: usize = all().filter(|it| !it.2).map(|it| it.1).sum();
                prop_assert_eq!(accounts.held(), all().map(|it| it.1).sum::<usize>());
                prop_assert!(live <= 4 * MIB && accounts.held() <= 6 * MIB);
            }
        }
    }
}
