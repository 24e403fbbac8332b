//! A batch is sent again after its chosen ID has been forgotten.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use kore_client::{CommitFailure, Inspection};
use kore_local::{Options, network};
use kore_model::{
    AbortReason, Add, Batch, ClockState, Invalid, Outcome, RequestId, Timestamp, UnknownOutcome,
};
use kore_wire::{CallOptions, pb};
use serde_json::json;

use crate::clocks::{HOUR, WallClock, until_all_are};
use crate::support::http::Http;
use crate::support::{Kore, TABLE, TEST_TIMEOUT, key, until};

const DAY: Duration = Duration::from_secs(24 * 3600);

fn sent_ago(batch: Batch, age: Duration) -> Batch {
    Batch { first_sent: Some(Timestamp(0) + (UNIX_EPOCH.elapsed().unwrap() - age)), ..batch }
}

/// The present, by nearly the fastest clock that a node believes.
fn by_a_fast_clock() -> String {
    humantime::format_rfc3339_millis(SystemTime::now() + Duration::from_secs(9)).to_string()
}

fn id() -> RequestId {
    RequestId::chosen("pay".into(), Duration::from_secs(5))
}

fn payment() -> Batch {
    Batch::new().add(key("paid"), Add::unbounded(1)).with_id(id())
}

/// The payment commits, unless it has already, and its ID is then forgotten.
async fn pay_and_forget(kore: &Kore) {
    until("it has committed", async || {
        kore.value(&key("paid")).await.is_some() || kore.client.commit(payment()).await.is_ok()
    })
    .await;
    let is_forgotten = async || kore.client.inspect(id()).await == Ok(Inspection::NoOutcome);
    until("the ID is forgotten", is_forgotten).await;
}

#[tokio::test]
async fn the_batch_of_an_unknown_outcome_does_not_run_again_once_its_id_is_forgotten() {
    let mut kore = Kore::start(1).await;
    kore.value(&key("paid")).await;
    kore.nodes.freeze(0);
    let error =
        kore.client.with_timeout(Duration::from_secs(2)).commit(payment()).await.unwrap_err();
    kore.nodes.thaw(0);
    assert!(error.is_unknown(), "{error}");
    pay_and_forget(&kore).await;
    let (paid, retry) =
        (kore.value(&key("paid")).await, kore.client.commit(error.batch().clone()).await);
    assert_eq!(retry.unwrap_err().failure, CommitFailure::Unknown(UnknownOutcome::TooOld));
    assert_eq!(kore.value(&key("paid")).await, paid);
}

#[tokio::test]
async fn http_does_not_run_a_late_retry_that_says_when_it_was_first_sent() {
    let kore = Kore::start_with_http(1).await;
    let send = async |key: &str, hours: u32| {
        let sent = humantime::format_rfc3339(SystemTime::now() - Duration::from_secs(3600) * hours);
        let http = kore
            .http(0)
            .with("idempotency-key", key)
            .with("idempotency-first-sent", &sent.to_string());
        http.batch(&json!({ "parts": [{ "add": { "table": TABLE, "key": "paid", "delta": 1 } }] }))
            .await
    };
    send("in time", 23).await.json(200);
    assert_eq!(send("in time", 25).await.json(200)["replayed"], true);
    assert_eq!(send("late", 25).await.json(504)["reason"], "too_old");
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

#[tokio::test]
async fn a_late_retry_gets_no_outcome_of_another_batch() {
    let kore = Kore::start_with_http(3).await;
    let send = async |node: usize, delta: i64, age: Duration| {
        let sent = humantime::format_rfc3339(SystemTime::now() - age).to_string();
        let http =
            kore.http(node).with("idempotency-key", "k").with("idempotency-first-sent", &sent);
        let add = json!({ "add": { "table": TABLE, "key": "paid", "delta": delta } });
        http.batch(&json!({ "parts": [add] })).await
    };
    send(0, 1, Duration::ZERO).await.json(200);
    for node in 0..3 {
        assert_eq!(send(node, 2, DAY).await.json(422)["reason"], "id_reused");
        assert_eq!(send(node, 1, DAY).await.json(200)["replayed"], true);
    }
    // The ID is at home in one of these, and away in the others.
    for partition in 0..Kore::PARTITIONS {
        let id = RequestId::chosen(kore.key_on(0, &format!("id {partition}")).bytes, DAY);
        let put =
            |value| Batch::new().put(kore.key_on(partition, "order"), value).with_id(id.clone());
        let first = kore.client.commit(put("paid")).await.unwrap().receipt;
        let other = kore.client.commit(sent_ago(put("refunded"), DAY)).await.unwrap_err();
        assert_eq!(other.failure, CommitFailure::NotAttempted(Invalid::IdReused.into()));
        assert_eq!(kore.client.commit(sent_ago(put("paid"), DAY)).await.unwrap().receipt, first);
    }
}

#[tokio::test]
async fn no_call_runs_a_late_retry_until_it_has_a_new_id() {
    let kore = Kore::start(1).await;
    let id = |name: &'static str| RequestId::chosen(name.into(), DAY);
    let late = |name, age| sent_ago(payment().with_id(id(name)), age);
    let too_old = Outcome::Unknown(UnknownOutcome::TooOld);
    assert_eq!(kore.client.commit_outcome(late("a", DAY)).await, too_old);
    assert_eq!(kore.client.commit_with_report(late("b", DAY)).await.outcome, too_old);
    let replay = Batch { only_replays: true, ..payment() };
    assert_eq!(kore.client.commit_outcome(replay).await, too_old);
    let error = kore.client.commit(late("c", DAY - Duration::from_secs(120))).await.unwrap_err();
    assert_eq!(error.failure, CommitFailure::Aborted(AbortReason::Cancelled));
    kore.client.commit(error.batch().clone().with_id(id("d"))).await.unwrap();
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

#[tokio::test]
async fn a_first_send_in_the_future_does_not_make_a_retry_fresh() {
    let kore = Kore::start_with_http(1).await;
    let sent = humantime::format_rfc3339(SystemTime::now() + DAY).to_string();
    let http = kore.http(0).with("idempotency-key", "k").with("idempotency-first-sent", &sent);
    let add = json!({ "add": { "table": TABLE, "key": "paid", "delta": 1 } });
    assert_eq!(http.batch(&json!({ "parts": [add] })).await.json(504)["reason"], "too_old");
    let batch = Batch { first_sent: kore_wire::parse_time(&sent), ..payment() };
    assert_eq!(kore.client.commit_outcome(batch).await, Outcome::Unknown(UnknownOutcome::TooOld));
    assert_eq!(kore.value(&key("paid")).await, None);
}

#[tokio::test]
async fn a_callers_clock_that_is_a_little_fast_does_not_make_a_retry_fresh() {
    let kore = Kore::start_with_http(1).await;
    let sent = by_a_fast_clock();
    pay_and_forget(&kore).await;
    let http = || {
        let http = kore.http(0).with("idempotency-key", "pay").with("idempotency-keep", "5s");
        http.with("idempotency-first-sent", &sent)
    };
    let add = json!({ "add": { "table": TABLE, "key": "paid", "delta": 1 } });
    assert_eq!(http().batch(&json!({ "parts": [add] })).await.json(504)["reason"], "too_old");
    let cancelled = http().send("POST", "/v1/batch/cancel", None).await.unwrap();
    assert_eq!(cancelled.json(504)["reason"], "too_old");
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

#[tokio::test]
async fn a_library_allows_for_a_fast_clock_though_the_id_is_kept_briefly() {
    let kore = Kore::start_with_http(1).await;
    pay_and_forget(&kore).await;
    // A clock that was fast by the ID's five seconds dated the first send at the present.
    // A busy machine can make a copy too old by itself, so the retry is repeated.
    for _ in 0..5 {
        _ = kore.client.commit_outcome(sent_ago(payment(), Duration::ZERO)).await;
    }
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

#[tokio::test]
async fn the_command_allows_for_a_fast_clock_though_the_id_is_kept_briefly() {
    let kore = Kore::start(1).await;
    pay_and_forget(&kore).await;
    let sent = humantime::format_rfc3339_millis(SystemTime::now() + Duration::from_secs(3));
    let retry = format!("--request-id pay --keep 5s --first-sent {sent}");
    kore.run(&format!("batch --add {TABLE} paid 1 {retry}"))
        .failed(5, &["may have committed, and will not now"]);
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

#[tokio::test]
async fn an_inspection_over_http_does_not_call_an_id_too_old_that_can_still_commit() {
    let kore = Kore::start_with_http(1).await;
    let sent = humantime::format_rfc3339(SystemTime::now() + DAY).to_string();
    let http = kore.http(0).with("idempotency-key", "k").with("idempotency-first-sent", &sent);
    assert_eq!(http.get("/v1/batch/outcome").await.json(404)["reason"], "no_outcome");
}

#[tokio::test]
async fn an_inspection_over_http_calls_a_forgotten_commit_too_old() {
    let kore = Kore::start_with_http(1).await;
    let sent = humantime::format_rfc3339(SystemTime::now() - Duration::from_secs(60)).to_string();
    pay_and_forget(&kore).await;
    let http = kore.http(0).with("idempotency-key", "pay").with("idempotency-keep", "5s");
    let asked = http.with("idempotency-first-sent", &sent).get("/v1/batch/outcome").await;
    assert_eq!(asked.json(504)["reason"], "too_old");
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
    let sent = by_a_fast_clock();
    let address = format!("{}:8421", kore.nodes.address(0).split_once(':').unwrap().0);
    let http =
        || Http::new(&address).with("idempotency-key", "pay").with("idempotency-keep", "10s");
    let batch = json!({ "parts": [{ "add": { "table": TABLE, "key": "paid", "delta": 1 } }] });
    http().batch(&batch).await.json(200);
    network::isolate(0, 3).unwrap();
    let heal = async {
        let is_forgotten = async || kore.client.inspect(id()).await == Ok(Inspection::NoOutcome);
        until("the ID is forgotten", is_forgotten).await;
        network::heal(0).unwrap();
    };
    let retry = async {
        until("it knows no leader", async || {
            let status = kore.client.node_status(kore.nodes.address(0)).await.unwrap();
            status.replicas.iter().all(|it| it.leader.is_none())
        })
        .await;
        http().with("idempotency-first-sent", &sent).batch(&batch).await
    };
    tokio::join!(retry, heal);
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

/// One request is a first send with no date, and is cancelled in time. The other is a retry, whose ID is
/// cancelled too late.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cancel_that_overtakes_a_request_at_a_cut_off_node_gives_no_wrong_answer() {
    if !network::is_enclosed() {
        return network::run_test_enclosed(
            "late_retries::a_cancel_that_overtakes_a_request_at_a_cut_off_node_gives_no_wrong_answer",
        );
    }
    let hosts = network::build(3).unwrap();
    let flags = vec!["--http-listen=0.0.0.0:8421".into()];
    let kore = Kore::start_with(Options { hosts, flags, ..Kore::options(3) }).await;
    let address = format!("{}:8421", kore.nodes.address(0).split_once(':').unwrap().0);
    let pay = async |name, sent: Option<SystemTime>| {
        let mut http =
            Http::new(&address).with("idempotency-key", name).with("idempotency-keep", "12s");
        if let Some(sent) = sent {
            http =
                http.with("idempotency-first-sent", &humantime::format_rfc3339(sent).to_string());
        }
        http.batch(&json!({ "parts": [{ "add": { "table": TABLE, "key": name, "delta": 1 } }] }))
            .await
    };
    network::isolate(0, 3).unwrap();
    until("it knows no leader", async || {
        let status = kore.client.node_status(kore.nodes.address(0)).await.unwrap();
        status.replicas.iter().all(|it| it.leader.is_none())
    })
    .await;
    let overtake = async {
        // The first send may reach its node some time after the cancel.
        let first = RequestId::chosen("first".into(), Duration::from_secs(24));
        _ = kore.client.cancel(first.clone()).await;
        until("it is forgotten", async || {
            kore.client.inspect(first.clone()).await == Ok(Inspection::NoOutcome)
        })
        .await;
        _ = kore.client.cancel(RequestId::chosen("retry".into(), DAY)).await;
        network::heal(0).unwrap();
    };
    let (_, retry, ()) =
        tokio::join!(pay("first", None), pay("retry", Some(SystemTime::now())), overtake);
    assert_eq!((kore.value(&key("first")).await, retry.status == 409), (None, false));
}

#[tokio::test]
async fn a_jump_of_all_wall_clocks_cancels_no_fresh_batch() {
    let options = Options { reserves_http: true, ..Kore::options(3) };
    let Some((clock, kore)) = WallClock::found_with(0, options).await else { return };
    clock.set(HOUR);
    until_all_are(&kore, ClockState::Holding).await;
    let sent = humantime::format_rfc3339(SystemTime::now()).to_string();
    let http = kore.http(0).with("idempotency-key", "k").with("idempotency-keep", "30m");
    let add = json!({ "add": { "table": TABLE, "key": "paid", "delta": 1 } });
    http.with("idempotency-first-sent", &sent).batch(&json!({ "parts": [add] })).await.json(200);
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
    let sent = humantime::format_rfc3339(SystemTime::now()).to_string();
    let http = kore.http(0).with("idempotency-key", "k").with("idempotency-keep", "10m");
    let add = json!({ "add": { "table": TABLE, "key": "paid", "delta": 1 } });
    http.with("idempotency-first-sent", &sent).batch(&json!({ "parts": [add] })).await.json(200);
}

#[tokio::test]
async fn plain_grpc_does_not_run_a_late_retry() {
    let kore = Kore::start(3).await;
    let send = async |node: usize, name: &'static str, age: Duration| {
        let batch = sent_ago(payment().with_id(RequestId::chosen(name.into(), DAY)), age);
        let options = Some(CallOptions::new(TEST_TIMEOUT).into());
        let request = pb::BatchRequest { batch: Some(batch.into()), options };
        kore.plain(node).await.batch(request).await.map(|it| it.into_inner().response)
    };
    let first = send(0, "in time", DAY / 2).await.unwrap();
    for node in 0..3 {
        assert_eq!(send(node, "in time", DAY).await.unwrap(), first);
        assert!(send(node, "late", DAY).await.unwrap_err().message().contains("too old"));
    }
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

#[tokio::test]
async fn the_command_does_not_run_a_late_retry() {
    let kore = Kore::start(1).await;
    let pay = |name: &str, age: Duration| {
        let sent = humantime::format_rfc3339(SystemTime::now() - age);
        let retry = format!("--request-id {name} --keep 24h --first-sent {sent}");
        kore.run(&format!("batch --add {TABLE} paid 1 {retry}"))
    };
    pay("in-time", DAY / 2).text();
    pay("in-time", DAY).text();
    pay("late", DAY).failed(5, &["may have committed, and will not now"]);
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1");
}

#[tokio::test]
#[should_panic(expected = "known issue 1111")]
async fn a_late_retry_with_no_time_of_its_first_send_runs_once() {
    let kore = Kore::start(1).await;
    pay_and_forget(&kore).await;
    until("it is answered", async || kore.client.commit(payment()).await.is_ok()).await;
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "1", "known issue 1111");
}
