//! Any bytes, as an HTTP request: its target on the first line, then headers up to an empty line,
//! and then its body. Its batch goes on to a real node, and so do an inspection and a cancellation of its ID.

use std::time::Duration;

use kore_model::forgetting::{Forget, ForgetOrder};
use kore_model::{Batch, Request};
use kore_server::formats::parse_http;

use crate::rig::Rig;
use crate::text::BATCH;

const QUERIES: &[&str] = &[
    "timeout=1s500ms",
    "timeout=5s&routing_key=merchant%2F1",
    "prefix=order&limit=10&keys_only=true&timeout=1.5m",
    "prefix_base64=AAE%3D",
    "cursor=3.612f35..7.ff3b8251&live=true",
    "cursor=3.612f35.b45a7dc4b1ce28bf.7.4b5a3d8d&lease=2m",
    "from=2027-01-01T15:31:47.754Z&limit=5&wait=2s",
    "from=oldest&partitions=3:120,4:end,5",
];
const IDS: &[&str] = &[
    "idempotency-key:\"pay-1\"\nidempotency-keep:1d 12h 1us\nidempotency-first-sent:2027-01-31T09:00:00Z",
    "kore-request-id:01a2b3c4d5e6f708192a3b4c5d6e7f80",
];
const LOGINS: &[&str] = &[
    "host:localhost:7480\nauthorization:Bearer \
     kore_app_0000000000000000000000000000000000000000000000000000000000000000",
    "host:[::1]:7480\nauthorization:Basic \
     OmtvcmVfYXBwXzAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDA=",
];
/// The longest whole number of each kind that fits, from which a small change overflows.
const LONGEST: &[&str] = &["18446744073709551615s", "307445734561825860m15s"];
const FRACTIONS: &[&str] = &["999ms", "1000ms", "999999999ns1ns"];
const DATES: &[&str] =
    &["1970-01-01T00:00:00Z", "2027-01-15T08:00:00Z", "9999-12-31T23:59:59.999Z"];
const TIMES: &[&str] = &["0s", "1ns", "36500d", "18446744073709551615ms", "18446744073709551615s"];

pub fn run(bytes: &[u8]) {
    let (_, batch) = parse(bytes);
    if batch == Batch::default() {
        return;
    }
    let mut rig = Rig::new(1);
    // More of an ID's times are looked at once IDs have been forgotten.
    rig.order(ForgetOrder { what: Forget::Ids, kept_longer_than: Duration::from_secs(3600) });
    let questions =
        batch.id.iter().flat_map(|id| [Request::Inspect(id.clone()), Request::Cancel(id.clone())]);
    let questions = Vec::from_iter(questions);
    for request in questions.iter().take(1).chain([&Request::Batch(batch)]).chain(&questions) {
        rig.settle();
        rig.call(request);
    }
    rig.settle();
}

pub fn seeds() -> Vec<Vec<u8>> {
    let request = |query: &str, id: &str, body: &str| {
        format!("/?{query}\ncontent-type:application/json\n{id}\n\n{body}").into_bytes()
    };
    let pairs = QUERIES.iter().zip(IDS.iter().cycle());
    let mut seeds: Vec<_> = pairs.map(|(query, id)| request(query, id, BATCH)).collect();
    seeds.extend(LOGINS.iter().map(|login| request(QUERIES[0], login, BATCH)));
    for seed in &seeds {
        assert_eq!(parse(seed).0, [true; 3], "{}", String::from_utf8_lossy(seed));
    }
    for time in LONGEST.iter().flat_map(|it| FRACTIONS.iter().map(move |end| [*it, end].concat())) {
        let id = format!("idempotency-key:k\nidempotency-keep:{time}");
        seeds.push(request(&format!("timeout={time}"), &id, &BATCH.replace("30d 1.5h", &time)));
        seeds.push(request(&format!("wait={time}"), IDS[0], ""));
    }
    for (first_sent, time) in DATES.iter().flat_map(|date| TIMES.iter().map(move |it| (date, it))) {
        let id = format!(
            "idempotency-key:k\nidempotency-keep:{time}\nidempotency-first-sent:{first_sent}"
        );
        seeds.push(request("", &id, &BATCH.replace("30d 1.5h 1us", time)));
    }
    seeds
}

fn parse(bytes: &[u8]) -> ([bool; 3], Batch) {
    let head_len = bytes.windows(2).position(|it| it == b"\n\n").unwrap_or(bytes.len());
    let (head, body) = bytes.split_at(head_len);
    let mut lines = head.split(|&byte| byte == b'\n');
    let target = lines.next().unwrap_or_default();
    let headers: Vec<_> = lines.filter_map(header).collect();
    parse_http(target, &headers, body)
}

fn header(line: &[u8]) -> Option<(&[u8], &[u8])> {
    let colon = line.iter().position(|&byte| byte == b':')?;
    Some((&line[..colon], &line[colon + 1..]))
}
