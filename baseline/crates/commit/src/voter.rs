//! A leader's part in batches whose home is elsewhere.
//!
//! It decides nothing itself: it passes messages into the log, and answers with what comes out.
//! So a vote or an acknowledgement always tells of something that survives this leader.

use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashSet;
use kore_model::Instant;
use kore_partition::{Ack, Attempt, Command, Decision, Position, Priority, Share, Vote, rare};

use crate::{Action, Context, Message};

/// An intent is asked about once it has seen two of these go by. Nearly all are settled within
/// a few milliseconds, unasked.
const INQUIRY_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub(crate) struct Voter {
    /// In the log and not yet applied. A repeat of either is dropped, to spare a slow log.
    preparing: HashSet<Attempt>,
    resolving: HashSet<Attempt>,
    next_inquiry: Instant,
    /// The partition's position at the last round of inquiries.
    old: Position,
}

impl Voter {
    pub fn new<C>(cx: &Context<C>) -> Self {
        let (preparing, resolving) = Default::default();
        Self { preparing, resolving, next_inquiry: cx.now, old: cx.partition.position() }
    }

    pub fn prepare<C>(
        &mut self,
        attempt: Attempt,
        priority: Priority,
        share: Arc<Share>,
        cx: &mut Context<C>,
    ) {
        if let Some(vote) = cx.partition.standing_vote(attempt) {
            rare!("a vote was repeated");
            cx.send(attempt.home, Message::Vote { attempt, vote: vote.clone() });
        } else if !cx.partition.has_intent(attempt) && self.preparing.insert(attempt) {
            cx.propose(Command::Prepare { attempt, priority, share });
        }
    }

    pub fn prepared<C>(&mut self, attempt: Attempt, vote: Option<Vote>, cx: &mut Context<C>) {
        self.preparing.remove(&attempt);
        if let Some(vote) = vote {
            cx.send(attempt.home, Message::Vote { attempt, vote });
        }
    }

    pub fn resolve<C>(
        &mut self,
        attempt: Attempt,
        position: Option<Position>,
        decision: Decision,
        cx: &mut Context<C>,
    ) {
        let is_here = cx.partition.has_intent(attempt) || self.preparing.contains(&attempt);
        if (is_here || decision != Decision::Abort) && self.resolving.insert(attempt) {
            cx.propose(Command::Resolve { attempt, position, decision });
        }
    }

    pub fn resolved<C>(&mut self, attempt: Attempt, ack: Option<Ack>, cx: &mut Context<C>) {
        self.resolving.remove(&attempt);
        if let Some(ack) = ack {
            cx.send(attempt.home, Message::Ack { attempt, ack });
        }
    }

    pub fn tick<C>(&mut self, cx: &mut Context<C>) {
        if cx.now < self.next_inquiry {
            return;
        }
        for (attempt, position) in cx.partition.unsettled(self.old) {
            if !self.resolving.contains(&attempt) {
                let message = Message::Inquire { attempt, position };
                cx.actions.push(Action::Send { to: attempt.home, message, again: true });
            }
        }
        (self.next_inquiry, self.old) = (cx.now + INQUIRY_PERIOD, cx.partition.position());
    }
}
