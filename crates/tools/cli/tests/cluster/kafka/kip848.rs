//! Groups with `group.protocol=consumer`. `kore-groups` tests their rebalances at random.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::consumer_group_heartbeat_request::TopicPartitions;
use kafka_protocol::messages::describe_configs_request::DescribeConfigsResource;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::offset_commit_request::*;
use kafka_protocol::messages::*;
use kore_model::{Offset, Retention};

use super::admin::edit;
use super::wire::*;
use crate::support::{Kore, STREAM, until};

const GROUP: &str = "ledger";
const GROUP_RESOURCE: i8 = 32;

struct Member {
    wire: Wire,
    request: ConsumerGroupHeartbeatRequest,
    interval_ms: i32,
}

pub fn join(group: &str, member: &str) -> ConsumerGroupHeartbeatRequest {
    ConsumerGroupHeartbeatRequest::default()
        .with_group_id(text(group))
        .with_member_id(text(member))
        .with_rebalance_timeout_ms(120_000)
        .with_subscribed_topic_names(Some(vec![text(STREAM)]))
        .with_topic_partitions(Some(Vec::new()))
}

pub fn configure(group: &str, settings: &[(&str, &str)]) -> IncrementalAlterConfigsRequest {
    let edits: Vec<_> = settings.iter().map(|&(name, value)| (0, name, value)).collect();
    let mut request = edit(group, &edits);
    request.resources[0].resource_type = GROUP_RESOURCE;
    request
}

impl Member {
    async fn new(kore: &Kore, id: &str) -> Self {
        Self { wire: Wire::to(kore, 0).await, request: join(GROUP, id), interval_ms: 0 }
    }

    /// Takes the assignment that it is given, and returns how many partitions that has.
    async fn beat(&mut self) -> Result<usize, Code> {
        let response = self.wire.call(1, &self.request).await;
        result(response.error_code)?;
        (self.request.member_epoch, self.interval_ms) =
            (response.member_epoch, response.heartbeat_interval_ms);
        let topics = response.assignment.into_iter().flat_map(|it| it.topic_partitions);
        let topics = topics.map(|it| {
            TopicPartitions::default().with_topic_id(it.topic_id).with_partitions(it.partitions)
        });
        let owned = self.request.topic_partitions.insert(topics.collect());
        Ok(owned.iter().map(|it| it.partitions.len()).sum())
    }

    async fn leave(&mut self) {
        self.request.member_epoch = -1;
        self.beat().await.unwrap();
    }

    async fn commit(&mut self, epoch: i32, partition: i32) -> Result<(), Code> {
        self.commit_each(epoch, &[partition], 7).await[0]
    }

    async fn commit_each(&mut self, epoch: i32, of: &[i32], offset: i64) -> Vec<Result<(), Code>> {
        let offset = OffsetCommitRequestPartition::default().with_committed_offset(offset);
        let offsets = of.iter().map(|&it| offset.clone().with_partition_index(it));
        let topic = OffsetCommitRequestTopic::default().with_name(text(STREAM));
        let request = OffsetCommitRequest::default()
            .with_group_id(text(GROUP))
            .with_member_id(self.request.member_id.clone())
            .with_generation_id_or_member_epoch(epoch)
            .with_topics(vec![topic.with_partitions(offsets.collect())]);
        let answers = self.wire.call(9, &request).await.topics.remove(0).partitions;
        answers.iter().map(|it| result(it.error_code)).collect()
    }

    async fn describe(&mut self) -> consumer_group_describe_response::DescribedGroup {
        let request = ConsumerGroupDescribeRequest::default().with_group_ids(vec![text(GROUP)]);
        self.wire.call(1, &request).await.groups.remove(0)
    }
}

#[tokio::test]
async fn a_partition_moves_once_it_is_released_and_its_old_owner_can_then_not_commit_it() {
    let mut kore = Kore::start(1).await;
    let all = kore.client.stream(&STREAM.into()).await.unwrap().partitions as usize;
    let (mut old, mut new) = (Member::new(&kore, "a").await, Member::new(&kore, "b").await);
    until("it has joined", async || old.beat().await == Ok(all)).await;
    let (first_epoch, last) = (old.request.member_epoch, all as i32 - 1);

    assert_eq!((new.beat().await, old.beat().await), (Ok(0), Ok(all - all / 2)));
    assert_eq!((new.beat().await, old.commit(first_epoch, last).await), (Ok(0), Ok(())));
    assert_eq!(old.describe().await.group_state.as_str(), "Reconciling");
    assert!(kore.run("group list").text().contains("assigning  kip-848"));

    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    (old.wire, new.wire) = (Wire::to(&kore, 0).await, Wire::to(&kore, 0).await);
    until("the group is loaded", async || new.beat().await == Ok(0)).await;
    assert_eq!((old.beat().await, new.beat().await), (Ok(all - all / 2), Ok(all / 2)));
    for epoch in [first_epoch, old.request.member_epoch] {
        assert_eq!(old.commit(epoch, last).await, Err(Code::StaleMemberEpoch));
        assert_eq!(old.commit(epoch, 0).await, Ok(()));
    }
    let both = old.commit_each(old.request.member_epoch, &[0, last], 9).await;
    assert_eq!(both, [Ok(()), Err(Code::StaleMemberEpoch)]);
    let offsets = kore.client.committed_offsets(GROUP).await.unwrap();
    assert_eq!(Vec::from_iter(offsets.into_values()), [Offset(9), Offset(7)]);
    let described = new.describe().await;
    assert_eq!((&*described.group_state, &*described.assignor_name), ("Stable", "uniform"));
    assert_eq!(described.members[1].assignment, described.members[1].target_assignment);
    assert_eq!(kore.client.describe_group(GROUP).await.unwrap().description.members.len(), 2);
}

#[tokio::test]
async fn a_pattern_follows_the_topics_that_come_grow_and_go() {
    let kore = Kore::start(1).await;
    let mut member = Member::new(&kore, "a").await;
    member.request.subscribed_topic_names = None;
    member.request.subscribed_topic_regex = Some(text("refunds-("));
    until("it is refused", async || member.beat().await == Err(Code::InvalidRegularExpression))
        .await;
    member.request.subscribed_topic_regex = Some(text("refunds-.*"));
    assert_eq!(member.beat().await, Ok(0));
    kore.client.create_stream("refunds-eu", Some(1), Retention::default()).await.unwrap();
    until("it has the new topic", async || member.beat().await == Ok(1)).await;
    member.wire.call(3, &super::admin::grow("refunds-eu", 2)).await;
    until("it has the new partition", async || member.beat().await == Ok(2)).await;
    let offsets = kore.client.committed_offsets(GROUP).await.unwrap();
    let starts = Vec::from_iter(offsets.into_iter().map(|(of, at)| (of.partition.0, at)));
    assert_eq!(starts, [(1, Offset(0))], "it must not skip the new partition's first events");
    kore.client.drop_stream("refunds-eu").await.unwrap();
    until("it has lost the topic", async || member.beat().await == Ok(0)).await;
}

#[tokio::test]
async fn an_empty_group_changes_protocol_and_keeps_its_offsets() {
    let kore = Kore::start(1).await;
    let (mut member, mut classic) = (Member::new(&kore, "a").await, Wire::to(&kore, 0).await);
    until("it has joined", async || member.beat().await.is_ok()).await;
    member.commit(member.request.member_epoch, 0).await.unwrap();
    let protocol = JoinGroupRequestProtocol::default().with_name(text("range"));
    let request = JoinGroupRequest::default().with_group_id(text(GROUP));
    let request = request.with_protocol_type(text("consumer")).with_protocols(vec![protocol]);
    let request = request.with_session_timeout_ms(120_000);
    let refused = classic.call(3, &request).await.error_code;
    assert_eq!(result(refused), Err(Code::InconsistentGroupProtocol));

    member.leave().await;
    let id = classic.call(3, &request).await.member_id;
    let mut member = Member::new(&kore, "b").await;
    assert_eq!(member.beat().await, Err(Code::GroupIdNotFound));
    assert_eq!(result(member.describe().await.error_code), Err(Code::GroupIdNotFound));
    let leave = LeaveGroupRequest::default().with_group_id(text(GROUP)).with_member_id(id);
    assert_eq!(classic.call(2, &leave).await.error_code, 0);
    assert!(member.beat().await.is_ok());
    let offsets = kore.client.committed_offsets(GROUP).await.unwrap();
    assert_eq!(offsets.into_values().collect::<Vec<_>>(), [Offset(7)]);
}

#[tokio::test]
async fn a_groups_settings_give_its_members_their_timing() {
    let kore = Kore::start(1).await;
    let mut member = Member::new(&kore, "a").await;
    let (session, interval) = ("consumer.session.timeout.ms", "consumer.heartbeat.interval.ms");
    for (settings, outcome) in [
        (&[(session, "600")][..], Err(Code::InvalidConfig)),
        (&[("retention.ms", "600")], Err(Code::InvalidConfig)),
        (&[(session, "600"), (interval, "150")], Ok(())),
    ] {
        let altered = member.wire.call(1, &configure(GROUP, settings)).await;
        assert_eq!(result(altered.responses[0].error_code), outcome);
    }
    let resource = DescribeConfigsResource::default().with_resource_type(GROUP_RESOURCE);
    let resource = resource.with_resource_name(text(GROUP));
    let request = DescribeConfigsRequest::default().with_resources(vec![resource]);
    let described = member.wire.call(4, &request).await.results.remove(0).configs.remove(0);
    assert_eq!((&*described.name, described.value.as_deref()), (session, Some("600")));

    until("it has joined", async || member.beat().await.is_ok()).await;
    assert_eq!(member.interval_ms, 150);
    until("its session ends", async || &*member.describe().await.group_state == "Empty").await;
    assert_eq!(member.beat().await, Err(Code::UnknownMemberId));
}

#[tokio::test]
async fn a_node_that_is_cut_off_does_not_hold_a_change_of_a_groups_settings() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    [1, 2].into_iter().for_each(|node| kore.nodes.freeze(node));
    let change = configure(GROUP, &[("consumer.heartbeat.interval.ms", "150")]);
    let trial = change.clone().with_validate_only(true);
    until("it is cut off", async || wire.call(1, &trial).await.responses[0].error_code != 0).await;
    wire.send(1, &change).await;
    tokio::time::sleep(std::time::Duration::from_millis(3500)).await;
    [1, 2].into_iter().for_each(|node| kore.nodes.thaw(node));
    let answer = wire.receive::<IncrementalAlterConfigsRequest>(1).await;
    assert_ne!(answer.responses[0].error_code, 0);
}
