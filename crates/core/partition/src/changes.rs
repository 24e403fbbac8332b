//! Publishing a table's changes in its change stream.
//!
//! - Every change to a row is published by the command that makes it, on the row's own partition.
//!   So the stream and the table cannot differ at any log index, and a batch gains no participant
//!   and no round trip.
//! - Nothing else is published there. Deleting an absent key changes nothing, and has no event.
//!
//! It follows that folding the stream gives the table, and that a put with a TTL is followed by
//! exactly one of an expiry, a delete or another put. See `journal/change-streams.md`.

use bytes::Bytes;
use kore_model::changes::{Change, ChangeKind, EXPIRED_VALUE_BYTES};
use kore_model::hint::unlikely;
use kore_model::{EventLogId, StreamId, TableId, Version, unqualify};

use crate::output::Outputs;
use crate::table::RowRef;
use crate::{Collection, KeyRef, RaftGroupState};

/// The changes that the current command has made. It is empty between commands.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct PendingChanges(Vec<(StreamId, Change)>);

impl PendingChanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline(always)]
    pub fn put(&mut self, table: TableId, row: &RowRef) {
        if unlikely(table.change_stream().is_some()) {
            self.note_put(table, row);
        }
    }

    #[inline(never)]
    fn note_put(&mut self, table: TableId, row: &RowRef) {
        self.note(KeyRef { table, bytes: row.key }, row.version, || ChangeKind::Put {
            value: Bytes::copy_from_slice(row.value),
            expires: row.expires,
        });
    }

    pub fn deleted(&mut self, key: KeyRef, version: Version) {
        self.note(key, version, || ChangeKind::Delete);
    }

    /// What a sweep of the table must call for each row, if anything.
    pub fn observer_of_expiries(&mut self, table: TableId) -> Option<impl FnMut(RowRef)> {
        table.change_stream().and(Some(move |row: RowRef| self.expired(table, row)))
    }

    pub fn expired(&mut self, table: TableId, row: RowRef) {
        self.note(KeyRef { table, bytes: row.key }, row.version, || ChangeKind::Expire {
            value: (row.value.len() <= EXPIRED_VALUE_BYTES)
                .then(|| Bytes::copy_from_slice(row.value)),
            expires: row.expires.expect("only a row with a TTL expires"),
        });
    }

    #[inline]
    fn note(&mut self, key: KeyRef, version: Version, kind: impl FnOnce() -> ChangeKind) {
        let Some(stream) = key.table.change_stream() else { return };
        let (key, routing_key) = unqualify(key.bytes);
        let (key, routing_key) =
            (Bytes::copy_from_slice(key), routing_key.map(Bytes::copy_from_slice));
        self.0.push((stream, Change { key, routing_key, version, kind: kind() }));
    }
}

impl RaftGroupState {
    /// Publishes the changes that the current command has made.
    #[inline(never)]
    pub(crate) fn publish_changes(&mut self, out: &mut Outputs) {
        for (stream, change) in std::mem::take(&mut self.changes.0) {
            // The stream is dropped only after its table, but the table's last intents may still
            // be resolved after that.
            if !self.dropped.contains(&Collection::Stream(stream)) {
                let key = change.routing_key.as_ref().unwrap_or(&change.key);
                let log = EventLogId { stream, partition: self.layout.partition_of_key(key) };
                self.publish(log, change.into(), out);
            }
        }
    }
}
