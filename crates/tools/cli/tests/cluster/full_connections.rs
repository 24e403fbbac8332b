//! A node that has no room for another client still answers its peers and its operators.

use kore_client::{Client, ClientBuilder, Grpc};
use kore_local::Options;
use kore_wire::pb;
use tonic::Code;

use crate::support::{Kore, STREAM, soon, until};

/// Opens a connection and makes a client's call on it. Returns `None` if the node is too busy for that.
async fn connect(kore: &Kore, settings: &ClientBuilder) -> Option<Grpc> {
    let mut grpc = kore.grpc(0, settings);
    let partition = Some(pb::StreamPartitionRef { stream: STREAM.into(), partition: 0 });
    let request = pb::EndOffsetRequest { partition, ..Default::default() };
    match soon(grpc.end_offset(request)).await {
        Ok(_) => Some(grpc),
        Err(refusal) => {
            assert_eq!(refusal.code(), Code::ResourceExhausted, "{refusal:?}");
            None
        }
    }
}

async fn assert_full_but_answers(kore: &Kore, why: &str) {
    assert!(connect(kore, &kore.client.to_builder()).await.is_none());
    kore.client.node_status(kore.nodes.address(0)).await.unwrap();
    let status = kore.run("cluster status");
    assert!(
        !status.stdout.contains("unreachable") && status.stdout.contains(kore.nodes.address(0)),
        "{status:?}"
    );
    let log = std::fs::read_to_string(kore.nodes.log_file(0)).unwrap();
    assert!(log.contains(&format!("no room for a new connection: {why}")));
}

async fn take_all_slots(secure: bool) {
    kore_local::raise_open_files_limit();
    let flags = vec!["--memory-limit=256MiB".into()];
    let kore = Kore::start_with(Options { secure, flags, ..Kore::options(1) }).await;
    let mut users = vec![Client::builder(); 1];
    if secure {
        users.clear();
        // Each user leaves a fifth of the slots that it found.
        for user in 0..8 {
            users
                .push(kore.settings(&kore.create_user(&format!("u{user}"), "read:stream:*").await));
        }
    }
    let mut taken = Vec::new();
    // A connection of the test's set-up may hold a slot at the first refusal, and give it back later.
    until("no slot comes free any more", async || {
        let before = taken.len();
        for user in &users {
            while let Some(connection) = connect(&kore, user).await {
                taken.push(connection);
            }
        }
        taken.len() == before
    })
    .await;
    assert!(taken.len() > 1000, "only {} connections were served", taken.len());
    assert_full_but_answers(&kore, "the memory limit").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_slots_are_all_taken_answers_status_calls() {
    take_all_slots(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_secured_node_whose_slots_are_all_taken_answers_status_calls() {
    take_all_slots(true).await;
}

/// The planner moves a drained node's replicas only to nodes that answer its polls.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_with_no_descriptor_for_a_client_answers_operators_and_the_planner() {
    for secure in [false, true] {
        let options = Options { secure, reserves_http: true, ..Kore::options(4) };
        let mut kore = Kore::start_with(options).await;
        // Clients get only the first 76% of the descriptors.
        kore.limit_descriptors(2000, 1530);
        kore.nodes.kill(0);
        kore.nodes.restart(0).unwrap();
        kore.nodes.wait_ready().unwrap();
        assert_full_but_answers(&kore, "too few file descriptors").await;
        let token = std::fs::read_to_string(kore.nodes.root_token_file()).unwrap_or_default();
        let http = kore.http(0).with("authorization", &format!("Bearer {}", token.trim()));
        for path in ["/livez", "/metrics"] {
            assert_eq!(http.get(path).await.status, 200, "{path}");
        }
        assert!(http.send("GET", "/v1/tables", None).await.is_err());

        let drained = kore.client.map().node_at(kore.nodes.address(1)).unwrap();
        kore.run(&format!("cluster drain {drained}")).text();
        until("the drained node has no replica", async || {
            kore.client.describe().await.is_ok_and(|map| !map.holders().contains(&drained))
        })
        .await;
    }
}
