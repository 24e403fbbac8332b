//! A node that cannot keep up refuses the excess, and says so in the way of each protocol.

use std::time::{Duration, Instant};

use kore_local::Options;
use kore_model::{Batch, Request};
use kore_wire::{Call, CallOptions, framed};
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::kafka::wire::{self, PRODUCE, Wire};
use crate::support::{Kore, STREAM, TABLE, TEST_TIMEOUT, key, until};

/// Sends gets as fast as the node reads them, and heeds no share. An iteration reads several times as many
/// as it starts, so this overloads a node on any machine.
async fn flood(address: String) {
    let (mut responses, mut socket) = TcpStream::connect(address).await.unwrap().into_split();
    let (options, mut calls) =
        (CallOptions { direct: true, ..CallOptions::new(TEST_TIMEOUT) }, Vec::new());
    for correlation_id in 0..10_000 {
        framed::put_call(
            &Call { correlation_id, options, request: Request::Get(key("k")) },
            &mut calls,
        );
    }
    socket.write_all(&framed::MAGIC).await.unwrap();
    let writing = async { while socket.write_all(&calls).await.is_ok() {} };
    tokio::join!(writing, async { copy(&mut responses, &mut sink()).await.ok() });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_overloaded_node_slows_every_protocol_and_still_serves_operators_and_consumers() {
    let options =
        Options { partitions: 1, shards: Some(1), reserves_http: true, ..Kore::options(1) };
    let kore = Kore::start_with(options).await;
    let (http, mut kafka) = (kore.http(0), Wire::to(&kore, 0).await);
    let mut throttle_ms = async || {
        kafka
            .call(PRODUCE, &wire::produce(0, wire::batch(&wire::events([1]))))
            .await
            .throttle_time_ms
    };
    assert_eq!(throttle_ms().await, 0);
    let began = Instant::now();
    let mut floods = JoinSet::from_iter((0..2).map(|_| flood(kore.nodes.address(0).into())));

    until("the gate closes", async || http.metric("kore_admitted_ratio").await < 1.0).await;
    assert!(began.elapsed() > Duration::from_millis(2500), "a bulk load was refused too soon");
    until("the share falls", async || http.metric("kore_admitted_ratio").await < 0.3).await;
    until("HTTP says to retry later", async || {
        let answer = http.get(&format!("/v1/tables/{TABLE}/keys/k")).await;
        answer.status == 429 && answer.headers["retry-after"] == "1"
    })
    .await;
    until("Kafka's producer is throttled", async || throttle_ms().await > 0).await;

    kore.client.create_table("more").await.unwrap();
    let mut consumer = kore.client.consumer("ledger", STREAM).join().await.unwrap();
    while consumer.poll().await.unwrap().is_empty() {}
    consumer.commit(Batch::new().put(key("posted"), "1")).await.unwrap();

    for _ in 0..5 {
        kore.feed(&format!("table import {TABLE} -"), b"key,value\nimported,1\n").text();
    }

    floods.shutdown().await;
    until("the share is whole again", async || http.metric("kore_admitted_ratio").await == 1.0)
        .await;
    until("nothing is throttled", async || throttle_ms().await == 0).await;
}
