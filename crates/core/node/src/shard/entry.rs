//! Gathers a leader's commands into log entries, and publishes the events of applied entries.

use std::collections::VecDeque;
use std::time::Duration;

use kore_commit::CommandKind;
use kore_model::{EventAges, EventLogId, EventsChange, Instant, Offset, PartitionId};
use kore_partition::{
    ApplyOutput, ApplyRole, EntryBuilder, RaftGroupCommand, RaftGroupState, TimeBounds,
};

use crate::record::LogEntry;
use crate::{Corrupt, Effect};

/// An entry is closed once it is this large, to keep messages modest.
const ENTRY_BYTES: usize = 256 << 10;
const CAPACITY_MAX: usize = 8 << 10;
/// A record batch of a change stream is closed once it is this large. A small entry can expire
/// thousands of rows, and a reader must be able to fetch any record batch whole.
const CHANGES_BYTES: usize = 256 << 10;

/// How long a command that nobody waits for may linger, so as to share an entry with later ones.
const LINGER: Duration = Duration::from_millis(10);

/// Commands that have yet to be proposed. An entry costs far more than a command, so the commands
/// of one iteration share an entry, and those that nobody waits for linger for the next urgent one.
#[derive(Debug, Default)]
pub(super) struct PendingEntries {
    /// They are in the order of their rounds.
    entries: VecDeque<PendingEntry>,
    /// When the commands must be proposed, if there are any.
    due: Option<Instant>,
    /// Whether any has come since the leader last looked.
    has_new: bool,
    /// About the size of the largest recent entry, so that the next seldom has to grow.
    capacity: usize,
}

#[derive(Debug)]
struct PendingEntry {
    builder: EntryBuilder,
    /// The number of the ReadIndex round that it waits for.
    round: u64,
    dates_a_batch: bool,
}

/// What a command needs of its entry.
#[derive(Clone, Copy, Debug)]
pub(super) struct EntryNeeds {
    dates_a_batch: bool,
    /// The client already has its answer.
    can_wait: bool,
}

impl From<CommandKind> for EntryNeeds {
    #[inline]
    fn from(kind: CommandKind) -> Self {
        let (dates_a_batch, can_wait) = match kind {
            CommandKind::Prepare => (false, false),
            CommandKind::Decide(_) | CommandKind::NextStep => (true, false),
            CommandKind::Resolve { is_plain, .. } => (true, is_plain),
            CommandKind::Forget => (false, true),
        };
        Self { dates_a_batch, can_wait }
    }
}

impl PendingEntries {
    /// The buffer to which a command is to be appended. The command waits for this ReadIndex round. It overtakes
    /// those that wait for later rounds, unless those are `confirmed` already.
    #[inline(always)]
    pub fn open(
        &mut self,
        needs: EntryNeeds,
        round: u64,
        confirmed: u64,
        now: Instant,
    ) -> &mut Vec<u8> {
        let due = if needs.can_wait { now + LINGER } else { now };
        (self.due, self.has_new) = (Some(self.due.map_or(due, |earlier| earlier.min(due))), true);
        let round = round.max(confirmed);
        let at = match self.entries.back() {
            Some(last) if last.takes(round, confirmed) => self.entries.len() - 1,
            _ => self.find_or_insert(round, confirmed),
        };
        let entry = &mut self.entries[at];
        entry.dates_a_batch |= needs.dates_a_batch;
        entry.builder.commands()
    }

    /// The same for a rare command.
    pub fn push(&mut self, command: &RaftGroupCommand, round: u64, confirmed: u64, now: Instant) {
        let needs = EntryNeeds {
            dates_a_batch: false,
            can_wait: matches!(
                command,
                RaftGroupCommand::Confirm(_) | RaftGroupCommand::SweepWithin(_)
            ),
        };
        command.append_to(self.open(needs, round, confirmed, now));
    }

    #[cold]
    #[inline(never)]
    fn find_or_insert(&mut self, round: u64, confirmed: u64) -> usize {
        let at = self.entries.partition_point(|it| it.round <= round);
        if at > 0 && self.entries[at - 1].takes(round, confirmed) {
            return at - 1;
        }
        let builder = EntryBuilder::empty(self.capacity + self.capacity / 4);
        self.entries.insert(at, PendingEntry { builder, round, dates_a_batch: false });
        at
    }

    pub fn has_new(&self) -> bool {
        self.has_new
    }

    pub fn note_seen(&mut self) {
        self.has_new = false;
    }

    /// Makes every pending command due now.
    pub fn stop_lingering(&mut self, now: Instant) {
        self.due = self.due.map(|_| now);
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.due.is_some_and(|due| due <= now)
    }

    /// Takes the next entry. It gets its time only now, so that no TTL counts from before its
    /// command arrived. One that dates a batch also needs `may_date`.
    pub fn pop(
        &mut self,
        bounds: TimeBounds,
        confirmed_round: u64,
        may_date: impl FnOnce() -> bool,
    ) -> Option<Vec<u8>> {
        let next = self.entries.front().filter(|it| it.round <= confirmed_round)?;
        if next.dates_a_batch && !may_date() {
            return None;
        }
        let PendingEntry { builder, .. } = self.entries.pop_front()?;
        self.capacity = builder.bytes().max(self.capacity - self.capacity / 8).min(CAPACITY_MAX);
        self.due = self.due.filter(|_| !self.is_empty());
        Some(builder.finish(bounds))
    }
}

impl PendingEntry {
    #[inline(always)]
    fn takes(&self, round: u64, confirmed: u64) -> bool {
        round == confirmed.max(self.round) && self.builder.bytes() < ENTRY_BYTES
    }
}

/// Applies a committed entry and publishes its events. `observe` gets each command's other outputs
/// before the next command is applied.
pub(crate) fn apply(
    role: ApplyRole,
    entry: &LogEntry,
    state: &mut RaftGroupState,
    effects: &mut Vec<Effect>,
    mut observe: impl FnMut(ApplyOutput, &RaftGroupState),
) -> Result<(), Corrupt> {
    if entry.command_bytes().is_none() {
        state.apply_empty(entry.term());
        if entry.is_membership {
            state.set_membership(&entry.payload);
        }
        return Ok(());
    }
    let (mut earlier, mut change_bytes) = (effects.len(), 0);
    Ok(state.apply_as(
        role,
        entry.term(),
        &entry.payload,
        #[inline(always)]
        |output, state| {
            match &output {
                ApplyOutput::Prepared { .. }
                | ApplyOutput::Decided { .. }
                | ApplyOutput::Resolved { .. } => return observe(output, state),
                ApplyOutput::RecordBatchEnded => earlier = effects.len(),
                ApplyOutput::Published { log, event, .. }
                    if log.stream.changed_table().is_some() =>
                {
                    if change_bytes >= CHANGES_BYTES {
                        (earlier, change_bytes) = (effects.len(), 0);
                    }
                    change_bytes += event.size();
                }
                _ => {}
            }
            if let Some(other) = publish(output, state, effects, earlier) {
                observe(other, state);
            }
        },
    )?)
}

/// Merges a Raft group's consecutive events of one stream into one effect, but not into the first
/// `earlier` effects, which are closed. Returns an output of any other kind.
#[inline(always)]
fn publish(
    output: ApplyOutput,
    state: &RaftGroupState,
    effects: &mut Vec<Effect>,
    earlier: usize,
) -> Option<ApplyOutput> {
    match output {
        ApplyOutput::Published { log, offset, time, event } => {
            let EventLogId { stream, partition } = log;
            match effects[earlier..].iter_mut().rfind(|it| !is_for_other_partition(it, partition)) {
                Some(Effect::Events(EventsChange::Publish {
                    stream: last, first, events, ..
                })) if stream == *last => {
                    assert_eq!(
                        offset,
                        Offset(first.0 + events.len() as u64),
                        "offsets have no gaps"
                    );
                    events.push(event);
                }
                _ => {
                    let (first, events) = (offset, vec![event]);
                    effects.push(Effect::Events(EventsChange::Publish {
                        stream,
                        partition,
                        first,
                        time,
                        events,
                    }));
                }
            }
        }
        ApplyOutput::PublishedBundle { log, first, time, bundle } => {
            effects.push(Effect::Events(EventsChange::PublishBundle { log, first, time, bundle }))
        }
        ApplyOutput::Unpublished { log: EventLogId { stream, partition } } => {
            effects.push(Effect::Events(EventsChange::Unpublish { stream, partition }))
        }
        ApplyOutput::DeletedBefore { log: EventLogId { stream, partition }, offset } => {
            effects.push(Effect::Events(EventsChange::DeleteBefore { stream, partition, offset }))
        }
        ApplyOutput::EventsAged(ages) => effects.extend(event_ages(state, &ages)),
        ApplyOutput::Tiered { log, update } => {
            effects.push(super::tier::effect(log.partition, update))
        }
        other => return Some(other),
    }
    None
}

fn is_for_other_partition(effect: &Effect, ours: PartitionId) -> bool {
    matches!(*effect, Effect::Events(EventsChange::Publish { partition, .. }) if partition != ours)
}

/// Gives these ages to each of the group's partitions, whose events all have their dates from one log.
pub(super) fn event_ages(state: &RaftGroupState, ages: &EventAges) -> impl Iterator<Item = Effect> {
    state.partitions().map(|partition| {
        Effect::Events(EventsChange::Ages {
            partition,
            ages: ages.clone(),
            early: state.early_dates().clone(),
        })
    })
}
