//! "Refused" is said exactly when no copy can have been run.

use kore_model::{Invalid, Rejection, limits};

use super::*;

#[test]
fn a_refusal_after_a_lost_answer_is_still_unknown() {
    for refusal in [refused(Invalid::IdFromFuture), busy(60_000)] {
        let mut story = Story::new();
        let call = story.put();
        story.step(Input::Broken(A));
        story.wait_ms(100);
        story.answer(refusal);
        assert_eq!(story.sent_to(), [A, A]);
        assert_eq!(story.response(call), Some(unknown(Doubt::Interrupted)));
    }
}

#[test]
fn a_verdict_settles_a_doubt() {
    let mut story = Story::new();
    let call = story.put();
    story.answer(unknown(Doubt::Interrupted));
    let rejected = Response::Verdict(Err(Rejection::Dropped));
    story.answer(rejected.clone());
    assert_eq!(story.response(call), Some(rejected));
}

#[test]
fn a_copy_that_never_left_casts_no_doubt() {
    let mut story = Story::new();
    story.freeze(A);
    let call = story.put();
    story.step(Input::Unreachable(A));
    story.wait_ms(5000);
    assert_eq!(story.response(call), Some(refused(Refusal::Unavailable { partition: Some(P0) })));
}

#[test]
fn a_copy_left_behind_on_a_frozen_node_does() {
    let mut story = Story::new();
    let call = story.put();
    story.freeze(A);
    story.elect(B, 2);
    story.wait_ms(500);
    story.answer(busy(60_000));
    assert_eq!(story.response(call), Some(unknown(Doubt::Interrupted)));
}

#[test]
fn a_refusal_at_the_nodes_deadline_is_not_spoiled_by_a_last_retry() {
    let mut story = Story::new();
    let call = story.put();
    story.wait_ms(story.sent[0].1.options.timeout.as_millis() as u64);
    story.answer(refused(Refusal::Contended));
    assert_eq!(story.response(call), Some(refused(Refusal::Contended)));
}

#[test]
fn an_id_that_is_too_old_is_not_sent_again() {
    let mut story = Story::new();
    let call = story.put();
    story.answer(unknown(Doubt::TooOld));
    assert_eq!(story.response(call), Some(unknown(Doubt::TooOld)));
}

#[test]
fn an_oversized_batch_is_refused_without_being_sent() {
    let mut story = Story::new();
    let value = vec![0; limits::VALUE_BYTES + 1];
    let call = story.commit(Batch::new().put(Key::new("orders", "7"), value));
    let response = story.response(call);
    assert!(matches!(response, Some(Response::Refused(Refusal::Invalid(_)))), "{response:?}");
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
