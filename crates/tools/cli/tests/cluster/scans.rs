//! A scan returns each key that stays exactly once, whatever else happens to the table.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use kore_client::{Error, ScanCursor};
use kore_model::{Batch, Invalid, Key, Request, Scan, ScanDetail, ScanView, ScannedRow};
use serde_json::json;

use crate::support::{Kore, TABLE, committed, key, until};

async fn put_all(kore: &Kore, keys: impl IntoIterator<Item = Key>, value: &[u8]) {
    for keys in keys.into_iter().collect::<Vec<_>>().chunks(1000) {
        let put = |batch: Batch, key: &Key| batch.put(key.clone(), value.to_vec());
        committed(kore.client.commit_outcome(keys.iter().fold(Batch::new(), put)).await);
    }
}

async fn all(kore: &Kore, scan: Scan) -> Vec<ScannedRow> {
    kore.client.scan(scan).try_collect().await.unwrap()
}

#[tokio::test]
async fn keys_that_stay_come_once_through_writes_and_a_failover() {
    let mut kore = Kore::start(3).await;
    let (staying, passing) = (|n| key(format!("k/{n}/stays")), |n| key(format!("k/{n}/passes")));
    put_all(&kore, (0..8000).flat_map(|n| [staying(n), passing(n)]), b"v").await;
    let scan = Scan { limit: 700, ..Scan::new(TABLE).with_prefix("k/") };
    let (mut cursor, mut seen) = (Some(ScanCursor::default()), Vec::new());
    for round in 0.. {
        let Some(from) = cursor else { break };
        // The cursor is used as another process would have it.
        let page = kore.client.scan_page(&scan, from.to_string().parse().unwrap()).await.unwrap();
        assert!(page.rows.len() <= 700);
        seen.extend(page.rows.into_iter().map(|row| row.key));
        cursor = page.next;
        // Deletes compact the rows, and longer values move them.
        let some = 400 * round..(400 * round + 400).min(8000);
        if !some.is_empty() {
            let batch = some.fold(Batch::new(), |batch, n| {
                batch.delete(passing(n)).put(staying(7999 - n), vec![0; 100])
            });
            committed(kore.client.commit_outcome(batch).await);
        }
        if round == 6 {
            kore.nodes.kill(1);
        }
    }
    let distinct: BTreeSet<_> = seen.iter().collect();
    assert_eq!(distinct.len(), seen.len());
    assert!((0..8000).all(|n| distinct.contains(&staying(n).bytes)));
}

#[tokio::test]
async fn prefixes_routing_keys_counts_and_sizes_agree() {
    let kore = Kore::start(1).await;
    let binary = Key::new(TABLE, &b"\xff\x00"[..]);
    let routed = [key("a/1").routed_by("m1"), key("a/1").routed_by("m2"), key("b").routed_by("m1")];
    put_all(&kore, (0..3000).map(|n| key(format!("a/{n}"))), b"four").await;
    put_all(&kore, routed.into_iter().chain([binary]), b"four").await;
    put_all(&kore, (0..6).map(|n| key(format!("large/{n}"))), &[7; 600_000]).await;

    let scan = Scan::new(TABLE);
    for (scan, rows) in [
        (scan.clone().with_prefix("a/1"), 1111 + 2),
        (scan.clone().routed_by("m1"), 2),
        (scan.clone().routed_by("m1").with_prefix("b"), 1),
        (scan.clone().with_prefix(&b"\xff"[..]), 1),
        (scan.clone().with_prefix("large"), 6),
        (scan.clone().with_prefix("none"), 0),
        (scan.clone(), 3010),
    ] {
        let (found, size) =
            (all(&kore, scan.clone()).await, kore.client.count(&scan).await.unwrap());
        assert_eq!((found.len(), size.rows as usize), (rows, rows), "{scan:?}");
        let bytes: usize = found.iter().map(|it| it.key.len() + it.row.value.len()).sum();
        assert!((bytes..=bytes + 32 * rows).contains(&(size.stored_bytes as usize)), "{size:?}");
    }
    let keys = all(&kore, scan.with_prefix("large").with_detail(ScanDetail::Keys)).await;
    assert!(keys.iter().all(|it| it.value_bytes == 600_000 && it.row.value.is_empty()));
    let missing = kore.client.count(&Scan::new("missing")).await;
    assert_eq!(missing, Err(Error::from(Invalid::UnknownTable("missing".into()))));
}

#[tokio::test]
async fn a_scan_sees_a_batch_that_a_participant_has_yet_to_apply() {
    let kore = Kore::start(3).await;
    for n in 0..50 {
        let away = kore.key_on(1, &format!("new/{n}"));
        let batch = Batch::new().put(kore.key_on(0, "home"), "v").put(away.clone(), "v");
        committed(kore.client.commit_outcome(batch).await);
        let scan = Scan { partition: kore_model::PartitionId(1), ..Scan::new(TABLE) };
        let page = kore.client.scan_partition(scan).await.unwrap();
        assert!(page.rows.iter().any(|row| row.key == away.bytes), "in round {n}");
    }
}

#[tokio::test]
async fn an_export_is_imported_with_its_bytes_routing_keys_and_expiries() {
    let kore = Kore::start(1).await;
    let odd = Key::new(TABLE, &b"\xff\n"[..]).routed_by(&b"\xfe"[..]);
    put_all(&kore, (0..2500).map(key).chain([odd]), b"\x00\xff").await;
    kore.client.put_with_ttl(key("timer"), "", Duration::from_secs(3600)).await.unwrap();
    let export = kore.run("table export orders");
    kore.run("table create copy").text();
    let imported = kore.feed("table import copy - --json", export.text().as_bytes()).json();
    assert_eq!(imported["rows"], 2502);

    let (original, copy) =
        (all(&kore, Scan::new(TABLE)).await, all(&kore, Scan::new("copy")).await);
    assert_eq!(original.len(), copy.len());
    for (a, b) in original.iter().zip(&copy) {
        assert_eq!((&a.key, &a.routing_key, &a.row.value), (&b.key, &b.routing_key, &b.row.value));
        assert_eq!(a.row.expires.is_some(), b.row.expires.is_some());
        let apart = a.row.expires.zip(b.row.expires).map(|(a, b)| a.0.abs_diff(b.0));
        assert!(apart.unwrap_or(0) < 60_000);
    }
    kore.feed("table import copy -", br#"{"key":"k","value":"v","expiry":null}"#)
        .failed(1, &["line 1 is not a row"]);
    assert_eq!(kore.client.get(Key::new("copy", Bytes::from("k"))).await, Ok(None));
}

fn csv(rows: std::ops::Range<u32>, state: &str) -> String {
    rows.map(|n| format!("{n};{state}\r\n")).fold("id;state\r\n".into(), |text, line| text + &line)
}

#[tokio::test]
async fn an_import_stops_at_a_bad_line_with_exactly_the_rows_before_it() {
    let kore = Kore::start(1).await;
    let (file, rows) = (csv(0..5000, "paid") + "x;1;2\r\ny;paid\r\n", Scan::new(TABLE));
    let import = "table import orders - --key id";
    kore.feed(&format!("{import} --dry-run"), file.as_bytes())
        .failed(1, &["line 5002", "checked 5000 rows"]);
    assert_eq!(kore.client.count(&rows).await.unwrap().rows, 0);
    kore.feed(import, file.as_bytes()).failed(1, &["line 5002", "imported 5000 rows"]);
    assert_eq!(kore.client.count(&rows).await.unwrap().rows, 5000);
    let row = kore.client.get(Key::new(TABLE, "7")).await.unwrap().unwrap();
    assert_eq!(row.value, r#"{"id":"7","state":"paid"}"#);
    kore.feed("table import absent - --key id --dry-run", b"").failed(4, &["absent"]);
}

#[tokio::test]
async fn an_import_keeps_the_last_row_for_a_key_and_if_absent_the_first() {
    let kore = Kore::start(1).await;
    let import = "table import orders - --key id --value state --json";
    let first = kore.feed(import, (csv(0..3000, "old") + "0;last\r\n").as_bytes()).json();
    assert_eq!((&first["rows"], &first["skipped"]), (&json!(3001), &json!(0)));
    let file = csv(0..6000, "new") + "5999;late\r\n";
    let second = kore.feed(&format!("{import} --if-absent"), file.as_bytes()).json();
    assert_eq!((&second["rows"], &second["skipped"]), (&json!(3000), &json!(3001)));
    let rows = all(&kore, Scan::new(TABLE)).await;
    assert_eq!(rows.len(), 6000);
    for it in rows {
        let expected = match str::from_utf8(&it.key).unwrap().parse().unwrap() {
            0 => "last",
            1..3000 => "old",
            _ => "new",
        };
        assert_eq!(it.row.value, expected, "{:?}", it.key);
    }
}

/// The export fills its pipe, so it cannot have ended before the kill.
#[tokio::test]
async fn an_export_is_complete_or_fails_if_nodes_die_in_the_middle() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    // An export reads about 6 MiB ahead of its reader, and this is three times that.
    put_all(&kore, (0..10_000).map(key), &[b'v'; 2000]).await;
    let mut export_and_kill = |line: &str, node| {
        let mut export = kore.command(line);
        let mut export = export.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let mut lines = BufReader::new(export.stdout.take().unwrap()).lines().map(Result::unwrap);
        let first = lines.next();
        kore.nodes.kill(node);
        let rows = Vec::from_iter(first.into_iter().chain(lines));
        (export.wait().unwrap().success(), rows.len(), BTreeSet::from_iter(rows).len())
    };
    assert_eq!(export_and_kill("table export orders", 1), (true, 10_000, 10_000));
    let (has_succeeded, rows, _) = export_and_kill("table export orders --timeout 3s", 2);
    assert!(!has_succeeded && rows < 10_000, "{rows} rows came with no majority");
}

#[tokio::test]
async fn an_import_that_was_killed_with_a_node_can_be_run_again() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    let file = kore.nodes.dir().join("rows");
    let line = |n| format!("{}\n", json!({"key": format!("{n}"), "value": format!("{n}")}));
    std::fs::write(&file, String::from_iter((0..30_000).map(line))).unwrap();
    let import = format!("table import orders {}", file.display());
    let mut first = kore.command(&import).stdout(Stdio::null()).spawn().unwrap();
    until("it has begun", async || kore.client.count(&Scan::new(TABLE)).await.unwrap().rows > 0)
        .await;
    kore.nodes.kill(0);
    first.kill().and_then(|()| first.wait()).unwrap();

    assert_eq!(kore.run(&import).text(), "imported 30000 rows into orders\n");
    let rows = all(&kore, Scan::new(TABLE)).await;
    assert!(rows.len() == 30_000 && rows.iter().all(|it| it.key == it.row.value));
}

#[tokio::test]
async fn the_command_and_http_page_through_a_table() {
    let kore = Kore::start_with_http(3).await;
    put_all(&kore, (0..25).map(|n| key(format!("order/{n}"))).chain([key("other")]), b"paid").await;
    let first = kore.run("table scan orders --prefix order/ --limit 20 --json").json();
    let cursor = first["cursor"].as_str().unwrap();
    let rest =
        kore.run(&format!("table scan orders --prefix order/ --cursor {cursor} --json")).json();
    let count = |page: &serde_json::Value| page["rows"].as_array().unwrap().len();
    assert_eq!((count(&first), count(&rest), &rest["cursor"]), (20, 5, &json!(null)));
    assert!(kore.run("table scan orders --prefix oth").text().contains("paid"));
    assert!(kore.run("table count orders").text().starts_with("26 rows"));

    let (http, query) = (kore.http(2), "prefix=order/&timeout=55s");
    let page = http.get(&format!("/v1/tables/orders/rows?{query}&cursor={cursor}")).await.json(200);
    assert_eq!((count(&page), &page["rows"][0]["key"]), (5, &rest["rows"][0]["key"]));
    assert_eq!(http.get(&format!("/v1/tables/orders/count?{query}")).await.json(200)["rows"], 25);
    assert_eq!(http.get("/v1/tables/orders/rows?cursor=junk").await.status, 400);
    assert_eq!(http.get("/v1/tables/missing/rows").await.json(404)["reason"], "unknown_table");
}

#[tokio::test]
async fn every_range_comes_in_order_both_ways_from_any_table() {
    let kore = Kore::start(1).await;
    kore.client.create_ordered_table("ordered", None).await.unwrap();
    for table in [TABLE, "ordered"] {
        let names = (0..150).map(|n| Bytes::from(format!("a/{n}")));
        let names = names.chain([&b"a"[..], b"a/\xff", b"b", b"\xff\xff"].map(Bytes::from));
        let routes = [None, Some(Bytes::from("m")), Some("m1".into())];
        let keys: BTreeSet<_> =
            names.flat_map(|it| routes.clone().map(|r| (it.clone(), r))).collect();
        let key = |(name, routing_key)| Key { routing_key, ..Key::new(table, name) };
        put_all(&kore, keys.iter().cloned().map(key), &[0; 2000]).await;
        for (prefix, from, to, route) in [
            ("", "a", None, None),
            ("a/", "a", Some("b"), None),
            ("", "a/10", Some("a/2"), None),
            ("a/1", "a/12", None, Some("m")),
            ("", "", None, Some("m")),
            ("", "a/7", Some("a/7"), None),
            ("b", "", Some("a/5"), Some("m1")),
        ] {
            let is_wanted = |(name, routing_key): &&(Bytes, Option<Bytes>)| {
                name.starts_with(prefix.as_bytes())
                    && name >= from
                    && to.is_none_or(|to| name < to)
                    && route.is_none_or(|it| *routing_key == Some(it.into()))
            };
            for (limit, is_reversed) in [(7, false), (7, true), (1000, false), (1000, true)] {
                let scan = Scan::new(table).with_prefix(prefix).from_key(from).with_limit(limit);
                let (to, routing_key) = (to.map(Bytes::from), route.map(Bytes::from));
                let scan = Scan { to, routing_key, is_reversed, ..scan };
                let mut found = all(&kore, scan.clone()).await;
                if is_reversed {
                    found.reverse();
                }
                assert_eq!(kore.client.count(&scan).await.unwrap().rows, found.len() as u64);
                let found = found.into_iter().map(|it| (it.key, it.routing_key));
                assert!(found.eq(keys.iter().filter(is_wanted).cloned()), "{scan:?}");
            }
        }
    }
    assert!(all(&kore, Scan::new("ordered").live()).await.iter().is_sorted_by_key(|it| &it.key));
    let swapped = Scan::new(TABLE).from_key("b").below_key("a").reversed();
    let refusal = kore.client.scan_page(&swapped, ScanCursor::default()).await.unwrap_err();
    assert!(refusal.to_string().contains("even in reverse"), "{refusal}");
}

#[tokio::test]
async fn thirty_callers_at_once_get_their_merged_pages_over_http() {
    let kore = Kore::start_with_http(1).await;
    kore.run("table create recent --ordered").text();
    put_all(&kore, (100..200).map(|n| Key::new("recent", n.to_string())), b"paid").await;
    let http = kore.http(0);
    // They wait together for their snapshot.
    let pages = (0..30).map(|_| http.get("/v1/tables/recent/rows?reverse=true&timeout=55s"));
    for page in futures::future::join_all(pages).await {
        assert_eq!(page.json(200)["rows"][0]["key"], "199");
    }
}

#[tokio::test]
async fn listings_say_which_tables_are_ordered() {
    let kore = Kore::start_with_http(1).await;
    kore.run("table create recent --ordered").text();
    assert_eq!(kore.run("table list --json").json()["ordered"], json!(["recent"]));
    let text = kore.run("table list").text().to_owned();
    assert!(text.lines().all(|it| it.contains("yes") == it.starts_with("recent")), "{text}");
    assert_eq!(
        kore.http(0).get("/v1/tables").await.json(200)["tables"],
        json!([{"name": "orders"}, {"name": "recent", "ordered": true}])
    );
}

#[tokio::test]
async fn a_merged_page_refuses_to_take_a_snapshot_of_one_partition() {
    let kore = Kore::start(1).await;
    let scan = Scan { view: ScanView::NewPartitionSnapshot, ..Scan::new(TABLE).reversed() };
    let response = kore.client.forward(Request::Scan(scan.into()), Duration::from_secs(55)).await;
    assert!(format!("{response:?}").contains("a snapshot of one partition"), "{response:?}");
}
