//! Measures the events that a restore puts in the tier, if the backup has no size for them.
//!
//! No disk will have them, so a leader would count them as nothing, and no lower limit could delete them.
//! Every machine must come to the same sizes, so they depend on no setting of a node.

use kore_model::{EventSizes, FirstCompression, Offset, SizeBasis, SizedRange};
use kore_storage::EventStoreConfig;

/// The sizes of one stream partition.
pub(crate) struct RestoredSizes {
    logged: EventSizes,
    all: EventSizes,
    /// The record batches that have yet to be compressed, and their end.
    run: Vec<u8>,
    end: Offset,
}

impl RestoredSizes {
    pub fn after(logged: EventSizes) -> Self {
        Self { end: logged.end(), all: logged.clone(), logged, run: Vec::new() }
    }

    /// Adds the record batch that ends at `end`, unless it has been measured.
    pub fn push(&mut self, end: Offset, batch: &[u8]) {
        if end > self.end {
            self.end = end;
            self.run.extend_from_slice(batch);
        }
        if self.run.len() >= EventStoreConfig::default().extent_bytes {
            self.end_run();
        }
    }

    /// Returns all the sizes, if any are new. Those take the stream over no `limit`, because a producer may
    /// have compressed better.
    pub fn finish(mut self, limit: Option<u64>) -> Option<EventSizes> {
        self.end_run();
        let bytes = self.all.bytes_within(limit.unwrap_or(u64::MAX)).max(self.logged.bytes());
        (self.end > self.logged.end()).then(|| self.all.scaled_to(bytes))
    }

    fn end_run(&mut self) {
        if !self.run.is_empty() {
            let packed = kore_compression::shrink_to(&self.run, 100);
            let bytes = packed.map_or(self.run.len(), |it| it.len()) as u64;
            let (compression, basis) = (FirstCompression::Percent(100), SizeBasis::Copied);
            let range = SizedRange { end: self.end, bytes, compression, basis };
            self.all = self.all.followed_by(&EventSizes::from_iter([range]));
            self.run.clear();
        }
    }
}
