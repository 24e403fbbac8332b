//! Encoding and applying a log entry, which is a [`TimeBounds`] followed by commands.

use bytes::Bytes;
use kore_model::{Term, Timestamp};
use smallvec::SmallVec;

use crate::codec::{Codec, Reader};
use crate::output::Outputs;
use crate::prefetch::{PREFETCH_MAX, prefetch};
use crate::sub_batch::SubBatchRef;
use crate::{ApplyOutput, Decide, Partition, PartitionCommand, TimeBounds, Vote, epoch};

/// The time bounds have a fixed size, so that they can be filled in last.
const TIME_BOUNDS_BYTES: usize = 16;
/// Enough for a typical command, not counting its sub-batch.
const COMMAND_BYTES: usize = 64;
const MALFORMED: postcard::Error = postcard::Error::DeserializeBadEncoding;

/// A log entry that is being filled with commands.
#[derive(Debug)]
pub struct EntryBuilder(Vec<u8>);

impl EntryBuilder {
    pub fn new(first: &PartitionCommand) -> Self {
        Self::with_capacity(first, 0)
    }

    /// Like [`Self::new`], for an entry that is expected to reach this size.
    pub fn with_capacity(first: &PartitionCommand, bytes: usize) -> Self {
        let mut builder =
            Self(Vec::with_capacity(bytes.max(TIME_BOUNDS_BYTES + estimated_bytes(first))));
        builder.0.extend([0; TIME_BOUNDS_BYTES]);
        builder.push(first);
        builder
    }

    pub fn push(&mut self, command: &PartitionCommand) {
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

impl Partition {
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
        let (time_bounds, rest) =
            entry.split_first_chunk().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        let time_bounds = u128::from_le_bytes(*time_bounds);
        let (earliest, latest) =
            (Timestamp(time_bounds as u64), Timestamp((time_bounds >> 64) as u64));
        let earliest = earliest.max(self.time_bounds.earliest);
        self.time_bounds = TimeBounds { earliest, latest: latest.max(earliest) };
        self.apply_empty(term);
        let (mut commands, mut out) = (SmallVec::<[_; PREFETCH_MAX]>::new(), Outputs::new());
        let mut rest = Reader(rest);
        while !rest.0.is_empty() {
            prefetch(&rest.0[..rest.0.len().min(PREFETCH_MAX * 256)]);
            while !rest.0.is_empty() && commands.len() < PREFETCH_MAX {
                commands.push(rest.read().ok_or(MALFORMED)?);
            }
            if commands.len() > 1 {
                self.prefetch_for(&commands, entry);
            }
            for command in commands.drain(..) {
                self.apply_command(command, entry, &mut out)?;
                out.drain(..).for_each(|output| observe(output, self));
            }
        }
        // This is the cheap case of the invariant. A checkpoint checks every lock.
        assert!(self.locks.is_empty() || !self.intents.all.is_empty(), "every lock has an intent");
        Ok(())
    }

    fn apply_command(
        &mut self,
        command: PartitionCommand<&[u8]>,
        entry: &Bytes,
        out: &mut Outputs,
    ) -> postcard::Result<()> {
        let open = |sub_batch| SubBatchRef::open(sub_batch, entry).ok_or(MALFORMED);
        match command {
            PartitionCommand::Prepare { attempt, priority, sub_batch } => {
                let vote = self.prepare(attempt, priority, &open(sub_batch)?);
                out.push(ApplyOutput::Prepared { attempt, vote });
            }
            PartitionCommand::UncheckedPrepare { attempt, priority, sub_batch } => {
                let sub_batch = &open(sub_batch)?;
                let vote = match !self.has_intent(attempt) && self.depends_on_time(sub_batch) {
                    true => Some(Vote::Conflict),
                    false => self.prepare(attempt, priority, sub_batch),
                };
                out.push(ApplyOutput::Prepared { attempt, vote });
            }
            PartitionCommand::Decide(decide @ Decide { attempt, sub_batch, .. }) => {
                let result = self.decide(decide, &open(sub_batch)?, out);
                out.push(ApplyOutput::Decided { attempt, result });
            }
            PartitionCommand::Complete { attempt, offsets } => {
                let result = self.complete(attempt, offsets, out);
                out.extend(result.map(|result| ApplyOutput::Decided { attempt, result }));
            }
            PartitionCommand::Resolve { attempt, position, decision } => {
                let ack = self.resolve(attempt, position, decision, out);
                if !matches!(out.last(), Some(ApplyOutput::Unfinished(_))) {
                    out.push(ApplyOutput::Resolved { attempt, ack });
                }
            }
            PartitionCommand::Forget(attempts) => {
                for attempt in &attempts {
                    self.records.remove(attempt);
                }
            }
            PartitionCommand::Expire => self.expire_unlocked(),
            PartitionCommand::Sweep => self.sweep(out),
            PartitionCommand::Retime(retime) => self.retime(*retime),
            PartitionCommand::Leap(leap) => {
                self.leap(*leap, out);
                out.push(ApplyOutput::Leapt);
            }
            PartitionCommand::Confirm(confirm) => self.confirm(confirm, out),
            PartitionCommand::Drop(collection) => self.drop_collection(collection, out),
            PartitionCommand::SetReservations(all) => self.set_reservations(all, out),
            PartitionCommand::Tier(command) => self.apply_tier_command(*command, out),
            PartitionCommand::Cut(id) => out.push(ApplyOutput::Cut(id)),
            PartitionCommand::Snapshot(command) => {
                self.prepare_for(&command);
                out.push(ApplyOutput::Snapshot(command));
            }
        }
        self.wake_queued(out);
        self.publish_changes(out);
        Ok(())
    }
}

fn estimated_bytes(command: &PartitionCommand) -> usize {
    match command {
        PartitionCommand::Prepare { sub_batch, .. }
        | PartitionCommand::UncheckedPrepare { sub_batch, .. }
        | PartitionCommand::Decide(Decide { sub_batch, .. }) => COMMAND_BYTES + sub_batch.len(),
        _ => COMMAND_BYTES,
    }
}
