//! A secured node's Kafka port: SASL over TLS, and then each request within its user's rights.

use std::num::NonZero;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::{Decodable, HeaderVersion, Request};
use kore_client::{Quotas, Token, UserChange};
use kore_model::Offset;
use kore_tls::MaybeTlsStream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::admin::delete_before;
use super::topics::about;
use super::transactions::{init, offset_commit, transactional};
use super::wire::*;
use crate::support::users::grants;
use crate::support::{Kore, STREAM, soon, until};

pub const TOPIC: i16 = 29;
pub const GROUP: i16 = 30;
pub const ID: i16 = 53;

pub fn add_first_partition() -> AddPartitionsToTxnRequest {
    let topic = add_partitions_to_txn_request::AddPartitionsToTxnTopic::default();
    AddPartitionsToTxnRequest::default()
        .with_v3_and_below_transactional_id(text("tx"))
        .with_v3_and_below_topics(vec![topic.with_name(text(STREAM)).with_partitions(vec![0])])
}

pub struct SecureWire(MaybeTlsStream);

impl SecureWire {
    pub async fn to(kore: &Kore) -> Self {
        Self(kore.tls(&kore.nodes.kafka_address(0)).await)
    }

    pub async fn log_in(kore: &Kore, token: &Token) -> Self {
        let mut wire = Self::to(kore).await;
        let message = format!("\0{}\0{}", token.user().unwrap(), token.expose());
        assert_eq!(wire.authenticate(message).await, Ok(()));
        wire
    }

    pub async fn authenticate(&mut self, message: String) -> Result<(), Code> {
        let handshake = SaslHandshakeRequest::default().with_mechanism(text("PLAIN"));
        assert_eq!(self.call(1, &handshake).await.error_code, 0);
        let request = SaslAuthenticateRequest::default().with_auth_bytes(message.into());
        result(self.call(2, &request).await.error_code)
    }

    pub async fn call<R: Request>(&mut self, version: i16, request: &R) -> R::Response {
        self.send(version, request).await;
        self.receive::<R>(version).await.expect("the connection is closed")
    }

    pub async fn send<R: Request>(&mut self, version: i16, request: &R) {
        _ = self.0.write_all(&frame(version, request)).await;
    }

    /// `None` if the node closes the connection instead.
    pub async fn receive<R: Request>(&mut self, version: i16) -> Option<R::Response> {
        let mut bytes = vec![0; soon(self.0.read_u32()).await.ok()? as usize];
        self.0.read_exact(&mut bytes).await.unwrap();
        let mut bytes = Bytes::from(bytes);
        ResponseHeader::decode(&mut bytes, R::Response::header_version(version)).unwrap();
        Some(R::Response::decode(&mut bytes, version).unwrap())
    }

    async fn is_refused_a_produce(&mut self) -> bool {
        let keyless = kore_model::Event { value: Some("stolen".into()), ..Default::default() };
        self.send(PRODUCE, &produce(0, batch(&[keyless]))).await;
        self.receive::<ProduceRequest>(PRODUCE).await.is_none()
    }
}

#[tokio::test]
async fn nothing_is_served_before_a_login_with_the_users_own_valid_token() {
    let kore = Kore::secured(1).await;
    let (app, revoked) =
        (kore.create_user("app", "admin:cluster").await, kore.create_user("former", "").await);
    kore.revoke(&revoked).await;

    let mut plain = TcpStream::connect(kore.nodes.kafka_address(0)).await.unwrap();
    plain.write_all(&frame(PRODUCE, &produce(0, batch(&events([1]))))).await.unwrap();
    assert!(soon(plain.read_u32()).await.is_err());
    assert!(SecureWire::to(&kore).await.is_refused_a_produce().await);
    let mut wire = SecureWire::to(&kore).await;
    let handshake = SaslHandshakeRequest::default().with_mechanism(text("GSSAPI"));
    let code = wire.call(1, &handshake).await.error_code;
    assert_eq!(result(code), Err(Code::UnsupportedSaslMechanism));
    assert!(wire.is_refused_a_produce().await);
    for message in [
        String::new(),
        "\0app\0".into(),
        format!("\0app\0{}", Token::new("app", [7; 32]).expose()),
        format!("\0root\0{}", app.expose()),
        format!("root\0app\0{}", app.expose()),
        format!("\0former\0{}", revoked.expose()),
    ] {
        let mut wire = SecureWire::to(&kore).await;
        assert_eq!(wire.authenticate(message).await, Err(Code::SaslAuthenticationFailed));
        assert!(wire.is_refused_a_produce().await);
    }
    assert_eq!(kore.end(0).await, Offset(0));

    // The oldest clients send their credentials bare.
    let mut wire = SecureWire::to(&kore).await;
    wire.call(0, &SaslHandshakeRequest::default().with_mechanism(text("PLAIN"))).await;
    let message = format!("\0app\0{}", app.expose());
    wire.0.write_u32(message.len() as u32).await.unwrap();
    wire.0.write_all(message.as_bytes()).await.unwrap();
    assert_eq!(wire.0.read_u32().await.unwrap(), 0);
    assert!(!wire.is_refused_a_produce().await);

    // A fetch that is waiting goes with its connection.
    wire.send(FETCH, &fetch(&[(0, 1)])).await;
    kore.revoke(&app).await;
    kore.client.append(STREAM, kore.event_on(0, "after")).await.unwrap();
    let answer = wire.receive::<FetchRequest>(FETCH).await;
    assert!(
        answer.is_none_or(|it| it.responses.iter().all(|it| records(&it.partitions[0]).is_empty()))
    );
    assert!(wire.is_refused_a_produce().await);
}

#[tokio::test]
async fn only_an_admin_of_a_topic_can_create_it_by_using_it_or_delete_its_records() {
    let kore = Kore::secured(1).await;
    kore.client.append(STREAM, kore.event_on(0, "old")).await.unwrap();
    for (user, rights, is_allowed) in
        [("app", "read,write:stream:*", false), ("ops", "admin:stream:*", true)]
    {
        let mut wire = SecureWire::log_in(&kore, &kore.create_user(user, rights).await).await;
        let created = wire.call(12, &about(&["new"])).await.topics[0].error_code;
        let deleted = wire.call(2, &delete_before(1)).await.topics[0].partitions[0].error_code;
        assert_eq!([created == 0, deleted == 0], [is_allowed; 2]);
    }
}

#[tokio::test]
async fn a_fetch_session_ends_with_the_right_to_read() {
    let kore = Kore::secured(1).await;
    let mut wire = SecureWire::log_in(&kore, &kore.create_user("app", "read:stream:*").await).await;
    let opened =
        wire.call(FETCH, &fetch(&[(0, 0)]).with_session_epoch(0).with_max_wait_ms(0)).await;
    // It names nothing, and so asks again for all that the session has.
    let again = fetch(&[]).with_topics(Vec::new()).with_session_id(opened.session_id);
    wire.send(FETCH, &again.with_session_epoch(1)).await;
    kore.alter_user("app", UserChange::Revoke(grants("read:stream:*"))).await;
    kore.client.append(STREAM, kore.event_on(0, "after")).await.unwrap();
    let answer = wire.receive::<FetchRequest>(FETCH).await.unwrap();
    assert_eq!(result(answer.error_code), Err(Code::FetchSessionIdNotFound));
    assert_eq!(answer.responses, []);
}

#[tokio::test]
async fn a_user_cannot_disturb_another_by_taking_its_producer_id() {
    let kore = Kore::secured(1).await;
    let mut producer = None;
    for (user, offset) in [("ann", 0), ("bob", 1)] {
        let token = kore.create_user(user, "write:stream:payments").await;
        let mut wire = SecureWire::log_in(&kore, &token).await;
        let issued =
            wire.call(4, &InitProducerIdRequest::default().with_transactional_id(None)).await;
        let id = *producer.get_or_insert(issued.producer_id.0);
        let request = produce(0, stamped(id, 0, 0, &events([user])));
        for _original_and_retry in 0..2 {
            until("it has its own offset", async || {
                appended(wire.call(PRODUCE, &request).await) == Ok(offset)
            })
            .await;
        }
    }
    assert_eq!(kore.values(0).await, ["ann", "bob"]);
}

#[tokio::test]
async fn connections_requests_and_fetched_bytes_are_held_to_their_quotas() {
    let kore = Kore::secured(1).await;
    let token = kore.create_user("app", "read,write:stream:*").await;
    let quotas = Quotas {
        connections: NonZero::new(1),
        requests_per_second: NonZero::new(20),
        bytes_per_second: None,
    };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    let (mut wire, mut second) =
        (SecureWire::log_in(&kore, &token).await, SecureWire::to(&kore).await);
    // It is closed with no error, as a client would give up for good on one.
    assert_eq!(second.authenticate(format!("\0app\0{}", token.expose())).await, Ok(()));
    second.send(0, &ApiVersionsRequest::default()).await;
    assert!(second.receive::<ApiVersionsRequest>(0).await.is_none());

    // A second's worth and one more can come at once.
    let began = Instant::now();
    for _ in 0..41 {
        assert_eq!(wire.call(0, &ApiVersionsRequest::default()).await.error_code, 0);
    }
    assert!(began.elapsed() >= Duration::from_secs(1));

    let quotas = Quotas { bytes_per_second: NonZero::new(200_000), ..Quotas::default() };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    kore.client.append(STREAM, kore.event_on(0, "x".repeat(400_000))).await.unwrap();
    let began = Instant::now();
    for _ in 0..2 {
        let fetched = wire.call(FETCH, &fetch(&[(0, 0)])).await;
        assert_eq!(records(&fetched.responses[0].partitions[0]).len(), 1);
    }
    assert!(began.elapsed() >= Duration::from_secs(1));
}

/// The second request waits longer than a sender may stall.
#[tokio::test]
async fn a_producer_far_over_its_quota_is_slowed_down_and_not_cut_off() {
    let kore = Kore::secured(1).await;
    let token = kore.create_user("app", "write:stream:*").await;
    let quotas = Quotas { bytes_per_second: NonZero::new(20_000), ..Quotas::default() };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    let (mut wire, began) = (SecureWire::log_in(&kore, &token).await, Instant::now());
    let request = produce(0, batch(&events(["x".repeat(260_000)])));
    for offset in 0..2 {
        assert_eq!(appended(wire.call(PRODUCE, &request).await), Ok(offset));
    }
    assert!(began.elapsed() >= Duration::from_secs(12));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_small_groups_of_one_user_leave_room_for_the_group_of_another() {
    // The first run out of memory, and the second out of rows.
    for (bytes, partitions) in [(60_000, Kore::PARTITIONS), (1, 256)] {
        let flags = vec!["--memory-limit=512MiB".into()];
        let options = kore_local::Options { flags, partitions, secure: true, ..Kore::options(1) };
        let kore = Kore::start_with(options).await;
        let greedy = kore.create_user("greedy", "write:group:*").await;
        let modest = kore.create_user("modest", "write:group:*").await;
        let join = async |token, group| {
            let request = crate::memory::join_request(group, bytes);
            SecureWire::log_in(&kore, token).await.call(3, &request).await.error_code
        };
        let map = kore.client.map();
        let is_on_first = |name: &String| map.catalog.partition_of_group(name).0 == 0;
        let mut names = (0..).map(|n| format!("group-{n}")).filter(is_on_first);
        until("a group is admitted", async || join(&greedy, names.next().unwrap()).await == 0)
            .await;
        until("all of the greedy user's further groups are refused", async || {
            let joins = names.by_ref().take(64).map(|group| join(&greedy, group));
            !futures::future::join_all(joins).await.contains(&0)
        })
        .await;
        assert_eq!(join(&modest, names.next().unwrap()).await, 0, "a new group was kept out");
    }
}

#[tokio::test]
async fn a_member_of_the_new_protocol_is_assigned_only_what_it_may_read() {
    use super::kip848::{configure, join};
    let kore = Kore::secured(1).await;
    kore.client.create_stream("own", Some(1), Default::default()).await.unwrap();
    let token = kore.create_user("app", "read:stream:own read,write:group:own").await;
    let mut wire = SecureWire::log_in(&kore, &token).await;
    assert_eq!(wire.call(1, &join("ledger", "a")).await.error_code, GROUP);
    assert_eq!(wire.call(1, &join("own", "a")).await.error_code, TOPIC);
    let describe = ConsumerGroupDescribeRequest::default().with_group_ids(vec![text("ledger")]);
    assert_eq!(wire.call(1, &describe).await.groups[0].error_code, GROUP);
    let settings = configure("own", &[("consumer.session.timeout.ms", "9000")]);
    assert_eq!(wire.call(1, &settings).await.responses[0].error_code, GROUP);

    let all = join("own", "a").with_subscribed_topic_names(None);
    let all = all.with_subscribed_topic_regex(Some(text(".*")));
    until("it has joined", async || wire.call(1, &all).await.error_code == 0).await;
    let assigned = wire.call(1, &all).await.assignment.unwrap().topic_partitions;
    assert_eq!(assigned.iter().map(|it| it.partitions.len()).collect::<Vec<_>>(), [1]);
}

#[tokio::test]
async fn a_console_is_told_which_operations_its_user_may_perform() {
    let kore = Kore::secured(1).await;
    let token = kore.create_user("app", &format!("write:stream:{STREAM} admin:group:own")).await;
    let mut wire = SecureWire::log_in(&kore, &token).await;
    let codes = |bits: i32| Vec::from_iter((0..32).filter(|code| bits & (1 << code) != 0));
    let topic = about(&[STREAM]).with_include_topic_authorized_operations(true);
    assert_eq!(
        codes(wire.call(12, &topic).await.topics[0].topic_authorized_operations),
        [4, 8, 10]
    );
    let cluster =
        DescribeClusterRequest::default().with_include_cluster_authorized_operations(true);
    assert_eq!(codes(wire.call(1, &cluster).await.cluster_authorized_operations), [8, 12]);
    let group = DescribeGroupsRequest::default().with_include_authorized_operations(true);
    let groups = wire.call(5, &group.with_groups(vec![text("own")])).await.groups;
    assert_eq!(codes(groups[0].authorized_operations), [3, 6, 8, 10, 11]);
}

#[tokio::test]
async fn a_transaction_commits_only_while_its_user_may_write_to_its_topics_and_groups() {
    let kore = Kore::secured(1).await;
    for (user, right, code) in
        [("a", "write:stream:payments", TOPIC), ("b", "write:group:own", GROUP)]
    {
        let rights =
            "write:transaction:tx read:stream:payments write:stream:payments write:group:own";
        let mut wire = SecureWire::log_in(&kore, &kore.create_user(user, rights).await).await;
        let mut it = InitProducerIdResponse::default();
        until("it has the ID", async || {
            it = wire.call(5, &init(600_000)).await;
            it.error_code == 0
        })
        .await;
        let (id, epoch) = (it.producer_id, it.producer_epoch);
        let records = produce(0, transactional(id, epoch, 0, &events([1])));
        let records = records.with_transactional_id(Some(text("tx")));
        let offsets = offset_commit("own", 1).with_producer_id(id).with_producer_epoch(epoch);
        let mut codes = async || {
            let staged =
                wire.call(12, &records).await.responses[0].partition_responses[0].error_code;
            [staged, wire.call(5, &offsets).await.topics[0].partitions[0].error_code]
        };
        until("both are added", async || codes().await == [0, 0]).await;
        kore.run(&format!("user revoke {user} {right}")).text();
        until("the right is gone", async || codes().await.contains(&code)).await;
        let end = EndTxnRequest::default().with_transactional_id(text("tx"));
        let end = end.with_producer_id(id).with_producer_epoch(epoch);
        assert_eq!(wire.call(5, &end.clone().with_committed(true)).await.error_code, code);
        assert_eq!((wire.call(5, &end).await.error_code, kore.end(0).await), (0, Offset(0)));
    }
}

#[tokio::test]
async fn a_transaction_needs_rights_on_its_id_its_topics_and_its_groups() {
    let kore = Kore::secured(1).await;
    let log_in =
        async |user, rights| SecureWire::log_in(&kore, &kore.create_user(user, rights).await).await;
    let mut owner = log_in("owner", "write:transaction:t* read:stream:other write:group:own").await;
    let mut other = log_in("other", "admin:stream:* admin:group:* write:transaction:t").await;
    let InitProducerIdResponse { producer_id: id, producer_epoch: epoch, .. } =
        owner.call(5, &init(60_000)).await;
    assert!(id.0 >= 0);

    let records = produce(0, transactional(id, epoch, 0, &events([1])))
        .with_transactional_id(Some(text("tx")));
    let offsets = |group| offset_commit(group, 1).with_producer_id(id).with_producer_epoch(epoch);
    let add = add_first_partition();
    let add_group = AddOffsetsToTxnRequest::default()
        .with_transactional_id(text("tx"))
        .with_group_id(text("ledger"));
    for (wire, topic, group) in [(&mut other, ID, ID), (&mut owner, TOPIC, GROUP)] {
        assert_eq!(appended(wire.call(12, &records).await).unwrap_err().code(), topic);
        let added = wire.call(3, &add).await.results_by_topic_v3_and_below;
        assert_eq!(added[0].results_by_partition[0].partition_error_code, topic);
        assert_eq!(wire.call(5, &offsets("own")).await.topics[0].partitions[0].error_code, topic);
        assert_eq!(wire.call(4, &add_group).await.error_code, group);
    }
    let producers = owner.call(0, &super::producing::describe_producers()).await;
    assert_eq!(producers.topics[0].partitions[0].error_code, TOPIC);
    let mut reader = log_in("reader", "write:transaction:tx read:stream:* read:group:*").await;
    assert_eq!(reader.call(5, &offsets("own")).await.topics[0].partitions[0].error_code, GROUP);

    assert_eq!(other.call(5, &init(60_000)).await.error_code, ID);
    let end = EndTxnRequest::default().with_transactional_id(text("tx")).with_producer_id(id);
    assert_eq!(other.call(5, &end.clone().with_committed(true)).await.error_code, ID);
    let describe = DescribeTransactionsRequest::default().with_transactional_ids(vec![text("tx")]);
    assert_eq!(other.call(0, &describe).await.transaction_states[0].error_code, ID);
    assert_eq!(other.call(1, &ListTransactionsRequest::default()).await.transaction_states, []);
    // Its record was refused, so the transaction can only abort.
    let commit = owner.call(5, &end.clone().with_committed(true)).await;
    assert_eq!(result(commit.error_code), Err(Code::ProducerFenced));
    assert_eq!(owner.call(5, &end.with_committed(false)).await.error_code, 0);
    assert_eq!(kore.end(0).await, Offset(0));
}

/// KafkaJS takes any failure within the exchange for a wrong password, and stops for good.
#[tokio::test]
async fn a_node_without_its_peers_closes_a_users_connection_only_after_the_exchange() {
    let mut kore = Kore::secured(3).await;
    let token = kore.create_user("app", "read:stream:*").await;
    SecureWire::log_in(&kore, &token).await;
    kore.nodes.kill(1);
    kore.nodes.kill(2);
    until("the node is out of touch", async || {
        let mut wire = SecureWire::log_in(&kore, &token).await;
        wire.send(0, &ApiVersionsRequest::default()).await;
        wire.receive::<ApiVersionsRequest>(0).await.is_none()
    })
    .await;

    let mut wire = SecureWire::to(&kore).await;
    wire.call(1, &SaslHandshakeRequest::default().with_mechanism(text("PLAIN"))).await;
    let wrong = format!("\0app\0{}", Token::new("app", [0; 32]).expose());
    wire.send(2, &SaslAuthenticateRequest::default().with_auth_bytes(wrong.into())).await;
    assert!(wire.receive::<SaslAuthenticateRequest>(2).await.is_none());
}
