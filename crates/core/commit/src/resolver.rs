//! Sends the decision in each transaction record to its participants, until all have applied it.
//!
//! Usually a Resolve is sent once, and the participant's [watermark](crate::watermarks) shows that it has been applied.
//! Otherwise it asks for an Ack, and is resent until that comes.
//!
//! A batch with events away from home takes two rounds. The first assigns their offsets. The
//! second, once home has logged those, releases the batch's locks.
//!
//! A remote coordinator resolves from its own copy of the record, and then tells home to forget the
//! original. Home resolves such a record itself only if that takes too long.
//!
//! A Forget's range has only attempts that we have seen to the end. So it never covers a record that a participant
//! still needs, nor a remote Decide whose result we do not know. A coordinator numbers the attempts of all its sessions in
//! one sequence, so a range may also span the numbers that went to its other sessions.

use std::collections::{BTreeSet, VecDeque};
use std::mem::take;
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use kore_model::{Instant, RaftGroupId, Term};
use kore_partition::{
    Ack, Attempt, Decision, ForgetCommand, PartResults, Participant, RaftGroupCommand, TxnRecord,
    Unordered, rare,
};
use smallvec::SmallVec;

use crate::letter::write_resolve;
use crate::resends::ResendTimer;
use crate::watermarks::Watermarks;
use crate::{CommandKind, Delivery, Message, TimeCheck, TxnContext};

/// A record waits this long for watermarks, and then asks for Acks.
const WATERMARK_WAIT: Duration = Duration::from_millis(250);
/// The room for records that is kept after a burst.
const WATCHED_KEPT: usize = 256;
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
    /// Our own.
    term: Term,
    pub watermarks: Watermarks,
    /// The records that wait for watermarks, each until a deadline, in the order in which they were made.
    watched: VecDeque<(Attempt, Instant, TxnRecord)>,
    /// Those that wait for Acks.
    rounds: Unordered<HashMap<Attempt, Round>>,
    /// The attempts that every participant has applied, and whose records are yet to be deleted.
    finished: Vec<Attempt>,
    next_forget: Instant,
    /// The attempts of remote coordinators that had records at the last look.
    remote: Unordered<HashSet<Attempt>>,
    next_takeover: Instant,
}

/// One round of Resolves and Acks for one attempt.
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
    pub fn new(term: Term) -> Self {
        Self { term, ..Self::default() }
    }

    /// Starts the next round for the attempt, if it has a record.
    pub fn start<C>(&mut self, attempt: Attempt, cx: &mut TxnContext<C>) {
        let Some(record) = cx.state.record(attempt) else { return };
        let round = Round::new(record, cx.now);
        if round.unacknowledged.is_empty() {
            // The only events that await offsets are those that a transaction has staged at home.
            let offsets = PartResults::default();
            return cx.host.propose(RaftGroupCommand::Complete { attempt, offsets });
        }
        round.send(attempt, record, false, cx);
        self.rounds.insert(attempt, round);
    }

    /// Starts the last round of an attempt whose votes we gathered, from our copy of its record. Only a participant
    /// that `begins_ttl` needs the commit time.
    #[inline]
    pub fn start_with<C>(
        &mut self,
        attempt: Attempt,
        record: TxnRecord,
        begins_ttl: impl Fn(RaftGroupId) -> bool,
        cx: &mut TxnContext<C>,
    ) {
        let will_pass = |it| self.watermarks.will_pass(it, attempt.sequence, cx.now);
        if record.participants.is_empty() {
            return;
        } else if !record.participants.iter().all(will_pass) {
            return self.ask_for_acks(attempt, record, cx);
        }
        for participant @ &Participant { group, position, has_id, .. } in &record.participants {
            if has_id {
                send_resolve(attempt, &record, participant, false, false, cx);
                continue;
            }
            let committed = record.committed.filter(|_| begins_ttl(group));
            cx.host.post(group, Delivery::Unawaited, &|out| {
                write_resolve(
                    attempt,
                    Some(position),
                    &Decision::Commit(None),
                    committed,
                    false,
                    out,
                );
            });
        }
        self.watched.push_back((attempt, cx.now + WATERMARK_WAIT, record));
    }

    /// Starts a round with the participants whose watermarks have not passed their intents.
    #[inline(never)]
    fn ask_for_acks<C>(&mut self, attempt: Attempt, mut record: TxnRecord, cx: &mut TxnContext<C>) {
        record.participants.retain(|it| !self.watermarks.has_passed(it, attempt.sequence));
        if record.participants.is_empty() {
            return self.finished.push(attempt);
        }
        let round = Round::new(&record, cx.now);
        round.send(attempt, &record, false, cx);
        self.rounds.insert(attempt, Round { copy: attempt.is_remote().then_some(record), ..round });
    }

    /// At home: every participant has applied these records of a remote coordinator.
    pub fn on_all_resolved<C>(mut runs: Vec<ForgetCommand>, cx: &mut TxnContext<C>) {
        runs.retain(|run| run.first.is_remote());
        log_forgets(&runs, cx);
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
                    cx.host.propose(RaftGroupCommand::Complete { attempt, offsets: *offsets })
                }
                None => self.finished.push(attempt),
            }
        }
    }

    pub fn tick<C>(&mut self, cx: &mut TxnContext<C>) {
        let now = cx.now;
        self.resend(|round| round.resend_timer.is_due(now), true, cx);
        self.collect_passed(cx);
        if now >= self.next_forget || self.finished.len() >= FORGET_RUN {
            self.forget(cx);
        }
        if now >= self.next_takeover {
            self.take_over_remote_records(cx);
        }
    }

    pub fn on_leader_changes<C>(&mut self, moved: &BTreeSet<RaftGroupId>, cx: &mut TxnContext<C>) {
        self.resend(|round| round.unacknowledged.iter().any(|it| moved.contains(it)), false, cx);
        for (attempt, deadline, record) in take(&mut self.watched) {
            if record.participants.iter().any(|it| moved.contains(&it.group)) {
                self.ask_for_acks(attempt, record, cx);
            } else {
                self.watched.push_back((attempt, deadline, record));
            }
        }
    }

    /// Finishes the oldest records that the watermarks have passed, and asks about those that are late.
    pub fn collect_passed<C>(&mut self, cx: &mut TxnContext<C>) {
        while let Some(&(attempt, deadline, ref record)) = self.watched.front() {
            let has_passed = |it| self.watermarks.has_passed(it, attempt.sequence);
            if record.participants.iter().all(has_passed) {
                self.finished.push(attempt);
                self.watched.pop_front();
            } else if cx.now >= deadline {
                rare!("a watermark was late");
                let (_, _, record) = self.watched.pop_front().expect("it is there");
                self.ask_for_acks(attempt, record, cx);
            } else {
                break;
            }
        }
        self.watched.shrink_to(WATCHED_KEPT.max(8 * self.watched.len()));
    }

    /// Proposes to delete our resolved records, and tells other homes about theirs.
    pub fn forget<C>(&mut self, cx: &mut TxnContext<C>) {
        if self.finished.is_empty() {
            return;
        }
        self.next_forget = cx.now + FORGET_PERIOD;
        self.finished.sort_unstable_by_key(|it| it.sequence);
        // A remote attempt's term is its home's. Its record is there too, so no later leader of ours takes it over.
        let is_ours = |it: Attempt| {
            it.coordinator() == cx.state.id() && (it.is_remote() || it.term == self.term)
        };
        let mut runs = runs_of(&self.finished, is_ours);
        self.finished.clear();
        runs.sort_by_key(|run| run.first.home);
        for runs in runs.chunk_by(|one, next| one.first.home == next.first.home) {
            match runs[0].first.home {
                home if home == cx.state.id() => log_forgets(runs, cx),
                home => cx.send(home, Message::AllResolved(runs.to_vec())),
            }
        }
    }

    fn take_over_remote_records<C>(&mut self, cx: &mut TxnContext<C>) {
        let earlier = take(&mut self.remote);
        self.remote.extend(cx.state.recorded().filter(|it| it.is_remote()));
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
            if self.unacknowledged.contains(&participant.group) {
                send_resolve(attempt, record, participant, true, is_resend, cx);
            }
        }
    }
}

fn send_resolve<C>(
    attempt: Attempt,
    record: &TxnRecord,
    &Participant { group, position, .. }: &Participant,
    wants_ack: bool,
    is_resend: bool,
    cx: &mut TxnContext<C>,
) {
    let (decision, committed) = (record.decision(group, position), record.committed);
    let position = Some(position);
    cx.host.send(
        group,
        Message::Resolve { attempt, position, decision, committed, wants_ack },
        is_resend,
    );
}

/// The ranges that have exactly these attempts, which are in the order of their numbers. No two attempts for which
/// `is_ours` holds share a number, whatever their sessions.
fn runs_of(attempts: &[Attempt], is_ours: impl Fn(Attempt) -> bool) -> Vec<ForgetCommand> {
    let share_session = |one: Attempt, other| Attempt { sequence: one.sequence, ..other } == one;
    let follows = |&one: &Attempt, &next: &Attempt| {
        next.sequence == one.sequence + 1
            && (is_ours(one) && is_ours(next) || share_session(one, next))
    };
    let mut runs = Vec::<ForgetCommand>::new();
    for consecutive in attempts.chunk_by(follows) {
        let earlier = runs.len();
        for &attempt in consecutive {
            match runs[earlier..].iter_mut().find(|run| share_session(run.first, attempt)) {
                Some(run) => run.below = attempt.sequence + 1,
                None => runs.push(ForgetCommand::only(attempt)),
            }
        }
    }
    runs
}

fn log_forgets<C>(runs: &[ForgetCommand], cx: &mut TxnContext<C>) {
    for run in runs {
        run.write(cx.host.log(CommandKind::Forget, TimeCheck::default()));
    }
}

#[cfg(test)]
mod tests {
    use kore_partition::SessionId;

    use super::*;

    const US: RaftGroupId = RaftGroupId(1);

    fn attempt(home: u32, session: SessionId, sequence: u64) -> Attempt {
        Attempt { home: RaftGroupId(home), term: Term(1), session, sequence }
    }

    fn ranges(attempts: &[Attempt]) -> Vec<(u32, u64, u64)> {
        let runs = runs_of(attempts, |it| it.coordinator() == US);
        runs.iter().map(|run| (run.first.home.0, run.first.sequence, run.below)).collect()
    }

    #[test]
    fn a_range_spans_the_numbers_of_our_other_sessions_and_no_unfinished_one() {
        let own = |sequence| attempt(1, SessionId::HOME, sequence);
        let remote = |sequence| attempt(0, SessionId::first(US), sequence);
        let finished = [own(1), remote(2), own(3), remote(4), own(6), remote(7)];
        assert_eq!(ranges(&finished), [(1, 1, 4), (0, 2, 5), (1, 6, 7), (0, 7, 8)]);
    }

    #[test]
    fn another_coordinators_attempt_does_not_fill_a_gap_between_ours() {
        let own = |sequence| attempt(1, SessionId::HOME, sequence);
        let taken_over = attempt(1, SessionId::first(RaftGroupId(2)), 2);
        assert_eq!(ranges(&[own(1), taken_over, own(3)]), [(1, 1, 2), (1, 2, 3), (1, 3, 4)]);
    }
}
