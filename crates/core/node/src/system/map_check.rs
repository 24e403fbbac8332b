//! Finds out, when the driver asks, whether the node's map is current.
//!
//! A node's map may be of any age, because the node may be starting, cut off or on an old disk. So
//! the node asks the control group's leader, which answers with its map's version after a round of
//! ReadIndex. A map of that version has every change that was acknowledged before the question.
//!
//! Nothing is written, so a node whose disk is full still gets its answer, and can delete events.
//! Nothing is sent again either: the driver repeats its question.
//!
//! The link to the leader may be broken. So once a node has gone unanswered for a while, the followers
//! ask on its behalf. Their questions are later than its own, so their answers hold for it too.
//!
//! A node also asks for its own sake, if a replica on probation has no peer by its map. The group may
//! have grown since that map. If that is the control group's only voter, nobody can answer, and no
//! timer could stand in. It waits for a newer map or for `trust-disk`, unless its cluster can never
//! have [another node](crate::NodeConfig::is_single_node).
//!
//! See `journal/member-is-its-disk.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, LogIndex, NodeId, Term};

use super::announce;
use crate::Effect;
use crate::context::Context;
use crate::envelope::PeerMessage;
use crate::local_message::LocalMessage;
use crate::message::MapQuestion;
use crate::replica::RaftGroup;

/// A node that has had no answer for this long asks the followers to relay its questions.
const RELAY_AFTER: Duration = Duration::from_millis(500);

/// Both sides of the exchange: that of the node that asks, and that of the control group's leader.
#[derive(Debug, Default)]
pub(super) struct MapCheck {
    /// An answer that waits for our map to reach its version.
    answer: Option<(Instant, u64)>,
    /// Each node's last question, of those that wait for the next round of ReadIndex.
    questions: BTreeMap<NodeId, MapQuestion>,
    round: Option<Round>,
    /// The numbers of the last round that was asked for by [`Self::want_round`], begun, and ended.
    rounds_wanted: u64,
    rounds_begun: u64,
    pub rounds_ended: u64,
    /// When we first asked since the last answer.
    unanswered_since: Option<Instant>,
    /// The question that we relay for each node, and when it came.
    relayed: BTreeMap<NodeId, (MapQuestion, Instant)>,
    is_awaited_by_shards: bool,
}

/// A round of ReadIndex, with the questions that came before it began.
#[derive(Debug)]
struct Round {
    term: Term,
    index: Option<LogIndex>,
    questions: BTreeMap<NodeId, MapQuestion>,
}

impl MapCheck {
    /// Asks every replica of the control group, because most nodes do not know which one leads.
    pub fn ask(&mut self, asked: Instant, cx: &mut Context) {
        let now = cx.now.instant;
        let wants_relay = now - *self.unanswered_since.get_or_insert(now) >= RELAY_AFTER;
        Self::send_question(asked, wants_relay, cx);
    }

    /// Asks for a round of ReadIndex that begins after now, and returns its number.
    pub fn want_round(&mut self) -> u64 {
        self.rounds_wanted = self.rounds_begun + 1;
        self.rounds_wanted
    }

    pub fn ask_for_shards(&mut self, cx: &mut Context) {
        self.is_awaited_by_shards = true;
        self.ask(cx.now.instant, cx);
    }

    fn send_question(asked: Instant, wants_relay: bool, cx: &mut Context) {
        let question = MapQuestion { incarnation: cx.state.config.incarnation, asked, wants_relay };
        for node in Vec::from_iter(cx.state.map.control.holders()) {
            cx.send(node, GroupId::Control, PeerMessage::MapQuestion(question));
        }
    }

    pub fn hear_question(&mut self, from: NodeId, question: MapQuestion, cx: &mut Context) {
        self.questions.insert(from, question);
        if question.wants_relay && from != cx.id() {
            let now = cx.now.instant;
            // A question that waits is kept, or a fast asker would outrun every answer.
            let (kept, came) = self.relayed.entry(from).or_insert((question, now));
            if now - *came >= RELAY_AFTER {
                (*kept, *came) = (question, now);
            }
            Self::send_question(now, false, cx);
        }
    }

    pub fn hear_answer(&mut self, question: MapQuestion, version: u64, cx: &mut Context) {
        if question.incarnation != cx.state.config.incarnation {
            return;
        }
        (self.answer, self.unanswered_since) = (Some((question.asked, version)), None);
        self.relayed.retain(|&node, &mut (theirs, came)| {
            let is_answered = came <= question.asked;
            if is_answered {
                cx.send(
                    node,
                    GroupId::Control,
                    PeerMessage::MapAnswer { question: theirs, version },
                );
            }
            !is_answered
        });
    }

    /// Ends an iteration. The node's map must by now have all that `control` has applied.
    pub fn finish(&mut self, control: Option<&mut RaftGroup>, cx: &mut Context) {
        let ours = cx.state.map.version;
        if let Some((as_of, _)) = self.answer.take_if(|&mut (_, version)| version <= ours) {
            cx.effects.push(Effect::MapCurrent { as_of });
            if std::mem::take(&mut self.is_awaited_by_shards) {
                cx.send_to_shards(&LocalMessage::MapCurrent(as_of));
            }
            if !cx.state.disk.is_map_checked {
                announce(LocalMessage::MapChecked, cx);
            }
        }
        let Some((term, control)) = control.and_then(|it| Some((it.established_term()?, it)))
        else {
            self.questions.clear();
            self.round = None;
            return;
        };
        self.round.take_if(|round| round.term != term);
        let is_wanted = !self.questions.is_empty() || self.rounds_wanted > self.rounds_begun;
        if self.round.is_none() && is_wanted {
            self.rounds_begun += 1;
            control.begin_read_index(cx);
            let questions = std::mem::take(&mut self.questions);
            self.round = Some(Round { term, index: None, questions });
        }
        let Some(round) = &mut self.round else { return };
        control.retry_read_index(cx);
        round.index = round.index.or_else(|| control.take_read_index(cx));
        if round.index.is_some_and(|index| index <= control.applied_index()) {
            for (node, question) in std::mem::take(&mut round.questions) {
                cx.send(node, GroupId::Control, PeerMessage::MapAnswer { question, version: ours });
            }
            (self.round, self.rounds_ended) = (None, self.rounds_begun);
        }
    }
}
