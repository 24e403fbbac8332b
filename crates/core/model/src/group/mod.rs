//! The requests that a consumer group's coordinator takes, and its responses.
//!
//! They are here, and not in `kore-groups`, so that a client need not link the coordinator.

mod incremental;
mod request;
mod response;
mod settings;

pub use incremental::{
    Assignor, HeartbeatResult, IncrementalDetails, IncrementalHeartbeat, MemberEpoch, PartitionSet,
    PatternMatches, SessionTiming, StreamPattern,
};
pub use request::{
    ClientInfo, EventRetry, GroupHeartbeat, GroupProtocol, GroupRequest, GroupSubscription,
    JoinGroup, MemberAssignment, MemberIdentity, Start, StreamPartitionRef, SyncGroup,
};
pub use response::{
    Assignment, GroupDescription, GroupError, GroupResponse, GroupResult, GroupState, GroupSummary,
    JoinGroupResult, JoinedMember, MemberDescription, SyncGroupResult,
};
pub use settings::{GroupSettings, GroupSettingsRow};

/// The built-in table of each group's [`GroupSettingsRow`]s.
pub const GROUP_SETTINGS: &str = "$group_settings";
pub(crate) const GROUP_SETTINGS_ID: crate::TableId = crate::TableId((1 << 30) + 16);
