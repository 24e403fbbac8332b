//! The requests that a consumer group's coordinator takes, and its responses.
//!
//! They are here, and not in `kore-groups`, so that a client need not link the coordinator.

mod response;
mod request;

pub use response::{
    GroupResponse, Assignment, GroupError, GroupDescription, JoinGroupResult, MemberDescription,
    GroupResult, GroupState, JoinedMember, GroupSummary, SyncGroupResult,
};
pub use request::{
    MemberAssignment, MemberIdentity, GroupHeartbeat, JoinGroup, StreamPartitionRef, ClientInfo,
    GroupProtocol, GroupRequest, GroupSubscription, SyncGroup,
};
