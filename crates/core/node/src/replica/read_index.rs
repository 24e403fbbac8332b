//! Finds out whether a leader still leads, for reads.
//!
//! If a majority has been in no later term at some time after a read arrived, no other leader
//! had committed anything when it did. This is Raft's ReadIndex. The library does it with a
//! heartbeat to every follower, whose answers set off appends; a roll call asks only as many as it
//! needs, and does not disturb Raft at all.

use std::time::Duration;

use kore_model::{Instant, NodeId, Row, TermReport, UnconfirmedRead};
use kore_partition::rare;
use serde::{Deserialize, Serialize};

use super::{Message, RaftGroup};
use crate::context::Context;

/// After this long, everybody is asked. Whoever answers is then the one asked first.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_millis(10);
const RETRY_PERIOD: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReadIndexId {
    term: u64,
    round: u64,
}

#[derive(Debug, Default)]
pub(super) struct ReadIndexState {
    request: ReadIndexId,
    /// The commit index when it began, until the outcome has been taken.
    index: Option<u64>,
    /// Those who have answered, ourselves included.
    acked: Vec<NodeId>,
    retry_at: Instant,
    /// A follower has said since it began that it is unfit, and so may be about to stop.
    pub must_ask_all: bool,
}

impl RaftGroup {
    /// Begins a roll call, in place of any that is under way.
    pub fn begin_read_index(&mut self, cx: &mut Context) {
        let term = self.established_term().expect("only an established leader has reads");
        let were_enough = self.membership().has_quorum(&self.read_index.acked);
        let mut asked = std::mem::take(&mut self.read_index.acked);
        if !were_enough || self.read_index.must_ask_all {
            asked = self.membership().all_voters().collect();
        }
        if asked.iter().any(|node| *node != cx.id() && cx.state.slow_nodes.contains(node)) {
            // A slow node may have answered first by luck. It is asked again if the others fail to.
            let quick =
                self.membership().all_voters().filter(|it| !cx.state.slow_nodes.contains(it));
            let quick: Vec<_> = quick.collect();
            if self.membership().has_quorum(&quick) {
                asked = quick;
            }
        }
        let request = ReadIndexId { term, round: self.read_index.request.round + 1 };
        self.send_read_index(request, asked.drain(..), cx);
        asked.push(cx.id());
        let (index, retry_at) =
            (self.raft.raft_log.committed, cx.now.instant + FIRST_ANSWER_TIMEOUT);
        self.read_index = ReadIndexState {
            request,
            index: Some(index),
            acked: asked,
            retry_at,
            must_ask_all: false,
        };
    }

    /// Once a majority has answered, the index up to which the log must be applied for the reads.
    pub fn take_read_index(&mut self) -> Option<u64> {
        let ReadIndexState { request, index, acked, .. } = &self.read_index;
        index.filter(|_| request.term == self.raft.term && self.membership().has_quorum(acked))?;
        self.read_index.index.take()
    }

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

    /// A replica that has yet to learn which terms it may have forgotten says nothing.
    pub fn answer_read_index(&self, leader: NodeId, request: ReadIndexId, cx: &mut Context) {
        if self.knows_its_term() && self.raft.term <= request.term {
            self.send(leader, Message::ReadIndexAck(request), cx);
        }
    }

    /// The same for a client that confirms a get.
    pub fn report_term(&self, cx: &Context) -> Option<TermReport> {
        if !self.knows_its_term() {
            return None;
        }
        Some(TermReport::new(cx.id(), self.raft.term, self.membership().all_voters()))
    }

    /// A row that this leader has read, with what a client needs to confirm it.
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

    pub fn commit_index(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub(super) fn note_read_index_ack(&mut self, follower: NodeId, request: ReadIndexId) {
        let is_needed = !self.membership().has_quorum(&self.read_index.acked);
        let read_index = &mut self.read_index;
        if is_needed && request == read_index.request && !read_index.acked.contains(&follower) {
            read_index.acked.push(follower);
        }
    }

    fn send_read_index(
        &self,
        request: ReadIndexId,
        nodes: impl Iterator<Item = NodeId>,
        cx: &mut Context,
    ) {
        let id = cx.id();
        nodes
            .filter(|&node| node != id)
            .for_each(|it| self.send(it, Message::ReadIndex(request), cx));
    }
}
