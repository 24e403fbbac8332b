//! Stores each stream partition's [`EventSizes`], as a row of a table that no client can name.

use std::ops::Range;

use kore_model::{EventLogId, EventSizes, Offset, TableId, Version};

use crate::table::RowRef;
use crate::tier::encoded;
use crate::{KeyRef, RaftGroupState};

pub(crate) const EVENT_SIZES_ID: TableId = TableId((1 << 30) + 65);

impl RaftGroupState {
    /// A row of cluster version 7 has one more field at its end, which is not read.
    pub fn logged_sizes(&self, log: EventLogId) -> Option<EventSizes> {
        let row = self.row(KeyRef { table: EVENT_SIZES_ID, bytes: &encoded(&log) })?;
        Some(postcard::from_bytes(row.value).expect("only this module writes the table"))
    }

    /// Applies a [`kore_model::TierChange::Measure`]. Returns the new sizes, unless it is refused.
    pub(crate) fn log_sizes(
        &mut self,
        log: EventLogId,
        from: Offset,
        measured: &EventSizes,
    ) -> Option<EventSizes> {
        let mut logged = self.logged_sizes(log).unwrap_or_default();
        if from == Offset(0) {
            logged = EventSizes::default();
        }
        let (start, end) = (self.start_offset(log).unwrap_or_default(), logged.end());
        let follows = (end..=end.max(start)).contains(&from);
        (follows && from < measured.end() && measured.end() <= self.next_offset(log)).then(|| {
            let logged = logged.followed_by(measured).after(start);
            self.put_sizes(log, &logged);
            logged
        })
    }

    /// Applies a [`kore_model::TierChange::Recount`]. Returns the new sizes, unless it is refused.
    pub(crate) fn recount(
        &mut self,
        log: EventLogId,
        offsets: Range<Offset>,
        bytes: u64,
    ) -> Option<EventSizes> {
        let start = self.start_offset(log).unwrap_or_default();
        let logged = self.logged_sizes(log)?.recounted(start, offsets, bytes)?.after(start);
        self.put_sizes(log, &logged);
        Some(logged)
    }

    pub(crate) fn forget_sizes(&mut self, log: EventLogId) {
        if let Some(table) = self.tables.get_mut(&EVENT_SIZES_ID) {
            table.delete(&encoded(&log));
        }
    }

    pub(crate) fn log_of_sizes(key: &[u8]) -> EventLogId {
        postcard::from_bytes(key).expect("only this module writes the table")
    }

    fn put_sizes(&mut self, log: EventLogId, sizes: &EventSizes) {
        let (key, value, version) = (&encoded(&log), &encoded(sizes), Version(self.position.0));
        self.table_mut(EVENT_SIZES_ID).put(RowRef { key, value, version, expires: None });
    }
}
