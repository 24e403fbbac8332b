//! Carries each record's verdict to its participants, until all have applied it.
//!
//! A record with events away from home takes two rounds: one to place them, and, once home has
//! logged their offsets, one to open the batch's keys.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use kore_model::{Instant, PartitionId};
use kore_partition::{Ack, Attempt, Command, Record, Results, rare};
use smallvec::SmallVec;

use crate::message::Reminder;
use crate::{Action, Context, Message};

/// Finished records are forgotten together this often, rather than by a command each.
const FORGET_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default)]
pub(crate) struct Deliveries {
    rounds: BTreeMap<Attempt, Round>,
    finished: Vec<Attempt>,
    next_forget: Instant,
}

#[derive(Clone, Debug)]
struct Round {
    unheard: SmallVec<[PartitionId; 4]>,
    /// The offsets so far, in a round that places events.
    placed: Option<Results>,
    reminder: Reminder,
}

impl Deliveries {
    /// Starts the round that the attempt's record calls for, if it has a record.
    pub fn start<C>(&mut self, attempt: Attempt, cx: &mut Context<C>) {
        let Some(record) = cx.partition.records().get(&attempt) else { return };
        let placing = record.is_placing();
        let concerned = record.participants.iter().filter(|p| p.has_events || !placing);
        let round = Round {
            unheard: concerned.map(|participant| participant.partition).collect(),
            placed: placing.then(Results::default),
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
            (Some(placed), Ack::Placed(offsets)) => placed.merge(offsets),
            (None, Ack::Settled) => {}
            _ => return rare!("an acknowledgement came from another round"),
        }
        round.unheard.swap_remove(place);
        if round.unheard.is_empty() {
            match self.rounds.remove(&attempt).and_then(|round| round.placed) {
                Some(placed) => cx.propose(Command::Complete { attempt, placed }),
                None => self.finished.push(attempt),
            }
        }
    }

    pub fn tick<C>(&mut self, cx: &mut Context<C>) {
        for (&attempt, round) in &mut self.rounds {
            if round.reminder.is_due(cx.now) {
                round.send(attempt, &cx.partition.records()[&attempt], true, cx);
            }
        }
        if cx.now >= self.next_forget && !self.finished.is_empty() {
            self.next_forget = cx.now + FORGET_PERIOD;
            cx.propose(Command::Forget(take(&mut self.finished)));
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
