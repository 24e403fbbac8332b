//! The client adds little to the load of a cluster that is struggling, and none to one that is well.

use super::*;

#[test]
fn a_client_with_nothing_to_do_sets_no_alarm() {
    let mut story = Story::new();
    story.put();
    story.answer(committed());
    story.wait_ms(200);
    assert_eq!(story.dispatcher.alarm(), None);
    assert_eq!(story.dispatcher.counts().surveys, 0);
}

#[test]
fn a_slow_leader_gets_no_second_copy() {
    let mut story = Story::new();
    let (start, call) = (story.now, story.put());
    story.wait_ms(9000);
    assert_eq!(story.sent_to(), [A]);
    assert_eq!(story.finished[&call], (start + TIMEOUT, unknown(Doubt::TimedOut)));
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
fn a_leader_that_refuses_everything_sees_a_tenth_more_calls() {
    let (mut story, mut answered) = (Story::new(), 0);
    for millis in 0..20_000 {
        if millis < 10_000 {
            story.put();
        }
        story.wait_ms(1);
        while answered < story.sent.len() {
            story.answer_copy(answered, busy(0));
            answered += 1;
        }
    }
    let counts = story.dispatcher.counts();
    assert_eq!((counts.batches, counts.batch_attempts), (10_000, story.sent.len() as u64));
    assert!((10_900..=11_050).contains(&counts.batch_attempts), "{counts:?}");
    assert!(story.finished.values().all(|(_, response)| *response == busy(0)));
}

#[test]
fn two_nodes_that_name_each_other_do_not_start_a_storm() {
    let mut story = Story::new();
    [A, B, C].into_iter().for_each(|node| story.freeze(node));
    let (call, mut answered) = (story.put(), 0);
    while story.response(call).is_none() {
        if let Some(&(node, _)) = story.sent.get(answered) {
            story.answer(not_leader(Some(if node == A { B } else { A })));
            answered += 1;
        }
        story.wait_ms(1);
    }
    assert!(answered < 50, "{answered} copies");
}
