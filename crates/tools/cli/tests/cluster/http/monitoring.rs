//! Metrics, probes and logs.

use std::net::TcpStream;

use kore_local::{Cluster, Options};
use kore_model::{Batch, Expect, Outcome};
use serde_json::Value;
use tonic::Code;
use tonic::transport::Channel;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;

use crate::support::http::Http;
use crate::support::{Kore, key, soon, until};

#[tokio::test]
async fn metrics_count_each_request_once_and_by_its_outcome() {
    let kore = Kore::start_with_http(1).await;
    for n in 0..20 {
        kore.client.put(key(n), "paid").await.unwrap();
    }
    let lost = kore
        .client
        .commit_outcome(Batch::new().expect(key(0), Expect::Absent).delete(key(0)))
        .await;
    assert!(matches!(lost, Outcome::Aborted(_)));
    kore.value(&key(1)).await.unwrap();
    kore.plain(0).await.get(kore_wire::pb::GetRequest::default()).await.unwrap_err();

    let http = kore.http(0);
    for (series, count) in [
        (r#"kore_requests_total{kind="batch",outcome="ok"}"#, 20.0),
        (r#"kore_requests_total{kind="batch",outcome="aborted"}"#, 1.0),
        (r#"kore_requests_total{kind="get",outcome="ok"}"#, 1.0),
        (r#"kore_request_duration_seconds_bucket{kind="batch",le="+Inf"}"#, 21.0),
        (r#"kore_requests_not_attempted_total{reason="invalid"}"#, 1.0),
        (r#"kore_raft_groups{state="leader"}"#, f64::from(Kore::RAFT_GROUPS + 1)),
    ] {
        assert_eq!(http.metric(series).await, count, "{series}");
    }
    for series in [
        "kore_elections_won_total",
        "kore_wal_sync_duration_seconds_count",
        r#"kore_socket_bytes_total{link="client",direction="in"}"#,
        r#"kore_worker_inputs_total{thread="kore-shard-1"}"#,
    ] {
        assert!(http.metric(series).await > 0.0, "{series}");
    }
    // Measuring lag loads each Raft group's coordinator, which keeps a row of its own.
    let keys = f64::from(20 + Kore::RAFT_GROUPS);
    until("all keys are counted", async || http.metric("kore_keys").await == keys).await;
    let text = http.get("/metrics").await.text;
    assert!(text.contains(r#"kore_thread_cpu_seconds_total{thread="kore-shard-2",mode="user"}"#));
}

#[tokio::test]
async fn a_node_without_a_majority_is_live_but_not_ready() {
    let mut kore = Kore::start_with_http(3).await;
    let http = kore.http(0);
    until("it is ready", async || http.get("/readyz").await.status == 200).await;

    let mut health = HealthClient::new(channel(&kore).await);
    let mut watch = health.watch(HealthCheckRequest::default()).await.unwrap().into_inner();
    let mut wait_for = async |status| {
        while soon(watch.message()).await.unwrap().unwrap().status() != status {}
    };
    wait_for(ServingStatus::Serving).await;

    kore.nodes.kill(1);
    kore.nodes.kill(2);
    until("it is not ready", async || http.get("/readyz").await.status == 503).await;
    wait_for(ServingStatus::NotServing).await;
    assert_eq!(http.get("/livez").await.status, 200);
    assert!(http.metric(r#"kore_raft_groups{state="leaderless"}"#).await > 0.0);
    let reports = async || http.metric(r#"kore_problems{kind="no_majority"}"#).await > 0.0;
    until("it reports the cause", reports).await;

    kore.nodes.restart(1).unwrap();
    kore.nodes.restart(2).unwrap();
    until("it is ready again", async || http.get("/readyz").await.status == 200).await;
    wait_for(ServingStatus::Serving).await;
}

#[tokio::test]
async fn grpc_tools_can_check_and_describe_the_service() {
    let kore = Kore::start(1).await;
    let mut health = HealthClient::new(channel(&kore).await);
    let mut check = async |service: &str| {
        let answer = health.check(HealthCheckRequest { service: service.into() }).await;
        answer.map(|it| it.get_ref().status()).map_err(|status| status.code())
    };
    assert_eq!(check("kore.v1.Kore").await, Ok(ServingStatus::Serving));
    assert_eq!(check("other").await, Err(Code::NotFound));

    let symbol = MessageRequest::FileContainingSymbol("kore.v1.Kore.Batch".into());
    let asked = ServerReflectionRequest { host: String::new(), message_request: Some(symbol) };
    let mut reflection = ServerReflectionClient::new(channel(&kore).await);
    let answers = reflection.server_reflection_info(futures::stream::iter([asked])).await;
    let answer = answers.unwrap().into_inner().message().await.unwrap().unwrap().message_response;
    assert!(matches!(answer, Some(MessageResponse::FileDescriptorResponse(_))), "{answer:?}");
}

async fn channel(kore: &Kore) -> Channel {
    let endpoint = Channel::from_shared(format!("http://{}", kore.nodes.address(0)));
    endpoint.unwrap().connect().await.unwrap()
}

#[tokio::test]
async fn a_node_that_waits_for_its_cluster_answers_probes_and_scrapes() {
    let options = Options { reserves_http: true, ..Kore::options(3) };
    let mut nodes = Cluster::launch(options).unwrap();
    (0..3).for_each(|node| nodes.wipe(node).unwrap());
    nodes.restart(0).unwrap();
    let address = &nodes.http_address(0).unwrap();
    until("it listens", async || TcpStream::connect(address).is_ok()).await;

    let http = Http::new(address);
    assert_eq!(http.get("/livez").await.status, 200);
    let readiness = http.get("/readyz").await;
    assert!(readiness.status == 503 && readiness.text.contains("joining"), "{readiness:?}");
    let scrape = http.get("/metrics").await;
    assert!(scrape.text.contains("\nkore_ready 0\n"));
    assert!(scrape.headers["content-type"].to_str().unwrap().starts_with("text/plain"));
}

#[tokio::test]
async fn the_port_can_be_off_and_the_log_can_be_json() {
    let flags = ["--http-listen=off", "--log-format=json"].map(String::from).into();
    let kore = Kore::start_with(Options { flags, ..Kore::options(1) }).await;
    let log = std::fs::read_to_string(kore.nodes.log_file(0)).unwrap();
    // The last line may be half written.
    let whole = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let lines: Vec<Value> = whole.map(|line| serde_json::from_str(line).unwrap()).collect();
    let starting = lines.iter().find(|line| line["message"] == "starting").unwrap();
    assert_eq!(starting["level"], "INFO");
    assert_eq!(starting["address"], kore.nodes.address(0));
    assert!(!log.contains("serving HTTP"));
}
