//! Applies requests to delete a stream's oldest events. See [`kore_model::start_offsets`].
//!
//! - A start offset never falls, so a request that is delayed or repeated does no harm.
//! - It never passes the stream's end, so it hides no event that is committed later.

use kore_model::start_offsets::{self, HistoryOrder, START_OFFSETS_ID};
use kore_model::{EventLogId, Layout, Offset, Version, unqualify};

use crate::output::Outputs;
use crate::part::ChangeRef;
use crate::table::RowRef;
use crate::{ApplyOutput, KeyRef, RaftGroupState};

impl RaftGroupState {
    /// The start offset of each stream that has had events deleted.
    pub fn start_offsets(&self) -> impl Iterator<Item = (EventLogId, Offset)> {
        self.next_offsets.keys().filter_map(|&log| Some((log, self.start_offset(log)?)))
    }

    /// Applies a write to the table of start offsets, and ignores a malformed one. The routing key
    /// only names the partition, and many name the same one, so the row is stored without it.
    pub(crate) fn apply_history_order(
        &mut self,
        key: KeyRef,
        change: ChangeRef,
        version: Version,
        out: &mut Outputs,
    ) {
        let ChangeRef::Put { value, .. } = change else { return };
        let stream = start_offsets::decode_key(unqualify(key.bytes).0);
        let Some((stream, order)) = stream.zip(HistoryOrder::decode(value)) else { return };
        let log = EventLogId { stream, partition: self.layout.partition_of_stored_key(key.bytes) };
        match order {
            HistoryOrder::DeleteBefore(asked) => self.set_start_offset(log, asked, version, out),
            HistoryOrder::AcceptGap(offsets) => {
                let update = self.accept_gap(log, offsets);
                out.extend(update.map(|update| ApplyOutput::Tiered { log, update }));
            }
        }
    }

    pub(crate) fn set_start_offset(
        &mut self,
        log: EventLogId,
        asked: Offset,
        version: Version,
        out: &mut Outputs,
    ) {
        let offset = asked.min(self.next_offset(log));
        if offset > self.start_offset(log).unwrap_or_default() {
            let (key, value) = (&row_key(log, self.layout), &offset.0.to_be_bytes());
            self.table_mut(START_OFFSETS_ID).put(RowRef { key, value, version, expires: None });
            self.unlist_objects(log, offset);
            out.push(ApplyOutput::DeletedBefore { log, offset });
        }
    }

    pub(crate) fn forget_start_offset(&mut self, log: EventLogId) {
        if let Some(table) = self.tables.get_mut(&START_OFFSETS_ID) {
            table.delete(&row_key(log, self.layout));
        }
    }

    /// The offset before which the stream's events have been deleted, if any have.
    pub fn start_offset(&self, log: EventLogId) -> Option<Offset> {
        let row =
            self.row(KeyRef { table: START_OFFSETS_ID, bytes: &row_key(log, self.layout) })?;
        start_offsets::decode_value(row.value)
    }
}

/// The stream, and then the partition unless that is its group's first.
pub(crate) fn row_key(log: EventLogId, layout: Layout) -> Vec<u8> {
    let mut key = start_offsets::key(log.stream).to_vec();
    if layout.rank(log.partition) > 0 {
        key.extend(log.partition.0.to_be_bytes());
    }
    key
}
