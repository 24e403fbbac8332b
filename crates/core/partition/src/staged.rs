//! Publishing the events that a Kafka transaction has staged. See [`kore_model::transaction`].
//!
//! - One command publishes one *step*, which is about as much as one batch may have. If more is left,
//!   the intent keeps its vote and its locks, and the leader proposes the command again. Other
//!   commands run in between, and may append to the same stream.
//! - A row is deleted as it is published. So the rows that are left are all the progress that a new
//!   leader or a checkpoint needs, and a repeated command publishes nothing twice.
//! - The vote checks that every row exists, and none expires while the batch has locked their head.

use bytes::Bytes;
use kore_model::transaction::{TransactionTable, head_of, staged_row};
use kore_model::{Event, EventLogId, Invalid, StreamPartition, limits};
use serde::{Deserialize, Serialize};

use crate::codec::{Codec, Reader};
use crate::intent::{Intent, IntentState};
use crate::intent_ring::Intents;
use crate::locks::LockTarget;
use crate::output::Outputs;
use crate::part::EventRef;
use crate::{ApplyOutput, BatchPart, KeyRef, RaftGroupState, Vote, rare};

/// A step ends with the row that takes it to this size, or to [`limits::BATCH_PARTS`] events.
const STEP_BYTES: usize = 1 << 20;
/// What a row counts for beyond its size, because each becomes a record batch.
const ROW_BYTES: usize = 1 << 10;

/// The rows that one transaction has staged for one stream partition.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StagedRows<'a> {
    /// Their stored keys, without their numbers.
    #[serde(with = "serde_bytes")]
    pub prefix: &'a [u8],
    pub count: u32,
    pub log: EventLogId,
    /// Whether the log is on its Raft group's first partition, which has another lock.
    pub is_first_log: bool,
    pub partition: StreamPartition,
}

/// What the current command has published from staged rows.
#[derive(Default)]
pub(crate) struct PublishStep {
    bytes: usize,
    events: usize,
}

/// Returns the value of a staged row.
pub fn encode_staged(events: &[Event]) -> Bytes {
    let mut value = Vec::with_capacity(events.iter().map(|it| it.size() + 16).sum());
    events.iter().for_each(|event| EventRef::from(event).write(&mut value));
    value.into()
}

/// Checks that one batch could append the events of a staged row.
pub fn check_staged(value: &Bytes) -> Result<(), Invalid> {
    let (mut events, mut headers, mut bytes) = (0, 0, 0);
    for event in decode_staged(value) {
        let event = event.ok_or_else(|| Invalid::Malformed("a staged row is not events".into()))?;
        (events, headers) = (events + 1, headers + event.headers.len());
        bytes += limits::check_event(&event)?;
    }
    limits::at_most("a batch's number of events", events, limits::SINGLE_PARTITION_EVENTS)?;
    limits::at_most("a batch's number of headers", headers, limits::BATCH_HEADERS)?;
    limits::at_most("a batch's size in bytes", bytes, limits::BATCH_BYTES).map(drop)
}

/// It ends with a `None` if the value is malformed.
fn decode_staged(value: &Bytes) -> impl Iterator<Item = Option<Event>> {
    let mut rest = Reader(value);
    std::iter::from_fn(move || {
        let mut next = Some(Reader(std::mem::take(&mut rest.0))).filter(|it| !it.0.is_empty())?;
        Some(next.read().map(|event: EventRef| {
            rest = next;
            event.to_shared(value)
        }))
    })
}

/// Whether this is a staged row that a batch may be about to publish.
pub(crate) fn is_being_published(key: KeyRef, intents: &Intents) -> bool {
    key.table == TransactionTable::Staged.id()
        && !intents
            .is_free(KeyRef { table: TransactionTable::Heads.id(), bytes: head_of(key.bytes) })
}

impl RaftGroupState {
    /// The size of the rows that all transactions have staged here.
    pub fn staged_bytes(&self) -> u64 {
        let rows = self.tables.get(&TransactionTable::Staged.id());
        rows.map_or(0, |it| limits::memory_bytes(it.bytes() as u64, it.len() as u64))
    }

    pub(crate) fn has_all_staged(&self, rows: StagedRows) -> bool {
        (0..rows.count).all(|nth| self.has_staged(rows, nth))
    }

    /// Publishes as many of the rows as the step has room for, and returns whether none is left.
    pub(crate) fn publish_staged(
        &mut self,
        rows: StagedRows,
        step: &mut PublishStep,
        out: &mut Outputs,
    ) -> bool {
        for nth in self.first_unpublished(rows)..rows.count {
            if step.bytes >= STEP_BYTES || step.events >= limits::BATCH_PARTS {
                rare!("a transaction was published in several steps");
                return false;
            }
            let (table, bytes) = (TransactionTable::Staged.id(), &staged_row(rows.prefix, nth));
            let Some(row) = self.read(KeyRef { table, bytes }) else { continue };
            self.tables.get_mut(&table).expect("it has the row").delete(bytes);
            step.bytes += row.value.len() + ROW_BYTES;
            for event in decode_staged(&row.value).flatten() {
                self.publish(rows.log, event, out);
                step.events += 1;
            }
            out.push(ApplyOutput::RecordBatchEnded);
        }
        true
    }

    /// Whether some of the intent has been applied, so that its batch must have committed.
    pub(crate) fn has_begun_to_apply(&self, intent: &Intent) -> bool {
        let has_begun = |(_, part)| matches!(part, BatchPart::Publish(rows) if self.first_unpublished(rows) > 0);
        match intent.state {
            IntentState::Applied(_) => true,
            IntentState::Voted(Vote::Yes { .. }) => intent.sub_batch.open().parts().any(has_begun),
            _ => false,
        }
    }

    /// Whether a transaction has begun to be published, and has more events for this log.
    pub fn is_publishing(&self, log: EventLogId) -> bool {
        let has_more = |(_, part)| matches!(part, BatchPart::Publish(rows) if rows.log == log && self.first_unpublished(rows) < rows.count);
        let mut intents =
            self.intents.holders(LockTarget::event_log(log, self.layout)).map(|it| it.0);
        intents.any(|it| self.has_begun_to_apply(it) && it.sub_batch.open().parts().any(has_more))
    }

    /// Rows are published in order, so a binary search finds the first that is left.
    fn first_unpublished(&self, rows: StagedRows) -> u32 {
        let (mut low, mut high) = (0, rows.count);
        while low < high {
            let middle = u32::midpoint(low, high);
            (low, high) =
                if self.has_staged(rows, middle) { (low, middle) } else { (middle + 1, high) };
        }
        low
    }

    fn has_staged(&self, rows: StagedRows, nth: u32) -> bool {
        let bytes = &staged_row(rows.prefix, nth);
        self.row(KeyRef { table: TransactionTable::Staged.id(), bytes }).is_some()
    }
}
