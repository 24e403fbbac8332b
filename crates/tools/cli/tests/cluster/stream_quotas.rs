//! One stream cannot stop the others, and an operator can see what takes the space.

use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kore_client::{Fetch, Start};
use kore_model::{Batch, Event, Key, NotAttempted, Offset, Outcome, StreamPartition};
use serde_json::{Value, json};

use crate::kafka::wire::{self, PRODUCE, Wire};
use crate::support::{Kore, STREAM, committed, key, noise, until};

const EVENTS_PER_BATCH: usize = 100;

/// Appends until the stream is refused, and returns how many events committed.
async fn fill(kore: &Kore) -> usize {
    for batches in 0..2000 {
        let events = (0..EVENTS_PER_BATCH).map(|n| Event::new(n.to_string(), noise(1000)));
        if is_full(kore, events.fold(Batch::new(), |it, event| it.append(STREAM, event))).await {
            return batches * EVENTS_PER_BATCH;
        }
    }
    panic!("200 MB were taken");
}

/// Sends the batch until it commits, or is refused for a full stream.
async fn is_full(kore: &Kore, batch: Batch) -> bool {
    let id = kore.client.generate_id(&batch);
    let (batch, hasty) = (batch.with_id(id), kore.client.with_timeout(Duration::from_secs(2)));
    let mut is_full = false;
    until("it commits or its stream is full", async || {
        let outcome = hasty.commit_outcome(batch.clone()).await;
        is_full = matches!(outcome, Outcome::NotAttempted(NotAttempted::StreamFull { .. }));
        is_full || matches!(outcome, Outcome::Committed(_))
    })
    .await;
    is_full
}

async fn listed(kore: &Kore, noun: &str, size: impl Fn(&Value) -> &Value) -> u64 {
    let mut bytes = None;
    until("the size is known", async || {
        bytes = size(&kore.run(&format!("{noun} list --json")).json()).as_u64();
        bytes.is_some()
    })
    .await;
    bytes.unwrap()
}

#[tokio::test]
async fn a_stream_at_its_quota_is_refused_by_name_on_every_interface_and_loses_nothing() {
    let mut kore = Kore::start_with_http(3).await;
    kore.settle().await;
    kore.run("stream alter payments --quota 2MB").text();
    kore.run("stream create audit --quota 1GB").text();
    let events = fill(&kore).await;

    let why = "the stream `payments` has reached its disk quota";
    kore.run("stream append payments x --timeout 3s").failed(4, &[why, "--quota"]);
    let batch = json!({"parts": [{"append": {"stream": STREAM, "value": "x"}}]});
    let refusal = kore.http(0).send("POST", "/v1/batch?timeout=3s", Some(&batch)).await.unwrap();
    assert!(refusal.json(507)["reason"] == "stream_full" && refusal.text.contains(why));
    let unkeyed = Event { value: Some("x".into()), ..Event::default() };
    let request = wire::produce(0, wire::batch(&[unkeyed])).with_timeout_ms(3000);
    let response = Wire::to(&kore, 0).await.call(PRODUCE, &request).await;
    let message = response.responses[0].partition_responses[0].error_message.clone();
    assert_eq!(wire::appended(response), Err(Code::KafkaStorageError));
    assert!(message.unwrap().contains(why));

    let beside = Batch::new().put(key("order"), noise(5000)).append("audit", Event::new("k", "v"));
    committed(kore.client.commit_outcome(beside).await);
    let size = listed(&kore, "stream", |it| &it["streams"][1]["size_bytes"]).await;
    assert!(size >= 2_000_000 && (1000..1400).contains(&(size / events as u64)), "{size}");
    let size = listed(&kore, "table", |it| &it["size_bytes"]["orders"]).await;
    assert!((5000..5200).contains(&size), "{size}");
    assert!(kore.run("cluster status").stdout.contains("`payments` has reached its quota"));
    let http = kore.http(1);
    until("it reports the stream", async || http.metric("kore_streams_full").await == 1.0).await;
    assert_eq!(http.metric(r#"kore_stream_quota_bytes{stream="payments"}"#).await, 2e6);
    assert!(http.metric(r#"kore_stream_size_bytes{stream="payments"}"#).await >= 2e6);
    until("the console has the size", async || {
        let largest = &http.get("/console/overview").await.json(200)["streams"][0];
        largest["name"] == STREAM && largest["bytes"].as_u64() >= largest["quota"].as_u64()
    })
    .await;

    let mut stored = 0;
    for partition in 0..Kore::PARTITIONS {
        stored += kore.replay(partition).await.len();
    }
    assert_eq!(stored, events);
    kore.run("stream alter payments --quota none").text();
    kore.client.append(STREAM, Event::new("k", "v")).await.unwrap();
}

#[tokio::test]
async fn a_stream_with_no_quota_is_stopped_before_it_stops_the_others() {
    let mut options = Kore::options(3);
    options.flags.extend(["--disk-limit=96MiB".into(), "--log-size=4MiB".into()]);
    let kore = Kore::start_with(options).await;
    kore.run("stream create audit").text();
    fill(&kore).await;

    let beside = Batch::new().put(key("order"), "paid").append("audit", Event::new("k", "v"));
    committed(kore.client.commit_outcome(beside).await);
    let warning = "disk is over 60% full. The largest on it: stream payments.";
    until("the status names it", async || kore.run("cluster status").stdout.contains(warning))
        .await;
    kore.run("stream alter payments --retention 1s").text();
    until("the space is free", async || !kore.run("cluster status").stdout.contains(warning)).await;
    kore.client.append(STREAM, Event::new("k", "v")).await.unwrap();
}

#[tokio::test]
async fn a_stream_with_no_quota_is_stopped_though_it_has_under_half_of_the_disk() {
    let mut options = Kore::options(1);
    options.flags.extend(["--disk-limit=64MiB".into(), "--log-size=1MiB".into()]);
    let kore = Kore::start_with(options).await;
    kore.run("stream create audit").text();
    let event = |stream| Batch::new().append(stream, Event::new("k", noise(100_000)));
    for stream in ["audit"; 280].into_iter().chain([STREAM; 170]) {
        committed(kore.client.commit_outcome(event(stream)).await);
    }
    // The node measures its disk only a few times a second, and this disk is tiny.
    while !is_full(&kore, event(STREAM)).await {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    committed(kore.client.commit_outcome(event("audit").put(key("order"), "paid")).await);
}

#[tokio::test]
async fn a_stream_that_is_only_copied_to_a_crowded_disk_is_not_stopped() {
    let mut options = Kore::options(3);
    options.flags.extend(["--catch-up-rate=16MiB".into(), "--log-size=1MiB".into()]);
    let mut kore = Kore::start_with(options).await;
    kore.run("stream create audit").text();
    kore.nodes.kill(2);
    for stream in ["audit", STREAM].repeat(290) {
        let batch = Batch::new().append(stream, Event::new("k", noise(100_000)));
        committed(kore.client.commit_outcome(batch).await);
    }
    kore.nodes.options_mut().flags.push("--disk-limit=64MiB".into());
    kore.nodes.restart(2).unwrap();
    until("the copies crowd its disk", async || {
        let status = kore.run("cluster status").stdout;
        assert!(!status.contains("or is filling it"), "{status}");
        status.contains("is near its disk limit")
    })
    .await;
}

#[tokio::test]
async fn a_full_change_stream_refuses_puts_to_its_table_but_no_delete() {
    let (kore, hold) = (Kore::start(1).await, Key::new("holds", "7"));
    kore.run("table create holds --changes hold-changes").text();
    kore.run("stream alter hold-changes --quota 10KB").text();
    let put = || Batch::new().put(hold.clone(), noise(5000));
    until("a put is refused", async || is_full(&kore, put()).await).await;
    committed(kore.client.commit_outcome(Batch::new().delete(hold)).await);
}

#[tokio::test]
async fn a_node_that_holds_none_of_a_stream_does_not_report_it_as_full() {
    let mut kore = Kore::start(4).await;
    kore.settle().await;
    kore.run("stream create narrow --partitions 1 --quota 1GB").text();
    kore.run("stream alter payments --quota 0").text();
    let (full, mut reports) = (kore.client.map().catalog.streams[STREAM].id, Vec::new());
    until("every node has checked the quotas", async || {
        reports.clear();
        for node in 0..4 {
            let status = kore.plain(node).await.node_status(kore_wire::pb::Unit {}).await;
            reports.push(status.unwrap().into_inner().full_streams);
        }
        reports.iter().all(|it| it.contains(&full.0))
    })
    .await;
    assert_eq!(reports, [[full.0]; 4]);
}

#[tokio::test]
#[should_panic(expected = "known issue 2213")]
async fn a_clusters_only_stream_is_stopped_before_it_stops_the_tables() {
    let mut options = Kore::options(1);
    options.flags.extend(["--disk-limit=40MiB".into(), "--log-size=1MiB".into()]);
    let kore = Kore::start_with(options).await;
    let hasty = kore.client.with_timeout(Duration::from_secs(2));
    until("the stream is full", async || {
        let batch = Batch::new().append(STREAM, Event::new("k", noise(100_000)));
        let Outcome::NotAttempted(why) = hasty.commit_outcome(batch).await else { return false };
        assert!(!matches!(why, NotAttempted::NearLimit { .. }), "known issue 2213");
        matches!(why, NotAttempted::StreamFull { .. })
    })
    .await;
}

#[tokio::test]
async fn a_trim_makes_room_in_a_compacted_stream() {
    let kore = Kore::start(1).await;
    kore.run("stream create prices --partitions 1 --compact --quota 4MB").text();
    let price = |item| Batch::new().append("prices", Event::new(format!("{item}"), noise(100_000)));
    let mut count = 0;
    while !is_full(&kore, price(count)).await {
        count += 1;
    }
    until("the quota has had all of it compacted", async || {
        let last = Fetch::new("prices", StreamPartition(0), Start::Offset(Offset(count - 1)));
        kore.client.fetch(last).await.unwrap().replaced_before() == Offset(count)
    })
    .await;
    kore.run(&format!("stream trim prices --partition 0 --before {} --yes", count - 1)).text();
    until("there is room", async || !is_full(&kore, price(count)).await).await;
    assert_eq!(kore.run("stream fetch prices --json").text().lines().count(), 2);
}
