//! Parallel commit, as the logs see it.
//!
//! Home votes like any participant, and its intent names the others: that is the staging record.
//! A staged batch has committed once every vote is a durable Yes, unless home has logged its
//! abort. A Conclude then only makes that explicit.
//!
//! A poll shuts out the term that it asks about. Otherwise a deposed leader could count a late
//! vote for a batch that its successor aborts, or abort one that its successor commits.

use std::sync::Arc;

use kore_model::{Offset, PartitionId, Placed, Receipt, StreamId, Verdict};

use crate::intent::State;
use crate::{
    Attempt, Conclusion, Output, Partition, Position, Priority, Results, Share, Vote, rare,
};

/// A staging record, for the leader that has to recover it.
#[derive(Debug)]
pub struct Staged<'a> {
    pub attempt: Attempt,
    pub participants: &'a [PartitionId],
    pub has_events: bool,
    pub has_voted_yes: bool,
}

impl Partition {
    pub fn is_staged(&self, attempt: Attempt) -> bool {
        self.intents.get(&attempt).is_some_and(|intent| !intent.participants.is_empty())
    }

    pub fn staged(&self) -> impl Iterator<Item = Staged<'_>> {
        let staged = self.intents.iter().filter(|(_, intent)| !intent.participants.is_empty());
        staged.map(|(&attempt, intent)| Staged {
            attempt,
            participants: &intent.participants,
            has_events: !intent.share.events.is_empty(),
            has_voted_yes: matches!(intent.state, State::Voted(Vote::Yes { .. })),
        })
    }

    /// The receipt of a staged batch, if it is concluded after so many more events in each stream.
    pub fn foretell(
        &self,
        attempt: Attempt,
        mut results: Results,
        ahead: impl Fn(StreamId) -> u64,
    ) -> Receipt {
        let intent = &self.intents[&attempt];
        let State::Voted(Vote::Yes { results: own, .. }) = &intent.state else {
            panic!("{attempt} committed without home's vote");
        };
        results.writes.extend(&own.writes);
        let events = &intent.share.events;
        for (at, (number, event)) in events.iter().enumerate() {
            let earlier = events[..at].iter().filter(|(_, it)| it.stream == event.stream).count();
            let offset = self.next_offset(event.stream).0 + ahead(event.stream) + earlier as u64;
            let placed = Placed { partition: event.partition, offset: Offset(offset) };
            results.events.push((*number, placed));
        }
        results.into_receipt()
    }

    pub(crate) fn stage(
        &mut self,
        attempt: Attempt,
        priority: Priority,
        share: Arc<Share>,
        participants: Vec<PartitionId>,
    ) -> Option<Vote> {
        let vote = self.prepare(attempt, priority, share);
        if let Some(intent) = self.intents.get_mut(&attempt) {
            intent.participants = participants;
        }
        vote
    }

    pub(crate) fn conclude(
        &mut self,
        attempt: Attempt,
        conclusion: Conclusion,
        out: &mut Vec<Output>,
    ) -> Option<Verdict> {
        let intent = self.release(attempt)?;
        let (verdict, participants) = match (conclusion, intent.state) {
            (Conclusion::Abort, _) => return None,
            (Conclusion::Reject(rejection), _) => (Err(rejection), Vec::new()),
            (
                Conclusion::Commit { away, participants },
                State::Voted(Vote::Yes { mut results, .. }),
            ) => {
                results.merge(self.perform(&intent.share, &results, out));
                results.merge(away);
                (Ok(results.into_receipt()), participants)
            }
            (_, state) => panic!("{attempt} committed without home's vote: {state:?}"),
        };
        let id = intent.share.id.as_ref().expect("a staged batch has its ID at home");
        self.request_ids.remember(id, &verdict, self.stamp);
        self.record(attempt, participants, &verdict);
        Some(verdict)
    }

    /// The attempt's Yes, which now stays until its record settles it. With none, none will come.
    pub(crate) fn poll(&mut self, attempt: Attempt) -> Option<(Position, Results)> {
        let fence = self.fences.entry(attempt.home).or_default();
        *fence = attempt.term.max(*fence);
        match &self.intents.get(&attempt)?.state {
            State::Voted(Vote::Yes { position, results })
            | State::Released(Vote::Yes { position, results }) => {
                Some((*position, results.clone()))
            }
            _ => {
                rare!("a poll stopped a vote");
                self.release(attempt);
                None
            }
        }
    }

    pub(crate) fn is_fenced(&self, attempt: Attempt) -> bool {
        self.fences.get(&attempt.home).is_some_and(|&term| attempt.term <= term)
    }

    /// Applies and unlocks a committed share, and keeps its vote for a poll to find.
    pub(crate) fn release_early(&mut self, attempt: Attempt, at: Position, out: &mut Vec<Output>) {
        let Some(vote) = self.standing_vote(attempt).cloned() else { return };
        let Vote::Yes { position, results } = &vote else { return };
        if *position == at {
            let share = std::mem::take(&mut self.intent_mut(attempt).share);
            self.perform(&share, results, out);
            self.intent_mut(attempt).state = State::Released(vote);
            self.unlock(attempt, share.locks());
        }
    }
}
