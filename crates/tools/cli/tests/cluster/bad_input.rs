//! Whatever a client sends, it gets a typed error, nothing changes and every node lives.
//!
//! Requests go by plain gRPC, so that the client library cannot shield the nodes.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use kore_client::{Error, Fetch, Start};
use kore_model::{
    AbortReason, Add, Batch, Event, GeneratedId, Header, Invalid, Key, NotAttempted, Offset,
    Outcome, PartitionId, RequestId, Response, Retention, StreamPartition, Timestamp, limits,
};
use kore_wire::status::from_result;
use kore_wire::{CallResponse, pb};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::command::{command, finish};
use crate::support::{Kore, STREAM, TABLE, TEST_TIMEOUT, committed, key};

/// Sound parts, which a bad one must take down with it.
fn bait(kore: &Kore) -> Batch {
    Batch::new().put(kore.key_on(1, "bait"), "taken").append(STREAM, kore.event_on(0, "taken"))
}

async fn assert_untouched(kore: &Kore) {
    assert_eq!(kore.value(&kore.key_on(1, "bait")).await, None);
    assert_eq!(committed(kore.client.commit_outcome(bait(kore)).await).events[0].offset, Offset(0));
}

async fn refusal(kore: &Kore, batch: impl Into<pb::Batch>) -> Invalid {
    refusal_at(kore, 0, false, batch).await
}

pub async fn refusal_at(
    kore: &Kore,
    node: usize,
    direct: bool,
    batch: impl Into<pb::Batch>,
) -> Invalid {
    let options = Some(
        kore_wire::CallOptions {
            timeout: TEST_TIMEOUT,
            direct,
            coordinator: None,
            unconfirmed: false,
            ticket: None,
        }
        .into(),
    );
    let request = pb::BatchRequest { batch: Some(batch.into()), options };
    let answer = from_result(kore.plain(node).await.batch(request).await).unwrap();
    match CallResponse::try_from(answer).unwrap().response {
        Response::NotAttempted(NotAttempted::Invalid(invalid)) => invalid,
        other => panic!("it was not refused as invalid: {other:?}"),
    }
}

#[tokio::test]
async fn whatever_is_over_a_limit_is_refused_with_that_limit() {
    let kore = Kore::start(3).await;
    let over = |limit: usize| vec![b'x'; limit + 1];
    let headers = vec![Header { name: "h".into(), value: None }; limits::EVENT_HEADERS + 1];
    let long_id =
        RequestId::undated(over(limits::CHOSEN_ID_BYTES).into(), limits::UNDATED_KEEP_MIN);
    let put_large = |batch: Batch, n| batch.put(key(n), vec![0; limits::VALUE_BYTES]);
    for (batch, expected) in [
        (bait(&kore).put(Key::new(TABLE, over(limits::KEY_BYTES)), ""), limits::KEY_BYTES),
        (bait(&kore).put(key("k"), over(limits::VALUE_BYTES)), limits::VALUE_BYTES),
        (
            bait(&kore).append(STREAM, Event::new("", over(limits::EVENT_BYTES))),
            limits::EVENT_BYTES,
        ),
        (bait(&kore).append(STREAM, Event { headers, ..Event::default() }), limits::EVENT_HEADERS),
        ((0..4).fold(bait(&kore), put_large), limits::BATCH_BYTES),
        ((0..limits::BATCH_PARTS).map(key).fold(bait(&kore), Batch::read), limits::BATCH_PARTS),
        (bait(&kore).with_id(long_id), limits::CHOSEN_ID_BYTES),
    ] {
        let invalid = refusal(&kore, batch).await;
        assert!(matches!(invalid, Invalid::TooLarge { limit, .. } if limit == expected as u64));
    }
    let far_too_large = (0..20).fold(bait(&kore), put_large);
    let request = pb::BatchRequest { batch: Some(far_too_large.clone().into()), options: None };
    assert!(from_result(kore.plain(0).await.batch(request).await).is_err());
    let outcome = kore.client.commit_outcome(far_too_large).await;
    assert!(matches!(
        outcome,
        Outcome::NotAttempted(NotAttempted::Invalid(Invalid::TooLarge { .. }))
    ));
    assert_untouched(&kore).await;
}

#[tokio::test]
async fn what_does_not_exist_is_named() {
    let kore = Kore::start(3).await;
    let (table, stream) = (Invalid::UnknownTable("no".into()), Invalid::UnknownStream("no".into()));
    let partition = Invalid::UnknownPartition { partition: 9, count: Kore::PARTITIONS };
    let mut misplaced = bait(&kore);
    misplaced.events[0].partition = Some(StreamPartition(9));
    let homeless_id = RequestId::Generated(GeneratedId::new(Timestamp(1), PartitionId(9), 0));

    assert_eq!(refusal(&kore, bait(&kore).put(Key::new("no", "k"), "")).await, table);
    assert_eq!(refusal(&kore, bait(&kore).append("no", Event::default())).await, stream);
    assert_eq!(refusal(&kore, misplaced).await, partition);
    assert_eq!(
        refusal(&kore, Batch { home: Some(PartitionId(9)), ..bait(&kore) }).await,
        partition
    );
    assert_eq!(refusal(&kore, bait(&kore).with_id(homeless_id)).await, partition);

    let client = &kore.client;
    assert_eq!(client.get(Key::new("no", "k")).await, Err(table.clone().into()));
    assert_eq!(client.drop_table("no").await, Err(table.into()));
    assert_eq!(client.drop_stream("no").await, Err(stream.clone().into()));
    for (name, missing) in [("no", stream), (STREAM, partition)] {
        let (ninth, missing) = (StreamPartition(9), Some(Error::from(missing)));
        assert_eq!(client.end_offset(name, ninth).await.err(), missing);
        assert_eq!(client.fetch(Fetch::new(name, ninth, Start::OLDEST)).await.err(), missing);
    }
    assert_untouched(&kore).await;
}

#[tokio::test]
async fn a_batch_that_makes_no_sense_is_refused() {
    let kore = Kore::start(3).await;
    let mut batches = Vec::from(
        [
            Batch::new(),
            bait(&kore).read(key("")),
            bait(&kore).put(key("twice"), "").delete(key("twice")),
            bait(&kore).put_with_ttl(key("k"), "", Duration::ZERO),
            bait(&kore).put_with_ttl(key("k"), "", Duration::MAX),
            bait(&kore).add(key("k"), Add { delta: 0, floor: Some(1), ceiling: Some(0) }),
            bait(&kore).with_id(RequestId::undated("".into(), limits::UNDATED_KEEP_MIN)),
        ]
        .map(pb::Batch::from),
    );
    let sound = || pb::Batch::from(bait(&kore));
    batches.extend([
        pb::Batch { id: Some(pb::RequestId::default()), ..sound() },
        pb::Batch { conditions: vec![pb::Condition::default()], ..sound() },
        pb::Batch {
            writes: vec![pb::Write { key: Some(key("k").into()), mutation: None }],
            ..sound()
        },
    ]);
    for batch in batches {
        let invalid = refusal(&kore, batch.clone()).await;
        assert!(matches!(invalid, Invalid::Malformed(_)), "{batch:?} was refused as {invalid:?}");
    }
    let early = RequestId::Generated(GeneratedId::new(Timestamp(1 << 46), PartitionId(0), 0));
    assert_eq!(refusal(&kore, bait(&kore).with_id(early)).await, Invalid::IdFromFuture);
    assert_untouched(&kore).await;
}

#[tokio::test]
async fn what_only_the_data_can_show_to_be_wrong_rejects_the_batch() {
    let kore = Kore::start(3).await;
    let abort_reason = async |batch| match kore.client.commit_outcome(batch).await {
        Outcome::Aborted(abort_reason) => abort_reason,
        other => panic!("{other:?}"),
    };
    // At home, and away from it.
    for counter in [kore.key_on(0, "counter"), kore.key_on(2, "counter")] {
        let add = |delta| bait(&kore).add(counter.clone(), Add::unbounded(delta));
        for (current, delta) in [(i64::MAX, 1), (-1, i64::MIN)] {
            kore.client.put(counter.clone(), current.to_string()).await.unwrap();
            assert_eq!(abort_reason(add(delta)).await, AbortReason::Overflow { write: 1, current });
        }
        kore.client.put(counter.clone(), "many").await.unwrap();
        assert_eq!(abort_reason(add(1)).await, AbortReason::NotACounter { write: 1 });
    }
    kore.client.put(key("large"), vec![0; limits::VALUE_BYTES]).await.unwrap();
    let greedy = vec![key("large"); 4000].into_iter().fold(bait(&kore), Batch::read);
    assert_eq!(abort_reason(greedy).await, AbortReason::ReadsTooLarge);
    assert_untouched(&kore).await;
}

#[tokio::test]
async fn a_bad_name_or_shape_creates_nothing() {
    let Kore { client, .. } = &Kore::start(1).await;
    let before = client.describe().await.unwrap();
    let is_invalid = |result| matches!(result, Err(Error::NotAttempted(NotAttempted::Invalid(_))));
    for name in ["", "..", "a/b", "\u{1b}[2J", &"n".repeat(limits::NAME_BYTES + 1)] {
        assert!(is_invalid(client.create_table(name).await));
        assert!(is_invalid(client.create_stream(name, None, Retention::default()).await));
    }
    for partitions in [0, Kore::PARTITIONS + 1] {
        assert!(is_invalid(
            client.create_stream("s", Some(partitions), Retention::default()).await
        ));
    }
    assert_eq!(client.create_table(TABLE).await, Err(Invalid::AlreadyExists(TABLE.into()).into()));
    assert_eq!(client.describe().await.unwrap(), before);
}

#[tokio::test]
async fn garbage_on_the_port_costs_only_its_own_connection() {
    const HTTP2: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    let kore = Kore::start(3).await;
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut left_open = Vec::new();
    for opening in [&b""[..], b"GET / HTTP/1.1\r\n\r\n", HTTP2, b"KORE\x01", b"KORE\x01\x08\0\0\0"]
    {
        for (node, size) in (0..3).cycle().zip([0, 1, 9, 100, 5000, 1 << 15]) {
            let noise = (0..size).map(|_| rng.random::<u8>());
            let mut socket = TcpStream::connect(kore.nodes.address(node)).unwrap();
            // The node may hang up before it has read it all.
            _ = socket.write_all(&opening.iter().copied().chain(noise).collect::<Vec<_>>());
            left_open.push(socket);
        }
    }
    assert_untouched(&kore).await;
}

#[tokio::test]
async fn a_frame_that_is_not_a_message_is_an_error() {
    let kore = Kore::start(1).await;
    let address = format!("http://{}", kore.nodes.address(0));
    let channel = tonic::transport::Endpoint::new(address).unwrap().connect().await.unwrap();
    let mut grpc = tonic::client::Grpc::new(channel);
    // This is sent as field 1, where a message is due.
    let noise = || tonic::Request::new(vec![0xff_u8; 40]);
    for call in ["Batch", "Get", "EndOffset", "Fetch", "AlterCluster", "NoSuchCall"] {
        let path = format!("/kore.v1.Kore/{call}").parse().unwrap();
        grpc.ready().await.unwrap();
        let answer =
            grpc.unary::<_, (), _>(noise(), path, tonic_prost::ProstCodec::default()).await;
        assert!(answer.is_err(), "{call}");
    }
    assert_untouched(&kore).await;
}

#[tokio::test]
async fn a_node_refuses_a_founding_setting_that_its_cluster_does_not_have() {
    let mut kore = Kore::start(1).await;
    for (flag, refusal) in [
        ("--partitions=1024", "--partitions is 1024, but this cluster was founded with 5"),
        ("--replace-after=1h", "--replace-after is 1h, but this cluster was founded with 5m"),
    ] {
        kore.nodes.options_mut().flags = vec![flag.into()];
        kore.nodes.restart(0).unwrap();
        let failure = kore.nodes.wait_ready().unwrap_err().to_string();
        assert!(failure.contains(refusal), "{failure}");
    }
    kore.nodes.options_mut().flags = vec!["--partitions=5".into()];
    kore.nodes.restart(0).unwrap();
    kore.nodes.wait_ready().unwrap();
}

/// A node that was admitted and then stopped would be given replicas that it never serves.
#[tokio::test]
async fn a_node_with_another_founding_setting_is_not_admitted() {
    let kore = Kore::start(3).await;
    let seed = kore.nodes.address(0);
    let ports = "--listen 127.0.0.1:0 --kafka-listen off --http-listen off";
    let mut serve = command(&format!("serve {ports} --seeds {seed} --partitions 1024"));
    let refusal = finish(serve.current_dir(kore.nodes.dir())).stderr;
    assert!(refusal.contains("--partitions is 1024, but this cluster"), "{refusal}");
    assert_eq!(kore.client.describe().await.unwrap().members.len(), 3);
}
