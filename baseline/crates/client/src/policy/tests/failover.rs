//! Calls find a new leader, however the old one went.

use super::*;

#[test]
fn the_first_guess_is_the_first_replica() {
    let mut story = Story::new();
    story.dispatcher = Dispatcher::new(Arc::new(story.map.clone()), 0);
    story.commit(Batch { home: Some(PartitionId(2)), ..Batch::new().read(Key::new("t", "k")) });
    assert_eq!(story.sent_to(), [C]);
}

#[test]
fn a_hint_is_followed_at_once_and_remembered() {
    let mut story = Story::new();
    story.put();
    story.elect(C, 2);
    story.answer(not_leader(Some(C)));
    story.put();
    assert_eq!(story.sent_to(), [A, C, C]);
    assert_eq!(story.id(0), story.id(1));
}

#[test]
fn a_backlog_waits_for_the_election_and_is_then_sent_once() {
    let mut story = Story::new();
    story.kill(A);
    for _ in 0..1000 {
        story.put();
        story.wait_ms(1);
    }
    assert_eq!(story.sent_to(), [], "the survivors still name the dead leader");
    assert!(story.dispatcher.counts().surveys < 15);

    story.elect(B, 2);
    story.wait_ms(200);
    assert_eq!(story.sent_to(), [B; 1000]);
}

#[test]
fn a_frozen_leader_is_left_soon_after_it_is_replaced() {
    let mut story = Story::new();
    story.freeze(A);
    let first = story.put();
    story.wait_ms(600);
    story.put();
    assert_eq!(story.sent_to(), [A], "nothing more goes to a silent node");

    story.elect(B, 2);
    story.wait_ms(200);
    assert_eq!(story.sent_to(), [A, B, B]);
    assert_eq!(story.id(0), story.id(1));
    story.answer_copy(1, committed());
    assert_eq!(story.response(first), Some(committed()));
}

#[test]
fn a_cut_off_leader_that_still_answers_is_left_too() {
    let mut story = Story::new();
    story.put();
    story.elect(B, 2);
    story.beliefs.insert(A, (Some(A), 1));
    story.wait_ms(600);
    assert_eq!(story.sent_to(), [A, B]);
}

#[test]
fn a_follower_is_not_believed_over_a_leader_that_has_stepped_down() {
    let mut story = Story::new();
    story.put();
    story.beliefs.insert(A, (None, 1));
    story.answer(not_leader(None));
    story.wait_ms(1000);
    assert_eq!(story.sent_to(), [A]);
}

#[test]
fn a_connection_that_has_gone_dead_is_replaced() {
    let mut story = Story::new();
    story.freeze(A);
    story.put();
    story.wait_ms(2100);
    story.beliefs.insert(A, (Some(A), 1));
    story.wait_ms(600);
    assert_eq!(story.hangups, [A]);
    assert_eq!(story.sent_to(), [A, A]);
}

#[test]
fn another_cluster_at_the_same_address_is_not_believed() {
    let mut story = Story::new();
    story.step(Input::Broken(A));
    story.map.cluster = ClusterId(2);
    story.elect(B, 9);
    story.put();
    story.wait_ms(1000);
    assert_eq!(story.sent_to(), []);
}
