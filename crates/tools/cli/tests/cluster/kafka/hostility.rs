//! Whatever one connection sends, the others are served.

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::*;
use kore_model::{Event, Offset, limits};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::wire::*;
use crate::support::{Kore, soon};

fn framed(parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&(body.len() as u32).to_be_bytes(), &body[..]].concat()
}

#[tokio::test]
async fn a_malformed_or_oversized_request_ends_its_own_connection() {
    let kore = Kore::start(1).await;
    let mut bystander = Wire::to(&kore, 0).await;
    let metadata: &[u8] = &[0, 3, 0, 1, 0, 0, 0, 7, 0, 0];
    let mut long_name = fetch(&[(0, 0); 10_000]);
    long_name.topics[0].topic = text("x".repeat(10 << 20));
    let attacks = [
        b"GET / HTTP/1.1\r\n\r\n".into(),
        (-1_i32).to_be_bytes().into(),
        framed(&[]),
        framed(&[&[0x7f, 0x7f], &metadata[2..]]),
        framed(&[&[0, 3, 0, 99], &metadata[4..]]),
        framed(&[metadata, &i32::MAX.to_be_bytes()]),
        // Each of these names would take forty times its two bytes.
        framed(&[metadata, &(16_i32 << 20).to_be_bytes(), &vec![0; 32 << 20]]),
        frame(FETCH, &long_name),
    ];
    for (offset, attack) in (0..).zip(attacks) {
        let mut socket = Wire::to(&kore, 0).await.socket;
        _ = socket.write_all(&attack).await;
        assert!(!soon(socket.read(&mut [0])).await.is_ok_and(|count| count > 0), "attack {offset}");
        assert_eq!(bystander.produce(0, batch(&events([offset]))).await, Ok(offset));
    }
}

#[tokio::test]
async fn a_bad_record_batch_is_refused_and_writes_nothing() {
    let kore = Kore::start(1).await;
    let (mut wire, sound) = (Wire::to(&kore, 0).await, batch(&events(0..3)));
    let sized = |bytes| Event::new("", vec![0; bytes]);
    let mut flipped = Vec::from(sound.clone());
    flipped[70] ^= 1;
    for (records, code) in [
        (Bytes::new(), Code::InvalidRecord),
        (flipped.into(), Code::CorruptMessage),
        (sound.repeat(2).into(), Code::InvalidRecord),
        (altered(sound.clone(), |bytes| bytes[16] = 1), Code::InvalidRecord),
        (altered(sound.clone(), |bytes| bytes.truncate(80)), Code::InvalidRecord),
        (altered(sound.clone(), |bytes| bytes[22] = 1), Code::InvalidRecord),
        (altered(sound.clone(), |bytes| bytes[22] = 7), Code::UnsupportedCompressionType),
        (batch(&[sized(limits::EVENT_BYTES + 1)]), Code::MessageTooLarge),
        (zstd(batch(&vec![sized(1 << 20); 64])), Code::MessageTooLarge),
    ] {
        assert_eq!(wire.produce(0, records).await, Err(code));
    }
    assert_eq!(kore.end(0).await, Offset(0));
    assert_eq!(wire.produce(0, sound).await, Ok(0));
}

#[tokio::test]
async fn clients_that_stall_or_only_claim_to_be_large_cost_the_others_nothing() {
    let kore = Kore::start(1).await;
    let mut bystander = Wire::to(&kore, 0).await;
    let large = batch(&[Event::new("", vec![7; 1_000_000])]);
    for offset in 0..10 {
        assert_eq!(bystander.produce(0, large.clone()).await, Ok(offset));
    }
    let mut stalled = Vec::new();
    for _ in 0..100 {
        let (mut boaster, mut deaf) = (Wire::to(&kore, 0).await, Wire::to(&kore, 0).await);
        boaster.socket.write_all(&(100_u32 << 20).to_be_bytes()).await.unwrap();
        deaf.socket.write_all(&frame(FETCH, &fetch(&[(0, 0)])).repeat(20)).await.unwrap();
        stalled.extend([boaster, deaf]);
    }
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(bystander.produce(0, large).await, Ok(10));
    assert_eq!(records(&bystander.fetch(&fetch(&[(0, 10)])).await[0]).len(), 1);
}

#[tokio::test]
async fn a_client_from_the_future_is_told_which_versions_to_use() {
    let kore = Kore::start(1).await;
    let mut wire = Wire::to(&kore, 0).await;
    wire.socket.write_all(&framed(&[&[0, 18, 0, 99, 0, 0, 0, 18, 0, 0, 0]])).await.unwrap();
    let answer = wire.receive::<ApiVersionsRequest>(0).await;
    assert_eq!(result(answer.error_code), Err(Code::UnsupportedVersion));
    // franz-go would make do with a whole list, and so never hear of the features.
    let offered = Vec::from_iter(answer.api_keys.iter().map(|offer| offer.api_key));
    assert_eq!(offered, [ApiKey::ApiVersions as i16]);
}
