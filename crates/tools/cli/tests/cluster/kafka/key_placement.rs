//! Kafka's producers and native batches never put one key on two partitions unnoticed.

use kafka_protocol::ResponseError as Code;
use kore_model::{Event, Offset};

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

    let append = format!("stream append {STREAM} paid --key merchant");
    kore.run(&append).failed(4, &["murmur2_random", "--key-placement hashed"]);
    kore.run(&format!("{append} --partition 0")).text();

    kore.run(&format!("stream alter {STREAM} --key-placement hashed")).text();
    kore.run(&append).text();
    assert_eq!(wire.produce(0, stamped(7, 0, 0, &event)).await, Ok(0), "a retry is no new record");
    assert_eq!(wire.produce(0, stamped(7, 0, 1, &event)).await, Err(Code::InvalidRecord));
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
