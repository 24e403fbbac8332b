//! A scan, a count and an export are of one instant, or else end in an error that says why.

use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use kore_client::{Error, ScanCursor};
use kore_local::Options;
use kore_model::{Batch, Invalid, Key, NotAttempted, PartitionId, Scan, ScannedRow, limits};
use serde_json::Value;

use crate::support::{Kore, TABLE, key, until};

const ROWS: usize = 40;

/// Gives every row this value in one batch, and moves one more row to a new key.
fn generation(number: usize) -> Batch {
    let moved = Batch::new().delete(key(format!("moving/{number}")));
    let moved = moved.put(key(format!("moving/{}", number + 1)), number.to_string());
    (1..ROWS).fold(moved, |batch, row| batch.put(key(row), number.to_string()))
}

fn assert_is_whole(rows: &[Value]) {
    let is_whole = rows.len() == ROWS && rows.iter().all(|it| it["value"] == rows[0]["value"]);
    assert!(is_whole, "{rows:?}");
}

async fn read(kore: &Kore, scan: Scan) -> Result<Vec<ScannedRow>, Error> {
    kore.client.scan(scan).try_collect().await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_and_http_show_all_of_a_batch_or_none() {
    let kore = Kore::start_with_http(3).await;
    kore.client.commit(generation(0)).await.unwrap();
    let client = kore.client.clone();
    let writer = tokio::spawn(async move {
        for number in 1.. {
            client.commit(generation(number)).await.unwrap();
        }
    });
    let http = kore.http(1);
    for _ in 0..4 {
        let export = kore.run("table export orders --timeout 55s");
        let lines = export.text().lines().map(|line| serde_json::from_str(line).unwrap());
        assert_is_whole(&Vec::from_iter(lines));
        assert_eq!(kore.run("table count orders --timeout 55s --json").json()["rows"], ROWS);
        assert_eq!(http.get("/v1/tables/orders/count?timeout=55s").await.json(200)["rows"], ROWS);

        let (mut rows, mut cursor) = (Vec::new(), Some(String::new()));
        while let Some(from) = cursor {
            let path = format!("/v1/tables/orders/rows?timeout=55s&limit=7{from}");
            let page = http.get(&path).await.json(200);
            rows.extend(page["rows"].as_array().unwrap().clone());
            cursor = page["cursor"].as_str().map(|it| format!("&cursor={it}"));
        }
        assert_is_whole(&rows);
    }
    assert!(!writer.is_finished(), "a batch failed");
}

#[tokio::test]
async fn a_snapshot_keeps_its_rows_through_writes_and_the_loss_of_a_node() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    kore.client.commit(generation(0)).await.unwrap();
    let scan = kore.client.snapshot(Scan::new(TABLE).with_lease(limits::SNAPSHOT_LEASE_MAX)).await;
    let (scan, before) = (scan.unwrap(), read(&kore, Scan::new(TABLE)).await.unwrap());
    kore.client.commit(generation(1)).await.unwrap();
    kore.nodes.kill(0);
    kore.client.commit(generation(2)).await.unwrap();

    assert_eq!(read(&kore, scan.clone()).await.unwrap(), before);
    assert_eq!(kore.client.count(&scan.with_prefix("moving/1")).await.unwrap().rows, 1);
}

/// Only partition 0 is read for longer than the snapshot would last without a renewal.
#[tokio::test]
async fn a_snapshot_lasts_while_it_is_read_and_then_expires() {
    let kore = Kore::start_with_http(1).await;
    kore.client.commit(generation(0)).await.unwrap();
    let lease = limits::SNAPSHOT_LEASE_MIN;
    let idle = kore.run("table scan orders --limit 5 --lease 10s --json").json();
    let idle = idle["cursor"].as_str().unwrap();
    let busy = kore.client.snapshot(Scan::new(TABLE).with_lease(lease)).await.unwrap();
    let began = Instant::now();
    while began.elapsed() < 2 * lease {
        kore.client.scan_partition(busy.clone()).await.unwrap();
        tokio::time::sleep(lease / 50).await;
    }
    assert_eq!(read(&kore, busy).await.unwrap().len(), ROWS);

    let scan = format!("table scan orders --cursor {idle}");
    kore.run(&scan).failed(4, &["snapshot is gone", "--lease"]);
    let answer = kore.http(0).get(&format!("/v1/tables/orders/rows?cursor={idle}")).await;
    assert_eq!(answer.json(410)["reason"], "snapshot_expired");
}

/// Only the last partition has more than was read ahead, and its turn comes after the lease would end.
#[tokio::test]
async fn a_snapshot_lasts_while_a_slow_caller_takes_pages_that_were_read_ahead() {
    let kore = Kore::start_with(Options { partitions: 16, ..Kore::options(1) }).await;
    let rows = ["a", "b"].map(|name| kore.key_on(15, name));
    kore.client
        .commit(rows.into_iter().fold(Batch::new(), |it, row| it.put(row, "v")))
        .await
        .unwrap();
    let lease = limits::SNAPSHOT_LEASE_MIN;
    let (mut last, mut has_stalled) = (Instant::now(), false);
    let mut note_page = || {
        has_stalled |= std::mem::replace(&mut last, Instant::now()).elapsed() > lease / 2;
    };
    let pages = kore.client.scan_pages(Scan::new(TABLE).with_lease(lease).with_limit(1));
    let pages = pages.inspect(|_| note_page()).and_then(async |page| {
        tokio::time::sleep(lease / 8).await;
        Ok(page.rows)
    });
    match pages.try_concat().await {
        Ok(rows) => assert_eq!(rows.len(), 2),
        // On a busy machine, the caller may really be away for as long as the lease.
        Err(error) => assert!(has_stalled && error == Invalid::SnapshotExpired.into(), "{error}"),
    }
}

#[tokio::test]
async fn the_oldest_snapshots_go_when_their_rows_outgrow_the_table() {
    let kore = Kore::start(1).await;
    let row = kore.key_on(0, "large");
    let scan = Scan::new(TABLE).with_lease(limits::SNAPSHOT_LEASE_MAX);
    let mut snapshots = Vec::new();
    for round in 0..40 {
        kore.client.commit(Batch::new().put(row.clone(), vec![round; 900_000])).await.unwrap();
        snapshots.push(kore.client.snapshot(scan.clone()).await.unwrap());
    }
    let is_gone =
        async || read(&kore, snapshots[0].clone()).await == Err(Invalid::SnapshotExpired.into());
    until("the first snapshot is dropped", is_gone).await;
    assert_eq!(read(&kore, snapshots[39].clone()).await.unwrap()[0].row.value[0], 39);
}

#[tokio::test]
async fn a_partition_that_is_down_fails_only_the_scans_that_need_it() {
    let mut kore = Kore::start(5).await;
    kore.settle().await;
    let map = kore.client.describe().await.unwrap();
    let down = &map.placements[2].replicas[..2];
    let is_up = |partition: PartitionId| {
        let replicas = &map.placement_of(partition).replicas;
        replicas.iter().filter(|it| down.contains(it)).count() < 2
    };
    let mut merchants = (0..).map(|number| format!("merchant/{number}"));
    let merchant = merchants.find(|it| is_up(map.catalog.partition_of_key(it.as_bytes()))).unwrap();
    let rows =
        (0..ROWS).map(|number| Key::new(TABLE, number.to_string()).routed_by(merchant.clone()));
    kore.client.commit(rows.fold(Batch::new(), |batch, row| batch.put(row, "v"))).await.unwrap();
    for node in down {
        let address = &map.nodes().find(|(id, _)| id == node).unwrap().1.address;
        let host = (0..5).find(|&host| kore.nodes.address(host) == *address).unwrap();
        kore.nodes.kill(host);
    }

    let routed = Scan { limit: 7, ..Scan::new(TABLE).routed_by(merchant) };
    assert_eq!(read(&kore, routed).await.unwrap().len(), ROWS);
    let count = kore.client.with_timeout(Duration::from_secs(3)).count(&Scan::new(TABLE)).await;
    assert!(
        matches!(count, Err(Error::NotAttempted(NotAttempted::Unavailable { .. }))),
        "{count:?}"
    );
}

#[tokio::test]
async fn a_live_cursor_shows_later_writes_and_never_passes_for_a_snapshots() {
    let kore = Kore::start_with_http(1).await;
    kore.client.commit(generation(0)).await.unwrap();
    let first = kore.run("table scan orders --live --limit 5 --json").json();
    let (cursor, http) = (first["cursor"].as_str().unwrap(), kore.http(0));
    kore.client.commit(generation(1)).await.unwrap();
    let rest =
        http.get(&format!("/v1/tables/orders/rows?live=true&cursor={cursor}")).await.json(200);
    assert_eq!((&first["rows"][0]["value"], &rest["rows"][0]["value"]), (&"0".into(), &"1".into()));

    kore.run(&format!("table scan orders --cursor {cursor}")).failed(4, &["a live scan"]);
    let scan = Scan { limit: 5, ..Scan::new(TABLE) };
    let held = kore.client.scan_page(&scan, ScanCursor::default()).await.unwrap().next.unwrap();
    let mixed = kore.client.scan_page(&scan.live(), held).await;
    assert!(matches!(mixed, Err(Error::NotAttempted(NotAttempted::Invalid(_)))), "{mixed:?}");
}

/// A program that shows only the first page of a merchant's rows leaves a snapshot each time.
#[tokio::test]
async fn abandoned_snapshots_hold_up_no_scan_and_displace_none_that_is_in_use() {
    let kore = Kore::start(1).await;
    let rows = (0..3).map(|number| Key::new(TABLE, number.to_string()).routed_by("merchant"));
    kore.client.commit(rows.fold(Batch::new(), |batch, row| batch.put(row, "v"))).await.unwrap();
    let whole = Scan::new(TABLE).with_lease(limits::SNAPSHOT_LEASE_MAX / 2);
    let routed = Scan { limit: 1, ..whole.clone().routed_by("merchant") };
    let next = async |scan: &Scan, cursor| kore.client.scan_page(scan, cursor).await;
    let whole = kore.client.snapshot(whole).await.unwrap();
    let unread = next(&routed, ScanCursor::default()).await.unwrap().next.unwrap();
    let second = next(&routed, ScanCursor::default()).await.unwrap().next.unwrap();
    let third = next(&routed, second).await.unwrap().next.unwrap();

    let abandoned = routed.clone().with_lease(limits::SNAPSHOT_LEASE_MAX);
    for _ in 0..5000 {
        next(&abandoned, ScanCursor::default()).await.unwrap();
    }
    assert_eq!(next(&routed, third).await.unwrap().rows[0].key, "2");
    assert_eq!(read(&kore, whole).await.unwrap().len(), 3);
    assert_eq!(next(&routed, unread).await, Err(Invalid::SnapshotExpired.into()));
}

#[tokio::test]
async fn a_garbled_cursor_is_refused_and_skips_no_rows() {
    let kore = Kore::start_with_http(1).await;
    kore.client.commit(generation(0)).await.unwrap();
    let first = kore.run("table scan orders --limit 2 --json").json();
    let cursor = first["cursor"].as_str().unwrap();
    let changed = (0..cursor.len()).map(|at| {
        let digit = if cursor[at..].starts_with('1') { 2 } else { 1 };
        format!("{}{digit}{}", &cursor[..at], &cursor[at + 1..])
    });
    // Its first two characters may be `0.`, which is the start of the table.
    let cut_short = (3..cursor.len()).map(|length| cursor[..length].to_owned());
    for garbled in changed.chain(cut_short).chain(["9999.&live=true".into()]) {
        let answer = kore.http(0).get(&format!("/v1/tables/orders/rows?cursor={garbled}")).await;
        assert_eq!(answer.json(400)["reason"], "invalid", "{garbled}");
    }
}

#[tokio::test]
async fn a_scan_that_is_being_read_outlasts_later_ones_that_are_abandoned() {
    let kore = Kore::start(1).await;
    let scan = Scan::new(TABLE).with_lease(limits::SNAPSHOT_LEASE_MAX);
    let (row, mut abandoned) = (kore.key_on(0, "large"), Vec::new());
    let reading = kore.client.snapshot(scan.clone()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    for round in 0..40 {
        assert_eq!(read(&kore, reading.clone()).await, Ok(vec![]), "in round {round}");
        kore.client.commit(Batch::new().put(row.clone(), vec![round; 900_000])).await.unwrap();
        abandoned.push(kore.client.snapshot(scan.clone()).await.unwrap());
    }
    let first_page = async || kore.client.scan_partition(abandoned[0].clone()).await;
    until("one is dropped", async || first_page().await == Err(Invalid::SnapshotExpired.into()))
        .await;
    assert_eq!(read(&kore, reading).await, Ok(vec![]));
}

#[tokio::test]
async fn a_snapshot_is_not_called_expired_until_its_last_holder_is_known_to_be_gone() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    kore.client.commit(generation(0)).await.unwrap();
    let scan = kore.client.snapshot(Scan::new(TABLE).with_lease(limits::SNAPSHOT_LEASE_MAX)).await;
    let scan = scan.unwrap();
    for node in 0..2 {
        kore.nodes.stop(node);
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
    }
    assert_eq!(read(&kore, scan.clone()).await.unwrap().len(), ROWS);

    kore.nodes.freeze(2);
    kore.client.commit(generation(1)).await.unwrap();
    let page = kore.client.with_timeout(Duration::from_secs(6)).scan_partition(scan.clone()).await;
    assert_ne!(page, Err(Invalid::SnapshotExpired.into()));
    kore.nodes.thaw(2);
    assert_eq!(read(&kore, scan.clone()).await.unwrap().len(), ROWS);

    kore.nodes.kill(2);
    assert_eq!(read(&kore, scan).await, Err(Invalid::SnapshotExpired.into()));
}
