//! Keeps the requests that wait for one partition from taking the memory that the others need.
//!
//! A request holds its share of the node's pool for as long as it is being forwarded, which is until
//! its deadline if its partition has no leader. So a partition's requests may hold only as much as
//! is still free, which comes to half of the pool. The partitions that have stopped answering share
//! one such allowance.
//!
//! At first a dead partition looks like a slow one. So those that are not overdue leave a quarter of
//! the pool between them, and the requests of overdue ones are ended early if the pool runs short all
//! the same.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, NotAttempted, RaftGroupId, Response};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::shared::inbox::BUSY;

/// A partition that has answered nothing for this long is overdue. An election takes less.
const OVERDUE_AFTER: Duration = Duration::from_millis(500);
/// The pool is short for requests that hold this many times what is free.
const SHORT_RATIO: usize = 3;

/// The requests that this node is forwarding, by their Raft group.
#[derive(Default)]
pub(super) struct ForwardedRequests {
    groups: Mutex<BTreeMap<GroupId, Waiting>>,
    /// The bytes of all groups together.
    bytes: AtomicUsize,
    /// The groups whose requests were last told to end.
    ended: watch::Sender<Arc<BTreeSet<GroupId>>>,
}

#[derive(Default)]
struct Waiting {
    bytes: usize,
    /// When the first request was sent since the group last answered.
    unanswered_since: Option<Instant>,
}

/// Counts one request, until it is dropped.
pub(super) struct ForwardPermit<'a> {
    requests: &'a ForwardedRequests,
    group: GroupId,
    bytes: usize,
    ended: watch::Receiver<Arc<BTreeSet<GroupId>>>,
}

impl Waiting {
    fn is_overdue(&self, now: Instant) -> bool {
        self.unanswered_since.is_some_and(|since| now > since + OVERDUE_AFTER)
    }
}

impl ForwardedRequests {
    /// `free` is what is left of the pool. A group with no request is always given one, which shows
    /// when it answers again.
    pub fn admit(
        &self,
        group: GroupId,
        bytes: usize,
        free: usize,
        now: Instant,
    ) -> Result<ForwardPermit<'_>, NotAttempted> {
        let mut groups = self.groups.lock();
        let (all, overdue) = (self.bytes.load(Relaxed), || overdue_bytes(&groups, now));
        if let Some(waiting) = groups.get(&group).filter(|it| it.bytes > 0) {
            if waiting.is_overdue(now) {
                if overdue() >= free {
                    let partition = group.data_group().map(RaftGroupId::first_partition);
                    return Err(NotAttempted::Unavailable { partition });
                }
            } else if waiting.bytes >= free
                || (all >= SHORT_RATIO * free && all - overdue() >= SHORT_RATIO * free)
            {
                return Err(BUSY);
            }
        }
        let waiting = groups.entry(group).or_default();
        waiting.bytes += bytes;
        waiting.unanswered_since.get_or_insert(now);
        self.bytes.fetch_add(bytes, Relaxed);
        Ok(ForwardPermit { requests: self, group, bytes, ended: self.ended.subscribe() })
    }

    /// Tells the requests of overdue groups to end, if they leave too little of the pool `free`.
    pub fn make_room(&self, free: usize, now: impl FnOnce() -> Instant) {
        if self.bytes.load(Relaxed) <= SHORT_RATIO * free {
            return;
        }
        let (groups, now) = (self.groups.lock(), now());
        if overdue_bytes(&groups, now) > SHORT_RATIO * free {
            let overdue = groups.iter().filter(|(_, it)| it.is_overdue(now));
            self.ended.send_replace(Arc::new(overdue.map(|(&group, _)| group).collect()));
        }
    }
}

fn overdue_bytes(groups: &BTreeMap<GroupId, Waiting>, now: Instant) -> usize {
    groups.values().filter(|it| it.is_overdue(now)).map(|it| it.bytes).sum()
}

impl ForwardPermit<'_> {
    /// Waits until the request must end, and returns all the groups for which that holds.
    pub async fn ended(&mut self) -> Arc<BTreeSet<GroupId>> {
        loop {
            self.ended.changed().await.expect("the sender outlives the permit");
            let groups = self.ended.borrow_and_update().clone();
            if groups.contains(&self.group) {
                return groups;
            }
        }
    }

    pub fn finish(self, response: &Response) {
        let is_unanswered = matches!(
            response,
            Response::Unknown(_) | Response::NotAttempted(NotAttempted::Unavailable { .. })
        );
        if !is_unanswered {
            self.requests.groups.lock().entry(self.group).or_default().unanswered_since = None;
        }
    }
}

impl Drop for ForwardPermit<'_> {
    fn drop(&mut self) {
        let mut groups = self.requests.groups.lock();
        groups.entry(self.group).or_default().bytes -= self.bytes;
        self.requests.bytes.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use kore_model::RaftGroupId;

    use super::*;

    #[test]
    fn partitions_that_do_not_answer_share_half_of_the_pool() {
        const POOL: usize = 1000;
        let (requests, later) = (ForwardedRequests::default(), Instant(0) + 2 * OVERDUE_AFTER);
        let groups = || (0..10).map(|it| GroupId::from(RaftGroupId(it)));
        groups().for_each(|group| drop(requests.admit(group, 1, POOL, Instant(0))));
        let mut held = Vec::new();
        for group in groups().cycle().take(POOL) {
            held.extend(requests.admit(group, 1, POOL - held.len(), later));
        }
        assert_eq!(held.len(), POOL / 2);

        let first = RaftGroupId(0).into();
        held.swap_remove(0).finish(&Response::NoOutcome);
        assert!(requests.admit(first, 1, POOL / 4, later).is_ok());
    }

    #[test]
    fn partitions_that_fail_together_leave_room_for_a_sound_one() {
        const POOL: usize = 1000;
        let (requests, mut held) = (ForwardedRequests::default(), Vec::new());
        for group in (0..20).map(|it| GroupId::from(RaftGroupId(it))).cycle().take(2 * POOL) {
            held.extend(requests.admit(group, 1, POOL - held.len(), Instant(0)));
        }
        let (sound, later) = (RaftGroupId(20).into(), Instant(0) + 2 * OVERDUE_AFTER);
        for _ in 0..POOL / 8 {
            let permit = requests.admit(sound, 1, POOL - held.len(), later);
            held.push(permit.expect("a sound partition is not refused"));
        }
    }

    /// Each partition's first request is always admitted.
    #[test]
    fn overdue_requests_are_ended_when_the_pool_is_short() {
        let (requests, later) = (ForwardedRequests::default(), Instant(0) + 2 * OVERDUE_AFTER);
        let admit = |nth, now| requests.admit(RaftGroupId(nth).into(), 10, 10, now).unwrap();
        let mut dead: Vec<_> = (0..20).map(|nth| admit(nth, Instant(0))).collect();
        let mut sound = admit(20, later);

        requests.make_room(0, || Instant(0));
        requests.make_room(100, || later);
        assert!(dead[0].ended().now_or_never().is_none());
        requests.make_room(0, || later);
        assert!(dead.iter_mut().all(|it| it.ended().now_or_never().is_some()));
        assert!(sound.ended().now_or_never().is_none());
    }
}
