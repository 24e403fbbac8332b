//! The requests that a consumer group's coordinator takes, and its responses.
//!
//! They are here, and not in `kore-groups`, so that a client need not link the coordinator.

mod request;
mod response;

pub use request::{
    ClientInfo, GroupHeartbeat, GroupProtocol, GroupRequest, GroupSubscription, HandlerCall,
    JoinGroup, MemberAssignment, MemberIdentity, OffsetRanges, StreamPartitionRef, SyncGroup,
};
pub use response::{
    Assignment, Crashes, GroupDescription, GroupError, GroupResponse, GroupResult, GroupState,
    GroupSummary, JoinGroupResult, JoinedMember, MemberDescription, SyncGroupResult,
};
