//! A request means the same on every route, and a failed question denies no batch.

use std::time::{Duration, SystemTime};

use kore_model::RequestId;
use kore_wire::{CallOptions, pb};
use serde_json::json;

use crate::support::http::Http;
use crate::support::{Kore, TABLE, TEST_TIMEOUT, key};

const KEEP: &str = "idempotency-keep";

fn dated(http: &Http, first_sent: SystemTime) -> Http {
    http.with("idempotency-first-sent", &humantime::format_rfc3339_millis(first_sent).to_string())
}

#[tokio::test]
async fn a_ttl_of_no_whole_millisecond_makes_the_same_batch_at_every_node() {
    let (kore, now) = (Kore::start_with_http(3).await, SystemTime::now());
    let put = json!({ "table": TABLE, "key": "hold", "value": "1", "ttl": "59m59.998877s" });
    for node in 0..3 {
        let http = dated(&kore.http(node), now).with("idempotency-key", "pay").with(KEEP, "1h 1us");
        let answer = http.batch(&json!({ "parts": [{ "put": put }] })).await.json(200);
        assert!(node == 0 || answer["replayed"] == true, "{answer}");
    }
}

#[tokio::test]
async fn a_first_send_without_its_key_is_refused() {
    let kore = Kore::start_with_http(1).await;
    let put = json!({ "parts": [{ "put": { "table": TABLE, "key": "paid", "value": "1" } }] });
    let refusal = dated(&kore.http(0), SystemTime::now()).batch(&put).await.json(400);
    assert!(refusal.to_string().contains("need an Idempotency-Key"), "{refusal}");
    assert_eq!(kore.value(&key("paid")).await, None);
}

#[tokio::test]
async fn a_question_with_too_long_a_time_to_keep_is_refused_on_every_interface() {
    let kore = Kore::start_with_http(1).await;
    kore.run("cluster forget ids --kept-longer-than 30d --yes").text();
    let http = dated(&kore.http(0), SystemTime::UNIX_EPOCH).with("idempotency-key", "pay");
    let answer = http.with(KEEP, &format!("{}s", u64::MAX)).get("/v1/batch/outcome").await;
    assert!(answer.json(400).to_string().contains("100 years"));

    let id = RequestId::chosen("pay".into(), SystemTime::UNIX_EPOCH, Duration::MAX);
    let request = Some(pb::call::Request::Inspect(id.into()));
    let options = Some(CallOptions::new(TEST_TIMEOUT).into());
    let calls = futures::stream::iter([pb::Call { correlation_id: 1, options, request }]);
    let mut answers = kore.plain(0).await.pipeline(calls).await.unwrap();
    let answer = format!("{:?}", answers.get_mut().message().await);
    assert!(answer.contains("100 years"), "{answer}");
}

#[tokio::test]
async fn a_question_that_fails_before_its_handler_says_unknown() {
    let kore = Kore::start_with_http(1).await;
    let http = dated(&kore.http(0), SystemTime::now()).with("idempotency-key", "pay");
    for (method, path, status) in [
        ("GET", "/v1/batch/cancel", 405),
        ("POST", "/v1/batch/outcome", 405),
        ("GET", "/v1/batch/outcome?timeout=%ff", 400),
        ("GET", "/v1/batch/outcome/pay", 404),
    ] {
        let answer = http.with(KEEP, "1h").send(method, path, None).await.unwrap();
        assert_eq!(answer.json(status)["outcome"], "unknown", "{method} {path}");
    }
    assert_eq!(http.get("/v1/batch").await.json(405)["outcome"], "not_attempted");
}
