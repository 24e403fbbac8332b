//! Tracks which voters are keeping up with the leader: what Kafka calls the in-sync replicas.
//!
//! Status, speed, promotions, [limits](super::room) and the check of an entry's time depend on this, never the log's safety.
//! The library's `Progress` has no age, so on an idle Raft group it shows a follower that was cut
//! off an hour ago as fully caught up.
//!
//! See `journal/health.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId};

use super::RaftGroup;
use crate::context::{Context, Interval};

/// This is ten heartbeats, and longer than a follower waits before it campaigns.
const WINDOW: Duration = Duration::from_secs(1);
/// A log that grows by this many entries between samples has writers, as an election adds only one.
const BUSY_ENTRIES: u64 = 3;

/// A leader's recent evidence of its followers, and of its own log's growth.
#[derive(Debug, Default)]
pub(super) struct InSync {
    /// When each follower last answered us as its leader, which shows that the link works both
    /// ways.
    answered: BTreeMap<NodeId, Instant>,
    /// The end of our log at the last two samples, oldest first.
    log_ends: [u64; 2],
    samples: Interval,
    /// The first tick of our present leadership.
    led_since: Option<Instant>,
}

impl InSync {
    pub fn note_answer(&mut self, follower: NodeId, now: Instant) {
        self.answered.insert(follower, now);
    }

    /// Whether the follower has answered within the window.
    pub fn has_answered(&self, follower: NodeId, now: Instant) -> bool {
        self.answered.get(&follower).is_some_and(|&answered| now - answered <= WINDOW)
    }

    /// Whether the log has lately grown by more than elections alone would explain.
    pub fn is_busy(&self, log_end: u64) -> bool {
        self.log_ends[0] > 0 && log_end >= self.log_ends[0] + BUSY_ENTRIES
    }

    /// Whether we have led for a whole window, in which the follower has not answered.
    pub fn is_unanswered(&self, follower: NodeId, now: Instant) -> bool {
        let last = self.answered.get(&follower).copied();
        self.led_since.is_some_and(|since| now - last.unwrap_or(since).max(since) > WINDOW)
    }

    pub fn tick(&mut self, log_end: u64, is_leader: bool, now: Instant) {
        self.led_since = is_leader.then(|| self.led_since.unwrap_or(now));
        if self.samples.is_due(now, WINDOW) {
            self.log_ends = [self.log_ends[1], log_end];
        }
    }
}

impl RaftGroup {
    /// The voters that have not answered within the window. Empty unless we lead.
    pub(super) fn silent_voters(&self, cx: &Context) -> Vec<NodeId> {
        let is_silent = |voter: &NodeId| !self.in_sync.has_answered(*voter, cx.now.instant);
        self.voters_led().filter(|&voter| voter != cx.id()).filter(is_silent).collect()
    }

    /// The voters that have yet to sync what our log held one to two windows ago. It is empty
    /// unless we lead.
    pub(super) fn lagging_voters(&self) -> Vec<NodeId> {
        let due = self.in_sync.log_ends[0].min(self.last_log_id().index).max(1);
        let matched = |voter: NodeId| self.raft.prs().get(voter.0.into()).map(|it| it.matched);
        self.voters_led().filter(|&voter| matched(voter) < Some(due)).collect()
    }

    fn voters_led(&self) -> impl Iterator<Item = NodeId> {
        self.membership().all_voters().filter(|_| self.is_leader())
    }
}
