//! What a user does in bulk must not keep out the few things that matter.

use std::num::NonZero;

use futures::future::join_all;
use kafka_protocol::messages::DeleteRecordsRequest;
use kafka_protocol::messages::delete_records_request::DeleteRecordsTopic;
use kore_client::{Fetch, Quotas, Start, UserChange};
use kore_model::{NotAttempted, Offset, StreamPartition};
use kore_wire::{Page, pb};

use super::kip848::join;
use super::security::SecureWire;
use super::wire;
use super::wire::text;
use crate::support::{Kore, STREAM, soon, until};

#[tokio::test]
async fn a_user_whose_reads_have_used_up_its_quota_still_reaches_its_groups() {
    let kore = Kore::secured(1).await;
    let token = kore.create_user("app", "read:stream:* read,write:group:*").await;
    let quotas = Quotas { bytes_per_second: NonZero::new(500), ..Quotas::default() };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    kore.client.append(STREAM, kore.event_on(0, "x".repeat(900_000))).await.unwrap();
    let (client, mut wire) = (kore.log_in(&token).await, SecureWire::log_in(&kore, &token).await);
    let mut grpc = kore.grpc(0, &kore.settings(&token));
    let mut consumer = client.consumer("native", STREAM).join().await.unwrap();
    while soon(consumer.poll()).await.unwrap().is_empty() {}
    let fetch = Fetch::new(STREAM, StreamPartition(0), Start::Offset(Offset(0)));
    let page = grpc.fetch(pb::FetchRequest::from(fetch)).await.unwrap().into_inner();
    let page: Result<Page, NotAttempted> = page.try_into().unwrap();
    assert!(matches!(page, Err(NotAttempted::Busy { .. })));

    consumer.commit_offsets().await.unwrap();
    assert!(client.committed_offsets("native").await.unwrap().values().any(|it| *it == Offset(1)));
    let join = join("ledger", "a");
    until("it has joined", async || soon(wire.call(1, &join)).await.error_code == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_users_flood_of_admin_checks_keeps_no_other_out_of_the_audit_log() {
    const LISTINGS: usize = 20;
    let kore = Kore::secured(1).await;
    let guest = kore.create_user("guest", "admin:stream:g*").await;
    let ops = kore.log_in(&kore.create_user("ops", "admin:cluster").await).await;
    let topics = (0..1000).map(|n| DeleteRecordsTopic::default().with_name(text(format!("g{n}"))));
    let request = DeleteRecordsRequest::default().with_topics(topics.collect());
    let mut wires = join_all((0..4).map(|_| SecureWire::log_in(&kore, &guest))).await;
    for _ in 0..LISTINGS {
        let flood = join_all(wires.iter_mut().map(|it| it.call(2, &request)));
        tokio::join!(flood, ops.users()).1.unwrap();
    }

    let log = std::fs::read_to_string(kore.nodes.log_file(0)).unwrap();
    assert!(!log.contains("guest"), "the flood has reached the node's own log");
    let listings = || kore.audit("admin.log").iter().filter(|it| it["user"] == "ops").count();
    until("each listing is audited", async || listings() == LISTINGS).await;
}

/// A user with this quota of bytes, whose first fetch has read 900 kB.
async fn after_a_large_read(bytes_per_second: u64) -> (Kore, kore_client::Token) {
    let kore = Kore::secured(1).await;
    let token = kore.create_user("app", "read,write:stream:* read,write:table:*").await;
    let quotas = Quotas { bytes_per_second: NonZero::new(bytes_per_second), ..Quotas::default() };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    kore.client.append(STREAM, kore.event_on(0, "x".repeat(900_000))).await.unwrap();
    let (mut wire, fetch) = (SecureWire::log_in(&kore, &token).await, wire::fetch(&[(0, 0)]));
    until("it has read", async || {
        !wire::records(&wire.call(wire::FETCH, &fetch).await.responses[0].partitions[0]).is_empty()
    })
    .await;
    (kore, token)
}

#[tokio::test]
async fn a_user_whose_reads_have_used_up_its_quota_still_gets_and_writes() {
    let (kore, token) = after_a_large_read(500).await;
    let client = kore.log_in(&token).await;
    client.put(crate::support::key("k"), "v").await.unwrap();
    assert!(client.get(crate::support::key("k")).await.unwrap().is_some());
    let keyless = kore_model::Event { value: Some("v".into()), ..Default::default() };
    let produce = wire::produce(0, wire::batch(&[keyless]));
    let produced = SecureWire::log_in(&kore, &token).await.call(wire::PRODUCE, &produce).await;
    assert_eq!(wire::appended(produced), Ok(1));
}

#[tokio::test]
async fn a_throttled_fetch_that_its_client_has_given_up_is_not_served() {
    let (kore, token) = after_a_large_read(500).await;
    let mut wire = SecureWire::log_in(&kore, &token).await;
    wire.send(wire::FETCH, &wire::fetch(&[(0, 0)])).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    drop(wire);
    kore.alter_user("app", UserChange::SetQuotas(Quotas::default())).await;
    let log = || std::fs::read_to_string(kore.nodes.log_file(0)).unwrap();
    until("it is dropped", async || log().contains("the client closed it before")).await;
}
