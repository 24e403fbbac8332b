//! Writes go on once memory has been freed.

use kore_local::Options;
use kore_model::{Batch, NotAttempted, Outcome};

use crate::support::{Kore, committed, key, until};

const KEYS_PER_BATCH: usize = 500;

async fn start() -> Kore {
    let flags = vec!["--memory-limit=400MiB".into()];
    Kore::start_with(Options { flags, ..Kore::options(1) }).await
}

#[tokio::test]
async fn scattered_deletes_give_memory_back() {
    let kore = start().await;
    let memory = async || kore.client.node_status(kore.nodes.address(0)).await.unwrap().memory;
    let keys = |number| (0..KEYS_PER_BATCH).map(move |n| key(format!("{number}/{n}")));
    let mut batches = 0;
    loop {
        let puts = keys(batches).fold(Batch::new(), |batch, key| batch.put(key, &[7; 1000][..]));
        match kore.client.commit_outcome(puts).await {
            Outcome::NotAttempted(NotAttempted::NearLimit { .. }) => break,
            outcome => drop(committed(outcome)),
        }
        batches += 1;
    }
    // Three batches in five, in an order that has nothing to do with their age.
    for number in (0..batches * 3 / 5).map(|it| it * 7919 % batches) {
        committed(kore.client.commit_outcome(keys(number).fold(Batch::new(), Batch::delete)).await);
    }
    until("the node is clear of its limit", async || {
        let memory = memory().await;
        !memory.is_near && memory.used < memory.limit / 100 * 78
    })
    .await;
    let put = async || kore.client.commit_outcome(Batch::new().put(key("again"), "x")).await;
    until("a put commits", async || matches!(put().await, Outcome::Committed(_))).await;
}
