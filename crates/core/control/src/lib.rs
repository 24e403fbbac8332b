//! What the control group's log means: the cluster's members, placement and names.
//!
//! All of it is one value, the [`ClusterMap`]. Every node keeps a copy on disk and passes newer
//! ones to its neighbours, so reads, writes and failover never wait for the control group.
//! The [`Planner`] works out how the map should change as nodes come and go.

mod admission;
mod amendment;
mod map;
mod membership;
mod placement;
mod planner;
mod rights;
mod ring;
mod users;

pub use admission::ReplacementBlocked;
pub use amendment::{Amendment, Proposal};
pub use map::{ClusterId, ClusterMap, DiskId, GroupId, Settings};
pub use membership::{Member, Standing};
pub use placement::{Move, Placement};
pub use planner::{Condition, Planner, Survey};
pub use rights::{Grant, Permission, Right, Scope};
pub use users::{Quotas, ROOT, ROOT_HASH_FILE, Token, TokenHash, TokenId, User, UserChange, Users};
