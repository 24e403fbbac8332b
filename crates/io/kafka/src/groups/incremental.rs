//! ConsumerGroupHeartbeat and ConsumerGroupDescribe, the requests of KIP-848.

use std::net::IpAddr;

use futures::{StreamExt, stream};
use itertools::Itertools;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::{
    ConsumerGroupDescribeRequest, ConsumerGroupDescribeResponse, ConsumerGroupHeartbeatRequest,
    ConsumerGroupHeartbeatResponse, TopicName, consumer_group_describe_response as described,
    consumer_group_heartbeat_response as answered,
};
use kore_control::{ClusterMap, ROOT, Scope};
use kore_model::group::{
    Assignor, ClientInfo, GroupDescription, GroupError, GroupRequest, GroupResponse, GroupSummary,
    IncrementalHeartbeat, MemberDescription, MemberEpoch, PartitionSet, StreamPartitionRef,
    StreamPattern,
};
use kore_model::{Generation, Name, StreamId, StreamPartition};
use tokio::io::AsyncWrite;
use uuid::Uuid;

use super::{admin, error, name};
use crate::error::{CloseReason, KafkaError};
use crate::listing::ListingWriter;
use crate::request::{RequestHead, millis};
use crate::topic_partition::{Topic, text, topic_id};
use crate::{Broker, BrokerBackend};

/// The member epochs with which a member leaves.
const LEAVE: i32 = -1;
const LEAVE_FOR_NOW: i32 = -2;
/// From this version on, a member chooses its own ID (KIP-1082).
const OWN_ID_SINCE: i16 = 1;
/// Kafka's code for a member that speaks KIP-848.
const CONSUMER_MEMBER: i8 = 1;

impl<H: BrokerBackend> Broker<H> {
    pub(crate) async fn consumer_group_heartbeat(
        &self,
        head: &RequestHead,
        caller: IpAddr,
        request: ConsumerGroupHeartbeatRequest,
    ) -> ConsumerGroupHeartbeatResponse {
        let answered = self.beat(head, caller, request).await;
        let (code, why) = KafkaError::code_and_message(&answered);
        answered.unwrap_or_default().with_error_code(code).with_error_message(why)
    }

    async fn beat(
        &self,
        head: &RequestHead,
        caller: IpAddr,
        request: ConsumerGroupHeartbeatRequest,
    ) -> Result<ConsumerGroupHeartbeatResponse, KafkaError> {
        let (map, group) = (self.backend.map(), name(&request.group_id));
        let mut heartbeat = translate(head, &request, &map, self.backend.user())?;
        heartbeat.client = ClientInfo { id: name(&head.client), host: caller.to_string().into() };
        if heartbeat.epoch == MemberEpoch::Join {
            heartbeat.timing = self.group_settings(&group).await?.timing();
        }
        let response = ConsumerGroupHeartbeatResponse::default()
            .with_member_id(Some(text(&heartbeat.member)))
            .with_member_epoch(request.member_epoch);
        let heartbeat = GroupRequest::IncrementalHeartbeat(heartbeat.into());
        let result = self.backend.call_coordinator(group, heartbeat).await;
        let GroupResponse::Reconciled(result) = result.map_err(heartbeat_error)? else {
            return Ok(response);
        };
        let assignment = result.assignment.map(|partitions| {
            let topics = by_topic(&map, &partitions).into_iter().map(|(id, partitions)| {
                answered::TopicPartitions::default().with_topic_id(id).with_partitions(partitions)
            });
            answered::Assignment::default().with_topic_partitions(topics.collect())
        });
        Ok(response
            .with_member_epoch(result.epoch.0 as i32)
            .with_heartbeat_interval_ms(result.heartbeat_interval.as_millis() as i32)
            .with_assignment(assignment))
    }

    pub(crate) async fn consumer_group_describe(
        &self,
        request: ConsumerGroupDescribeRequest,
        out: ListingWriter<'_, impl AsyncWrite + Unpin>,
    ) -> Result<(), CloseReason> {
        let groups = stream::iter(request.group_ids.into_iter().unique()).then(|id| async move {
            let group = self.describe_incremental(name(&id)).await;
            let group = group.map(|it| describe(&self.backend.map(), it));
            let (code, why) = KafkaError::code_and_message(&group);
            let operations =
                self.operations(request.include_authorized_operations, Scope::Group, &id);
            let group =
                group.unwrap_or_default().with_group_id(id).with_authorized_operations(operations);
            group.with_error_code(code).with_error_message(why)
        });
        out.gather(groups, |all| ConsumerGroupDescribeResponse::default().with_groups(all)).await
    }

    /// For a group of another protocol, tools go on to DescribeGroups.
    async fn describe_incremental(&self, group: Name) -> Result<GroupDescription, KafkaError> {
        match self.backend.call_coordinator(group, GroupRequest::Describe).await.map_err(error)? {
            GroupResponse::Described(it)
                if it.summary.protocol_type == GroupSummary::INCREMENTAL =>
            {
                // The protocol repeats a subscription for each member that shares it.
                let names = it
                    .members
                    .iter()
                    .flat_map(|it| &it.incremental)
                    .flat_map(|it| it.streams.iter());
                let mut sizes = names.map(|name| size_of::<TopicName>() + name.len());
                let left = sizes.try_fold(self.memory.responses.limit(), usize::checked_sub);
                let why = "its members' subscriptions are too long to list in this node's memory; use `kore group describe`";
                left.ok_or_else(|| KafkaError::new(Code::MessageTooLarge, why))?;
                Ok(it)
            }
            _ => Err(KafkaError::new(Code::GroupIdNotFound, "the group uses another protocol")),
        }
    }
}

/// Every client gives up on this code at once, and shows the message.
fn heartbeat_error(reason: GroupError) -> KafkaError {
    let why =
        "the group has members that use another protocol; stop them all, and then start these";
    match reason {
        GroupError::Incompatible => KafkaError::new(Code::GroupIdNotFound, why),
        other => error(other),
    }
}

/// Each topic's ID, with its partitions.
fn by_topic(map: &ClusterMap, partitions: &PartitionSet) -> Vec<(Uuid, Vec<i32>)> {
    let by_stream = partitions.iter().chunk_by(|(stream, _)| *stream);
    let topics = by_stream.into_iter().map(|(stream, partitions)| {
        (topic_id(map, stream), partitions.map(|(_, partition)| partition.0 as i32).collect())
    });
    topics.collect()
}

/// Each topic that is in the map, with its partitions.
fn by_name<'a>(
    map: &'a ClusterMap,
    partitions: &'a [StreamPartitionRef],
) -> impl Iterator<Item = (Topic<'a>, Vec<i32>)> {
    partitions.chunk_by(|a, b| a.stream == b.stream).filter_map(|partitions| {
        let numbers = partitions.iter().map(|it| it.partition.0 as i32).collect();
        Some((Topic::named(map, &partitions[0].stream).ok()?, numbers))
    })
}

/// Checks the request, and translates all but its client and its timing.
fn translate(
    head: &RequestHead,
    request: &ConsumerGroupHeartbeatRequest,
    map: &ClusterMap,
    user: Option<&str>,
) -> Result<IncrementalHeartbeat, KafkaError> {
    let invalid = |why| Err(KafkaError::new(Code::InvalidRequest, why));
    let has_subscription =
        request.subscribed_topic_names.is_some() || request.subscribed_topic_regex.is_some();
    let owns_nothing = request.topic_partitions.as_ref().is_some_and(Vec::is_empty);
    let epoch = match request.member_epoch {
        0 if has_subscription && owns_nothing && request.rebalance_timeout_ms >= 0 => {
            MemberEpoch::Join
        }
        0 => return invalid("a join has a subscription, a rebalance timeout and no partitions"),
        epoch @ 1.. => MemberEpoch::At(Generation(epoch as u32)),
        LEAVE => MemberEpoch::Leave,
        LEAVE_FOR_NOW => MemberEpoch::LeaveForNow,
        _ => return invalid("the member epoch is below -2"),
    };
    let member = match request.member_id.as_str() {
        "" if epoch == MemberEpoch::Join && head.version < OWN_ID_SINCE => {
            Uuid::from_u128(rand::random()).to_string().into()
        }
        "" => return invalid("the member ID is empty"),
        member => name(member),
    };
    if request.instance_id.as_ref().is_some_and(|it| it.is_empty()) {
        return invalid("the instance ID is empty");
    }
    let assignor = request.server_assignor.as_deref().map(|asked| {
        let found = Assignor::ALL.into_iter().find(|it| it.name() == asked);
        found.ok_or(KafkaError::new(Code::UnsupportedAssignor, "use `uniform` or `range`"))
    });
    let owned = request.topic_partitions.as_ref().map(|topics| {
        let ours = topics.iter().filter_map(|it| {
            let stream = StreamId(it.topic_id.as_u64_pair().1 as u32);
            (topic_id(map, stream) == it.topic_id).then_some((stream, &it.partitions))
        });
        let pair = |stream| move |&partition| (stream, StreamPartition(partition as u32));
        ours.flat_map(|(stream, partitions)| partitions.iter().map(pair(stream))).collect()
    });
    let user = user.filter(|&user| user != ROOT).map(name);
    Ok(IncrementalHeartbeat {
        member,
        epoch,
        instance: request.instance_id.as_deref().map(name),
        rack: request.rack_id.as_deref().map(name),
        rebalance_timeout: Some(request.rebalance_timeout_ms).filter(|&ms| ms >= 0).map(millis),
        streams: (request.subscribed_topic_names.as_ref())
            .map(|names| names.iter().map(|it| name(it)).collect()),
        pattern: (request.subscribed_topic_regex.as_deref())
            .map(|regex| StreamPattern { regex: name(regex), user }),
        assignor: assignor.transpose()?,
        owned,
        ..IncrementalHeartbeat::default()
    })
}

fn describe(map: &ClusterMap, group: GroupDescription) -> described::DescribedGroup {
    let assignment = |partitions: &[StreamPartitionRef]| {
        let topics = by_name(map, partitions).map(|(topic, partitions)| {
            let it = described::TopicPartitions::default().with_topic_id(topic.id());
            it.with_topic_name(text(topic.name)).with_partitions(partitions)
        });
        described::Assignment::default().with_topic_partitions(topics.collect())
    };
    let member = |it: MemberDescription| {
        let details = it.incremental.unwrap_or_default();
        described::Member::default()
            .with_member_id(text(it.member))
            .with_instance_id(it.instance.map(text))
            .with_rack_id(details.rack.map(text))
            .with_member_epoch(details.epoch.map_or(LEAVE_FOR_NOW, |epoch| epoch.0 as i32))
            .with_client_id(text(it.client.id))
            .with_client_host(text(it.client.host))
            .with_subscribed_topic_names(details.streams.iter().map(text).collect())
            .with_subscribed_topic_regex(details.regex.map(text))
            .with_assignment(assignment(&it.partitions))
            .with_target_assignment(assignment(&details.target))
            .with_member_type(CONSUMER_MEMBER)
    };
    described::DescribedGroup::default()
        .with_group_state(text(admin::state_of(&group.summary)))
        .with_group_epoch(group.generation.0 as i32)
        .with_assignment_epoch(group.generation.0 as i32)
        .with_assignor_name(text(group.protocol))
        .with_members(group.members.into_iter().map(member).collect())
}
