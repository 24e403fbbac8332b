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

use super::{Message, Replica};
use crate::context::Context;

/// After this long, everybody is asked. Whoever answers is then the one asked first.
const PATIENCE: Duration = Duration::from_millis(10);
const REPEAT_PERIOD: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Call {
    term: u64,
    round: u64,
}

#[derive(Debug, Default)]
pub(super) struct RollCall {
    call: Call,
    /// The commit index when it began, until the outcome has been taken.
    index: Option<u64>,
    /// Those who have answered, ourselves included.
    present: Vec<NodeId>,
    repeat_at: Instant,
    /// A follower has said since it began that it is unfit, and so may be about to stop.
    pub is_wary: bool,
}

impl Replica {
    /// Begins a roll call, in place of any that is under way.
    pub fn call_roll(&mut self, cx: &mut Context) {
        let term = self.established_term().expect("only an established leader has reads");
        let were_enough = self.roster().has_quorum(&self.roll_call.present);
        let mut asked = std::mem::take(&mut self.roll_call.present);
        if !were_enough || self.roll_call.is_wary {
            asked = self.roster().electors().collect();
        }
        if asked.iter().any(|node| *node != cx.id() && cx.state.slow_nodes.contains(node)) {
            // A slow node may have answered first by luck. It is asked again if the others fail to.
            let quick = self.roster().electors().filter(|it| !cx.state.slow_nodes.contains(it));
            let quick: Vec<_> = quick.collect();
            if self.roster().has_quorum(&quick) {
                asked = quick;
            }
        }
        let call = Call { term, round: self.roll_call.call.round + 1 };
        self.ask(call, asked.drain(..), cx);
        asked.push(cx.id());
        let (index, repeat_at) = (self.raft.raft_log.committed, cx.now.instant + PATIENCE);
        self.roll_call =
            RollCall { call, index: Some(index), present: asked, repeat_at, is_wary: false };
    }

    /// Once a majority has answered, the index up to which the log must be applied for the reads.
    pub fn take_confirmation(&mut self) -> Option<u64> {
        let RollCall { call, index, present, .. } = &self.roll_call;
        index.filter(|_| call.term == self.raft.term && self.roster().has_quorum(present))?;
        self.roll_call.index.take()
    }

    pub fn repeat_roll_call(&mut self, cx: &mut Context) {
        let RollCall { call, index, repeat_at, .. } = self.roll_call;
        if index.is_some()
            && cx.now.instant >= repeat_at
            && self.established_term() == Some(call.term)
        {
            rare!("a roll call had to ask everybody");
            self.roll_call.repeat_at = cx.now.instant + REPEAT_PERIOD;
            self.ask(call, self.roster().electors(), cx);
        }
    }

    /// A replica that has yet to learn which terms it may have forgotten says nothing.
    pub fn answer_roll_call(&self, leader: NodeId, call: Call, cx: &mut Context) {
        if self.knows_its_term() && self.raft.term <= call.term {
            self.send(leader, Message::Present(call), cx);
        }
    }

    /// The same for a client that confirms a get.
    pub fn report_term(&self, cx: &Context) -> Option<TermReport> {
        if !self.knows_its_term() {
            return None;
        }
        Some(TermReport::new(cx.id(), self.raft.term, self.roster().electors()))
    }

    /// A row that this leader has read, with what a client needs to confirm it.
    pub fn unconfirmed_read(&self, row: Option<Row>, cx: &Context) -> UnconfirmedRead {
        let term = self.established_term().expect("only an established leader has reads");
        rare!("a get was left to its client to confirm");
        let roster = self.roster();
        UnconfirmedRead {
            row,
            leader: TermReport::new(cx.id(), term, roster.electors()),
            voters: roster.voters.iter().copied().collect(),
            outgoing: roster.outgoing.iter().copied().collect(),
        }
    }

    pub fn commit_index(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub(super) fn note_present(&mut self, follower: NodeId, call: Call) {
        let is_needed = !self.roster().has_quorum(&self.roll_call.present);
        let roll_call = &mut self.roll_call;
        if is_needed && call == roll_call.call && !roll_call.present.contains(&follower) {
            roll_call.present.push(follower);
        }
    }

    fn ask(&self, call: Call, nodes: impl Iterator<Item = NodeId>, cx: &mut Context) {
        let id = cx.id();
        nodes.filter(|&node| node != id).for_each(|it| self.send(it, Message::RollCall(call), cx));
    }
}
