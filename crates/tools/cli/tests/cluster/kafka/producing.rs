//! What producers send is committed whole, once and in order.

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::{
    ApiVersionsRequest, DescribeProducersRequest, InitProducerIdRequest, ProduceRequest,
    describe_producers_request,
};
use kore_local::Options;
use kore_model::{
    Batch, Event, Header, Key, Offset, PRODUCER_ROW_HEAD_BYTES, PRODUCERS, Retention,
    StreamPartition, Timestamp, limits,
};
use tokio::io::AsyncWriteExt;

use super::wire::*;
use crate::support::{Kore, STREAM, until};

/// Its ID says that it began in 2001.
const PRODUCER: i64 = 1_000_000_000 << 32;

/// Ten events that bear their own sequence numbers.
fn ten(first: i32) -> Bytes {
    stamped(PRODUCER, 0, first, &events(first..first + 10))
}

/// Like [`ten`], as KafkaJS would make it at another time.
fn ten_at(first: i32, time: u64) -> Bytes {
    let dated = |event| Event { created: Some(Timestamp(time)), ..event };
    stamped(PRODUCER, 0, first, &Vec::from_iter(events(first..first + 10).into_iter().map(dated)))
}

/// Ten events under the same sequence numbers as [`ten`]'s, which are not a retry of those.
fn ten_others(first: i32) -> Bytes {
    stamped(PRODUCER, 0, first, &events(["other"; 10]))
}

fn numbers(count: i32) -> Vec<String> {
    (0..count).map(|n| n.to_string()).collect()
}

/// Sends it to partition 0 until the answer is final, as a client would.
async fn insist(wire: &mut Wire, records: Bytes) -> Result<i64, Code> {
    let mut answer = Ok(-1);
    until("the answer is final", async || {
        answer = wire.produce(0, records.clone()).await;
        !answer.is_err_and(|code| code.is_retriable())
    })
    .await;
    answer
}

#[tokio::test]
async fn an_event_comes_through_unchanged_in_every_version_and_at_every_replica() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let header = |value| Header { name: "twice".into(), value };
    let headers = vec![header(None), header(Some("".into()))];
    let created = |time| Event { created: Some(Timestamp(time)), ..Event::default() };
    let sent = [
        created(5),
        Event { key: Some("".into()), headers, ..created(LONG_AGO) },
        // Its key would choose another partition.
        Event { created: Some(Timestamp(1 << 45)), ..kore.event_on(1, "paid") },
    ];
    let mut count = 0;
    for node in 0..3 {
        let mut wire = Wire::to(&kore, node).await;
        for version in wire.versions::<ProduceRequest>() {
            let records = if version % 2 == 0 { batch(&sent) } else { zstd(batch(&sent)) };
            let request = produce(0, records).with_acks([-1, 1][node % 2]);
            assert_eq!(appended(wire.call(version, &request).await), Ok(count));
            count += sent.len() as i64;
        }
    }
    let stored = kore.replay(0).await.into_iter().map(|record| record.event);
    assert!(stored.eq(sent.iter().cloned().cycle().take(count as usize)));

    let fetched = records(&Wire::to(&kore, 0).await.fetch(&fetch(&[(0, 0)])).await[0]);
    for (record, event) in fetched.iter().zip(&sent) {
        assert_eq!((&record.key, &record.value), (&event.key, &event.value));
        assert_eq!(Some(Timestamp(record.timestamp as u64)), event.created);
    }
}

#[tokio::test]
async fn requests_that_do_not_wait_for_each_other_keep_their_order() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    for n in 0..300 {
        wire.send(PRODUCE, &produce(0, ten(10 * n))).await;
        wire.send(PRODUCE, &produce(1, batch(&events([n]))).with_acks(0)).await;
    }
    for n in 0..300 {
        assert_eq!(appended(wire.receive::<ProduceRequest>(PRODUCE).await), Ok(10 * n));
    }
    drop(wire);
    until("the unanswered are committed too", async || kore.end(1).await == Offset(300)).await;
    assert_eq!(kore.values(0).await, numbers(3000));
    assert_eq!(kore.values(1).await, numbers(300));
}

#[tokio::test]
async fn a_retry_gets_its_first_offset_after_a_failover_and_after_a_restart() {
    let id_window = Some(Duration::from_secs(3600));
    let mut kore = Kore::start_with(Options { id_window, ..Kore::options(3) }).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(wire.produce(0, ten(0)).await, Ok(0));
    assert_eq!(wire.produce(0, ten(20)).await, Err(Code::NotEnoughReplicas));
    // Nobody knows what becomes of these.
    wire.send(PRODUCE, &produce(0, ten(10))).await;
    wire.send(PRODUCE, &produce(0, ten(20))).await;
    kore.nodes.kill(0);

    let mut wire = Wire::to(&kore, 1).await;
    for first in [0, 10, 20, 30] {
        assert_eq!(insist(&mut wire, ten(first)).await, Ok(first.into()));
    }
    kore.nodes.kill_all();
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    kore.nodes.wait_ready().unwrap();

    let mut wire = Wire::to(&kore, 2).await;
    for first in [30, 0, 40] {
        assert_eq!(insist(&mut wire, ten(first)).await, Ok(first.into()));
    }
    assert_eq!(kore.values(0).await, numbers(50));
}

/// Sends all the record batches before it reads any answer.
async fn pipeline(wire: &mut Wire, all: impl IntoIterator<Item = Bytes>) -> Vec<Result<i64, Code>> {
    let frames: Vec<_> = all.into_iter().map(|it| frame(PRODUCE, &produce(0, it))).collect();
    wire.socket.write_all(&frames.concat()).await.unwrap();
    let mut answers = Vec::new();
    for _ in frames {
        answers.push(appended(wire.receive::<ProduceRequest>(PRODUCE).await));
    }
    answers
}

#[tokio::test]
async fn pipelined_record_batches_share_entries_and_their_retries_get_their_first_offsets() {
    let (fsync_delay, id_window) =
        (Some(Duration::from_millis(50)), Some(Duration::from_secs(3600)));
    let kore = Kore::start_with(Options { fsync_delay, id_window, ..Kore::options(1) }).await;
    let (mut wire, before) = (Wire::to(&kore, 0).await, kore.replica(0, 0).await.last_index);
    let offsets = Vec::from_iter((0..50).map(|n| Ok(10 * n)));
    assert_eq!(pipeline(&mut wire, (0..50).map(|n| ten(10 * n))).await, offsets);
    assert!(kore.replica(0, 0).await.last_index.0 < before.0 + 50, "each waited for the last");

    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(pipeline(&mut wire, (0..5).map(|n| ten(10 * n))).await, offsets[..5]);
    assert_eq!(wire.produce(0, ten_others(10)).await, Err(Code::OutOfOrderSequenceNumber));
    assert_eq!(kore.values(0).await, numbers(500));
}

#[tokio::test]
async fn a_pipelined_record_batch_is_not_appended_without_the_one_before_it() {
    let fsync_delay = Some(Duration::from_millis(50));
    let kore = Kore::start_with(Options { fsync_delay, ..Kore::options(1) }).await;
    let mut wire = Wire::to(&kore, 0).await;
    // The node refuses this record only once its batch has been submitted.
    let too_large = stamped(
        PRODUCER,
        0,
        10,
        &events(
            (0..10).map(|n| "x".repeat(if n == 0 { kore_model::limits::EVENT_BYTES } else { 1 })),
        ),
    );
    let answers = pipeline(&mut wire, [ten(0), too_large, ten(20), ten(30)]).await;
    let again = Err(Code::NotEnoughReplicas);
    assert_eq!(answers, [Ok(0), Err(Code::MessageTooLarge), again, again]);
    assert_eq!(pipeline(&mut wire, [10, 20, 30].map(ten)).await, [10, 20, 30].map(Ok));
    assert_eq!(pipeline(&mut wire, [10, 20, 30].map(ten)).await, [10, 20, 30].map(Ok));
    assert_eq!(kore.values(0).await, numbers(40));
}

#[tokio::test]
async fn a_late_retry_is_a_duplicate_and_an_old_epoch_is_fenced() {
    let id_window = Some(Duration::from_secs(2));
    let kore = Kore::start_with(Options { id_window, ..Kore::options(1) }).await;
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(wire.produce(0, ten(10)).await, Err(Code::NotEnoughReplicas));
    assert_eq!([wire.produce(0, ten(0)).await, wire.produce(0, ten(10)).await], [Ok(0), Ok(10)]);
    // The request IDs are forgotten meanwhile, and each record batch is then known by its contents.
    let until = tokio::time::Instant::now() + Duration::from_secs(8);
    while tokio::time::Instant::now() < until {
        assert_eq!(insist(&mut wire, ten(0)).await, Ok(0));
        assert_eq!(insist(&mut wire, ten_at(10, 7)).await, Ok(10));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(wire.produce(0, ten_others(10)).await, Err(Code::OutOfOrderSequenceNumber));
    let reborn = stamped(PRODUCER, 1, 0, &events([20]));
    assert_eq!(wire.produce(0, reborn.clone()).await, Ok(20));
    assert_eq!(wire.produce(0, reborn).await, Ok(20));
    assert_eq!(wire.produce(0, ten(20)).await, Err(Code::InvalidProducerEpoch));
    assert_eq!(kore.values(0).await, numbers(21));
}

/// The key of one of [`PRODUCER`]'s rows for partition 0.
fn producer_row(kore: &Kore, suffix: &str) -> Key {
    let catalog = &kore.client.map().catalog;
    let stream = catalog.stream(&STREAM.into()).unwrap();
    let partition = catalog.cluster_partition(stream, StreamPartition(0)).unwrap();
    let mut routing_keys = (0..).map(|n: u64| n.to_string());
    let routing_key = routing_keys.find(|it| catalog.partition_of_key(it.as_bytes()) == partition);
    let name = format!("{}/{PRODUCER:x}{suffix}", stream.id);
    Key::new(PRODUCERS, name).routed_by(routing_key.unwrap())
}

/// Stores two record batches, leaves their producer's rows as cluster version 2 did, and waits until
/// their request IDs have expired.
async fn with_an_old_row() -> (Kore, Wire) {
    let id_window = Some(Duration::from_secs(2));
    let kore = Kore::start_with(Options { id_window, ..Kore::options(1) }).await;
    let mut wire = Wire::to(&kore, 0).await;
    for first in [0, 10] {
        assert_eq!(insist(&mut wire, ten(first)).await, Ok(first.into()));
    }
    let row = producer_row(&kore, "");
    let head = kore.value(&row).await.unwrap().slice(..PRODUCER_ROW_HEAD_BYTES);
    let old_form = Batch::new().put(row, head).delete(producer_row(&kore, "/offsets"));
    kore.client.commit(old_form).await.unwrap();
    until("the request IDs have expired", async || {
        wire.produce(0, ten(0)).await != Ok(0) && insist(&mut wire, ten(10)).await != Ok(10)
    })
    .await;
    (kore, wire)
}

/// A success could lose the records, and a client that is refused sends them again under new numbers.
#[tokio::test]
async fn a_record_batch_that_an_old_row_does_not_list_has_an_unknown_outcome() {
    let (kore, mut wire) = with_an_old_row().await;
    let same = |producer| stamped(producer, 0, 0, &events(["same"]));
    assert_eq!(insist(&mut wire, same(PRODUCER + 1)).await, Ok(20));
    for unlisted in [ten(0), same(PRODUCER)] {
        assert_eq!(wire.produce(0, unlisted).await, Err(Code::RequestTimedOut));
    }
    assert_eq!(insist(&mut wire, ten_others(10)).await, Err(Code::OutOfOrderSequenceNumber));
    assert_eq!(insist(&mut wire, ten(20)).await, Ok(21));
    assert_eq!(kore.end(0).await, Offset(31));
}

#[tokio::test]
#[should_panic(expected = "known issue 2314")]
async fn a_retry_from_before_cluster_version_3_gets_its_offset() {
    let (_kore, mut wire) = with_an_old_row().await;
    assert_eq!(insist(&mut wire, ten(10)).await, Ok(10), "known issue 2314");
}

#[tokio::test]
async fn a_retry_by_a_producer_whose_row_has_expired_is_not_appended_again() {
    let (kore, mut wire) = with_an_old_row().await;
    kore.client.commit(Batch::new().delete(producer_row(&kore, ""))).await.unwrap();
    for retry in [ten(10), ten(0)] {
        until("its outcome is unknown", async || {
            wire.produce(0, retry.clone()).await == Err(Code::RequestTimedOut)
        })
        .await;
    }
    assert_eq!(kore.end(0).await, Offset(20));
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(insist(&mut wire, ten(20)).await, Ok(20), "new records with old times are taken");
}

/// Stores a record batch with this timestamp, deletes its events and its producer's row, and retries it.
async fn retry_with_nothing_left(time: u64) -> Result<i64, Code> {
    let id_window = Some(Duration::from_secs(2));
    let kore = Kore::start_with(Options { id_window, ..Kore::options(1) }).await;
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(insist(&mut wire, ten_at(0, time)).await, Ok(0));
    kore.client.commit(Batch::new().delete(producer_row(&kore, ""))).await.unwrap();
    kore.run(&format!("stream trim {STREAM} --partition 0 --before 10 --yes")).text();
    let mut answer = Ok(0);
    until("its request ID has expired", async || {
        answer = wire.produce(0, ten_at(0, time)).await;
        ![Ok(0), Err(Code::NotLeaderOrFollower)].contains(&answer)
    })
    .await;
    answer
}

#[tokio::test]
async fn a_forgotten_producers_records_from_its_own_time_are_not_appended_if_no_event_can_show() {
    let began = 1000 * (PRODUCER as u64 >> 32);
    assert_eq!(retry_with_nothing_left(began + 1).await, Err(Code::RequestTimedOut));
}

#[tokio::test]
#[should_panic(expected = "known issue 2314")]
async fn a_forgotten_retry_whose_records_are_deleted_and_older_than_their_producer_is_not_appended()
{
    assert_ne!(retry_with_nothing_left(LONG_AGO).await, Ok(10), "known issue 2314");
}

#[tokio::test]
#[should_panic(expected = "known issue 9923")]
async fn an_old_producers_late_records_are_appended_where_another_ones_are_all_deleted() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(insist(&mut wire, stamped(PRODUCER + 1, 0, 0, &events(["old"]))).await, Ok(0));
    kore.run(&format!("stream trim {STREAM} --partition 0 --before 1 --yes")).text();
    let (began, mut answer) = (1000 * (PRODUCER as u64 >> 32), Ok(0));
    until("the leader answers", async || {
        answer = wire.produce(0, ten_at(0, began + 1)).await;
        answer != Err(Code::NotLeaderOrFollower)
    })
    .await;
    assert_eq!(answer, Ok(1), "known issue 9923");
}

/// Its row lists nothing before the gap, as if that were from before cluster version 3.
#[tokio::test]
async fn a_record_batch_that_was_skipped_is_not_taken_for_a_later_one_with_the_same_records() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    let nth = |n| stamped(PRODUCER, 0, n, &events(["same"]));
    assert_eq!(insist(&mut wire, nth(1)).await, Ok(0));
    assert_eq!(insist(&mut wire, nth(0)).await, Err(Code::OutOfOrderSequenceNumber));
}

#[tokio::test]
async fn each_client_is_told_in_its_own_way_that_a_late_retry_has_no_offset() {
    let (_kore, mut wire) = with_an_old_row().await;
    // The first adds each record's index to it. The others compare it with -1.
    let lowest = -(limits::SINGLE_PARTITION_EVENTS as i64);
    for (software, offset) in [("librdkafka", lowest), ("apache-kafka-java", -1), ("kgo", -1)] {
        let request = ApiVersionsRequest::default().with_client_software_name(text(software));
        wire.call(3, &request).await;
        assert_eq!(insist(&mut wire, ten(10)).await, Ok(offset), "{software}");
    }
}

/// A client that gives up on a record batch, which has committed, may use its numbers again.
#[tokio::test]
async fn other_records_inside_a_committed_record_batch_are_no_duplicate() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(
        [insist(&mut wire, ten(0)).await, insist(&mut wire, ten(10)).await],
        [Ok(0), Ok(10)]
    );
    for (first, count) in [(10, 1), (11, 3), (0, 3), (5, 10)] {
        let others = stamped(PRODUCER, 0, first, &events(vec!["other"; count]));
        assert_eq!(insist(&mut wire, others).await, Err(Code::OutOfOrderSequenceNumber));
    }
    assert_eq!(kore.values(0).await, numbers(20));
}

/// The producer tries each record batch twice, and has given up on its second.
#[tokio::test]
async fn a_producer_goes_on_after_record_batches_that_it_has_given_up() {
    let kore = Kore::start(1).await;
    let (mut wire, mut first) = (Wire::to(&kore, 0).await, 10);
    assert_eq!(insist(&mut wire, ten(0)).await, Ok(0));
    until("a record batch is appended", async || {
        first += 10;
        wire.produce(0, ten(first)).await.is_ok() || wire.produce(0, ten(first)).await.is_ok()
    })
    .await;
    assert_eq!(insist(&mut wire, ten(first + 10)).await, Ok(20));
    assert_eq!(insist(&mut wire, ten(10)).await, Err(Code::OutOfOrderSequenceNumber));
    let all = numbers(first + 20);
    assert_eq!(kore.values(0).await, [&all[..10], &all[first as usize..]].concat());
}

/// The connection remembers the row, so its first try aborts, and that is final for its request ID.
#[tokio::test]
async fn a_record_batch_that_aborted_when_its_row_was_lost_is_appended_once() {
    let id_window = Some(Duration::from_secs(3600));
    let kore = Kore::start_with(Options { id_window, ..Kore::options(1) }).await;
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(insist(&mut wire, ten(0)).await, Ok(0));
    let row = producer_row(&kore, "");
    assert!(kore.client.get(row.clone()).await.unwrap().is_some());
    kore.client.commit(Batch::new().delete(row)).await.unwrap();

    assert_eq!(wire.produce(0, ten(10)).await, Err(Code::NotLeaderOrFollower));
    for first in [10, 20, 10] {
        assert_eq!(insist(&mut wire, ten(first)).await, Ok(first.into()));
    }
    assert_eq!(insist(&mut wire, ten_others(10)).await, Err(Code::OutOfOrderSequenceNumber));
    assert_eq!(kore.values(0).await, numbers(30));
}

/// A gap takes the producer to the last numbers.
#[tokio::test]
async fn retries_are_recognized_where_sequence_numbers_wrap_around() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    let firsts = [0, 1 << 30, i32::MAX - 19, i32::MAX - 9, 0, 10];
    let nth = |n: i32| stamped(PRODUCER, 0, firsts[n as usize], &events(10 * n..10 * n + 10));
    for n in [0, 1, 2, 3, 4, 5, 2, 3, 4, 5] {
        assert_eq!(insist(&mut wire, nth(n)).await, Ok(10 * i64::from(n)), "record batch {n}");
    }
    assert_eq!(kore.values(0).await, numbers(60));
}

#[tokio::test]
async fn a_new_producers_second_record_batch_may_overtake_its_first_and_is_only_put_off() {
    let kore = Kore::start(1).await;
    let (mut slow, mut fast) = (Wire::to(&kore, 0).await, Wire::to(&kore, 0).await);
    let init = InitProducerIdRequest::default().with_transactional_id(None);
    let producer = slow.call(5, &init).await.producer_id.0;
    let nth = |n| stamped(producer, 0, n, &events([n]));
    for _ in 0..2 {
        assert_eq!(fast.produce(0, nth(1)).await, Err(Code::NotEnoughReplicas));
    }
    assert_eq!([slow.produce(0, nth(0)).await, fast.produce(0, nth(1)).await], [Ok(0), Ok(1)]);
}

#[tokio::test]
async fn a_retry_may_have_new_timestamps_but_no_other_change() {
    let id_window = Some(Duration::from_secs(3600));
    let mut kore = Kore::start_with(Options { id_window, ..Kore::options(3) }).await;
    kore.settle().await;
    let (mut leader, mut follower) = (Wire::to(&kore, 0).await, Wire::to(&kore, 1).await);
    for first in [0, 10] {
        assert_eq!(insist(&mut leader, ten_at(first, 5)).await, Ok(first.into()));
    }
    for first in [0, 10] {
        assert_eq!(insist(&mut follower, ten_at(first, 6)).await, Ok(first.into()));
        let other = insist(&mut follower, ten_others(first)).await;
        assert_eq!(other, Err(Code::OutOfOrderSequenceNumber));
    }
    assert_eq!(kore.values(0).await, numbers(20));
    assert!(kore.replay(0).await.iter().all(|it| it.event.created == Some(Timestamp(5))));
}

/// A client that is told that it is unknown numbers all that it has in flight anew, and so would
/// send the first again if its answer were lost.
#[tokio::test]
async fn an_old_producers_second_record_batch_may_overtake_its_first_too() {
    let kore = Kore::start(1).await;
    let (mut slow, mut fast) = (Wire::to(&kore, 0).await, Wire::to(&kore, 0).await);
    assert_eq!(fast.produce(0, ten(10)).await, Err(Code::NotEnoughReplicas));
    slow.send(PRODUCE, &produce(0, ten(0))).await;
    drop(slow);
    for first in [0, 10] {
        assert_eq!(insist(&mut fast, ten(first)).await, Ok(first.into()));
    }
    assert_eq!(kore.values(0).await, numbers(20));
}

#[tokio::test]
async fn a_forgotten_producer_goes_on_from_the_first_record_batch_that_it_has_in_flight() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    for first in [60, 50] {
        assert_eq!(wire.produce(0, ten(first)).await, Err(Code::NotEnoughReplicas));
    }
    assert_eq!(insist(&mut wire, ten(50)).await, Ok(0));
    assert_eq!(insist(&mut wire, ten(60)).await, Ok(10));
    // These were never appended, so they must not pass for duplicates.
    for first in [40, 0] {
        assert_eq!(wire.produce(0, ten(first)).await, Err(Code::OutOfOrderSequenceNumber));
    }
    assert_eq!(kore.values(0).await, numbers(70)[50..]);
}

#[tokio::test]
async fn a_producer_goes_on_after_its_topic_is_deleted_and_made_again() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    let init = InitProducerIdRequest::default().with_transactional_id(None);
    let producer = wire.call(4, &init).await.producer_id.0;
    let ten = |first| stamped(producer, 0, first, &events(first..first + 10));
    assert_eq!(insist(&mut wire, ten(0)).await, Ok(0));

    kore.client.drop_stream(STREAM).await.unwrap();
    kore.client.create_stream(STREAM, None, Retention::default()).await.unwrap();
    assert_eq!(wire.produce(0, ten(20)).await, Err(Code::NotEnoughReplicas));
    for first in [10, 20, 20] {
        assert_eq!(insist(&mut wire, ten(first)).await, Ok(i64::from(first) - 10));
    }
    assert_eq!(kore.values(0).await, numbers(30)[10..]);
}

#[tokio::test]
async fn the_longest_record_batch_is_one_commit_even_if_it_is_passed_on() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let (mut follower, most) = (Wire::to(&kore, 1).await, limits::SINGLE_PARTITION_EVENTS as i32);
    let too_long = batch(&events(0..=most));
    assert_eq!(follower.produce(0, too_long).await, Err(Code::MessageTooLarge));
    assert_eq!(insist(&mut follower, stamped(PRODUCER, 0, 0, &events(0..most))).await, Ok(0));
    assert_eq!(kore.values(0).await, numbers(most));
}

#[tokio::test]
async fn a_backlog_of_records_with_headers_and_a_record_with_hundreds_are_stored() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let header = Header { name: "site".into(), value: Some("7".into()) };
    let with = |count| Event { headers: vec![header.clone(); count], ..Event::default() };
    // This node forwards them to the leader.
    let mut wire = Wire::to(&kore, 1).await;
    assert_eq!(insist(&mut wire, stamped(PRODUCER, 0, 0, &vec![with(13); 10_000])).await, Ok(0));
    assert_eq!(insist(&mut wire, stamped(PRODUCER, 0, 10_000, &[with(600)])).await, Ok(10_000));
    assert_eq!(kore.replay(0).await[10_000].event.headers, with(600).headers);
}

pub fn describe_producers() -> DescribeProducersRequest {
    let topic = describe_producers_request::TopicRequest::default().with_name(text(STREAM));
    DescribeProducersRequest::default().with_topics(vec![topic.with_partition_indexes(vec![0, 1])])
}

#[tokio::test]
async fn a_partition_describes_its_own_producers() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    insist(&mut wire, ten(0)).await.unwrap();
    let partitions = wire.call(0, &describe_producers()).await.topics.remove(0).partitions;
    let [it] = &partitions[0].active_producers[..] else { panic!("{partitions:?}") };
    assert_eq!(
        (it.producer_id.0, it.last_sequence, it.current_txn_start_offset),
        (PRODUCER, 9, -1)
    );
    assert_eq!((partitions[1].error_code, partitions[1].active_producers.len()), (0, 0));
}

#[tokio::test]
async fn large_record_batches_are_logged_compressed_and_commit_once_through_crashes() {
    const EVENTS: i32 = 200;
    let mut kore = Kore::start_with_http(3).await;
    kore.settle().await;
    let event = |n: i32| Event {
        value: Some(format!("{n} {}", "is paid in full; ".repeat(30)).into()),
        headers: vec![Header { name: "n".into(), value: Some(n.to_string().into()) }],
        created: Some(Timestamp(LONG_AGO + n as u64 % 3)),
        key: None,
    };
    let nth = |nth: i32| {
        let events = Vec::from_iter((nth * EVENTS..(nth + 1) * EVENTS).map(event));
        let plain = stamped(PRODUCER, 0, nth * EVENTS, &events);
        if nth % 2 == 0 { zstd(plain) } else { plain }
    };
    let logged = async |kore: &Kore| kore.http(0).metric("kore_wal_written_bytes_total").await;
    let (mut wire, before) = (Wire::to(&kore, 0).await, logged(&kore).await);
    for n in 0..40 {
        assert_eq!(insist(&mut wire, nth(n)).await, Ok((n * EVENTS).into()));
    }
    let (sent, logged) = (f64::from(40 * EVENTS * 500), logged(&kore).await - before);
    assert!(logged < sent / 2.0, "{logged} of {sent} bytes were logged");

    for node in 0..3 {
        kore.nodes.kill(node);
        let (mut wire, next) = (Wire::to(&kore, (node + 1) % 3).await, 40 + node as i32);
        for n in [next - 1, next] {
            assert_eq!(insist(&mut wire, nth(n)).await, Ok((n * EVENTS).into()));
        }
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
    }
    assert!(kore.replay(0).await.into_iter().map(|it| it.event).eq((0..43 * EVENTS).map(event)));
    for node in 0..3 {
        let fetched = Wire::to(&kore, node).await.fetch(&fetch(&[(0, 0)])).await;
        let values = Vec::from_iter(records(&fetched[0]).into_iter().map(|it| it.value));
        assert!(!values.is_empty() && (0..).zip(values).all(|(n, it)| it == event(n).value));
    }
}

#[tokio::test]
async fn a_restore_point_has_the_large_record_batches_since_its_base() {
    use crate::backup;
    use crate::support::command::{command, finish};

    let (kore, store) = (Kore::start(1).await, crate::backup_follow::Store::new());
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    let event = Event { key: None, ..Event::new("", "is paid in full; ".repeat(30)) };
    let batch = stamped(PRODUCER, 0, 0, &vec![event; 200]);
    assert_eq!(insist(&mut Wire::to(&kore, 0).await, batch).await, Ok(0));
    let at = format!("--at {}", store.next_point().await);
    let mut cluster = kore_local::Cluster::prepare(Kore::options(1)).unwrap();
    finish(&mut command(&backup::restore(store.location(), &at, &cluster))).text();
    backup::start(&mut cluster);
    assert_eq!(crate::backup_follow::events(&cluster), 200);
}

#[tokio::test]
async fn a_node_restarts_within_its_memory_though_a_small_segment_stands_for_far_more() {
    let mut options = Kore::options(1);
    options.flags.push("--memory-limit=256MiB".into());
    let mut kore = Kore::start_with(options).await;
    let (value, created) = (Some(vec![0; 1_000_000].into()), Some(Timestamp(LONG_AGO)));
    let zeros = zstd(batch(&vec![Event { value, created, ..Event::default() }; 3]));
    let mut wire = Wire::to(&kore, 0).await;
    for n in 0..150 {
        assert_eq!(insist(&mut wire, zeros.clone()).await, Ok(3 * n));
    }
    // A stream that becomes full is written to its segments.
    kore.run("stream alter payments --quota 1").text();
    let is_written = |it: std::fs::DirEntry| it.metadata().is_ok_and(|it| it.len() > 64 << 10);
    crate::support::until("the events are in a file", async || {
        std::fs::read_dir(kore.nodes.data_dir(0).join("events")).unwrap().flatten().any(is_written)
    })
    .await;
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    let peak = kore.client.node_status(kore.nodes.address(0)).await.unwrap().peak_rss_bytes;
    assert!(peak < 256 << 20, "{peak} bytes");
}
