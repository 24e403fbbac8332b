//! The cases of a node that hears late of new partitions, or that stops reading for a while.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use kore_client::{Client, StreamChange};
use kore_local::{Cluster, Options};
use kore_model::Retention;
use kore_sdk_tests::messages::{End, Found, Op, Receipt};
use serde_json::{from_value, json};

use super::processors::Processors;
use super::proxy::{Proxy, Use};
use crate::driver::{Access, Driver, Library};

const TABLE: &str = "large";
/// Several times what a socket holds.
const LARGE_BATCHES: usize = 16;
/// How long the stall lasts once the driver has read all of them.
const STALL: Duration = Duration::from_millis(1500);
/// A new call has 4.5 seconds.
const SHORTENED: Duration = Duration::from_millis(4200);
/// On a busy machine, a driver may still give up the connection.
const ROUNDS_MAX: usize = 8;

pub async fn run(kore: &Path, libraries: &[Library]) -> Result<()> {
    let (listener, proxy) = (Proxy::listen()?, Arc::new(Proxy::default()));
    let address = listener.local_addr()?.to_string();
    let flags = vec!["--advertise".into(), address.clone()];
    let options = Options { nodes: 1, partitions: 2, shards: Some(1), flags, ..Options::new(kore) };
    let mut cluster = Cluster::start(Options { has_kafka: false, ..options })?;
    tokio::spawn(proxy.clone().run(listener, cluster.address(0).into()));
    let access = &Access { servers: vec![address], login: None };
    let admin =
        &Client::builder().timeout(Duration::from_secs(30)).connect(&access.servers).await?;
    admin.create_table(TABLE).await?;
    let report = |library: &Library, case, result: Result<()>| {
        result.err().map(|error| format!("{} fails the case: {case}: {error:#}", library.name))
    };
    let stale = join_all(libraries.iter().map(async |library| {
        let result = stale_map(Processors { library, access, admin }, &proxy).await;
        report(library, "a node may not know a new partition", result)
    }));
    let mut failures: Vec<_> = stale.await.into_iter().flatten().collect();
    for library in libraries {
        let driver = Driver::start(library, access).await?;
        let result = queued_calls(&driver, &proxy).await;
        failures.extend(report(library, "a queued call loses the time that it waits", result));
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    println!("every library copes with a node that is stale or stalled");
    Ok(cluster.check()?)
}

async fn stale_map(processors: Processors<'_>, proxy: &Proxy) -> Result<()> {
    let Processors { library, access, admin } = processors;
    let (job, driver) = (processors.prepare("stale").await?, Driver::start(library, access).await?);
    let other = format!("{}.other", job.stream);
    admin.create_stream(&*job.stream, Some(1), Retention::default()).await?;
    processors.append(&job, &[(0, "a")]).await?;
    let growing = async {
        processors.catch_up(&job).await?;
        let change = StreamChange { partitions: Some(2), ..StreamChange::default() };
        admin.alter_stream(&*job.stream, change).await?;
        processors.append(&job, &[(1, "b")]).await?;
        processors.catch_up(&job).await
    };
    processors.run(&job, growing).await?.context("it crashed")?;
    processors.check(&job, &["a", "b"], &[]).await?;

    admin.create_stream(&*other, Some(2), Retention::default()).await?;
    let events = [0, 1].map(|partition| json!({"stream": other, "partition": partition}));
    driver.ok::<Receipt>(from_value(json!({"op": "commit", "batch": {"events": events}}))?).await?;
    let End { offset } = driver.ok(Op::EndOffset { stream: other.clone(), partition: 1 }).await?;
    ensure!(offset == 1, "the partition has {offset} events");
    let uses = [
        (&job.stream, Use::Tail),
        (&job.stream, Use::OffsetCommit),
        (&other, Use::Append),
        (&other, Use::EndOffset),
    ];
    for (stream, kind) in uses {
        ensure!(proxy.has_refused(stream, 1, kind), "no {kind:?} was refused");
    }
    Ok(())
}

/// A node counts a timeout from the call's arrival, so it would otherwise run calls after their
/// callers have given up.
async fn queued_calls(driver: &Driver, proxy: &Proxy) -> Result<()> {
    let key = |n| json!({"table": TABLE, "key": format!("{n}")});
    let put = |n| {
        let put = json!({"kind": "put", "key": key(n), "value": "x".repeat(1 << 20)});
        from_value(json!({"op": "commit", "batch": {"writes": [put]}}))
    };
    for _ in 0..ROUNDS_MAX {
        _ = driver.ask::<Found>(Op::Get { key: from_value(key(LARGE_BATCHES))? }).await?;
        let puts: Vec<Op> = (0..LARGE_BATCHES).map(put).collect::<Result<_, _>>()?;
        proxy.late_timeouts.lock().clear();
        let calls = try_join_all(puts.into_iter().map(|it| driver.ask::<Receipt>(it)));
        proxy.is_stalled.send_replace(true);
        let stall = async {
            // A starved driver takes seconds to read the batches. It answers this after that, by itself.
            let batch = json!({"reads": [key(0)]});
            driver
                .ok::<serde_json::Value>(from_value(json!({"op": "generate_id", "batch": batch}))?)
                .await?;
            tokio::time::sleep(STALL).await;
            proxy.is_stalled.send_replace(false);
            Ok(())
        };
        let ended = tokio::try_join!(biased; calls, stall);
        proxy.is_stalled.send_replace(false);
        ended?;
        if proxy.late_timeouts.lock().iter().any(|it| *it < SHORTENED) {
            return Ok(());
        }
    }
    bail!("the last batches came with timeouts of {:?}", proxy.late_timeouts.lock())
}
