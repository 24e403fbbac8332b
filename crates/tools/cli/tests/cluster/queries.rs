//! Filters, projections and sums give the same through the Rust client, the command and HTTP.

use futures::TryStreamExt;
use kore_client::{Comparison, Predicate, Totals};
use kore_model::{Batch, Key, Scan, ScannedRow, limits};
use serde_json::{Value, json};

use crate::support::{Kore, TABLE, key};

const ORDERS: i64 = 3000;

fn order(number: i64, amount: i64) -> String {
    let status = if number % 3 == 0 { "pending" } else { "paid" };
    // The padding takes each group several pages to read, and a longer one moves its row.
    let note = "x".repeat(if amount == number { 3000 } else { 3100 });
    format!(r#"{{"status":"{status}","amount":{amount},"card":{{"fee":0.1}},"note":"{note}"}}"#)
}

/// Each order has its number as its amount. Two more rows have no amount.
async fn fill(kore: &Kore) {
    for first in (0..ORDERS).step_by(100) {
        let put = |batch: Batch, number| batch.put(key(number), order(number, number));
        kore.client.commit((first..first + 100).fold(Batch::new(), put)).await.unwrap();
    }
    let odd = Batch::new().put(key("text"), "paid").put(key("other"), r#"{"status":"paid"}"#);
    kore.client.commit(odd).await.unwrap();
}

/// The rows, those left out, and the first sum with the rows that it left out.
fn figures(totals: Totals) -> (u64, u64, Option<i128>, u64) {
    (totals.rows, totals.left_out, totals.sums[0].total.to_integer(), totals.sums[0].left_out)
}

#[tokio::test]
async fn the_client_the_command_and_http_filter_select_and_add_up_alike() {
    let kore = Kore::start_with_http(3).await;
    fill(&kore).await;
    let (http, rows) = (kore.http(1), async |scan| -> Vec<ScannedRow> {
        kore.client.scan(scan).try_collect().await.unwrap()
    });
    let paid = Scan::new(TABLE).matching(Predicate::new("/status", Comparison::Equal, "paid"));
    for scan in [paid.clone(), paid.clone().live()] {
        let totals = kore.client.totals(&scan, &["/amount"]).await.unwrap();
        assert_eq!(figures(totals), (2001, 1, Some(3_000_000), 1));
    }
    let expected = json!({"rows": 10, "left_out": 2, "sums": [
        {"path": "/amount", "total": "45", "left_out": 0},
        {"path": "/card/fee", "total": "1", "left_out": 0},
    ]});
    let sum = "table sum orders /amount /card/fee --where /amount<10 --timeout 55s --json";
    assert_eq!(kore.run(sum).json(), expected);
    let sum = "/v1/tables/orders/count?where=/amount%3C10&sum=/amount,/card/fee&timeout=55s";
    assert_eq!(http.get(sum).await.json(200), expected);
    let count = "table count orders --where /amount>=10 --where /amount<20 --timeout 55s --json";
    assert_eq!(kore.run(count).json()["rows"], 10);

    let selected = [r#"{"amount":2998}"#, r#"{"amount":2999}"#];
    let last = paid.matching("/amount > 2996".parse().unwrap()).selecting(["/amount"]);
    let values = rows(last.reversed()).await.into_iter().rev().map(|it| it.row.value);
    assert_eq!(Vec::from_iter(values), selected);
    let export =
        kore.run("table export orders --where /amount>2997 --select /amount --timeout 55s");
    let value = |line| serde_json::from_str::<Value>(line).unwrap()["value"].to_string();
    let mut values = Vec::from_iter(export.text().lines().map(value));
    values.sort();
    assert_eq!(values, selected.map(|it| json!(it).to_string()));
    let (mut values, mut cursor) = (Vec::new(), Some(String::new()));
    while let Some(from) = cursor {
        let query = "where=/amount%3E2997+and+/card/fee=0.10&select=/amount&from=0&limit=1";
        let page =
            http.get(&format!("/v1/tables/orders/rows?{query}&timeout=55s{from}")).await.json(200);
        values.extend(page["rows"].as_array().unwrap().iter().map(|it| it["value"].clone()));
        cursor = page["cursor"].as_str().map(|it| format!("&cursor={it}"));
    }
    assert_eq!(values, selected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sum_is_of_one_instant_through_writes_and_the_loss_of_a_node() {
    let mut kore = Kore::start(3).await;
    kore.settle().await;
    fill(&kore).await;
    let all = Scan::new(TABLE).with_lease(limits::SNAPSHOT_LEASE_MAX);
    let before = kore.client.snapshot(all.clone()).await.unwrap();
    let client = kore.client.clone();
    // Each batch moves an amount from one order to another, so the sum never changes.
    let writer = tokio::spawn(async move {
        for moved in 1..ORDERS / 2 {
            let (from, to) = (moved, ORDERS - moved);
            let batch = Batch::new().put(key(from), order(from, 0)).put(key(to), order(to, ORDERS));
            client.commit(batch).await.unwrap();
        }
    });
    let expected = (ORDERS as u64 + 2, 0, Some((0..ORDERS).sum::<i64>().into()), 2);
    for round in 0..10 {
        if round == 5 {
            kore.nodes.kill(0);
        }
        assert_eq!(figures(kore.client.totals(&all, &["/amount"]).await.unwrap()), expected);
    }
    writer.await.unwrap();
    let emptied = before.matching(Predicate::new("/amount", Comparison::Equal, 0));
    assert_eq!(
        figures(kore.client.totals(&emptied, &["/amount"]).await.unwrap()),
        (1, 2, Some(0), 0)
    );
}

#[tokio::test]
async fn a_sum_keeps_to_its_prefix_or_routing_key_in_any_table() {
    let kore = Kore::start(1).await;
    kore.client.create_ordered_table("sorted", None).await.unwrap();
    for table in [TABLE, "sorted"] {
        let sum = async |scan| figures(kore.client.totals(&scan, &[""]).await.unwrap());
        assert_eq!(sum(Scan::new(table)).await, (0, 0, Some(0), 0));
        let routed = (0..3000).map(|it| (Key::new(table, format!("a/{it}")).routed_by("m"), 1));
        let spread = (0..100).map(|it| (Key::new(table, format!("b/{it}")), i64::MAX));
        let put = |batch: Batch, (key, value): (Key, i64)| batch.put(key, value.to_string());
        kore.client.commit(routed.chain(spread).fold(Batch::new(), put)).await.unwrap();

        assert_eq!(sum(Scan::new(table).routed_by("m")).await, (3000, 0, Some(3000), 0));
        let spread = 100 * i128::from(i64::MAX);
        assert_eq!(sum(Scan::new(table).with_prefix("b/")).await, (100, 0, Some(spread), 0));
        assert_eq!(sum(Scan::new(table)).await, (3100, 0, Some(spread + 3000), 0));
    }
}

#[tokio::test]
async fn a_bad_query_is_refused_with_its_fault() {
    let kore = Kore::start_with_http(1).await;
    kore.client.commit(Batch::new().put(key(1), "1").put(key(2), "2")).await.unwrap();
    kore.run("table scan orders --where /status=paid").failed(2, &["double quotes"]);
    kore.run("table sum orders amount").failed(4, &["must begin with a slash"]);
    let page = kore.run("table scan orders --where >0 --limit 1 --from 0 --json").json();
    let other = format!("table scan orders --from 0 --cursor {}", page["cursor"].as_str().unwrap());
    kore.run(&other).failed(4, &["another scan"]);
    let many = vec!["/a"; limits::QUERY_PATHS + 1].join(",");
    kore.run(&format!("table scan orders --select {many}")).failed(4, &["the limit is 16"]);
    for path in ["rows?sum=/a", "rows?where=/a", "count?select=/a"] {
        let answer = kore.http(0).get(&format!("/v1/tables/orders/{path}")).await;
        assert_eq!(answer.json(400)["reason"], "invalid", "{path}");
    }
}

#[tokio::test]
async fn a_page_of_a_look_up_counts_its_keys_towards_its_size() {
    let kore = Kore::start_with_http(1).await;
    kore.run("index create orders by-site --on /site").text();
    let keys = (0..500).map(|number| key(format!("{number:02000}")));
    kore.client
        .commit(keys.fold(Batch::new(), |it, key| it.put(key, r#"{"site":1}"#)))
        .await
        .unwrap();
    let page = kore.http(0).get("/v1/tables/orders/rows?index=by-site&limit=500&timeout=55s").await;
    let rows = page.json(200)["rows"].as_array().unwrap().len();
    assert!((1..=1 + kore_model::limits::SCAN_BYTES / 2000).contains(&rows), "{rows}");
}
