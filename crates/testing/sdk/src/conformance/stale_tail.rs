//! A tail or a member that opens by a stale map, while the control group is down, must not be denied a stream
//! that was made again before it opened.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use kore_client::Client;
use kore_local::{Cluster, Options};
use kore_model::{Append, Batch, Event, Retention};
use kore_sdk_tests::messages::{Done, FailureKind, Op, Polled};

use super::cases::until;
use crate::driver::{Access, Driver, Library, Reply};

const STREAM: &str = "payments";
/// It is down while the stream is made again, and then the only node that is up.
const STALE: usize = 2;
const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_WAIT_MS: u64 = 50_000;
const JOIN_HEAD_START: Duration = Duration::from_secs(1);

pub async fn run(kore: &Path, libraries: &[Library]) -> Result<()> {
    let options = Options { nodes: 3, partitions: 1, shards: Some(1), ..Options::new(kore) };
    let mut cluster = Cluster::start(Options { has_kafka: false, ..options })?;
    let access = Access { servers: vec![cluster.address(STALE).into()], login: None };
    let admin = Client::builder().timeout(TIMEOUT).connect(cluster.addresses()).await?;
    let has_stream = async || {
        let client = Client::builder().timeout(TIMEOUT).connect(&access.servers).await;
        Ok(client.is_ok_and(|it| it.map().catalog.stream(&STREAM.into()).is_ok()))
    };
    admin.create_stream(STREAM, None, Retention::default()).await?;
    until("the node has the stream", has_stream).await?;
    cluster.stop(STALE);
    admin.drop_stream(STREAM).await?;
    admin.create_stream(STREAM, None, Retention::default()).await?;
    let event = Append { stream: STREAM.into(), partition: None, event: Event::new("key", "paid") };
    admin.commit(Batch { events: vec![event], ..Batch::new() }).await?;
    (0..STALE).for_each(|node| _ = cluster.stop(node));
    cluster.restart(STALE)?;
    until("the node is back with the old stream", has_stream).await?;

    let drivers = try_join_all(libraries.iter().map(|it| Driver::start(it, &access))).await?;
    try_join_all(drivers.iter().map(|it| it.ok::<Done>(tail("stale")))).await?;
    let restart = async {
        // By now each member has stopped waiting for the control group, and seeks its coordinator.
        tokio::time::sleep(JOIN_HEAD_START).await;
        let restart = || (0..STALE).try_for_each(|node| cluster.restart(node));
        tokio::task::block_in_place(restart)
    };
    let joins = join_all(drivers.iter().map(|it| it.ask::<Done>(join(it))));
    let (joins, restarted) = tokio::join!(joins, restart);
    restarted?;
    cluster.wait_ready()?;
    let results = join_all(drivers.iter().zip(joins).map(async |(driver, joined)| {
        let failure = format!("{} fails the case: a stale map denies no reader", driver.name);
        opens_again(driver).await.and(reads_as_member(driver, joined?).await).context(failure)
    }));
    let failures = results.await.into_iter().filter_map(Result::err);
    let failures = Vec::from_iter(failures.map(|error| format!("{error:#}")));
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    println!("no library denies a tail a stream that was made again");
    Ok(cluster.check()?)
}

async fn opens_again(driver: &Driver) -> Result<()> {
    let reply = driver.ask::<Polled>(poll("stale")).await?;
    let is_unavailable = (reply.as_ref())
        .is_err_and(|it| it.kind == FailureKind::NotAttempted && it.reason == "unavailable");
    ensure!(is_unavailable, "it got {reply:?}");
    driver.ok::<Done>(tail("again")).await?;
    let Polled { records } = driver.ok(poll("again")).await?;
    ensure!(records.len() == 1, "its next tail got {records:?}");
    Ok(())
}

/// A join may fail in the outage, but a member that has joined must get the new stream's event.
async fn reads_as_member(driver: &Driver, joined: Reply<Done>) -> Result<()> {
    if let Err(failure) = joined {
        ensure!(failure.reason != "unknown_stream", "its join got {failure:?}");
        driver.ok::<Done>(join(driver)).await?;
    }
    until("the member has the event", async || {
        let poll = Op::Poll { reader: "member".into(), wait_ms: 1000 };
        Ok(driver.ok::<Polled>(poll).await?.records.len() == 1)
    })
    .await
}

fn join(driver: &Driver) -> Op {
    let (reader, stream, group) = ("member".into(), STREAM.into(), driver.name.clone());
    Op::Join {
        reader,
        stream,
        group,
        session_timeout_ms: 30_000,
        from_end: false,
        options: Default::default(),
    }
}

fn tail(reader: &str) -> Op {
    Op::Tail { reader: reader.into(), stream: STREAM.into() }
}

fn poll(reader: &str) -> Op {
    Op::Poll { reader: reader.into(), wait_ms: POLL_WAIT_MS }
}
