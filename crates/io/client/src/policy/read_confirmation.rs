//! Gets that the client confirms itself, by the rule of [`UnconfirmedRead`].
//!
//! This module decides when to try that, which followers to ask, and when to give up and let the
//! leader confirm. These choices affect only speed. See `journal/one-round-trip-reads.md`.

use std::time::Duration;

use kore_model::{Instant, NodeId, Response, Row, TermReport, UnconfirmedRead};

use crate::small_map::SmallMap;

/// After the leader responds, the followers get twice as long as it took, within these bounds. That
/// is what asking the leader again would cost.
const GRACE_MIN: Duration = Duration::from_millis(2);
const GRACE_MAX: Duration = Duration::from_millis(100);
/// A follower that has failed to confirm a get is not asked again for this long. It doubles with
/// each consecutive failure, up to half a minute.
const FAILURE_BACKOFF: Duration = Duration::from_millis(125);
const DOUBLINGS_MAX: u32 = 8;

/// What the client knows about each node's ability to confirm gets.
#[derive(Debug, Default)]
pub struct Confirmers(SmallMap<NodeId, Confirmer>);

#[derive(Debug, Default)]
struct Confirmer {
    /// The node's latest report, if it has sent one.
    has_spare_capacity: Option<bool>,
    failures: u32,
    excluded_until: Instant,
}

/// The responses to one copy of a get, and to the term requests that were sent with it.
#[derive(Debug)]
pub struct Confirmation {
    sent: Instant,
    asked: Vec<NodeId>,
    unanswered: Vec<NodeId>,
    reports: Vec<TermReport>,
    /// The leader's response, and the time at which to stop waiting for followers.
    read: Option<(Box<UnconfirmedRead>, Instant)>,
}

/// How far a [`Confirmation`] has got.
#[derive(Debug, PartialEq, Eq)]
pub enum ReadProgress {
    AwaitingLeader,
    AwaitingFollowers { until: Instant },
    Confirmed(Option<Row>),
    Failed,
}

impl Confirmers {
    pub fn note_capacity(&mut self, node: NodeId, has_spare: bool) {
        self.0.get_or_default(node).has_spare_capacity = Some(has_spare);
    }

    pub fn is_offered_by(&self, leader: NodeId) -> bool {
        self.0.get(&leader).is_some_and(|it| it.has_spare_capacity == Some(true))
    }

    /// Chooses `needed` followers to ask, if that many are eligible. A random `salt` spreads the
    /// load.
    pub fn begin(
        &self,
        now: Instant,
        mut followers: Vec<NodeId>,
        needed: usize,
        salt: u32,
    ) -> Option<Confirmation> {
        let is_excluded =
            |it: &Confirmer| it.has_spare_capacity == Some(false) || now < it.excluded_until;
        followers.retain(|node| !self.0.get(node).is_some_and(is_excluded));
        if needed == 0 || followers.len() < needed {
            return None;
        }
        let first = salt as usize % followers.len();
        followers.rotate_left(first);
        followers.truncate(needed);
        let (asked, unanswered) = (followers.clone(), followers);
        Some(Confirmation { sent: now, asked, unanswered, reports: Vec::new(), read: None })
    }

    pub fn note_success(&mut self, confirmation: &Confirmation) {
        for node in &confirmation.asked {
            self.0.get_or_default(*node).failures = 0;
        }
    }

    /// Backs off from the followers that were late, or from all of them if all responded without
    /// confirming.
    pub fn note_failure(&mut self, now: Instant, confirmation: &Confirmation) {
        let Confirmation { asked, unanswered, .. } = confirmation;
        for &node in if unanswered.is_empty() { asked } else { unanswered } {
            let confirmer = self.0.get_or_default(node);
            // One stall fails many gets, and must count only once.
            if now >= confirmer.excluded_until {
                confirmer.excluded_until =
                    now + FAILURE_BACKOFF * (1 << confirmer.failures.min(DOUBLINGS_MAX));
                confirmer.failures = confirmer.failures.saturating_add(1);
            }
        }
    }
}

impl Confirmation {
    pub fn asked(&self) -> &[NodeId] {
        &self.asked
    }

    /// Consumes a follower's response or the leader's unconfirmed read. It returns any other
    /// response, which ends the attempt in the usual way.
    pub fn on_response(
        &mut self,
        now: Instant,
        from: NodeId,
        response: Response,
    ) -> Option<Response> {
        if self.asked.contains(&from) {
            self.unanswered.retain(|&node| node != from);
            if let Response::Term(report) = response {
                self.reports.push(*report);
            }
            return None;
        }
        let Response::Unconfirmed(read) = response else { return Some(response) };
        self.read = Some((read, now + (2 * (now - self.sent)).clamp(GRACE_MIN, GRACE_MAX)));
        None
    }

    /// Returns a follower whose term is later than the leader's, and which may know the new leader.
    pub fn follower_with_higher_term(&self) -> Option<NodeId> {
        let (read, _) = self.read.as_ref()?;
        self.reports.iter().find(|it| it.term > read.leader.term).map(|it| it.node)
    }

    pub fn progress(&self, now: Instant) -> ReadProgress {
        let Some((read, until)) = &self.read else { return ReadProgress::AwaitingLeader };
        if read.is_confirmed_by(&self.reports) {
            ReadProgress::Confirmed(read.row.clone())
        } else if self.unanswered.is_empty() || now >= *until {
            ReadProgress::Failed
        } else {
            ReadProgress::AwaitingFollowers { until: *until }
        }
    }
}
