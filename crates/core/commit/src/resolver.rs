//! Sends the decision in each transaction record to its participants, until all have acknowledged
//! it.
//!
//! A batch with events away from home takes two rounds. The first assigns their offsets. The
//! second, once home has logged those, releases the batch's locks.
//!
//! A remote coordinator resolves from its own copy of the record, and then tells home to forget the
//! original. Home resolves such a record itself only if that takes too long.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use kore_model::{Instant, RaftGroupId};
use kore_partition::{Ack, Attempt, PartResults, RaftGroupCommand, TxnRecord, Unordered, rare};
use smallvec::SmallVec;

use crate::message::ResendTimer;
use crate::{Message, TxnAction, TxnContext};

/// Resolved records are deleted together this often, rather than by one command each.
const FORGET_PERIOD: Duration = Duration::from_millis(100);
/// This many are deleted sooner, so that a busy group's records do not crowd the processor's cache.
const FORGET_RUN: usize = 16;
/// Home looks this often for remote coordinators' records, and takes over those that it sees twice
/// in a row. No intent waits that long, because it sends an Inquire. A shorter period would double
/// home's work whenever the cluster is slow.
const TAKEOVER_PERIOD: Duration = Duration::from_millis(1500);

/// The second phase of two-phase commit, for all of a leader's decided attempts.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Resolver {
    rounds: Unordered<HashMap<Attempt, Round>>,
    /// The attempts that every participant has acknowledged, and whose records are yet to be
    /// deleted.
    finished: Vec<Attempt>,
    next_forget: Instant,
    /// The attempts of remote coordinators that had records at the last look.
    remote: Unordered<HashSet<Attempt>>,
    next_takeover: Instant,
}

/// One round of Resolves for one attempt.
#[derive(Clone, Debug, Hash)]
struct Round {
    unacknowledged: SmallVec<[RaftGroupId; 4]>,
    /// The offsets received so far, if this round assigns offsets.
    offsets: Option<Box<PartResults>>,
    resend_timer: ResendTimer,
    /// A remote coordinator's copy of the record.
    copy: Option<TxnRecord>,
}

impl Resolver {
    /// Starts the next round for the attempt, if it has a record.
    pub fn start<C>(&mut self, attempt: Attempt, cx: &mut TxnContext<C>) {
        let Some(record) = cx.state.record(attempt) else { return };
        let round = Round::new(record, cx.now);
        if round.unacknowledged.is_empty() {
            // The only events that await offsets are those that a transaction has staged at home.
            return cx.propose(RaftGroupCommand::Complete { attempt, offsets: Default::default() });
        }
        round.send(attempt, record, false, cx);
        self.rounds.insert(attempt, round);
    }

    /// At a remote coordinator: starts the round from our copy of home's record.
    pub fn start_remote<C>(&mut self, attempt: Attempt, record: TxnRecord, cx: &mut TxnContext<C>) {
        let round = Round::new(&record, cx.now);
        round.send(attempt, &record, false, cx);
        self.rounds.insert(attempt, Round { copy: Some(record), ..round });
    }

    /// At home: a remote coordinator has had every acknowledgement for these records.
    pub fn on_all_resolved(&mut self, attempts: Vec<Attempt>) {
        self.finished.extend(attempts.into_iter().filter(|attempt| attempt.is_remote()));
    }

    pub fn on_ack<C>(
        &mut self,
        attempt: Attempt,
        from: RaftGroupId,
        ack: Ack,
        cx: &mut TxnContext<C>,
    ) {
        let Some(round) = self.rounds.get_mut(&attempt) else { return };
        let Some(index) = round.unacknowledged.iter().position(|&group| group == from) else {
            return;
        };
        match (&mut round.offsets, ack) {
            (Some(collected), Ack::OffsetsAssigned(offsets)) => collected.merge(&offsets),
            (None, Ack::Resolved) => {}
            _ => return rare!("an acknowledgement came from another round"),
        }
        round.unacknowledged.swap_remove(index);
        if round.unacknowledged.is_empty() {
            match self.rounds.remove(&attempt).and_then(|round| round.offsets) {
                Some(offsets) => {
                    cx.propose(RaftGroupCommand::Complete { attempt, offsets: *offsets })
                }
                None => self.finished.push(attempt),
            }
        }
    }

    pub fn tick<C>(&mut self, cx: &mut TxnContext<C>) {
        let now = cx.now;
        self.resend(|round| round.resend_timer.is_due(now), true, cx);
        if now >= self.next_forget || self.finished.len() >= FORGET_RUN {
            self.forget(cx);
        }
        if now >= self.next_takeover {
            self.take_over_remote_records(cx);
        }
    }

    pub fn on_leader_changes<C>(&mut self, moved: &BTreeSet<RaftGroupId>, cx: &mut TxnContext<C>) {
        self.resend(|round| round.unacknowledged.iter().any(|it| moved.contains(it)), false, cx);
    }

    /// Proposes to delete our resolved records, and tells other homes about theirs.
    pub fn forget<C>(&mut self, cx: &mut TxnContext<C>) {
        if !self.finished.is_empty() {
            self.next_forget = cx.now + FORGET_PERIOD;
            let mut by_home = BTreeMap::<_, Vec<_>>::new();
            for attempt in take(&mut self.finished) {
                by_home.entry(attempt.home).or_default().push(attempt);
            }
            for (home, attempts) in by_home {
                if home == cx.state.id() {
                    cx.propose(RaftGroupCommand::Forget(attempts));
                } else {
                    cx.send(home, Message::AllResolved(attempts));
                }
            }
        }
    }

    fn take_over_remote_records<C>(&mut self, cx: &mut TxnContext<C>) {
        let earlier = take(&mut self.remote);
        self.remote.extend(cx.state.recorded_in_any_order().filter(|it| it.is_remote()));
        let is_abandoned = |it: &Attempt| earlier.contains(it) && !self.rounds.contains_key(it);
        let mut abandoned: Vec<_> = self.remote.iter().copied().filter(is_abandoned).collect();
        abandoned.sort_unstable();
        for attempt in abandoned {
            rare!("home took over a remote coordinator's record");
            self.start(attempt, cx);
        }
        self.next_takeover = cx.now + TAKEOVER_PERIOD;
    }

    fn resend<C>(
        &mut self,
        is_due: impl Fn(&mut Round) -> bool,
        is_resend: bool,
        cx: &mut TxnContext<C>,
    ) {
        let rounds = self.rounds.iter_mut();
        let mut due: Vec<_> =
            rounds.filter_map(|(&attempt, round)| is_due(round).then_some(attempt)).collect();
        due.sort_unstable();
        for attempt in due {
            let round = &self.rounds[&attempt];
            if let Some(record) = round.copy.as_ref().or(cx.state.record(attempt)) {
                round.send(attempt, record, is_resend, cx);
            } else {
                assert!(attempt.is_remote(), "only another resolver can delete a record early");
                self.rounds.remove(&attempt);
            }
        }
    }
}

impl Round {
    fn new(record: &TxnRecord, now: Instant) -> Self {
        let is_awaiting_offsets = record.is_awaiting_offsets();
        let concerned = record.participants.iter().filter(|p| p.has_events || !is_awaiting_offsets);
        Self {
            unacknowledged: concerned.map(|participant| participant.group).collect(),
            offsets: is_awaiting_offsets.then(Box::default),
            resend_timer: ResendTimer::new(now),
            copy: None,
        }
    }

    fn send<C>(
        &self,
        attempt: Attempt,
        record: &TxnRecord,
        is_resend: bool,
        cx: &mut TxnContext<C>,
    ) {
        for participant in &record.participants {
            let (to, position) = (participant.group, participant.position);
            if self.unacknowledged.contains(&to) {
                let (decision, committed) = (record.decision(to, position), record.committed);
                let message =
                    Message::Resolve { attempt, position: Some(position), decision, committed };
                cx.actions.push(TxnAction::Send { to, message, is_resend });
            }
        }
    }
}
