//! A transaction's records and offsets appear together when it commits, and otherwise never.

use bytes::{BufMut, Bytes};
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::add_partitions_to_txn_request::AddPartitionsToTxnTopic;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::txn_offset_commit_request::*;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Encodable, Request, StrBytes};
use kore_local::Cluster;
use kore_model::{Batch, ClockState, Event, Key, Offset, limits};

use super::wire::*;
use crate::backup;
use crate::clocks::{HOUR, WallClock, until_all_are};
use crate::support::command::{backup_dir, command, finish};
use crate::support::{Kore, STREAM, until};

pub const GROUP: &str = "ledger";

/// A transactional producer. It speaks version 2 of the protocol if `is_new`.
pub struct Producer {
    pub wire: Wire,
    name: &'static str,
    is_new: bool,
    pub id: ProducerId,
    pub epoch: i16,
    sequences: [i32; Kore::PARTITIONS as usize],
}

/// A member of [`GROUP`].
#[derive(Clone, Default)]
pub struct Member(pub StrBytes, pub i32);

pub fn init(timeout_ms: i32) -> InitProducerIdRequest {
    let request = InitProducerIdRequest::default().with_transactional_id(Some(text("tx")));
    request.with_transaction_timeout_ms(timeout_ms)
}

pub fn transactional(id: ProducerId, epoch: i16, first: i32, events: &[Event]) -> Bytes {
    altered(stamped(id.0, epoch, first, events), |bytes| bytes[22] = 0x10)
}

pub fn offset_commit(group: &str, offset: i64) -> TxnOffsetCommitRequest {
    let partition = TxnOffsetCommitRequestPartition::default().with_committed_offset(offset);
    let partition = partition.with_committed_metadata(Some(text("note")));
    let topic = TxnOffsetCommitRequestTopic::default().with_name(text(STREAM));
    let request = TxnOffsetCommitRequest::default().with_transactional_id(text("tx"));
    request.with_group_id(text(group)).with_topics(vec![topic.with_partitions(vec![partition])])
}

/// Sends a request until its code is final, as a client would.
pub async fn insist<R: Request>(
    wire: &mut Wire,
    version: i16,
    request: &R,
    code: impl Fn(&R::Response) -> i16,
) -> Result<R::Response, Code> {
    let mut answer = Err(Code::UnknownServerError);
    until("the answer is final", async || {
        let response = wire.call(version, request).await;
        answer = result(code(&response)).map(|()| response);
        !answer.as_ref().is_err_and(|code| code.is_retriable())
    })
    .await;
    answer
}

impl Producer {
    pub async fn new(kore: &Kore, is_new: bool) -> Self {
        Self::with_timeout(kore, is_new, 600_000).await
    }

    async fn with_timeout(kore: &Kore, is_new: bool, timeout_ms: i32) -> Self {
        Self::on(Wire::to(kore, 0).await, is_new, timeout_ms).await
    }

    async fn on(wire: Wire, is_new: bool, timeout_ms: i32) -> Self {
        Self::named(wire, "tx", is_new, timeout_ms).await
    }

    pub async fn named(mut wire: Wire, name: &'static str, is_new: bool, timeout_ms: i32) -> Self {
        let init = init(timeout_ms).with_transactional_id(Some(text(name)));
        let it = insist(&mut wire, 5, &init, |it| it.error_code).await.unwrap();
        Self { wire, name, is_new, id: it.producer_id, epoch: it.producer_epoch, sequences: [0; _] }
    }

    pub async fn add_partition(&mut self, partition: i32) -> Result<(), Code> {
        let topic = AddPartitionsToTxnTopic::default().with_name(text(STREAM));
        let request = AddPartitionsToTxnRequest::default()
            .with_v3_and_below_transactional_id(text(self.name))
            .with_v3_and_below_producer_id(self.id)
            .with_v3_and_below_producer_epoch(self.epoch)
            .with_v3_and_below_topics(vec![topic.with_partitions(vec![partition])]);
        let code = |it: &AddPartitionsToTxnResponse| {
            it.results_by_topic_v3_and_below[0].results_by_partition[0].partition_error_code
        };
        insist(&mut self.wire, 3, &request, code).await.map(drop)
    }

    pub async fn send(&mut self, partition: i32, events: &[Event]) -> Result<i64, Code> {
        if !self.is_new {
            self.add_partition(partition).await?;
        }
        let (version, request) =
            self.produce(partition, self.sequences[partition as usize], events);
        let code = |it: &ProduceResponse| it.responses[0].partition_responses[0].error_code;
        let response = insist(&mut self.wire, version, &request, code).await?;
        self.sequences[partition as usize] += events.len() as i32;
        appended(response)
    }

    /// Sends a record batch once, with any sequence number.
    pub async fn send_at(&mut self, first: i32, events: &[Event]) -> Result<i64, Code> {
        let (version, request) = self.produce(0, first, events);
        appended(self.wire.call(version, &request).await)
    }

    pub fn produce(&self, partition: i32, first: i32, events: &[Event]) -> (i16, ProduceRequest) {
        let request = produce(partition, transactional(self.id, self.epoch, first, events));
        (
            if self.is_new { 12 } else { PRODUCE },
            request.with_transactional_id(Some(text(self.name))),
        )
    }

    pub async fn send_offset(&mut self, member: Option<&Member>, offset: i64) -> Result<(), Code> {
        let Member(member, generation) = member.cloned().unwrap_or(Member(StrBytes::new(), -1));
        let request = offset_commit(GROUP, offset).with_transactional_id(text(self.name));
        let request = request.with_producer_id(self.id);
        let request = request.with_producer_epoch(self.epoch).with_member_id(member);
        let request = request.with_generation_id_or_member_epoch(generation);
        insist(&mut self.wire, 5, &request, |it| it.topics[0].partitions[0].error_code)
            .await
            .map(drop)
    }

    pub fn end_request(&self, commits: bool) -> EndTxnRequest {
        let request = EndTxnRequest::default().with_transactional_id(text(self.name));
        request.with_producer_id(self.id).with_producer_epoch(self.epoch).with_committed(commits)
    }

    async fn send_end(&mut self, request: &EndTxnRequest) -> Result<(), Code> {
        let version = if self.is_new { 5 } else { 3 };
        let ended = insist(&mut self.wire, version, request, |it| it.error_code).await?;
        if self.is_new {
            (self.id, self.epoch, self.sequences) =
                (ended.producer_id, ended.producer_epoch, [0; _]);
        }
        Ok(())
    }

    pub async fn end(&mut self, commits: bool) -> Result<(), Code> {
        self.send_end(&self.end_request(commits)).await
    }
}

impl Member {
    /// Joins as the only member, and assigns itself these partitions.
    pub async fn join(&mut self, wire: &mut Wire, partitions: &[i32]) {
        assert_eq!(self.try_join(wire, partitions).await, Ok(()));
    }

    pub async fn try_join(&mut self, wire: &mut Wire, partitions: &[i32]) -> Result<(), Code> {
        let join = JoinGroupRequest::default().with_group_id(text(GROUP));
        let join = join.with_member_id(self.0.clone()).with_session_timeout_ms(120_000);
        let protocols = vec![JoinGroupRequestProtocol::default().with_name(text("range"))];
        let join = join.with_protocol_type(text("consumer")).with_protocols(protocols);
        let joined = insist(wire, 3, &join, |it| it.error_code).await.unwrap();
        *self = Self(joined.member_id, joined.generation_id);

        let topic = consumer_protocol_assignment::TopicPartition::default();
        let topics = vec![topic.with_topic(text(STREAM)).with_partitions(partitions.into())];
        let mut bytes = Vec::new();
        bytes.put_i16(0);
        let assignment = ConsumerProtocolAssignment::default().with_assigned_partitions(topics);
        assignment.encode(&mut bytes, 0).unwrap();
        let share = SyncGroupRequestAssignment::default().with_member_id(self.0.clone());
        let sync = SyncGroupRequest::default().with_group_id(text(GROUP));
        let sync = sync.with_member_id(self.0.clone()).with_generation_id(self.1);
        let sync = sync.with_assignments(vec![share.with_assignment(bytes.into())]);
        result(wire.call(3, &sync).await.error_code)
    }

    pub async fn leave(&self, wire: &mut Wire) {
        let leave = LeaveGroupRequest::default().with_group_id(text(GROUP));
        assert_eq!(wire.call(2, &leave.with_member_id(self.0.clone())).await.error_code, 0);
    }
}

pub async fn committed(wire: &mut Wire) -> i64 {
    let request = OffsetFetchRequest::default().with_group_id(text(GROUP)).with_topics(None);
    let topics = wire.call(7, &request).await.topics;
    topics.first().map_or(-1, |it| it.partitions[0].committed_offset)
}

/// Whether a consumer that requires stable offsets is given the one of partition 0.
async fn is_stable(wire: &mut Wire) -> bool {
    let request = OffsetFetchRequest::default().with_require_stable(true);
    let topic = offset_fetch_request::OffsetFetchRequestTopics::default().with_name(text(STREAM));
    let group = offset_fetch_request::OffsetFetchRequestGroup::default().with_group_id(text(GROUP));
    let group = group.with_topics(Some(vec![topic.with_partition_indexes(vec![0])]));
    let named = wire.call(9, &request.clone().with_groups(vec![group])).await.groups;
    let all = wire.call(7, &request.with_group_id(text(GROUP)).with_topics(None)).await.topics;
    let code = named[0].topics[0].partitions[0].error_code;
    assert_eq!(all[0].partitions[0].error_code, code);
    result(code).inspect_err(|it| assert_eq!(*it, Code::UnstableOffsetCommit)).is_ok()
}

async fn described(wire: &mut Wire) -> String {
    let request = DescribeTransactionsRequest::default().with_transactional_ids(vec![text("tx")]);
    wire.call(0, &request).await.transaction_states[0].transaction_state.to_string()
}

/// The state in which the transaction is both described and listed.
async fn state(wire: &mut Wire) -> String {
    let described = described(wire).await;
    let request = ListTransactionsRequest::default().with_state_filters(vec![text(&described)]);
    assert_eq!(wire.call(1, &request).await.transaction_states.len(), 1);
    described
}

#[tokio::test]
async fn an_open_transaction_delays_nobody_and_commits_whole_and_once() {
    for is_new in [false, true] {
        let kore = Kore::start(1).await;
        let (mut producer, mut wire) =
            (Producer::new(&kore, is_new).await, Wire::to(&kore, 0).await);
        producer.send(0, &events(["aborted"])).await.unwrap();
        producer.send_offset(None, 5).await.unwrap();
        producer.end(false).await.unwrap();
        assert_eq!((committed(&mut wire).await, &*state(&mut wire).await), (-1, "CompleteAbort"));

        let first = producer.send(0, &events(["a", "b"])).await.unwrap();
        assert!(first < -1, "{first} could be taken for an offset");
        let next = producer.sequences[0];
        assert_eq!(producer.send_at(next - 2, &events(["a", "b"])).await, Ok(first));
        let passed = Err(Code::OutOfOrderSequenceNumber);
        assert_eq!(producer.send_at(next - 2, &events(["x", "y"])).await, passed);
        assert_eq!(producer.send_at(next + 1, &events(["x"])).await, Err(Code::NotEnoughReplicas));
        producer.send(1, &events(["c"])).await.unwrap();
        producer.send(0, &events(["d"])).await.unwrap();
        producer.send_offset(None, 7).await.unwrap();

        assert_eq!(wire.produce(0, batch(&events(["plain"]))).await, Ok(0));
        let fetched = &wire.fetch(&fetch(&[(0, 0)]).with_isolation_level(1)).await[0];
        assert_eq!((records(fetched).len(), fetched.last_stable_offset), (1, 1));
        assert_eq!((committed(&mut wire).await, &*state(&mut wire).await), (-1, "Ongoing"));
        assert!(!is_stable(&mut wire).await);

        let (commit, abort) = (producer.end_request(true), producer.end_request(false));
        let (version, late) = producer.produce(0, producer.sequences[0], &events(["late"]));
        for _ in 0..2 {
            assert_eq!(producer.send_end(&commit).await, Ok(()));
        }
        assert_eq!(producer.send_end(&abort).await, Err(Code::InvalidTxnState));
        assert!(appended(wire.call(version, &late).await).is_err());
        assert_eq!(kore.values(0).await, ["plain", "a", "b", "d"]);
        assert_eq!(kore.values(1).await, ["c"]);
        assert_eq!((committed(&mut wire).await, &*state(&mut wire).await), (7, "CompleteCommit"));
        assert!(is_stable(&mut wire).await);

        // With an epoch for each transaction, a late copy of an EndTxn cannot end the next.
        if is_new {
            producer.send(1, &events(["next"])).await.unwrap();
            assert_eq!(result(wire.call(5, &commit).await.error_code), Err(Code::ProducerFenced));
            assert_eq!(kore.values(1).await, ["c"]);
        }
    }
}

/// librdkafka takes a record batch's acknowledgement for that of every earlier one, and would commit.
#[tokio::test]
async fn no_record_batch_of_an_old_producer_overtakes_one_that_failed() {
    let Some((clock, kore)) = WallClock::found_with(-HOUR, Kore::options(3)).await else { return };
    let mut producer = Producer::new(&kore, false).await;
    clock.set(0);
    until_all_are(&kore, ClockState::Holding).await;
    kore.run("cluster accept-clocks --yes").text();
    kore.run("cluster status --wait 60s").text();

    let (debit, credit) = (events(["debit"]), events(["credit"]));
    producer.send_at(0, &debit).await.unwrap_err();
    producer.add_partition(0).await.unwrap();
    assert!(producer.send_at(1, &credit).await.unwrap_err().is_retriable());
    producer.send(0, &debit).await.unwrap();
    producer.send(0, &credit).await.unwrap();
    producer.end(true).await.unwrap();
    assert_eq!(kore.values(0).await, ["debit", "credit"]);
}

#[tokio::test]
async fn a_request_and_its_records_must_agree_that_they_are_transactional() {
    let kore = Kore::start(1).await;
    let mut producer = Producer::new(&kore, true).await;
    let (id, epoch, events) = (producer.id, producer.epoch, events(["a"]));
    let plain =
        produce(0, stamped(id.0, epoch, 0, &events)).with_transactional_id(Some(text("tx")));
    let unnamed = produce(0, transactional(id, epoch, 0, &events));
    for request in [plain, unnamed] {
        assert_eq!(appended(producer.wire.call(12, &request).await), Err(Code::InvalidRecord));
    }
    for version in producer.wire.versions::<InitProducerIdRequest>() {
        let init = InitProducerIdRequest::default().with_transactional_id(None);
        assert!(producer.wire.call(version, &init).await.producer_id.0 >= 0);
    }
    assert_eq!(kore.end(0).await, Offset(0));
}

#[tokio::test]
async fn a_producer_that_was_replaced_or_timed_out_cannot_commit() {
    let kore = Kore::start(1).await;
    let mut zombie = Producer::new(&kore, true).await;
    zombie.send(0, &events(["zombie"])).await.unwrap();
    let mut slow = Producer::with_timeout(&kore, true, 1).await;
    assert_eq!(zombie.send(0, &events(["zombie"])).await, Err(Code::InvalidProducerEpoch));
    assert_eq!(zombie.send_offset(None, 1).await, Err(Code::InvalidProducerEpoch));
    assert_eq!(zombie.end(true).await, Err(Code::ProducerFenced));
    let again = init(1000).with_producer_id(zombie.id).with_producer_epoch(zombie.epoch);
    assert_eq!(result(zombie.wire.call(5, &again).await.error_code), Err(Code::ProducerFenced));

    _ = slow.send(0, &events(["slow"])).await;
    until("it has timed out", async || described(&mut slow.wire).await == "CompleteAbort").await;
    assert_eq!(slow.send(1, &events(["slow"])).await, Err(Code::InvalidProducerEpoch));
    assert_eq!(slow.end(true).await, Err(Code::ProducerFenced));
    assert_eq!((kore.end(0).await, kore.end(1).await), (Offset(0), Offset(0)));
    assert_eq!(slow.end(false).await, Ok(()));

    let too_long = slow.wire.call(5, &init(3_600_001)).await.error_code;
    assert_eq!(result(too_long), Err(Code::InvalidTransactionTimeout));
}

#[tokio::test]
async fn offsets_commit_only_if_no_member_may_have_read_the_old_ones() {
    let kore = Kore::start(1).await;
    let (mut producer, mut wire) = (Producer::new(&kore, true).await, Wire::to(&kore, 0).await);
    let (mut member, mut other) = (Member::default(), Member::default());
    member.join(&mut wire, &[0]).await;
    producer.send_offset(Some(&member), 1).await.unwrap();
    producer.end(true).await.unwrap();

    // A rebalance leaves the partition with its member, which must wait if it reads the offset again.
    producer.send_offset(Some(&member), 2).await.unwrap();
    let former = member.clone();
    member.join(&mut wire, &[0]).await;
    assert!(!is_stable(&mut wire).await);
    assert_eq!(producer.send_offset(Some(&former), 9).await, Err(Code::IllegalGeneration));
    producer.end(true).await.unwrap();

    // A cooperative consumer commits a partition as it is revoked, and just after.
    producer.send_offset(Some(&member), 3).await.unwrap();
    member.join(&mut wire, &[]).await;
    producer.end(true).await.unwrap();
    producer.send_offset(Some(&member), 4).await.unwrap();
    producer.end(true).await.unwrap();

    // Another member has the partition for a time before the commit, and does not wait.
    producer.send(0, &events(["twice"])).await.unwrap();
    producer.send_offset(Some(&member), 5).await.unwrap();
    member.leave(&mut wire).await;
    other.join(&mut wire, &[0]).await;
    assert!(is_stable(&mut wire).await);
    other.join(&mut wire, &[]).await;
    assert_eq!(producer.end(true).await, Err(Code::ProducerFenced));
    assert_eq!((kore.end(0).await, committed(&mut wire).await), (Offset(0), 4));
}

#[tokio::test]
async fn a_member_that_gives_up_a_partition_and_gets_it_back_is_not_fenced() {
    let kore = Kore::start(1).await;
    let (mut producer, mut wire) = (Producer::new(&kore, true).await, Wire::to(&kore, 0).await);
    let mut member = Member::default();
    member.join(&mut wire, &[0]).await;
    producer.send_offset(Some(&member), 1).await.unwrap();
    member.join(&mut wire, &[]).await;
    member.join(&mut wire, &[0]).await;
    assert!(!is_stable(&mut wire).await);
    assert_eq!((producer.end(true).await, committed(&mut wire).await), (Ok(()), 1));
}

#[tokio::test]
async fn a_new_owner_in_the_new_group_protocol_fences_its_predecessors_transaction() {
    let kore = Kore::start(1).await;
    let (mut producer, mut wire) = (Producer::new(&kore, true).await, Wire::to(&kore, 0).await);
    let join = |member| super::kip848::join(GROUP, member);
    let joined = insist(&mut wire, 1, &join("a"), |it| it.error_code).await.unwrap();
    let member = Member(text("a"), joined.member_epoch);
    producer.send_offset(Some(&member), 1).await.unwrap();
    producer.end(true).await.unwrap();
    let ahead = Member(text("a"), joined.member_epoch + 1);
    assert_eq!(producer.send_offset(Some(&ahead), 9).await, Err(Code::IllegalGeneration));

    producer.send_offset(Some(&member), 2).await.unwrap();
    for request in [join("a").with_member_epoch(-1), join("b")] {
        insist(&mut wire, 1, &request, |it| it.error_code).await.unwrap();
    }
    assert!(is_stable(&mut wire).await);
    assert_eq!(producer.end(true).await, Err(Code::ProducerFenced));
    assert_eq!(committed(&mut wire).await, 1);
}

#[tokio::test]
async fn a_transaction_commits_without_a_deleted_topic_and_gives_its_namesake_nothing() {
    let kore = Kore::start(1).await;
    let mut producer = Producer::new(&kore, true).await;
    producer.send(0, &events(["deleted"])).await.unwrap();
    producer.send_offset(None, 1).await.unwrap();
    kore.client.drop_stream(STREAM).await.unwrap();
    let create = async || kore.client.create_stream(STREAM, None, Default::default()).await.is_ok();
    until("the name is free", create).await;
    producer.send(1, &events(["kept"])).await.unwrap();
    assert_eq!(producer.end(true).await, Ok(()));
    assert_eq!((kore.end(0).await, kore.values(1).await), (Offset(0), vec!["kept".into()]));
}

#[tokio::test]
async fn a_transaction_must_hash_like_the_native_batches_that_came_first() {
    let kore = Kore::start(1).await;
    let (mut producer, event) = (Producer::new(&kore, true).await, [kore.event_on(1, "paid")]);
    kore.client.append(STREAM, event[0].clone()).await.unwrap();
    assert_eq!(producer.send(0, &event).await, Err(Code::InvalidRecord));
    producer.send(1, &event).await.unwrap();
}

#[tokio::test]
async fn no_native_batch_reaches_the_rows_of_transactions_even_without_security() {
    let kore = Kore::start(1).await;
    for table in ["$transactions", "$staged", "$publish", "$tokens", "$group_offsets"] {
        let refusal = kore.client.commit(Batch::new().put(Key::new(table, "k"), "v")).await;
        assert!(refusal.unwrap_err().to_string().contains("there is no table"), "{table}");
    }
}

#[tokio::test]
async fn a_transaction_larger_than_any_batch_survives_the_loss_of_every_node() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let mut producer = Producer::new(&kore, false).await;
    let large = [Event::new("key", vec![b'x'; limits::EVENT_BYTES - 3])];
    let many = events(0..limits::BATCH_PARTS);
    for _ in 0..5 {
        producer.send(0, &large).await.unwrap();
        producer.send(1, &many).await.unwrap();
    }
    (0..3).for_each(|node| kore.nodes.kill(node));
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    kore.nodes.wait_ready().unwrap();

    producer.wire = Wire::to(&kore, 1).await;
    producer.send(1, &many).await.unwrap();
    assert_eq!(kore.end(1).await, Offset(0));
    producer.end(true).await.unwrap();
    let expected = (0..6).flat_map(|_| 0..many.len()).map(|it| it.to_string());
    assert!(kore.values(1).await.into_iter().eq(expected));
    assert_eq!(kore.values(0).await.concat().len(), 5 * (limits::EVENT_BYTES - 3));
}

#[tokio::test]
async fn a_producer_that_outlives_a_restore_commits_nothing() {
    // The backup is taken in the middle of the transaction, or just before it.
    for is_open in [true, false] {
        let (kore, store) = (Kore::start(1).await, backup_dir());
        let (mut producer, location) = (Producer::new(&kore, true).await, store.path().display());
        if is_open {
            producer.send(0, &events(["kept"])).await.unwrap();
        }
        let created = kore.run(&format!("backup create {location} --json")).json();
        producer.send(0, &events(["lost"])).await.unwrap();

        let mut cluster = Cluster::prepare(Kore::options(1)).unwrap();
        let restore = backup::restore(&location.to_string(), backup::name(&created), &cluster);
        finish(&mut command(&restore)).text();
        backup::start(&mut cluster);
        producer.wire = Wire::at(cluster.kafka_address(0)).await;
        producer.send(1, &events(["later"])).await.unwrap();
        assert_eq!(producer.end(true).await, Err(Code::UnknownServerError));

        let mut next = Producer::on(producer.wire, true, 600_000).await;
        next.send(0, &events(["whole"])).await.unwrap();
        next.end(true).await.unwrap();
        let fetched = next.wire.fetch(&fetch(&[(0, 0), (1, 0)])).await;
        assert_eq!(Vec::from_iter(fetched.iter().map(|it| records(it).len())), [1, 0]);
    }
}

#[tokio::test]
async fn a_transaction_that_lost_records_with_a_majority_commits_nothing() {
    // Of five nodes, partition `p` is on `p` and the next two. Only the records' loses its majority.
    let mut kore = Kore::start(5).await;
    kore.settle().await;
    let home = kore.client.map().catalog.partition_of_key(b"tx").0 as usize;
    let [partition, second, survivor] = [2, 3, 4].map(|it| (home + it) % 5);
    let mut producer = Producer::on(Wire::to(&kore, partition).await, true, 600_000).await;
    producer.send(partition as i32, &events(["kept"])).await.unwrap();
    kore.settle().await;
    kore.nodes.kill(survivor);
    producer.send(partition as i32, &events(["lost"])).await.unwrap();
    kore.nodes.kill(partition);
    kore.nodes.kill(second);
    kore.nodes.restart(survivor).unwrap();
    let recover = format!("cluster recover {},{} --yes --timeout 5s", partition + 1, second + 1);
    until("it has recovered", async || kore.run(&recover).stdout.contains("which now serve")).await;

    producer.wire = Wire::to(&kore, home).await;
    assert_eq!(producer.end(true).await, Err(Code::ProducerFenced));
    assert_eq!(kore.end(partition as u32).await, Offset(0));
}

#[tokio::test]
async fn no_number_of_other_producers_hides_a_pending_offset() {
    let kore = Kore::start(1).await;
    let (mut first, mut wire) = (Producer::new(&kore, true).await, Wire::to(&kore, 0).await);
    first.send_offset(None, 1).await.unwrap();
    let (mut aborts, mut refused) = (Vec::new(), None);
    for nth in 0..8 {
        let id = || text::<TransactionalId>(format!("other-{nth}"));
        let init = init(600_000).with_transactional_id(Some(id()));
        let it = insist(&mut wire, 5, &init, |it| it.error_code).await.unwrap();
        let commit = offset_commit(GROUP, 2).with_transactional_id(id());
        let commit = commit.with_producer_id(it.producer_id).with_producer_epoch(it.producer_epoch);
        let abort = EndTxnRequest::default().with_transactional_id(id());
        aborts.push(abort.with_producer_id(it.producer_id).with_producer_epoch(it.producer_epoch));
        let code = wire.call(5, &commit).await.topics[0].partitions[0].error_code;
        refused = result(code).err().map(|code| (code, commit));
        assert_eq!(refused.is_some(), nth == 7, "only the ninth open transaction must wait");
    }
    let (code, ninth) = refused.unwrap();
    assert!(code.is_retriable());
    insist(&mut wire, 5, &aborts.remove(3), |it| it.error_code).await.unwrap();
    insist(&mut wire, 5, &ninth, |it| it.topics[0].partitions[0].error_code).await.unwrap();
    for abort in aborts {
        insist(&mut wire, 5, &abort, |it| it.error_code).await.unwrap();
    }
    assert!(!is_stable(&mut wire).await);
    first.end(true).await.unwrap();
    assert!(is_stable(&mut wire).await);
}

#[tokio::test]
async fn a_reset_fences_a_pending_offset() {
    let kore = Kore::start(1).await;
    let (mut producer, mut wire) = (Producer::new(&kore, true).await, Wire::to(&kore, 0).await);
    producer.send(0, &events(["before"])).await.unwrap();
    producer.send_offset(None, 9).await.unwrap();

    let partition = offset_commit_request::OffsetCommitRequestPartition::default();
    let topic = offset_commit_request::OffsetCommitRequestTopic::default().with_name(text(STREAM));
    let topics = vec![topic.with_partitions(vec![partition.with_committed_offset(2)])];
    let reset = OffsetCommitRequest::default().with_group_id(text(GROUP)).with_topics(topics);
    insist(&mut wire, 8, &reset, |it| it.topics[0].partitions[0].error_code).await.unwrap();
    assert!(is_stable(&mut wire).await);
    assert_eq!(producer.end(true).await, Err(Code::ProducerFenced));
    assert_eq!((kore.end(0).await, committed(&mut wire).await), (Offset(0), 2));
}

#[tokio::test]
async fn a_full_stream_refuses_a_transactions_new_records_but_not_its_commit() {
    let kore = Kore::start(1).await;
    let mut producer = Producer::new(&kore, true).await;
    producer.send(0, &events(["staged"])).await.unwrap();
    kore.run("stream alter payments --quota 0").text();
    let append = "stream append payments x --partition 1 --timeout 1s";
    until("the quota holds", async || kore.run(append).stderr.contains("disk quota")).await;
    assert_eq!(producer.send_at(1, &events(["refused"])).await, Err(Code::KafkaStorageError));
    producer.end(true).await.unwrap();
    assert_eq!(kore.values(0).await, ["staged"]);
}

#[tokio::test]
async fn a_transaction_is_refused_long_before_it_fills_a_nodes_memory() {
    let mut options = Kore::options(1);
    options.flags.push("--memory-limit=400MB".into());
    let kore = Kore::start_with(options).await;
    let mut producer = Producer::new(&kore, true).await;
    let large = [Event { value: Some(vec![7; 999_000].into()), ..Event::default() }];
    for nth in 0..25 {
        producer.send(nth % 5, &large).await.unwrap();
    }
    assert_eq!(producer.send(0, &large).await, Err(Code::RecordListTooLarge));
    producer.end(false).await.unwrap();
    producer.send(0, &large).await.unwrap();
    producer.end(true).await.unwrap();
    assert_eq!(kore.end(0).await, Offset(1));
}

#[tokio::test]
async fn a_client_cannot_send_a_transactions_step_even_without_security() {
    use kore_model::transaction::*;
    use kore_model::{Invalid, NotAttempted, Response};

    let kore = Kore::start(1).await;
    let step = TransactionRequest::Get(TransactionKey::of_id(TransactionTable::Ids, "tx"));
    let response = kore.client.forward(step.into(), crate::support::TEST_TIMEOUT).await;
    let Response::NotAttempted(NotAttempted::Invalid(why)) = response else {
        panic!("{response:?}")
    };
    assert!(matches!(why, Invalid::PermissionDenied { .. }), "{why}");
}
