//! Kafka's producers and native batches never put one key on two partitions unnoticed.

use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kore_local::Options;
use kore_model::{Event, Offset, PartitionId};

use super::wire::*;
use crate::support::{Kore, STREAM, until};

#[tokio::test]
async fn a_producer_must_hash_like_the_native_batches_that_came_first() {
    let kore = Kore::start(1).await;
    let (mut wire, event) = (Wire::to(&kore, 0).await, [kore.event_on(1, "paid")]);
    kore.client.append(STREAM, event[0].clone()).await.unwrap();

    assert_eq!(wire.produce(0, batch(&event)).await, Err(Code::InvalidRecord));
    assert_eq!(wire.produce(0, stamped(7, 0, 0, &event)).await, Err(Code::InvalidRecord));
    assert_eq!(kore.end(0).await, Offset(0));
    assert_eq!(wire.produce(1, batch(&event)).await, Ok(1));
    assert_eq!(wire.produce(0, batch(&[Event { key: None, ..event[0].clone() }])).await, Ok(0));

    kore.run(&format!("stream alter {STREAM} --key-placement any")).text();
    assert_eq!(wire.produce(0, batch(&event)).await, Ok(1));
}

#[tokio::test]
async fn a_native_batch_may_not_hash_the_keys_that_a_producer_has_placed() {
    let kore = Kore::start(1).await;
    let (mut wire, event) = (Wire::to(&kore, 0).await, [kore.event_on(1, "paid")]);
    until("it is stored", async || wire.produce(0, stamped(7, 0, 0, &event)).await == Ok(0)).await;
    until("so is this", async || wire.produce(2, stamped(8, 0, 0, &event)).await == Ok(0)).await;
    let more = (0..8).map(|n| Event::new(kore.key_on(1, &format!("shop{n}")).bytes, "paid"));
    for records in more.map(|event| batch(&[event])) {
        until("so are more keys", async || wire.produce(3, records.clone()).await.is_ok()).await;
    }

    let append = format!("stream append {STREAM} paid --key merchant");
    kore.run(&append).failed(4, &["murmur2_random", "--key-placement hashed"]);
    kore.run(&format!("{append} --partition 0")).text();

    kore.run(&format!("stream alter {STREAM} --key-placement hashed")).text();
    kore.run(&append).text();
    assert_eq!(wire.produce(0, stamped(7, 0, 0, &event)).await, Ok(0), "a retry is no new record");
    assert_eq!(wire.produce(0, stamped(7, 0, 1, &event)).await, Err(Code::InvalidRecord));
}

#[tokio::test]
async fn a_stray_record_takes_only_its_own_key_from_native_batches() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    let [stray, other] = [1, 2].map(|partition| [kore.event_on(partition, "paid")]);
    until("it is stored", async || wire.produce(0, batch(&stray)).await == Ok(0)).await;

    kore.client.append(STREAM, other[0].clone()).await.unwrap();
    assert_eq!(wire.produce(0, batch(&other)).await, Err(Code::InvalidRecord));
    assert!(!kore.client.append(STREAM, stray[0].clone()).await.unwrap_err().is_retryable());
    assert_eq!(wire.produce(0, batch(&stray)).await, Ok(1));

    kore.run(&format!("stream alter {STREAM} --key-placement hashed")).text();
    kore.client.append(STREAM, stray[0].clone()).await.unwrap();
    assert_eq!(wire.produce(0, batch(&stray)).await, Err(Code::InvalidRecord));
}

#[tokio::test]
async fn a_producer_that_has_yet_to_hear_of_new_partitions_is_not_refused() {
    let kore = Kore::start(1).await;
    kore.run(&format!("stream drop {STREAM} --yes")).text();
    kore.run(&format!("stream create {STREAM} --partitions 1")).text();
    let (mut wire, event) = (Wire::to(&kore, 0).await, [kore.event_on(1, "paid")]);
    kore.client.append(STREAM, event[0].clone()).await.unwrap();
    kore.run(&format!("stream alter {STREAM} --partitions {}", Kore::PARTITIONS)).text();

    assert_eq!(wire.produce(0, batch(&event)).await, Ok(1));
    assert_eq!(wire.produce(2, batch(&event)).await, Err(Code::InvalidRecord));
}

#[tokio::test]
async fn no_writer_chooses_for_an_open_stream_while_the_control_group_is_down() {
    let flags = vec!["--replicas=1".into()];
    let mut kore = Kore::start_with(Options { flags, ..Kore::options(3) }).await;
    kore.settle().await;
    let map = kore.client.describe().await.unwrap();
    let node_of = |partition| {
        let replica = map.placement(map.group_of(PartitionId(partition))).unwrap().replicas[0];
        kore.nodes.node_at(&map.members[&replica].address).unwrap()
    };
    let mut pairs = (0..Kore::PARTITIONS).flat_map(|a| (0..a).map(move |b| (a, b)));
    let (hashed, stray) = pairs.find(|&(a, b)| node_of(a) == node_of(b)).unwrap();
    let survivor = node_of(hashed);
    let (mut wire, event) = (Wire::to(&kore, survivor).await, [kore.event_on(hashed, "paid")]);
    let mut produce = async |events: &[Event]| wire.produce(stray as i32, batch(events)).await;
    let keyless = [Event { key: None, ..event[0].clone() }];
    until("the node has the stream", async || produce(&keyless).await.is_ok()).await;
    let others = || (0..3).filter(|&node| node != survivor);
    others().for_each(|node| kore.nodes.kill(node));

    assert_eq!(produce(&event).await, Err(Code::NotLeaderOrFollower));
    let hasty = kore.client.with_timeout(Duration::from_secs(4));
    assert!(hasty.append(STREAM, event[0].clone()).await.unwrap_err().is_retryable());
    assert_eq!(kore.end(hashed).await, Offset(0));

    others().for_each(|node| kore.nodes.restart(node).unwrap());
    until("one of them is served, and the other is refused", async || {
        let appended = kore.client.append(STREAM, event[0].clone()).await;
        match (appended, produce(&event).await) {
            (Ok(_), Ok(_)) => panic!("the key is split"),
            (Ok(_), Err(code)) => code == Code::InvalidRecord,
            (Err(error), produced) => !error.is_retryable() && produced.is_ok(),
        }
    })
    .await;
}
