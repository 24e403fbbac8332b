//! Applies a limit in bytes to a compacted stream, by what its live keys take.
//!
//! Only a finished pass of compaction shows that. So the limit deletes nothing until a pass has covered
//! every event that the log had when it was first found to be over that limit. Replaced events and
//! tombstones never push out a live key, however late compaction runs.

use kore_model::{EventSizes, Offset, StreamId};

use super::EventStore;
use super::partition_log::PartitionLog;

/// A log that is over its limit gets a pass each time that it has grown by this part of the limit.
const GROWTH_DIVISOR: u64 = 2;

/// What a partition log knows of the size of its live keys. A restart only makes it find out again.
#[derive(Debug, Default)]
pub struct LiveKeys {
    /// How far the last finished pass got, and what the live keys before that take.
    passed_to: Offset,
    sizes: EventSizes,
    /// A pass is due until one has got this far.
    wanted: Offset,
    /// The limit that the log was found to be over, and its end at that time.
    over: Option<(u64, Offset)>,
}

impl LiveKeys {
    pub fn wanted_pass(&self) -> Option<Offset> {
        (self.passed_to < self.wanted).then_some(self.wanted)
    }

    /// Notes the limit that this replica now applies, if any.
    pub fn note_limit(&mut self, limit: Option<u64>) {
        self.over.take_if(|(earlier, _)| Some(*earlier) != limit);
    }

    /// The offset before which the live keys exceed `limit`, for a log whose `logged` sizes do.
    pub fn expiry(&mut self, limit: u64, logged: &EventSizes, end: Offset) -> Offset {
        let (_, needed) = *self.over.get_or_insert((limit, end));
        let has_grown = logged.bytes_around(self.passed_to..end) > limit / GROWTH_DIVISOR;
        if self.wanted < needed || (has_grown && self.wanted_pass().is_none()) {
            self.wanted = end;
        }
        if self.passed_to < needed { Offset(0) } else { self.sizes.expiry(limit) }
    }
}

impl PartitionLog {
    pub fn note_finished_pass(&self, clean_to: Offset, live: &EventSizes) {
        {
            let mut keys = self.live_keys.lock();
            (keys.passed_to, keys.sizes) = (clean_to, live.split(clean_to).0);
        }
        self.directory.streams.note_change(self.id.stream);
    }
}

impl EventStore {
    /// Makes a pass due for all that the stream now has, if it is compacted.
    pub fn compact_soon(&self, stream: StreamId) {
        for log in self.logs.of_stream(stream) {
            let end = log.end();
            log.live_keys.lock().wanted = end;
        }
        self.directory.streams.note_change(stream);
    }
}
