//! A partition's entries as bytes: a stamp, then commands back to back.

use std::collections::VecDeque;

use kore_model::{Offset, PartitionId};
use kore_partition::{Command, Output, Partition, Stamp};

use crate::replica::LogEntry;
use crate::{Corrupt, Effect};

/// An entry is closed once it is this large, to keep messages modest.
const ENTRY_BYTES: usize = 256 << 10;

/// Commands on their way into the log. Those of one turn share an entry, and so Raft's costs.
#[derive(Debug, Default)]
pub(super) struct Drafts(VecDeque<Vec<u8>>);

impl Drafts {
    pub fn push(&mut self, command: &Command, stamp: Stamp) {
        let mut draft = match self.0.back() {
            Some(draft) if draft.len() < ENTRY_BYTES => self.0.pop_back().expect("it is there"),
            _ => postcard::to_io(&stamp, Vec::with_capacity(512)).expect("memory has no limit"),
        };
        postcard::to_io(command, &mut draft).expect("memory has no limit");
        self.0.push_back(draft);
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        self.0.pop_front()
    }
}

/// Applies a committed entry and publishes its events. `observe` gets all else that comes of
/// each command, before the next is applied.
pub(super) fn apply(
    entry: &LogEntry,
    partition: &mut Partition,
    effects: &mut Vec<Effect>,
    mut observe: impl FnMut(Output, &Partition),
) -> Result<(), Corrupt> {
    if entry.payload.is_empty() {
        partition.begin_entry(entry.term, None);
        return Ok(());
    }
    let (stamp, mut rest) = postcard::take_from_bytes(&entry.payload)?;
    partition.begin_entry(entry.term, Some(stamp));
    let (mut published, mut outputs) = (Vec::new(), Vec::new());
    while !rest.is_empty() {
        let command;
        (command, rest) = postcard::take_from_bytes(rest)?;
        partition.apply(command, &mut outputs);
        for output in outputs.drain(..) {
            if let Some(other) = publish(output, partition.id(), &mut published) {
                observe(other, partition);
            }
        }
    }
    effects.append(&mut published);
    Ok(())
}

/// Gathers a run of one stream's events into one effect. Returns an output of any other kind.
fn publish(output: Output, partition: PartitionId, effects: &mut Vec<Effect>) -> Option<Output> {
    match (output, effects.last_mut()) {
        (
            Output::Published { stream, offset, event, .. },
            Some(Effect::Publish { stream: last, first, events, .. }),
        ) if stream == *last => {
            assert_eq!(offset, Offset(first.0 + events.len() as u64), "offsets have no gaps");
            events.push(event);
        }
        (Output::Published { stream, offset: first, time, event }, _) => {
            effects.push(Effect::Publish { stream, partition, first, time, events: vec![event] });
        }
        (Output::Unpublished { stream }, _) => {
            effects.push(Effect::Unpublish { stream, partition })
        }
        (other, _) => return Some(other),
    }
    None
}
