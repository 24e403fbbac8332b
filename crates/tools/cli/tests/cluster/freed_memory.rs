//! Memory that is freed counts as free, and a reader takes none that writers need.

use std::time::Duration;

use kore_client::{Error, ScanCursor};
use kore_local::Options;
use kore_model::{Batch, NotAttempted, Outcome, Scan};
use rand::seq::SliceRandom;

use crate::support::{Kore, TABLE, committed, key, until};

async fn start(limit: &str) -> Kore {
    let flags = vec![format!("--memory-limit={limit}"), "--log-size=64MiB".into()];
    Kore::start_with(Options { flags, ..Kore::options(1) }).await
}

async fn percent_used(kore: &Kore) -> u64 {
    let memory = kore.client.node_status(kore.nodes.address(0)).await.unwrap().memory;
    memory.used * 100 / memory.limit
}

async fn scattered_deletes_give_memory_back(value_bytes: usize, is_paced: bool) {
    let (kore, per_batch) = (start("200MiB").await, (500_000 / value_bytes).min(2000));
    let mut rows = Vec::new();
    loop {
        let next = rows.len()..rows.len() + per_batch;
        let put = |batch: Batch, row| batch.put(key(row), vec![7; value_bytes]);
        match kore.client.commit_outcome(next.clone().fold(Batch::new(), put)).await {
            Outcome::NotAttempted(NotAttempted::NearLimit { .. }) => break,
            outcome => drop(committed(outcome)),
        }
        rows.extend(next);
    }
    rows.shuffle(&mut rand::rng());
    for doomed in rows[..rows.len() * 3 / 5].chunks(per_batch) {
        let deletes = doomed.iter().map(key).fold(Batch::new(), Batch::delete);
        committed(kore.client.commit_outcome(deletes).await);
        if is_paced && percent_used(&kore).await >= 80 {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
    until("the memory is back", async || percent_used(&kore).await < 78).await;
    let put = async || kore.client.commit_outcome(Batch::new().put(key("again"), "x")).await;
    until("a put commits", async || matches!(put().await, Outcome::Committed(_))).await;
}

#[tokio::test]
async fn scattered_deletes_of_small_rows_give_memory_back() {
    scattered_deletes_give_memory_back(100, false).await
}

#[tokio::test]
async fn scattered_deletes_of_medium_rows_give_memory_back() {
    scattered_deletes_give_memory_back(1000, false).await
}

#[tokio::test]
async fn scattered_deletes_of_large_rows_give_memory_back() {
    scattered_deletes_give_memory_back(5000, false).await
}

/// The shortage ends after a few of the deletes.
#[tokio::test]
async fn slow_scattered_deletes_give_memory_back() {
    scattered_deletes_give_memory_back(1000, true).await
}

/// The index of all the keys would take more memory than the rows.
#[tokio::test]
async fn a_scan_whose_index_does_not_fit_is_refused_and_stops_no_writes() {
    let (kore, mut rows) = (start("300MiB").await, 0..);
    while percent_used(&kore).await < 68 {
        let keys = rows.by_ref().take(1000).map(|row: u32| key(format!("{row:<200}")));
        let puts = keys.fold(Batch::new(), |batch, key| batch.put(key, "paid"));
        committed(kore.client.commit_outcome(puts).await);
    }
    let (hasty, scan) = (kore.client.with_timeout(Duration::from_secs(1)), Scan::new(TABLE));
    for _ in 0..3 {
        until("the scan is refused", async || {
            let page = hasty.scan_page(&scan.clone().reversed(), ScanCursor::default()).await;
            matches!(page, Err(Error::NotAttempted(NotAttempted::NearLimit { .. })))
        })
        .await;
    }
    let log = std::fs::read_to_string(kore.nodes.log_file(0)).unwrap();
    assert!(!log.contains("near the memory limit"), "the scan stopped writes");
}
