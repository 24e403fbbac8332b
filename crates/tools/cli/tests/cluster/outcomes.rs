//! A caller that has lost its batch can still learn the outcome, and can make "no" final.

use std::time::{Duration, SystemTime};

use kore_client::{Error, Inspection};
use kore_local::Options;
use kore_model::{
    AbortReason, Batch, Expect, Outcome, Request, RequestId, Response, UnknownOutcome,
};
use kore_wire::status::from_result;
use kore_wire::{Call, CallOptions, CallResponse, pb};
use tonic::Code;

use crate::support::{Kore, STREAM, TEST_TIMEOUT, committed, key, until};

fn chosen(name: &str) -> RequestId {
    RequestId::chosen(name.to_owned().into(), 60 * TEST_TIMEOUT)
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
    let keepless = RequestId::chosen("pay-1".into(), Duration::ZERO);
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
            kore.client.cancel_since(id.clone(), SystemTime::now()).await.unwrap()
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
    let cancelled = bob.cancel_since(chosen("pay-1"), SystemTime::now()).await;
    assert_eq!(cancelled, Ok(Err(AbortReason::Cancelled)));
    let receipt =
        committed(ann.commit_outcome(pay(&kore, "order/1").with_id(chosen("pay-1"))).await);
    assert_eq!(ann.inspect(chosen("pay-1")).await, Ok(Inspection::Committed(receipt)));
    assert_eq!(bob.inspect(chosen("pay-1")).await, Ok(Inspection::Forgotten));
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
    kore.run("batch inspect pay-1").failed(5, &["not final", "kore batch cancel"]);
    let first = kore.run(&format!("{put} --json")).json();
    assert!(kore.run(put).text().contains("this is a replay"));
    let found = kore.run("batch inspect pay-1 --json").json();
    assert_eq!(found["outcome"], "committed");
    assert_eq!(found["writes"][0]["version"], first["writes"][0]["version"]);
    assert!(kore.run("batch cancel pay-1 --keep 1h").text().contains("pay-1 committed"));
    kore.run("batch cancel pay-2").failed(2, &["--keep"]);
    kore.run(&format!("batch cancel pay-2 --keep 1h --first-sent {}", now()))
        .failed(3, &["cancelled"]);
    kore.run(&put.replace("pay-1", "pay-2")).failed(3, &["cancelled", "replay"]);

    let keyed = |id| kore.http(1).with("idempotency-key", id);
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
    let keyed = kore.http(2).with("idempotency-key", "pay-1");
    let answer = keyed.get("/v1/batch/outcome?timeout=2s").await;
    assert_eq!(answer.json(504)["outcome"], "unknown");
    let answer = keyed.send("POST", "/v1/batch/cancel?timeout=2s", None).await.unwrap();
    assert_eq!(answer.json(504)["outcome"], "unknown");
    assert_eq!(keyed.get("/v1/batch/outcome?timeout=soon").await.json(400)["outcome"], "unknown");

    kore.nodes.kill(2);
    for command in ["batch inspect pay-1", "batch cancel pay-1 --keep 1h"] {
        kore.run(command).failed(5, &["says nothing about the batch"]);
    }
}

#[tokio::test]
async fn a_cancel_never_denies_a_batch_that_committed_and_was_forgotten() {
    let kore = Kore::start_with_http(1).await;
    let first_sent = now();
    kore.run("table put orders order/1 paid --request-id pay-1 --keep 2s").text();
    until("it is forgotten", async || {
        kore.client.inspect(chosen("pay-1")).await == Ok(Inspection::NoOutcome)
    })
    .await;
    let cancel = |id, keep, sent| format!("batch cancel {id} --keep {keep} --first-sent {sent}");
    let over_http = async |id, keep, sent| {
        let http = kore.http(0).with("idempotency-key", id).with("idempotency-keep", keep);
        http.with("idempotency-first-sent", sent)
            .send("POST", "/v1/batch/cancel", None)
            .await
            .unwrap()
    };

    for command in ["batch cancel pay-1 --keep 1h", "batch inspect pay-1"] {
        kore.run(command).failed(5, &["may have committed", "--first-sent"]);
    }
    assert_eq!(kore.client.cancel(chosen("pay-1")).await, Err(UnknownOutcome::TooOld.into()));
    assert_eq!(kore.client.inspect(chosen("pay-1")).await, Ok(Inspection::Forgotten));
    for (method, route) in [("POST", "/v1/batch/cancel"), ("GET", "/v1/batch/outcome")] {
        let answer = kore.http(0).with("idempotency-key", "pay-1").send(method, route, None).await;
        assert_eq!(answer.unwrap().json(504)["reason"], "too_old");
    }
    kore.run(&cancel("pay-1", "2s", &first_sent)).failed(5, &["may have committed"]);
    assert_eq!(over_http("pay-1", "2s", &first_sent).await.json(504)["reason"], "too_old");

    let just_now = now();
    kore.run(&cancel("pay-2", "1h", &just_now)).failed(3, &["Nothing was written"]);
    assert_eq!(over_http("pay-3", "1h", &just_now).await.json(409)["reason"], "cancelled");
    assert_eq!(over_http("pay-4", "1h", "noon").await.json(400)["outcome"], "unknown");
}

#[tokio::test]
#[should_panic(expected = "known issue 2651")]
async fn a_retry_of_a_committed_batch_is_not_aborted_after_a_late_cancel() {
    let kore = Kore::start(1).await;
    let put = "table put orders order/1 paid --request-id pay-1 --keep 2s";
    kore.run(put).text();
    let cancel = "batch cancel pay-1 --keep 1h";
    until("it is too old", async || kore.run(cancel).stderr.contains("It is cancelled")).await;
    assert_ne!(kore.run(put).code, 3, "known issue 2651");
}

/// Earlier libraries send the same direct calls, and report an abort as it is.
#[tokio::test]
async fn a_node_reports_a_chosen_id_as_aborted_only_to_a_caller_that_checks_its_age() {
    let kore = Kore::start(1).await;
    kore.run("table put orders order/1 paid --request-id pay-1 --keep 2s").text();
    until("it is forgotten", async || {
        kore.client.inspect(chosen("pay-1")).await == Ok(Inspection::NoOutcome)
    })
    .await;
    let too_old = Response::Unknown(UnknownOutcome::TooOld);
    let aborted = Response::Final(Err(AbortReason::Cancelled));
    let of = |it: pb::CallResponse| CallResponse::try_from(it).unwrap().response.ignoring_replay();
    let mut node = kore.plain(0).await;
    for (checks_id_age, expected) in [(false, too_old), (true, aborted)] {
        let options = CallOptions { timeout: TEST_TIMEOUT, checks_id_age, ..None.into() };
        let id = || Some(chosen("pay-1").into());
        let cancel = pb::CancelRequest { id: id(), options: Some(options.into()) };
        assert_eq!(of(from_result(node.cancel(cancel).await).unwrap()), expected);
        let inspect = pb::InspectRequest { id: id(), options: Some(options.into()) };
        assert_eq!(of(from_result(node.inspect(inspect).await).unwrap()), expected);

        let options = CallOptions { direct: true, ..options };
        for request in [Request::Cancel, Request::Inspect].map(|ask| ask(chosen("pay-1"))) {
            let call = pb::Call::from(Call { correlation_id: 1, options, request });
            let mut answers = node.pipeline(futures::stream::iter([call])).await.unwrap();
            assert_eq!(of(answers.get_mut().message().await.unwrap().unwrap()), expected);
        }
    }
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
