//! No value of a parameter, a header or a batch's field ends a node, or goes unanswered.

use futures::{StreamExt, stream};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};

use crate::support::http::Http;
use crate::support::{Kore, STREAM, TABLE, soon};

/// Each is tried in every place, because most places take any text.
const EXTREMES: &[&str] = &[
    "",
    "0",
    "-1",
    "4294967295",
    "9223372036854775807",
    "-9223372036854775808",
    "18446744073709551615",
    "1e999999999999",
    "0s",
    "1ns",
    "36500d",
    "18446744073709551615ms",
    "18446744073709551615s",
    "0000-01-01T00:00:00Z",
    "1969-12-31T23:59:59.999Z",
    "1970-01-01T00:00:00Z",
    "9999-12-31T23:59:59.999Z",
    "4294967295:18446744073709551615",
    "0:18446744073709551615",
    "ffffffffffffffffffffffffffffffff",
    "00000000000000000000000000000000",
    "/a/18446744073709551615",
    "/a >= -1e999999999999",
    "true",
];
const SCAN: &str = "timeout prefix prefix_base64 from from_base64 to to_base64 reverse routing_key cursor limit \
                    keys_only live lease where select sum index";

#[derive(Debug)]
struct Probe {
    method: &'static str,
    path: String,
    headers: Vec<(&'static str, &'static str)>,
    body: Option<Value>,
}

fn gets(value: &str) -> Vec<Probe> {
    let value = utf8_percent_encode(value, NON_ALPHANUMERIC);
    let routes = [
        (format!("tables/{TABLE}/keys/order?"), "timeout routing_key"),
        (format!("tables/{TABLE}/rows?"), SCAN),
        (format!("tables/{TABLE}/rows?index=by-a&"), SCAN),
        (format!("tables/{TABLE}/count?"), SCAN),
        (format!("streams/{STREAM}/partitions/0/events?"), "from limit wait"),
        (format!("streams/{STREAM}/events?key=order&"), "from limit all_partitions cursor"),
        (format!("streams/{STREAM}/tail?"), "from partitions"),
    ];
    let with_value = |(route, names): &(String, &str)| {
        Vec::from_iter(names.split_whitespace().map(|name| format!("/v1/{route}{name}={value}")))
    };
    let paths = routes.iter().flat_map(with_value);
    let paths = paths.chain([format!("/v1/streams/{STREAM}/partitions/{value}/events")]);
    paths.map(|path| Probe { method: "GET", path, headers: Vec::new(), body: None }).collect()
}

fn with_ids(value: &'static str) -> Vec<Probe> {
    let (key, keep, first_sent) = ("idempotency-key", "idempotency-keep", "idempotency-first-sent");
    let ids = [
        vec![("kore-request-id", value)],
        vec![(key, value), (keep, "1h")],
        vec![(key, value), (keep, value)],
        vec![(key, value), (keep, value), (first_sent, "1970-01-01T00:00:00Z")],
        vec![(key, value), (keep, "36500d"), (first_sent, value)],
    ];
    let routes = [("GET", "/outcome"), ("POST", ""), ("POST", "/cancel")];
    let probe = |headers: &Vec<_>, (method, route): (_, &str)| {
        let put = json!({ "parts": [{ "put": { "table": TABLE, "key": "dated", "value": "1" } }] });
        let body = route.is_empty().then_some(put);
        Probe { method, path: format!("/v1/batch{route}"), headers: headers.clone(), body }
    };
    ids.iter().flat_map(|id| routes.map(|route| probe(id, route))).collect()
}

fn batches(text: &str) -> Vec<Probe> {
    let value = serde_json::from_str(text).unwrap_or_else(|_| json!(text));
    let row = json!({ "table": TABLE, "key": text });
    let fields = [
        ("put", json!({ "table": TABLE, "key": "timer", "value": "1" }), "ttl routing_key"),
        ("add", json!({ "table": TABLE, "key": "sum", "delta": 1 }), "delta floor ceiling"),
        ("if_version", row, "version"),
        (
            "if_next_offset",
            json!({ "stream": STREAM, "partition": 0, "offset": 0 }),
            "partition offset",
        ),
        ("append", json!({ "stream": STREAM, "value": "1" }), "partition created"),
    ];
    let indexed =
        json!({ "table": TABLE, "key": "indexed", "value": format!(r#"{{"a": {text}}}"#) });
    let mut bodies = vec![
        json!({ "home": value, "parts": [{ "put": indexed }] }),
        json!({ "parts": [{ "put": indexed }] }),
    ];
    for (kind, usual, names) in fields {
        for name in names.split_whitespace() {
            let mut part = usual.clone();
            part[name] = value.clone();
            bodies.push(json!({ "parts": [{ kind: part }] }));
        }
    }
    let probe = |body| Probe {
        method: "POST",
        path: "/v1/batch".into(),
        headers: Vec::new(),
        body: Some(body),
    };
    bodies.into_iter().map(probe).collect()
}

async fn status_of(http: &Http, probe: &Probe) -> u16 {
    let http =
        probe.headers.iter().fold(http.clone(), |http, (name, value)| http.with(name, value));
    // A tail's body never ends.
    let answer = soon(http.open(probe.method, &probe.path, probe.body.as_ref())).await;
    answer.unwrap_or_else(|error| panic!("{probe:?} got no answer: {error}")).status().as_u16()
}

/// Every node is asked, because only a leader takes a request that has not crossed the wire.
#[tokio::test]
async fn every_route_answers_every_extreme_value_and_no_node_panics() {
    let mut kore = Kore::start_with_http(3).await;
    kore.run(&format!("index create {TABLE} by-a --on /a")).text();
    kore.run("cluster forget ids --kept-longer-than 30d --yes").text();
    // So that no page has to wait for an event.
    let event = json!({ "stream": STREAM, "partition": 0, "value": "first" });
    kore.http(0).batch(&json!({ "parts": [{ "append": event }] })).await.json(200);
    let probes = EXTREMES.iter().flat_map(|&it| [batches(it), with_ids(it), gets(it)]).flatten();
    let probes = Vec::from_iter(probes);
    for node in 0..3 {
        let http = &kore.http(node);
        let statuses = stream::iter(&probes).map(|it| status_of(http, it)).buffered(8);
        let statuses: Vec<_> = statuses.collect().await;
        for (probe, status) in probes.iter().zip(&statuses) {
            assert_ne!(*status, 500, "{probe:?}");
        }
        let served = statuses.iter().filter(|&&it| it == 200).count();
        assert!(served > probes.len() / 10, "only {served} of {} were served", probes.len());
    }
    kore.nodes.check().unwrap();
    for node in 0..3 {
        let log = std::fs::read_to_string(kore.nodes.log_file(node)).unwrap();
        assert!(!log.contains("panicked at"), "{log}");
    }
}
