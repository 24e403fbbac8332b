//! An entry of a partition's log: a stamp, then commands back to back.

use bytes::Bytes;
use kore_model::Timestamp;

use crate::output::Outputs;
use crate::share::ShareRef;
use crate::{PartitionCommand, Decide, ApplyOutput, Partition, TimeBounds, epoch};

/// Fixed, so that it can be filled in last.
const STAMP_BYTES: usize = 16;
/// Enough for a common command, less its share.
const COMMAND_BYTES: usize = 64;

/// An entry in the making.
#[derive(Debug)]
pub struct EntryBuilder(Vec<u8>);

impl EntryBuilder {
    pub fn new(first: &PartitionCommand) -> Self {
        let mut draft = Self(Vec::with_capacity(STAMP_BYTES + room_for(first)));
        draft.0.extend([0; STAMP_BYTES]);
        draft.push(first);
        draft
    }

    pub fn push(&mut self, command: &PartitionCommand) {
        self.0.reserve(room_for(command));
        crate::encode(command, &mut self.0);
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn finish(mut self, TimeBounds { earliest, latest }: TimeBounds) -> Vec<u8> {
        let stamp = u128::from(latest.0) << 64 | u128::from(earliest.0);
        self.0[..STAMP_BYTES].copy_from_slice(&stamp.to_le_bytes());
        self.0
    }
}

impl Partition {
    /// Applies an entry that has nothing for the partition, such as the one that opens a term.
    pub fn apply_empty(&mut self, term: u64) {
        if epoch(term) > epoch(self.term) {
            // Lost entries gave out versions that a client may still hold, and must not meet again.
            self.position.0 = self.position.0.max(term);
        }
        (self.index, self.term) = (self.index + 1, term);
    }

    /// Applies the next committed entry. `observe` gets what comes of each command, before the
    /// next is applied. Intents and events keep slices of `entry`.
    pub fn apply(
        &mut self,
        term: u64,
        entry: &Bytes,
        mut observe: impl FnMut(ApplyOutput, &Self),
    ) -> postcard::Result<()> {
        let (stamp, mut rest) =
            entry.split_first_chunk().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        let stamp = u128::from_le_bytes(*stamp);
        let (earliest, latest) = (Timestamp(stamp as u64), Timestamp((stamp >> 64) as u64));
        let earliest = earliest.max(self.stamp.earliest);
        self.stamp = TimeBounds { earliest, latest: latest.max(earliest) };
        self.apply_empty(term);
        let mut out = Outputs::new();
        while !rest.is_empty() {
            rest = self.apply_next(rest, entry, &mut out)?;
            out.drain(..).for_each(|output| observe(output, self));
        }
        Ok(())
    }

    /// Applies the first of `commands`, and returns the rest.
    fn apply_next<'a>(
        &mut self,
        commands: &'a [u8],
        entry: &Bytes,
        out: &mut Outputs,
    ) -> postcard::Result<&'a [u8]> {
        let (command, rest) = postcard::take_from_bytes::<PartitionCommand<&[u8]>>(commands)?;
        match command {
            PartitionCommand::Prepare { attempt, priority, share } => {
                let vote = self.prepare(attempt, priority, &ShareRef::open(share, entry)?);
                out.push(ApplyOutput::Prepared { attempt, vote });
            }
            PartitionCommand::Decide(decide @ Decide { attempt, share, .. }) => {
                let ruling = self.decide(decide, &ShareRef::open(share, entry)?, out);
                out.push(ApplyOutput::Ruled { attempt, ruling });
            }
            PartitionCommand::Complete { attempt, placed } => {
                let ruling = self.complete(attempt, placed);
                out.extend(ruling.map(|ruling| ApplyOutput::Ruled { attempt, ruling }));
            }
            PartitionCommand::Resolve { attempt, position, decision } => {
                let ack = self.resolve(attempt, position, decision, out);
                out.push(ApplyOutput::Resolved { attempt, ack });
            }
            PartitionCommand::Forget(attempts) => {
                attempts.iter().for_each(|attempt| drop(self.records.remove(attempt)));
            }
            PartitionCommand::Expire => self.expire(),
            PartitionCommand::Drop(collection) => self.drop_collection(collection, out),
        }
        self.wake(out);
        Ok(rest)
    }
}

fn room_for(command: &PartitionCommand) -> usize {
    match command {
        PartitionCommand::Prepare { share, .. }
        | PartitionCommand::Decide(Decide { share, .. }) => COMMAND_BYTES + share.len(),
        _ => COMMAND_BYTES,
    }
}
