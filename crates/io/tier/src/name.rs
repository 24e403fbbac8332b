//! Where objects are in the store: `CLUSTER-TIER/STREAM/PARTITION/FIRST-END-TERM-CHECKSUM`.
//!
//! A restored cluster has another ID, so it never sees the original's objects. Two restores may give
//! the same ID, but each cluster then draws its own ID for its tier. A stream's ID is never used again.

use std::fmt;

use kore_control::{ClusterId, ClusterMap, TierId};
use kore_model::{NodeId, Offset, PartitionId, StreamId, TierObject};
use object_store::path::Path;

/// The directory of all of one cluster's objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TierRoot {
    pub cluster: ClusterId,
    pub tier: TierId,
}

/// One stream partition of one cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TierLog {
    pub root: TierRoot,
    pub stream: StreamId,
    pub partition: PartitionId,
}

/// The last part of an object's path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ObjectName {
    pub first: Offset,
    pub end: Offset,
    pub first_term: u64,
    pub checksum: u64,
}

impl TierRoot {
    /// Returns `None` unless the cluster has a tier.
    pub fn of(map: &ClusterMap) -> Option<Self> {
        Some(Self { cluster: map.cluster, tier: map.tier? })
    }

    pub fn directory(&self) -> Path {
        format!("{}-{}", self.cluster, self.tier).into()
    }

    /// An empty object that is written before the map has the tier's ID. A store without it is not
    /// the cluster's, so what that store lacks proves nothing, and nothing is written there.
    pub fn marker(&self) -> Path {
        self.directory().join("marker")
    }

    /// An empty object that says that a node of a [restored](TierId::RESTORED) cluster has run.
    pub fn in_use_marker(&self) -> Path {
        self.directory().join("in-use")
    }

    /// An empty object that says that a restore has written this node's data directory.
    pub fn restored_marker(&self, node: NodeId) -> Path {
        self.directory().join("restored").join(node.0.to_string())
    }

    /// A small object that is written again and again while `who` runs.
    pub fn sign_of_life(&self, who: impl fmt::Display) -> Path {
        self.directory().join("running").join(who.to_string())
    }

    /// The directory of the empty objects that say where each disk has run.
    pub fn places(&self) -> Path {
        self.directory().join("places")
    }

    /// An empty object that says that no cluster uses this directory without one of those.
    pub fn places_marker(&self) -> Path {
        self.directory().join("has-places")
    }

    pub fn log(self, stream: StreamId, partition: PartitionId) -> TierLog {
        TierLog { root: self, stream, partition }
    }

    /// Whether `path` is that of an object of any stream partition.
    pub fn is_object(&self, path: &Path) -> bool {
        let mut numbers = path.parts().skip(1).map_while(|it| it.as_ref().parse().ok());
        let log = numbers.next().zip(numbers.next());
        log.is_some_and(|(stream, partition)| {
            self.log(StreamId(stream), PartitionId(partition)).parse(path).is_some()
        })
    }

    /// Whether `path` is within the directory of a stream that `map` shows as dropped. An ID above
    /// the map's last is of a newer stream.
    pub fn is_of_dropped_stream(&self, path: &Path, map: &ClusterMap) -> bool {
        let directory = self.directory();
        let stream = path.prefix_match(&directory).and_then(|mut parts| parts.next());
        stream.and_then(|it| it.as_ref().parse().ok()).map(StreamId).is_some_and(|id| {
            id.number() <= map.last_name_id && !map.catalog.streams.values().any(|it| it.id == id)
        })
    }
}

impl TierLog {
    pub fn directory(&self) -> Path {
        format!("{}/{}/{}", self.root.directory(), self.stream.0, self.partition.0).into()
    }

    pub fn path(&self, name: impl Into<ObjectName>) -> Path {
        self.directory().join(name.into().to_string())
    }

    /// Returns `None` for anything that Kore did not write here, which is then left alone.
    pub fn parse(&self, path: &Path) -> Option<ObjectName> {
        let parts: Vec<_> = path.filename()?.split('-').collect();
        let &[first, end, first_term, checksum] = &parts[..] else { return None };
        let name = ObjectName {
            first: Offset(first.parse().ok()?),
            end: Offset(end.parse().ok()?),
            first_term: first_term.parse().ok()?,
            checksum: u64::from_str_radix(checksum, 16).ok()?,
        };
        (name.first < name.end && self.path(name) == *path).then_some(name)
    }
}

impl From<&TierObject> for ObjectName {
    fn from(&TierObject { first, end, first_term, checksum, .. }: &TierObject) -> Self {
        Self { first, end, first_term, checksum }
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { first: Offset(first), end: Offset(end), first_term, checksum } = self;
        write!(f, "{first:020}-{end:020}-{first_term}-{checksum:016x}")
    }
}
