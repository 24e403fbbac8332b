//! What a replica's state machine tells its node's event store.

use std::collections::BTreeMap;

use crate::{CutId, Event, EventAges, Offset, PartitionId, StreamId, Timestamp};

/// One change to a node's stored events. A partition's changes must be applied in order.
#[derive(Debug)]
pub enum EventsChange {
    /// The partition continues from a checkpoint, and will publish from these offsets. The driver
    /// fetches any earlier events that this node lacks from other replicas.
    Resume { partition: PartitionId, next_offsets: BTreeMap<StreamId, Offset> },
    /// Durably drop the partition's events from these offsets on, and all events of any stream that
    /// is not listed. Other events will take their offsets, because an operator has let the
    /// partition continue without entries that were committed. It also counts as a
    /// [`Self::Resume`].
    Truncate { partition: PartitionId, next_offsets: BTreeMap<StreamId, Offset> },
    /// Durably drop all the partition's events but those before these offsets. The replica has
    /// diverged, and only those are in its leader's history too.
    KeepShared { partition: PartitionId, ends: BTreeMap<StreamId, Offset> },
    /// The partition's stored events now all belong to this epoch's history. A replica in another
    /// epoch may hold other events at the same offsets, so no hole may be filled from it. An epoch
    /// can begin twice, so it is named by its first term in the log. That is 0 for epoch 0, at a
    /// start, and after a [`Self::Discard`]. It is [`crate::NO_EPOCH`] while a replica starts over.
    Epoch { partition: PartitionId, epoch: u64 },
    /// The logged sizes, and what is in the tier. [`Self::DeleteBefore`] unlists objects.
    Tier { partition: PartitionId, update: crate::TierUpdate },
    /// Retention is to age the partition's events by these, in place of any earlier ones, and searches
    /// by time are to allow for `early`.
    Ages { partition: PartitionId, ages: EventAges, early: crate::EarlyDates },
    /// Committed events, for consumers. Their offsets follow those last published, or the last
    /// [`Self::Resume`], or else start at 0. A restart may therefore publish events again, but
    /// always the same events in the same grouping.
    Publish {
        stream: StreamId,
        partition: PartitionId,
        first: Offset,
        time: Timestamp,
        events: Vec<Event>,
    },
    /// Like [`Self::Publish`], for the events of a bundle. They make one record batch.
    PublishBundle {
        log: crate::EventLogId,
        first: Offset,
        time: Timestamp,
        bundle: Box<crate::Bundle>,
    },
    /// The stream has been dropped, and this partition will publish no more of it.
    Unpublish { stream: StreamId, partition: PartitionId },
    /// Delete the stream's events before `offset`, all of which the partition has published or
    /// resumed after. That need not be durable, because a restart says it again.
    DeleteBefore { stream: StreamId, partition: PartitionId, offset: Offset },
    /// The partition has applied a backup's cut, at which its streams ended at `next_offsets`. Keep
    /// the events before those until the backup has copied them.
    Cut { id: CutId, partition: PartitionId, next_offsets: BTreeMap<StreamId, Offset> },
    /// Delete all the partition's events.
    Discard { partition: PartitionId },
}
