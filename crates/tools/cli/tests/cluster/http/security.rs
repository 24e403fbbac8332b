//! On a secured node, every route is behind TLS, the login and its rights.

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::future::join_all;
use kore_client::{Grant, Quotas, Start, Token, UserChange};
use kore_local::Options;
use kore_model::Event;
use serde_json::{Value, json};

use crate::support::http::{Answer, Http};
use crate::support::{Kore, STREAM, TABLE, key, until};

/// They need `read:cluster`.
const CLUSTER_ROUTES: [&str; 14] = [
    "/",
    "/console/browse.js",
    "/console/chart.js",
    "/console/dom.js",
    "/console/icon.svg",
    "/console/main.js",
    "/console/overview",
    "/console/overview.js",
    "/console/style.css",
    "/livez",
    "/metrics",
    "/openapi.yaml",
    "/readyz",
    "/readyz/strict",
];
/// They need a right on what they name.
pub const DATA_ROUTES: [&str; 8] = [
    "/v1/batch",
    "/v1/tables/{table}/rows",
    "/v1/tables/{table}/count",
    "/v1/tables/{table}/indexes",
    "/v1/tables/{table}/keys/{key}",
    "/v1/streams/{stream}/partitions/{partition}/events",
    "/v1/streams/{stream}/tail",
    "/v1/streams/{stream}/events",
];
/// They show only what the caller may read.
pub const LISTS: [&str; 2] = ["/v1/tables", "/v1/streams"];
/// They concern only the caller's own request IDs. `outcomes.rs` tests that they are private.
pub const ID_ROUTES: [&str; 2] = ["/v1/batch/outcome", "/v1/batch/cancel"];

pub fn routes() -> Vec<&'static str> {
    [&DATA_ROUTES[..], &LISTS, &ID_ROUTES, &CLUSTER_ROUTES].concat()
}

pub async fn secured(nodes: usize, flags: &[&str]) -> Kore {
    let flags = flags.iter().map(|&flag| flag.into()).collect();
    Kore::start_with(Options { secure: true, reserves_http: true, flags, ..Kore::options(nodes) })
        .await
}

pub async fn user(kore: &Kore, name: &str, grants: &[&str]) -> Token {
    let grants = grants.iter().flat_map(|grant| Grant::parse(grant).unwrap());
    kore.client.create_user(name, grants, Quotas::default()).await.unwrap().0
}

pub fn bearer(http: &Http, token: &Token) -> Http {
    http.with("authorization", &format!("Bearer {}", token.expose()))
}

fn payment(order: &str) -> Value {
    json!({ "parts": [
        { "put": { "table": TABLE, "key": order, "value": "paid" } },
        { "append": { "stream": STREAM, "partition": 0, "value": order } },
    ] })
}

pub async fn status(http: &Http, route: &str) -> u16 {
    let path = route.replace("{table}", TABLE).replace("{stream}", STREAM);
    let path = path.replace("{key}", "k").replace("{partition}", "0");
    let now = humantime::format_rfc3339(std::time::SystemTime::now()).to_string();
    let keyed = http.with("idempotency-key", "tried").with("idempotency-first-sent", &now);
    let keyed = keyed.with("idempotency-keep", "24h");
    let opened = match route {
        "/v1/batch" => keyed.open("POST", "/v1/batch?timeout=55s", Some(&payment("tried"))).await,
        "/v1/batch/outcome" => keyed.open("GET", route, None).await,
        "/v1/batch/cancel" => keyed.open("POST", route, None).await,
        "/v1/streams/{stream}/events" => http.open("GET", &format!("{path}?key=k"), None).await,
        _ => http.open("GET", &path, None).await,
    };
    opened.unwrap().status().as_u16()
}

#[tokio::test]
async fn a_login_is_basic_or_bearer_over_tls_and_a_refusal_is_audited() {
    let (kore, routes) = (secured(1, &[]).await, routes());
    kore.client.put(key("k"), "yes").await.unwrap();
    let good =
        user(&kore, "good", &["read:cluster", "read,write:table:*", "read,write:stream:*"]).await;
    let anonymous = kore.http(0);
    let no_colon =
        anonymous.with("authorization", &format!("Basic {}", BASE64_STANDARD.encode("good")));
    for route in &routes {
        assert_eq!(status(&no_colon, route).await, 401, "{route}");
    }
    let gone = user(&kore, "gone", &[]).await;
    kore.revoke(&gone).await;
    let wrong = Token::new("good", rand::random());
    for caller in
        [anonymous.clone(), no_colon, bearer(&anonymous, &wrong), bearer(&anonymous, &gone)]
    {
        assert_eq!(status(&caller, "/no/such/route").await, 401);
    }
    let reader = bearer(&anonymous, &user(&kore, "reader", &["read:table:*"]).await);
    assert_eq!(status(&reader, "/v1/batch/cancel").await, 403);
    assert_eq!(reader.get("/v1/streams/unknown/tail").await.status, 403);
    let half = bearer(&anonymous, &user(&kore, "half", &["write:table:*"]).await);
    assert_eq!(status(&half, "/v1/batch").await, 403);
    let unencrypted = bearer(&Http::new(&kore.nodes.http_address(0).unwrap()), &good);
    assert!(unencrypted.send("POST", "/v1/batch", Some(&payment("tried"))).await.is_err());
    assert_eq!(kore.value(&key("tried")).await, None);
    assert!(kore.values(0).await.is_empty());

    let login = format!("Basic {}", BASE64_STANDARD.encode(format!("anyone:{}", good.expose())));
    for caller in [bearer(&anonymous, &good), anonymous.with("authorization", &login)] {
        for route in &routes {
            assert_eq!(status(&caller, route).await, 200, "{route}");
        }
    }
    let refusals = kore.nodes.data_dir(0).join("audit/refusals.log");
    let is_audited = async || {
        std::fs::read_to_string(&refusals).unwrap_or_default().contains(r#""protocol":"http""#)
    };
    until("the refusals are in the audit log", is_audited).await;
}

#[tokio::test]
async fn a_revoked_token_ends_its_tail_and_its_open_connection() {
    let kore = secured(1, &[]).await;
    let token = user(&kore, "reader", &["read:stream:*"]).await;
    let http = bearer(&kore.http(0), &token);
    let mut tail = http.lines(&format!("/v1/streams/{STREAM}/tail?partitions=0")).await.unwrap();
    assert_eq!(tail.next().await.unwrap()["type"], "start");
    let mut connection = http.connect().await.unwrap();
    let mut list = async |http: &Http| {
        let response = http.request(&mut connection, "GET", "/v1/streams", None).await?;
        Answer::read(response).await.map(|answer| answer.status)
    };
    assert_eq!(list(&http).await.unwrap(), 200);
    // A proxy sends many callers' requests on one connection.
    assert_eq!(list(&kore.http(0)).await.unwrap(), 401);
    assert_eq!(list(&http).await.unwrap(), 200);

    kore.client.alter_user("reader", UserChange::RevokeToken(token.hash().id())).await.unwrap();
    kore.client.append(STREAM, Event::new(kore.key_on(0, "m").bytes, "secret")).await.unwrap();
    assert_ne!(list(&http).await.ok(), Some(200));
    while let Some(line) = tail.next().await {
        assert_eq!(line["reason"], "unauthenticated", "{line}");
    }
}

/// The node has room for 64 connections, and its probes need one of them.
#[tokio::test]
async fn a_connection_keeps_its_place_only_while_it_has_a_valid_token() {
    let kore = secured(1, &["--memory-limit", "256MiB"]).await;
    let good = user(&kore, "good", &[]).await;
    // No one user may have every place.
    let gone = join_all((0..64).map(async |n| user(&kore, &format!("gone-{n}"), &[]).await)).await;
    let list = async |http: &Http, connection: &mut _| {
        let response = http.request(connection, "GET", "/v1/tables", None).await.ok()?;
        Some(Answer::read(response).await.ok()?.status)
    };
    // The second request shows that the connection was kept.
    let hold = async |http: &Http| {
        let mut connection = http.connect().await.unwrap();
        list(http, &mut connection).await;
        (list(http, &mut connection).await == Some(200)).then_some(connection)
    };
    let (anonymous, good) = (kore.http(0), bearer(&kore.http(0), &good));

    // Without a token it no longer counts against its user's quota either.
    for is_revoked in [false, true] {
        let mut held = Vec::new();
        for (n, token) in gone.iter().enumerate() {
            let holder = bearer(&anonymous, token);
            until("the user has a place", async || {
                held.extend(hold(&holder).await.map(|it| (holder.clone(), it)));
                held.len() > n
            })
            .await;
        }
        assert!(hold(&good).await.is_none());
        if is_revoked {
            join_all(gone.iter().map(|it| kore.revoke(it))).await;
        }
        until("another user finds a place", async || {
            let lists = held
                .iter_mut()
                .map(|(holder, it)| list(if is_revoked { holder } else { &anonymous }, it));
            join_all(lists).await;
            hold(&good).await.is_some()
        })
        .await;
    }
}

#[tokio::test]
async fn an_idempotency_key_is_private_to_its_user_on_every_node() {
    let kore = secured(3, &[]).await;
    let grants = ["write:table:*", "write:stream:*"];
    let (alice, bob) = (user(&kore, "alice", &grants).await, user(&kore, "bob", &grants).await);
    let pay = async |node, token, order| {
        let http = bearer(&kore.http(node), token)
            .with("idempotency-key", "pay-1")
            .with("idempotency-keep", "1h");
        http.batch(&payment(order)).await.json(200)
    };
    let first = pay(0, &alice, "alice's").await;
    assert_eq!(first["request_id"], "pay-1");
    pay(1, &bob, "bob's").await;
    for node in 0..3 {
        assert_eq!(pay(node, &alice, "alice's").await, super::api::replay_of(&first));
    }
    assert_eq!(kore.values(0).await, ["alice's", "bob's"]);
}

#[tokio::test]
async fn the_console_shows_only_the_keys_and_groups_that_its_user_may_read() {
    let kore = secured(3, &[]).await;
    kore.client.reset_group("ledger", STREAM, Start::OLDEST).await.unwrap();
    let watcher = bearer(&kore.http(0), &user(&kore, "watcher", &["read:cluster"]).await);
    let grants = ["read:cluster", "read:table:orders", "read:group:ledger"];
    let owner = bearer(&kore.http(0), &user(&kore, "owner", &grants).await);
    until("the owner sees both", async || {
        kore.value(&key("secret")).await;
        let hidden = watcher.get("/console/overview").await.text;
        assert!(!hidden.contains("secret") && !hidden.contains("ledger"), "{hidden}");
        let shown = owner.get("/console/overview").await.text;
        shown.contains("secret") && shown.contains("ledger")
    })
    .await;
    let hidden = watcher.get("/console/overview").await.json(200);
    assert_eq!((&hidden["hot_keys"], &hidden["groups"]), (&json!([]), &json!([])));
    assert!(!watcher.get("/metrics").await.text.contains("secret"));
}

#[tokio::test]
async fn open_probes_open_nothing_else() {
    let kore = secured(1, &["--open-probes"]).await;
    for route in [&CLUSTER_ROUTES[..], &DATA_ROUTES, &LISTS, &["/livez/../metrics"]].concat() {
        let expected =
            if ["/livez", "/readyz", "/readyz/strict"].contains(&route) { 200 } else { 401 };
        assert_eq!(status(&kore.http(0), route).await, expected, "{route}");
    }
}
