//! Listing, describing and deleting groups. Native groups are shown as if they were Kafka's.

use futures::{StreamExt, stream};
use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::delete_groups_response::DeletableGroupResult;
use kafka_protocol::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use kafka_protocol::messages::list_groups_response::ListedGroup;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::StrBytes;
use kore_control::Scope;
use kore_model::Name;
use kore_model::group::{
    GroupDescription, GroupError, GroupRequest, GroupResponse, GroupState, GroupSummary,
    MemberDescription,
};
use tokio::io::AsyncWrite;

use super::assignment::{self, CONSUMER};
use super::{code_of, name};
use crate::error::CloseReason;
use crate::listing::ListingWriter;
use crate::requester::Requester;
use crate::topic_partition::text;
use crate::{Broker, BrokerBackend};

/// The protocol types whose assignments the coordinator makes. Kafka calls each `consumer`.
static ASSIGNED_HERE: [Name; 2] = [GroupSummary::NATIVE, GroupSummary::INCREMENTAL];
/// Before this version, a group that does not exist is described as dead, and that is no error.
const GROUP_NOT_FOUND_SINCE: i16 = 6;

impl<H: BrokerBackend> Broker<H> {
    /// Lists the groups that this node coordinates. Kafka's tools ask every broker.
    pub(crate) async fn list_groups(&self, request: ListGroupsRequest) -> ListGroupsResponse {
        let passes = |filter: &[StrBytes], word: &str| {
            filter.is_empty() || filter.iter().any(|it| it.eq_ignore_ascii_case(word))
        };
        let is_wanted = |it: &GroupSummary| {
            passes(&request.states_filter, state_of(it))
                && passes(&request.types_filter, group_type(it))
        };
        let Some(groups) = self.backend.groups().await else {
            let loading = Code::CoordinatorLoadInProgress.code();
            return ListGroupsResponse::default().with_error_code(loading);
        };
        let groups = groups.into_iter().filter(is_wanted).map(|it| {
            ListedGroup::default()
                .with_protocol_type(protocol_type(&it))
                .with_group_state(text(state_of(&it)))
                .with_group_type(text(group_type(&it)))
                .with_group_id(text(it.group))
        });
        ListGroupsResponse::default().with_groups(groups.collect())
    }

    pub(crate) async fn describe_groups(
        &self,
        request: DescribeGroupsRequest,
        out: ListingWriter<'_, impl AsyncWrite + Unpin>,
    ) -> Result<(), CloseReason> {
        let head = out.head;
        let groups = stream::iter(request.groups.into_iter().unique()).then(|id| async move {
            let dead = DescribedGroup::default().with_group_state(text("Dead"));
            let group = match self.backend.call_coordinator(name(&id), GroupRequest::Describe).await
            {
                Ok(GroupResponse::Described(description)) => describe(description),
                Err(GroupError::UnknownGroup) if head.version < GROUP_NOT_FOUND_SINCE => dead,
                result => dead.with_error_code(code_of(&result)),
            };
            let operations =
                self.operations(request.include_authorized_operations, Scope::Group, &id);
            group.with_group_id(id).with_authorized_operations(operations)
        });
        out.gather(groups, |all| DescribeGroupsResponse::default().with_groups(all)).await
    }

    pub(crate) async fn delete_groups(
        &self,
        request: DeleteGroupsRequest,
        requester: &Requester<'_>,
    ) -> DeleteGroupsResponse {
        let mut response = DeleteGroupsResponse::default();
        for id in request.groups_names.into_iter().unique().collect_vec() {
            let code =
                code_of(&self.change_group(requester, name(&id), GroupRequest::Delete).await);
            response
                .results
                .push(DeletableGroupResult::default().with_group_id(id).with_error_code(code));
        }
        response
    }
}

fn describe(
    GroupDescription { summary, protocol, members, .. }: GroupDescription,
) -> DescribedGroup {
    let is_classic = !ASSIGNED_HERE.contains(&summary.protocol_type);
    let member = |it: MemberDescription| {
        DescribedGroupMember::default()
            .with_member_assignment(if is_classic {
                it.assignment
            } else {
                assignment::encode(&it.partitions)
            })
            .with_member_metadata(it.metadata)
            .with_member_id(text(it.member))
            .with_group_instance_id(it.instance.map(text))
            .with_client_id(text(it.client.id))
            .with_client_host(text(it.client.host))
    };
    DescribedGroup::default()
        .with_group_state(text(state(summary.state)))
        .with_protocol_type(protocol_type(&summary))
        .with_protocol_data(text(protocol))
        .with_members(members.into_iter().map(member).collect())
}

fn protocol_type(GroupSummary { protocol_type, .. }: &GroupSummary) -> StrBytes {
    text(if ASSIGNED_HERE.contains(protocol_type) { CONSUMER } else { protocol_type })
}

fn group_type(summary: &GroupSummary) -> &'static str {
    if summary.protocol_type == GroupSummary::INCREMENTAL { "Consumer" } else { "Classic" }
}

/// The name of the group's state, in its own protocol.
pub fn state_of(summary: &GroupSummary) -> &'static str {
    let is_incremental = summary.protocol_type == GroupSummary::INCREMENTAL;
    if is_incremental && summary.state == GroupState::Assigning {
        "Reconciling"
    } else {
        state(summary.state)
    }
}

fn state(state: GroupState) -> &'static str {
    match state {
        GroupState::Empty => "Empty",
        GroupState::Joining => "PreparingRebalance",
        GroupState::Assigning => "CompletingRebalance",
        GroupState::Stable => "Stable",
    }
}
