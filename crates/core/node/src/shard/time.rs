//! Holds a leader's commands back until a quorum has checked its time, as [`kore_time`] asks.
//!
//! Our machine may have been paused, and only a follower can tell. So the entry that applies a batch
//! waits for a ReadIndex round that began after the batch arrived. That round runs beside the
//! batch's Prepares, and is over before its Decide and its Resolves are made. A remote
//! coordinator tells home that it has sent Prepares, so that home's round can run beside them too.
//!
//! A participant's TTL begins with its vote, whose entry does not wait. So the vote does.

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashMap;
use kore_commit::{Message, TxnAction};
use kore_model::{Instant, RaftGroupId};
use kore_partition::{
    ApplyPosition, Attempt, RaftGroupCommand, RaftGroupState, ReadTime, TimeBounds, Unordered,
    Vote, rare,
};
use kore_time::{LEAP_MIN, LoggedTime, NodeTime, Timekeeper};
use smallvec::SmallVec;

use super::rounds::Rounds;
use crate::WorkerId;
use crate::context::Context;
use crate::local_message::LocalMessage;
use crate::replica::RaftGroup;

/// A batch is not dated by bounds that are further apart than this, unless a fresh round leaves them so.
const SPREAD_MAX: Duration = Duration::from_secs(1);

/// One leader's rounds for time, and the commands that follow from them.
#[derive(Debug)]
pub(super) struct LeaderTime {
    keeper: Timekeeper,
    /// The attempts whose rounds have yet to end.
    unchecked: Unordered<HashMap<Attempt, u64>>,
    /// The attempts that each remote coordinator has said are begun, in order, each with a round that
    /// began later. Of those whose rounds have ended, only the last is needed.
    begun: HashMap<RaftGroupId, SmallVec<[(Attempt, u64); 2]>>,
    /// The latest round that any command has waited for, and that a remote Decide has.
    last_round: u64,
    last_remote_round: u64,
    /// When a round last ended.
    checked: Instant,
    /// The round that replaces the stale check of the next entry.
    recheck: Option<u64>,
    /// The round that the keeper waits for.
    settling: Option<u64>,
    is_new: bool,
    /// A Leap that has yet to be proposed, and whether one has yet to be applied.
    leap: Option<Box<kore_time::Leap>>,
    is_leaping: bool,
    /// The votes that wait for their rounds, and the last round that had ended when they were looked at.
    held_votes: (BTreeMap<Attempt, Vote>, u64),
    /// The intents up to here are an earlier leader's, or our time has leapt since they were stamped.
    settled_at: ApplyPosition,
}

impl LeaderTime {
    pub fn new(state: &RaftGroupState) -> Self {
        let keeper = Timekeeper::new(state.time_basis().unwrap_or_default());
        Self {
            keeper,
            unchecked: Unordered::default(),
            begun: HashMap::new(),
            last_round: 0,
            last_remote_round: 0,
            checked: Instant::default(),
            recheck: None,
            settling: None,
            is_new: true,
            leap: None,
            is_leaping: false,
            held_votes: Default::default(),
            settled_at: state.position(),
        }
    }

    /// Begins the round for a batch that we coordinate, as its Prepares go out.
    pub fn note_prepare_sent(&mut self, attempt: Attempt, rounds: &mut Rounds) {
        self.unchecked.entry(attempt).or_insert_with(|| rounds.want());
    }

    /// Begins the round for a remote coordinator's attempts up to this one.
    pub fn note_begun(&mut self, attempt: Attempt, rounds: &mut Rounds) {
        let begun = self.begun.entry(attempt.coordinator()).or_default();
        if begun.last().is_none_or(|&(last, _)| last < attempt) {
            let wanted = rounds.want();
            let ended = begun.iter().map(|&(_, round)| round).rfind(|&it| it <= rounds.confirmed());
            begun.retain(|&mut (_, round)| Some(round) >= ended && round < wanted);
            begun.push((attempt, wanted));
        }
    }

    /// A round that begins, or began, after the remote coordinator had begun the attempt.
    fn round_since_begun(&self, attempt: Attempt) -> Option<u64> {
        let covers = |it: Attempt| {
            (it.term, it.session) == (attempt.term, attempt.session)
                && it.sequence >= attempt.sequence
        };
        let mut begun = self.begun.get(&attempt.coordinator())?.iter();
        begun.find_map(|&(it, round)| covers(it).then_some(round))
    }

    /// Returns the command to log in place of this one, and the round that it must wait for, or 0.
    pub fn schedule(
        &mut self,
        mut command: RaftGroupCommand,
        state: &RaftGroupState,
        rounds: &mut Rounds,
        now: Instant,
    ) -> (RaftGroupCommand, u64) {
        let round = match command {
            RaftGroupCommand::Prepare { attempt, priority, sub_batch } => {
                // This also keeps the attempt's Resolve behind its Prepare.
                let round = rounds.want();
                self.unchecked.insert(attempt, round);
                if !state.needs_checked_time(&sub_batch) {
                    return (
                        RaftGroupCommand::UncheckedPrepare { attempt, priority, sub_batch },
                        0,
                    );
                }
                self.last_round = round;
                return (RaftGroupCommand::Prepare { attempt, priority, sub_batch }, round);
            }
            RaftGroupCommand::TtlPrepare { attempt, ref sub_batch, ref mut is_checked, .. } => {
                let round = rounds.want();
                self.unchecked.insert(attempt, round);
                *is_checked = state.needs_checked_time(sub_batch);
                is_checked.then_some(round)
            }
            // These are applied in the order in which they were admitted (rule 13).
            RaftGroupCommand::Decide(ref decide) if decide.attempt.is_remote() => {
                let round = self.round_since_begun(decide.attempt).unwrap_or_else(|| rounds.want());
                self.last_remote_round = round.max(self.last_remote_round);
                Some(self.last_remote_round)
            }
            RaftGroupCommand::Decide(ref decide) if !decide.participants.is_empty() => {
                self.unchecked.remove(&decide.attempt)
            }
            RaftGroupCommand::Decide(_) => Some(rounds.want()),
            // An earlier leader's Prepare is covered by the round with which our term began.
            RaftGroupCommand::Resolve { attempt, .. }
            | RaftGroupCommand::TtlResolve { attempt, .. } => self.unchecked.remove(&attempt),
            // An entry's time goes little further than the last round has checked.
            _ if now - self.checked > LEAP_MIN / 2 => Some(rounds.want()),
            // These apply only batches that were checked before they were logged. They overtake nothing.
            _ => Some(self.last_round),
        };
        self.last_round = self.last_round.max(round.unwrap_or(0));
        (command, round.unwrap_or(0))
    }

    /// Returns the action, unless it is a vote that begins a TTL by a time that has yet to be checked. If
    /// that time may have been stale, the vote becomes a conflict, and the batch is prepared again.
    pub fn check_vote<C>(
        &mut self,
        mut action: TxnAction<C>,
        state: &RaftGroupState,
        cx: &Context,
    ) -> Option<TxnAction<C>> {
        if let TxnAction::Send { message: Message::Vote { attempt, vote }, .. } = &mut action
            && let Vote::Yes { position, .. } = *vote
            && state.begins_ttl(*attempt)
        {
            if position <= self.settled_at {
                *vote = Vote::Conflict;
            } else if self.unchecked.contains_key(attempt) || !self.keeper.is_settled(node_time(cx))
            {
                self.held_votes.0.insert(*attempt, std::mem::replace(vote, Vote::Conflict));
                return None;
            }
        }
        Some(action)
    }

    /// Gives the held votes back to be checked again, if another round has ended.
    pub fn release_votes<C>(&mut self, rounds: &Rounds, actions: &mut Vec<TxnAction<C>>) {
        let (votes, ended) = &mut self.held_votes;
        if std::mem::replace(ended, rounds.confirmed()) < rounds.confirmed() {
            actions.extend(std::mem::take(votes).into_iter().map(|(attempt, vote)| {
                let message = Message::Vote { attempt, vote };
                TxnAction::Send { to: attempt.coordinator(), message, is_resend: false }
            }));
        }
    }

    /// Ends and begins ReadIndex rounds, including one to ask what the followers have measured.
    pub fn advance(
        &mut self,
        rounds: &mut Rounds,
        state: &RaftGroupState,
        raft: &mut RaftGroup,
        cx: &mut Context,
    ) {
        let is_applied = self.leap.is_none() && raft.applied_index() == raft.log_end().index;
        if self.keeper.is_settled(node_time(cx)) || node_time(cx).is_in_doubt() {
            self.settling = None;
        } else if self.settling.is_none() && is_applied {
            self.settling = Some(rounds.want());
            if std::mem::take(&mut self.is_new) {
                raft.ask_all_voters();
            }
        }
        let before = rounds.confirmed();
        rounds.advance(raft, cx);
        let confirmed = rounds.confirmed();
        if confirmed > before {
            self.checked = cx.now.instant;
            if !self.unchecked.is_empty() {
                self.unchecked.retain(|_, round| *round > confirmed);
            }
        }
        if self.settling.is_some_and(|round| round <= confirmed && is_applied) {
            let (log_time, starts) = (state.time_bounds(), state.starts());
            let (checkers, node, now) = (raft.checkers(), node_time(cx), cx.now.instant);
            if self.keeper.awaits_answers(log_time, starts, checkers, node, now) {
                return;
            }
            self.settling = None;
            let leap = self.keeper.settle(log_time, starts, checkers, node, now);
            if leap.is_some() {
                rare!("a leader logged a leap");
            }
            (self.leap, self.is_leaping) = (leap.map(Box::new), leap.is_some());
            self.settled_at = state.position();
        }
    }

    /// The Leap that must be logged before any other command, with its time.
    pub fn take_leap(&mut self) -> Option<(RaftGroupCommand, TimeBounds)> {
        self.leap
            .take()
            .map(|leap| (leap.time, leap))
            .map(|(time, it)| (RaftGroupCommand::Leap(it), time))
    }

    pub fn note_leap_applied(&mut self) {
        self.is_leaping = false;
    }

    /// Returns a Confirm that is due. None is until our node knows all that the log does of the time.
    pub fn confirm(
        &mut self,
        state: &RaftGroupState,
        cx: &mut Context,
    ) -> Option<RaftGroupCommand> {
        if let Some(logged) = LoggedTime::unknown_to(node_time(cx), &state.time_basis()?) {
            cx.send_local(WorkerId::SYSTEM, LocalMessage::LoggedTime(logged));
            return None;
        }
        let applied = state.to_confirm().filter(|_| !self.is_leaping);
        self.keeper.confirm(applied, node_time(cx), cx.now.instant).map(RaftGroupCommand::Confirm)
    }

    /// The time for the next entry, unless that must wait.
    pub fn stamp(&mut self, raft: &RaftGroup, cx: &Context) -> Option<TimeBounds> {
        self.keeper.stamp(raft.checkers(), node_time(cx), cx.now.instant)
    }

    /// Whether the next entry may date a batch by this stamp. Events get its earlier bound, which goes
    /// little past the last round. If we have been held up since that, the entry waits for one more.
    pub fn may_date_by(&mut self, time: TimeBounds, rounds: &mut Rounds) -> bool {
        let may = time.latest - time.earliest <= SPREAD_MAX
            || *self.recheck.get_or_insert_with(|| rounds.want()) <= rounds.confirmed();
        self.recheck = self.recheck.filter(|_| !may);
        may
    }

    /// The present time, unless the log's lifetimes may be about to move.
    pub fn now(&self, cx: &Context) -> Option<TimeBounds> {
        self.keeper.time(node_time(cx), cx.now.instant).filter(|_| !self.is_leaping)
    }

    pub fn read_time(&self, state: &RaftGroupState, cx: &Context) -> ReadTime {
        self.now(cx).map_or_else(ReadTime::unsettled, |time| ReadTime {
            now: time.earliest,
            basis: state.time_basis().unwrap_or_default(),
        })
    }
}

pub(super) fn node_time<'a>(cx: &'a Context) -> &'a NodeTime {
    cx.state.clock.as_ref().expect("a leader state is made only once the time is known")
}
