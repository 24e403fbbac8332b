//! Concludes the batches that earlier leaders left staged, by polling their participants.
//!
//! Their callers may have been told offsets. So they are published in order, and until they are,
//! this partition publishes nothing else.

use std::collections::BTreeMap;

use kore_model::PartitionId;
use kore_partition::{
    Attempt, Command, Conclusion, Decision, Participant, Position, Results, rare,
};

use crate::message::Reminder;
use crate::{Action, Context, Message};

#[derive(Clone, Debug, Hash)]
pub(crate) struct Recovery {
    polls: BTreeMap<Attempt, Poll>,
    reminder: Reminder,
}

#[derive(Clone, Debug, Hash)]
struct Poll {
    unheard: Vec<PartitionId>,
    participants: Vec<Participant>,
    away: Results,
    has_events: bool,
}

impl Recovery {
    pub fn new<C>(cx: &mut Context<C>) -> Self {
        let mut polls = BTreeMap::new();
        for staged in cx.partition.staged() {
            if staged.has_voted_yes {
                let (unheard, has_events) = (staged.participants.to_vec(), staged.has_events);
                let (participants, away) = Default::default();
                polls.insert(staged.attempt, Poll { unheard, participants, away, has_events });
            } else {
                cx.conclude(staged.attempt, Conclusion::Abort);
            }
        }
        let recovery = Self { polls, reminder: Reminder::new(cx.now) };
        recovery.ask(false, cx);
        recovery
    }

    pub fn holds_events_back(&self) -> bool {
        self.polls.values().any(|poll| poll.has_events)
    }

    pub fn count<C>(
        &mut self,
        attempt: Attempt,
        from: PartitionId,
        yes: Option<(Position, Results)>,
        cx: &mut Context<C>,
    ) {
        let Some(poll) = self.polls.get_mut(&attempt) else { return };
        let Some(place) = poll.unheard.iter().position(|&it| it == from) else { return };
        poll.unheard.swap_remove(place);
        if let Some((position, results)) = yes {
            poll.participants.push(Participant::plain(from, position));
            poll.away.merge(results);
        } else {
            rare!("recovery aborted a staged batch");
            for &Participant { partition, position, .. } in &poll.participants {
                let (position, decision) = (Some(position), Decision::Abort);
                cx.send(partition, Message::Resolve { attempt, position, decision });
            }
            self.polls.remove(&attempt);
            cx.conclude(attempt, Conclusion::Abort);
        }
        self.commit_in_order(cx);
    }

    pub fn tick<C>(&mut self, cx: &mut Context<C>) {
        if !self.polls.is_empty() && self.reminder.is_due(cx.now) {
            self.ask(true, cx);
        }
    }

    fn commit_in_order<C>(&mut self, cx: &mut Context<C>) {
        let mut is_turn = true;
        self.polls.retain(|&attempt, poll| {
            if !poll.unheard.is_empty() || (poll.has_events && !is_turn) {
                is_turn &= !poll.has_events;
                return true;
            }
            rare!("recovery committed a staged batch");
            let (away, participants) = (poll.away.clone(), poll.participants.clone());
            let conclusion = Conclusion::Commit { away, participants };
            cx.propose(Command::Conclude { attempt, conclusion, can_wait: false });
            false
        });
    }

    fn ask<C>(&self, again: bool, cx: &mut Context<C>) {
        for (&attempt, poll) in &self.polls {
            let ask = |&to| Action::Send { to, message: Message::Poll { attempt }, again };
            cx.actions.extend(poll.unheard.iter().map(ask));
        }
    }
}
