//! Encoding and applying a log entry, which is a [`TimeBounds`] followed by commands.

use std::mem::take;

use bytes::Bytes;
use kore_model::hint::{cold_path, unlikely};
use kore_model::{Term, Timestamp};

use crate::intent_ring::IntentId;
use crate::output::Outputs;
use crate::prefetch::{CommandRun, Footprint, ReadCommand};
use crate::sub_batch::SubBatchRef;
use crate::{
    Ack, ApplyOutput, Attempt, BatchCommand, DecideCommand, DecideResult, Decision, PartResults,
    PrepareCommand, RaftGroupCommand, RaftGroupState, ResolveCommand, TimeBounds, Vote, epoch,
};

/// The time bounds have a fixed size, so that they can be filled in last.
const TIME_BOUNDS_BYTES: usize = 16;
/// This bit of the earliest time is set in the entries of cluster version 9 and later. A log changes the
/// rules by which it applies entries at the first such entry, so all replicas do at the same one.
const SINCE_VERSION_9: u64 = 1 << 63;
/// Enough for a typical rare command.
const COMMAND_BYTES: usize = 64;
pub(crate) const MALFORMED: postcard::Error = postcard::Error::DeserializeBadEncoding;

/// Who applies an entry. It affects the outputs, and never the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ApplyRole {
    Leader,
    /// It need not be told the results of Prepares, Decides and Resolves.
    Follower,
}

/// A log entry that is being filled with commands.
#[derive(Debug)]
pub struct EntryBuilder(Vec<u8>);

impl EntryBuilder {
    pub fn new(first: &RaftGroupCommand) -> Self {
        let mut builder = Self::empty(TIME_BOUNDS_BYTES + COMMAND_BYTES);
        builder.push(first);
        builder
    }

    /// An entry that has no command yet, and is expected to reach this size.
    pub fn empty(bytes: usize) -> Self {
        let mut entry = Vec::with_capacity(bytes);
        entry.extend_from_slice(&[0; TIME_BOUNDS_BYTES]);
        Self(entry)
    }

    /// The buffer to which a [`crate::BatchCommand`] is appended.
    #[inline]
    pub fn commands(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }

    pub fn push(&mut self, command: &RaftGroupCommand) {
        command.append_to(&mut self.0);
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Fills in the time bounds, and returns the encoded entry.
    pub fn finish(mut self, TimeBounds { earliest, latest }: TimeBounds) -> Vec<u8> {
        let time_bounds = u128::from(latest.0) << 64 | u128::from(earliest.0 | SINCE_VERSION_9);
        self.0[..TIME_BOUNDS_BYTES].copy_from_slice(&time_bounds.to_le_bytes());
        self.0
    }
}

impl RaftGroupCommand {
    /// Appends the command as an entry holds it.
    pub fn append_to(&self, out: &mut Vec<u8>) {
        if !self.write_flat(out) {
            crate::encode(self, out);
        }
    }
}

/// Fails if [`RaftGroupState::apply`] could, on any state.
pub fn check_entry(entry: &[u8]) -> postcard::Result<()> {
    let mut commands = entry.get(TIME_BOUNDS_BYTES..).ok_or(MALFORMED)?;
    while !commands.is_empty() {
        let is_sound;
        (is_sound, commands) = if BatchCommand::begins(commands) {
            let (command, rest) = BatchCommand::read(commands).ok_or(MALFORMED)?;
            (command.is_sound(), rest)
        } else {
            let (command, rest) = postcard::take_from_bytes::<RaftGroupCommand>(commands)?;
            (command.names_real_groups(), rest)
        };
        is_sound.then_some(()).ok_or(MALFORMED)?;
    }
    Ok(())
}

impl BatchCommand<'_> {
    /// Whether the parts that [`Self::read`] passes over can be read too.
    pub fn is_sound(&self) -> bool {
        match self {
            Self::Prepare(it) => SubBatchRef::checked(it.sub_batch).is_some(),
            Self::Decide(it) => SubBatchRef::checked(it.sub_batch).and(it.votes()).is_some(),
            Self::Resolve(it) => it.decision().is_some(),
            Self::Forget(_) => true,
        }
    }
}

/// The restore point that an entry holds. A point has a short entry to itself.
pub fn restore_point_in(entry: &[u8]) -> Option<kore_model::RestorePoint> {
    let command = entry.get(TIME_BOUNDS_BYTES..).filter(|it| it.len() <= COMMAND_BYTES)?;
    if BatchCommand::begins(command) {
        return None;
    }
    match postcard::from_bytes::<RaftGroupCommand>(command) {
        Ok(RaftGroupCommand::RestorePoint(point)) => Some(point),
        _ => None,
    }
}

/// A function that takes outputs, with an entry point for each result that every batch has. If the function
/// is inlined into those, only the code for that one kind of output is left in each.
trait Observe {
    fn any(&mut self, output: ApplyOutput, state: &RaftGroupState);
    fn prepared(&mut self, attempt: &Attempt, vote: Option<Vote>, state: &RaftGroupState);
    fn decided(&mut self, attempt: &Attempt, result: DecideResult, state: &RaftGroupState);
    fn resolved(&mut self, attempt: &Attempt, ack: Option<Ack>, state: &RaftGroupState);
}

impl<F: FnMut(ApplyOutput, &RaftGroupState)> Observe for F {
    fn any(&mut self, output: ApplyOutput, state: &RaftGroupState) {
        self(output, state);
    }

    fn prepared(&mut self, &attempt: &Attempt, vote: Option<Vote>, state: &RaftGroupState) {
        self(ApplyOutput::Prepared { attempt, vote }, state);
    }

    fn decided(&mut self, &attempt: &Attempt, result: DecideResult, state: &RaftGroupState) {
        self(ApplyOutput::Decided { attempt, result }, state);
    }

    fn resolved(&mut self, &attempt: &Attempt, ack: Option<Ack>, state: &RaftGroupState) {
        self(ApplyOutput::Resolved { attempt, ack }, state);
    }
}

/// Takes the outputs of the commands of one entry.
struct Observer<'a> {
    role: ApplyRole,
    observe: &'a mut dyn Observe,
    /// Those of the current command, which it has yet to be shown.
    outputs: Outputs,
    /// Those that follow the command's result.
    sequels: Outputs,
}

impl RaftGroupState {
    /// Applies an entry with no commands, such as the one that a new leader appends.
    pub fn apply_empty(&mut self, term: Term) {
        self.assert_is_loaded();
        if term > self.term {
            self.tears.on_new_term(self.position);
        }
        if epoch(term) > epoch(self.term) {
            // Entries may have been lost before a new epoch. Clients may still hold the versions
            // that they gave out, so skip past any such version.
            self.position.0 = self.position.0.max(term.0);
            self.note_epoch_start();
        }
        (self.index, self.term) = (self.index.next(), term);
    }

    /// Applies the next committed entry. `observe` gets each command's outputs before the next
    /// command is applied. Intents and events keep slices of `entry`, and copy nothing.
    pub fn apply(
        &mut self,
        term: Term,
        entry: &Bytes,
        observe: impl FnMut(ApplyOutput, &Self),
    ) -> postcard::Result<()> {
        self.apply_as(ApplyRole::Leader, term, entry, observe)
    }

    /// Like [`Self::apply`], with only the outputs that the role needs.
    pub fn apply_as(
        &mut self,
        role: ApplyRole,
        term: Term,
        entry: &Bytes,
        mut observe: impl FnMut(ApplyOutput, &Self),
    ) -> postcard::Result<()> {
        self.apply_entry(role, term, entry, &mut observe)
    }

    fn apply_entry(
        &mut self,
        role: ApplyRole,
        term: Term,
        entry: &Bytes,
        observe: &mut dyn Observe,
    ) -> postcard::Result<()> {
        let (time_bounds, rest) =
            entry.split_first_chunk().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        let time_bounds = u128::from_le_bytes(*time_bounds);
        let (earliest, latest) = (time_bounds as u64, Timestamp((time_bounds >> 64) as u64));
        if earliest & SINCE_VERSION_9 != 0 {
            self.request_ids.leave_legacy_rule(self.time_bounds.latest);
        }
        let earliest = Timestamp(earliest & !SINCE_VERSION_9).max(self.time_bounds.earliest);
        self.time_bounds = TimeBounds { earliest, latest: latest.max(earliest) };
        self.apply_empty(term);
        self.digest_basis();
        let outputs = take(&mut self.spares.outputs);
        let observer = &mut Observer { role, observe, outputs, sequels: Outputs::new() };
        self.apply_commands(rest, entry, observer)?;
        self.spares.end_entry(take(&mut observer.outputs));
        self.intents.shrink();
        // This is the cheap case of the invariant. A checkpoint checks every lock.
        assert!(!self.intents.has_locks() || self.intents.len() > 0, "every lock has an intent");
        Ok(())
    }

    /// `commands` is a slice of `buffer`.
    fn apply_commands<'a>(
        &mut self,
        mut commands: &'a [u8],
        buffer: &'a Bytes,
        observer: &mut Observer,
    ) -> postcard::Result<()> {
        let mut run = CommandRun::new();
        while !commands.is_empty() {
            if !BatchCommand::begins(commands) {
                commands = self.apply_general(commands, observer)?;
                continue;
            }
            run.clear();
            commands = self.read_ahead(commands, buffer, &mut run);
            if run.is_empty() {
                return Err(MALFORMED);
            }
            for command in &run {
                match command {
                    ReadCommand::Prepare(prepare, sub_batch, footprint) => {
                        self.apply_prepare(prepare, sub_batch, footprint, observer)
                    }
                    ReadCommand::Decide(decide, sub_batch) => {
                        self.apply_decide(decide, sub_batch, observer).ok_or(MALFORMED)?
                    }
                    ReadCommand::Resolve(resolve, likely) => {
                        self.apply_resolve(resolve, *likely, observer).ok_or(MALFORMED)?
                    }
                    ReadCommand::Forget(forget) => self.records.forget(*forget),
                }
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn apply_prepare(
        &mut self,
        prepare: &PrepareCommand,
        sub_batch: &SubBatchRef,
        footprint: &Option<Footprint>,
        observer: &mut Observer,
    ) {
        let prepared = self.prepare(prepare, sub_batch, footprint);
        self.end_command(
            observer,
            #[inline(always)]
            |state, observe| observe.prepared(&prepare.attempt, state.vote_of(prepared), state),
        );
    }

    /// This and the next return `None` if the command's tail is malformed.
    #[inline(never)]
    fn apply_decide(
        &mut self,
        decide: &DecideCommand,
        sub_batch: &SubBatchRef,
        observer: &mut Observer,
    ) -> Option<()> {
        let tail;
        let votes = match decide.is_plain() {
            true => Ok(&PartResults::NONE),
            false => {
                cold_path();
                tail = decide.votes()?;
                tail.as_ref()
            }
        };
        let other = self.decide(decide, votes, sub_batch, &mut observer.outputs);
        self.end_command(
            observer,
            #[inline(always)]
            |state, observe| {
                let result = other.map_or_else(
                    || DecideResult::Final(Ok(state.spares.results.receipt())),
                    |it| *it,
                );
                observe.decided(&decide.attempt, result, state);
            },
        );
        self.spares.results.clear();
        Some(())
    }

    #[inline(never)]
    fn apply_resolve(
        &mut self,
        resolve: &ResolveCommand,
        likely: Option<IntentId>,
        observer: &mut Observer,
    ) -> Option<()> {
        let tail;
        let decision = match resolve.is_plain() {
            true => &Decision::Commit(None),
            false => {
                cold_path();
                tail = resolve.decision()?;
                &tail
            }
        };
        let ack = self.resolve(resolve, likely, decision, &mut observer.outputs);
        let is_finished = !matches!(observer.outputs.last(), Some(ApplyOutput::Unfinished(_)));
        self.end_command(
            observer,
            #[inline(always)]
            |state, observe| {
                if is_finished {
                    observe.resolved(&resolve.attempt, ack, state);
                }
            },
        );
        Some(())
    }

    /// Does what follows from a command, and shows its outputs. Only a leader is shown its result.
    #[inline(always)]
    fn end_command(
        &mut self,
        observer: &mut Observer,
        show_result: impl FnOnce(&Self, &mut dyn Observe),
    ) {
        let has_sequels = !self.wake_candidates.is_empty() || !self.changes.is_empty();
        if unlikely(has_sequels) {
            self.take_sequels(&mut observer.sequels);
        }
        if !observer.outputs.is_empty() {
            observer.show_outputs(self);
        }
        if observer.role == ApplyRole::Leader {
            show_result(self, observer.observe);
        }
        if unlikely(has_sequels) {
            observer.outputs.append(&mut observer.sequels);
            observer.show_outputs(self);
        }
    }

    /// Wakes the intents that the command has unblocked, and publishes the changes that it has made.
    #[inline(never)]
    fn take_sequels(&mut self, out: &mut Outputs) {
        self.wake_queued(out);
        self.publish_changes(out);
    }

    /// The command is in postcard.
    #[cold]
    #[inline(never)]
    fn apply_general<'a>(
        &mut self,
        commands: &'a [u8],
        observer: &mut Observer,
    ) -> postcard::Result<&'a [u8]> {
        let (command, rest) = postcard::take_from_bytes::<RaftGroupCommand>(commands)?;
        let mut flat = Vec::new();
        if !command.names_real_groups() {
            return Err(MALFORMED);
        } else if command.write_flat(&mut flat) {
            let flat = &Bytes::from(flat);
            self.apply_commands(flat, flat, observer)?;
        } else {
            self.apply_rare_command(command, &mut observer.outputs);
            self.digest_basis();
            self.end_command(observer, |_, _| {});
        }
        Ok(rest)
    }

    /// Applies any command but those that every batch has.
    fn apply_rare_command(&mut self, command: RaftGroupCommand, out: &mut Outputs) {
        match command {
            RaftGroupCommand::Prepare { .. }
            | RaftGroupCommand::UncheckedPrepare { .. }
            | RaftGroupCommand::Decide(_)
            | RaftGroupCommand::Resolve { .. }
            | RaftGroupCommand::TtlPrepare { .. }
            | RaftGroupCommand::TtlResolve { .. }
            | RaftGroupCommand::Forget(_) => unreachable!("it is applied in its flat form"),
            RaftGroupCommand::Complete { attempt, offsets } => {
                let result = self.complete(attempt, offsets, out);
                out.extend(result.map(|result| ApplyOutput::Decided { attempt, result }));
            }
            RaftGroupCommand::Expire => self.expire_unlocked(),
            RaftGroupCommand::Sweep => self.sweep(crate::SweepLimits::WIDEST, out),
            RaftGroupCommand::SweepWithin(limits) => self.sweep(limits, out),
            RaftGroupCommand::Retime(retime) => self.retime(*retime),
            RaftGroupCommand::Leap(leap) => {
                self.leap(*leap, out);
                out.push(ApplyOutput::Leapt);
            }
            RaftGroupCommand::Confirm(confirm) => self.confirm(confirm, out),
            RaftGroupCommand::Drop(collection) => self.drop_collection(collection, out),
            RaftGroupCommand::SetReservations(all) => self.set_reservations(all, out),
            RaftGroupCommand::Tier(command) => self.apply_tier_command(*command, out),
            RaftGroupCommand::RestorePoint(point) => {
                self.change_fence(point.fence);
                out.push(ApplyOutput::RestorePoint(point));
            }
            RaftGroupCommand::Fence(change) => self.set_fence(change),
            RaftGroupCommand::Cut(id) => out.push(ApplyOutput::Cut(id)),
            RaftGroupCommand::Snapshot(command) => {
                self.prepare_for(&command);
                out.push(ApplyOutput::Snapshot(command));
            }
        }
    }
}

impl Observer<'_> {
    #[inline(never)]
    fn show_outputs(&mut self, state: &RaftGroupState) {
        // Most commands have one, and a drain costs more than to move that.
        if self.outputs.len() == 1
            && let Some(only) = self.outputs.pop()
        {
            return self.observe.any(only, state);
        }
        self.outputs.drain(..).for_each(|output| self.observe.any(output, state));
    }
}
