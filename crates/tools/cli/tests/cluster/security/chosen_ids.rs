//! Root can free the memory that a user's chosen IDs hold, and nobody else can.

use std::time::{Duration, SystemTime};

use kore_client::{Client, CommitFailure, Inspection};
use kore_local::Options;
use kore_model::forgetting::{Forget, ForgetOrder};
use kore_model::{Add, Batch, NotAttempted, RequestId, limits};

use super::{denied, refusal};
use crate::support::{Kore, TABLE, key, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn root_frees_a_node_that_outcomes_have_filled() {
    let flags = vec!["--memory-limit=256MiB".into()];
    let mut kore = Kore::start_with(Options { flags, secure: true, ..Kore::options(1) }).await;
    let user = kore.log_in(&kore.create_user("app", "admin:table:*").await).await;
    user.put(key("large"), vec![7; 60_000]).await.unwrap();
    let batch = |number: usize| {
        let id = RequestId::undated(number.to_string().into(), limits::LIFETIME);
        Batch::new().read(key("large")).add(key("count"), Add::unbounded(1)).with_id(id)
    };
    let impatient = user.with_timeout(Duration::from_secs(2));
    let mut numbers = 1..;
    user.commit(batch(0)).await.unwrap();
    while !matches!(
        impatient.commit(batch(numbers.next().unwrap())).await.map_err(|it| it.failure),
        Err(CommitFailure::NotAttempted(NotAttempted::NearLimit { .. }))
    ) {}

    let order = ForgetOrder { what: Forget::Ids, kept_longer_than: Duration::ZERO };
    let refused = user.commit(order.batches(&user.map().catalog).remove(0)).await.unwrap_err();
    assert_eq!(refused.failure, CommitFailure::NotAttempted(denied("app", "admin:cluster")));
    kore.run("cluster forget ids --kept-longer-than 0s").failed(2, &["--yes", "SECOND TIME"]);
    kore.run("cluster forget values --kept-longer-than 30d --yes").text();
    until("writes are taken", async || impatient.put(key("other"), "1").await.is_ok()).await;
    let entries = kore.audit("admin.log").into_iter().filter(|it| it["outcome"] == "done");
    let is_order = |action: &str| action.starts_with("forget the values");
    let orders = entries.filter(|it| it["action"].as_str().is_some_and(is_order));
    assert!(orders.count() >= Kore::PARTITIONS as usize);

    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    let retry = user.commit(batch(0)).await.unwrap();
    assert!(retry.is_replay && retry.reads.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_user_that_is_created_again_pays_once_and_sees_no_values_that_it_may_not_read() {
    let kore = Kore::start_with(Options { secure: true, ..Kore::options(3) }).await;
    let id = |name: &'static str| RequestId::chosen(name.into(), SystemTime::now(), limits::TTL);
    let (reading, blind, own) = (id("reading"), id("blind"), format!("read,write:table:{TABLE}"));
    let payment = Batch::new().add(key("paid"), Add::unbounded(1));
    let read = payment.clone().read(key("secret")).with_id(reading.clone());
    kore.client.put(key("secret"), "1").await.unwrap();
    let first = kore.log_in(&kore.create_user("app", &own).await).await;
    first.commit(read.clone()).await.unwrap();
    first.commit(payment.with_id(blind.clone())).await.unwrap();
    assert!(is_committed(&first, &reading).await);
    let again = async |grants: &str| {
        kore.run("user drop app").text();
        assert!(kore.client.users().await.unwrap().is_empty());
        kore.log_in(&kore.create_user("app", grants).await).await
    };

    let stranger = again("write:table:other").await;
    let refused = denied("app", "read:table:*");
    assert_eq!(refusal(stranger.inspect(reading.clone()).await), refused);
    assert_eq!(refusal(stranger.cancel(reading.clone()).await), refused);
    assert!(is_committed(&stranger, &blind).await);
    assert!(again(&own).await.commit(read).await.unwrap().is_replay);
    assert!(is_committed(&again("read:table:*").await, &reading).await);
    assert_eq!(kore.value(&key("paid")).await.unwrap(), "2");
}

async fn is_committed(client: &Client, id: &RequestId) -> bool {
    matches!(client.inspect(id.clone()).await, Ok(Inspection::Committed(_)))
}
