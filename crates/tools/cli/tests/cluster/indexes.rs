//! Secondary indexes, as their users meet them. The simulator checks look-ups under faults.

use futures::TryStreamExt;
use kore_client::{Client, Comparison, Error, IndexDefinition, IndexSize, Predicate, ScanCursor};
use kore_local::Cluster;
use kore_model::{Batch, Scan, ScanDetail, ScannedRow};
use serde_json::{Value, json};

use crate::backup::{self, name, restore};
use crate::backup_follow::Store;
use crate::standby::{stand_by, standby, take_over};
use crate::support::command::{backup_dir, command, finish};
use crate::support::{Kore, TABLE, key, until};

const MERCHANTS: usize = 7;
const INDEX: &str = "by-merchant";

fn order(number: usize) -> String {
    let status = if number.is_multiple_of(10) { "pending" } else { "paid" };
    json!({ "merchant": number % MERCHANTS, "time": number, "status": status }).to_string()
}

async fn put_orders(client: &Client, numbers: std::ops::Range<usize>) {
    for numbers in Vec::from_iter(numbers).chunks(1000) {
        let put = |batch: Batch, &number: &usize| batch.put(key(number), order(number));
        client.commit(numbers.iter().fold(Batch::new(), put)).await.unwrap();
    }
}

async fn create_index(client: &Client) {
    client.create_index(TABLE, INDEX, IndexDefinition::on(["/merchant", "/time"])).await.unwrap();
}

fn of_merchant(merchant: usize) -> Scan {
    Scan::new(TABLE).using_index(INDEX).matching(Predicate::new(
        "/merchant",
        Comparison::Equal,
        merchant,
    ))
}

async fn rows(client: &Client, scan: Scan) -> Vec<ScannedRow> {
    client.scan(scan).try_collect().await.unwrap()
}

async fn numbers(client: &Client, scan: Scan) -> Vec<usize> {
    let rows = rows(client, scan).await;
    rows.iter().map(|it| str::from_utf8(&it.key).unwrap().parse().unwrap()).collect()
}

/// Merchant 3 must have exactly its orders below this number.
async fn assert_has_orders(client: &Client, end: usize) {
    let expected = Vec::from_iter((3..end).step_by(MERCHANTS));
    assert_eq!(numbers(client, of_merchant(3).with_limit(90)).await, expected);
}

/// Waits until the index is ready, with so many rows, rows filtered out and rows left out. A count does
/// not wait for the batches that a leader has yet to apply.
async fn await_counts(client: &Client, name: &str, counts: [u64; 3]) {
    let has_them =
        |it: IndexSize| [it.rows, it.filtered_out, it.left_out] == counts && it.bytes > 0;
    until(&format!("{name} is ready with {counts:?}"), async || {
        let all = client.indexes(None).await.unwrap();
        all.iter().any(|it| it.name == name && it.is_ready() && it.size.is_some_and(has_them))
    })
    .await;
}

fn keys(page: &Value) -> Vec<&str> {
    page["rows"].as_array().unwrap().iter().map(|it| it["key"].as_str().unwrap()).collect()
}

#[tokio::test]
async fn the_command_and_http_create_list_and_read_an_index() {
    let kore = Kore::start_with_http(3).await;
    put_orders(&kore.client, 0..3000).await;
    kore.client.put(key("text"), "not JSON").await.unwrap();
    kore.client.put(key("timeless"), r#"{"merchant":3,"status":"paid"}"#).await.unwrap();
    let created = kore.run("index create orders by-merchant --on /merchant,/time");
    assert_eq!(created.text(), "created index by-merchant\n");
    kore.run(r#"index create orders pending --on /time --where '/status="pending"'"#).text();
    await_counts(&kore.client, INDEX, [3000, 0, 2]).await;
    await_counts(&kore.client, "pending", [300, 2701, 1]).await;
    let listed = kore.run("index list orders --json").json();
    assert_eq!(listed["indexes"][1]["where"], r#"/status = "pending""#);
    let http = kore.http(1);
    let listed = http.get("/v1/tables/orders/indexes").await.json(200);
    assert_eq!(listed["indexes"][0]["on"], json!(["/merchant", "/time"]));

    let latest =
        "table scan orders --index by-merchant --where /merchant=3 --reverse --limit 2 --json";
    let first = kore.run(latest).json();
    let cursor = first["cursor"].as_str().unwrap();
    assert_eq!(keys(&first), ["2999", "2992"]);
    assert_eq!(keys(&kore.run(&format!("{latest} --cursor {cursor}")).json()), ["2985", "2978"]);
    let path =
        "/v1/tables/orders/rows?timeout=55s&index=pending&where=/time%3E2975&select=/merchant";
    let page = http.get(path).await.json(200);
    assert_eq!((keys(&page), &page["cursor"]), (vec!["2980", "2990"], &Value::Null));
    assert_eq!(page["rows"][0]["value"], r#"{"merchant":5}"#);

    kore.run("index create orders pending --on /a").failed(4, &["exists already"]);
    kore.run("index create orders bad --on merchant").failed(4, &["must begin with a slash"]);
    kore.run("index create none bad --on /a").failed(4, &["no table named `none`"]);
    kore.run("table scan orders --index none").failed(4, &["no index named `none`"]);
    kore.run("table export orders --index pending").failed(2, &["one instant"]);
    kore.run("index drop orders by-merchant").text();
    kore.run("index create orders by-merchant --on /time,/merchant").text();
    let is_refused = async || {
        let stale = kore.run(&format!("{latest} --cursor {cursor}"));
        stale.code == 4 && stale.stderr.contains("an earlier index")
    };
    until("the old cursor is refused", is_refused).await;
    kore.client.drop_table(TABLE).await.unwrap();
    kore.client.create_table(TABLE).await.unwrap();
    assert!(kore.client.latest_map().await.unwrap().catalog.indexes.is_empty());
}

#[tokio::test]
async fn a_look_up_gives_what_a_filtered_scan_does_and_in_the_order_of_the_index() {
    let kore = Kore::start(1).await;
    create_index(&kore.client).await;
    let long = |end: usize| format!("{}{end}", "x".repeat(600));
    let times = [
        json!(null),
        json!(true),
        json!(-1.5),
        json!(2),
        json!(1e3),
        json!("a"),
        json!(long(1)),
        json!(long(2)),
    ];
    for (number, time) in times.iter().enumerate() {
        let value = json!({ "merchant": 3, "time": time, "note": "x".repeat(number * 40_000) });
        let key = if number == 3 { key(number).routed_by("branch") } else { key(number) };
        kore.client.put(key, value.to_string()).await.unwrap();
    }
    let all = Vec::from_iter(0..times.len());
    assert_eq!(numbers(&kore.client, of_merchant(3).with_limit(3)).await, all);
    assert!(
        numbers(&kore.client, of_merchant(3).reversed().live()).await.iter().eq(all.iter().rev())
    );
    assert_eq!(numbers(&kore.client, of_merchant(3).routed_by("branch")).await, [3]);
    let bare = rows(&kore.client, of_merchant(3).with_detail(ScanDetail::Keys)).await;
    assert!(bare.len() == all.len() && bare.iter().all(|it| it.row.value.is_empty()));
    for (time, comparison) in times.iter().flat_map(|it| Comparison::ALL.map(|by| (it, by))) {
        let look_up = of_merchant(3).matching(Predicate::new("/time", comparison, time.clone()));
        let mut scan = look_up.clone().live().from_key("0");
        scan.query.index = None;
        assert_eq!(rows(&kore.client, look_up).await, rows(&kore.client, scan).await);
    }
}

/// Each batch gives ten rows of the merchant one time, and takes the ten of the last batch away.
#[tokio::test(flavor = "multi_thread")]
async fn a_page_has_all_of_a_batch_or_none_and_every_one_that_was_acknowledged() {
    let kore = Kore::start(3).await;
    create_index(&kore.client).await;
    let generation = |time: u64| {
        let value = |merchant| json!({ "merchant": merchant, "time": time }).to_string();
        (0..10).fold(Batch::new(), |batch, row| {
            let batch = batch.put(key(format!("{}/{row}", time % 2)), value(3));
            batch.put(key(format!("{}/{row}", (time + 1) % 2)), value(4))
        })
    };
    kore.client.commit(generation(0)).await.unwrap();
    let (client, (sender, acknowledged)) = (kore.client.clone(), tokio::sync::watch::channel(0));
    let writer = tokio::spawn(async move {
        for time in 1.. {
            client.commit(generation(time)).await.unwrap();
            sender.send_replace(time);
        }
    });
    for _ in 0..10 {
        let least = *acknowledged.borrow();
        let page = kore.client.scan_page(&of_merchant(3), ScanCursor::default()).await.unwrap();
        let time = |it: &ScannedRow| {
            serde_json::from_slice::<Value>(&it.row.value).unwrap()["time"].as_u64()
        };
        let times = Vec::from_iter(page.rows.iter().map(time));
        assert!(times == [times[0]; 10] && times[0] >= Some(least), "{times:?} after {least}");
    }
    assert!(!writer.is_finished(), "a batch failed");
}

#[tokio::test]
async fn an_index_outlives_a_failover_a_restart_a_restore_and_a_promotion() -> Result<(), Error> {
    let (mut kore, dir) = (Kore::start(3).await, backup_dir());
    put_orders(&kore.client, 0..2000).await;
    create_index(&kore.client).await;
    put_orders(&kore.client, 2000..3000).await;
    assert_has_orders(&kore.client, 3000).await;
    kore.settle().await;
    kore.nodes.kill(0);
    put_orders(&kore.client, 3000..3100).await;
    assert_has_orders(&kore.client, 3100).await;
    kore.nodes.kill_all();
    backup::start(&mut kore.nodes);
    assert_has_orders(&kore.client, 3100).await;

    let location = dir.path().display().to_string();
    let created = kore.run(&format!("backup create {location} --json")).json();
    let mut restored = Cluster::prepare(Kore::options(1)).unwrap();
    finish(&mut command(&restore(&location, name(&created), &restored))).text();
    backup::start(&mut restored);
    assert_has_orders(&backup::connect(&restored).await, 3100).await;
    drop(restored);

    let (store, mut second) = (Store::new(), Cluster::prepare(Kore::options(1)).unwrap());
    let _follower = store.follow(&kore, "");
    store.next_point().await;
    let machine = stand_by(&store, &second, 0).await;
    kore.client.create_index(TABLE, "later", IndexDefinition::on(["/status"])).await?;
    standby(&store, "promote", "--yes").text();
    let client = take_over(vec![machine], &mut second).await;
    assert_has_orders(&client, 3100).await;
    await_counts(&client, "later", [3100, 0, 0]).await;
    Ok(())
}

#[tokio::test]
async fn rows_with_equal_fields_come_in_the_order_of_their_keys_whatever_routes_them() {
    let kore = Kore::start(1).await;
    create_index(&kore.client).await;
    for number in 1..=9 {
        let routed = key(number).routed_by(format!("customer-{}", number * 7 % 10));
        let key = if number == 5 { key(number) } else { routed };
        kore.client.put(key, order(0)).await.unwrap();
    }
    for limit in [0, 2] {
        let scan = Scan { limit, ..of_merchant(0) };
        assert_eq!(numbers(&kore.client, scan.clone()).await, Vec::from_iter(1..=9));
        let reversed = numbers(&kore.client, Scan { is_reversed: true, ..scan }).await;
        assert_eq!(reversed, Vec::from_iter((1..=9).rev()));
    }
}
