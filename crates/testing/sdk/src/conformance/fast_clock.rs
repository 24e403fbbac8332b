//! The case of a client whose clock is an hour ahead of cluster time. The node's clock is set back
//! instead, because libfaketime has no hold on a Go program.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kore_client::Client;
use kore_local::{Cluster, Options};
use kore_sdk_tests::messages::{Batch, FailureKind, Generated, Id, Op, Receipt};
use serde_json::json;

use crate::driver::{Access, Driver, Library};

const TABLE: &str = "counters";

pub async fn run(kore: &Path, libraries: &[Library]) -> Result<()> {
    let Some(faketime) = kore_local::libfaketime() else {
        kore_local::skip_test_without("libfaketime");
        return Ok(());
    };
    let env = [
        ("LD_PRELOAD", faketime.display().to_string()),
        ("FAKETIME", "-1h".into()),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
    ];
    let env = env.map(|(name, value)| (name.into(), value)).into();
    let options = Options { nodes: 1, partitions: 1, shards: Some(1), env, ..Options::new(kore) };
    let mut cluster = Cluster::start(Options { has_kafka: false, ..options })?;
    let access = Access { servers: cluster.addresses(), login: None };
    Client::connect(&access.servers).await?.create_table(TABLE).await?;
    try_join_all(libraries.iter().map(async |library| {
        let failure = format!("{} fails the case: a fast clock is corrected", library.name);
        corrects_its_clock(library, &access).await.context(failure)
    }))
    .await?;
    println!("every library corrects a fast clock");
    Ok(cluster.check()?)
}

async fn corrects_its_clock(library: &Library, access: &Access) -> Result<()> {
    // Only a bounded add returns its sum.
    let add = json!({"kind": "add", "key": {"table": TABLE, "key": library.name}, "delta": 1, "ceiling": 100});
    let batch: Batch = serde_json::from_value(json!({"writes": [add]}))?;
    let commit = |id| Op::Commit { batch: Batch { id, ..batch.clone() }, reader: None };
    let driver = Driver::start(library, access).await?;
    let generate_id = async || {
        let Generated { id } = driver.ok(Op::GenerateId { batch: batch.clone() }).await?;
        anyhow::Ok(Some(Id::Generated { generated: id }))
    };

    // The wall clock is believed until the cluster refuses an ID, so the next ID is refused too.
    let early_id = generate_id().await?;
    let receipt: Receipt = driver.ok(commit(None)).await.context("a retry under a new ID")?;
    ensure!(receipt.writes[0].sum == Some(1), "the first add gave {receipt:?}");

    let reply = driver.ask::<Receipt>(commit(early_id)).await?;
    let is_refused = reply
        .as_ref()
        .is_err_and(|it| it.kind == FailureKind::NotAttempted && it.reason == "id_from_future");
    ensure!(is_refused, "the application's own ID, from the wall clock, got {reply:?}");

    let receipt: Receipt = driver.ok(commit(generate_id().await?)).await.context("a later ID")?;
    ensure!(receipt.writes[0].sum == Some(2), "the second add gave {receipt:?}");
    Ok(())
}
