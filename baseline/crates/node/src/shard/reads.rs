//! Linearizable reads at a leader, with no help from any clock.
//!
//! A read is answered only after a majority has confirmed the leader in a round that began after
//! the read arrived, and the log is applied as far as it was committed then. All the reads that
//! arrive during one round share the next.

use std::collections::VecDeque;
use std::mem::take;

use kore_commit::Plan;
use kore_model::{Instant, Invalid, Refusal, Response};
use kore_partition::{Lookup, Partition, Position, rare};

use crate::Caller;
use crate::job::Query;
use crate::turn::Turn;

/// Far more than one round gathers, unless the majority is gone or the key is stuck.
const READS_MAX: usize = 16_384;

#[derive(Debug)]
pub(super) struct Read {
    pub caller: Caller,
    pub query: Query,
    pub deadline: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Reads {
    gathering: Vec<Read>,
    round: u64,
    confirming: Vec<Read>,
    is_round_open: bool,
    /// With the index that must be applied first.
    confirmed: VecDeque<(u64, Vec<Read>)>,
    /// For intents made by this position.
    waiting: Vec<(Position, Read)>,
}

impl Reads {
    pub fn is_full(&self) -> bool {
        self.gathering.len() + self.waiting.len() >= READS_MAX
    }

    pub fn push(&mut self, read: Read) {
        self.gathering.push(read);
    }

    /// The number of a round to start, if one is called for.
    pub fn next_round(&mut self) -> Option<u64> {
        if self.is_round_open || self.gathering.is_empty() {
            return None;
        }
        (self.confirming, self.is_round_open) = (take(&mut self.gathering), true);
        self.round += 1;
        Some(self.round)
    }

    pub fn confirm(&mut self, round: &[u8], index: u64) {
        if round == self.round.to_le_bytes() && take(&mut self.is_round_open) {
            self.confirmed.push_back((index, take(&mut self.confirming)));
        }
    }

    /// Answers the reads that can be answered, and returns those that must go through the log.
    pub fn serve(
        &mut self,
        partition: &Partition,
        applied: u64,
        turn: &mut Turn,
    ) -> Vec<(Caller, Plan, Instant)> {
        while self.confirmed.front().is_some_and(|(index, _)| *index <= applied) {
            let (_, reads) = self.confirmed.pop_front().expect("it is there");
            self.waiting.extend(reads.into_iter().map(|read| (partition.position(), read)));
        }
        let mut locking = Vec::new();
        self.waiting.retain(|(began, Read { caller, query, deadline })| {
            let (lookup, dropped): (_, fn(_) -> _) = match query {
                Query::Row(_, key) => {
                    (partition.get(key, *began).map(Response::Row), Invalid::UnknownTable)
                }
                Query::EndOffset(_, stream) => {
                    let lookup = partition.end_offset(*stream, *began);
                    (lookup.map(Response::Offset), Invalid::UnknownStream)
                }
            };
            match (lookup, query) {
                (Lookup::Found(response), _) => turn.reply(*caller, response),
                (Lookup::Dropped, Query::Row(name, _) | Query::EndOffset(name, _)) => {
                    turn.refuse(*caller, dropped(name.clone()).into());
                }
                (Lookup::Lock, Query::Row(_, key)) => {
                    rare!("a get met pending adds, and locked");
                    locking.push((*caller, Plan::read(partition.id(), key.clone()), *deadline));
                }
                (Lookup::Wait | Lookup::Lock, _) => {
                    rare!("a read waited for an intent");
                    return true;
                }
            }
            false
        });
        locking
    }

    /// Refuses the reads whose deadlines are at or before `time`.
    pub fn refuse(&mut self, time: Instant, refusal: &Refusal, turn: &mut Turn) {
        let mut keep = |read: &Read| {
            if read.deadline <= time {
                turn.refuse(read.caller, refusal.clone());
            }
            read.deadline > time
        };
        self.gathering.retain(&mut keep);
        self.confirming.retain(&mut keep);
        self.confirmed.iter_mut().for_each(|(_, reads)| reads.retain(&mut keep));
        self.waiting.retain(|(_, read)| keep(read));
    }
}
