//! The client adds little to the load of a cluster that is struggling, and none to one that is well.

use super::*;

#[test]
fn a_client_with_nothing_to_do_sets_no_timer() {
    let mut story = Story::new();
    story.put();
    story.answer(committed());
    story.wait_ms(400);
    assert_eq!(story.dispatcher.next_timer(), None);
    assert_eq!(story.dispatcher.stats().metadata_refreshes, 0);
}

#[test]
fn a_slow_leader_gets_no_second_copy() {
    let mut story = Story::new();
    let (start, call) = (story.now, story.put());
    story.wait_ms(9000);
    assert_eq!(story.sent_to(), [A]);
    assert_eq!(story.finished[&call], (start + TIMEOUT, unknown(UnknownOutcome::TimedOut)));
}

#[test]
fn a_leader_with_a_long_queue_is_checked_on_once_a_second() {
    let mut story = Story::new();
    for _ in 0..200 {
        story.put();
    }
    for copy in 0..1000 {
        story.put();
        story.wait_ms(10);
        story.answer_copy(copy, committed());
    }
    let counts = story.dispatcher.stats();
    assert_eq!(story.sent.len(), 1200);
    assert!((1..=10).contains(&counts.metadata_refreshes), "{counts:?}");
}

#[test]
fn a_client_that_was_itself_held_up_blames_no_node() {
    let mut story = Story::new();
    story.put();
    story.now = story.now + Duration::from_millis(900);
    story.step(Input::Timer);
    story.put();
    assert_eq!((story.sent_to(), story.dispatcher.stats().metadata_refreshes), (vec![A, A], 0));
}

#[test]
fn a_busy_leader_is_left_alone_for_as_long_as_it_asks() {
    let mut story = Story::new();
    story.put();
    story.answer(busy(100));
    story.wait_ms(100);
    assert_eq!(story.sent.len(), 1);
    story.wait_ms(20);
    assert_eq!(story.sent.len(), 2);
}

#[test]
fn a_leader_that_refuses_everything_gets_few_retries() {
    let (mut story, mut on_response) = (Story::new(), 0);
    for millis in 0..20_000 {
        if millis < 10_000 {
            story.put();
        }
        story.wait_ms(1);
        while on_response < story.sent.len() {
            story.answer_copy(on_response, busy(0));
            on_response += 1;
        }
    }
    let counts = story.dispatcher.stats();
    assert_eq!((counts.batches, counts.batch_attempts), (10_000, story.sent.len() as u64));
    assert!(counts.batch_attempts <= 11_050, "{counts:?}");
    let is_busy = |it: &Response| matches!(it, Response::NotAttempted(NotAttempted::Busy { .. }));
    assert!(story.finished.values().all(|(_, response)| is_busy(response)));
}

#[test]
fn two_nodes_that_name_each_other_do_not_start_a_storm() {
    let mut story = Story::new();
    [A, B, C].into_iter().for_each(|node| story.freeze(node));
    let (call, mut on_response) = (story.put(), 0);
    while story.response(call).is_none() {
        if let Some(&(node, _)) = story.sent.get(on_response) {
            story.answer(not_leader(Some(if node == A { B } else { A })));
            on_response += 1;
        }
        story.wait_ms(1);
    }
    assert!(on_response < 50, "{on_response} copies");
}

#[test]
fn a_call_waits_for_an_index_beyond_the_retry_budget() {
    let (mut story, mut answered) = (Story::new(), 0);
    story.timeout = Duration::from_secs(60);
    let call = story.submit(Request::Get(Key::new("orders", "7")).into());
    for _ in 0..5000 {
        story.wait_ms(10);
        if answered < story.sent.len() {
            story.answer(not_attempted(NotAttempted::IndexBuilding { partition: P0 }));
            answered += 1;
        }
    }
    assert_eq!(story.response(call), None);
    assert!((200..600).contains(&answered), "it was sent {answered} times");
}
