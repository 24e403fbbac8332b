//! What the control group's log means: the cluster's members, placement and names.
//!
//! All of it is one value, the [`ClusterMap`]. Every node keeps a copy on disk and passes newer
//! ones to its neighbours, so reads, writes and failover never wait for the control group.

mod amendment;
mod map;
mod placement;

pub use amendment::{Amendment, Proposal};
pub use map::{ClusterId, ClusterMap, DiskId, GroupId, Member, Settings};
pub use placement::Placement;
