//! A request ID is applied at most once, and every copy gets the first answer.

use std::time::{Duration, Instant};

use futures::future::join_all;
use kore_local::Options;
use kore_model::{Add, Batch, Expect, Invalid, Offset, Outcome, RequestId, UnknownOutcome};

use crate::support::{Kore, STREAM, committed, key, until};

const HOUR: Duration = Duration::from_secs(3600);

/// Its home is partition 0. Run twice, it would fail its own claim.
fn payment(kore: &Kore, name: &str) -> Batch {
    let claim = kore.key_on(1, name);
    Batch::new()
        .expect(claim.clone(), Expect::Absent)
        .read(key("total"))
        .put(claim, "claimed")
        .add(key("total"), Add::unbounded(1))
        .append(STREAM, kore.event_on(0, name))
        .append(STREAM, kore.event_on(2, name))
}

/// One with a generated ID, and one with a chosen ID that lives away from home.
fn payments(kore: &Kore) -> [Batch; 2] {
    let (generated, chosen) = (payment(kore, "generated"), payment(kore, "chosen"));
    let (id, name) = (kore.client.generate_id(&generated), kore.key_on(3, "id").bytes);
    [generated.with_id(id), chosen.with_id(RequestId::undated(name, HOUR))]
}

async fn assert_paid_twice(kore: &Kore) {
    assert_eq!(kore.value(&key("total")).await.unwrap(), "2");
    assert_eq!([kore.end(0).await, kore.end(2).await], [Offset(2); 2]);
}

#[tokio::test]
async fn copies_sent_at_once_on_other_connections_apply_once_and_agree() {
    let kore = Kore::start(3).await;
    let clients = join_all((0..8).map(|_| kore.stranger())).await;
    for batch in payments(&kore) {
        let answers =
            join_all(clients.iter().map(|client| client.commit_outcome(batch.clone()))).await;
        assert_eq!(answers, vec![Outcome::Committed(committed(answers[0].clone())); 8]);
    }
    assert_paid_twice(&kore).await;
}

#[tokio::test]
async fn a_retry_gets_the_first_answer_after_each_failover_and_a_full_restart() {
    let mut kore = Kore::start(3).await;
    let batches = payments(&kore);
    let send = async |kore: &Kore| {
        let client = kore.stranger().await;
        join_all(batches.clone().map(|batch| client.commit_outcome(batch))).await
    };
    let first = send(&kore).await;
    for node in 0..3 {
        kore.settle().await;
        kore.nodes.kill(node);
        assert_eq!(send(&kore).await, first, "without node {node}");
        kore.nodes.restart(node).unwrap();
    }
    kore.nodes.kill_all();
    (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    kore.settle().await;
    assert_eq!(send(&kore).await, first);
    assert_paid_twice(&kore).await;
}

#[tokio::test]
async fn an_abort_is_final_though_its_condition_comes_true_and_its_leader_dies() {
    let mut kore = Kore::start(3).await;
    let batches = payments(&kore).map(|batch| batch.expect(key("open"), Expect::Present));
    let first = join_all(batches.clone().map(|batch| kore.client.commit_outcome(batch))).await;
    assert!(first.iter().all(|outcome| matches!(outcome, Outcome::Aborted(_))), "{first:?}");

    kore.client.put(key("open"), "yes").await.unwrap();
    kore.settle().await;
    kore.nodes.kill(0);
    assert_eq!(join_all(batches.map(|batch| kore.client.commit_outcome(batch))).await, first);
    assert_eq!(kore.value(&key("total")).await, None);
}

#[tokio::test]
async fn an_id_is_refused_for_another_body_even_one_with_another_home() {
    let kore = Kore::start(3).await;
    for first in payments(&kore) {
        committed(kore.client.commit_outcome(first.clone()).await);
        for partition in 0..Kore::PARTITIONS {
            let other = kore.key_on(partition, "other");
            let second = Batch { id: first.id.clone(), ..Batch::new().put(other.clone(), "v") };
            assert_eq!(
                kore.client.commit_outcome(second).await,
                Outcome::NotAttempted(Invalid::IdReused.into())
            );
            assert_eq!(kore.value(&other).await, None);
        }
    }
}

#[tokio::test]
async fn a_generated_id_past_the_window_is_too_old_and_is_never_run_again() {
    let id_window = Some(Duration::from_secs(5));
    let kore = Kore::start_with(Options { id_window, ..Kore::options(3) }).await;
    let count = Batch::new().add(key("total"), Add::unbounded(1));
    let [sent, unsent] = [(); 2].map(|()| count.clone().with_id(kore.client.generate_id(&count)));
    let first = Outcome::Committed(committed(kore.client.commit_outcome(sent.clone()).await));

    until("it is forgotten", async || kore.client.commit_outcome(sent.clone()).await != first)
        .await;
    assert_eq!(kore.client.commit_outcome(sent).await, Outcome::Unknown(UnknownOutcome::TooOld));
    assert_eq!(kore.client.commit_outcome(unsent).await, Outcome::Unknown(UnknownOutcome::TooOld));
    assert_eq!(kore.value(&key("total")).await.unwrap(), "1");
}

#[tokio::test]
async fn a_name_can_be_used_again_with_a_new_date_only_after_its_time() {
    let kore = Kore::start(3).await;
    let (keep, sent) = (Duration::from_secs(10), Instant::now());
    let report = || {
        let id = RequestId::chosen("daily report".into(), std::time::SystemTime::now(), keep);
        Batch::new().put(key("report"), "sent").with_id(id)
    };
    let batch = report();
    let first = kore.client.commit_outcome(batch.clone()).await;
    until("it is forgotten", async || kore.client.commit_outcome(batch.clone()).await != first)
        .await;
    assert!(sent.elapsed() >= keep);
    assert_ne!(committed(kore.client.commit_outcome(report()).await), committed(first));
}

#[tokio::test]
async fn a_retry_gets_its_outcome_though_its_stream_has_been_dropped() {
    let kore = Kore::start(1).await;
    let batch = Batch::new().put(key("order"), "refunded").append(STREAM, kore.event_on(0, "paid"));
    let batch = batch.with_id(RequestId::undated("refund".into(), HOUR));
    let first = kore.client.commit_outcome(batch.clone()).await;
    committed(first.clone());
    kore.client.drop_stream(STREAM).await.unwrap();
    kore.run("batch inspect refund --keep 1h").text();
    assert_eq!(kore.client.commit_outcome(batch).await, first);
}

/// Each ID is on another partition, so that most are not at their batch's home or at the node asked.
#[tokio::test]
async fn every_node_tells_a_retry_from_another_batch_after_a_table_is_dropped() {
    let kore = Kore::start_with_http(3).await;
    kore.client.create_table("holds").await.unwrap();
    let post = async |node, id: &str, value| {
        let put = serde_json::json!({"put": {"table": "holds", "key": "ann", "value": value}});
        let http = kore.http(node).with("idempotency-key", id).with("idempotency-keep", "1h");
        http.batch(&serde_json::json!({"parts": [put]})).await
    };
    let ids = ["a", "b", "c", "d", "e", "f"];
    let mut versions = Vec::new();
    for id in ids {
        versions.push(post(0, id, "held").await.json(200)["writes"].clone());
    }
    kore.client.drop_table("holds").await.unwrap();
    for node in 0..3 {
        until("the node has the drop", async || post(node, "new", "held").await.status == 404)
            .await;
        for (id, version) in ids.iter().zip(&versions) {
            assert_eq!(&post(node, id, "held").await.json(200)["writes"], version);
            assert_eq!(post(node, id, "freed").await.json(422)["reason"], "id_reused");
        }
    }
}

/// Making such an ID private to its user moves it to another partition than the client sends it to.
#[tokio::test]
async fn a_retry_under_a_users_longest_id_gets_its_outcome_after_a_drop() {
    let kore = Kore::secured(3).await;
    kore.settle_leaders().await;
    let ann = kore.log_in(&kore.create_user("ann", "write:stream:*").await).await;
    let batch = |n: u32| {
        let id = RequestId::undated(format!("{n:x<256}").into(), HOUR);
        Batch::new().append(STREAM, kore.event_on(0, "paid")).with_id(id)
    };
    let commit_all = || futures::future::join_all((0..16).map(|n| ann.commit_outcome(batch(n))));
    let first = commit_all().await;
    first.iter().cloned().for_each(|outcome| drop(committed(outcome)));
    kore.client.drop_stream(STREAM).await.unwrap();
    ann.latest_map().await.unwrap();
    assert_eq!(commit_all().await, first);
}
