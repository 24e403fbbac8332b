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
fn a_leader_that_refuses_everything_sees_few_calls() {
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
    assert!((1000..=1400).contains(&counts.batch_attempts), "{counts:?}");
    let is_busy = |it: &Response| matches!(it, Response::NotAttempted(NotAttempted::Busy { .. }));
    assert!(story.finished.values().all(|(_, response)| is_busy(response)));

    story.put();
    assert_eq!(story.sent.len(), on_response + 1, "the overload is forgotten");
}

/// Makes a get each millisecond, and returns how many were sent. Those that `is_hot` picks are
/// refused.
fn gets_sent(is_hot: impl Fn(PartitionId) -> bool) -> usize {
    let (mut story, mut on_response) = (Story::new(), 0);
    for correlation_id in 0..6000 {
        story.submit(Request::Get(Key::new("orders", format!("{correlation_id}"))).into());
        story.wait_ms(1);
        while let Some((_, call)) = story.sent.get(on_response) {
            let Request::Get(key) = &*call.request else { unreachable!() };
            let is_refused = is_hot(story.map.catalog.partition_of_key(&key.bytes));
            story.answer_copy(on_response, if is_refused { busy(0) } else { Response::Row(None) });
            on_response += 1;
        }
    }
    on_response
}

#[test]
fn reads_are_shed_for_a_busy_node_but_not_for_one_hot_partition() {
    assert!(gets_sent(|_| true) < 1000);
    assert!(gets_sent(|partition| partition == P0) >= 6000);
}

#[test]
fn a_node_that_is_offered_twice_its_capacity_in_reads_refuses_under_a_tenth_of_what_it_gets() {
    let (mut story, mut room, mut served, mut refused) = (Story::new(), 0, 0, 0);
    for millis in 0..10_000 {
        story.submit(Request::Get(Key::new("orders", format!("{millis}"))).into());
        story.wait_ms(1);
        room = (room + millis % 2).min(50);
        while served + refused < story.sent.len() {
            let response = if room > 0 { Response::Row(None) } else { busy(20) };
            story.answer_copy(served + refused, response);
            *(if room > 0 { &mut served } else { &mut refused }) += 1;
            room = (room - 1).max(0);
        }
    }
    assert!(served > 4500 && refused < served / 9, "{served} served, {refused} refused");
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
