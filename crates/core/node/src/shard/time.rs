//! Holds a leader's commands back until a quorum has checked its time, as [`kore_time`] asks.
//!
//! Our machine may have been paused, and only a follower can tell. So the entry that applies a batch
//! waits for a ReadIndex round that began after the batch arrived. That round runs beside the
//! batch's Prepares, and is over before its Decide and its Resolves are made. A remote
//! coordinator tells home that it has sent Prepares, so that home's round can run beside them too.
//!
//! A participant's TTL begins with its vote, whose entry does not wait. So the vote does. Any other vote that is
//! ready before its round has ended is sent, and its Resolve waits instead.

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashMap;
use kore_commit::Message;
use kore_model::{Instant, RaftGroupId};
use kore_partition::{
    ApplyPosition, Attempt, RaftGroupCommand, RaftGroupState, ReadTime, TimeBounds, Vote, rare,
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

/// A vote, with the round that it waits for and its coordinator.
type HeldVote = (u64, RaftGroupId, Message);

/// One leader's rounds for time, and the commands that follow from them.
#[derive(Debug)]
pub(super) struct LeaderTime {
    keeper: Timekeeper,
    /// The rounds that had not ended when votes were sent, each with the lowest position of those.
    unchecked: BTreeMap<u64, ApplyPosition>,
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
    held_votes: (Vec<HeldVote>, u64),
    /// The intents up to here are an earlier leader's, or our time has leapt since they were stamped.
    settled_at: ApplyPosition,
}

impl LeaderTime {
    pub fn new(state: &RaftGroupState) -> Self {
        let keeper = Timekeeper::new(state.time_basis().unwrap_or_default());
        Self {
            keeper,
            unchecked: BTreeMap::new(),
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

    /// The round for a remote coordinator's Decide. Those are applied in the order in which they were admitted (rule 13).
    pub fn round_for_remote(&mut self, attempt: Attempt, rounds: &mut Rounds) -> u64 {
        let round = self.round_since_begun(attempt).unwrap_or_else(|| rounds.want());
        self.last_remote_round = round.max(self.last_remote_round);
        self.last_remote_round
    }

    /// The round for a command that applies only batches that were checked before they were logged. It overtakes nothing.
    pub fn round_for_others(&mut self, rounds: &mut Rounds, now: Instant) -> u64 {
        // An entry's time goes little further than the last round has checked.
        if now - self.checked > LEAP_MIN / 2 {
            self.last_round = rounds.want();
        }
        self.last_round
    }

    /// Notes that a command waits for this round.
    #[inline]
    pub fn note_awaited(&mut self, round: u64) {
        self.last_round = self.last_round.max(round);
    }

    /// The round for a Resolve of the intent at `position`. An earlier leader's vote is covered by the round
    /// with which our term began.
    #[inline]
    pub fn round_for_resolve(&self, position: ApplyPosition) -> u64 {
        if self.unchecked.is_empty() {
            return 0;
        }
        self.unchecked
            .iter()
            .rfind(|&(_, &lowest)| lowest <= position)
            .map_or(0, |(&round, _)| round)
    }

    /// Whether the intent at `position` was stamped by a time that has been checked, and still stands.
    #[inline]
    pub fn is_checked(
        &self,
        position: ApplyPosition,
        round: u64,
        rounds: &Rounds,
        cx: &Context,
    ) -> bool {
        round <= rounds.confirmed()
            && position > self.settled_at
            && self.keeper.is_settled(node_time(cx))
    }

    /// Whether the vote may be sent, which it may not if it begins a TTL by a time that has yet to be checked. If
    /// that time may have been stale, the vote becomes a conflict, and the batch is prepared again.
    pub fn may_send(
        &mut self,
        message: &mut Message,
        round: u64,
        rounds: &Rounds,
        state: &RaftGroupState,
        cx: &Context,
    ) -> bool {
        let Message::Vote { attempt, vote, .. } = message else { return true };
        let Vote::Yes { position, .. } = *vote else { return true };
        if !self.is_checked(position, round, rounds, cx) && state.begins_ttl(*attempt) {
            let may_be_stale = position <= self.settled_at;
            if may_be_stale {
                *vote = Vote::Conflict;
            }
            return may_be_stale;
        }
        if round > rounds.confirmed() {
            let lowest = self.unchecked.entry(round).or_insert(position);
            *lowest = position.min(*lowest);
        }
        true
    }

    pub fn hold_vote(&mut self, round: u64, to: RaftGroupId, vote: Message) {
        self.held_votes.0.push((round, to, vote));
    }

    pub fn has_held_votes(&self) -> bool {
        !self.held_votes.0.is_empty()
    }

    /// Gives the held votes back to be checked again, if another round has ended.
    pub fn take_held_votes(&mut self, rounds: &Rounds) -> Vec<HeldVote> {
        let (votes, ended) = &mut self.held_votes;
        let has_ended = std::mem::replace(ended, rounds.confirmed()) < rounds.confirmed();
        if has_ended { std::mem::take(votes) } else { Vec::new() }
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
                self.unchecked.retain(|&round, _| round > confirmed);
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
