//! Tiered history: old events go to an object store, and local disks keep only the recent ones.
//!
//! A partition's leader cuts objects from its events, stores them, and then has its log list them.
//! Every replica's event store follows that list. The replica deletes its local copy of what is
//! listed, and reads it from the store when a consumer asks. See `docs/tiered-history.md` and
//! `journal/tiered-history.md`.
//!
//! - An object's name has its checksum, so no write can replace it with other bytes.
//! - A replica deletes a local segment only if its own checkpoint lists the objects that hold those
//!   events, and it has just read them back from the store.
//! - An object is deleted only if it is not listed, and never can be.
//!
//! Only [`TierReader`] talks to a store. [`LogKeeper`] decides the rest, and the simulator runs it too.

mod cache;
mod context;
mod format;
mod keeper;
mod link;
mod name;
mod reader;
mod scrub;
#[cfg(test)]
mod tests;
mod uploader;

use std::ops::Range;
use std::time::Duration;

use kore_model::{Catalog, Retention, StreamInfo, Timestamp};
use kore_storage::LocalLimits;

pub use self::context::{LogConditions, LogContext, NodeConditions};
pub use self::format::{Chunk, ChunkIndex, Damaged, NewObject, ObjectBuilder};
pub use self::keeper::{Found, LogKeeper, Request};
pub use self::name::{ObjectName, TierLog, TierRoot};
pub use self::reader::{ReadError, ReadFailures, TierReader};

/// Retention deletes whole objects, so each holds only this fraction of the retained bytes or time.
const OBJECTS_PER_RETENTION: u32 = 8;
/// An object is due after this fraction of the local age. The rest is slack for a store that is slow.
const OBJECTS_PER_LOCAL_AGE: u32 = 4;
/// An object that is cut late takes the events of up to this long, so a backlog needs few commits.
const BACKLOG_SPAN: Duration = Duration::from_secs(24 * 3600);

/// How one node uses the tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TierSettings {
    /// How long events stay on the local disk.
    pub local_age: Duration,
    /// An object takes no more record batches once it is this large.
    pub object_bytes: u64,
    /// The same for a chunk, which is the part of an object that has one checksum and one read.
    pub chunk_bytes: usize,
    /// How often every replica lists its objects in the store. That finds lost ones, and those that a
    /// late upload has left behind.
    pub inventory_period: Duration,
}

impl Default for TierSettings {
    fn default() -> Self {
        Self {
            local_age: Duration::from_secs(3600),
            object_bytes: 32 << 20,
            chunk_bytes: 1 << 20,
            inventory_period: Duration::from_secs(3600),
        }
    }
}

impl TierSettings {
    /// Whether a stream's events go to the tier. Those that expire while they are local do not. Nor
    /// do those of a stream that was ever compacted, because its replicas differ.
    pub fn takes(&self, catalog: &Catalog, stream: &StreamInfo) -> bool {
        !catalog.was_ever_compacted(stream) && stream.retention.age > self.local_age
    }

    pub fn local_limits(&self) -> LocalLimits {
        LocalLimits { age: self.local_age, object_bytes: self.object_bytes }
    }

    /// Whether an object of `bytes` takes no further record batch. `times` goes from the commit of its
    /// first to that of the further one.
    pub fn is_full(&self, retention: Retention, bytes: u64, times: Range<Timestamp>) -> bool {
        let span = BACKLOG_SPAN
            .min(retention.age / OBJECTS_PER_RETENTION)
            .max(self.object_span(retention));
        bytes >= self.object_bytes(retention) || times.end > times.start + span
    }

    /// The size at which an object of such a stream is complete.
    fn object_bytes(&self, retention: Retention) -> u64 {
        let share = retention.bytes.unwrap_or(u64::MAX) / u64::from(OBJECTS_PER_RETENTION);
        share.max(self.chunk_bytes as u64).min(self.object_bytes)
    }

    /// How long after its first event an object is due, whatever its size.
    fn object_span(&self, retention: Retention) -> Duration {
        (self.local_age / OBJECTS_PER_LOCAL_AGE).min(retention.age / OBJECTS_PER_RETENTION)
    }
}
