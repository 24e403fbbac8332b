//! Translates native clients' requests for a group's coordinator, and its responses.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::group::{
    Assignment, ClientInfo, EventRetry, GroupDescription, GroupError, GroupHeartbeat, GroupRequest,
    GroupResponse, GroupResult, GroupState, GroupSubscription, GroupSummary, MemberDescription,
    StreamPartitionRef,
};
use kore_model::{
    CommittedOffset, Generation, Invalid, Name, Offset, PartitionId, StreamId, StreamPartition,
};

use crate::field::{each, required, short_millis, try_each};
use crate::pb::{
    self, Unit, group_description, group_error, group_request, group_response, group_summary,
};
use crate::{CallOptions, ReadPosition, Start};

/// A request for one group's coordinator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupCall {
    pub group: Name,
    pub options: CallOptions,
    pub request: NativeGroupRequest,
}

/// The [`GroupRequest`]s that a native client can make. The others come only from Kafka's clients.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly all are heartbeats")]
pub enum NativeGroupRequest {
    Heartbeat(GroupHeartbeat),
    Leave(Name),
    /// Reads the committed offsets of these partitions, or of all if the list is empty.
    FetchOffsets(Vec<StreamPartitionRef>),
    ResetOffsets(Vec<(StreamPartitionRef, CommittedOffset)>),
    Describe,
    Delete,
}

impl NativeGroupRequest {
    /// Whether a copy does no harm if it arrives after the caller has gone on.
    pub fn is_repeatable(&self) -> bool {
        !matches!(self, Self::ResetOffsets(_) | Self::Delete)
    }
}

/// A list of groups, which may be incomplete.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupList {
    pub groups: Vec<GroupSummary>,
    /// The partitions whose groups are all in the list.
    pub partitions: Vec<PartitionId>,
}

impl From<NativeGroupRequest> for GroupRequest {
    fn from(request: NativeGroupRequest) -> Self {
        match request {
            NativeGroupRequest::Heartbeat(heartbeat) => Self::Heartbeat(heartbeat),
            NativeGroupRequest::Leave(member) => Self::Leave { member, instance: None },
            NativeGroupRequest::FetchOffsets(of) => {
                Self::FetchOffsets(Some(of).filter(|of| !of.is_empty()))
            }
            NativeGroupRequest::ResetOffsets(offsets) => {
                Self::CommitOffsets { is_native: true, identity: None, offsets }
            }
            NativeGroupRequest::Describe => Self::Describe,
            NativeGroupRequest::Delete => Self::Delete,
        }
    }
}

impl From<GroupCall> for pb::GroupRequest {
    fn from(GroupCall { group, options, request }: GroupCall) -> Self {
        use group_request::{Partitions, Request};
        let request = match request {
            NativeGroupRequest::Heartbeat(heartbeat) => Request::Heartbeat(heartbeat.into()),
            NativeGroupRequest::Leave(member) => Request::Leave(member.into()),
            NativeGroupRequest::FetchOffsets(of) => {
                Request::FetchOffsets(Partitions { partitions: each(of) })
            }
            NativeGroupRequest::ResetOffsets(offsets) => Request::ResetOffsets(offsets.into()),
            NativeGroupRequest::Describe => Request::Describe(Unit {}),
            NativeGroupRequest::Delete => Request::Delete(Unit {}),
        };
        Self { group: group.into(), options: Some(options.into()), request: Some(request) }
    }
}

impl TryFrom<pb::GroupRequest> for GroupCall {
    type Error = Invalid;

    fn try_from(call: pb::GroupRequest) -> Result<Self, Invalid> {
        use group_request::Request;
        let request = match required(call.request, "the request")? {
            Request::Heartbeat(heartbeat) => NativeGroupRequest::Heartbeat(heartbeat.try_into()?),
            Request::Leave(member) => NativeGroupRequest::Leave(member.into()),
            Request::FetchOffsets(of) => NativeGroupRequest::FetchOffsets(each(of.partitions)),
            Request::ResetOffsets(offsets) => NativeGroupRequest::ResetOffsets(offsets.try_into()?),
            Request::Describe(_) => NativeGroupRequest::Describe,
            Request::Delete(_) => NativeGroupRequest::Delete,
        };
        Ok(Self { group: call.group.into(), options: call.options.into(), request })
    }
}

impl From<GroupHeartbeat> for pb::GroupHeartbeat {
    fn from(heartbeat: GroupHeartbeat) -> Self {
        Self {
            member: heartbeat.member.into(),
            client: Some(heartbeat.client.into()),
            stream: heartbeat.subscription.stream.into(),
            partitions: heartbeat
                .subscription
                .partitions
                .iter()
                .map(|partition| partition.0)
                .collect(),
            session_timeout_ms: short_millis(heartbeat.session_timeout),
            release_timeout_ms: short_millis(heartbeat.release_timeout),
            known_generation: heartbeat.known_generation.0,
            acked_generation: heartbeat.acked_generation.0,
            instance: heartbeat.instance.map(Into::into),
            stream_id: heartbeat.subscription.stream_id.map(|id| id.0),
            replaces: heartbeat.replaces.map(Into::into),
            is_rejoin: heartbeat.is_rejoin,
            idle_ms: short_millis(heartbeat.idle),
            retries: encode_retries(heartbeat.retries),
            start: Some(
                ReadPosition { partition: StreamPartition(0), start: heartbeat.start }.into(),
            ),
        }
    }
}

impl TryFrom<pb::GroupHeartbeat> for GroupHeartbeat {
    type Error = Invalid;

    fn try_from(heartbeat: pb::GroupHeartbeat) -> Result<Self, Invalid> {
        let partitions = heartbeat.partitions.into_iter().map(StreamPartition).collect();
        let start = heartbeat.start.map(ReadPosition::try_from).transpose()?;
        Ok(Self {
            member: heartbeat.member.into(),
            client: heartbeat.client.unwrap_or_default().into(),
            subscription: GroupSubscription {
                stream: heartbeat.stream.into(),
                stream_id: heartbeat.stream_id.map(StreamId),
                partitions,
            },
            session_timeout: Duration::from_millis(heartbeat.session_timeout_ms.into()),
            release_timeout: Duration::from_millis(heartbeat.release_timeout_ms.into()),
            known_generation: Generation(heartbeat.known_generation),
            acked_generation: Generation(heartbeat.acked_generation),
            replaces: heartbeat.replaces.map(Into::into),
            is_rejoin: heartbeat.is_rejoin,
            idle: Duration::from_millis(heartbeat.idle_ms.into()),
            retries: decode_retries(heartbeat.retries),
            instance: heartbeat.instance.map(Into::into),
            start: start.map_or(Start::OLDEST, |it| it.start),
            start_offsets: Default::default(),
        })
    }
}

fn encode_retries<M: FromIterator<(u32, pb::EventRetry)>>(
    retries: BTreeMap<StreamPartition, EventRetry>,
) -> M {
    let encode = |(StreamPartition(partition), EventRetry { offset, attempts, error })| {
        (partition, pb::EventRetry { offset: offset.0, attempts, error: error.into() })
    };
    retries.into_iter().map(encode).collect()
}

fn decode_retries(
    retries: impl IntoIterator<Item = (u32, pb::EventRetry)>,
) -> BTreeMap<StreamPartition, EventRetry> {
    let decode = |(partition, pb::EventRetry { offset, attempts, error })| {
        let retry = EventRetry { offset: Offset(offset), attempts, error: error.into() };
        (StreamPartition(partition), retry)
    };
    retries.into_iter().map(decode).collect()
}

impl From<ClientInfo> for pb::ClientInfo {
    fn from(ClientInfo { id: client, host }: ClientInfo) -> Self {
        Self { id: client.into(), host: host.into() }
    }
}

impl From<pb::ClientInfo> for ClientInfo {
    fn from(pb::ClientInfo { id: client, host }: pb::ClientInfo) -> Self {
        Self { id: client.into(), host: host.into() }
    }
}

impl From<StreamPartitionRef> for pb::StreamPartitionRef {
    fn from(StreamPartitionRef { stream, partition }: StreamPartitionRef) -> Self {
        Self { stream: stream.into(), partition: partition.0 }
    }
}

impl From<pb::StreamPartitionRef> for StreamPartitionRef {
    fn from(pb::StreamPartitionRef { stream, partition }: pb::StreamPartitionRef) -> Self {
        Self { stream: stream.into(), partition: StreamPartition(partition) }
    }
}

impl From<Vec<(StreamPartitionRef, CommittedOffset)>> for pb::CommittedOffsets {
    fn from(offsets: Vec<(StreamPartitionRef, CommittedOffset)>) -> Self {
        let entry = |(partition, CommittedOffset { offset, metadata }): (StreamPartitionRef, _)| {
            pb::committed_offsets::Entry {
                partition: Some(partition.into()),
                offset: offset.0,
                metadata,
            }
        };
        Self { offsets: offsets.into_iter().map(entry).collect() }
    }
}

impl TryFrom<pb::CommittedOffsets> for Vec<(StreamPartitionRef, CommittedOffset)> {
    type Error = Invalid;

    fn try_from(committed: pb::CommittedOffsets) -> Result<Self, Invalid> {
        let entry = |pb::committed_offsets::Entry { partition, offset, metadata }| {
            Ok((
                required(partition, "a committed offset's partition")?.into(),
                CommittedOffset { offset: Offset(offset), metadata },
            ))
        };
        committed.offsets.into_iter().map(entry).collect()
    }
}

/// A response that only a Kafka request can get is left unset.
impl From<GroupResult> for pb::GroupResponse {
    fn from(result: GroupResult) -> Self {
        use group_response::Response;
        let response = match result {
            Ok(GroupResponse::Done) => Response::Done(Unit {}),
            Ok(GroupResponse::Assigned(Assignment { generation, partitions })) => {
                let partitions =
                    partitions.into_iter().map(|(p, generation)| (p.0, generation.0)).collect();
                Response::Assigned(pb::Assignment {
                    generation: generation.0,
                    partitions,
                    ..Default::default()
                })
            }
            Ok(GroupResponse::InstanceHeld(holder)) => Response::Assigned(pb::Assignment {
                instance_holder: holder.into(),
                ..Default::default()
            }),
            Ok(GroupResponse::Offsets(mut offsets)) => {
                offsets.retain(|(_, committed)| committed.valid_offset().is_some());
                Response::Offsets(offsets.into())
            }
            Ok(GroupResponse::Described(description)) => Response::Description(description.into()),
            Ok(
                GroupResponse::Joined(_)
                | GroupResponse::Synced(_)
                | GroupResponse::Listed(_)
                | GroupResponse::Reconciled(_)
                | GroupResponse::CommittedExcept(..),
            ) => {
                return Self::default();
            }
            Err(error) => Response::Error(error.into()),
        };
        Self { response: Some(response) }
    }
}

impl TryFrom<pb::GroupResponse> for GroupResult {
    type Error = Invalid;

    fn try_from(message: pb::GroupResponse) -> Result<Self, Invalid> {
        use group_response::Response;
        Ok(Ok(match required(message.response, "the response")? {
            Response::Done(_) => GroupResponse::Done,
            Response::Assigned(it) if !it.instance_holder.is_empty() => {
                GroupResponse::InstanceHeld(it.instance_holder.into())
            }
            Response::Assigned(pb::Assignment { generation, partitions, .. }) => {
                let assigned = |(p, generation)| (StreamPartition(p), Generation(generation));
                let partitions = partitions.into_iter().map(assigned).collect();
                GroupResponse::Assigned(Assignment {
                    generation: Generation(generation),
                    partitions,
                })
            }
            Response::Offsets(offsets) => GroupResponse::Offsets(offsets.try_into()?),
            Response::Description(description) => GroupResponse::Described(description.try_into()?),
            Response::Error(error) => return error.try_into().map(Err),
        }))
    }
}

impl From<GroupError> for pb::GroupError {
    fn from(error: GroupError) -> Self {
        use group_error::Reason;
        let reason = match error {
            GroupError::NotAttempted(why) => Reason::NotAttempted(why.into()),
            GroupError::UnknownOutcome => Reason::UnknownOutcome(Unit {}),
            GroupError::InvalidName => Reason::InvalidName(Unit {}),
            GroupError::UnknownGroup => Reason::UnknownGroup(Unit {}),
            GroupError::UnknownMember => Reason::UnknownMember(Unit {}),
            GroupError::Incompatible => Reason::Incompatible(Unit {}),
            GroupError::InvalidTimeout => Reason::InvalidTimeout(Unit {}),
            GroupError::NotEmpty => Reason::NotEmpty(Unit {}),
            GroupError::StreamReplaced => Reason::StreamReplaced(Unit {}),
            GroupError::InstanceReplaced => Reason::InstanceReplaced(Unit {}),
            GroupError::MemberIdRequired(_)
            | GroupError::StaleGeneration
            | GroupError::MemberFenced
            | GroupError::StaleMemberEpoch
            | GroupError::InstanceInUse
            | GroupError::InvalidPattern(_)
            | GroupError::Unmatched(_)
            | GroupError::Rebalancing => return Self::default(),
        };
        Self { reason: Some(reason) }
    }
}

impl TryFrom<pb::GroupError> for GroupError {
    type Error = Invalid;

    fn try_from(error: pb::GroupError) -> Result<Self, Invalid> {
        use group_error::Reason;
        Ok(match required(error.reason, "a group error's reason")? {
            Reason::NotAttempted(why) => Self::NotAttempted(why.try_into()?),
            Reason::UnknownOutcome(_) => Self::UnknownOutcome,
            Reason::InvalidName(_) => Self::InvalidName,
            Reason::UnknownGroup(_) => Self::UnknownGroup,
            Reason::UnknownMember(_) => Self::UnknownMember,
            Reason::Incompatible(_) => Self::Incompatible,
            Reason::InvalidTimeout(_) => Self::InvalidTimeout,
            Reason::NotEmpty(_) => Self::NotEmpty,
            Reason::StreamReplaced(_) => Self::StreamReplaced,
            Reason::InstanceReplaced(_) => Self::InstanceReplaced,
        })
    }
}

impl From<GroupSummary> for pb::GroupSummary {
    fn from(GroupSummary { group, state, protocol_type, members }: GroupSummary) -> Self {
        let state = match state {
            GroupState::Empty => group_summary::State::Empty,
            GroupState::Joining => group_summary::State::Joining,
            GroupState::Assigning => group_summary::State::Assigning,
            GroupState::Stable => group_summary::State::Stable,
        };
        Self {
            group: group.into(),
            state: state.into(),
            protocol_type: protocol_type.into(),
            members,
        }
    }
}

impl TryFrom<pb::GroupSummary> for GroupSummary {
    type Error = Invalid;

    fn try_from(summary: pb::GroupSummary) -> Result<Self, Invalid> {
        let state = match required(summary.state.try_into().ok(), "a group's state")? {
            group_summary::State::Empty => GroupState::Empty,
            group_summary::State::Joining => GroupState::Joining,
            group_summary::State::Assigning => GroupState::Assigning,
            group_summary::State::Stable => GroupState::Stable,
        };
        let (group, protocol_type) = (summary.group.into(), summary.protocol_type.into());
        Ok(Self { group, state, protocol_type, members: summary.members })
    }
}

/// Kafka's encoded subscriptions and assignments are left out.
impl From<GroupDescription> for pb::GroupDescription {
    fn from(
        GroupDescription { summary, generation, protocol, members, streams }: GroupDescription,
    ) -> Self {
        let member = |member: MemberDescription| group_description::Member {
            member: member.member.into(),
            instance: member.instance.map(Into::into),
            client: Some(member.client.into()),
            partitions: each(member.partitions),
            retries: encode_retries(member.retries),
        };
        Self {
            summary: Some(summary.into()),
            generation: generation.0,
            protocol: protocol.into(),
            members: members.into_iter().map(member).collect(),
            streams: streams.into_iter().map(|(name, count)| (name.into(), count)).collect(),
        }
    }
}

impl TryFrom<pb::GroupDescription> for GroupDescription {
    type Error = Invalid;

    fn try_from(description: pb::GroupDescription) -> Result<Self, Invalid> {
        let member = |member: group_description::Member| MemberDescription {
            member: member.member.into(),
            instance: member.instance.map(Into::into),
            client: member.client.unwrap_or_default().into(),
            partitions: each(member.partitions),
            retries: decode_retries(member.retries),
            ..MemberDescription::default()
        };
        Ok(Self {
            summary: required(description.summary, "a group's summary")?.try_into()?,
            generation: Generation(description.generation),
            protocol: description.protocol.into(),
            members: description.members.into_iter().map(member).collect(),
            streams: description
                .streams
                .into_iter()
                .map(|(name, count)| (name.into(), count))
                .collect(),
        })
    }
}

impl From<GroupList> for pb::GroupList {
    fn from(GroupList { groups, partitions }: GroupList) -> Self {
        Self { groups: each(groups), partitions: partitions.iter().map(|it| it.0).collect() }
    }
}

impl TryFrom<pb::GroupList> for GroupList {
    type Error = Invalid;

    fn try_from(pb::GroupList { groups, partitions }: pb::GroupList) -> Result<Self, Invalid> {
        let partitions = partitions.into_iter().map(PartitionId).collect();
        Ok(Self { groups: try_each(groups)?, partitions })
    }
}
