//! Checks that `sdk/vectors.json` is what the server's own code gives. To add vectors, run this test
//! with `UPDATE_VECTORS=1`. A vector that changes is a change of the protocol.

use std::time::Duration;

use kore_client::{ConsumerRecord, Error, Page, ReadPosition, Start, Token, Verdict};
use kore_control::ClusterId;
use kore_model::{
    AbortReason, Catalog, Event, EventOffset, FoundState, GeneratedId, Header, Invalid, NodeId,
    NotAttempted, Offset, PartitionId, Receipt, Request, Resource, Response, Retention, Row,
    StreamId, StreamPartition, Timestamp, UnknownOutcome, Version, WriteResult,
};
use kore_sdk_tests::messages;
use kore_wire::{Call, CallOptions, Destination, TailRequest, TailRole, framed, login, pb, pushes};
use serde_json::{Value, json};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../sdk/vectors.json");
const CLUSTER: u64 = 0xfedc_ba98_7654_3210;
const PARTITIONS: u32 = 16;
const TIME: Timestamp = Timestamp(1_800_000_000_000);

#[tokio::test]
async fn the_vectors_are_what_the_server_gives() {
    let vectors = json!({
        "hashes": hashes(),
        "generated_ids": generated_ids(),
        "openings": openings().await,
        "description": description(),
        "batches": batches(),
        "responses": responses(),
        "verdicts": verdicts(),
        "pages": pages(),
    });
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    let stored: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    for (section, expected) in vectors.as_object().unwrap() {
        assert_eq!(&stored[section], expected, "the section `{section}` differs");
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn frame(put: impl FnOnce(&mut Vec<u8>)) -> String {
    let mut bytes = Vec::new();
    put(&mut bytes);
    hex(&bytes)
}

/// Every length of tail is here, and bytes that are negative where bytes are signed.
fn hashes() -> Value {
    let text = ["", "a", "21", "abc", "abcd", "foobar", "merchant-0", "order/7", "заказ/7"];
    let binary: [&[u8]; 3] = [&[0xff], &[0x80, 0xfe, 0xff], &[0xff; 13]];
    let vector = |bytes: &[u8]| {
        let among =
            |count| (format!("{count}"), Catalog::new(count).partition_of_key(bytes).0.into());
        let partition: serde_json::Map<_, _> = [1, 7, 512, 65_536].map(among).into_iter().collect();
        let murmur2 = murmur2::murmur2(bytes, murmur2::KAFKA_SEED);
        json!({"bytes": hex(bytes), "murmur2": murmur2, "partition": partition})
    };
    text.map(str::as_bytes).into_iter().chain(binary).map(vector).collect()
}

fn generated_ids() -> Value {
    let vector = |(time_ms, partition, random): (u64, u32, u64)| {
        let text = GeneratedId::new(Timestamp(time_ms), PartitionId(partition), random).to_string();
        let random = format!("{random:016x}");
        json!({"time_ms": time_ms, "partition": partition, "random": random, "text": text})
    };
    [(TIME.0, 0, 1), (TIME.0 + 1, 511, 0x0123_4567_89ab_cdef), (1, 65_535, u64::MAX)]
        .map(vector)
        .into()
}

async fn openings() -> Value {
    let destination = Destination { cluster: ClusterId(CLUSTER), node: NodeId(3) }.to_bytes();

    let (token, mut accepted, mut sent) = ("kore_example", Vec::new(), Vec::new());
    login::respond(&mut accepted, None).await.unwrap();
    let mut socket = tokio::io::join(&accepted[..], &mut sent);
    login::log_in(&mut socket, Some(&Token::from(token))).await.unwrap().unwrap();
    let mut refused = Vec::new();
    login::respond(&mut refused, Some(Invalid::Unauthenticated.into())).await.unwrap();

    let starts = [Start::OLDEST, Start::Offset(Offset(300)), Start::End];
    let position =
        |(partition, start)| ReadPosition { partition: StreamPartition(partition), start };
    let tail = pushes::opening(TailRequest {
        stream: "payments".into(),
        stream_id: Some(StreamId(2)),
        from: (0..).zip(starts).map(position).collect(),
        decoded: false,
        role: TailRole::Leader,
    });
    json!({
        "destination": {"cluster": format!("{CLUSTER:016x}"), "node": 3, "bytes": hex(&destination)},
        "login": {
            "token": token, "bytes": hex(&sent), "accepted": hex(&accepted), "refused": hex(&refused),
        },
        "pipeline": {"bytes": hex(&framed::MAGIC)},
        "tail": {
            "stream": "payments", "stream_id": 2, "from": ["oldest", 300, "end"], "bytes": hex(&tail),
        },
    })
}

/// `audit` wraps around the end of the cluster's partitions.
fn streams() -> Vec<pb::StreamInfo> {
    let stream = |(name, id, first, partitions): (&str, _, _, _)| {
        let retention = Some(Retention::default().into());
        pb::StreamInfo { name: name.into(), id, first, partitions, retention, ..Default::default() }
    };
    [("audit", 3, 14, 5), ("payments", 2, 0, PARTITIONS)].map(stream).into()
}

fn map() -> pb::ClusterMap {
    let placement = |first: u32| {
        let replicas: Vec<_> = (first..first + 3).map(|nth| nth % 3 + 1).collect();
        pb::Placement { initial_voters: replicas.clone(), replicas, ..Default::default() }
    };
    let member = |node: u32| {
        let address = format!("kore-{node}.example:7420");
        pb::Member { node, disk: node.into(), address, ..Default::default() }
    };
    let settings = pb::ClusterSettings {
        partitions: PARTITIONS,
        replicas: 3,
        nodes: 3,
        id_window_ms: 60_000,
        raft_groups: None,
        replace_after_ms: 300_000,
    };
    pb::ClusterMap {
        cluster: CLUSTER,
        version: 9,
        settings: Some(settings),
        members: (1..=3).map(member).collect(),
        control: Some(placement(0)),
        partitions: (0..PARTITIONS).map(placement).collect(),
        tables: vec![pb::TableInfo { name: "orders".into(), id: 1, ..Default::default() }],
        streams: streams(),
        last_name_id: 3,
        last_initial_node: 3,
        ring: vec![1, 2, 3],
        ..Default::default()
    }
}

fn description() -> Value {
    let leaders =
        vec![pb::Leadership { partition: Some(0), leader: Some(2), term: 4, is_repeat: false }];
    let (map, time_ms) = (prost::Message::encode_to_vec(&map()).into(), Some(TIME.0));
    let description = pb::ClusterDescription { cluster: CLUSTER, node: 1, map, leaders, time_ms };
    let response = Some(pb::call_response::Response::Description(description.into()));
    let response = pb::CallResponse { correlation_id: 1, response, ..Default::default() };
    json!({"frame": frame(|out| framed::put_message(&response, out))})
}

fn batches() -> Value {
    let catalog = kore_control::ClusterMap::try_from(map()).unwrap().catalog;
    let key = |key| json!({"table": "orders", "key": key});
    let routed = json!({"table": "orders", "key": "balance", "routing_key": "merchant-0"});
    let id = json!({"generated": GeneratedId::new(TIME, PartitionId(5), 77).to_string()});
    let headers = json!([{"name": "trace", "value": "t1"}, {"name": "flag"}]);
    let batches = [
        json!({
            "id": id,
            "conditions": [
                {"kind": "absent", "key": key("claim/7")},
                {"kind": "version", "key": key("order/7"), "version": 12},
            ],
            "writes": [
                {"kind": "put", "key": key("claim/7"), "value": "paid", "ttl_ms": 30_000},
                {"kind": "put", "key": key("order/7"), "value": ""},
            ],
            "events": [{"stream": "payments", "key": "merchant-0", "value": "paid", "headers": headers}],
        }),
        json!({
            "id": {"chosen": "refund/7", "keep_ms": 3_600_000, "first_sent_ms": 1_800_000_000_000_u64},
            "reads": [key("order/7")],
            "writes": [
                {"kind": "add", "key": routed, "delta": -5, "floor": 0},
                {"kind": "add", "key": key("refunds"), "delta": 1},
                {"kind": "delete", "key": key("claim/7")},
            ],
        }),
        json!({"conditions": [{"kind": "present", "key": key("a")}], "reads": [key("b"), key("c")]}),
        json!({"conditions": [{"kind": "value", "key": key("a"), "value": "x"}]}),
        json!({"conditions": [{"kind": "next_offset", "stream": "audit", "partition": 3, "offset": 0}]}),
        json!({"id": id, "events": [{"stream": "audit", "partition": 0, "key": "a"}]}),
        json!({"id": id, "events": [{"stream": "audit", "value": "hashed by its value"}]}),
        json!({"id": id, "events": [{"stream": "payments", "key": "", "value": "an empty key"}]}),
        json!({"id": id, "events": [{"stream": "payments"}]}),
    ];
    let vector = |json: Value| {
        let batch: messages::Batch = serde_json::from_value(json.clone()).unwrap();
        let batch = batch.try_into().unwrap();
        let (home, timeout) = (catalog.home(&batch).unwrap(), Duration::from_millis(4500));
        let options = CallOptions {
            timeout,
            direct: true,
            coordinator: None,
            unconfirmed: false,
            ticket: None,
        };
        let call = Call { correlation_id: 1, options, request: Request::Batch(batch) };
        json!({"batch": json, "home": home.0, "frame": frame(|out| framed::put_message(&pb::Call::from(call), out))})
    };
    batches.map(vector).into()
}

/// What a processor does after each failure of its batch. The Rust client must agree too.
fn verdicts() -> Value {
    use pb::call_response::Response as Case;

    let (node, name) = (NodeId(1), || "orders".into());
    let retry: [Error; _] = [
        AbortReason::ConditionFailed { condition: 0, found: FoundState::Absent }.into(),
        AbortReason::OutOfBounds { write: 0, current: -3 }.into(),
        AbortReason::Overflow { write: 0, current: i64::MAX }.into(),
        AbortReason::NotACounter { write: 0 }.into(),
        AbortReason::ReadsTooLarge.into(),
        AbortReason::Cancelled.into(),
        NotAttempted::NotLeader { partition: None, leader: None }.into(),
        NotAttempted::Busy { retry_after: Duration::from_millis(100) }.into(),
        NotAttempted::Contended.into(),
        NotAttempted::Unavailable { partition: None }.into(),
        NotAttempted::DiskFull.into(),
        NotAttempted::NearLimit { node, resource: Resource::Memory }.into(),
        NotAttempted::StreamFull { node, stream: name() }.into(),
        Invalid::TooLarge { what: "a key".into(), size: 5000, limit: 4096 }.into(),
        Invalid::Malformed("a key is empty".into()).into(),
        Invalid::UnknownPartition { partition: 9, count: 3 }.into(),
        Invalid::IdReused.into(),
        Invalid::SnapshotExpired.into(),
        UnknownOutcome::TimedOut.into(),
        UnknownOutcome::Interrupted.into(),
        UnknownOutcome::TooOld.into(),
    ];
    let rewind: [Error; _] = [
        AbortReason::Fenced { index: 0 }.into(),
        AbortReason::OffsetMoved { index: 0, found: Offset(7) }.into(),
    ];
    let stop: [Error; _] = [
        AbortReason::Dropped.into(),
        Invalid::UnknownTable(name()).into(),
        Invalid::UnknownStream(name()).into(),
        Invalid::IdFromFuture.into(),
        Invalid::OffsetDropped { asked: Offset(0), first: Offset(7) }.into(),
        Invalid::Unauthenticated.into(),
        Invalid::PermissionDenied { user: "app".into(), needs: "write:table:orders".into() }.into(),
    ];
    let vector = |(verdict, error): (Verdict, Error)| {
        assert_eq!(Verdict::of(&error), verdict, "{error}");
        let response = Some(match error.clone() {
            Error::Aborted(it) => Case::Aborted(it.into()),
            Error::NotAttempted(it) => Case::NotAttempted(it.into()),
            Error::Unknown(it) => Case::Unknown(pb::UnknownOutcome::from(it).into()),
            other => panic!("{other:?} is not an outcome"),
        });
        let message = pb::CallResponse { correlation_id: 1, response, ..Default::default() };
        json!({
            "frame": frame(|out| framed::put_message(&message, out)),
            "reason": messages::Failure::from(error).reason,
            "verdict": format!("{verdict:?}").to_lowercase(),
        })
    };
    let all = retry.map(|it| (Verdict::Retry, it)).into_iter();
    let all = all.chain(rewind.map(|it| (Verdict::Rewind, it)));
    all.chain(stop.map(|it| (Verdict::Stop, it))).map(vector).collect()
}

fn responses() -> Value {
    use pb::call_response::Response as Case;

    let version = Version(1 << 60);
    let receipt = Receipt {
        reads: vec![Some(Row { value: "paid".into(), version, expires: None }), None],
        writes: vec![
            WriteResult::Version(version),
            WriteResult::Counter { version: Version(3), value: -5 },
            WriteResult::Added,
        ],
        events: vec![EventOffset { partition: StreamPartition(0), offset: Offset(0) }],
    };
    let failed = |found| AbortReason::ConditionFailed { condition: 1, found };
    let aborted = [
        failed(FoundState::Absent),
        failed(FoundState::Present { version, value: Some("paid".into()) }),
        failed(FoundState::NextOffset(Offset(0))),
        AbortReason::OutOfBounds { write: 0, current: -3 },
        AbortReason::NotACounter { write: 0 },
        AbortReason::Fenced { index: 0 },
    ];
    let not_attempted = [
        NotAttempted::NotLeader { partition: Some(PartitionId(0)), leader: Some(NodeId(2)) },
        NotAttempted::Busy { retry_after: Duration::from_millis(100) },
        Invalid::UnknownTable("orders".into()).into(),
        Invalid::IdReused.into(),
    ];
    let unknown = [UnknownOutcome::TimedOut, UnknownOutcome::Interrupted, UnknownOutcome::TooOld];
    let cases = [Case::Committed(receipt.into())]
        .into_iter()
        .chain(aborted.map(|it| Case::Aborted(it.into())))
        .chain(not_attempted.map(|it| Case::NotAttempted(it.into())))
        .chain(unknown.map(|it| Case::Unknown(pb::UnknownOutcome::from(it).into())));
    let vector = |case| {
        let message =
            pb::CallResponse { correlation_id: 1, response: Some(case), ..Default::default() };
        let frame = frame(|out| framed::put_message(&message, out));
        let error: Error = match kore_wire::CallResponse::try_from(message).unwrap().response {
            Response::Final(Ok(receipt)) => {
                return json!({"frame": frame, "ok": messages::Receipt::from(receipt)});
            }
            Response::Final(Err(reason)) => reason.into(),
            Response::NotAttempted(reason) => reason.into(),
            Response::Unknown(reason) => reason.into(),
            other => panic!("{other:?} is not an outcome"),
        };
        json!({"frame": frame, "error": messages::Failure { message: None, ..error.into() }})
    };
    cases.map(vector).collect()
}

fn pages() -> Value {
    let header = |name: &str, value: Option<&'static str>| Header {
        name: name.into(),
        value: value.map(Into::into),
    };
    let headers = vec![header("trace", Some("t1")), header("flag", None)];
    let created = Some(Timestamp(TIME.0 - 5000));
    let first = [Event::new("merchant-0", "paid"), Event::default(), Event::new("", "")];
    let second = [Event { headers, created, ..Event::new("k", "v".repeat(200)) }];
    let mut whole = Vec::new();
    kore_records::encode(Offset(10), TIME, &first, &mut whole);
    kore_records::encode(Offset(13), Timestamp(TIME.0 + 1), &second, &mut whole);
    let mut flipped = whole.clone();
    flipped[70] ^= 1;

    let vector = |(name, first, next, batches): (&str, u64, u64, &[u8])| {
        let mut vector = json!({"name": name, "first_offset": first, "next_offset": next, "batches": hex(batches)});
        let (partition, first, next) = (StreamPartition(0), Offset(first), Offset(next));
        let page = Page { partition, first, next, end: next, batches: batches.to_vec().into() };
        let record = |record| messages::Record::from(ConsumerRecord { partition, record });
        match page.records().map(|it| it.map(record)).collect::<Result<Vec<_>, _>>() {
            Ok(records) => vector["records"] = json!(records),
            Err(_) => vector["damaged"] = json!(true),
        }
        vector
    };
    let pages: [(_, _, _, &[u8]); 8] = [
        ("two record batches", 10, 14, &whole),
        ("it begins inside a record batch", 12, 14, &whole),
        ("it ends inside a record batch", 10, 12, &whole),
        ("empty", 14, 14, &[]),
        ("a flipped bit", 10, 14, &flipped),
        ("cut short", 10, 14, &whole[..whole.len() - 1]),
        ("the first offset is missing", 9, 14, &whole),
        ("the last offset is missing", 10, 15, &whole),
    ];
    pages.map(vector).into()
}
