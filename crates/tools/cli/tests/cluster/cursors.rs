//! A cursor continues the scan that made it, or is refused.

use std::time::Duration;

use futures::TryStreamExt;
use kore_client::{Error, ScanCursor};
use kore_model::{Batch, Invalid, Scan, ScannedRow, limits};
use kore_wire::pb::call_response::Response;
use kore_wire::{CallOptions, pb};

use crate::support::{Kore, STREAM, TABLE, key};

async fn with_two_merchants(nodes: usize) -> Kore {
    let kore = Kore::start_with_http(nodes).await;
    let keys = ["ann", "bob"].into_iter().flat_map(|it| (0..20).map(move |n| format!("{it}/{n}")));
    kore.client.commit(keys.fold(Batch::new(), |all, it| all.put(key(it), "paid"))).await.unwrap();
    kore
}

#[tokio::test]
async fn http_refuses_a_cursor_that_is_cut_short_or_comes_with_another_scan() {
    let kore = with_two_merchants(1).await;
    kore.run("table create other").text();
    let http = kore.http(0);
    for live in [false, true] {
        let page = async |scan: &str, cursor: &str| {
            http.get(&format!("/v1/tables/{scan}&live={live}&limit=5{cursor}")).await
        };
        let scan = "orders/rows?prefix=ann/";
        let first = page(scan, "").await.json(200);
        let cursor = format!("&cursor={}", first["cursor"].as_str().unwrap());
        page(&format!("{scan}&keys_only=true"), &cursor).await.json(200);
        let narrowed = ["from=ann/1", "to=ann/9", "reverse=true"].map(|it| format!("{scan}&{it}"));
        let others = ["orders/rows?prefix=", "other/rows?prefix=ann/"].map(String::from);
        for other in others.into_iter().chain(narrowed) {
            assert_eq!(page(&other, &cursor).await.status, 400, "{other}");
        }
        for length in "&cursor=".len()..cursor.len() {
            assert_eq!(page(scan, &cursor[..length]).await.status, 400, "{length} of {cursor}");
        }
    }
}

#[tokio::test]
async fn grpc_refuses_either_form_of_cursor_with_another_prefix() {
    let kore = with_two_merchants(1).await;
    let page = async |scan: pb::Scan| {
        let request = pb::ScanRequest { scan: Some(scan), options: None };
        match kore.plain(0).await.scan(request).await.ok()?.into_inner().response? {
            Response::Scan(page) => Some(*page),
            _ => None,
        }
    };
    let scan = pb::Scan::from(Scan::new(TABLE).with_prefix("bob/").reversed().with_limit(5).live());
    let pb::ScanPage { cursor, continuation, .. } = page(scan.clone()).await.unwrap();
    for next in [pb::Scan { cursor, ..scan.clone() }, pb::Scan { continuation, ..scan }] {
        assert!(page(next.clone()).await.is_some());
        assert_eq!(page(pb::Scan { prefix: "".into(), ..next }).await, None);
    }
}

#[tokio::test]
async fn a_search_for_events_refuses_the_cursor_of_another_key() {
    let kore = Kore::start_with_http(1).await;
    kore.run(&format!("batch --append {STREAM} ann 1 --append {STREAM} ann 2")).text();
    let (http, search) = (kore.http(0), format!("/v1/streams/{STREAM}/events?limit=1"));
    let first = http.get(&format!("{search}&key=ann")).await.json(200);
    let next = format!("{search}&cursor={}", first["cursor"].as_str().unwrap());
    assert_eq!(http.get(&format!("{next}&key=ann")).await.json(200)["events"][0]["value"], "2");
    assert_eq!(http.get(&format!("{next}&key=bob")).await.status, 400);
}

#[tokio::test]
async fn a_search_for_events_refuses_the_cursor_of_another_stream() {
    let kore = Kore::start_with_http(1).await;
    let create = |stream: &str| {
        kore.run(&format!("stream create {stream}")).text();
        kore.run(&format!("batch --append {stream} ann 1 --append {stream} ann 2")).text();
    };
    let search = async |stream: &str, cursor: &str| {
        kore.http(0)
            .get(&format!("/v1/streams/{stream}/events?limit=1&key=ann&cursor={cursor}"))
            .await
    };
    create("debits");
    create("credits");
    let first = search("debits", "0").await.json(200);
    let cursor = first["cursor"].as_str().unwrap();
    assert_eq!(search("credits", cursor).await.status, 400);
    kore.client.drop_stream("debits").await.unwrap();
    create("debits");
    assert_eq!(search("debits", cursor).await.status, 400);
}

#[tokio::test]
async fn a_page_across_partitions_ends_with_the_row_that_fills_it() {
    let (kore, value) = (Kore::start(1).await, vec![0; limits::SCAN_BYTES / 4]);
    for (partition, name) in (0..2).flat_map(|it| ["a", "b", "c"].map(|name| (it, name))) {
        kore.client.put(kore.key_on(partition, name), value.clone()).await.unwrap();
    }
    let (mut cursor, mut sizes) = (Some(ScanCursor::default()), Vec::new());
    while let Some(from) = cursor {
        let page = kore.client.scan_page(&Scan::new(TABLE), from).await.unwrap();
        sizes.push(page.rows.len());
        cursor = page.next;
    }
    assert!(sizes.iter().sum::<usize>() == 6 && sizes.iter().all(|&it| it <= 4), "{sizes:?}");
}

#[tokio::test]
async fn a_snapshot_is_read_from_a_follower_once_its_leaders_have_restarted() {
    scan_after_restarts(2).await.unwrap();
}

/// For all that it knows, the others have dropped the table.
#[tokio::test]
async fn a_replica_with_no_majority_serves_no_page_of_a_snapshot() {
    let mut kore = with_two_merchants(3).await;
    let scan = kore.client.snapshot(Scan::new(TABLE)).await.unwrap();
    kore.settle().await;
    (1..3).for_each(|node| kore.nodes.kill(node));
    let options = CallOptions { direct: true, ..CallOptions::new(Duration::from_secs(1)) };
    let request = pb::ScanRequest { scan: Some(scan.into()), options: Some(options.into()) };
    // A leader takes a moment to step down.
    for _ in 0..3 {
        let answer = kore.plain(0).await.scan(request.clone()).await;
        assert!(answer.unwrap_err().message().starts_with("not attempted"));
    }
}

#[tokio::test]
#[should_panic(expected = "known issue 1113")]
async fn a_snapshot_outlives_a_rolling_restart() {
    let Err(why) = scan_after_restarts(3).await else { return };
    assert_ne!(why, Invalid::SnapshotExpired.into(), "known issue 1113");
}

async fn scan_after_restarts(nodes: usize) -> Result<(), Error> {
    let mut kore = with_two_merchants(3).await;
    kore.settle().await;
    let scan = Scan::new(TABLE).with_lease(limits::SNAPSHOT_LEASE_MAX).with_limit(7);
    let scan = kore.client.snapshot(scan).await.unwrap();
    kore.client
        .commit(Batch::new().put(key("ann/0"), "refunded").delete(key("bob/0")))
        .await
        .unwrap();
    for node in 0..nodes {
        kore.nodes.stop(node);
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
    }
    for scan in [scan.clone(), scan.reversed()] {
        let rows: Vec<ScannedRow> = kore.client.scan(scan).try_collect().await?;
        assert!(rows.len() == 40 && rows.iter().all(|it| it.row.value == "paid"), "{rows:?}");
    }
    Ok(())
}
