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
