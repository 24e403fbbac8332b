//! Encoding and applying a log entry, which is a [`TimeBounds`] followed by commands.

use std::mem::take;

use bytes::Bytes;
use kore_model::{Term, Timestamp};

use crate::output::Outputs;
use crate::sub_batch::SubBatchRef;
use crate::{
    ApplyOutput, BatchCommand, DecideCommand, DecideResult, Decision, ForgetCommand, PartResults,
    PrepareCommand, RaftGroupCommand, RaftGroupState, ResolveCommand, TimeBounds, epoch, flat,
};

/// The time bounds have a fixed size, so that they can be filled in last.
const TIME_BOUNDS_BYTES: usize = 16;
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
        let time_bounds = u128::from(latest.0) << 64 | u128::from(earliest.0);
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

/// Takes the outputs of the commands of one entry.
struct Observer<'a> {
    role: ApplyRole,
    observe: &'a mut dyn FnMut(ApplyOutput, &RaftGroupState),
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
        mut observe: impl FnMut(ApplyOutput, &Self),
    ) -> postcard::Result<()> {
        self.apply_as(ApplyRole::Leader, term, entry, &mut observe)
    }

    /// Like [`Self::apply`], with only the outputs that the role needs.
    pub fn apply_as(
        &mut self,
        role: ApplyRole,
        term: Term,
        entry: &Bytes,
        observe: &mut dyn FnMut(ApplyOutput, &Self),
    ) -> postcard::Result<()> {
        let (time_bounds, rest) =
            entry.split_first_chunk().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        let time_bounds = u128::from_le_bytes(*time_bounds);
        let (earliest, latest) =
            (Timestamp(time_bounds as u64), Timestamp((time_bounds >> 64) as u64));
        let earliest = earliest.max(self.time_bounds.earliest);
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
    fn apply_commands(
        &mut self,
        mut commands: &[u8],
        buffer: &Bytes,
        observer: &mut Observer,
    ) -> postcard::Result<()> {
        let mut unfetched = commands.len();
        while let [tag, ..] = *commands {
            if commands.len() <= unfetched && BatchCommand::begins(commands) {
                unfetched = self.prefetch_for(commands, buffer);
            }
            let rest = match tag {
                flat::PREPARE => self.apply_prepare(commands, buffer, observer),
                flat::DECIDE => self.apply_decide(commands, buffer, observer),
                flat::RESOLVE => self.apply_resolve(commands, observer),
                flat::FORGET => self.apply_forget(commands),
                _ => Some(self.apply_general(commands, observer)?),
            };
            commands = rest.ok_or(MALFORMED)?;
        }
        Ok(())
    }

    /// This and the next four apply the first of the commands, and return the rest.
    #[inline(never)]
    fn apply_prepare<'a>(
        &mut self,
        commands: &'a [u8],
        buffer: &Bytes,
        observer: &mut Observer,
    ) -> Option<&'a [u8]> {
        let (prepare, rest) = PrepareCommand::read(commands)?;
        let prepared = self.prepare(&prepare, &SubBatchRef::open(prepare.sub_batch, buffer)?);
        self.end_command(
            observer,
            #[inline(always)]
            |state| {
                Some(ApplyOutput::Prepared {
                    attempt: prepare.attempt,
                    vote: state.vote_of(prepared),
                })
            },
        );
        Some(rest)
    }

    #[inline(never)]
    fn apply_decide<'a>(
        &mut self,
        commands: &'a [u8],
        buffer: &Bytes,
        observer: &mut Observer,
    ) -> Option<&'a [u8]> {
        let (decide, rest) = DecideCommand::read(commands)?;
        let sub_batch = &SubBatchRef::open(decide.sub_batch, buffer)?;
        let tail;
        let votes = match decide.is_plain() {
            true => Ok(&PartResults::NONE),
            false => {
                tail = decide.votes()?;
                tail.as_ref()
            }
        };
        let other = self.decide(&decide, votes, sub_batch, &mut observer.outputs);
        self.end_command(
            observer,
            #[inline(always)]
            |state| {
                let result = other.map_or_else(
                    || DecideResult::Final(Ok(state.spares.results.receipt())),
                    |it| *it,
                );
                Some(ApplyOutput::Decided { attempt: decide.attempt, result })
            },
        );
        self.spares.results.clear();
        Some(rest)
    }

    #[inline(never)]
    fn apply_resolve<'a>(
        &mut self,
        commands: &'a [u8],
        observer: &mut Observer,
    ) -> Option<&'a [u8]> {
        let (resolve, rest) = ResolveCommand::read(commands)?;
        let tail;
        let decision = match resolve.is_plain() {
            true => &Decision::Commit(None),
            false => {
                tail = resolve.decision()?;
                &tail
            }
        };
        let ack = self.resolve(&resolve, decision, &mut observer.outputs);
        let is_finished = !matches!(observer.outputs.last(), Some(ApplyOutput::Unfinished(_)));
        self.end_command(
            observer,
            #[inline(always)]
            |_| {
                if is_finished {
                    Some(ApplyOutput::Resolved { attempt: resolve.attempt, ack })
                } else {
                    None
                }
            },
        );
        Some(rest)
    }

    #[inline(never)]
    fn apply_forget<'a>(&mut self, commands: &'a [u8]) -> Option<&'a [u8]> {
        let (forget, rest) = ForgetCommand::read(commands)?;
        self.records.forget(forget);
        Some(rest)
    }

    /// Does what follows from a command, and shows its outputs. Only a leader is shown its `result`.
    #[inline(always)]
    fn end_command(
        &mut self,
        observer: &mut Observer,
        result: impl FnOnce(&Self) -> Option<ApplyOutput>,
    ) {
        let has_sequels = !self.wake_candidates.is_empty() || !self.changes.is_empty();
        if has_sequels {
            self.take_sequels(&mut observer.sequels);
        }
        if !observer.outputs.is_empty() {
            observer.show_outputs(self);
        }
        if observer.role == ApplyRole::Leader
            && let Some(result) = result(self)
        {
            (observer.observe)(result, self);
        }
        if has_sequels {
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
            self.end_command(observer, |_| None);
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
            RaftGroupCommand::Sweep => self.sweep(out),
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
            return (self.observe)(only, state);
        }
        self.outputs.drain(..).for_each(|output| (self.observe)(output, state));
    }
}
