//! ReadIndex: a leader confirms with a quorum that it still leads, before it serves linearizable
//! reads.
//!
//! If a quorum was in no later term at some time after a read arrived, then no later leader had
//! committed anything when it arrived. The `raft` library's ReadIndex sends a heartbeat to every
//! follower, and the responses set off appends. This one asks only as many voters as a quorum
//! needs, and changes none of Raft's state.
//!
//! A round also checks a partition's leader's time, which stands still while its machine is paused.
//!
//! A client can also collect the terms itself. See `journal/one-round-trip-reads.md`.

use std::time::Duration;

use kore_model::{Instant, LogIndex, NodeId, Row, TermReport, UnconfirmedRead};
use kore_partition::rare;
use kore_time::{Checkers, FollowerTime};

use super::RaftGroup;
use crate::context::Context;
use crate::message::{Message, ReadIndexId};

/// Without a quorum after this long, the leader asks every voter. The next round begins with those
/// that answered first.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_millis(10);
const RETRY_PERIOD: Duration = Duration::from_millis(50);

/// A leader's latest round of ReadIndex.
#[derive(Debug, Default)]
pub(super) struct ReadIndexState {
    request: ReadIndexId,
    /// The commit index when the round began. It is `None` once the result has been taken.
    index: Option<LogIndex>,
    /// The voters that have acknowledged the round, including this one.
    acked: Vec<NodeId>,
    began: Instant,
    retry_at: Instant,
    /// Whether a follower has reported since the round began that it cannot lead. Its node may be
    /// about to stop, so the next round asks every voter.
    pub must_ask_all: bool,
}

impl RaftGroup {
    /// Begins a round, in place of any that is under way. It asks the voters that made up the last
    /// quorum.
    pub fn begin_read_index(&mut self, cx: &mut Context) {
        let term = self.established_term().expect("only an established leader has reads");
        let were_enough = self.membership().has_quorum(&self.read_index.acked);
        let mut asked = std::mem::take(&mut self.read_index.acked);
        if !were_enough || self.read_index.must_ask_all {
            asked = self.membership().all_voters().collect();
        }
        if asked.iter().any(|node| *node != cx.id() && cx.state.health.slow_nodes.contains(node)) {
            // A slow node may have answered first by luck. It is asked again if the others do not
            // answer.
            let quick = self
                .membership()
                .all_voters()
                .filter(|it| !cx.state.health.slow_nodes.contains(it));
            let quick: Vec<_> = quick.collect();
            if self.membership().has_quorum(&quick) {
                asked = quick;
            }
        }
        self.checkers.begin_round(self.read_index.request.term != term);
        let request = ReadIndexId { term, round: self.read_index.request.round + 1 };
        self.send_read_index(request, asked.drain(..), cx);
        asked.push(cx.id());
        let (index, retry_at) = (self.commit_index(), cx.now.instant + FIRST_ANSWER_TIMEOUT);
        self.read_index = ReadIndexState {
            request,
            index: Some(index),
            acked: asked,
            began: cx.now.instant,
            retry_at,
            must_ask_all: false,
        };
    }

    /// Makes the next round ask every voter.
    pub fn ask_all_voters(&mut self) {
        self.read_index.must_ask_all = true;
    }

    /// Once a quorum has acknowledged the round, returns the index that must be applied before its
    /// reads are served.
    pub fn take_read_index(&mut self) -> Option<LogIndex> {
        let ReadIndexState { request, index, acked, .. } = &self.read_index;
        index.filter(|_| request.term == self.term() && self.membership().has_quorum(acked))?;
        self.checkers.end_round();
        self.read_index.index.take()
    }

    /// Asks every voter, if the round is overdue.
    pub fn retry_read_index(&mut self, cx: &mut Context) {
        let ReadIndexState { request, index, retry_at, .. } = self.read_index;
        if index.is_some()
            && cx.now.instant >= retry_at
            && self.established_term() == Some(request.term)
        {
            rare!("a ReadIndex had to ask every voter");
            self.read_index.retry_at = cx.now.instant + RETRY_PERIOD;
            self.send_read_index(request, self.membership().all_voters(), cx);
        }
    }

    /// Acknowledges a round, unless we are in a later term. A replica in the first stage of
    /// [probation](super::recovery) does not answer, because it may have forgotten a later term.
    pub fn answer_read_index(&self, leader: NodeId, request: ReadIndexId, cx: &mut Context) {
        if self.recovery.knows_its_term() && self.term() <= request.term {
            let time = cx.state.clock.map(|clocks| clocks.for_leader(cx.now.instant));
            let log_age = (self.last_log_id(), self.checkers.log_age(cx.now.instant));
            self.send(leader, Message::ReadIndexAck(request, time, log_age), cx);
        }
    }

    /// Reports our term to a client that is confirming a get itself, under the same rule.
    pub fn report_term(&self, cx: &Context) -> Option<TermReport> {
        if !self.recovery.knows_its_term() {
            return None;
        }
        Some(TermReport::new(cx.id(), self.term(), self.membership().all_voters()))
    }

    /// Wraps a row that this leader has read with what a client needs to confirm the read.
    pub fn unconfirmed_read(&self, row: Option<Row>, cx: &Context) -> UnconfirmedRead {
        let term = self.established_term().expect("only an established leader has reads");
        rare!("a get was left to its client to confirm");
        let membership = self.membership();
        UnconfirmedRead {
            row,
            leader: TermReport::new(cx.id(), term, membership.all_voters()),
            voters: membership.voters.iter().copied().collect(),
            outgoing: membership.outgoing.iter().copied().collect(),
        }
    }

    pub fn checkers(&self) -> &Checkers {
        &self.checkers
    }

    pub fn commit_index(&self) -> LogIndex {
        LogIndex(self.raft.raft_log.committed)
    }

    /// Counts an acknowledgement, unless our time may be behind the follower's. The round is then
    /// repeated until heartbeats have told us the time.
    pub(super) fn note_read_index_ack(
        &mut self,
        follower: NodeId,
        request: ReadIndexId,
        time: Option<FollowerTime>,
        cx: &Context,
    ) {
        let clocks = self.group.data_group().and(cx.state.clock);
        let (began, now) = (self.read_index.began, cx.now.instant);
        if clocks.is_some_and(|it| it.may_lag(time, began, now))
            || clocks.is_some_and(|it| self.checkers.must_await(time, &it, began))
        {
            return;
        }
        let is_needed = !self.membership().has_quorum(&self.read_index.acked);
        let read_index = &mut self.read_index;
        if is_needed && request == read_index.request && !read_index.acked.contains(&follower) {
            read_index.acked.push(follower);
            if let Some(clocks) = &clocks {
                self.checkers.note_answer(follower, time, clocks, now);
            }
        }
    }

    fn send_read_index(
        &self,
        request: ReadIndexId,
        nodes: impl Iterator<Item = NodeId>,
        cx: &mut Context,
    ) {
        let id = cx.id();
        for node in nodes.filter(|&node| node != id) {
            self.send(node, Message::ReadIndex(request), cx);
        }
    }
}
