//! Batches, gets and tails in JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::join_all;
use kore_local::Options;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::http::{Http, Lines};
use crate::support::{Kore, STREAM, TABLE, TEST_TIMEOUT, key, soon, until};

fn claim(order: &str) -> Value {
    json!({ "parts": [
        { "if_absent": { "table": TABLE, "key": order } },
        { "put": { "table": TABLE, "key": order, "value": "paid" } },
        { "append": { "stream": STREAM, "partition": 2, "key": "merchant", "value": order } },
    ] })
}

/// What a retry gets, if this was the first response.
pub fn replay_of(first: &Value) -> Value {
    let mut replay = first.clone();
    replay["replayed"] = true.into();
    replay
}

#[tokio::test]
async fn each_outcome_has_its_status_and_a_retry_gets_the_first_answer() {
    let mut kore = Kore::start_with_http(3).await;
    let keyed =
        |node, id| kore.http(node).with("idempotency-key", id).with("idempotency-keep", "1h");
    let first = keyed(0, "pay-1").batch(&claim("order/1")).await.json(200);
    assert_eq!((&first["outcome"], &first["request_id"]), (&json!("committed"), &json!("pay-1")));
    assert_eq!(first["events"], json!([{ "partition": 2, "offset": 0 }]));
    assert_eq!(keyed(1, "\"pay-1\"").batch(&claim("order/1")).await.json(200), replay_of(&first));
    assert_eq!(keyed(2, "pay-1").batch(&claim("order/2")).await.json(422)["reason"], "id_reused");

    let lost = keyed(1, "pay-2").batch(&claim("order/1")).await.json(409);
    assert_eq!((&lost["outcome"], &lost["condition"]), (&json!("aborted"), &json!(0)));
    assert_eq!(lost["found"], json!({ "version": first["writes"][0]["version"], "value": "paid" }));

    let unkeyed = kore.http(0).batch(&claim("order/3")).await.json(200);
    let again = kore.http(1).with("kore-request-id", unkeyed["request_id"].as_str().unwrap());
    assert_eq!(again.batch(&claim("order/3")).await.json(200), replay_of(&unkeyed));
    assert_eq!(kore.values(2).await, ["order/1", "order/3"]);

    // Without a majority, an attempt is refused or unknown. Once that is back, its retry settles
    // it.
    let retrying = keyed(2, "pay-4");
    kore.nodes.freeze(0);
    kore.nodes.freeze(1);
    let body = claim("order/4");
    let stuck = retrying.send("POST", "/v1/batch?timeout=300ms", Some(&body)).await.unwrap();
    let expected = if stuck.status == 504 { (504, "unknown") } else { (503, "not_attempted") };
    assert_eq!(stuck.json(expected.0)["outcome"], expected.1);
    kore.nodes.thaw(0);
    kore.nodes.thaw(1);
    retrying.batch(&body).await.json(200);
    assert_eq!(kore.values(2).await, ["order/1", "order/3", "order/4"]);

    let ancient = kore.http(0).with("kore-request-id", &format!("{:032x}", 1_u128 << 80));
    let forgotten = ancient.batch(&claim("order/5")).await.json(504);
    assert_eq!(
        (&forgotten["outcome"], &forgotten["retryable"]),
        (&json!("unknown"), &json!(false))
    );
}

#[tokio::test]
async fn any_bytes_can_be_written_and_read() {
    let kore = Kore::start_with_http(1).await;
    let (http, binary) = (kore.http(0), json!({ "base64": "/wAv" }));
    let parts = json!({ "parts": [
        { "put": { "table": TABLE, "key": binary, "value": binary } },
        { "put": { "table": TABLE, "key": "a/b c", "value": "plain", "ttl": "1h" } },
        { "put": { "table": TABLE, "key": "a/b c", "routing_key": "m", "value": "routed" } },
        { "append": { "stream": STREAM, "partition": 0, "value": binary, "headers": [{ "name": "h" }] } },
        { "append": { "stream": STREAM, "partition": 0, "value": "second" } },
    ] });
    http.batch(&parts).await.json(200);
    let get = async |key: &str| http.get(&format!("/v1/tables/{TABLE}/keys/{key}")).await;
    assert_eq!(get("%FF%00%2F").await.json(200)["value"], binary);
    assert!(get("a/b%20c").await.json(200)["expires"].is_string());
    assert_eq!(get("a/b%20c?routing_key=m").await.json(200)["value"], "routed");
    assert_eq!(get("other").await.json(404)["reason"], "absent");
    assert_eq!(http.get("/v1/tables/nil/keys/k").await.json(404)["reason"], "unknown_table");

    let path = format!("/v1/streams/{STREAM}/partitions/0/events");
    let page = http.get(&format!("{path}?limit=1&wait=60s")).await.json(200);
    assert_eq!((&page["next_offset"], &page["end_offset"]), (&json!(1), &json!(2)));
    assert_eq!((&page["events"][0]["key"], &page["events"][0]["value"]), (&Value::Null, &binary));
    assert_eq!(page["events"][0]["headers"], json!([{ "name": "h", "value": null }]));
    assert_eq!(http.get(&format!("{path}?from=1")).await.json(200)["events"][0]["value"], "second");
    assert_eq!(http.get("/v1/tables").await.json(200), json!({ "tables": [{ "name": TABLE }] }));
}

#[tokio::test]
async fn mistakes_and_other_web_pages_are_refused_and_change_nothing() {
    let kore = Kore::start_with_http(1).await;
    let (http, good) = (kore.http(0), claim("order/1"));
    let misspelt = json!({ "parts": [{ "if_absnet": { "table": TABLE, "key": "k" } }] });
    let large = json!({ "parts": [{ "put": { "table": TABLE, "key": "k", "value": "x".repeat(2 << 20) } }] });
    for (client, body, status) in [
        (http.clone(), &misspelt, 400),
        (http.clone(), &large, 413),
        (http.with("idempotency-key", "").with("idempotency-keep", "1h"), &good, 400),
        (http.with("idempotency-key", "clé"), &good, 400),
        (http.with("idempotency-key", "k").with("idempotency-keep", "soon"), &good, 400),
        (http.with("content-type", "text/plain"), &good, 415),
        (http.with("host", "rebound.example:7480"), &good, 421),
    ] {
        assert_eq!(client.batch(body).await.json(status)["outcome"], "not_attempted");
    }
    let stream = format!("/v1/streams/{STREAM}");
    for (path, status) in [
        (format!("{stream}/tail?partitions=1,1"), 400),
        (format!("{stream}/tail?partitions=99"), 404),
        (format!("{stream}/tail?form=0"), 400),
        (format!("{stream}/partitions/x/events"), 400),
        (format!("{stream}/partitions/99/events"), 404),
        (format!("{stream}/partitions/0/events?from=yesterday"), 400),
        ("/v1/streams/nil/tail".into(), 404),
        ("/v1/batch".into(), 405),
        ("/v2".into(), 404),
    ] {
        assert_eq!(http.get(&path).await.json(status)["outcome"], "not_attempted", "{path}");
    }
    assert_eq!(kore.value(&key("order/1")).await, None);
    assert!(kore.values(2).await.is_empty());
    let page = http.get("/").await;
    assert!(
        page.headers["content-security-policy"].to_str().unwrap().contains("default-src 'none'")
    );
    assert!(!page.headers.contains_key("access-control-allow-origin"));
}

#[tokio::test]
async fn senders_that_stall_are_cut_off_and_keep_nobody_out() {
    let flags = vec!["--memory-limit=1GiB".into()];
    let kore = Kore::start_with(Options { reserves_http: true, flags, ..Kore::options(1) }).await;
    let head = "POST /v1/batch HTTP/1.1\r\nContent-Type: application/json\r\n\
        Content-Length: 16000000\r\n\r\n";
    let mut stalled = Vec::new();
    // Together, several times what the node lets clients hold. The last sends no body at all.
    for size in [[8 << 20; 12].as_slice(), &[0]].concat() {
        let mut socket = TcpStream::connect(kore.nodes.http_address(0).unwrap()).await.unwrap();
        _ = soon(socket.write_all(&[head.as_bytes(), &vec![b' '; size]].concat())).await;
        stalled.push(socket);
    }
    let http = kore.http(0).with("idempotency-key", "pay-1").with("idempotency-keep", "1h");
    until("a batch commits", async || {
        let answer = http.send("POST", "/v1/batch", Some(&claim("order/1"))).await;
        answer.is_ok_and(|answer| answer.status == 200)
    })
    .await;
    for mut socket in stalled {
        _ = soon(socket.read_to_end(&mut Vec::new())).await;
    }
}

#[tokio::test]
async fn a_tail_says_where_it_starts_and_why_it_ends() {
    let kore = Kore::start_with_http(1).await;
    let http = kore.http(0);
    http.batch(&claim("before")).await.json(200);
    let mut tail = http.lines(&format!("/v1/streams/{STREAM}/tail?partitions=2")).await.unwrap();
    assert_eq!(
        tail.next().await.unwrap(),
        json!({ "type": "start", "partition": 2, "offset": 1, "stream_id": 2 })
    );
    http.batch(&claim("after")).await.json(200);
    assert_eq!(tail.next().await.unwrap()["value"], "after");
    kore.client.drop_stream(STREAM).await.unwrap();
    let last = tail.next().await.unwrap();
    assert_eq!((&last["type"], &last["reason"]), (&json!("error"), &json!("unknown_stream")));
    assert_eq!(tail.next().await, None);
}

#[tokio::test]
async fn a_reader_does_not_resume_in_a_new_stream_of_the_same_name() {
    let kore = Kore::start_with_http(1).await;
    let (http, stream) = (kore.http(0), format!("/v1/streams/{STREAM}"));
    http.batch(&claim("old")).await.json(200);
    let id =
        http.get(&format!("{stream}/partitions/2/events")).await.json(200)["stream_id"].clone();
    let mut tail =
        http.lines(&format!("{stream}/tail?partitions=2:1&stream_id={id}")).await.unwrap();
    assert_eq!(tail.next().await.unwrap()["stream_id"], id);

    kore.client.drop_stream(STREAM).await.unwrap();
    kore.client.create_stream(STREAM, None, Default::default()).await.unwrap();
    let status =
        async |path| http.open("GET", &format!("{stream}/{path}"), None).await.unwrap().status();
    assert_eq!(status("tail?partitions=2:1,*".into()).await, 400, "it is past the end");
    http.batch(&claim("new")).await.json(200);
    assert_eq!(status(format!("tail?partitions=2:1,*&stream_id={id}")).await, 404);
    assert_eq!(status(format!("partitions/2/events?from=1&stream_id={id}")).await, 404);
}

#[tokio::test]
async fn a_tail_tells_proxies_not_to_buffer_it() {
    let kore = Kore::start_with_http(1).await;
    let tail = kore.http(0).open("GET", &format!("/v1/streams/{STREAM}/tail"), None).await.unwrap();
    assert_eq!(tail.headers()["x-accel-buffering"], "no");
}

/// Writers retry on any node under one key, and a reader resumes its tail on any node. With four
/// nodes, each must forward some writes and relay some partitions.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_batch_is_applied_and_tailed_once_while_nodes_are_killed() {
    const NODES: usize = 4;
    let mut kore = Kore::start_with_http(NODES).await;
    let nodes: Vec<Http> = (0..NODES).map(|node| kore.http(node)).collect();
    let (is_over, committed) = (AtomicBool::new(false), AtomicUsize::new(0));
    let all_answered = OnceLock::<Instant>::new();

    let write = async |writer: usize| {
        let mut placed = BTreeMap::new();
        while !is_over.load(Relaxed) {
            let id = format!("{writer}/{}", placed.len());
            let batch = json!({ "parts": [
                { "add": { "table": TABLE, "key": "total", "delta": 1 } },
                { "append": { "stream": STREAM, "key": id, "value": id } },
            ] });
            let mut attempt = writer + placed.len();
            until("the batch has committed", async || {
                attempt += 1;
                let node = nodes[attempt % NODES]
                    .with("idempotency-key", &id)
                    .with("idempotency-keep", "1h");
                let Ok(answer) = node.send("POST", "/v1/batch", Some(&batch)).await else {
                    return false;
                };
                assert!([200, 429, 503, 504].contains(&answer.status), "{answer:?}");
                if answer.status == 200 {
                    placed.insert(id.clone(), place(&answer.json(200)["events"][0]));
                }
                answer.status == 200
            })
            .await;
            committed.fetch_add(1, Relaxed);
        }
        placed
    };
    let read = async {
        let (mut seen, mut next) = (BTreeMap::new(), [0; Kore::PARTITIONS as usize]);
        let mut tail: Option<Lines> = None;
        for attempt in 0.. {
            match all_answered.get() {
                Some(_) if seen.len() >= committed.load(Relaxed) => break,
                Some(since) => {
                    assert!(since.elapsed() < TEST_TIMEOUT, "the tail is stuck at {next:?}")
                }
                None => {}
            }
            let Some(open) = &mut tail else {
                let from: Vec<_> =
                    (0..).zip(next).map(|(p, offset)| format!("{p}:{offset}")).collect();
                let path = format!("/v1/streams/{STREAM}/tail?partitions={}", from.join(","));
                tail = nodes[attempt % NODES].lines(&path).await.ok();
                continue;
            };
            match tokio::time::timeout(Duration::from_millis(200), open.next()).await {
                Ok(Some(line)) if line["type"] == "event" => {
                    let (partition, offset) = place(&line);
                    assert_eq!(offset, next[partition as usize], "a gap or a repeat: {line}");
                    next[partition as usize] += 1;
                    let id = line["value"].as_str().unwrap().to_owned();
                    assert_eq!(seen.insert(id, (partition, offset)), None, "applied twice: {line}");
                }
                Ok(None) => tail = None,
                Ok(Some(_)) | Err(_) => {}
            }
        }
        seen
    };
    let disturb = async {
        let progress = async || {
            let goal = committed.load(Relaxed) + 100;
            until("writes go on", async || committed.load(Relaxed) >= goal).await;
        };
        for node in 0..NODES {
            progress().await;
            kore.nodes.kill(node);
            progress().await;
            kore.nodes.restart(node).unwrap();
            until("it is whole", async || kore.client.status().await.health().is_healthy()).await;
        }
    };
    let load = async {
        let (placed, ()) = tokio::join!(join_all((0..8).map(write)), async {
            disturb.await;
            is_over.store(true, Relaxed);
        });
        all_answered.set(Instant::now()).unwrap();
        placed.into_iter().flatten().collect::<BTreeMap<_, _>>()
    };
    let (placed, seen) = tokio::join!(load, read);

    assert_eq!(seen, placed);
    assert_eq!(placed.values().collect::<BTreeSet<_>>().len(), placed.len());
    assert_eq!(kore.value(&key("total")).await.unwrap(), placed.len().to_string());
    let ends = join_all((0..Kore::PARTITIONS).map(|partition| kore.end(partition))).await;
    assert_eq!(ends.iter().map(|end| end.0).sum::<u64>(), placed.len() as u64);
}

fn place(event: &Value) -> (u64, u64) {
    (event["partition"].as_u64().unwrap(), event["offset"].as_u64().unwrap())
}

#[tokio::test]
async fn a_duration_that_overflows_is_a_mistake_in_the_request() {
    const TIME: &str = "18446744073709551615s1000ms";
    let kore = Kore::start_with_http(1).await;
    let http = kore.http(0);
    for path in [
        format!("/v1/tables/{TABLE}/keys/k?timeout={TIME}"),
        format!("/v1/tables/{TABLE}/rows?timeout={TIME}"),
        format!("/v1/streams/{STREAM}/partitions/0/events?wait={TIME}"),
        format!("/v1/batch/outcome?timeout={TIME}"),
    ] {
        http.get(&path).await.json(400);
    }
    let keyed = http.with("idempotency-key", "pay-1").with("idempotency-keep", TIME);
    keyed.batch(&claim("order/1")).await.json(400);
    let put = json!({ "put": { "table": TABLE, "key": "k", "value": "v", "ttl": TIME } });
    http.batch(&json!({ "parts": [put] })).await.json(400);
}
