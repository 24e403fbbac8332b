//! Fetches wait, hide nothing, and never make a client jump.

use std::time::{Duration, SystemTime};

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::fetch_request::ForgottenTopic;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{
    ApiVersionsRequest, FetchRequest, ListOffsetsRequest, MetadataRequest,
};
use kore_client::{Fetch, Page, Start};
use kore_local::Options;
use kore_model::{Batch, Event, NotAttempted, RaftGroupId, Retention, StreamPartition, Timestamp};
use kore_wire::pb;

use super::wire::*;
use crate::support::{Kore, STREAM, until};

/// The offset and its time.
async fn list(wire: &mut Wire, version: i16, time: i64) -> (i64, i64) {
    ask(wire, version, time).await.unwrap()
}

async fn ask(wire: &mut Wire, version: i16, time: i64) -> Result<(i64, i64), Code> {
    let partition = ListOffsetsPartition::default().with_timestamp(time);
    let topic =
        ListOffsetsTopic::default().with_name(text(STREAM)).with_partitions(vec![partition]);
    let response =
        wire.call(version, &ListOffsetsRequest::default().with_topics(vec![topic])).await;
    let answer = &response.topics[0].partitions[0];
    result(answer.error_code).map(|()| (answer.offset, answer.timestamp))
}

#[tokio::test]
async fn a_waiting_fetch_gets_a_native_event_in_every_version_and_from_a_follower() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 1).await;
    let id = wire.call(12, &MetadataRequest::default().with_topics(None)).await.topics[0].topic_id;
    for (offset, version) in (0..).zip(wire.versions::<FetchRequest>()) {
        let mut request = fetch(&[(0, offset), (1, 0)]).with_isolation_level(1);
        request.topics[0].topic_id = id;
        wire.send(version, &request).await;
        // Some are copied into the response, and some are shared.
        let event = kore.event_on(0, "x".repeat(500 * offset as usize));
        kore.client.append(STREAM, event.clone()).await.unwrap();
        let response = wire.receive::<FetchRequest>(version).await;
        let [busy, idle] = &response.responses[0].partitions[..] else { panic!("{response:?}") };
        assert_eq!((busy.high_watermark, busy.last_stable_offset), (offset + 1, offset + 1));
        let [record] = &records(busy)[..] else { panic!("{busy:?}") };
        assert_eq!((record.offset, &record.key, &record.value), (offset, &event.key, &event.value));
        assert_eq!(record.timestamp as u64, kore.replay(0).await[offset as usize].time.0);
        assert_eq!((idle.high_watermark, records(idle).len()), (0, 0));
    }
}

#[tokio::test]
async fn the_smallest_limits_slow_a_consumer_and_starve_no_partition() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    for n in 0..12 {
        wire.produce(n % 3, batch(&events([n]))).await.unwrap();
    }
    for (max_bytes, partition_max_bytes) in [(1, i32::MAX), (i32::MAX, 1), (0, 0), (100, 100)] {
        let mut from = [(0, 0), (1, 0), (2, 0)];
        for fetches in 1..=12 {
            let mut request = fetch(&from).with_max_bytes(max_bytes);
            let partitions = request.topics[0].partitions.iter_mut();
            partitions.for_each(|it| it.partition_max_bytes = partition_max_bytes);
            for data in wire.fetch(&request).await {
                assert_eq!(data.high_watermark, 4);
                from[data.partition_index as usize].1 += records(&data).len() as i64;
            }
            assert_eq!(from.iter().map(|it| it.1).sum::<i64>(), fetches);
            assert!(from.iter().all(|it| it.1 >= fetches / 3), "{from:?}");
        }
    }
}

#[tokio::test]
async fn a_session_tells_only_news_and_repeats_what_was_not_taken() {
    let kore = Kore::start(1).await;
    let (mut wire, mut producer) = (Wire::to(&kore, 0).await, Wire::to(&kore, 0).await);
    let opening = fetch(&[(0, 0), (1, 0), (2, 0)]).with_session_epoch(0).with_max_wait_ms(0);
    let opened = wire.call(FETCH, &opening).await;
    assert_eq!(opened.responses[0].partitions.len(), 3);
    let next =
        |epoch, from| fetch(from).with_session_id(opened.session_id).with_session_epoch(epoch);
    let mut news = async |request: FetchRequest| -> Vec<_> {
        wire.fetch(&request)
            .await
            .iter()
            .map(|it| (it.partition_index, records(it).len()))
            .collect()
    };

    producer.produce(1, batch(&events([1, 2]))).await.unwrap();
    assert_eq!(news(next(1, &[])).await, [(1, 2)]);
    assert_eq!(news(next(2, &[])).await, [(1, 2)]);
    let forgotten = ForgottenTopic::default().with_topic(text(STREAM)).with_partitions(vec![0]);
    producer.produce(0, batch(&events([3]))).await.unwrap();
    let quiet = next(3, &[(1, 2)]).with_forgotten_topics_data(vec![forgotten]).with_max_wait_ms(50);
    assert_eq!(news(quiet).await, []);
    assert_eq!(news(next(4, &[(0, 0)])).await, [(0, 1)]);

    // The session must not go on into another stream of the same name.
    kore.client.drop_stream(STREAM).await.unwrap();
    kore.client.create_stream(STREAM, None, Retention::default()).await.unwrap();
    let lost = wire.call(FETCH, &next(5, &[])).await;
    assert_eq!(result(lost.error_code), Err(Code::FetchSessionIdNotFound));
}

#[tokio::test]
async fn only_an_offset_that_no_replica_has_is_out_of_range() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let (mut leader, mut follower) = (Wire::to(&kore, 0).await, Wire::to(&kore, 2).await);
    kore.nodes.freeze(2);
    kore.client.append(STREAM, kore.event_on(0, "missed")).await.unwrap();
    follower.send(FETCH, &fetch(&[(0, 1)]).with_max_wait_ms(0)).await;
    kore.nodes.thaw(2);
    let behind = follower.receive::<FetchRequest>(FETCH).await;
    assert_ne!(behind.responses[0].partitions[0].error_code, Code::OffsetOutOfRange.code());

    kore.settle().await;
    for (partition, offset, code) in [
        (0, 2, Code::OffsetOutOfRange),
        (0, -1, Code::OffsetOutOfRange),
        (-1, 0, Code::UnknownTopicOrPartition),
    ] {
        let answer = leader.fetch(&fetch(&[(partition, offset)])).await;
        assert_eq!(result(answer[0].error_code), Err(code));
    }
}

#[tokio::test]
async fn an_offset_that_was_dropped_is_an_error_and_the_earliest_moves_on() {
    let kore = Kore::start(1).await;
    let retention = Retention { age: Duration::from_secs(1), bytes: None, compaction: None };
    kore.client.drop_stream(STREAM).await.unwrap();
    kore.client.create_stream(STREAM, None, retention).await.unwrap();
    let mut wire = Wire::to(&kore, 0).await;
    wire.produce(0, batch(&events(0..3))).await.unwrap();
    until("they are dropped", async || list(&mut wire, 6, -2).await.0 == 3).await;
    let answer = &wire.fetch(&fetch(&[(0, 1)])).await[0];
    assert_eq!(
        (result(answer.error_code), answer.log_start_offset),
        (Err(Code::OffsetOutOfRange), 3)
    );
}

#[tokio::test]
async fn a_client_is_sent_to_its_own_rack_and_away_from_a_node_that_is_cut_off() {
    let own_flags = ["a", "b", "c"].map(|rack| vec![format!("--rack={rack}")]).into();
    let mut kore = Kore::start_with(Options { own_flags, ..Kore::options(3) }).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    let from_b = fetch(&[(0, 0)]).with_rack_id(text("b"));
    assert_eq!(wire.fetch(&from_b).await[0].preferred_read_replica.0, 2);

    [1, 2].into_iter().for_each(|node| kore.nodes.freeze(node));
    until("it gives up", async || {
        let code = wire.fetch(&fetch(&[(0, 0)]).with_max_wait_ms(100)).await[0].error_code;
        let metadata = wire.call(12, &MetadataRequest::default().with_topics(None)).await;
        code == Code::NotLeaderOrFollower.code() && metadata.topics[0].partitions[0].leader_id.0 > 1
    })
    .await;
}

/// Forty consumers read a partition whose events are large enough to make it busy at a few a second.
/// Only the last ten are of kinds that would leave a follower which had died.
#[tokio::test]
async fn a_crowd_of_consumers_is_dealt_to_followers_where_each_goes_on_from_its_offset() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let batch = Batch::new().append(STREAM, kore.event_on(0, "e".repeat(100_000)));
    let mut wires = Vec::new();
    let staying = ["", "kgo", "sarama"].repeat(10);
    for software in [&staying[..], &["apache-kafka-java", "librdkafka"].repeat(5)].concat() {
        let mut wire = Wire::to(&kore, 0).await;
        wire.call(3, &ApiVersionsRequest::default().with_client_software_name(text(software)))
            .await;
        wires.push(wire);
    }
    let (mut from, mut named) = (0, None);
    until("a consumer is sent to a follower", async || {
        kore.client.commit(batch.clone()).await.unwrap();
        let request = fetch(&[(0, from)]);
        let answers =
            futures::future::join_all(wires.iter_mut().map(|it| it.fetch(&request))).await;
        assert!(answers[..staying.len()].iter().all(|it| it[0].preferred_read_replica.0 == -1));
        named = answers.iter().map(|it| it[0].preferred_read_replica.0).find(|&it| it > 0);
        from += i64::from(named.is_none());
        named.is_some()
    })
    .await;
    let follower = named.unwrap() as usize - 1;
    assert_ne!(follower, 0);
    let mut wire = Wire::to(&kore, follower).await;
    until("the follower serves it", async || {
        let data = wire.fetch(&fetch(&[(0, from)])).await.remove(0);
        assert_eq!(data.preferred_read_replica.0, -1);
        data.records.is_some_and(|it| it.starts_with(&from.to_be_bytes()))
    })
    .await;
}

/// librdkafka would give up the offset that it was asked to start from.
#[tokio::test]
async fn a_node_that_is_cut_off_does_not_deny_a_topic_that_may_be_new() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let mut wire = Wire::to(&kore, 0).await;
    let partitions = vec![ListOffsetsPartition::default().with_timestamp(-2)];
    let topic = ListOffsetsTopic::default().with_name(text("new")).with_partitions(partitions);
    let list = ListOffsetsRequest::default().with_topics(vec![topic]);
    let mut fetch = fetch(&[(0, 0)]).with_max_wait_ms(0);
    fetch.topics[0].topic = text("new");
    let mut answers = async || {
        let listed = wire.call(6, &list).await.topics[0].partitions[0].error_code;
        [listed, wire.fetch(&fetch).await[0].error_code].map(result)
    };
    until("it denies it", async || answers().await == [Err(Code::UnknownTopicOrPartition); 2])
        .await;
    [1, 2].into_iter().for_each(|node| kore.nodes.freeze(node));
    until("it is unsure", async || answers().await == [Err(Code::NotLeaderOrFollower); 2]).await;
}

#[tokio::test]
async fn a_former_leader_sends_its_client_to_look_again_and_serves_it_if_it_stays() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    kore.nodes.kill(0);
    kore.client.append(STREAM, kore.event_on(0, "paid")).await.unwrap();
    let stand_in = kore.client.status().await.leaders()[&RaftGroupId(0).into()];
    let mut wire = Wire::to(&kore, stand_in.0 as usize - 1).await;
    let idle = fetch(&[(0, 1)]).with_max_wait_ms(0);
    assert_eq!(result(wire.fetch(&idle).await[0].error_code), Ok(()));

    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    assert_eq!(result(wire.fetch(&idle).await[0].error_code), Err(Code::NotLeaderOrFollower));
    until("it is served", async || wire.fetch(&idle).await[0].error_code == 0).await;
}

#[tokio::test]
async fn a_time_is_looked_up_by_when_events_were_created() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    let created = |time| Event { created: Some(Timestamp(time)), ..Event::default() };
    wire.produce(0, batch(&[1000, 3000, 2000].map(created))).await.unwrap();
    kore.client.append(STREAM, kore.event_on(0, "native")).await.unwrap();
    let now = kore.replay(0).await[3].time.0 as i64;
    wire.produce(0, batch(&[created(now as u64 + 60_000)])).await.unwrap();

    for version in wire.versions::<ListOffsetsRequest>() {
        for (time, found) in [
            (-2, (0, -1)),
            (-1, (5, -1)),
            (0, (0, 1000)),
            (2000, (1, 3000)),
            (3001, (3, now)),
            (now + 30_000, (4, now + 60_000)),
            (i64::MAX, (-1, -1)),
        ] {
            assert_eq!(list(&mut wire, version, time).await, found, "at {time}");
        }
    }
}

#[tokio::test]
async fn no_look_up_finds_an_event_from_before_1970() {
    let kore = Kore::start(1).await;
    for time in [-1000_i64, 2000, 1000] {
        let event = Event { created: Some(Timestamp(time as u64)), ..kore.event_on(0, "paid") };
        kore.client.append(STREAM, event).await.unwrap();
    }
    let mut wire = Wire::to(&kore, 0).await;
    for (time, found) in [(1500, (1, 2000)), (-3, (1, 2000)), (3000, (-1, -1))] {
        assert_eq!(list(&mut wire, 7, time).await, found, "at {time}");
    }
}

#[tokio::test]
async fn a_time_is_looked_up_exactly_whatever_the_producers_clocks_said() {
    looks_up_times_exactly(Kore::start_with, 10).await;
}

#[tokio::test]
async fn a_time_is_looked_up_exactly_in_record_batches_that_are_stored_as_bundles() {
    looks_up_times_exactly(Kore::start_uncompressed, 100).await;
}

async fn looks_up_times_exactly(start: impl AsyncFnOnce(Options) -> Kore, per_batch: usize) {
    let flags = vec!["--log-size=1MiB".into()];
    let kore = start(Options { flags, ..Kore::options(1) }).await;
    let mut wire = Wire::to(&kore, 0).await;
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    // An hour ahead, then years behind, then further ahead. Most of them reach the disk.
    let time = |n: u64| if (2000..4000).contains(&n) { n } else { now + 3_600_000 + n };
    let event = |n| Event { created: Some(Timestamp(time(n))), ..Event::new("k", vec![7; 500]) };
    for first in (0..6000).step_by(per_batch) {
        wire.produce(0, batch(&Vec::from_iter((first..).take(per_batch).map(event))))
            .await
            .unwrap();
    }
    for n in [0, 299, 1999, 4000, 4321, 5999] {
        assert_eq!(list(&mut wire, 6, time(n) as i64).await, (n as i64, time(n) as i64));
    }
    assert_eq!(list(&mut wire, 6, time(1999) as i64 + 1).await.0, 4000);
    assert_eq!(list(&mut wire, 6, time(6000) as i64).await, (-1, -1));
}

#[tokio::test]
async fn the_first_record_with_the_greatest_timestamp_is_found_among_those_that_are_kept() {
    const GREATEST: i64 = -3;
    let flags = vec!["--log-size=1MiB".into()];
    let kore = Kore::start_with(Options { flags, ..Kore::options(1) }).await;
    let mut wire = Wire::to(&kore, 0).await;
    until("it is empty", async || ask(&mut wire, 7, GREATEST).await == Ok((-1, -1))).await;
    let time = |n: u64| match n {
        3 => 9000,
        1500 | 1501 | 3000 => 8000,
        _ => n,
    };
    let event = |n| Event { created: Some(Timestamp(time(n))), ..Event::new("k", vec![7; 500]) };
    for first in (0..6000).step_by(100) {
        wire.produce(0, batch(&Vec::from_iter((first..first + 100).map(event)))).await.unwrap();
    }
    for (start, found) in [(0, 3), (4, 1500), (1502, 3000), (3001, 5999)] {
        wire.call(2, &super::admin::delete_before(start)).await;
        assert_eq!(list(&mut wire, 7, GREATEST).await, (found as i64, time(found) as i64));
    }
}

#[tokio::test]
async fn the_earliest_offset_can_be_fetched_from_a_new_node_that_lacks_its_history() {
    let flags = vec!["--log-size=1MiB".into(), "--catch-up-rate=256KiB".into()];
    let mut kore = Kore::start_uncompressed(Options { flags, ..Kore::options(3) }).await;
    // A node fills the holes of its oldest streams first, so this one keeps it busy.
    kore.client.drop_stream(STREAM).await.unwrap();
    kore.client.create_stream("archive", None, Retention::default()).await.unwrap();
    let retention = Retention { bytes: Some(200_000), ..Retention::default() };
    kore.client.create_stream(STREAM, None, retention).await.unwrap();
    let large = |partition| kore.event_on(partition, "x".repeat(100_000));
    for partition in (0..Kore::PARTITIONS).cycle().take(200) {
        kore.client.append("archive", large(partition)).await.unwrap();
    }
    let begins = async |kore: &Kore, node| {
        let fetch = Fetch { direct: true, ..Fetch::new(STREAM, StreamPartition(0), Start::OLDEST) };
        let answer = kore.plain(node).await.fetch(pb::FetchRequest::from(fetch)).await.unwrap();
        let page: Result<Page, NotAttempted> = answer.into_inner().try_into().unwrap();
        page.map_or(0, |page| page.first.0)
    };
    until("both of the others have dropped some", async || {
        kore.client.append(STREAM, large(0)).await.unwrap();
        begins(&kore, 1).await > 0 && begins(&kore, 2).await > 0
    })
    .await;

    kore.nodes.wipe(0).unwrap();
    kore.nodes.restart(0).unwrap();
    // Not until it is `ready`, for by then it has its history.
    until("it knows its leaders", async || {
        let status = kore.client.node_status(kore.nodes.address(0)).await;
        let replicas = status.map(|it| it.replicas).unwrap_or_default();
        !replicas.is_empty() && replicas.iter().all(|it| it.leader.is_some())
    })
    .await;
    let (mut wire, end) = (Wire::to(&kore, 0).await, kore.end(0).await.0 as i64);
    let mut earliest = 0;
    until("it answers", async || {
        let answer = ask(&mut wire, 6, -2).await;
        answer.inspect(|(offset, _)| earliest = *offset).is_ok()
    })
    .await;
    assert!(earliest > 0, "it begins at an offset that every replica has dropped");
    until("it has caught up", async || ask(&mut wire, 6, -1).await == Ok((end, -1))).await;
    // Retention may have moved on meanwhile, so a consumer asks again if it is out of range.
    until("the earliest can be fetched", async || {
        let Ok((earliest, _)) = ask(&mut wire, 6, -2).await else { return false };
        let answer = &wire.fetch(&fetch(&[(0, earliest)])).await[0];
        assert!(
            answer.error_code == Code::NotLeaderOrFollower.code() || answer.log_start_offset > 0
        );
        answer.error_code == 0 && records(answer)[0].offset == earliest
    })
    .await;
}

/// Earlier releases logged no deletion by retention, so a new replica learns of it only from its peers.
#[tokio::test]
async fn a_new_node_gives_no_earliest_offset_that_an_earlier_release_has_deleted() {
    const FIRST: i64 = 3;
    let flags = vec!["--log-size=1MiB".into(), "--catch-up-rate=256KiB".into()];
    let mut kore = Kore::start_uncompressed(Options { flags, ..Kore::options(3) }).await;
    // A node fills the holes of its oldest streams first, so this one keeps it busy.
    kore.client.drop_stream(STREAM).await.unwrap();
    for stream in ["archive", STREAM] {
        kore.client.create_stream(stream, None, Retention::default()).await.unwrap();
    }
    for _ in 0..2 * FIRST {
        kore.client.append(STREAM, kore.event_on(0, "paid")).await.unwrap();
    }
    for partition in (0..Kore::PARTITIONS).cycle().take(200) {
        let large = kore.event_on(partition, "x".repeat(100_000));
        kore.client.append("archive", large).await.unwrap();
    }
    let stream = kore.client.status().await.map.catalog.streams[STREAM];
    let floor = format!("events/{}-{}.1000000.{FIRST}.floor", stream.id.0, stream.first.0);
    for node in 0..3 {
        kore.nodes.stop(node);
        std::fs::write(kore.nodes.data_dir(node).join(&floor), "").unwrap();
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
    }

    kore.nodes.wipe(0).unwrap();
    kore.nodes.restart(0).unwrap();
    until("it knows its leaders", async || {
        let status = kore.client.node_status(kore.nodes.address(0)).await;
        let replicas = status.map(|it| it.replicas).unwrap_or_default();
        !replicas.is_empty() && replicas.iter().all(|it| it.leader.is_some())
    })
    .await;
    let (mut wire, mut earliest) = (Wire::to(&kore, 0).await, 0);
    until("it answers", async || {
        ask(&mut wire, 6, -2).await.inspect(|(offset, _)| earliest = *offset).is_ok()
    })
    .await;
    assert_eq!(earliest, FIRST);
}

#[tokio::test]
async fn a_change_stream_is_a_read_only_topic_with_tombstones() {
    use crate::changes::{CHANGES, HOLDS, with_holds};
    let kore = with_holds(1).await;
    let hold = kore_model::Key::new(HOLDS, kore.key_on(0, "hold").bytes);
    kore.client.put_with_ttl(hold.clone(), "30", Duration::from_millis(1)).await.unwrap();
    let end = async || kore.client.end_offset(CHANGES, StreamPartition(0)).await.unwrap().0;
    until("the hold has expired", async || end().await == 2).await;

    let (mut wire, mut request) = (Wire::to(&kore, 0).await, fetch(&[(0, 0)]));
    request.topics[0].topic = text(CHANGES);
    let fetched = records(&wire.fetch(&request).await[0]);
    let [put, expired] = &fetched[..] else { panic!("{fetched:?}") };
    assert_eq!((&put.key, &put.value), (&Some(hold.bytes), &Some("30".into())));
    assert_eq!((&expired.key, &expired.value), (&put.key, &None));
    assert_eq!(expired.headers[0], Some("expire".into()));

    let mut forged = produce(0, batch(&events(["forged"])));
    forged.topic_data[0].name = text(CHANGES);
    assert!(!appended(wire.call(PRODUCE, &forged).await).unwrap_err().is_retriable());
    assert_eq!(end().await, 2);
}
