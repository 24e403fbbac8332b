//! Gets that the client confirms with a follower.

use kore_local::Options;

use crate::support::{Kore, until};

async fn start(fast_gets: &str) -> Kore {
    let flags = vec![format!("--fast-gets={fast_gets}")];
    let mut kore =
        Kore::start_with(Options { flags, reserves_http: true, ..Kore::options(3) }).await;
    kore.settle().await;
    kore
}

async fn terms_reported(kore: &Kore) -> f64 {
    let mut total = 0.0;
    for node in 0..3 {
        total += kore.http(node).metric(r#"kore_requests_total{kind="term",outcome="ok"}"#).await;
    }
    total
}

/// Writes a new value, and returns how many copies of a get it took to read that back.
async fn write_and_read(kore: &Kore) -> u64 {
    let (key, value) = (kore.key_on(0, "order"), rand::random::<u64>().to_string());
    kore.client.put(key.clone(), value.clone()).await.unwrap();
    let before = kore.client.stats().other_attempts;
    assert_eq!(kore.value(&key).await.unwrap(), value);
    kore.client.stats().other_attempts - before
}

#[tokio::test]
async fn a_follower_confirms_a_get_and_a_frozen_one_is_done_without() {
    let mut kore = start("on").await;
    until("one copy and a term are enough", async || {
        let before = terms_reported(&kore).await;
        write_and_read(&kore).await == 1 && terms_reported(&kore).await > before
    })
    .await;

    kore.nodes.freeze(1);
    until("a get falls back to its leader", async || write_and_read(&kore).await > 1).await;
    until("one copy is enough again", async || write_and_read(&kore).await == 1).await;
}

#[tokio::test]
async fn no_term_is_asked_for_unless_the_nodes_invite_it() {
    let kore = start("off").await;
    for _ in 0..10 {
        write_and_read(&kore).await;
    }
    assert_eq!(terms_reported(&kore).await, 0.0);
}
