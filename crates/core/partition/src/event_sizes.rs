//! Stores each stream partition's [`LoggedSizes`], as a row of a table that no client can name.

use kore_model::{EventLogId, EventSizes, LoggedSizes, Offset, TableId, Version};

use crate::table::RowRef;
use crate::tier::encoded;
use crate::{KeyRef, Partition};

pub(crate) const EVENT_SIZES_ID: TableId = TableId((1 << 30) + 65);

impl Partition {
    pub fn logged_sizes(&self, log: EventLogId) -> Option<LoggedSizes> {
        let row = self.row(KeyRef { table: EVENT_SIZES_ID, bytes: &encoded(&log) })?;
        Some(postcard::from_bytes(row.value).expect("only this module writes the table"))
    }

    /// Applies a [`kore_model::TierChange::Measure`]. Returns the new sizes, unless it is refused.
    pub fn log_sizes(
        &mut self,
        log: EventLogId,
        from: Offset,
        measured: &EventSizes,
    ) -> Option<LoggedSizes> {
        let mut logged = self.logged_sizes(log).unwrap_or_default();
        if from == Offset(0) {
            logged.sizes = EventSizes::default();
        }
        let (start, end) = (self.start_offset(log).unwrap_or_default(), logged.sizes.end());
        let follows = (end..=end.max(start)).contains(&from);
        (follows && from < measured.end() && measured.end() <= self.next_offset(log)).then(|| {
            (_, logged.sizes) = logged.sizes.followed_by(measured).split(start);
            self.put_sizes(log, &logged);
            logged
        })
    }

    /// Notes that the events which have yet to be measured are now a restore's copies.
    pub(crate) fn mark_events_as_restored(&mut self) {
        for (log, restored_to) in self.next_offsets.clone() {
            let LoggedSizes { sizes, .. } = self.logged_sizes(log).unwrap_or_default();
            if sizes.end().max(self.start_offset(log).unwrap_or_default()) < restored_to {
                self.put_sizes(log, &LoggedSizes { sizes, restored_to });
            }
        }
    }

    pub(crate) fn forget_sizes(&mut self, log: EventLogId) {
        if let Some(table) = self.tables.get_mut(&EVENT_SIZES_ID) {
            table.delete(&encoded(&log));
        }
    }

    pub(crate) fn log_of_sizes(key: &[u8]) -> EventLogId {
        postcard::from_bytes(key).expect("only this module writes the table")
    }

    fn put_sizes(&mut self, log: EventLogId, sizes: &LoggedSizes) {
        let (key, value, version) = (&encoded(&log), &encoded(sizes), Version(self.position.0));
        self.table_mut(EVENT_SIZES_ID).put(RowRef { key, value, version, expires: None });
    }
}
