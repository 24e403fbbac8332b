//! Encoding and applying a log entry, which is a [`TimeBounds`] followed by commands.

use std::mem::{replace, take};

use arrayvec::ArrayVec;
use bytes::Bytes;
use kore_model::{Term, Timestamp};

use crate::codec::{Codec, Reader};
use crate::output::Outputs;
use crate::participant::PrepareKind;
use crate::prefetch::{PREFETCH_MAX, prefetch_bytes};
use crate::sub_batch::SubBatchRef;
use crate::{
    ApplyOutput, Decide, DecideResult, Decision, RaftGroupCommand, RaftGroupState, TimeBounds,
    epoch,
};

/// The time bounds have a fixed size, so that they can be filled in last.
const TIME_BOUNDS_BYTES: usize = 16;
/// Enough for a typical command, not counting its sub-batch.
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
        Self::with_capacity(first, 0)
    }

    /// Like [`Self::new`], for an entry that is expected to reach this size.
    pub fn with_capacity(first: &RaftGroupCommand, bytes: usize) -> Self {
        let mut builder =
            Self(Vec::with_capacity(bytes.max(TIME_BOUNDS_BYTES + estimated_bytes(first))));
        builder.0.extend([0; TIME_BOUNDS_BYTES]);
        builder.push(first);
        builder
    }

    pub fn push(&mut self, command: &RaftGroupCommand) {
        self.0.reserve(estimated_bytes(command));
        command.write(&mut self.0);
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

/// The restore point that an entry holds. A point has a short entry to itself.
pub fn restore_point_in(entry: &[u8]) -> Option<kore_model::RestorePoint> {
    let command = entry.get(TIME_BOUNDS_BYTES..).filter(|it| it.len() <= COMMAND_BYTES)?;
    let mut found = None;
    RaftGroupCommand::<&[u8]>::read_then(&mut Reader(command), |it| {
        if let RaftGroupCommand::RestorePoint(point) = it {
            found = Some(point);
        }
    });
    found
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
        self.former_history.clear();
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
        let (mut commands, mut out) =
            (ArrayVec::<_, PREFETCH_MAX>::new(), take(&mut self.spares.outputs));
        let mut rest = Reader(rest);
        while !rest.0.is_empty() {
            prefetch_bytes(rest.0.as_ptr(), rest.0.len().min(PREFETCH_MAX * 192));
            while !rest.0.is_empty() && !commands.is_full() {
                RaftGroupCommand::read_then(
                    &mut rest,
                    #[inline(always)]
                    |it| commands.push(it),
                )
                .ok_or(MALFORMED)?;
            }
            self.prefetch_for(&commands, entry);
            for command in &mut commands {
                self.apply_command(role, command, entry, &mut out)?;
                if !self.wake_candidates.is_empty() {
                    self.wake_queued(&mut out);
                }
                if !self.changes.is_empty() {
                    self.publish_changes(&mut out);
                }
                if !out.is_empty() {
                    out.drain(..).for_each(|output| observe(output, self));
                }
            }
            commands.clear();
        }
        self.spares.keep_outputs(out);
        // This is the cheap case of the invariant. A checkpoint checks every lock.
        assert!(self.locks.is_empty() || !self.intents.all.is_empty(), "every lock has an intent");
        Ok(())
    }

    fn apply_command(
        &mut self,
        role: ApplyRole,
        command: &mut RaftGroupCommand<&[u8]>,
        entry: &Bytes,
        out: &mut Outputs,
    ) -> postcard::Result<()> {
        let is_leader = role == ApplyRole::Leader;
        if let RaftGroupCommand::TtlResolve { attempt, position, committed, .. } = *command {
            self.start_ttls_at(committed, attempt, position);
        }
        match *command {
            RaftGroupCommand::Prepare { attempt, priority, sub_batch }
            | RaftGroupCommand::TtlPrepare { attempt, priority, sub_batch, .. }
            | RaftGroupCommand::UncheckedPrepare { attempt, priority, sub_batch } => {
                let converted = &mut None;
                let sub_batch =
                    &SubBatchRef::open_any(sub_batch, entry, converted).ok_or(MALFORMED)?;
                let (is_unchecked, begins_ttl) = match *command {
                    RaftGroupCommand::TtlPrepare { is_checked, .. } => (!is_checked, true),
                    RaftGroupCommand::UncheckedPrepare { .. } => (true, false),
                    _ => (false, false),
                };
                let kind = PrepareKind { is_unchecked, begins_ttl };
                let vote = self.prepare(attempt, priority, sub_batch, kind);
                if is_leader {
                    out.push(ApplyOutput::Prepared { attempt, vote });
                }
            }
            RaftGroupCommand::Decide(ref mut decide) => {
                let converted = &mut None;
                let sub_batch =
                    &SubBatchRef::open_any(decide.sub_batch, entry, converted).ok_or(MALFORMED)?;
                let result = self.decide(decide, sub_batch, out);
                if is_leader {
                    out.push(ApplyOutput::Decided { attempt: decide.attempt, result });
                } else if let DecideResult::Final(Ok(receipt)) = result {
                    self.spares.keep_receipt(receipt);
                }
            }
            RaftGroupCommand::Resolve { attempt, position, ref mut decision }
            | RaftGroupCommand::TtlResolve { attempt, position, ref mut decision, .. } => {
                let ack = self.resolve(attempt, position, replace(decision, Decision::Abort), out);
                if is_leader && !matches!(out.last(), Some(ApplyOutput::Unfinished(_))) {
                    out.push(ApplyOutput::Resolved { attempt, ack });
                }
            }
            RaftGroupCommand::Forget(ref attempts) => {
                for attempt in attempts {
                    self.records.remove(attempt);
                }
            }
            _ => self.apply_rare_command(replace(command, RaftGroupCommand::Sweep), out),
        }
        Ok(())
    }

    /// Applies any command but those that every batch has.
    #[inline(never)]
    fn apply_rare_command(&mut self, command: RaftGroupCommand<&[u8]>, out: &mut Outputs) {
        match command {
            RaftGroupCommand::Prepare { .. }
            | RaftGroupCommand::UncheckedPrepare { .. }
            | RaftGroupCommand::Decide(_)
            | RaftGroupCommand::Resolve { .. }
            | RaftGroupCommand::TtlPrepare { .. }
            | RaftGroupCommand::TtlResolve { .. }
            | RaftGroupCommand::Forget(_) => unreachable!("it is applied in place"),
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

fn estimated_bytes(command: &RaftGroupCommand) -> usize {
    match command {
        RaftGroupCommand::Prepare { sub_batch, .. }
        | RaftGroupCommand::TtlPrepare { sub_batch, .. }
        | RaftGroupCommand::UncheckedPrepare { sub_batch, .. }
        | RaftGroupCommand::Decide(Decide { sub_batch, .. }) => COMMAND_BYTES + sub_batch.len(),
        _ => COMMAND_BYTES,
    }
}
