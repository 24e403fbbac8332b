//! A transaction commits exactly what was acknowledged in it, and no group skips or repeats an event.

use bytes::BufMut;
use futures::future::join_all;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::*;
use kore_client::{Fetch, Start};
use kore_model::{Event, Offset, StreamPartition, limits};
use kore_wire::{Push, ReadPosition, TailRequest, TailRole, pb};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::transactions::{GROUP, Member, Producer, committed, init, insist, offset_commit};
use super::wire::*;
use crate::support::{Kore, STREAM, noise, soon, until};

#[tokio::test]
async fn requests_that_were_left_on_another_connection_change_no_later_transaction() {
    let kore = Kore::start(1).await;
    let mut producer = Producer::new(&kore, false).await;
    producer.send(0, &events(["aborted"])).await.unwrap();
    let mut old = std::mem::replace(&mut producer.wire, Wire::to(&kore, 0).await);
    producer.end(false).await.unwrap();
    producer.send(1, &events(["debit"])).await.unwrap();
    producer.add_partition(0).await.unwrap();

    let (version, records) = producer.produce(0, 1, &events(["aborted too"]));
    assert_eq!(appended(old.call(version, &records).await), Err(Code::NotEnoughReplicas));
    let ended = old.call(3, &producer.end_request(false)).await;
    assert_eq!(result(ended.error_code), Err(Code::ConcurrentTransactions));
    let deferred = Err(Code::CoordinatorLoadInProgress);
    assert_eq!(result(old.call(5, &init(60_000)).await.error_code), deferred);
    producer.send(0, &events(["credit"])).await.unwrap();
    producer.end(true).await.unwrap();
    assert_eq!([kore.values(1).await, kore.values(0).await], [["debit"], ["credit"]]);

    // Sarama repeats InitProducerId on a new connection.
    assert_eq!(Wire::to(&kore, 0).await.call(5, &init(60_000)).await.error_code, 0);
}

#[tokio::test]
async fn old_sarama_repeats_no_produce_and_only_kafkajs_repeats_no_end_txn() {
    let flags = vec!["--kafka-js-clients=billing,till".into()];
    let kore = Kore::start_with(kore_local::Options { flags, ..Kore::options(1) }).await;
    let deferred = Err(Code::ConcurrentTransactions);
    for (client, late_end) in [("sarama", deferred), ("kafkajs", deferred), ("till", Ok(()))] {
        let mut producer = Producer::new(&kore, false).await;
        let mut other = Wire::to(&kore, 0).await;
        other.client = Some(client);
        producer.add_partition(0).await.unwrap();
        producer.end(false).await.unwrap();
        producer.add_partition(0).await.unwrap();
        let (_, mut request) = producer.produce(0, 0, &events(["debit"]));
        let records = request.topic_data[0].partition_data[0].records.as_mut().unwrap();
        // Both give a leader epoch of 0, and a latest time.
        *records = altered(records.clone(), |bytes| {
            bytes[12..16].fill(0);
            bytes[35..43].copy_from_slice(&1_i64.to_be_bytes());
        });
        appended(other.call(7, &request).await).unwrap();
        assert_eq!(result(other.call(1, &producer.end_request(false)).await.error_code), late_end);
    }
}

#[tokio::test]
async fn a_record_batch_that_follows_a_damaged_one_is_not_taken_for_the_producers_first() {
    let kore = Kore::start(1).await;
    let mut producer = Producer::new(&kore, false).await;
    producer.add_partition(0).await.unwrap();
    for _ in 0..2 {
        let (version, mut request) = producer.produce(0, 0, &events(["debit"]));
        let records = request.topic_data[0].partition_data[0].records.as_mut().unwrap();
        *records = [&records[..records.len() - 1], b"!"].concat().into();
        assert_eq!(
            appended(producer.wire.call(version, &request).await),
            Err(Code::CorruptMessage)
        );
        assert_eq!(producer.send_at(1, &events(["credit"])).await, Err(Code::NotEnoughReplicas));
    }
}

/// Stages a transaction with an offset that takes many steps to publish. Returns a partition that is
/// in another Raft group than its ID, and how many records it has there.
async fn stage_many_steps(kore: &Kore, producer: &mut Producer) -> (i32, i64) {
    const STEPS: usize = 60;
    let catalog = &kore.client.map().catalog;
    let group_of = |it| catalog.layout().group_of(it);
    let homes = [catalog.partition_of_key(b"tx"), catalog.partition_of_group(GROUP)].map(group_of);
    let is_away = |&it: &u32| {
        let holder = catalog.cluster_partition(&catalog.streams[STREAM], StreamPartition(it));
        !homes.contains(&group_of(holder.unwrap()))
    };
    let partition = (0..Kore::PARTITIONS).find(is_away).unwrap() as i32;
    let many = events(0..limits::BATCH_PARTS);
    for _ in 0..STEPS {
        producer.send(partition, &many).await.unwrap();
    }
    producer.send_offset(None, 1).await.unwrap();
    (partition, (STEPS * many.len()) as i64)
}

/// Appends records until one comes after some of a transaction's, and returns how many.
async fn await_first_step(wire: &mut Wire, partition: i32) -> i64 {
    let mut sent = 0;
    while wire.produce(partition, batch(&events(["probe"]))).await.unwrap() == sent {
        sent += 1;
    }
    sent + 1
}

#[tokio::test]
async fn no_record_overtakes_a_transaction_whose_retried_commit_or_offset_has_been_seen() {
    for retries in [true, false] {
        let kore = Kore::start(1).await;
        let (mut producer, mut wire) = (Producer::new(&kore, true).await, Wire::to(&kore, 0).await);
        let (partition, count) = stage_many_steps(&kore, &mut producer).await;
        let commit = producer.end_request(true);
        producer.wire.send(5, &commit).await;
        let probes = await_first_step(&mut wire, partition).await;
        if retries {
            insist(&mut wire, 5, &commit, |it| it.error_code).await.unwrap();
        } else {
            until("the offset shows", async || committed(&mut wire).await == 1).await;
        }
        assert_eq!(wire.produce(partition, batch(&events(["later"]))).await, Ok(count + probes));
    }
}

#[tokio::test]
async fn no_reader_reaches_the_high_watermark_within_a_transaction() {
    let kore = Kore::start(1).await;
    let (mut producer, mut wire) = (Producer::new(&kore, true).await, Wire::to(&kore, 0).await);
    let (partition, count) = stage_many_steps(&kore, &mut producer).await;
    producer.wire.send(5, &producer.end_request(true)).await;
    let mut next = 0;
    while next < count {
        let fetched = &wire.fetch(&fetch(&[(partition, next)])).await[0];
        if fetched.error_code == Code::NotLeaderOrFollower.code() {
            continue;
        }
        next += records(fetched).len() as i64;
        let end = fetched.high_watermark;
        assert!(next <= end && [0, count].contains(&end), "{next} of {end}");
    }
}

#[tokio::test]
async fn no_native_reader_starts_or_ends_within_a_transaction() {
    let kore = Kore::start(1).await;
    let (mut producer, mut wire) = (Producer::new(&kore, true).await, Wire::to(&kore, 0).await);
    let (number, count) = stage_many_steps(&kore, &mut producer).await;
    let partition = StreamPartition(number as u32);
    let (stream, from) = (STREAM.into(), vec![ReadPosition { partition, start: Start::OLDEST }]);
    let tail = TailRequest { stream, stream_id: None, from, decoded: false, role: TailRole::Any };
    let pushes = kore.plain(0).await.tail(pb::TailRequest::from(tail)).await;
    let (mut pushes, mut ends) = (pushes.unwrap().into_inner(), Vec::new());
    let tail = async {
        while ends.last() < Some(&count) {
            let push = Push::try_from(soon(pushes.message()).await.unwrap().unwrap()).unwrap();
            ends.extend(push.pages.iter().map(|it| it.end.0 as i64));
        }
    };
    let commit = async {
        producer.wire.send(5, &producer.end_request(true)).await;
        let probes = await_first_step(&mut wire, number).await;
        (probes, kore.client.fetch(Fetch::new(STREAM, partition, Start::End)).await.unwrap())
    };
    let ((), (probes, page)) = tokio::join!(tail, commit);
    ends.extend([page.first.0 as i64, page.end.0 as i64]);
    assert!(ends.iter().all(|&it| it <= probes || it >= count), "{ends:?}");
}

#[tokio::test]
async fn a_deleted_offset_fences_its_transaction_though_another_makes_it_again() {
    for deletes_group in [true, false] {
        let kore = Kore::start(1).await;
        let (mut producer, mut wire) = (Producer::new(&kore, true).await, Wire::to(&kore, 0).await);
        producer.send_offset(None, 100).await.unwrap();
        if deletes_group {
            let delete = DeleteGroupsRequest::default().with_groups_names(vec![text(GROUP)]);
            insist(&mut wire, 2, &delete, |it| it.results[0].error_code).await.unwrap();
        } else {
            let topic = offset_delete_request::OffsetDeleteRequestTopic::default();
            let topic = topic.with_name(text(STREAM)).with_partitions(vec![Default::default()]);
            let delete = OffsetDeleteRequest::default().with_group_id(text(GROUP));
            insist(&mut wire, 0, &delete.with_topics(vec![topic]), |it| it.error_code)
                .await
                .unwrap();
        }
        let other = init(60_000).with_transactional_id(Some(text("other")));
        let other = insist(&mut wire, 5, &other, |it| it.error_code).await.unwrap();
        let commit = offset_commit(GROUP, 5).with_transactional_id(text("other"));
        let commit =
            commit.with_producer_id(other.producer_id).with_producer_epoch(other.producer_epoch);
        insist(&mut wire, 5, &commit, |it| it.topics[0].partitions[0].error_code).await.unwrap();
        assert_eq!(producer.end(true).await, Err(Code::ProducerFenced));
    }
}

fn offset_fetch(partition: i32) -> OffsetFetchRequest {
    let topic = offset_fetch_request::OffsetFetchRequestTopic::default().with_name(text(STREAM));
    let topics = vec![topic.with_partition_indexes(vec![partition])];
    OffsetFetchRequest::default().with_group_id(text(GROUP)).with_topics(Some(topics))
}

#[tokio::test]
async fn a_group_with_no_members_starts_an_added_partition_at_its_first_event() {
    let kore = Kore::start(1).await;
    kore.client.drop_stream(STREAM).await.unwrap();
    let create =
        async || kore.client.create_stream(STREAM, Some(1), Default::default()).await.is_ok();
    until("the name is free", create).await;
    let mut producer = Producer::new(&kore, true).await;
    producer.send_offset(None, 7).await.unwrap();
    producer.end(true).await.unwrap();
    kore.run("stream alter payments --partitions 2").text();
    for (partition, offset) in [(0, 7), (1, 0), (2, -1)] {
        let request = offset_fetch(partition);
        let fetched = insist(&mut producer.wire, 7, &request, |it| it.error_code).await.unwrap();
        assert_eq!(fetched.topics[0].partitions[0].committed_offset, offset);
    }
}

#[tokio::test]
async fn a_coordinator_takes_no_partition_for_missing_without_the_control_group() {
    let mut options = Kore::options(3);
    options.flags.push("--replicas=1".into());
    let mut kore = Kore::start_with(options).await;
    kore.settle().await;
    let map = kore.client.describe().await.unwrap();
    let replica =
        map.placement(map.group_of(map.catalog.partition_of_group(GROUP))).unwrap().replicas[0];
    let node = kore.nodes.node_at(&map.members[&replica].address).unwrap();
    let (mut wire, mut member) = (Wire::to(&kore, node).await, Member::default());
    until("the node has the stream", async || member.try_join(&mut wire, &[0]).await.is_ok()).await;
    (0..3).filter(|&it| it != node).for_each(|it| kore.nodes.kill(it));

    // The partition may have been added just before.
    let (added, unsure) = (Kore::PARTITIONS as i32, Err(Code::CoordinatorNotAvailable));
    assert_eq!(member.try_join(&mut wire, &[0, added]).await, unsure);
    assert_eq!(result(wire.call(7, &offset_fetch(added)).await.error_code), unsure);
    assert_eq!(member.try_join(&mut wire, &[0]).await, Ok(()));
}

#[tokio::test]
async fn a_node_without_the_control_group_neither_holds_a_change_of_a_topic_nor_describes_it() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    [1, 2].into_iter().for_each(|node| kore.nodes.kill(node));
    let resource = describe_configs_request::DescribeConfigsResource::default();
    let resources = vec![resource.with_resource_type(2).with_resource_name(text(STREAM))];
    let described =
        wire.call(4, &DescribeConfigsRequest::default().with_resources(resources)).await;
    assert_eq!(result(described.results[0].error_code), Err(Code::RequestTimedOut));

    let delete = DeleteTopicsRequest::default().with_topic_names(vec![text(STREAM)]);
    wire.send(5, &delete.with_timeout_ms(i32::MAX)).await;
    let answer = tokio::time::timeout(limits::TIMEOUT / 2, wire.receive::<DeleteTopicsRequest>(5));
    let deleted = answer.await.expect("it is refused, and not held for its whole timeout");
    assert_eq!(result(deleted.responses[0].error_code), Err(Code::RequestTimedOut));
}

/// Joins the group as this process's first thread of Kafka Streams.
async fn join_as_thread(wire: &mut Wire, process: u128) -> Member {
    let mut subscription = vec![0; 6];
    [24, 11, 11].into_iter().for_each(|it| subscription.put_i32(it));
    subscription.put_u128(process);
    let protocol = JoinGroupRequestProtocol::default().with_name(text("stream"));
    let join = JoinGroupRequest::default().with_group_id(text(GROUP));
    let join = join.with_session_timeout_ms(120_000).with_protocol_type(text("consumer"));
    let join = join.with_protocols(vec![protocol.with_metadata(subscription.into())]);
    wire.client = Some("payouts-StreamThread-1-consumer");
    let joined = insist(wire, 3, &join, |it| it.error_code).await.unwrap();
    Member(joined.member_id, joined.generation_id)
}

#[tokio::test]
async fn a_thread_of_kafka_streams_commits_only_as_a_member_even_with_no_offsets() {
    let kore = Kore::start(1).await;
    let (mut producer, mut consumer) = (Wire::to(&kore, 0).await, Wire::to(&kore, 0).await);
    let id = || text::<TransactionalId>(format!("{GROUP}-00000000-0000-0000-0000-00000000002a-1"));
    producer.client = Some("payouts-StreamThread-1-producer");
    let mut transact = async || {
        let init = init(60_000).with_transactional_id(Some(id()));
        let it = insist(&mut producer, 5, &init, |it| it.error_code).await.unwrap();
        let records = super::transactions::transactional(
            it.producer_id,
            it.producer_epoch,
            0,
            &events(["paid"]),
        );
        let records = produce(0, records).with_transactional_id(Some(id()));
        insist(&mut producer, 12, &records, |it| it.responses[0].partition_responses[0].error_code)
            .await
            .unwrap();
        let end = EndTxnRequest::default().with_transactional_id(id()).with_committed(true);
        let end = end.with_producer_id(it.producer_id).with_producer_epoch(it.producer_epoch);
        insist(&mut producer, 5, &end, |it| it.error_code).await.map(drop)
    };
    assert_eq!(transact().await, Ok(()), "no group lists its threads yet");
    let member = join_as_thread(&mut consumer, 0x2a).await;
    assert_eq!(transact().await, Ok(()));
    member.leave(&mut consumer).await;
    join_as_thread(&mut consumer, 0x2b).await;
    assert_eq!((transact().await, kore.end(0).await), (Err(Code::ProducerFenced), Offset(2)));
}

#[tokio::test]
async fn a_transaction_stages_nothing_for_a_change_stream() {
    let kore = Kore::start(1).await;
    kore.run("table create audited --changes audit").text();
    let mut producer = Producer::new(&kore, true).await;
    let (version, mut request) = producer.produce(0, 0, &events(["forged"]));
    request.topic_data[0].name = text("audit");
    let refusal = appended(producer.wire.call(version, &request).await);
    assert_eq!(refusal, Err(Code::InvalidTopicException));
    assert_eq!(producer.end(true).await, Err(Code::ProducerFenced));
    producer.end(false).await.unwrap();
    producer.send(0, &events(["paid"])).await.unwrap();
    assert_eq!(producer.end(true).await, Ok(()));
    let audit = kore.client.end_offset("audit", StreamPartition(0)).await;
    assert_eq!(audit.unwrap(), Offset(0));
}

#[tokio::test]
async fn producers_that_send_faster_than_a_small_node_commits_get_every_answer() {
    let mut options = Kore::options(1);
    options.flags.push("--memory-limit=1GiB".into());
    let kore = Kore::start_with(options).await;
    let large = [Event { value: Some(noise(1000).repeat(990).into()), ..Event::default() }];
    let request = &frame(PRODUCE, &produce(0, batch(&large)));
    for (producers, each) in [(1, 80), (8, 10)] {
        join_all((0..producers).map(async |_| {
            let mut wire = Wire::to(&kore, 0).await;
            let (mut answers, mut requests) = wire.socket.split();
            let send = async {
                for _ in 0..each {
                    requests.write_all(request).await.expect("the connection stays open");
                }
            };
            let receive = async {
                for _ in 0..each {
                    let size = soon(answers.read_u32()).await.expect("every request is answered");
                    answers.read_exact(&mut vec![0; size as usize]).await.unwrap();
                }
            };
            tokio::join!(send, receive);
        }))
        .await;
    }
}
