//! ReadIndex: a leader confirms with a quorum that it still leads, before it serves linearizable
//! reads.
//!
//! If a quorum was in no later term at some time after a read arrived, then no later leader had
//! committed anything when it arrived. The `raft` library's ReadIndex sends a heartbeat to every
//! follower, and the responses set off appends. This one asks only as many voters as a quorum
//! needs, and changes none of Raft's state.
//!
//! A round also checks the time of a leader on a shard, which stands still while its machine is
//! paused.
//!
//! A client can also collect the terms itself. See `journal/one-round-trip-reads.md`.

use std::time::Duration;

use kore_model::{Instant, LogIndex, NodeId, Row, TermReport, UnconfirmedRead};
use kore_partition::rare;
use kore_time::{Checkers, FollowerTime, NodeTime};
use smallvec::SmallVec;

use super::RaftGroup;
use crate::context::Context;
use crate::message::{Message, ReadIndexId};
use crate::record::LogId;

/// Without a quorum after this long, the leader asks every voter. The next round begins with those
/// that answered first.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_millis(10);
const RETRY_PERIOD: Duration = Duration::from_millis(50);

/// A round may begin while others are open, once the last is half a round trip old. A read then
/// waits about a quarter of a round trip for its round to begin, and not half of one.
const OPEN_ROUNDS_MAX: usize = 3;
/// A shorter wait is not worth the messages.
const ROUND_GAP_MIN: Duration = Duration::from_micros(400);

type Voters = SmallVec<[NodeId; 4]>;

/// A leader's open rounds of ReadIndex. An answer to one counts for all before it too.
#[derive(Debug, Default)]
pub(super) struct ReadIndexState {
    /// The latest round.
    request: ReadIndexId,
    /// Oldest first.
    open: SmallVec<[OpenRound; OPEN_ROUNDS_MAX]>,
    /// The latest answer of each follower that counts towards the oldest open round.
    answers: SmallVec<[Answer; 1]>,
    /// The voters to ask: those of the last quorum, or those that were asked since.
    quorum: Voters,
    /// How long the last round took.
    round_trip: Duration,
    retry_at: Instant,
    /// Whether a follower has reported since the round began that it cannot lead. Its node may be
    /// about to stop, so the next round asks every voter.
    pub must_ask_all: bool,
}

#[derive(Clone, Copy, Debug)]
struct OpenRound {
    number: u64,
    began: Instant,
    /// The commit index when it began.
    index: LogIndex,
}

#[derive(Clone, Copy, Debug)]
struct Answer {
    follower: NodeId,
    round: OpenRound,
}

impl RaftGroup {
    /// Begins a round, in place of any that are under way. It asks the voters that made up the last
    /// quorum.
    pub fn begin_read_index(&mut self, cx: &mut Context) {
        self.read_index.must_ask_all |= !self.read_index.open.is_empty();
        self.read_index.open.clear();
        self.read_index.answers.clear();
        self.read_index.retry_at = cx.now.instant + FIRST_ANSWER_TIMEOUT;
        self.checkers.begin_round(self.read_index.request.term != self.term());
        self.open_round(cx);
    }

    /// Begins a round beside those that are open, unless it is too soon. Returns whether it did.
    pub fn try_overlap_read_index(&mut self, cx: &mut Context) -> bool {
        let ReadIndexState { open, round_trip, .. } = &self.read_index;
        let is_old =
            |it: &OpenRound| cx.now.instant - it.began >= ROUND_GAP_MIN.max(*round_trip / 2);
        let is_due = open.len() < OPEN_ROUNDS_MAX && open.last().is_some_and(is_old);
        if is_due {
            self.open_round(cx);
        }
        is_due
    }

    pub fn open_rounds(&self) -> u64 {
        self.read_index.open.len() as u64
    }

    fn open_round(&mut self, cx: &mut Context) {
        let term = self.established_term().expect("only an established leader has reads");
        let mut asked = std::mem::take(&mut self.read_index.quorum);
        if self.read_index.must_ask_all || !self.membership().has_quorum(&asked) {
            asked = self.membership().all_voters().collect();
        }
        if asked.iter().any(|node| *node != cx.id() && cx.state.health.slow_nodes.contains(node)) {
            // A slow node may have answered first by luck. It is asked again if the others do not
            // answer.
            let quick = self
                .membership()
                .all_voters()
                .filter(|it| !cx.state.health.slow_nodes.contains(it));
            let quick: Voters = quick.collect();
            if self.membership().has_quorum(&quick) {
                asked = quick;
            }
        }
        let (number, index) = (self.read_index.request.round + 1, self.commit_index());
        let request = ReadIndexId { term, round: number };
        self.send_read_index(request, asked.iter().copied(), cx);
        let state = &mut self.read_index;
        (state.request, state.quorum, state.must_ask_all) = (request, asked, false);
        state.open.push(OpenRound { number, began: cx.now.instant, index });
    }

    /// Makes the next round ask every voter.
    pub fn ask_all_voters(&mut self) {
        self.read_index.must_ask_all = true;
    }

    /// Ends the rounds that a quorum has acknowledged, if there are any. Returns the index that must be
    /// applied before their reads are served.
    pub fn take_read_index(&mut self, cx: &Context) -> Option<LogIndex> {
        let ReadIndexState { request, open, answers, .. } = &self.read_index;
        let latest = *open.last()?;
        if !(self.is_acked(cx) && request.term == self.term()) {
            return None;
        }
        let round = answers.iter().map(|it| it.round).min_by_key(|it| it.number).unwrap_or(latest);
        let (clocks, now) = (self.checked_time(cx), cx.now);
        // The whole quorum may have been paused with us.
        if clocks.is_some_and(|it| {
            it.may_have_woken(round.began, (now.wall, now.is_synchronised), now.instant)
        }) {
            return None;
        }
        let acked = self.acked(cx);
        let state = &mut self.read_index;
        state.open.retain(|it| it.number > round.number);
        state.answers.retain(|it| it.round.number > round.number);
        self.checkers.end_round();
        self.checkers.carry_over(|node| state.answers.iter().any(|it| it.follower == node));
        (state.quorum, state.round_trip) = (acked, now.instant - round.began);
        if let Some(oldest) = state.open.first() {
            state.retry_at = oldest.began + FIRST_ANSWER_TIMEOUT;
        }
        Some(round.index)
    }

    /// The voters that count towards the oldest open round, including this one.
    fn acked(&self, cx: &Context) -> Voters {
        let mut acked = Voters::new();
        acked.push(cx.id());
        self.read_index.answers.iter().for_each(|it| acked.push(it.follower));
        acked
    }

    /// Whether those are a quorum. Mostly they are too few, which needs no look at who they are.
    #[inline]
    fn is_acked(&self, cx: &Context) -> bool {
        let membership = self.membership();
        self.read_index.answers.len() >= membership.voters.len() / 2
            && membership.has_quorum(&self.acked(cx))
    }

    /// The time that this group's rounds check. The control group's check none.
    fn checked_time<'a>(&self, cx: &'a Context) -> Option<&'a NodeTime> {
        self.group.data_group().and(cx.state.clock.as_ref())
    }

    /// Asks every voter, if the round is overdue.
    pub fn retry_read_index(&mut self, cx: &mut Context) {
        let ReadIndexState { request, retry_at, .. } = self.read_index;
        if self.open_rounds() > 0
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
            self.send_plain(leader, Message::ReadIndexAck(request, time, log_age), cx);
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

    pub fn receive_read_index_ack(
        &mut self,
        follower: NodeId,
        request: ReadIndexId,
        time: Option<FollowerTime>,
        (log_id, age): (LogId, Duration),
        cx: &Context,
    ) {
        if log_id == self.last_log_id() {
            self.checkers.note_log_age(age, cx.now.instant);
        }
        self.note_read_index_ack(follower, request, time, cx)
    }

    /// Counts an acknowledgement, unless our time differs from the follower's. The round is then
    /// repeated until heartbeats have told us the time.
    fn note_read_index_ack(
        &mut self,
        follower: NodeId,
        request: ReadIndexId,
        time: Option<FollowerTime>,
        cx: &Context,
    ) {
        let state = &self.read_index;
        let round = state.open.iter().find(|it| it.number == request.round);
        let Some(&round) = round.filter(|_| request.term == state.request.term) else { return };
        let (clocks, began, now) = (self.checked_time(cx), round.began, cx.now.instant);
        if clocks.is_some_and(|it| it.may_be_wrong(time, began, now))
            || clocks.is_some_and(|it| self.checkers.must_await(time, it, began))
        {
            return;
        }
        match state.answers.iter().position(|it| it.follower == follower) {
            Some(at) if state.answers[at].round.number < round.number => {
                self.read_index.answers[at].round = round
            }
            None if !self.is_acked(cx) => self.read_index.answers.push(Answer { follower, round }),
            _ => return,
        }
        if let Some(clocks) = clocks {
            self.checkers.note_answer(follower, time, clocks, began, now);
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
            self.send_plain(node, Message::ReadIndex(request), cx);
        }
    }
}
