//! Imports from a machine with a slow link to the cluster.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::TryStreamExt;
use kore_model::{Scan, ScannedRow, Timestamp};

use crate::support::{Kore, SlowLink, TABLE};

const ROWS: usize = 7000;
const LINK: SlowLink = SlowLink { delay: Duration::ZERO, bytes_per_second: 2e6 };

/// The file takes the link 14 seconds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_import_sends_no_more_at_once_than_its_link_carries_within_the_timeout() {
    let kore = Kore::behind(SlowLink { bytes_per_second: 5e5, ..LINK }).await;
    kore.client.create_table(TABLE).await.unwrap();
    let rows = String::from_iter((0..ROWS).map(|key| format!("{key},{:>1000}\n", "paid")));
    let file = format!("key,value\n{rows}");
    let said = kore.feed("table import orders - --timeout 10s", file.as_bytes());
    assert_eq!(
        said.text().replace(',', "").trim_end(),
        format!("imported {ROWS} rows into {TABLE}")
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_import_over_a_slow_link_is_whole_and_keeps_its_expiry_times() {
    let kore = Kore::behind(LINK).await;
    kore.client.create_table(TABLE).await.unwrap();

    let expires = SystemTime::now() + Duration::from_secs(3600);
    let row = |key| format!("{key},{:>1000},{}\n", "paid", humantime::format_rfc3339(expires));
    let file = format!("key,value,expires\n{}", String::from_iter((0..ROWS).map(row)));
    kore.feed("table import orders - --timeout 55s", file.as_bytes()).text();

    let rows: Vec<ScannedRow> = kore.client.scan(Scan::new(TABLE)).try_collect().await.unwrap();
    let latest = rows.iter().map(|it| it.row.expires.unwrap()).max().unwrap();
    let late = latest - (Timestamp(0) + expires.duration_since(UNIX_EPOCH).unwrap());
    assert!(rows.len() == ROWS && late < Duration::from_secs(2), "{}, {late:?}", rows.len());
}
