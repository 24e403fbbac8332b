//! Root can free the memory that a user's chosen IDs hold, and nobody else can.

use std::time::Duration;

use kore_client::CommitFailure;
use kore_local::Options;
use kore_model::forgetting::{Forget, ForgetOrder};
use kore_model::{Add, Batch, NotAttempted, RequestId, limits};

use super::denied;
use crate::support::{Kore, key, until};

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
