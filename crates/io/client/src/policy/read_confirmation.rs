//! Gets that the client confirms itself, by the rule of [`UnconfirmedRead`]: when to try that, whom
//! to ask, and when to give up and have the leader do it. Only speed depends on these choices.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, NodeId, Response, Row, TermReport, UnconfirmedRead};

/// Once the leader has answered, the followers get twice as long as it took, which is what asking it
/// again would cost, but within these bounds.
const GRACE_MIN: Duration = Duration::from_millis(2);
const GRACE_MAX: Duration = Duration::from_millis(100);
/// A follower that has failed a get is not asked for this long, which doubles with each failure in a
/// row, up to half a minute.
const FAILURE_BACKOFF: Duration = Duration::from_millis(125);
const DOUBLINGS_MAX: u32 = 8;

/// What a client knows of each node's use in confirming gets.
#[derive(Debug, Default)]
pub struct Confirmers(BTreeMap<NodeId, Confirmer>);

#[derive(Debug, Default)]
struct Confirmer {
    /// Its own latest word, if it has given any.
    has_spare_capacity: Option<bool>,
    failures: u32,
    excluded_until: Instant,
}

/// The answers to one copy of a get, and to the questions that were sent with it.
#[derive(Debug)]
pub struct Confirmation {
    sent: Instant,
    asked: Vec<NodeId>,
    unanswered: Vec<NodeId>,
    reports: Vec<TermReport>,
    /// With the time at which to give up.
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
        self.0.entry(node).or_default().has_spare_capacity = Some(has_spare);
    }

    pub fn is_offered_by(&self, leader: NodeId) -> bool {
        self.0.get(&leader).is_some_and(|it| it.has_spare_capacity == Some(true))
    }

    /// Picks the `needed` followers to ask, if so many are fit. Any `salt` that varies spreads the load.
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
            self.0.entry(*node).or_default().failures = 0;
        }
    }

    /// Blames those who were late, or all if their answers were not enough.
    pub fn note_failure(&mut self, now: Instant, confirmation: &Confirmation) {
        let Confirmation { asked, unanswered, .. } = confirmation;
        for &node in if unanswered.is_empty() { asked } else { unanswered } {
            let confirmer = self.0.entry(node).or_default();
            // One stall fails many gets.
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

    /// Takes a follower's answer or the leader's unconfirmed one. It gives back any other, which ends
    /// the copy as it would any.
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

    /// A follower that knows of a later term than the leader's, and so perhaps of its successor.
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
