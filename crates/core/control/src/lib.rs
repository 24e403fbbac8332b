//! The replicated state machine of the control group: the cluster's members, replica placement,
//! tables, streams and users.
//!
//! All this metadata is one value, the [`ClusterMap`], and each log entry is a [`MetadataChange`]
//! to it. Every node keeps a copy on disk and gossips newer versions to its neighbours, so reads,
//! writes and failover never wait for the control group. The [`Planner`] proposes changes as nodes
//! come and go.

mod admission;
mod change;
pub mod frozen;
mod indexes;
mod map;
mod membership;
mod node_keys;
mod numbering;
mod origin;
mod placement;
mod planner;
mod quota_shares;
mod recovery;
mod retries;
mod rights;
mod ring;
mod standby;
mod stream_change;
mod stream_growth;
mod tears;
mod users;
mod version;

pub use admission::ReplacementBlocked;
pub use change::{MetadataChange, MetadataProposal};
pub use map::{ClusterId, ClusterMap, ClusterSettings, DiskId, GroupId, TierId};
pub use membership::{ClusterMember, NodeState};
pub use node_keys::{NodeKey, NodeKeys};
pub use origin::Founder;
pub use placement::{Placement, PlacementChange};
pub use planner::{Footprint, NodeCapacity, Planner, ReplicaReport, ReplicaReports};
pub use quota_shares::QuotaShares;
pub use recovery::{
    PlannedRebuild, RebuildOrder, RecoveryBlocked, RecoveryPlan, RecoveryStep, SurvivorReport,
    SurvivorReports,
};
pub use retries::{FirstSend, UndatedTokens};
pub use rights::{Grant, Permission, Right, Scope};
pub use standby::{
    Grantor, LeaseEnd, Seat, SiteLeaseId, SiteLeaseTerms, StandbyChange, StandbyState,
};
pub use stream_change::StreamChange;
pub use stream_growth::StreamGrowth;
pub use tears::Tears;
pub use users::{Quotas, ROOT, ROOT_HASH_FILE, Token, TokenHash, TokenId, User, UserChange, Users};
pub use version::{ClusterVersion, NodeVersions};
