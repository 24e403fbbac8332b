//! A group's whole life, in every version of its requests.

use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::offset_commit_request::*;
use kafka_protocol::messages::offset_delete_request::*;
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Request, StrBytes};
use kore_model::Offset;
use tokio::io::AsyncWriteExt;

use super::wire::*;
use crate::support::{Kore, STREAM, until};

/// Speaks for one group, in the version of each request that is nearest to `age`.
struct Member {
    wire: Wire,
    age: i16,
    group: GroupId,
    id: StrBytes,
    generation: i32,
}

impl Member {
    async fn new(kore: &Kore, age: i16) -> Self {
        let (wire, group) = (Wire::to(kore, 0).await, text(format!("ledger-{age}")));
        Self { wire, age, group, id: StrBytes::new(), generation: -1 }
    }

    fn version<R: Request>(&self) -> i16 {
        self.wire.versions::<R>().min_by_key(|version| version.abs_diff(self.age)).unwrap()
    }

    /// OffsetFetch has another form from version 8, which `super::admin` tests.
    async fn call<R: Request>(&mut self, request: R) -> R::Response {
        let newest = if R::KEY == OffsetFetchRequest::KEY { 7 } else { i16::MAX };
        self.wire.call(self.version::<R>().min(newest), &request).await
    }

    async fn find(&mut self) -> i32 {
        let (request, key) = (FindCoordinatorRequest::default(), self.group.0.clone());
        match self.age {
            ..4 => self.call(request.with_key(key)).await.port,
            _ => self.call(request.with_coordinator_keys(vec![key])).await.coordinators[0].port,
        }
    }

    async fn join(&mut self) -> Result<(), Code> {
        let protocol = JoinGroupRequestProtocol::default().with_name(text("range"));
        let request = JoinGroupRequest::default()
            .with_group_id(self.group.clone())
            .with_member_id(self.id.clone())
            .with_session_timeout_ms(120_000)
            .with_protocol_type(text("consumer"))
            .with_protocols(vec![protocol.with_metadata("wishes".into())]);
        let joined = self.call(request).await;
        (self.id, self.generation) = (joined.member_id, joined.generation_id);
        result(joined.error_code).inspect(|()| assert_eq!(joined.members[0].metadata, "wishes"))
    }

    async fn sync(&mut self) -> Bytes {
        let share = SyncGroupRequestAssignment::default().with_member_id(self.id.clone());
        let request = SyncGroupRequest::default()
            .with_group_id(self.group.clone())
            .with_member_id(self.id.clone())
            .with_generation_id(self.generation)
            .with_assignments(vec![share.with_assignment("share".into())]);
        self.call(request).await.assignment
    }

    async fn beat(&mut self) -> Result<(), Code> {
        let request = HeartbeatRequest::default().with_group_id(self.group.clone());
        let request = request.with_member_id(self.id.clone()).with_generation_id(self.generation);
        result(self.call(request).await.error_code)
    }

    async fn leave(&mut self) -> Result<(), Code> {
        let request = LeaveGroupRequest::default().with_group_id(self.group.clone());
        let me = MemberIdentity::default().with_member_id(self.id.clone());
        let request = match self.age {
            ..3 => request.with_member_id(me.member_id),
            _ => request.with_members(vec![me]),
        };
        result(self.call(request).await.error_code)
    }

    /// In partition 0, and in one that does not exist.
    fn commit_request(&self, offset: i64) -> OffsetCommitRequest {
        let position = OffsetCommitRequestPartition::default().with_committed_offset(offset);
        let position = position.with_committed_metadata(Some(text("note")));
        let topic = OffsetCommitRequestTopic::default().with_name(text(STREAM));
        let topic =
            topic.with_partitions(vec![position.clone(), position.with_partition_index(99)]);
        OffsetCommitRequest::default()
            .with_group_id(self.group.clone())
            .with_member_id(self.id.clone())
            .with_generation_id_or_member_epoch(self.generation)
            .with_topics(vec![topic])
    }

    async fn commit(&mut self, offset: i64) -> Result<(), Code> {
        let answers = &self.call(self.commit_request(offset)).await.topics[0].partitions;
        assert_eq!(result(answers[1].error_code), Err(Code::UnknownTopicOrPartition));
        result(answers[0].error_code)
    }

    async fn committed(&mut self) -> i64 {
        let topic = OffsetFetchRequestTopic::default().with_name(text(STREAM));
        let topics = Some(vec![topic.with_partition_indexes(vec![0, 1])]);
        let request = OffsetFetchRequest::default().with_group_id(self.group.clone());
        let answers = &self.call(request.with_topics(topics)).await.topics[0].partitions;
        let (offset, note) = (answers[0].committed_offset, answers[0].metadata.as_deref());
        assert_eq!((note == Some("note"), answers[1].committed_offset), (offset >= 0, -1));
        offset
    }

    async fn uncommit(&mut self) -> Result<(), Code> {
        let topic = OffsetDeleteRequestTopic::default().with_name(text(STREAM));
        let topic = topic.with_partitions(vec![OffsetDeleteRequestPartition::default()]);
        let request = OffsetDeleteRequest::default().with_group_id(self.group.clone());
        result(self.call(request.with_topics(vec![topic])).await.topics[0].partitions[0].error_code)
    }

    /// Its state, and whether it is listed.
    async fn describe(&mut self) -> (String, bool) {
        let request = DescribeGroupsRequest::default().with_groups(vec![self.group.clone()]);
        let state = self.call(request).await.groups[0].group_state.to_string();
        let listed = self.call(ListGroupsRequest::default()).await.groups;
        (state, listed.iter().any(|it| it.group_id == self.group))
    }

    async fn delete(&mut self) -> Result<(), Code> {
        let request = DeleteGroupsRequest::default().with_groups_names(vec![self.group.clone()]);
        result(self.call(request).await.results[0].error_code)
    }
}

async fn live(kore: &Kore, age: i16) {
    let (mut member, mut tool) = (Member::new(kore, age).await, Member::new(kore, age).await);
    assert!(kore.nodes.kafka_address(0).ends_with(&format!(":{}", member.find().await)));
    assert_eq!(member.committed().await, -1);
    if age >= 4 {
        assert_eq!(member.join().await, Err(Code::MemberIdRequired));
    }
    assert_eq!((member.join().await, member.sync().await), (Ok(()), "share".into()));
    assert_eq!((member.beat().await, member.commit(5).await), (Ok(()), Ok(())));
    assert_eq!(tool.describe().await, ("Stable".into(), true));

    // While it has a member, only that member's present generation may move its positions.
    assert_eq!(tool.commit(0).await, Err(Code::UnknownMemberId));
    assert_eq!(tool.delete().await, Err(Code::NonEmptyGroup));
    member.generation -= 1;
    assert_eq!(member.commit(6).await, Err(Code::IllegalGeneration));
    member.generation += 1;
    assert_eq!(
        (member.leave().await, member.commit(7).await),
        (Ok(()), Err(Code::UnknownMemberId))
    );
    assert_eq!((tool.committed().await, tool.describe().await), (5, ("Empty".into(), true)));

    assert_eq!((tool.commit(2).await, tool.committed().await), (Ok(()), 2));
    assert_eq!((tool.uncommit().await, tool.committed().await), (Ok(()), -1));
    assert_eq!((tool.commit(3).await, tool.delete().await), (Ok(()), Ok(())));
    assert_eq!((tool.committed().await, tool.describe().await), (-1, ("Dead".into(), false)));

    // An error, too, must be one that this version can say.
    tool.group = text("");
    assert_eq!(tool.join().await, Err(Code::InvalidGroupId));
    let request = OffsetFetchRequest::default().with_group_id(tool.group.clone());
    tool.call(request).await;
}

#[tokio::test]
async fn a_group_is_joined_used_left_reset_and_deleted_in_every_version() {
    let kore = Kore::start(1).await;
    futures::future::join_all((0..=9).map(|age| live(&kore, age))).await;
}

/// KafkaJS commits these to reset a group, and reads them back to tell which end was meant.
#[tokio::test]
async fn a_negative_offset_is_kept_for_kafka_and_is_no_position_to_a_native_consumer() {
    let kore = Kore::start(1).await;
    let mut member = Member::new(&kore, 7).await;
    let topic = OffsetFetchRequestTopic::default().with_name(text(STREAM));
    let fetch = OffsetFetchRequest::default().with_group_id(member.group.clone());
    let fetch = fetch.with_topics(Some(vec![topic.with_partition_indexes(vec![0])]));
    until("the group has a coordinator", async || member.commit(5).await.is_ok()).await;
    for (offset, native) in [(-1, None), (5, Some(Offset(5))), (-2, None)] {
        assert_eq!(member.commit(offset).await, Ok(()));
        let answer = member.call(fetch.clone()).await;
        assert_eq!(answer.topics[0].partitions[0].committed_offset, offset);
        let positions = kore.client.committed_offsets("ledger-7").await.unwrap();
        assert_eq!(positions.into_values().next(), native);
    }

    kore.client.append(STREAM, kore.event_on(0, "paid")).await.unwrap();
    kore.run(&format!("group consume ledger-7 {STREAM} --limit 1")).text();
    assert_eq!(member.call(fetch).await.topics[0].partitions[0].committed_offset, 1);
}

#[tokio::test]
async fn a_negative_offset_hides_no_lag() {
    let kore = Kore::start_with_http(1).await;
    kore.client.append(STREAM, kore.event_on(0, "paid")).await.unwrap();
    let mut member = Member::new(&kore, 7).await;
    until("the group has a coordinator", async || member.commit(-1).await.is_ok()).await;
    until("it has a lag", async || kore.http(0).metric("kore_group_lag_events").await == 1.0).await;
}

/// With KIP-848, a consumer that assigns itself partitions has a member ID too.
#[tokio::test]
async fn a_member_id_with_a_negative_generation_commits_only_if_none_has_joined() {
    let kore = Kore::start(1).await;
    let mut member = Member::new(&kore, 3).await;
    let mut self_assigned = Member { id: text("own"), ..Member::new(&kore, 3).await };
    until("the group has a coordinator", async || member.commit(4).await.is_ok()).await;
    assert_eq!((self_assigned.commit(5).await, member.committed().await), (Ok(()), 5));
    member.join().await.unwrap();
    assert_eq!(self_assigned.commit(6).await, Err(Code::UnknownMemberId));
    self_assigned.id = member.id.clone();
    member.leave().await.unwrap();
    let late = self_assigned.commit(1).await;
    assert_eq!((late, member.committed().await), (Err(Code::UnknownMemberId), 5));
}

/// aiokafka reads no other error, and takes a missing partition to have no offset.
#[tokio::test]
async fn a_node_that_is_not_the_coordinator_says_so_for_each_partition() {
    let kore = Kore::start(3).await;
    let topic = OffsetFetchRequestTopic::default().with_name(text(STREAM));
    let fetch = OffsetFetchRequest::default().with_group_id(text("ledger"));
    let fetch = fetch.with_topics(Some(vec![topic.with_partition_indexes(vec![0])]));
    let mut refusals = 0;
    for node in 0..3 {
        let answer = Wire::to(&kore, node).await.call(3, &fetch).await;
        let partition = answer.topics.first().map(|it| it.partitions[0].error_code != 0);
        assert_eq!(partition, Some(answer.error_code != 0));
        refusals += i32::from(answer.error_code != 0);
    }
    assert!(refusals > 0);
}

/// An empty list would tell a tool that the groups are gone.
#[tokio::test]
async fn a_coordinator_that_cannot_load_its_groups_says_so_instead_of_listing_none() {
    let mut kore = Kore::start(1).await;
    kore.nodes.kill(0);
    // Loading a partition's groups takes a write, and is given up after two seconds.
    kore.nodes.options_mut().fsync_delay = Some(std::time::Duration::from_millis(2100));
    kore.nodes.restart(0).unwrap();
    kore.nodes.wait_ready().unwrap();
    let (list, mut wire) = (ListGroupsRequest::default(), Wire::to(&kore, 0).await);
    let loading = Err(Code::CoordinatorLoadInProgress);
    until("it says that it is loading", async || {
        result(wire.call(4, &list).await.error_code) == loading
    })
    .await;

    kore.nodes.kill(0);
    kore.nodes.options_mut().fsync_delay = None;
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    until("it has loaded them", async || wire.call(4, &list).await.error_code == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_waits_on_a_closed_connection_does_not_undo_a_later_one() {
    let kore = Kore::start(1).await;
    let (mut first, mut second) = (Member::new(&kore, 7).await, Member::new(&kore, 7).await);
    until("the group has a coordinator", async || first.commit(4).await.is_ok()).await;
    let slow = fetch(&[(0, 0)]).with_min_bytes(1).with_max_wait_ms(60_000);
    first.wire.send(FETCH, &slow).await;
    first.wire.send(7, &first.commit_request(5)).await;
    first.wire.hang_up().await;

    assert_eq!(second.commit(6).await, Ok(()));
    assert_eq!(second.wire.produce(0, batch(&events([1]))).await, Ok(0));
    first.wire.await_close().await;
    assert_eq!(second.committed().await, 6);
}

/// Each request has begun when its client gives up, and waits for a write: the check of the map for an
/// unknown partition, or the deletion of another group.
#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_offsets_that_waits_inside_the_node_does_not_undo_a_later_commit() {
    let mut kore = Kore::start(1).await;
    kore.nodes.kill(0);
    kore.nodes.options_mut().fsync_delay = Some(std::time::Duration::from_millis(300));
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    let commit = async |by: &mut Member, offset| {
        let mut request = by.commit_request(offset);
        request.topics[0].partitions.truncate(1);
        until("it commits", async || {
            by.call(request.clone()).await.topics[0].partitions[0].error_code == 0
        })
        .await;
    };
    let (mut second, mut other) = (Member::new(&kore, 7).await, Member::new(&kore, 6).await);
    commit(&mut second, 4).await;
    commit(&mut other, 4).await;

    let partition = |it| OffsetDeleteRequestPartition::default().with_partition_index(it);
    let topic = OffsetDeleteRequestTopic::default().with_name(text(STREAM));
    let uncommit = OffsetDeleteRequest::default().with_group_id(second.group.clone());
    let uncommit = uncommit.with_topics(vec![topic.with_partitions([0, 99].map(partition).into())]);
    let delete =
        DeleteGroupsRequest::default().with_groups_names(vec![other.group, second.group.clone()]);
    let mut found = Vec::new();
    for late in [frame(7, &second.commit_request(5)), frame(0, &uncommit), frame(2, &delete)] {
        let mut first = Wire::to(&kore, 0).await;
        first.socket.write_all(&late).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        first.hang_up().await;
        commit(&mut second, 6).await;
        first.await_close().await;
        found.push(second.committed().await);
    }
    assert_eq!(found, [6; 3]);
}
