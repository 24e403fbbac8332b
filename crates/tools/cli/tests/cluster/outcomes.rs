//! A caller that has lost its batch can still learn the outcome, and can make "no" final.

use std::time::{Duration, SystemTime};

use kore_client::{Error, Inspection};
use kore_local::Options;
use kore_model::{AbortReason, Batch, Expect, Outcome, RequestId, UnknownOutcome};
use kore_wire::pb;
use tonic::Code;

use crate::support::{Kore, STREAM, TEST_TIMEOUT, committed, key, until};

fn chosen(name: &str) -> RequestId {
    RequestId::chosen(name.to_owned().into(), SystemTime::now(), 60 * TEST_TIMEOUT)
}

fn now() -> String {
    humantime::format_rfc3339_millis(SystemTime::now()).to_string()
}

fn pay(kore: &Kore, order: &str) -> Batch {
    let batch = Batch::new().expect(key(order), Expect::Absent).put(key(order), "paid");
    batch.append(STREAM, kore.event_on(0, order))
}

#[tokio::test]
async fn an_outcome_is_found_by_its_id_after_a_failover_and_a_replay_says_so() {
    let mut kore = Kore::start(3).await;
    let batch = pay(&kore, "order/1").with_id(chosen("pay-1"));
    assert_eq!(kore.client.inspect(chosen("pay-1")).await, Ok(Inspection::NoOutcome));
    let receipt = committed(kore.client.commit_outcome(batch.clone()).await);
    let lost = kore.client.commit_with_report(pay(&kore, "order/1")).await;
    let Outcome::Aborted(why) = lost.outcome else { panic!("{lost:?}") };

    kore.nodes.kill(0);
    let client = kore.stranger().await;
    let keepless = RequestId::undated("pay-1".into(), Duration::ZERO);
    assert_eq!(client.inspect(keepless).await, Ok(Inspection::Committed(receipt.clone())));
    assert_eq!(client.cancel(chosen("pay-1")).await, Ok(Ok(receipt.clone())));
    let again = client.commit_with_report(batch).await;
    assert_eq!((again.outcome, again.is_replay), (Outcome::Committed(receipt), true));
    match client.inspect(lost.id.unwrap()).await.unwrap() {
        // A very slow machine may have taken longer than the ID window.
        Inspection::Forgotten => {}
        found => assert_eq!(found, Inspection::Aborted(why)),
    }
}

#[tokio::test]
async fn a_batch_and_its_cancellation_agree_on_one_outcome() {
    let kore = Kore::start(3).await;
    let races = (0..200).map(async |n| {
        let (order, id) = (format!("order/{n}"), chosen(&format!("pay-{n}")));
        let cancel = async {
            tokio::time::sleep(Duration::from_micros(200 * n)).await;
            kore.client.cancel(id.clone()).await.unwrap()
        };
        let commit = kore.client.commit_outcome(pay(&kore, &order).with_id(id.clone()));
        let (cancelled, outcome) = tokio::join!(cancel, commit);
        assert_eq!(outcome, cancelled.clone().into());
        assert_eq!(kore.value(&key(&order)).await.is_some(), cancelled.is_ok());
        cancelled.is_ok()
    });
    let commits = futures::future::join_all(races).await.into_iter().filter(|it| *it).count();
    assert_eq!(kore.values(0).await.len(), commits);

    let late = pay(&kore, "late");
    let id = kore.client.generate_id(&late);
    assert_eq!(kore.client.cancel(id.clone()).await, Ok(Err(AbortReason::Cancelled)));
    let outcome = kore.client.commit_outcome(late.with_id(id.clone())).await;
    assert_eq!(outcome, Outcome::Aborted(AbortReason::Cancelled));

    // Over unary gRPC, only a batch that committed is not an error.
    for (id, code) in [(id, Code::Aborted), (chosen("never"), Code::NotFound)] {
        let request = pb::InspectRequest { id: Some(id.into()), options: None };
        assert_eq!(kore.plain(1).await.inspect(request).await.unwrap_err().code(), code);
    }
}

#[tokio::test]
async fn a_generated_id_is_forgotten_and_never_reported_as_having_no_outcome() {
    let id_window = Some(Duration::from_secs(3));
    let kore = Kore::start_with(Options { id_window, ..Kore::options(1) }).await;
    let report = kore.client.commit_with_report(pay(&kore, "order/1")).await;
    let (id, receipt) = (report.id.unwrap(), committed(report.outcome));
    until("it is forgotten", async || match kore.client.inspect(id.clone()).await.unwrap() {
        Inspection::Forgotten => true,
        found => {
            assert_eq!(found, Inspection::Committed(receipt.clone()));
            false
        }
    })
    .await;
    assert_eq!(kore.client.cancel(id.clone()).await, Err(Error::Unknown(UnknownOutcome::TooOld)));
    kore.run(&format!("batch inspect {id}")).failed(5, &["remembered for 3s"]);
    // The command's own first copy may be the one that committed, so it must not say that it wrote nothing.
    kore.run(&format!("table put orders order/1 paid --request-id {id}"))
        .failed(5, &["may have committed, and will not now"]);
}

#[tokio::test]
async fn an_id_is_inspected_and_cancelled_only_for_its_own_user() {
    let kore = Kore::secured(3).await;
    let rights = "read,write:table:* write:stream:*";
    let ann = kore.log_in(&kore.create_user("ann", rights).await).await;
    let bob = kore.log_in(&kore.create_user("bob", rights).await).await;
    let cancelled = bob.cancel(chosen("pay-1")).await;
    assert_eq!(cancelled, Ok(Err(AbortReason::Cancelled)));
    let receipt =
        committed(ann.commit_outcome(pay(&kore, "order/1").with_id(chosen("pay-1"))).await);
    assert_eq!(ann.inspect(chosen("pay-1")).await, Ok(Inspection::Committed(receipt)));
    assert_eq!(bob.inspect(chosen("pay-1")).await, Ok(Inspection::Aborted(AbortReason::Cancelled)));
    assert_eq!(kore.client.inspect(chosen("pay-1")).await, Ok(Inspection::NoOutcome));
}

/// Making such an ID private to its user moves it to another partition.
#[tokio::test]
async fn a_users_longest_ids_are_inspected_and_cancelled() {
    let kore = Kore::secured(3).await;
    kore.settle_leaders().await;
    let ann =
        kore.log_in(&kore.create_user("ann", "read,write:table:* write:stream:*").await).await;
    for n in 0..16 {
        let id = chosen(&format!("{n:x<256}"));
        let batch = pay(&kore, &format!("order/{n}")).with_id(id.clone());
        let receipt = committed(ann.commit_outcome(batch).await);
        assert_eq!(ann.inspect(id.clone()).await, Ok(Inspection::Committed(receipt.clone())));
        assert_eq!(ann.cancel(id).await, Ok(Ok(receipt)));
    }
}

#[tokio::test]
async fn the_command_and_http_report_the_batch_and_not_the_question() {
    let kore = Kore::start_with_http(3).await;
    let put = "table put orders order/1 paid --request-id pay-1 --keep 1h";
    kore.run("batch inspect pay-1 --keep 1h").failed(5, &["not final", "kore batch cancel"]);
    let first = kore.run(&format!("{put} --json")).json();
    assert!(kore.run(put).text().contains("this is a replay"));
    let found = kore.run("batch inspect pay-1 --keep 1h --json").json();
    assert_eq!(found["outcome"], "committed");
    assert_eq!(found["writes"][0]["version"], first["writes"][0]["version"]);
    assert!(
        kore.run(&format!("batch cancel pay-1 --keep 1h --first-sent {}", now()))
            .text()
            .contains("pay-1 committed")
    );
    kore.run("batch cancel pay-2").failed(2, &["--keep"]);
    kore.run(&format!("batch cancel pay-2 --keep 1h --first-sent {}", now()))
        .failed(3, &["cancelled"]);
    kore.run(&put.replace("pay-1", "pay-2")).failed(3, &["cancelled", "replay"]);

    let keyed = |id| kore.http(1).with("idempotency-key", id).with("idempotency-keep", "1h");
    assert_eq!(keyed("pay-1").get("/v1/batch/outcome").await.json(200)["replayed"], true);
    assert_eq!(keyed("pay-3").get("/v1/batch/outcome").await.json(404)["reason"], "no_outcome");
    let dated = keyed("pay-3").with("idempotency-first-sent", &now());
    let cancelled = dated.send("POST", "/v1/batch/cancel", None).await.unwrap();
    assert_eq!(cancelled.json(409)["reason"], "cancelled");
    assert_eq!(dated.get("/v1/batch/outcome").await.json(409)["reason"], "cancelled");
    assert_eq!(kore.http(1).get("/v1/batch/outcome").await.status, 400);
}

/// The batch has committed, so "not attempted" would have its caller send it again under a new ID.
#[tokio::test]
async fn a_question_that_fails_never_says_that_the_batch_was_not_attempted() {
    let mut kore = Kore::start_with_http(3).await;
    kore.client.commit(Batch { id: Some(chosen("pay-1")), ..pay(&kore, "order/1") }).await.unwrap();
    [0, 1].into_iter().for_each(|node| kore.nodes.kill(node));
    let keyed =
        kore.http(2).with("idempotency-key", "pay-1").with("idempotency-first-sent", &now());
    let keyed = keyed.with("idempotency-keep", "24h");
    let answer = keyed.get("/v1/batch/outcome?timeout=2s").await;
    assert_eq!(answer.json(504)["outcome"], "unknown");
    let answer = keyed.send("POST", "/v1/batch/cancel?timeout=2s", None).await.unwrap();
    assert_eq!(answer.json(504)["outcome"], "unknown");
    assert_eq!(keyed.get("/v1/batch/outcome?timeout=soon").await.json(400)["outcome"], "unknown");

    kore.nodes.kill(2);
    for verb in ["inspect", "cancel"] {
        kore.run(&format!("batch {verb} pay-1 --keep 24h --first-sent {}", now()))
            .failed(5, &["says nothing about the batch"]);
    }
}

#[tokio::test]
async fn a_late_or_undated_cancel_aborts_no_batch_that_committed_and_was_forgotten() {
    let kore = Kore::start_with_http(1).await;
    let id = format!("pay-1 --keep 10s --first-sent {}", now());
    let put = format!("table put orders order/1 paid --request-id {id}");
    kore.run(&put).text();
    until("it is forgotten", async || {
        kore.client.inspect(chosen("pay-1")).await == Ok(Inspection::NoOutcome)
    })
    .await;
    kore.run(&format!("batch cancel {id}")).failed(5, &["may have committed"]);
    let refused = kore.run("batch cancel pay-1 --keep 1h");
    assert!(refused.code != 3 && refused.stderr.contains("time of its first send"), "{refused:?}");
    let undated = kore.http(0).with("idempotency-key", "pay-1").with("idempotency-keep", "1h");
    for http in [undated.with("idempotency-first-sent", "noon"), undated] {
        let answer = http.send("POST", "/v1/batch/cancel", None).await.unwrap();
        assert_eq!(answer.json(400)["outcome"], "unknown");
    }
    assert_eq!(kore.client.inspect(chosen("pay-1")).await, Ok(Inspection::NoOutcome));
    kore.run(&put).failed(5, &["may have committed"]);
}

#[tokio::test]
async fn a_first_send_in_another_zone_is_not_taken_for_a_later_one() {
    let kore = Kore::start_with_http(1).await;
    let local = std::time::SystemTime::now() + Duration::from_secs(3600);
    let an_hour_ago = humantime::format_rfc3339_millis(local).to_string().replace('Z', "+02:00");
    for (id, keep, code, status) in [("old", "30m", 5, 504), ("young", "2h", 3, 409)] {
        kore.run(&format!("batch cancel {id} --keep {keep} --first-sent {an_hour_ago}"))
            .failed(code, &[]);
        let http = kore.http(0).with("idempotency-key", id).with("idempotency-keep", keep);
        let http = http.with("idempotency-first-sent", &an_hour_ago);
        http.send("POST", "/v1/batch/cancel", None).await.unwrap().json(status);
    }
}
