//! The messages between system workers.

use std::collections::BTreeSet;
use std::time::Duration;

use kore_control::{ClusterMap, MetadataProposal};
use kore_model::{Bottleneck, Instant, RaftGroupId, Resource, StreamId};
use kore_time::ClockReport;
use serde::{Deserialize, Serialize};

use super::LinkReport;
use crate::Incarnation;
use crate::record::WalMark;

/// What a system worker sends each of its neighbours every 100 ms.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NodeHeartbeat {
    pub mark: WalMark,
    /// The sender's monotonic clock, for the receiver to echo.
    pub sent: Instant,
    pub clocks: ClockReport,
    /// The incarnation and `sent` of the last heartbeat that came the other way. They bound how old
    /// this one can be.
    pub echo: Option<(Incarnation, Instant)>,
    /// How many microseconds ago the sender received that heartbeat.
    pub echo_age: u32,
    pub map_version: u64,
    pub speed: SpeedReport,
    /// Whether the sender's map makes the two neighbours. If not, this is only an answer, and gets
    /// none. Otherwise two nodes that were once neighbours would answer each other for ever.
    pub is_placed: bool,
    pub map_digest: MapDigest,
    /// The version of a rival map, unless the sender's map is past it.
    pub rival_version: Option<u64>,
}

/// What a node says of its own speed in each heartbeat.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SpeedReport {
    /// One figure for each [`Bottleneck`], in the units of [`kore_model::Slowness`].
    pub figures: [u32; 4],
    /// The share of its incoming segments that arrive out of order, as those after a lost one do.
    pub out_of_order_ppm: u32,
    /// The node's work per second. See [`crate::context::WorkerState::work`].
    pub work: u32,
    pub severity: u32,
    pub is_demoted: bool,
    pub link: LinkReport,
    /// The longest that its system worker has lately waited for a core.
    pub lateness_ms: u32,
}

impl SpeedReport {
    /// The round trip to the node's nearest neighbour.
    pub fn round_trip(&self) -> Duration {
        Duration::from_micros(self.figures[Bottleneck::Link as usize].into())
    }
}

/// How a node stands with its limits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pressure {
    pub short_of: Option<Resource>,
    pub is_at_disk_limit: bool,
    /// The Raft groups that must not grow while this node is short of disk, whatever room their
    /// other replicas have. It keeps their checkpoint files for a peer, or they have no quorum
    /// without it.
    pub full_groups: BTreeSet<RaftGroupId>,
    /// The streams that have reached this node's share of their quotas.
    pub full_streams: BTreeSet<StreamId>,
    pub staging_room: crate::StagingRoom,
}

/// Consecutive changes to the map, of which the first applies to the version `after`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MapChanges {
    pub after: u64,
    pub proposals: Vec<MetadataProposal>,
    /// The digest of the map that the last change produces.
    pub result: MapDigest,
}

/// A checksum of a whole map, which tells two maps of one version apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MapDigest(u64);

impl MapDigest {
    pub fn of(map: &ClusterMap) -> Self {
        let encoded = postcard::to_stdvec(map).expect("memory has no limit");
        Self(crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &encoded))
    }
}

/// Identifies one question. The answer echoes it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MapQuestion {
    pub incarnation: Incarnation,
    /// It was asked no earlier than this, by the asker's clock.
    pub asked: Instant,
    /// Whether a follower should ask the leader in its turn, and pass the answer on.
    pub wants_relay: bool,
}
