//! A batch is sent again after its chosen ID has been forgotten.

mod woken_node;

use std::time::{Duration, SystemTime};

use kore_client::{CommitFailure, Inspection};
use kore_local::{Options, network};
use kore_model::{Add, Batch, ClockState, Expect, Invalid, Outcome, RequestId, UnknownOutcome};
use kore_wire::{CallOptions, pb};
use serde_json::{Value, json};

use crate::clocks::{HOUR, WallClock, until_all_are};
use crate::support::http::Http;
use crate::support::{Kore, TABLE, TEST_TIMEOUT, key, until};

const DAY: Duration = Duration::from_secs(24 * 3600);
const BRIEF: Duration = Duration::from_secs(10);
const TOO_OLD: Outcome = Outcome::Unknown(UnknownOutcome::TooOld);

fn payment(name: &'static str, first_sent: SystemTime, keep: Duration) -> Batch {
    let id = RequestId::chosen(name.into(), first_sent, keep);
    Batch::new().add(key("paid"), Add::unbounded(1)).with_id(id)
}

fn add(key: &str, delta: i64) -> Value {
    json!({ "parts": [{ "add": { "table": TABLE, "key": key, "delta": delta } }] })
}

fn dated(http: &Http, name: &str, first_sent: SystemTime) -> Http {
    let sent = humantime::format_rfc3339_millis(first_sent).to_string();
    http.with("idempotency-key", name).with("idempotency-first-sent", &sent)
}

async fn until_forgotten(kore: &Kore, name: &'static str) {
    let id = RequestId::undated(name.into(), DAY);
    let is_forgotten = async || kore.client.inspect(id.clone()).await == Ok(Inspection::NoOutcome);
    until("the ID is forgotten", is_forgotten).await;
}

#[tokio::test]
async fn a_chosen_id_is_refused_without_its_first_send_unless_it_is_undated_and_kept_for_long() {
    let kore = Kore::start_with_http(1).await;
    let pay =
        |flags: &str| kore.run(&format!("batch --add {TABLE} paid 1 --request-id pay {flags}"));
    pay("").failed(2, &["--first-sent", "--keep"]);
    assert!(pay("--keep 9m").stderr.contains("at least 10 minutes"));

    let keyed = kore.http(0).with("idempotency-key", "pay");
    let refusal = keyed.batch(&add("paid", 1)).await.json(400).to_string();
    assert!(refusal.contains("Idempotency-First-Sent") && refusal.contains("Idempotency-Keep"));
    let refusal = keyed.with("idempotency-keep", "30s").batch(&add("paid", 1)).await.json(400);
    assert!(refusal.to_string().contains("at least 10 minutes"), "{refusal}");

    for direct in [false, true] {
        for (undated, keep_ms, words) in [
            (false, 3_600_000, ["first_sent_ms", "undated"]),
            (true, 30_000, ["10 minutes", "first send"]),
        ] {
            let id = pb::ChosenId { name: "pay".into(), keep_ms, undated, ..Default::default() };
            let id = Some(pb::RequestId { kind: Some(pb::request_id::Kind::Chosen(id)) });
            let batch = pb::Batch { id, ..payment("pay", SystemTime::now(), DAY).into() };
            let options = Some(CallOptions { direct, ..CallOptions::new(TEST_TIMEOUT) }.into());
            let request = Some(pb::call::Request::Batch(batch));
            let calls = futures::stream::iter([pb::Call { correlation_id: 1, options, request }]);
            let mut answers = kore.plain(0).await.pipeline(calls).await.unwrap();
            let answer = format!("{:?}", answers.get_mut().message().await);
            assert!(words.iter().all(|it| answer.contains(it)), "{answer}");
        }
    }
    assert_eq!(kore.value(&key("paid")).await, None);
    pay("--keep 10m").text();
    assert!(pay("--keep 10m").text().contains("this is a replay"));
}

/// A fast clock dates the first send, so the retry looks young once the time to keep has passed.
#[tokio::test]
async fn a_forgotten_id_is_too_old_for_a_retry_a_cancel_and_an_inspection_on_every_interface() {
    let (kore, sent) = (Kore::start_with_http(1).await, SystemTime::now() + BRIEF);
    let batch = payment("pay", sent, Duration::from_secs(1));
    let id = batch.id.clone().unwrap();
    kore.client.commit(batch.clone()).await.unwrap();
    until_forgotten(&kore, "pay").await;

    assert_eq!(kore.client.inspect(id.clone()).await, Ok(Inspection::Forgotten));
    assert_eq!(kore.client.cancel(id).await, Err(UnknownOutcome::TooOld.into()));
    assert_eq!(kore.client.commit_outcome(batch.clone()).await, TOO_OLD);
    let http = dated(&kore.http(0), "pay", sent).with("idempotency-keep", "1s");
    for answer in [
        http.get("/v1/batch/outcome").await,
        http.send("POST", "/v1/batch/cancel", None).await.unwrap(),
        http.batch(&add("paid", 1)).await,
    ] {
        assert_eq!(answer.json(504)["reason"], "too_old");
    }
    let flags = format!("pay --keep 1s --first-sent {}", humantime::format_rfc3339_millis(sent));
    for verb in ["inspect", "cancel", &format!("--add {TABLE} paid 1 --request-id")] {
        kore.run(&format!("batch {verb} {flags}"))
            .failed(5, &["may have committed, and will not now"]);
    }
    // By a default time to keep, the ID would be young, and so be cancelled or run again.
    let unkept = dated(&kore.http(0), "pay", sent).send("POST", "/v1/batch/cancel", None).await;
    assert!(unkept.unwrap().json(400).to_string().contains("Idempotency-Keep"));
    let unkept = dated(&kore.http(0), "pay", sent);
    for answer in [unkept.batch(&add("paid", 1)).await, unkept.get("/v1/batch/outcome").await] {
        assert!(answer.json(400).to_string().contains("Idempotency-Keep"));
    }
    let invalid = json!({ "parts": [{ "put": { "table": "missing", "key": "k", "value": "1" } }] });
    assert!(unkept.batch(&invalid).await.json(400).to_string().contains("Idempotency-Keep"));
    for verb in ["cancel", &format!("--add {TABLE} paid 1 --request-id")] {
        kore.run(&format!("batch {verb} {}", flags.replace("--keep 1s ", "")))
            .failed(2, &["--keep"]);
    }
    let request = pb::BatchRequest { batch: Some(batch.into()), options: None };
    assert!(kore.plain(0).await.batch(request).await.unwrap_err().message().contains("too old"));
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

#[tokio::test]
async fn a_late_retry_gets_no_outcome_of_another_batch_or_of_a_later_use_of_its_name() {
    let (kore, now) = (Kore::start_with_http(3).await, SystemTime::now());
    let send = async |node: usize, name: &str, delta: i64, age: Duration| {
        dated(&kore.http(node), name, now - age).batch(&add("paid", delta)).await
    };
    send(0, "k", 1, DAY / 2).await.json(200);
    let cancel = dated(&kore.http(0), "cancelled", now).with("idempotency-keep", "24h");
    cancel.send("POST", "/v1/batch/cancel", None).await.unwrap().json(409);
    for node in 0..3 {
        assert_eq!(send(node, "k", 2, DAY / 2).await.json(422)["reason"], "id_reused");
        assert_eq!(send(node, "k", 1, DAY / 2).await.json(200)["replayed"], true);
        assert_eq!(send(node, "k", 1, 2 * DAY).await.json(504)["reason"], "too_old");
        for name in ["k", "cancelled", "unused"] {
            assert_eq!(send(node, name, 2, 2 * DAY).await.json(504)["reason"], "too_old");
        }
    }
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

#[tokio::test]
async fn a_first_send_far_in_the_future_is_refused_and_hides_no_outcome() {
    let (kore, now) = (Kore::start(1).await, SystemTime::now());
    let error = kore.client.commit(payment("pay", now + 2 * DAY, DAY)).await.unwrap_err();
    assert_eq!(error.failure, CommitFailure::NotAttempted(Invalid::IdFromFuture.into()));
    // Other partitions vote against these, which must not become the outcome of the name.
    for name in ["a", "b", "c", "d", "e", "f", "pay"] {
        let fail = |batch: Batch, n: u32| batch.expect(key(n.to_string()), Expect::Present);
        let error = kore.client.commit((0..20).fold(payment(name, now + 2 * DAY, DAY), fail)).await;
        let refusal = CommitFailure::NotAttempted(Invalid::IdFromFuture.into());
        assert_eq!(error.unwrap_err().failure, refusal);
    }
    kore.client.commit(payment("pay", now + DAY / 2, DAY)).await.unwrap();
    assert!(kore.client.commit(payment("pay", now + 2 * DAY, DAY)).await.unwrap().is_replay);
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

/// The log's highest time stays ahead of the client's right clock.
#[tokio::test]
async fn a_cluster_whose_time_is_set_back_takes_new_ids_and_none_that_was_too_old() {
    let Some((clock, mut kore)) = WallClock::found_with(2 * HOUR, Kore::options(3)).await else {
        return;
    };
    let early = payment("early", SystemTime::now(), 60 * BRIEF);
    assert_eq!(kore.client.commit_outcome(early.clone()).await, TOO_OLD);
    clock.set(0);
    until_all_are(&kore, ClockState::Holding).await;
    kore.run("cluster accept-clocks --yes").text();
    until_all_are(&kore, ClockState::Following).await;
    for name in ["new", "after a restart"] {
        kore.client.commit(payment(name, SystemTime::now(), 60 * BRIEF)).await.unwrap();
        assert_eq!(kore.client.commit_outcome(early.clone()).await, TOO_OLD);
        kore.nodes.kill(0);
        kore.nodes.restart(0).unwrap();
        kore.settle().await;
    }
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "2");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retry_that_waits_at_a_cut_off_node_does_not_outlive_its_id() {
    if !network::is_enclosed() {
        return network::run_test_enclosed(
            "late_retries::a_retry_that_waits_at_a_cut_off_node_does_not_outlive_its_id",
        );
    }
    let hosts = network::build(3).unwrap();
    let flags = vec!["--http-listen=0.0.0.0:8421".into()];
    let kore = Kore::start_with(Options { hosts, flags, ..Kore::options(3) }).await;
    let address = format!("{}:8421", kore.nodes.address(0).split_once(':').unwrap().0);
    let http =
        dated(&Http::new(&address), "pay", SystemTime::now()).with("idempotency-keep", "10s");
    http.batch(&add("paid", 1)).await.json(200);
    network::isolate(0, 3).unwrap();
    let heal = async {
        until_forgotten(&kore, "pay").await;
        network::heal(0).unwrap();
    };
    let retry = async {
        until("it knows no leader", async || {
            let status = kore.client.node_status(kore.nodes.address(0)).await.unwrap();
            status.replicas.iter().all(|it| it.leader.is_none())
        })
        .await;
        http.batch(&add("paid", 1)).await
    };
    tokio::join!(retry, heal);
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

#[tokio::test]
async fn a_jump_of_all_wall_clocks_cancels_no_fresh_batch() {
    let options = Options { reserves_http: true, ..Kore::options(3) };
    let Some((clock, kore)) = WallClock::found_with(0, options).await else { return };
    clock.set(HOUR);
    until_all_are(&kore, ClockState::Holding).await;
    let http = dated(&kore.http(0), "k", SystemTime::now()).with("idempotency-keep", "30m");
    http.batch(&add("paid", 1)).await.json(200);
}

#[tokio::test]
async fn one_nodes_wrong_clock_makes_no_retry_late() {
    let Some(clock) = WallClock::new(0) else { return };
    let mut kore = Kore::start_with_http(3).await;
    kore.nodes.kill(0);
    kore.nodes.options_mut().env = clock.env();
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    clock.set(HOUR);
    until("its clock is ahead", async || {
        let status = kore.client.node_status(kore.nodes.address(0)).await;
        status.is_ok_and(|it| it.clocks.own_ahead_ms > 1000 * HOUR / 2)
    })
    .await;
    let http = dated(&kore.http(0), "k", SystemTime::now()).with("idempotency-keep", "10m");
    http.batch(&add("paid", 1)).await.json(200);
}
