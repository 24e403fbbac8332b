//! Carries each record's verdict to its participants, until all have applied it.
//!
//! A record with events away from home takes two rounds: one to place them, and, once home has
//! logged their offsets, one to open the batch's keys.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use hashbrown::HashMap;
use kore_model::{Instant, PartitionId};
use kore_partition::{Ack, Attempt, Command, Record, Results, Unordered, rare};
use smallvec::SmallVec;

use crate::message::Reminder;
use crate::{Action, Context, Message};

/// Finished records are forgotten together this often, rather than by a command each.
const FORGET_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Deliveries {
    rounds: Unordered<HashMap<Attempt, Round>>,
    finished: Vec<Attempt>,
    next_forget: Instant,
}

#[derive(Clone, Debug, Hash)]
struct Round {
    unheard: SmallVec<[PartitionId; 4]>,
    /// The offsets so far, in a round that places events.
    placed: Option<Box<Results>>,
    reminder: Reminder,
}

impl Deliveries {
    /// Starts the round that the attempt's record calls for, if it has a record.
    pub fn start<C>(&mut self, attempt: Attempt, cx: &mut Context<C>) {
        let Some(record) = cx.partition.record(attempt) else { return };
        let placing = record.is_placing();
        let concerned = record.participants.iter().filter(|p| p.has_events || !placing);
        let round = Round {
            unheard: concerned.map(|participant| participant.partition).collect(),
            placed: placing.then(Box::default),
            reminder: Reminder::new(cx.now),
        };
        round.send(attempt, record, false, cx);
        self.rounds.insert(attempt, round);
    }

    pub fn acknowledged<C>(
        &mut self,
        attempt: Attempt,
        from: PartitionId,
        ack: Ack,
        cx: &mut Context<C>,
    ) {
        let Some(round) = self.rounds.get_mut(&attempt) else { return };
        let Some(place) = round.unheard.iter().position(|&partition| partition == from) else {
            return;
        };
        match (&mut round.placed, ack) {
            (Some(placed), Ack::Placed(offsets)) => placed.merge(&offsets),
            (None, Ack::Settled) => {}
            _ => return rare!("an acknowledgement came from another round"),
        }
        round.unheard.swap_remove(place);
        if round.unheard.is_empty() {
            match self.rounds.remove(&attempt).and_then(|round| round.placed) {
                Some(placed) => cx.propose(Command::Complete { attempt, placed: *placed }),
                None => self.finished.push(attempt),
            }
        }
    }

    pub fn tick<C>(&mut self, cx: &mut Context<C>) {
        let now = cx.now;
        self.repeat(|round| round.reminder.is_due(now), true, cx);
        if now >= self.next_forget {
            self.forget(cx);
        }
    }

    pub fn follow<C>(&mut self, moved: &BTreeSet<PartitionId>, cx: &mut Context<C>) {
        self.repeat(|round| round.unheard.iter().any(|it| moved.contains(it)), false, cx);
    }

    pub fn forget<C>(&mut self, cx: &mut Context<C>) {
        if !self.finished.is_empty() {
            self.next_forget = cx.now + FORGET_PERIOD;
            cx.propose(Command::Forget(take(&mut self.finished)));
        }
    }

    fn repeat<C>(&mut self, is_due: impl Fn(&mut Round) -> bool, again: bool, cx: &mut Context<C>) {
        let rounds = self.rounds.iter_mut();
        let mut due: Vec<_> =
            rounds.filter_map(|(&by, round)| is_due(round).then_some(by)).collect();
        due.sort_unstable();
        for attempt in due {
            let record = cx.partition.record(attempt).expect("a record outlasts its rounds");
            self.rounds[&attempt].send(attempt, record, again, cx);
        }
    }
}

impl Round {
    fn send<C>(&self, attempt: Attempt, record: &Record, again: bool, cx: &mut Context<C>) {
        for participant in &record.participants {
            let (to, position) = (participant.partition, participant.position);
            if self.unheard.contains(&to)
                && let Some(decision) = record.decision(to, position)
            {
                let message = Message::Resolve { attempt, position: Some(position), decision };
                cx.actions.push(Action::Send { to, message, again });
            }
        }
    }
}
