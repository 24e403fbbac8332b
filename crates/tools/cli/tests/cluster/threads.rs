//! Requests pass between many shards, whose threads may run each other's work, and no client can tell.

use kore_local::Options;

use crate::support::Kore;
use crate::support::load::Load;

const SHARDS: usize = 12;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_with_many_shards_lose_nothing_through_a_crash_under_load() {
    // The flag has no effect, but configurations that have it must still start.
    let flags = vec!["--min-threads=3".into()];
    let options = Options { shards: Some(SHARDS), reserves_http: true, flags, ..Kore::options(3) };
    let mut kore = Kore::start_with(options).await;
    let load = Load::start(&kore).await;
    load.advance().await;
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    load.advance().await;
    load.audit(&kore).await;
    assert_eq!(kore.http(1).metric("kore_shard_threads").await as usize, SHARDS);
}
