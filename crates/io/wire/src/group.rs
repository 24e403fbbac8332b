//! What native clients ask of a group's coordinator, and its answers.

use std::time::Duration;

use kore_model::group::{
    Answer, Assignment, Denial, Description, Heartbeat, Lane, Origin, Profile, Reply, Request,
    State, Subscription, Summary,
};
use kore_model::{Generation, Invalid, Name, Offset, PartitionId, Saved, StreamPartition};

use crate::Options;
use crate::field::{each, required, short_millis, try_each};
use crate::pb::{self, Unit, denial, group_answer, group_description, group_request, group_summary};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupCall {
    pub group: Name,
    pub options: Options,
    pub request: GroupRequest,
}

/// Those of a coordinator's [`Request`]s that are not Kafka's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupRequest {
    Heartbeat(Heartbeat),
    Leave(Name),
    /// Of these lanes, or of all if there is none.
    Positions(Vec<Lane>),
    Reset(Vec<(Lane, Saved)>),
    Describe,
    Delete,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupList {
    pub groups: Vec<Summary>,
    /// Those whose groups are all in the list.
    pub partitions: Vec<PartitionId>,
}

impl From<GroupRequest> for Request {
    fn from(request: GroupRequest) -> Self {
        match request {
            GroupRequest::Heartbeat(beat) => Self::Heartbeat(beat),
            GroupRequest::Leave(member) => Self::Leave { member, instance: None },
            GroupRequest::Positions(of) => Self::Positions(Some(of).filter(|of| !of.is_empty())),
            GroupRequest::Reset(positions) => Self::Save { by: None, positions },
            GroupRequest::Describe => Self::Describe,
            GroupRequest::Delete => Self::Delete,
        }
    }
}

impl From<GroupCall> for pb::GroupRequest {
    fn from(GroupCall { group, options, request }: GroupCall) -> Self {
        use group_request::{Lanes, Request};
        let request = match request {
            GroupRequest::Heartbeat(beat) => Request::Heartbeat(beat.into()),
            GroupRequest::Leave(member) => Request::Leave(member.into()),
            GroupRequest::Positions(of) => Request::Positions(Lanes { lanes: each(of) }),
            GroupRequest::Reset(positions) => Request::Reset(positions.into()),
            GroupRequest::Describe => Request::Describe(Unit {}),
            GroupRequest::Delete => Request::Delete(Unit {}),
        };
        Self { group: group.into(), options: Some(options.into()), request: Some(request) }
    }
}

impl TryFrom<pb::GroupRequest> for GroupCall {
    type Error = Invalid;

    fn try_from(call: pb::GroupRequest) -> Result<Self, Invalid> {
        use group_request::Request;
        let request = match required(call.request, "the request")? {
            Request::Heartbeat(beat) => GroupRequest::Heartbeat(beat.into()),
            Request::Leave(member) => GroupRequest::Leave(member.into()),
            Request::Positions(of) => GroupRequest::Positions(each(of.lanes)),
            Request::Reset(positions) => GroupRequest::Reset(positions.try_into()?),
            Request::Describe(_) => GroupRequest::Describe,
            Request::Delete(_) => GroupRequest::Delete,
        };
        Ok(Self { group: call.group.into(), options: call.options.into(), request })
    }
}

impl From<Heartbeat> for pb::Heartbeat {
    fn from(beat: Heartbeat) -> Self {
        Self {
            member: beat.member.into(),
            origin: Some(beat.origin.into()),
            stream: beat.subscription.stream.into(),
            partitions: beat.subscription.partitions.iter().map(|partition| partition.0).collect(),
            session_timeout_ms: short_millis(beat.session_timeout),
            release_timeout_ms: short_millis(beat.release_timeout),
            heard: beat.heard.0,
            obeyed: beat.obeyed.0,
        }
    }
}

impl From<pb::Heartbeat> for Heartbeat {
    fn from(beat: pb::Heartbeat) -> Self {
        let partitions = beat.partitions.into_iter().map(StreamPartition).collect();
        Self {
            member: beat.member.into(),
            origin: beat.origin.unwrap_or_default().into(),
            subscription: Subscription { stream: beat.stream.into(), partitions },
            session_timeout: Duration::from_millis(beat.session_timeout_ms.into()),
            release_timeout: Duration::from_millis(beat.release_timeout_ms.into()),
            heard: Generation(beat.heard),
            obeyed: Generation(beat.obeyed),
        }
    }
}

impl From<Origin> for pb::Origin {
    fn from(Origin { client, host }: Origin) -> Self {
        Self { client: client.into(), host: host.into() }
    }
}

impl From<pb::Origin> for Origin {
    fn from(pb::Origin { client, host }: pb::Origin) -> Self {
        Self { client: client.into(), host: host.into() }
    }
}

impl From<Lane> for pb::StreamPartition {
    fn from(Lane { stream, partition }: Lane) -> Self {
        Self { stream: stream.into(), partition: partition.0 }
    }
}

impl From<pb::StreamPartition> for Lane {
    fn from(pb::StreamPartition { stream, partition }: pb::StreamPartition) -> Self {
        Self { stream: stream.into(), partition: StreamPartition(partition) }
    }
}

impl From<Vec<(Lane, Saved)>> for pb::SavedPositions {
    fn from(positions: Vec<(Lane, Saved)>) -> Self {
        let position = |(lane, Saved { offset, note }): (Lane, _)| pb::saved_positions::Saved {
            lane: Some(lane.into()),
            offset: offset.0,
            note,
        };
        Self { positions: positions.into_iter().map(position).collect() }
    }
}

impl TryFrom<pb::SavedPositions> for Vec<(Lane, Saved)> {
    type Error = Invalid;

    fn try_from(saved: pb::SavedPositions) -> Result<Self, Invalid> {
        let position = |pb::saved_positions::Saved { lane, offset, note }| {
            Ok((
                required(lane, "a position's lane")?.into(),
                Saved { offset: Offset(offset), note },
            ))
        };
        saved.positions.into_iter().map(position).collect()
    }
}

/// What only Kafka's requests are answered is left unset.
impl From<Reply> for pb::GroupAnswer {
    fn from(reply: Reply) -> Self {
        use group_answer::Response;
        let response = match reply {
            Ok(Answer::Done) => Response::Done(Unit {}),
            Ok(Answer::Assigned(Assignment { generation, partitions })) => {
                let partitions = partitions.into_iter().map(|(p, given)| (p.0, given.0)).collect();
                Response::Assigned(pb::Assignment { generation: generation.0, partitions })
            }
            Ok(Answer::Positions(mut positions)) => {
                positions.retain(|(_, saved)| saved.position().is_some());
                Response::Positions(positions.into())
            }
            Ok(Answer::Described(description)) => Response::Description(description.into()),
            Ok(Answer::Joined(_) | Answer::Synced(_) | Answer::Listed(_)) => {
                return Self::default();
            }
            Err(denial) => Response::Denied(denial.into()),
        };
        Self { response: Some(response) }
    }
}

impl TryFrom<pb::GroupAnswer> for Reply {
    type Error = Invalid;

    fn try_from(answer: pb::GroupAnswer) -> Result<Self, Invalid> {
        use group_answer::Response;
        Ok(Ok(match required(answer.response, "the response")? {
            Response::Done(_) => Answer::Done,
            Response::Assigned(pb::Assignment { generation, partitions }) => {
                let held = |(p, given)| (StreamPartition(p), Generation(given));
                let partitions = partitions.into_iter().map(held).collect();
                Answer::Assigned(Assignment { generation: Generation(generation), partitions })
            }
            Response::Positions(positions) => Answer::Positions(positions.try_into()?),
            Response::Description(description) => Answer::Described(description.try_into()?),
            Response::Denied(denial) => return denial.try_into().map(Err),
        }))
    }
}

impl From<Denial> for pb::Denial {
    fn from(denial: Denial) -> Self {
        use denial::Reason;
        let reason = match denial {
            Denial::Refused(refusal) => Reason::Refused(refusal.into()),
            Denial::InDoubt => Reason::InDoubt(Unit {}),
            Denial::InvalidName => Reason::InvalidName(Unit {}),
            Denial::UnknownGroup => Reason::UnknownGroup(Unit {}),
            Denial::UnknownMember => Reason::UnknownMember(Unit {}),
            Denial::Incompatible => Reason::Incompatible(Unit {}),
            Denial::InvalidTimeout => Reason::InvalidTimeout(Unit {}),
            Denial::Active => Reason::Active(Unit {}),
            Denial::IdRequired(_)
            | Denial::StaleGeneration
            | Denial::Rebalancing
            | Denial::InstanceReplaced => return Self::default(),
        };
        Self { reason: Some(reason) }
    }
}

impl TryFrom<pb::Denial> for Denial {
    type Error = Invalid;

    fn try_from(denial: pb::Denial) -> Result<Self, Invalid> {
        use denial::Reason;
        Ok(match required(denial.reason, "a denial's reason")? {
            Reason::Refused(refusal) => Self::Refused(refusal.try_into()?),
            Reason::InDoubt(_) => Self::InDoubt,
            Reason::InvalidName(_) => Self::InvalidName,
            Reason::UnknownGroup(_) => Self::UnknownGroup,
            Reason::UnknownMember(_) => Self::UnknownMember,
            Reason::Incompatible(_) => Self::Incompatible,
            Reason::InvalidTimeout(_) => Self::InvalidTimeout,
            Reason::Active(_) => Self::Active,
        })
    }
}

impl From<Summary> for pb::GroupSummary {
    fn from(Summary { group, state, protocol_type, members }: Summary) -> Self {
        let state = match state {
            State::Empty => group_summary::State::Empty,
            State::Joining => group_summary::State::Joining,
            State::Assigning => group_summary::State::Assigning,
            State::Stable => group_summary::State::Stable,
        };
        Self {
            group: group.into(),
            state: state.into(),
            protocol_type: protocol_type.into(),
            members,
        }
    }
}

impl TryFrom<pb::GroupSummary> for Summary {
    type Error = Invalid;

    fn try_from(summary: pb::GroupSummary) -> Result<Self, Invalid> {
        let state = match required(summary.state.try_into().ok(), "a group's state")? {
            group_summary::State::Empty => State::Empty,
            group_summary::State::Joining => State::Joining,
            group_summary::State::Assigning => State::Assigning,
            group_summary::State::Stable => State::Stable,
        };
        let (group, protocol_type) = (summary.group.into(), summary.protocol_type.into());
        Ok(Self { group, state, protocol_type, members: summary.members })
    }
}

/// Without what only a Kafka client could read.
impl From<Description> for pb::GroupDescription {
    fn from(Description { summary, generation, protocol, members }: Description) -> Self {
        let member = |profile: Profile| group_description::Member {
            member: profile.member.into(),
            instance: profile.instance.map(Into::into),
            origin: Some(profile.origin.into()),
            lanes: each(profile.lanes),
        };
        Self {
            summary: Some(summary.into()),
            generation: generation.0,
            protocol: protocol.into(),
            members: members.into_iter().map(member).collect(),
        }
    }
}

impl TryFrom<pb::GroupDescription> for Description {
    type Error = Invalid;

    fn try_from(description: pb::GroupDescription) -> Result<Self, Invalid> {
        let profile = |member: group_description::Member| Profile {
            member: member.member.into(),
            instance: member.instance.map(Into::into),
            origin: member.origin.unwrap_or_default().into(),
            lanes: each(member.lanes),
            ..Profile::default()
        };
        Ok(Self {
            summary: required(description.summary, "a group's summary")?.try_into()?,
            generation: Generation(description.generation),
            protocol: description.protocol.into(),
            members: description.members.into_iter().map(profile).collect(),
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
