//! The events that a node has stored but gives to no reader, because they are only part of a Kafka
//! transaction. See [`kore_node::Effect::Withhold`].
//!
//! An offset is noted before its events are stored, and a log's end is read under the same lock. So no end
//! that a reader is told of falls within a transaction.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use kore_model::{EventLogId, Offset, PartitionId, StreamId};
use kore_records::RecordBatch;
use kore_wire::Page;
use parking_lot::RwLock;

use super::node::Node;

/// For one partition, each stream's first withheld offset. It is unset until there has been any.
pub type WithheldOffsets = OnceLock<RwLock<BTreeMap<StreamId, Offset>>>;

impl Node {
    pub fn withhold(&self, log: EventLogId, from: Option<Offset>) {
        let mut all = self.withheld[log.partition.0 as usize].get_or_init(RwLock::default).write();
        match from {
            Some(from) => _ = all.entry(log.stream).or_insert(from),
            None => _ = all.remove(&log.stream),
        }
    }

    /// For a replica that is discarded.
    pub fn withhold_nothing(&self, partition: PartitionId) {
        if let Some(all) = self.withheld[partition.0 as usize].get() {
            all.write().clear();
        }
    }

    /// Where the events end that readers may have.
    pub fn readable_end(&self, log: EventLogId) -> Offset {
        let stored = self.events.end(log.stream, log.partition);
        self.end_of_transactions(log).unwrap_or(stored)
    }

    /// The same, or `None` if the partition has had no transaction, so that any earlier end will do.
    pub fn end_of_transactions(&self, log: EventLogId) -> Option<Offset> {
        let all = self.withheld[log.partition.0 as usize].get()?.read();
        Some(
            all.get(&log.stream)
                .copied()
                .unwrap_or_else(|| self.events.end(log.stream, log.partition)),
        )
    }

    /// Cuts a page that has just been read down to what a reader may have.
    pub fn readable_part(&self, log: EventLogId, page: Page) -> Page {
        let Some(end) = self.end_of_transactions(log) else { return page };
        if page.next <= end {
            return Page { end, ..page };
        }
        let (mut len, mut covered) = (0, page.first);
        while covered < end
            && let Ok(batch) = RecordBatch::peek(&page.batches[len..])
        {
            (len, covered) = (page.batches.len().min(len + batch.len), batch.end());
        }
        Page { next: end.max(page.first), end, batches: page.batches.slice(..len), ..page }
    }
}
