//! What producers send is committed whole, once and in order.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::{
    ApiVersionsRequest, FindCoordinatorRequest, InitProducerIdRequest, ProduceRequest,
};
use kore_local::{Cluster, Options};
use kore_model::{
    Batch, ClockState, Event, Header, Key, Offset, PRODUCERS, Retention, StreamPartition,
    Timestamp, limits,
};
use tokio::io::AsyncWriteExt;

use super::wire::*;
use crate::backup;
use crate::clocks::{HOUR, WallClock, until_all_are};
use crate::support::command::{command, finish};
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
        &events((0..10).map(|n| "x".repeat(if n == 0 { 1 << 20 } else { 1 }))),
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

async fn at_version_2(nodes: usize) -> (Kore, Wire) {
    let mut kore = Kore::start_with(version_2(nodes)).await;
    kore.settle().await;
    let wire = Wire::to(&kore, 0).await;
    (kore, wire)
}

fn version_2(nodes: usize) -> Options {
    let (id_window, flags) = (Some(Duration::from_secs(2)), vec!["--max-cluster-version=2".into()]);
    Options { id_window, flags, ..Kore::options(nodes) }
}

/// The first record batch of the `n`th of many producers that send the same record.
fn same(n: i64) -> Bytes {
    stamped(PRODUCER + 1 + n, 0, 0, &events(["same"]))
}

/// Retries [`same`] until its request ID has expired. No event then shows which copy is whose.
async fn until_offset_is_unknown(wire: &mut Wire, n: i64, offset: i64) {
    until("the request ID has expired", async || {
        let answer = insist(wire, same(n)).await.unwrap();
        assert!(answer == offset || answer < 0, "offset {offset} was reported as {answer}");
        answer < 0
    })
    .await;
}

/// With several nodes, a row's lifetime begins a little after the commit time of its batch's events.
#[tokio::test]
async fn a_late_retry_never_gets_the_offset_of_another_producer_s_copy() {
    let (_kore, mut wire) = at_version_2(2).await;
    let mut offsets = Vec::new();
    for n in 0..300 {
        offsets.push(insist(&mut wire, same(n)).await.unwrap());
    }
    for (n, offset) in (0..).zip(offsets) {
        until_offset_is_unknown(&mut wire, n, offset).await;
    }
}

#[tokio::test]
async fn a_late_retry_of_a_record_batch_from_before_version_3_gets_its_offset() {
    let (mut kore, mut wire) = at_version_2(3).await;
    // These are the same records in another order.
    let reversed = stamped(PRODUCER - 1, 0, 0, &events((0..10).rev()));
    for (records, offset) in [(reversed, 0), (ten(0), 10), (same(0), 20), (same(1), 21)] {
        assert_eq!(insist(&mut wire, records).await, Ok(offset));
    }
    let retry = async |kore: &Kore| {
        let mut wire = Wire::to(kore, 0).await;
        until_offset_is_unknown(&mut wire, 1, 21).await;
        assert_eq!(insist(&mut wire, ten(0)).await, Ok(10));
        assert_eq!(kore.end(0).await, Offset(22));
    };
    retry(&kore).await;
    let backups = tempfile::tempdir().unwrap();
    let location = backups.path().display().to_string();
    let created = kore.run(&format!("backup create {location} --json")).json();

    kore.nodes.kill_all();
    kore.nodes.options_mut().flags.clear();
    backup::start(&mut kore.nodes);
    until("the cluster is upgraded", async || kore.run("cluster upgrade --yes").code == 0).await;
    retry(&kore).await;

    kore.nodes = Cluster::prepare(Kore::options(3)).unwrap();
    finish(&mut command(&backup::restore(&location, backup::name(&created), &kore.nodes))).text();
    backup::start(&mut kore.nodes);
    kore.client = backup::connect(&kore.nodes).await;
    retry(&kore).await;
}

/// A client that is told `OUT_OF_ORDER_SEQUENCE_NUMBER` numbers its records anew, and sends them again.
#[tokio::test]
async fn a_late_retry_of_an_earlier_record_batch_from_before_version_3_is_not_refused() {
    let (mut kore, mut wire) = at_version_2(1).await;
    let nth = |n: i32| ten_at(10 * n, 100 + n as u64);
    for n in 0..4 {
        assert_eq!(insist(&mut wire, nth(n)).await, Ok(10 * i64::from(n)));
    }
    outlast_the_request_ids(&mut wire).await;
    let retry = async |wire: &mut Wire| {
        for n in 0..4 {
            assert_eq!(insist(wire, nth(n)).await, Ok(10 * i64::from(n)));
        }
        // Each has other values or other timestamps than those that were stored.
        for others in [ten_others(10), ten_at(10, 200)] {
            assert_eq!(insist(wire, others).await, Err(Code::OutOfOrderSequenceNumber));
        }
    };
    retry(&mut wire).await;

    kore.nodes.options_mut().flags.clear();
    kore.nodes.restart(0).unwrap();
    kore.nodes.wait_ready().unwrap();
    until("the cluster is upgraded", async || kore.run("cluster upgrade --yes").code == 0).await;
    let mut wire = Wire::to(&kore, 0).await;
    assert_eq!(insist(&mut wire, nth(4)).await, Ok(42));
    retry(&mut wire).await;

    wire.call(2, &super::admin::delete_before(15)).await;
    assert_eq!(wire.produce(0, nth(1)).await, Err(Code::RequestTimedOut));
    assert!(insist(&mut wire, nth(2)).await.unwrap() < 0);
    assert_eq!(kore.end(0).await, Offset(52));
}

/// Timestamps are the producers' own, so an older event may come after the records.
#[tokio::test]
async fn a_late_retry_is_not_refused_if_its_records_are_deleted_and_older_ones_are_left() {
    let (_kore, mut wire) = at_version_2(1).await;
    assert_eq!(insist(&mut wire, ten_at(0, 200)).await, Ok(0));
    assert_eq!(insist(&mut wire, ten_at(10, 100)).await, Ok(10));
    outlast_the_request_ids(&mut wire).await;
    wire.call(2, &super::admin::delete_before(10)).await;
    assert_eq!(wire.produce(0, ten_at(0, 200)).await, Err(Code::RequestTimedOut));
}

#[tokio::test]
async fn a_late_retry_is_not_refused_if_its_records_are_compacted_away() {
    let (_kore, mut wire) = at_version_2(1).await;
    assert_eq!(insist(&mut wire, ten_at(0, 2 * LONG_AGO)).await, Ok(0));
    assert_eq!(insist(&mut wire, ten_at(10, 100)).await, Ok(10));
    outlast_the_request_ids(&mut wire).await;
    let configs = [(0, "cleanup.policy", "compact"), (0, "max.compaction.lag.ms", "1000")];
    wire.call(1, &super::admin::edit(STREAM, &configs)).await;
    until("they are compacted away", async || {
        let answer = wire.produce(0, ten_at(0, 2 * LONG_AGO)).await;
        assert_ne!(answer, Err(Code::OutOfOrderSequenceNumber));
        answer == Err(Code::RequestTimedOut)
    })
    .await;
}

/// The first event that is left was committed two hours ago. So what is gone is older than records of
/// the present, but perhaps not than those of an hour and a half ago.
#[tokio::test]
async fn other_records_are_refused_if_all_that_is_deleted_is_much_older() {
    let Some((clock, kore)) = WallClock::found_with(-2 * HOUR, version_2(1)).await else { return };
    let mut wire = Wire::to(&kore, 0).await;
    for n in 0..2 {
        assert_eq!(insist(&mut wire, ten(10 * n)).await, Ok(10 * i64::from(n)));
    }
    clock.set(0);
    until_all_are(&kore, ClockState::Holding).await;
    kore.run("cluster accept-clocks --yes").text();
    kore.run("cluster status --wait 60s").text();
    outlast_the_request_ids(&mut wire).await;
    let deleted = wire.call(2, &super::admin::delete_before(10)).await;
    assert_eq!(deleted.topics[0].partitions[0].low_watermark, 10);

    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let others = |minutes_ago: u64| {
        let created = Some(Timestamp(now - minutes_ago * 60_000));
        let dated = events(["other"; 10]).into_iter().map(|event| Event { created, ..event });
        stamped(PRODUCER, 0, 0, &Vec::from_iter(dated))
    };
    let refused = Err(Code::OutOfOrderSequenceNumber);
    until("a search ends in time", async || wire.produce(0, others(0)).await == refused).await;
    assert_eq!(wire.produce(0, others(90)).await, Err(Code::RequestTimedOut));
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

/// Appends two events, and waits until their request IDs have expired, and so all earlier ones.
async fn outlast_the_request_ids(wire: &mut Wire) {
    let offset = insist(wire, same(0)).await.unwrap();
    assert_eq!(insist(wire, same(1)).await, Ok(offset + 1));
    until_offset_is_unknown(wire, 1, offset + 1).await;
}

#[tokio::test]
async fn a_late_retry_from_before_version_3_gets_its_offset_in_a_large_partition() {
    let (_kore, mut wire) = at_version_2(1).await;
    assert_eq!(insist(&mut wire, ten(0)).await, Ok(0));
    outlast_the_request_ids(&mut wire).await;
    let page = batch(&events(["x".repeat(256 << 10)]));
    for _ in 0..300 {
        insist(&mut wire, page.clone()).await.unwrap();
    }
    until("a search ends in time", async || insist(&mut wire, ten(0)).await == Ok(0)).await;
}

/// Another producer's copy of the first ten records is all that is left, and their request ID is gone.
async fn with_first_copy_deleted() -> (Kore, Wire) {
    let (kore, mut wire) = at_version_2(1).await;
    assert_eq!(insist(&mut wire, ten(0)).await, Ok(0));
    assert_eq!(insist(&mut wire, stamped(PRODUCER + 1, 0, 0, &events(0..10))).await, Ok(10));
    let deleted = wire.call(2, &super::admin::delete_before(10)).await;
    assert_eq!(deleted.topics[0].partitions[0].low_watermark, 10);
    until("the request ID has expired", async || insist(&mut wire, ten(0)).await != Ok(0)).await;
    (kore, wire)
}

#[tokio::test]
#[should_panic(expected = "known issue 311")]
async fn a_late_retry_gets_its_offset_though_its_records_have_been_deleted() {
    let (_kore, mut wire) = with_first_copy_deleted().await;
    let offset = insist(&mut wire, ten(0)).await.unwrap();
    assert!(offset >= 0, "known issue 311: the retry got offset {offset}");
    assert_eq!(offset, 0);
}

#[tokio::test]
async fn each_client_is_told_in_its_own_way_that_a_late_retry_has_no_offset() {
    let (_kore, mut wire) = with_first_copy_deleted().await;
    // The first adds each record's index to it. The others compare it with -1.
    let lowest = -(limits::SINGLE_PARTITION_EVENTS as i64);
    for (software, offset) in [("librdkafka", lowest), ("apache-kafka-java", -1), ("kgo", -1)] {
        let request = ApiVersionsRequest::default().with_client_software_name(text(software));
        wire.call(3, &request).await;
        assert_eq!(insist(&mut wire, ten(0)).await, Ok(offset), "{software}");
    }
}

/// The producer gave up on its first record batch, and uses a number of that for another record.
#[tokio::test]
#[should_panic(expected = "known issue 311")]
async fn other_records_are_no_duplicate_though_another_producer_has_stored_the_same() {
    let (_kore, mut wire) = at_version_2(1).await;
    assert_eq!(insist(&mut wire, ten(0)).await, Ok(0));
    assert_eq!(insist(&mut wire, same(0)).await, Ok(10));
    let answer = insist(&mut wire, stamped(PRODUCER, 0, 0, &events(["same"]))).await;
    assert!(answer.is_err(), "known issue 311: it was not stored, and got {answer:?}");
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
    let catalog = &kore.client.map().catalog;
    let stream = catalog.stream(&STREAM.into()).unwrap();
    let partition = catalog.raft_partition(stream, StreamPartition(0)).unwrap();
    let mut routing_keys = (0..).map(|n: u64| n.to_string());
    let routing_key = routing_keys.find(|it| catalog.partition_of_key(it.as_bytes()) == partition);
    let row =
        Key::new(PRODUCERS, format!("{}/{PRODUCER:x}", stream.id)).routed_by(routing_key.unwrap());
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
async fn transactions_are_refused_at_every_step() {
    let kore = Kore::start(1).await;
    let (mut wire, refused) = (Wire::to(&kore, 0).await, Code::TransactionalIdAuthorizationFailed);
    let find = FindCoordinatorRequest::default().with_key(text("tx")).with_key_type(1);
    assert_eq!(result(wire.call(3, &find).await.error_code), Err(refused));
    for version in wire.versions::<InitProducerIdRequest>() {
        let init = |id| InitProducerIdRequest::default().with_transactional_id(id);
        assert!(wire.call(version, &init(None)).await.producer_id.0 >= 0);
        assert_eq!(wire.call(version, &init(Some(text("tx")))).await.error_code, refused.code());
    }
    let named = produce(0, ten(0)).with_transactional_id(Some(text("tx")));
    assert_eq!(appended(wire.call(PRODUCE, &named).await), Err(refused));
    assert_eq!(wire.produce(0, altered(ten(0), |bytes| bytes[22] = 0x10)).await, Err(refused));
    assert_eq!(kore.end(0).await, Offset(0));
}
