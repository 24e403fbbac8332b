//! The console in real Chromium. `cargo xtask console` installs that, and runs these.

use std::time::Duration;

use futures::future::join_all;
use kore_client::{Client, Start, UserChange};
use kore_local::Options;
use kore_model::{Add, Batch, Event, Header, Key, Retention};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::json;

use super::security::{secured, user};
use crate::support::browser::Browser;
use crate::support::{Kore, STREAM, TABLE, committed, key, until};
use crate::undecided::Stuck;

const HOSTILE: [&str; 4] = [
    "<img src=x onerror=\"window.hacked=1\">",
    "</span></td><script>window.hacked=1</script>",
    "\"><svg onload=window.hacked=1><a href='javascript:window.hacked=1'>",
    "..",
];

async fn open(kore: &Kore, node: usize) -> Browser {
    let browser = Browser::start().await;
    browser.visit(&format!("http://{}/", kore.nodes.http_address(node).unwrap())).await;
    browser
}

/// Order updates with one busy merchant, for as long as it is polled.
async fn pay(client: Client) -> ! {
    let gateway = async |gateway: u32| {
        for n in 0.. {
            let merchant = format!("merchant/{}", [7, 7, 7, 12, 12, 31, n % 500, n % 499][n % 8]);
            let order = format!("order/{gateway}-{n}");
            let batch =
                Batch::new().put(key(&order), "paid").add(key(&merchant), Add::unbounded(5));
            _ = client
                .commit_outcome(batch.append(STREAM, Event::new(merchant, order.clone())))
                .await;
            if n % 3 == 0 {
                _ = client.get(key(order)).await;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    join_all((0..12).map(gateway)).await;
    unreachable!("the gateways never stop")
}

#[tokio::test]
#[ignore = "it needs Chromium"]
async fn the_console_shows_a_killed_node_a_lost_majority_and_the_recovery() {
    let options = Options { reserves_http: true, partitions: 128, ..Kore::options(5) };
    let mut kore = Kore::start_with(options).await;
    for group in ["ledger", "fraud-checks"] {
        kore.client.reset_group(group, STREAM, Start::OLDEST).await.unwrap();
    }
    let (browser, client) =
        (open(&kore, 0).await, kore.client.with_timeout(Duration::from_secs(1)));
    let story = async {
        browser.wait_for("#verdict", "Healthy").await;
        browser.wait_for("#hot-keys", "merchant/7").await;
        browser.wait_for("#groups", "ledger").await;
        browser.wait_for("#latency", "s").await;
        assert_eq!(browser.count("#heat-map i").await, 48, "a tile for each Raft group");
        let is_busy =
            async || browser.text("#throughput").await.starts_with(|c| ('1'..='9').contains(&c));
        until("it shows batches", is_busy).await;
        browser.screenshot("healthy").await;

        kore.nodes.kill(3);
        browser.wait_for("#verdict", "Degraded").await;
        browser.wait_for("#problems", "Node 4 is unreachable").await;
        browser.wait_for("#nodes tr:nth-child(5)", "unreachable").await;
        assert!(browser.count("#heat-map .degraded").await > 0);
        browser.screenshot("killed").await;

        kore.nodes.kill(4);
        browser.wait_for("#verdict", "Unavailable in").await;
        browser.wait_for("#problems", "No majority").await;
        assert!(browser.count("#heat-map .down").await > 0);
        browser.prefer("dark").await;
        browser.screenshot("no-majority").await;
        browser.prefer("light").await;

        kore.nodes.restart(3).unwrap();
        kore.nodes.restart(4).unwrap();
        browser.wait_for("#verdict", "Healthy").await;
        browser.wait_for("#summary", "5 of 5 nodes").await;
        until("every tile is good", async || browser.count("#heat-map .good").await == 48).await;
        browser.screenshot("recovered").await;
        assert_eq!(browser.errors().await, [""; 0]);

        kore.nodes.kill(0);
        browser.wait_for("#offline", "no answer").await;
    };
    tokio::select! {
        () = story => {}
        never = pay(client) => never,
    }
}

#[tokio::test]
#[ignore = "it needs Chromium"]
async fn the_console_shows_an_undecided_batch_until_it_is_settled() {
    let mut kore = Kore::start_with_http(5).await;
    Stuck::new(&mut kore).await;
    let browser = open(&kore, 3).await;
    // In partition 3, one batch, and for seconds.
    browser.wait_for("#undecided tr:nth-child(2)", "3\t1\t").await;
    browser.wait_for("#undecided tr:nth-child(2)", " s").await;
    browser.screenshot("undecided").await;
    kore.nodes.thaw(1);
    kore.nodes.thaw(2);
    browser.wait_for("#undecided", "None has waited").await;
}

#[tokio::test]
#[ignore = "it needs Chromium"]
async fn the_console_shows_an_empty_node_catching_up() {
    // The log is too short to have the rows, and they take a minute to fetch.
    let flags = ["--catch-up-rate=1MiB", "--log-size=8MiB"].map(String::from).into();
    let mut kore =
        Kore::start_with(Options { reserves_http: true, flags, ..Kore::options(3) }).await;
    for n in 0..120 {
        kore.client.put(key(n), vec![0; 500_000]).await.unwrap();
    }
    let browser = open(&kore, 0).await;
    kore.nodes.wipe(2).unwrap();
    kore.nodes.restart(2).unwrap();
    browser.wait_for("#catching-up", "snapshots at").await;
    browser.wait_for("#nodes", "catching up").await;
    browser.screenshot("catching-up").await;
}

#[tokio::test]
#[ignore = "it needs Chromium"]
async fn the_console_shows_hostile_keys_events_and_names_as_plain_text() {
    let kore = Kore::start_with_http(1).await;
    kore.client.create_stream("audit", Some(1), Retention::default()).await.unwrap();
    for text in HOSTILE {
        let headers = vec![Header { name: text.into(), value: Some(text.into()) }];
        let event = Event { headers, ..Event::new(text, text) };
        committed(
            kore.client
                .commit_outcome(Batch::new().put(key(text), text).append("audit", event))
                .await,
        );
    }
    kore.client
        .append("audit", Event::new(&b"\xff\x00"[..], "right\u{202e}to\x1b[2Jleft"))
        .await
        .unwrap();
    kore.client.reset_group(HOSTILE[1], "audit", Start::OLDEST).await.unwrap();
    let browser = open(&kore, 0).await;
    browser.wait_for("#groups", HOSTILE[1]).await;
    let heat = async {
        loop {
            kore.client.get(Key::new(TABLE, HOSTILE[0])).await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = browser.wait_for("#hot-keys", HOSTILE[0]) => {}
        () = heat => {}
    }
    browser.run("document.querySelector('#hot-keys a').click()", json!([])).await;
    browser.wait_for("#row", HOSTILE[0]).await;
    for text in &HOSTILE[1..] {
        browser.type_into("#key-form [name=key]", text).await;
        browser.click("#key-form button").await;
        browser.wait_for("#row dd:nth-of-type(2)", text).await;
    }

    browser.click("nav a[href='#events']").await;
    browser.wait_for("#event-list", r"right\u{202e}to\u{1b}[2Jleft").await;
    let shown = browser.text("#event-list").await;
    assert!(HOSTILE.iter().all(|text| shown.matches(text).count() == 4), "{shown}");
    assert!(shown.contains("/wA="), "{shown}");
    browser.screenshot("hostile").await;
    assert_eq!(browser.count("main :is(img, script, svg[onload], a[href^=javascript])").await, 0);

    browser.click("#follow").await;
    browser.wait_for("#event-list", "Waiting for the next event").await;
    kore.client.append("audit", Event::new("live", HOSTILE[0])).await.unwrap();
    browser.wait_for("#event-list", HOSTILE[0]).await;
    assert_eq!(browser.run("return window.hacked ?? null", json!([])).await, json!(null));
    assert_eq!(browser.errors().await, [""; 0]);

    // Should the console ever slip, the page's policy still lets nothing parse text as HTML.
    let slip = "try { document.body.innerHTML = '<b>'; } catch (error) { return error.name; }";
    assert_eq!(browser.run(slip, json!([])).await, "TypeError");
}

#[tokio::test]
#[ignore = "it needs Chromium"]
async fn the_console_lists_keys_by_prefix_a_page_at_a_time() {
    let kore = Kore::start_with_http(1).await;
    let names = (0..30).map(|n| format!("order/{n}")).chain([HOSTILE[0].into()]);
    let batch = names.fold(Batch::new(), |batch, name| batch.put(key(name), "paid"));
    committed(kore.client.commit_outcome(batch).await);
    let browser = open(&kore, 0).await;
    browser.click("nav a[href='#keys']").await;
    browser.wait_for("#scan-form select", TABLE).await;
    browser.type_into("#scan-form [name=prefix]", "order/").await;
    browser.click("#scan-form button").await;
    browser.wait_for("#key-list", "order/").await;
    browser.wait_for("#table-size", "31 keys").await;
    assert_eq!(browser.count("#key-list a").await, 25);
    browser.screenshot("keys").await;
    browser.click("#more-keys").await;
    let is_last_page = async || browser.count("#key-list a").await == 5;
    crate::support::until("the last page shows", is_last_page).await;
    browser.click("#key-list a").await;
    browser.wait_for("#row", "paid").await;

    browser.type_into("#scan-form [name=prefix]", &HOSTILE[0][..2]).await;
    browser.click("#scan-form button").await;
    browser.wait_for("#key-list", HOSTILE[0]).await;
    assert_eq!(browser.errors().await, [""; 0]);
}

/// No test machine holds 1,000 nodes, so the page is given a live overview, multiplied.
#[tokio::test]
#[ignore = "it needs Chromium"]
async fn the_console_stays_short_with_1000_nodes_and_4096_partitions() {
    let kore = Kore::start_with_http(1).await;
    let browser = open(&kore, 0).await;
    browser.wait_for("#verdict", "Healthy").await;
    let multiply = "
        const live = await (await fetch('console/overview')).json();
        const many = (length, make) => Array.from({ length }, (_, n) => make(n));
        const isDead = (n) => n % 331 === 300;
        const large = { ...live, healthy: false,
            nodes: many(1000, (n) => ({ ...live.nodes[0], node: n + 1, rack: `rack-${n % 5}`,
                address: `10.0.${n >> 8}.${n % 256}:7420`, state: isDead(n) ? 'unreachable' : 'up' })),
            partitions: many(4096, (n) => ({ ...live.partitions[0], requests: n === 2000 ? 9000 : Math.random() * 400,
                state: [0, 1, 2].some((nth) => isDead((n + nth) % 1000)) ? 'degraded' : 'good' })),
            problems: many(40, (n) => ({ text: `Node ${n} is catching up.`, is_fault: true })),
            groups: many(300, (n) => ({ group: `group-${n}`, stream: 'payments', members: 4, lag: 9000 - n })),
            undecided: many(500, (n) => ({ partition: n, batches: 2, oldest_ms: 9000 - n })),
            catching_up: many(40, (n) => ({ node: n + 1, replicas: 12, behind: 1 + n % 11, snapshots: 1,
                bytes_per_second: 2e8, entries: 0, events: 0 })),
        };
        window.fetch = async () => Response.json(large);";
    browser.run(&format!("return (async () => {{ {multiply} }})()"), json!([])).await;
    browser.wait_for("#summary", "997 of 1,000 nodes").await;
    assert_eq!(
        (browser.count("#node-tiles i").await, browser.count("#heat-map i").await),
        (1000, 4096)
    );
    assert!(browser.text("#nodes tr:nth-child(2)").await.contains("unreachable"));
    let fits = "const { scrollWidth, scrollHeight } = document.documentElement;
        return scrollWidth <= innerWidth && scrollHeight < 2200";
    assert_eq!(browser.run(fits, json!([])).await, true);
    browser.screenshot("large").await;
    browser.type_into("#node-filter", "777").await;
    browser.wait_for("#nodes tr:nth-child(2)", "10.0.3.8:7420").await;
}

#[tokio::test]
#[ignore = "it needs Chromium"]
async fn the_console_is_behind_the_login_and_reads_with_its_users_rights() {
    let kore = secured(1, &[]).await;
    kore.client.put(key("order/1"), "paid").await.unwrap();
    let token = user(&kore, "watcher", &["read:cluster", "read:table:orders"]).await;
    let (browser, address) = (Browser::start().await, kore.nodes.http_address(0).unwrap());
    // As if it had been typed into the browser's prompt.
    let password = utf8_percent_encode(token.expose(), NON_ALPHANUMERIC);
    browser.visit(&format!("https://watcher:{password}@{address}/")).await;
    browser.visit(&format!("https://{address}/")).await;
    browser.wait_for("#verdict", "Healthy").await;
    browser.click("nav a[href='#keys']").await;
    browser.wait_for("#key-form", TABLE).await;
    browser.type_into("#key-form [name=key]", "order/1").await;
    browser.click("#key-form button").await;
    browser.wait_for("#row", "paid").await;
    browser.screenshot("key").await;
    browser.click("nav a[href='#events']").await;
    browser.wait_for("#event-list", "no such stream that you may read").await;

    kore.client.alter_user("watcher", UserChange::RevokeToken(token.hash().id())).await.unwrap();
    browser.wait_for("#offline", "no answer").await;
}

#[tokio::test]
#[ignore = "it needs Chromium"]
async fn the_console_finds_a_keys_events_a_page_at_a_time() {
    let kore = Kore::start_with_http(1).await;
    kore.client.create_stream("audit", Some(4), Retention::default()).await.unwrap();
    for n in 0..60 {
        let event = Event::new(["other", "a&b"][n % 2], format!("payment-{n}"));
        kore.client.append("audit", event).await.unwrap();
    }
    let browser = open(&kore, 0).await;
    browser.click("nav a[href='#events']").await;
    browser.wait_for("#find-form", "audit").await;
    browser.type_into("#find-form [name=key]", "a&b").await;
    browser.click("#find-form button").await;
    browser.wait_for("#found-list", "payment-49").await;
    browser.click("#more-found").await;
    browser.wait_for("#found-list", "payment-59").await;
    assert_eq!(browser.text("#found-list").await.matches("payment-").count(), 5);
    assert_eq!(browser.errors().await, [""; 0]);
}
