//! A transaction never commits without a record that was refused, whatever its client makes of the refusal.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::AddOffsetsToTxnRequest;
use kore_local::Options;
use kore_model::{Event, Offset};

use super::admin::edit;
use super::transactions::{GROUP, Producer, committed, insist, offset_commit};
use super::wire::*;
use crate::support::{Kore, STREAM};

fn sized(bytes: usize) -> Event {
    Event::new("key", vec![0; bytes])
}

async fn expect_no_commit(kore: &Kore, mut producer: Producer) {
    producer.send_offset(None, 7).await.unwrap();
    assert_eq!(producer.end(true).await, Err(Code::ProducerFenced));
    assert_eq!((kore.end(1).await, committed(&mut producer.wire).await), (Offset(0), -1));
}

#[tokio::test]
async fn a_transaction_that_passes_its_size_limit_can_only_abort() {
    let flags = vec!["--memory-limit=512MiB".into()];
    let kore = Kore::start_with(Options { flags, ..Kore::options(1) }).await;
    let mut producer = Producer::new(&kore, false).await;
    let refusal = loop {
        if let Err(code) = producer.send(1, &[sized(3 << 20)]).await {
            break code;
        }
    };
    assert_eq!(refusal, Code::RecordListTooLarge);
    expect_no_commit(&kore, producer).await;
}

#[tokio::test]
async fn a_transaction_with_any_other_refused_record_can_only_abort() {
    let kore = Kore::start(1).await;
    let limits = [(0, "max.message.bytes", "1000"), (0, "cleanup.policy", "compact")];
    let altered = Wire::to(&kore, 0).await.call(1, &edit(STREAM, &limits)).await;
    assert_eq!(altered.responses[0].error_code, 0);
    for is_new in [false, true] {
        for (refused, code) in [
            (vec![sized(2000)], Code::MessageTooLarge),
            (vec![sized(600), sized(600)], Code::MessageTooLarge),
            (vec![Event { key: None, ..sized(1) }], Code::InvalidRecord),
        ] {
            let mut producer = Producer::new(&kore, is_new).await;
            producer.send(1, &[sized(1)]).await.unwrap();
            assert_eq!(producer.send(0, &refused).await, Err(code));
            expect_no_commit(&kore, producer).await;
        }
    }

    // Java's producer splits a record batch that is too large.
    let mut producer = Producer::new(&kore, true).await;
    assert_eq!(producer.send(0, &[sized(600), sized(600)]).await, Err(Code::MessageTooLarge));
    for _ in 0..2 {
        producer.send(0, &[sized(600)]).await.unwrap();
    }
    assert_eq!((producer.end(true).await, kore.end(0).await), (Ok(()), Offset(2)));
}

/// aiokafka's sequence numbers have such a gap after a refusal and an abort.
#[tokio::test]
async fn a_transaction_whose_records_were_refused_after_a_gap_can_only_abort() {
    let kore = Kore::start(1).await;
    let mut producer = Producer::new(&kore, false).await;
    producer.send(1, &[sized(1)]).await.unwrap();
    let (version, request) = producer.produce(1, 5, &[sized(1)]);
    let code = |it: &kafka_protocol::messages::ProduceResponse| {
        it.responses[0].partition_responses[0].error_code
    };
    let sent = insist(&mut producer.wire, version, &request, code).await;
    assert_eq!(sent.map(drop), Err(Code::OutOfOrderSequenceNumber));
    expect_no_commit(&kore, producer).await;
}

/// KafkaJS sends version 1, kafka-python 2 version 2, and franz-go 1.18 version 3.
#[tokio::test]
async fn offsets_after_an_abort_are_sent_back_only_in_a_way_that_their_client_survives() {
    let kore = Kore::start(1).await;
    let (mut producer, mut to_group) =
        (Producer::new(&kore, false).await, Wire::to(&kore, 0).await);
    committed(&mut to_group).await;
    let (id, epoch) = (producer.id, producer.epoch);
    let add = AddOffsetsToTxnRequest::default().with_transactional_id(text("tx"));
    let add = add.with_group_id(text(GROUP)).with_producer_id(id).with_producer_epoch(epoch);
    let offsets = offset_commit(GROUP, 1).with_producer_id(id).with_producer_epoch(epoch);
    for (version, deferral) in [
        (1, Err(Code::UnknownTopicOrPartition)),
        (2, Ok(())),
        (3, Err(Code::CoordinatorLoadInProgress)),
    ] {
        producer.add_partition(0).await.unwrap();
        producer.end(false).await.unwrap();
        insist(&mut producer.wire, 1, &add, |it| it.error_code).await.unwrap();
        let answer = to_group.call(version, &offsets).await;
        assert_eq!(result(answer.topics[0].partitions[0].error_code), deferral);
    }
}
