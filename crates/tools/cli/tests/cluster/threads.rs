//! Shards move between threads as the load changes, and no client can tell.

use futures::future::join_all;
use kore_local::Options;
use kore_model::Batch;

use crate::support::load::Load;
use crate::support::{Kore, key, until};

const SHARDS: usize = 12;

async fn start(nodes: usize, flags: &[&str]) -> Kore {
    let flags = flags.iter().map(ToString::to_string).collect();
    let options = Kore::options(nodes);
    Kore::start_with(Options { shards: Some(SHARDS), reserves_http: true, flags, ..options }).await
}

async fn threads(kore: &Kore, node: usize) -> usize {
    kore.http(node).metric("kore_shard_threads").await as usize
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shards_spread_to_their_own_threads_under_load_and_gather_on_one_when_idle() {
    let mut kore = start(3, &[]).await;
    until("the shards are gathered", async || threads(&kore, 1).await == 1).await;
    let load = Load::start(&kore).await;
    let client = kore.stranger().await;
    until("the shards are spread", async || {
        let gets = join_all((0..5000).map(|nth| client.get(key(format!("absent {nth}")))));
        // A fast node serves gets as quickly as one client sends them. These cost it far more.
        let batches = (0..100).map(|batch| {
            let keys = (0..900).map(|nth| key(format!("wide {batch} {nth}")));
            client.commit(keys.fold(Batch::new(), |it, key| it.put(key, "")))
        });
        let (rows, outcomes) = tokio::join!(gets, join_all(batches));
        assert!(rows.into_iter().all(|row| row.unwrap().is_none()));
        outcomes.into_iter().for_each(|outcome| drop(outcome.unwrap()));
        threads(&kore, 1).await == SHARDS
    })
    .await;
    load.advance().await;
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    load.advance().await;
    load.audit(&kore).await;
    until("one thread is left", async || threads(&kore, 1).await == 1).await;
}

#[tokio::test]
async fn a_node_keeps_the_threads_that_it_is_told_to() {
    let kore = start(1, &["--min-threads=3"]).await;
    let usual = start(1, &[]).await;
    until("a later node has one thread left", async || threads(&usual, 0).await == 1).await;
    assert_eq!(threads(&kore, 0).await, SHARDS);
}
