//! JoinGroup, SyncGroup, Heartbeat and LeaveGroup.

use std::net::IpAddr;

use bytes::Bytes;
use kafka_protocol::messages::join_group_response::JoinGroupResponseMember;
use kafka_protocol::messages::leave_group_response::MemberResponse;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::StrBytes;
use kore_model::group::{
    ClientInfo, GroupError, GroupProtocol, GroupRequest, GroupResponse, JoinGroup, JoinedMember,
    MemberAssignment, SyncGroup,
};

use super::{assignment, code_of, member_identity, name};
use crate::request::{RequestHead, millis};
use crate::topic_partition::text;
use crate::{Broker, BrokerBackend};

/// The first version of LeaveGroup or JoinGroup that has each feature.
const BATCHED_LEAVE_SINCE: i16 = 3;
const MEMBER_ID_REQUIRED_SINCE: i16 = 4;
const SKIP_ASSIGNMENT_SINCE: i16 = 9;
/// The most assigned partitions that are decoded for one group. Any more still reach their members,
/// but are not listed as theirs.
const ASSIGNED_PARTITIONS_MAX: usize = 1 << 17;

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn join_group(
        &self,
        head: &RequestHead,
        caller: IpAddr,
        request: JoinGroupRequest,
    ) -> JoinGroupResponse {
        let protocols = request.protocols.into_iter();
        let rebalance_ms = Some(request.rebalance_timeout_ms).filter(|&ms| ms >= 0);
        let join = JoinGroup {
            member: name(&request.member_id),
            instance: request.group_instance_id.as_deref().map(name),
            client: ClientInfo { id: name(&head.client), host: caller.to_string().into() },
            session_timeout: millis(request.session_timeout_ms),
            rebalance_timeout: millis(rebalance_ms.unwrap_or(request.session_timeout_ms)),
            protocol_type: name(&request.protocol_type),
            protocols: protocols
                .map(|it| GroupProtocol { name: name(&it.name), metadata: detach(&it.metadata) })
                .collect(),
            needs_id: head.version >= MEMBER_ID_REQUIRED_SINCE,
            can_skip_assignment: head.version >= SKIP_ASSIGNMENT_SINCE,
        };
        let result =
            self.backend.call_coordinator(name(&request.group_id), GroupRequest::Join(join)).await;
        let response = JoinGroupResponse::default().with_error_code(code_of(&result));
        let member = |JoinedMember { member, instance, metadata }| {
            let it = JoinGroupResponseMember::default().with_member_id(text(member));
            it.with_group_instance_id(instance.map(text)).with_metadata(metadata)
        };
        match result {
            Ok(GroupResponse::Joined(joined)) => response
                .with_member_id(text(joined.member))
                .with_generation_id(joined.generation.0 as i32)
                .with_protocol_type(Some(text(joined.protocol_type)))
                .with_protocol_name(Some(text(joined.protocol)))
                .with_leader(text(joined.leader))
                .with_skip_assignment(joined.skip_assignment)
                .with_members(joined.members.into_iter().map(member).collect()),
            Err(GroupError::MemberIdRequired(member)) => response.with_member_id(text(member)),
            _ => response.with_member_id(request.member_id),
        }
    }

    pub(crate) async fn sync_group(&self, request: SyncGroupRequest) -> SyncGroupResponse {
        let mut room = ASSIGNED_PARTITIONS_MAX;
        let assignments = request.assignments.into_iter().map(|it| {
            let partitions: Vec<_> = assignment::decode(it.assignment.clone()).take(room).collect();
            room -= partitions.len();
            MemberAssignment {
                member: name(&it.member_id),
                assignment: detach(&it.assignment),
                partitions,
            }
        });
        let instance = request.group_instance_id.as_deref();
        let sync = SyncGroup {
            identity: member_identity(&request.member_id, instance, request.generation_id),
            protocol_type: request.protocol_type.as_deref().map(name),
            protocol: request.protocol_name.as_deref().map(name),
            assignments: assignments.collect(),
        };
        // The coordinator gives no owner and no first offset to a partition that its map lacks.
        let assigned = Vec::from_iter(sync.assignments.iter().flat_map(|it| it.partitions.clone()));
        let result = match self.map_for_group(&assigned).await {
            Ok(_) => {
                self.backend
                    .call_coordinator(name(&request.group_id), GroupRequest::Sync(sync))
                    .await
            }
            Err(error) => Err(error),
        };
        let response = SyncGroupResponse::default().with_error_code(code_of(&result));
        let Ok(GroupResponse::Synced(synced)) = result else { return response };
        response
            .with_protocol_type(Some(text(synced.protocol_type)))
            .with_protocol_name(Some(text(synced.protocol)))
            .with_assignment(synced.assignment)
    }

    pub(crate) async fn heartbeat(&self, request: HeartbeatRequest) -> HeartbeatResponse {
        let instance = request.group_instance_id.as_deref();
        let identity = member_identity(&request.member_id, instance, request.generation_id);
        let result = self
            .backend
            .call_coordinator(name(&request.group_id), GroupRequest::ClassicHeartbeat(identity))
            .await;
        HeartbeatResponse::default().with_error_code(code_of(&result))
    }

    pub(crate) async fn leave_group(
        &self,
        head: &RequestHead,
        request: LeaveGroupRequest,
    ) -> LeaveGroupResponse {
        let leave = |member: &str, instance: &Option<StrBytes>| {
            let leave = GroupRequest::Leave {
                member: name(member),
                instance: instance.as_deref().map(name),
            };
            self.backend.call_coordinator(name(&request.group_id), leave)
        };
        let mut response = LeaveGroupResponse::default();
        if head.version < BATCHED_LEAVE_SINCE {
            return response.with_error_code(code_of(&leave(&request.member_id, &None).await));
        }
        for it in request.members {
            let result = leave(&it.member_id, &it.group_instance_id).await;
            if matches!(
                result,
                Err(GroupError::NotAttempted(_)
                    | GroupError::UnknownOutcome
                    | GroupError::InvalidName)
            ) {
                return LeaveGroupResponse::default().with_error_code(code_of(&result));
            }
            let member = MemberResponse::default().with_member_id(it.member_id);
            let member = member.with_group_instance_id(it.group_instance_id);
            response.members.push(member.with_error_code(code_of(&result)));
        }
        response
    }
}

/// Copies bytes that the group will keep. A slice would keep its whole frame in memory.
fn detach(bytes: &[u8]) -> Bytes {
    Bytes::copy_from_slice(bytes)
}
