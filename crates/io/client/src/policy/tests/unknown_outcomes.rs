//! A call is reported as not attempted exactly when none of its copies can have been run.

use kore_model::{AbortReason, Invalid, limits};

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

fn payment(id: RequestId) -> Batch {
    Batch { home: Some(P0), ..Batch::new().put(Key::new("orders", "7"), "paid").with_id(id) }
}

#[test]
fn a_short_lived_id_is_sent_again_until_its_partition_calls_it_too_old() {
    let mut story = Story::new();
    let id = RequestId::chosen("pay/7".into(), Timestamp(7), Duration::from_secs(2));
    let call = story.commit(payment(id));
    story.answer(unknown(UnknownOutcome::Interrupted));
    story.answer(unknown(UnknownOutcome::TooOld));
    assert_eq!(story.sent_to(), [A, A]);
    assert_eq!(story.response(call), Some(unknown(UnknownOutcome::TooOld)));
}

#[test]
fn a_call_under_an_undated_id_ends_long_before_the_id_could_be_forgotten() {
    let (keep, now) = (limits::UNDATED_KEEP_MIN, kore_model::Instant(0));
    let request = kore_model::Request::Batch(payment(RequestId::undated("pay/7".into(), keep)));
    let task = crate::policy::ClientTask::Request(request.into());
    let call = crate::policy::pending_call::PendingCall::new(now, task, 2 * keep);
    assert!(call.timeout() + limits::TIMEOUT + limits::COPY_DELAY < keep);
}
