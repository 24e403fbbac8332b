//! The shares of the overloaded Raft groups, as this node's shards have set them or heard of them. See
//! `journal/overload-gate.md`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kore_model::{Catalog, Instant, NotAttempted, RaftGroupId, Request, Share, Shares, Ticket};
use parking_lot::RwLock;

/// A connection is told the shares at most this often.
const TELL_PERIOD: Duration = Duration::from_millis(100);
const TOLD_MAX: usize = 1024;

/// It has a cache line to itself, because `until` is read with every request and every response.
#[derive(Default)]
#[repr(align(128))]
pub struct NodeShares {
    /// A copy of [`Shares::until`]. After that time nobody takes the lock.
    until: AtomicU64,
    shares: RwLock<Shares>,
}

impl NodeShares {
    pub fn learn(&self, now: Instant, share: Share, groups: &[RaftGroupId]) {
        let mut shares = self.shares.write();
        groups.iter().for_each(|&group| shares.learn(now, group, share));
        self.until.store(shares.until().0, Relaxed);
    }

    /// Refuses a request that is beyond its share. If it needs a ticket and has none, it is given one.
    #[inline]
    pub fn admit(
        &self,
        now: Instant,
        catalog: &Catalog,
        request: &Request,
        ticket: &mut Option<Ticket>,
    ) -> Result<(), NotAttempted> {
        if self.is_any(now)
            && let Some(limit) = self.shares.read().of(now, catalog, request)
            && !limit
                .share
                .admits(*ticket.get_or_insert_with(|| Ticket::draw(request, rand::random())))
        {
            return Err(Share::REFUSAL);
        }
        Ok(())
    }

    /// Returns the shares if a connection that was last `told` then is due to hear them, and updates that.
    #[inline]
    pub fn due(&self, now: Instant, told: &mut Instant) -> Option<Vec<(RaftGroupId, Share)>> {
        (self.is_any(now) && now >= *told + TELL_PERIOD).then(|| {
            *told = now;
            self.shares.read().current(now).take(TOLD_MAX).collect()
        })
    }

    /// The lowest share among the groups that `is_counted` picks.
    pub fn lowest(&self, now: Instant, is_counted: impl Fn(RaftGroupId) -> bool) -> Share {
        let lowest = self.is_any(now).then(|| {
            self.shares.read().current(now).filter(|it| is_counted(it.0)).map(|it| it.1).min()
        });
        lowest.flatten().unwrap_or(Share::ALL)
    }

    fn is_any(&self, now: Instant) -> bool {
        now.0 < self.until.load(Relaxed)
    }
}
