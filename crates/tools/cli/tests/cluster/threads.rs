//! Shards move between threads as the load changes, and no client can tell.

use kore_local::Options;

use crate::support::load::Load;
use crate::support::{Kore, until};

const SHARDS: usize = 12;

async fn start(nodes: usize, flags: &[&str]) -> Kore {
    let flags = flags.iter().map(ToString::to_string).collect();
    let options = Kore::options(nodes);
    Kore::start_with(Options { shards: Some(SHARDS), reserves_http: true, flags, ..options }).await
}

async fn threads(kore: &Kore, node: usize) -> usize {
    kore.http(node).metric("kore_shard_threads").await as usize
}

/// A node starts with a thread for each shard, so the shards of one that restarts move under load.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shards_gather_on_fewer_threads_under_load_and_on_one_when_idle() {
    let mut kore = start(3, &[]).await;
    let load = Load::start(&kore).await;
    load.advance().await;
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    until("shards share threads", async || threads(&kore, 0).await < SHARDS).await;
    load.advance().await;
    load.audit(&kore).await;
    until("one thread is left", async || threads(&kore, 1).await == 1).await;
}

#[tokio::test]
async fn a_node_keeps_the_threads_that_it_is_told_to() {
    let kore = start(1, &["--min-threads=3"]).await;
    until("three threads are left", async || threads(&kore, 0).await == 3).await;
}
