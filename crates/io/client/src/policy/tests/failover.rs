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
    story.elect(C, Term(2));
    story.answer(not_leader(Some(C)));
    story.put();
    assert_eq!(story.sent_to(), [A, C, C]);
    assert_eq!(story.id(0), story.id(1));
}

#[test]
fn a_leader_update_moves_a_call_from_a_frozen_leader_with_no_refresh() {
    let mut story = Story::new();
    story.freeze(A);
    story.put();
    story.send_leader_update(B, C, Term(2));
    story.wait_ms(1);
    assert_eq!(story.sent_to(), [A, C]);
    assert_eq!(story.dispatcher.stats().metadata_refreshes, 0);
}

#[test]
fn a_backlog_is_spread_out_after_a_leader_update_and_fresh_calls_go_first() {
    let mut story = Story::new();
    story.freeze(A);
    (0..100).for_each(|_| _ = story.put());
    story.wait_ms(200);
    story.sent.clear();
    story.send_leader_update(B, B, Term(2));
    story.put();
    assert_eq!(story.sent_to(), [B]);
    story.wait_ms(200);
    assert!((30..70).contains(&story.sent.len()));
    story.wait_ms(210);
    assert_eq!(story.sent_to(), [B; 101]);
}

#[test]
fn a_node_that_was_gone_is_tried_as_soon_as_it_wins_an_election() {
    let mut story = Story::new();
    story.step(Input::Broken(C));
    story.send_leader_update(A, C, Term(2));
    story.put();
    assert_eq!(story.sent_to(), [C]);
}

#[test]
fn a_client_that_misses_a_dead_leader_only_later_asks_for_its_successor_at_once() {
    let mut story = Story::new();
    story.kill(A);
    story.elect(B, Term(2));
    story.wait_ms(1000);
    story.put();
    story.wait_ms(5);
    assert_eq!(story.sent_to(), [B]);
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
    assert!(story.dispatcher.stats().metadata_refreshes < 15);

    story.elect(B, Term(2));
    story.wait_ms(200);
    assert_eq!(story.sent_to(), [B; 1000]);
}

#[test]
fn a_backlog_waits_out_a_new_leader_that_is_busy() {
    let mut story = Story::new();
    story.kill(A);
    (0..1000).for_each(|_| _ = story.put());
    story.elect(B, Term(2));
    story.wait_ms(200);
    (0..1000).for_each(|copy| story.answer_copy(copy, busy(20)));
    story.wait_ms(100);
    assert_eq!((story.finished.len(), story.sent.len()), (0, 2000));
}

#[test]
fn a_frozen_leader_is_left_soon_after_it_is_replaced() {
    let mut story = Story::new();
    story.freeze(A);
    let first = story.put();
    story.wait_ms(600);
    story.put();
    assert_eq!(story.sent_to(), [A], "nothing more goes to a silent node");

    story.elect(B, Term(2));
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
    story.elect(B, Term(2));
    story.beliefs.insert(A, (Some(A), Term(1)));
    // The silence, and then two of the slowest rounds of refreshes, as the first may ask A.
    story.wait_ms(400 + 2 * 200);
    assert_eq!(story.sent_to(), [A, B]);
}

#[test]
fn a_follower_is_not_believed_over_a_leader_that_has_stepped_down() {
    let mut story = Story::new();
    story.put();
    story.beliefs.insert(A, (None, Term(1)));
    story.answer(not_leader(None));
    story.wait_ms(1000);
    assert_eq!(story.sent_to(), [A]);
}

#[test]
fn a_connection_that_has_gone_dead_is_replaced() {
    let mut story = Story::new();
    story.freeze(A);
    story.put();
    story.wait_ms(2300);
    story.beliefs.insert(A, (Some(A), Term(1)));
    story.wait_ms(600);
    assert_eq!(story.disconnects, [A]);
    assert_eq!(story.sent_to(), [A, A]);
}

#[test]
fn another_cluster_at_the_same_address_is_not_believed() {
    let mut story = Story::new();
    story.step(Input::Broken(A));
    story.map.cluster = ClusterId(2);
    story.elect(B, Term(9));
    story.put();
    story.wait_ms(1000);
    assert_eq!(story.sent_to(), []);
}

/// If it were kept, it would stand for the replaced node for good, even once that had come back.
#[test]
fn a_connection_that_a_replacement_has_accepted_is_closed() {
    let mut story = Story::new();
    for (answerer, is_closed) in [(A, false), (B, true)] {
        let (description, mut effects) = (story.description(answerer).unwrap(), Vec::new());
        story.dispatcher.step(story.now, Input::Described { node: A, description }, &mut effects);
        assert_eq!(effects.iter().any(|it| matches!(it, Effect::Disconnect(A))), is_closed);
    }
}

#[test]
fn a_quiet_client_with_a_short_timeout_comes_to_suspect_a_frozen_leader() {
    for (timeout_ms, gap_ms) in [(50, 50), (300, 300), (400, 400), (100, 5000)] {
        let mut story = Story::new();
        story.timeout = Duration::from_millis(timeout_ms);
        story.freeze(A);
        story.elect(B, Term(2));
        for _ in 0..(1000 / gap_ms).max(2) {
            story.put();
            story.wait_ms(gap_ms);
        }
        assert_eq!(story.sent_to().last(), Some(&B), "with a timeout of {timeout_ms} ms");
    }
}

#[test]
fn connections_that_are_reset_together_are_all_tried_again_in_one_round() {
    let mut story = Story::new();
    [A, B, C].into_iter().for_each(|node| story.kill(node));
    story.put();
    assert_eq!(story.dispatcher.stats().metadata_refreshes, 3);
}
