//! A partition's entries as bytes: a stamp, then commands back to back.

use std::collections::VecDeque;
use std::time::Duration;

use kore_model::{Instant, Offset, PartitionId};
use kore_partition::{Command, Decision, Output, Partition, Stamp};

use crate::replica::LogEntry;
use crate::{Corrupt, Effect};

/// An entry is closed once it is this large, to keep messages modest.
const ENTRY_BYTES: usize = 256 << 10;

/// How long a command that nobody waits for may wait for company.
const LINGER: Duration = Duration::from_millis(10);

/// Commands on their way into the log. An entry costs far more than a command, so those of one
/// turn share one, and those that nobody waits for ride with the next that somebody does.
#[derive(Debug, Default)]
pub(super) struct Drafts {
    drafts: VecDeque<Vec<u8>>,
    /// When they must go, if there are any.
    due: Option<Instant>,
}

impl Drafts {
    pub fn push(&mut self, command: &Command, now: Instant) {
        if self.drafts.back().is_none_or(|draft| draft.len() >= ENTRY_BYTES) {
            self.drafts.push_back(Vec::with_capacity(1024));
        }
        let draft = self.drafts.back_mut().expect("there is one now");
        postcard::to_io(command, draft).expect("memory has no limit");
        // The caller has had its answer by the time of these.
        let can_wait = matches!(
            command,
            Command::Resolve { decision: Decision::Commit(None), .. }
                | Command::Forget(_)
                | Command::Expire
        );
        let due = if can_wait { now + LINGER } else { now };
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    pub fn is_empty(&self) -> bool {
        self.drafts.is_empty()
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.due.is_some_and(|due| due <= now)
    }

    /// The stamp is given now, so that no TTL counts from before its command arrived.
    pub fn pop(&mut self, stamp: Stamp) -> Option<Vec<u8>> {
        let commands = self.drafts.pop_front()?;
        self.due = self.due.filter(|_| !self.is_empty());
        let entry = postcard::to_io(&stamp, Vec::with_capacity(commands.len() + 16));
        let mut entry = entry.expect("memory has no limit");
        entry.extend_from_slice(&commands);
        Some(entry)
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
    let Some(payload) = entry.business() else {
        partition.begin_entry(entry.term, None);
        return Ok(());
    };
    let (stamp, mut rest) = postcard::take_from_bytes(payload)?;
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
