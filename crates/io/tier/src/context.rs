//! The circumstances from which a node decides what to do for one stream partition.

use std::collections::BTreeMap;
use std::ops::Range;

use kore_control::ClusterMap;
use kore_model::{Instant, Offset, PartitionId, Retention, Term, Timestamp};
use kore_storage::{EventStore, ObjectList};

use crate::{TierLog, TierRoot, TierSettings};

/// What holds for a whole node at one moment.
#[derive(Clone, Copy, Debug)]
pub struct NodeConditions {
    pub settings: TierSettings,
    /// Cluster time. It says when work is due, and never that events have expired.
    pub date: Timestamp,
    pub is_short_of_disk: bool,
}

/// What holds for one stream partition at that moment.
#[derive(Clone, Copy, Debug, derive_more::Deref)]
pub struct LogConditions {
    #[deref]
    pub node: NodeConditions,
    pub log: TierLog,
    /// The term in which this node leads, if it does. A command is proposed in it or not at all.
    pub term: Option<Term>,
    pub retention: Retention,
    /// Whether the stream's events go to the tier.
    pub is_taken: bool,
}

/// All that a [`crate::LogKeeper`] decides from.
#[derive(Clone, Copy, Debug, derive_more::Deref)]
pub struct LogContext<'a> {
    #[deref]
    pub conditions: LogConditions,
    pub events: &'a EventStore,
    pub now: Instant,
}

impl NodeConditions {
    /// The conditions of each stream partition that the node holds. `term_led` gives the term in
    /// which the node believes that it leads a partition.
    pub fn of_logs(
        self,
        map: &ClusterMap,
        events: &EventStore,
        mut term_led: impl FnMut(PartitionId) -> Option<Term>,
    ) -> Vec<LogConditions> {
        let Some(root) = TierRoot::of(map) else { return Vec::new() };
        let streams: BTreeMap<_, _> = map.catalog.streams.values().map(|it| (it.id, it)).collect();
        let conditions = |(id, partition)| {
            let stream = streams.get(&id)?;
            Some(LogConditions {
                node: self,
                log: root.log(id, partition),
                term: events.term_led(partition).filter(|&it| term_led(partition) == Some(it)),
                retention: stream.retention,
                is_taken: self.settings.takes(&map.catalog, stream),
            })
        };
        events.stream_partitions().into_iter().filter_map(conditions).collect()
    }
}

impl LogContext<'_> {
    pub fn with_objects<T>(&self, read: impl FnOnce(&ObjectList) -> T) -> T {
        self.events.with_objects(self.log.stream, self.log.partition, read)
    }

    /// About how much this node, as the leader, has yet to upload.
    pub fn pending_bytes(&self) -> u64 {
        self.pending().iter().map(|offsets| self.bytes_in(offsets).max(1)).sum()
    }

    pub(crate) fn pending(&self) -> Vec<Range<Offset>> {
        match self.is_taken && self.term.is_some() {
            true => self.events.untiered(self.log.stream, self.log.partition),
            false => Vec::new(),
        }
    }

    pub(crate) fn bytes_in(&self, offsets: &Range<Offset>) -> u64 {
        self.events.bytes_in(self.log.stream, self.log.partition, offsets)
    }
}
