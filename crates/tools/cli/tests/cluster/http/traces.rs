//! A `traceparent` in an HTTP header or in gRPC's metadata.

use kore_model::{Batch, Event};
use kore_wire::pb;
use serde_json::json;

use crate::support::{Kore, STREAM};

#[tokio::test]
async fn a_trace_reaches_events_through_any_node_and_a_retry_may_have_another() {
    let kore = Kore::start_with_http(3).await;
    let trace = |span: usize| format!("00-{:032x}-{:016x}-01", 7, span + 1);
    let mut tail = kore.http(0).lines(&format!("/v1/streams/{STREAM}/tail")).await.unwrap();
    let mut expect_event = async |span| loop {
        let line = tail.next().await.unwrap();
        if line["type"] == "event" {
            break assert_eq!(
                line["headers"],
                json!([{ "name": "traceparent", "value": trace(span) }])
            );
        }
    };
    let body = json!({ "parts": [{ "append": { "stream": STREAM, "key": "k", "value": "v" } }] });
    for node in 0..3 {
        let http = kore
            .http(node)
            .with("idempotency-key", &format!("pay-{node}"))
            .with("idempotency-keep", "1h");
        let first = http.with("traceparent", &trace(node)).batch(&body).await.json(200);
        for retry in [http.with("traceparent", &trace(9)), http.with("traceparent", "junk"), http] {
            assert_eq!(retry.batch(&body).await.json(200), super::api::replay_of(&first));
        }
        expect_event(node).await;

        let batch = Some(Batch::new().append(STREAM, Event::new("k", "v")).into());
        let mut request = tonic::Request::new(pb::BatchRequest { batch, options: None });
        request.metadata_mut().insert("traceparent", trace(node + 3).parse().unwrap());
        kore.plain(node).await.batch(request).await.unwrap();
        expect_event(node + 3).await;
    }
}
