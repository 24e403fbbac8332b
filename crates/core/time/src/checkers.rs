//! What the answers to a leader's ReadIndex rounds show of the time that its followers have measured.

use std::time::Duration;

use kore_model::{Instant, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::bounds::ClockReading;
use crate::{NodeTime, PAUSE_MIN};

/// A follower's time, in its answer to a ReadIndex.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FollowerTime {
    pub elapsed: Timestamp,
    /// That time has had no leap since it was this.
    pub steady_since: Timestamp,
    /// It was this when it last made up for a pause.
    pub woke: Timestamp,
    /// Whether it may yet dispute a later time, and the sum of the leaps that it knows as disputed.
    pub is_apart: bool,
    pub disputed: Duration,
    /// Whether it thinks that this time may lack a stop or a pause.
    pub is_in_doubt: bool,
}

/// The followers that have checked this replica's time, and the age of its log.
#[derive(Debug)]
pub struct Checkers {
    /// The quorum of the last round that ended, and those that have answered the open one. One that
    /// knew no time, or was ahead, is `None`.
    last: Vec<(NodeId, Option<Checker>)>,
    open: Vec<(NodeId, Option<Checker>)>,
    /// At this instant, every command in our log was at least this old.
    log_age: (Instant, Duration),
}

#[derive(Clone, Copy, Debug)]
struct Checker {
    elapsed: ClockReading,
    /// What that time was as it answered, unless it was behind ours and has lost the vote.
    answered: Option<Timestamp>,
    steady_since: Timestamp,
    woke: Timestamp,
    /// It has counted towards every round since our elapsed time was this, and was never ahead.
    checks_since: Timestamp,
}

impl Checkers {
    pub fn new(now: Instant) -> Self {
        Self { last: Vec::new(), open: Vec::new(), log_age: (now, Duration::ZERO) }
    }

    /// Our log has got a command, or a snapshot.
    pub fn note_command(&mut self, now: Instant) {
        self.log_age = (now, Duration::ZERO);
    }

    /// A follower has had the same commands as we have for this long.
    pub fn note_log_age(&mut self, age: Duration, now: Instant) {
        self.log_age = (now, age.max(self.log_age(now)));
    }

    /// How long ago the log's last command was made, at least. A pause only makes it less.
    pub fn log_age(&self, now: Instant) -> Duration {
        self.log_age.1.saturating_add(now - self.log_age.0)
    }

    /// Another leader may have had rounds before the first of our term.
    pub fn begin_round(&mut self, is_first_of_term: bool) {
        self.open.clear();
        self.last.retain(|_| !is_first_of_term);
    }

    /// A quorum has answered the open round.
    pub fn end_round(&mut self) {
        std::mem::swap(&mut self.last, &mut self.open);
    }

    /// Goes on to a round that overlaps the one that has just ended. The last answers of some
    /// followers were to that round too.
    pub fn carry_over(&mut self, has_answered: impl Fn(NodeId) -> bool) {
        self.open.clear();
        self.open.extend(self.last.iter().filter(|(node, _)| has_answered(*node)));
    }

    /// Whether a new leader must first hear what this follower's node makes of our time. The log may have
    /// lifetimes that a paused majority confirmed, which only that node knows of.
    pub fn must_await(
        &self,
        theirs: Option<FollowerTime>,
        ours: &NodeTime,
        asked: Instant,
    ) -> bool {
        let own = ours.for_leader(asked);
        let may_dispute = |it: FollowerTime| {
            it.disputed > own.disputed || it.is_apart && own.elapsed - it.elapsed > PAUSE_MIN
        };
        self.last.is_empty() && theirs.is_some_and(may_dispute)
    }

    pub fn note_answer(
        &mut self,
        from: NodeId,
        theirs: Option<FollowerTime>,
        ours: &NodeTime,
        asked: Instant,
        now: Instant,
    ) {
        let earlier = self.last.iter().find(|(node, _)| *node == from).and_then(|(_, it)| *it);
        let checker = theirs.filter(|&it| !ours.is_behind(it, now)).map(|it| Checker {
            elapsed: ClockReading::new(it.elapsed, now),
            answered: (!ours.is_ahead(it, asked)).then_some(it.elapsed),
            steady_since: it.steady_since,
            woke: it.woke,
            checks_since: earlier.map_or(ours.for_leader(now).elapsed, |it| it.checks_since),
        });
        self.open.retain(|(node, _)| *node != from);
        self.open.push((from, checker));
    }

    /// The latest elapsed time at which a follower of our quorum answered.
    pub(crate) fn answered(&self) -> Option<Timestamp> {
        self.last.iter().filter_map(|&(_, it)| it?.answered).max()
    }

    /// Whether no node of our quorum is known to have gained time since then that it had not measured.
    pub(crate) fn are_steady(&self, since: Timestamp, ours: &NodeTime) -> bool {
        let theirs = self.last.iter().filter_map(|(_, it)| *it).map(|it| it.steady_since);
        theirs.chain([ours.steady_since]).all(|it| it <= since)
    }

    /// For each node of our quorum, whether it has found since then that it had been paused.
    pub(crate) fn have_woken(
        &self,
        since: Timestamp,
        ours: &NodeTime,
    ) -> impl Iterator<Item = bool> {
        let theirs = self.last.iter().filter_map(|(_, it)| *it).map(|it| it.woke);
        theirs.chain([ours.woke]).map(move |woke| woke > since)
    }

    /// The furthest elapsed time that has been measured from every check since `since`.
    ///
    /// A stamp is no earlier than the time of any node that checked it. So a node whose time has had
    /// no leap since has measured all that it shows. It takes one node that was in every check, or
    /// else a whole quorum, which has a node of each.
    pub(crate) fn measured(&self, since: Timestamp, ours: &NodeTime) -> Option<ClockReading> {
        let steady = self.last.iter().map(|(_, it)| it.filter(|it| it.steady_since <= since));
        let own = (ours.steady_since <= since).then_some(ours.ours.elapsed.earliest);
        let by_quorum = steady.clone().map(|it| Some(it?.elapsed)).fold(own, Ord::min);
        let in_every_check = steady.flatten().filter(|it| it.checks_since <= since);
        in_every_check.map(|it| it.elapsed).max().max(by_quorum)
    }
}
