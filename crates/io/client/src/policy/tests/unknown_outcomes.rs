//! A call is reported as not attempted exactly when none of its copies can have been run.

use kore_model::{AbortReason, CopyDate, Invalid, limits};

use super::*;

#[test]
fn not_attempted_after_a_lost_response_is_still_unknown() {
    for reason in [not_attempted(Invalid::IdFromFuture), busy(60_000)] {
        let mut story = Story::new();
        let call = story.put();
        story.step(Input::Broken(A));
        story.wait_ms(100);
        story.answer(reason);
        assert_eq!(story.sent_to(), [A, A]);
        assert_eq!(story.response(call), Some(unknown(UnknownOutcome::Interrupted)));
    }
}

#[test]
fn a_final_outcome_replaces_an_unknown_one() {
    let mut story = Story::new();
    let call = story.put();
    story.answer(unknown(UnknownOutcome::Interrupted));
    let aborted = Response::Final(Err(AbortReason::Dropped));
    story.answer(aborted.clone());
    assert_eq!(story.response(call), Some(aborted));
}

#[test]
fn a_copy_that_was_never_sent_does_not_make_the_outcome_unknown() {
    let mut story = Story::new();
    story.freeze(A);
    let call = story.put();
    story.step(Input::Unreachable(A));
    story.wait_ms(5000);
    assert_eq!(
        story.response(call),
        Some(not_attempted(NotAttempted::Unavailable { partition: Some(P0) }))
    );
}

#[test]
fn a_copy_left_on_a_frozen_node_makes_the_outcome_unknown() {
    let mut story = Story::new();
    let call = story.put();
    story.freeze(A);
    story.elect(B, Term(2));
    story.wait_ms(500);
    story.answer(busy(60_000));
    assert_eq!(story.response(call), Some(unknown(UnknownOutcome::Interrupted)));
}

#[test]
fn a_refusal_at_the_nodes_deadline_is_not_spoiled_by_a_last_retry() {
    let mut story = Story::new();
    let call = story.put();
    story.wait_ms(story.sent[0].1.options.timeout.as_millis() as u64);
    story.answer(not_attempted(NotAttempted::Contended));
    assert_eq!(story.response(call), Some(not_attempted(NotAttempted::Contended)));
}

#[test]
fn an_id_that_is_too_old_is_not_sent_again() {
    let mut story = Story::new();
    let call = story.put();
    story.answer(unknown(UnknownOutcome::TooOld));
    assert_eq!(story.response(call), Some(unknown(UnknownOutcome::TooOld)));
}

#[test]
fn an_oversized_batch_is_refused_without_being_sent() {
    let mut story = Story::new();
    let value = vec![0; limits::VALUE_BYTES + 1];
    let call = story.commit(Batch::new().put(Key::new("orders", "7"), value));
    let response = story.response(call);
    assert!(
        matches!(response, Some(Response::NotAttempted(NotAttempted::Invalid(_)))),
        "{response:?}"
    );
    assert_eq!(story.sent_to(), []);
}

#[test]
fn only_a_batch_that_writes_is_given_an_id_and_that_on_its_home() {
    let mut story = Story::new();
    let key = Key::new("orders", "7");
    story.commit(Batch::new().read(key.clone()));
    story.commit(Batch { home: Some(PartitionId(4)), ..Batch::new().delete(key) });
    assert_eq!(story.id(0), None);
    assert_eq!(story.map.catalog.partition_of_id(&story.id(1).unwrap()), Ok(PartitionId(4)));
}

fn pay_with_chosen_id(story: &mut Story, keep: Duration) -> u32 {
    let batch = Batch { home: Some(P0), ..Batch::new().put(Key::new("orders", "7"), "paid") };
    story.commit(batch.with_id(RequestId::chosen("pay/7".into(), keep)))
}

#[test]
fn a_short_lived_id_is_sent_again_only_if_no_copy_can_have_run() {
    let mut story = Story::new();
    let call = pay_with_chosen_id(&mut story, Duration::from_secs(2));
    story.answer(not_leader(Some(B)));
    story.answer(unknown(UnknownOutcome::Interrupted));
    assert_eq!(story.sent_to(), [A, B]);
    assert_eq!(story.response(call), Some(unknown(UnknownOutcome::Interrupted)));
}

#[test]
fn a_call_in_doubt_ends_before_its_chosen_id_could_be_forgotten() {
    let (mut story, spare) = (Story::new(), Duration::from_secs(1));
    let call = pay_with_chosen_id(&mut story, limits::COPY_DELAY + spare);
    story.answer(unknown(UnknownOutcome::Interrupted));
    assert!(story.sent[1].1.options.timeout <= spare);
    story.kill(A);
    story.wait_ms(1000);
    story.elect(B, Term(2));
    story.wait_ms(1000);
    assert_eq!(story.sent_to(), [A, A]);
    assert_eq!(story.response(call), Some(unknown(UnknownOutcome::Interrupted)));
}

#[test]
fn a_relayed_copy_keeps_its_date_and_is_sent_again_only_after_a_redirect() {
    let endings = [unknown(UnknownOutcome::Interrupted), unknown(UnknownOutcome::TooOld), busy(1)];
    for (ending, date) in endings.into_iter().zip([Some(CopyDate(7)), Some(CopyDate(8)), None]) {
        let mut story = Story::new();
        story.time = Some(Timestamp(70_000));
        let id = RequestId::chosen("invoice".into(), Duration::from_secs(3600));
        let batch = Batch::new().put(Key::new("orders", "order"), "paid").with_id(id);
        let call = story.submit(ClientTask::Relay(Request::Batch(batch).into(), date));
        story.answer(not_leader(Some(B)));
        story.wait_ms(100);
        story.answer(ending.clone());
        let dates = Vec::from_iter(story.sent.iter().map(|(_, call)| call.options.date));
        assert_eq!((dates, story.response(call)), (vec![date; 2], Some(ending)));
    }
}

#[test]
fn a_copy_gets_a_new_date_only_until_one_may_have_run() {
    let mut story = Story::new();
    let call = pay_with_chosen_id(&mut story, Duration::from_secs(3600));
    story.time = Some(Timestamp(70_000));
    story.answer(unknown(UnknownOutcome::TooOld));
    story.wait_ms(100);
    story.answer(unknown(UnknownOutcome::Interrupted));
    story.time = Some(Timestamp(90_000));
    story.answer(unknown(UnknownOutcome::TooOld));
    story.wait_ms(100);
    story.answer(not_attempted(Invalid::IdReused));
    let dates = Vec::from_iter(story.sent.iter().map(|(_, call)| call.options.date.unwrap().0));
    assert!(dates[0] == 0 && (70_000..70_100).contains(&dates[1]), "{dates:?}");
    assert_eq!(dates[2..], [dates[1]; 2]);
    assert_eq!(story.response(call), Some(unknown(UnknownOutcome::Interrupted)));
}

#[test]
fn calls_that_wait_for_a_date_do_not_use_the_retry_budget() {
    let mut story = Story::new();
    let keep = Duration::from_secs(3600);
    let calls = Vec::from_iter((0..200).map(|_| pay_with_chosen_id(&mut story, keep)));
    // The node does not know the date either, until the second round.
    for (round, time) in [None, Some(Timestamp(70_000))].into_iter().enumerate() {
        story.time = time;
        for copy in 200 * round..200 * (round + 1) {
            story.answer_copy(copy, unknown(UnknownOutcome::TooOld));
        }
        assert_eq!(story.sent.len(), 200 * (round + 1), "each retry has a backoff");
        story.wait_ms(100);
        assert!(story.finished.is_empty(), "{} calls have failed", story.finished.len());
    }
    (400..599).for_each(|copy| story.answer_copy(copy, committed()));
    story.answer(busy(0));
    story.wait_ms(100);
    story.answer(committed());
    assert!(calls.into_iter().all(|call| story.response(call) == Some(committed())));
}
