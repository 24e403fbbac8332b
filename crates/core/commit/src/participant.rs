//! A leader's role as a participant, in batches whose home is another Raft group.
//!
//! The leader decides nothing itself. It proposes each Prepare and Resolve, and answers with the
//! result of applying it. So a vote, its watermark or an acknowledgement always describes replicated
//! state, which outlives this leader (rule 7).

use std::collections::BTreeSet;
use std::time::Duration;

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use kore_model::{AbortReason, Instant, RaftGroupId, Term};
use kore_partition::{
    Ack, ApplyPosition, Attempt, PrepareCommand, Priority, RaftGroupState, RequestIdPart, SubBatch,
    SubBatchRef, Unordered, Vote, rare,
};

use crate::letter::{open_prepare, open_resolve, write_plain_vote};
use crate::read_budget::{SMALL_BYTES, UNCOUNTED_BYTES};
use crate::{CommandKind, Delivery, HeldReads, Message, TimeCheck, TxnContext, Watermark};

/// Intents are checked this often, and home is asked about each one that is seen twice. Nearly all
/// are resolved within a few milliseconds, with no Inquire.
const INQUIRY_PERIOD: Duration = Duration::from_millis(100);
/// An Inquire aborts a remote coordinator's attempt if that is undecided. So such an intent waits
/// this many periods, which is about as long as its coordinator waits for votes.
const REMOTE_INQUIRY_PERIODS: usize = 5;
/// When more of those are overdue than this, home is probably overloaded, and every Raft group has
/// as many. Each is then asked about only once in [`ROTATION_PERIODS`], so as not to make that
/// worse.
const REMOTE_INQUIRIES_FEW: usize = 16;
const ROTATION_PERIODS: u64 = 5;
/// With this many conflicts in an inquiry period, a Prepare that would lose one is answered without
/// being logged. Such a vote promises nothing. With fewer, the log usefully paces the retries.
const CROWDED_CONFLICTS: u32 = 256;

/// At most this many conflicts in an inquiry period cause a search for superseded intents. After a stall
/// there are thousands of both, and a search for each conflict would stall the leader again.
const SEARCHES_MAX: u32 = 8;
/// A search of fewer intents than this is cheap, and is not counted.
const SEARCHED_INTENTS_FEW: usize = 64;

/// The participant's role in two-phase commit.
#[derive(Clone, Debug, Hash)]
pub(crate) struct ParticipantRole {
    /// See [`Watermark::leader_id`].
    leader_id: u64,
    /// The attempts whose Prepare is proposed and not yet applied, each with its check. A duplicate is
    /// dropped, so as not to add to a slow log.
    preparing: Unordered<HashMap<Attempt, TimeCheck>>,
    /// The latest check of a Prepare that has been applied. It serves for a vote that is late or repeated.
    applied_check: TimeCheck,
    /// The same for Resolves, each with the Raft group that sent it and awaits the acknowledgement. A commit
    /// that wants none is sent only once, and is left out.
    resolving: Unordered<HashMap<Attempt, RaftGroupId>>,
    /// What the attempts that have yet to vote are expected to read, and the sum of that.
    expected_reads: Unordered<HashMap<Attempt, ExpectedReads>>,
    expected_bytes: usize,
    /// The attempts whose reads are not small, oldest batch first. Some may have ended.
    large_reads: BTreeSet<(Priority, Attempt)>,
    next_inquiry: Instant,
    /// The Raft group's positions at the last few checks, latest first. They tell an intent's age.
    past_positions: [ApplyPosition; REMOTE_INQUIRY_PERIODS],
    /// Selects the remote attempts to ask about next, when there are many.
    rotation: u64,
    /// How many votes were conflicts in the last inquiry period, and in this one.
    conflicts: [u32; 2],
    /// How many searches count against [`SEARCHES_MAX`] in this inquiry period.
    searches: u32,
}

/// What the leader has found that a Prepare would read.
#[derive(Clone, Copy, Debug, Hash)]
struct ExpectedReads {
    bytes: usize,
    /// Whether it was logged with the batch's own limit on reads, and not with a lower one.
    has_own_limit: bool,
}

impl ParticipantRole {
    pub fn new<C>(term: Term, cx: &TxnContext<C>) -> Self {
        Self {
            leader_id: term.0.reverse_bits() ^ cx.now.0,
            applied_check: TimeCheck::default(),
            preparing: Unordered::default(),
            resolving: Unordered::default(),
            expected_reads: Unordered::default(),
            expected_bytes: 0,
            large_reads: BTreeSet::new(),
            next_inquiry: cx.now,
            past_positions: [cx.state.position(); REMOTE_INQUIRY_PERIODS],
            rotation: 0,
            conflicts: [0; 2],
            searches: 0,
        }
    }

    /// Returns `None` if the letter is malformed.
    #[inline(never)]
    pub fn prepare<C>(&mut self, letter: &[u8], cx: &mut TxnContext<C>) -> Option<()> {
        let (prepare, command) = open_prepare(letter)?;
        self.log_prepare(&prepare, &SubBatchRef::checked(prepare.sub_batch)?, command, cx);
        Some(())
    }

    #[inline(always)]
    fn log_prepare<C>(
        &mut self,
        prepare: &PrepareCommand,
        sub_batch: &SubBatchRef,
        command: &[u8],
        cx: &mut TxnContext<C>,
    ) {
        let &PrepareCommand { attempt, priority, .. } = prepare;
        if cx.state.has_intent(attempt) {
            if let Some(vote) = cx.state.pending_vote(attempt) {
                rare!("a vote was repeated");
                self.send_vote(attempt, vote.clone(), self.applied_check, cx);
            }
            return;
        }
        let Entry::Vacant(unseen) = self.preparing.entry(attempt) else { return };
        let check = *unseen.insert(cx.host.check_time());
        let stays = |other| !self.resolving.contains_key(&other);
        if self.is_crowded() && cx.state.would_die(attempt, priority, sub_batch, stays) {
            rare!("a doomed Prepare was not logged");
            self.preparing.remove(&attempt);
            return self.on_prepared(attempt, Some(Vote::Conflict), cx);
        }
        let limited = match cx.state.bytes_to_read(sub_batch) {
            Some(bytes) if self.take_room(bytes, priority, cx) => {
                self.expect_reads(prepare, bytes, sub_batch)
            }
            Some(_) => {
                self.preparing.remove(&attempt);
                return cx.send(attempt.coordinator(), Message::NoRoom { attempt });
            }
            None => None,
        };
        let is_checked = cx.state.needs_checked_time(sub_batch);
        let check = if is_checked { check } else { TimeCheck::default() };
        let out = cx.host.log(CommandKind::Prepare, check);
        let start = out.len();
        match limited {
            Some(it) => PrepareCommand { sub_batch: it.bytes(), ..*prepare }.write(out),
            None => out.extend_from_slice(command),
        }
        if is_checked {
            PrepareCommand::mark_checked(&mut out[start..]);
        }
    }

    fn is_crowded(&self) -> bool {
        self.conflicts.iter().any(|&count| count >= CROWDED_CONFLICTS)
    }

    /// Answers from the applied state. While a copy of the batch holds the ID, it gives no answer,
    /// and the coordinator asks again.
    pub fn look_up<C>(&self, attempt: Attempt, id: &RequestIdPart, cx: &mut TxnContext<C>) {
        if !cx.state.is_deciding(id) {
            let vote = cx.state.duplicate(id).map_or(Vote::Conflict, Vote::Duplicate);
            let watermark = self.watermark(cx.state);
            cx.send(attempt.coordinator(), Message::Vote { attempt, vote, watermark });
        }
    }

    fn watermark(&self, state: &RaftGroupState) -> Watermark {
        Watermark { leader_id: self.leader_id, lowest_open: state.lowest_open_position() }
    }

    pub fn held_reads(&self, state: &RaftGroupState) -> HeldReads {
        let oldest = self.large_reads.iter().find(|(_, it)| is_here(*it, &self.preparing, state));
        let bytes = self.expected_bytes + state.intents_read_bytes();
        HeldReads { bytes, oldest: oldest.map(|&(priority, _)| priority) }
    }

    /// Takes room for what a sub-batch would read now, if there is any.
    fn take_room<C>(&self, bytes: usize, priority: Priority, cx: &mut TxnContext<C>) -> bool {
        bytes <= UNCOUNTED_BYTES || cx.host.take_reads(bytes, priority, self.held_reads(cx.state))
    }

    /// The values may grow before the sub-batch is applied. So this returns it with a limit that keeps it
    /// to about `bytes`, unless its own limit does.
    fn expect_reads(
        &mut self,
        &PrepareCommand { attempt, priority, .. }: &PrepareCommand,
        bytes: usize,
        sub_batch: &SubBatchRef,
    ) -> Option<SubBatch> {
        self.large_reads.extend((bytes > SMALL_BYTES).then_some((priority, attempt)));
        let limited =
            sub_batch.to_shared().with_read_limit(bytes + bytes / 4 + 2 * UNCOUNTED_BYTES);
        self.forget_reads(attempt);
        self.expected_reads
            .insert(attempt, ExpectedReads { bytes, has_own_limit: limited.is_none() });
        self.expected_bytes += bytes;
        limited
    }

    #[inline]
    fn forget_reads(&mut self, attempt: Attempt) -> Option<ExpectedReads> {
        if self.expected_reads.is_empty() {
            return None;
        }
        self.expected_reads.remove(&attempt).inspect(|it| self.expected_bytes -= it.bytes)
    }

    /// A batch that has passed only a leader's lower limit must try again, and not be aborted. So
    /// must one of which we no longer know which limit it had.
    fn send_vote<C>(
        &mut self,
        attempt: Attempt,
        mut vote: Vote,
        check: TimeCheck,
        cx: &mut TxnContext<C>,
    ) {
        let has_own_limit = self.forget_reads(attempt).is_some_and(|it| it.has_own_limit);
        if !has_own_limit && matches!(vote, Vote::No { reason: AbortReason::ReadsTooLarge, .. }) {
            vote = Vote::Conflict;
        }
        let (to, watermark) = (attempt.coordinator(), self.watermark(cx.state));
        if let Vote::Yes { position, ref results } = vote
            && let Some(writes) = results.as_plain(position)
            && cx.host.is_checked(position, check)
        {
            let write = |out: &mut _| write_plain_vote(attempt, position, writes, watermark, out);
            return cx.host.post(to, Delivery::Awaited, &write);
        }
        cx.host.send_checked(to, Message::Vote { attempt, vote, watermark }, check);
    }

    pub fn on_prepared<C>(&mut self, attempt: Attempt, vote: Option<Vote>, cx: &mut TxnContext<C>) {
        let check = HashMap::remove(&mut self.preparing, &attempt).unwrap_or(self.applied_check);
        self.applied_check = check.max(self.applied_check);
        self.conflicts[1] += u32::from(matches!(vote, Some(Vote::Conflict)));
        // The conflict may be with an earlier attempt of the same batch, left by a former leader of
        // its home or of its coordinator's Raft group. Ask about such intents now.
        let has_conflict =
            matches!(vote, Some(Vote::Conflict)) || (vote.is_none() && attempt.is_remote());
        if has_conflict && self.searches < SEARCHES_MAX {
            self.searches += u32::from(cx.state.intent_count() >= SEARCHED_INTENTS_FEW);
            let is_superseded = |other: Attempt| {
                let has_same_coordinator = other.coordinator() == attempt.coordinator();
                other.term < attempt.term
                    || (has_same_coordinator && other.session < attempt.session)
            };
            self.inquire(|other| other.home == attempt.home && is_superseded(other), cx);
        }
        if let Some(vote) = vote {
            self.send_vote(attempt, vote, check, cx);
        }
    }

    /// Returns `None` if the letter is malformed.
    #[inline(never)]
    pub fn resolve<C>(
        &mut self,
        from: RaftGroupId,
        letter: &[u8],
        wants_ack: bool,
        cx: &mut TxnContext<C>,
    ) -> Option<()> {
        let (resolve, command) = open_resolve(letter)?;
        let (attempt, is_plain) = (resolve.attempt, resolve.is_plain());
        if !is_plain {
            resolve.decision()?;
        }
        let is_abort = resolve.is_abort();
        if is_abort && !is_here(attempt, &self.preparing, cx.state) {
            return Some(());
        }
        if (wants_ack || is_abort || self.is_crowded())
            && self.resolving.try_insert(attempt, from).is_err()
        {
            return Some(());
        }
        // An abort must not overtake its Prepare.
        let check = is_abort.then(|| self.preparing.get(&attempt).copied()).flatten();
        let applies = resolve.position.filter(|_| !is_abort);
        let (kind, check) = (CommandKind::Resolve { applies, is_plain }, check.unwrap_or_default());
        cx.host.log(kind, check).extend_from_slice(command);
        Some(())
    }

    #[inline]
    pub fn on_resolved<C>(&mut self, attempt: Attempt, ack: Option<Ack>, cx: &mut TxnContext<C>) {
        if !self.expected_reads.is_empty() && !self.preparing.contains_key(&attempt) {
            self.forget_reads(attempt);
        }
        if !self.resolving.is_empty()
            && let Some((sender, ack)) = self.resolving.remove(&attempt).zip(ack)
        {
            cx.send(sender, Message::Ack { attempt, ack });
        }
    }

    pub fn on_leader_changes<C>(&self, moved: &BTreeSet<RaftGroupId>, cx: &mut TxnContext<C>) {
        self.inquire(
            |attempt| moved.contains(&attempt.home) || moved.contains(&attempt.coordinator()),
            cx,
        );
    }

    pub fn tick<C>(&mut self, cx: &mut TxnContext<C>) {
        self.large_reads.retain(|(_, it)| is_here(*it, &self.preparing, cx.state));
        if cx.now < self.next_inquiry {
            return;
        }
        self.preparing.trim();
        let is_due = |&(attempt, position): &(Attempt, ApplyPosition)| {
            let is_old = position <= self.past_positions[REMOTE_INQUIRY_PERIODS - 1];
            (is_old || !attempt.is_remote()) && !self.resolving.contains_key(&attempt)
        };
        let mut due: Vec<_> =
            cx.state.unresolved_intents(self.past_positions[0]).filter(is_due).collect();
        if due.iter().filter(|(attempt, _)| attempt.is_remote()).count() > REMOTE_INQUIRIES_FEW {
            self.rotation = (self.rotation + 1) % ROTATION_PERIODS;
            let has_turn = |it: &Attempt| it.sequence % ROTATION_PERIODS == self.rotation;
            due.retain(|(attempt, _)| !attempt.is_remote() || has_turn(attempt));
        }
        for (attempt, position) in due {
            let message = Message::Inquire { attempt, position };
            cx.host.send(attempt.home, message, true);
        }
        (self.conflicts, self.searches) = ([self.conflicts[1], 0], 0);
        self.past_positions.rotate_right(1);
        (self.next_inquiry, self.past_positions[0]) =
            (cx.now + INQUIRY_PERIOD, cx.state.position());
    }

    /// Sends an Inquire for each selected intent now, however young it is.
    fn inquire<C>(&self, is_selected: impl Fn(Attempt) -> bool, cx: &mut TxnContext<C>) {
        for (attempt, position) in cx.state.unresolved_intents(cx.state.position()) {
            if is_selected(attempt) && !self.resolving.contains_key(&attempt) {
                cx.send(attempt.home, Message::Inquire { attempt, position });
            }
        }
    }
}

/// Whether the attempt has an intent on the Raft group, or is about to.
fn is_here(
    attempt: Attempt,
    preparing: &HashMap<Attempt, TimeCheck>,
    state: &RaftGroupState,
) -> bool {
    state.has_intent(attempt) || preparing.contains_key(&attempt)
}
