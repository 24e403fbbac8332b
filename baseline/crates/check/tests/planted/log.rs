use kore_check::Anomaly::*;
use kore_check::record::Answer;

use crate::story::{SECOND, Story};

/// Swaps the first two events of log 1, and hides the receipts that would give that away.
fn swap(story: &mut Story) {
    story.logs[1].swap(0, 1);
    (story.logs[1][0].0, story.logs[1][1].0) = (0, 1);
    for call in &mut story.calls[1..] {
        if let Answer::Committed(receipt) = &mut call.answer {
            receipt.events.iter_mut().for_each(|(_, offset)| *offset ^= 1);
        }
    }
}

#[test]
fn a_lost_event() {
    let mut story = Story::new();
    story.run("1:a");
    story.logs[1].clear();
    story.shows(Lost);
}

#[test]
fn an_unanswered_event_that_was_delivered_and_then_lost() {
    let mut story = Story::new();
    story.run("1:a").answer = Answer::Unknown;
    story.deliver("live", 1);
    story.logs[1].clear();
    story.shows(Torn);
}

#[test]
fn a_damaged_event() {
    let mut story = Story::new();
    story.deliver("live", 0)[0].2.value = "prologuf".into();
    story.shows(Invented);
}

#[test]
fn an_event_under_another_key() {
    let mut story = Story::new();
    story.logs[0][0].2.key = "other".into();
    story.shows(Invented);
}

#[test]
fn a_skipped_offset() {
    let mut story = Story::new();
    story.run("1:a 1:b 1:c");
    story.deliver("live", 1).remove(1);
    story.shows(Gap);
}

#[test]
fn a_repeated_offset() {
    let mut story = Story::new();
    story.deliver("live", 0);
    story.deliver("live", 0);
    story.shows(Gap);
}

#[test]
fn a_replay_that_differs() {
    let mut story = Story::new();
    story.run("1:a").answer = Answer::Unknown;
    story.run("1:b").answer = Answer::Unknown;
    story.deliver("live", 1);
    swap(&mut story);
    story.shows(Diverged);
}

#[test]
fn a_timestamp_that_differs() {
    let mut story = Story::new();
    story.deliver("live", 0)[0].1 += 1;
    story.shows(Diverged);
}

#[test]
fn a_receipt_with_the_wrong_offset() {
    let mut story = Story::new();
    let Answer::Committed(receipt) = &mut story.run("0:a").answer else { panic!() };
    receipt.events[0].1 = 0;
    story.shows(Diverged);
}

#[test]
fn events_against_the_order_of_acknowledgement() {
    let mut story = Story::new();
    story.run("1:a");
    story.run("1:b");
    swap(&mut story);
    story.shows(EventOrder);
}

#[test]
fn events_of_one_batch_swapped() {
    let mut story = Story::new();
    story.run("1:a 1:b");
    swap(&mut story);
    story.shows(EventOrder);
}

#[test]
fn events_against_the_order_of_their_key() {
    let mut story = Story::new();
    story.run("order=new 1:new").answered += SECOND;
    story.run("order=paid 1:paid");
    swap(&mut story);
    story.shows(EventOrder);
}

#[test]
fn unrelated_concurrent_events_may_come_in_any_order() {
    let mut story = Story::new();
    story.run("a=1 1:a").answered += SECOND;
    story.run("b=1 1:b");
    swap(&mut story);
    story.passes();
}

#[test]
fn an_end_offset_that_goes_back() {
    let mut story = Story::new();
    story.run("1:a").answered += SECOND;
    story.end(1);
    story.end(1).answer = Answer::End(0);
    story.shows(Stale);
}

#[test]
fn an_append_past_a_false_offset_condition() {
    let mut story = Story::new();
    story.run("1#0 1:a").answered += SECOND;
    story.force("1#0 1:b");
    story.shows(EventOrder);
}

#[test]
fn a_history_with_one_replay_proves_nothing() {
    let mut story = Story::new();
    story.get("prologue");
    story.end(0);
    story.deliver("only", 0);
    assert!(story.report().violations.contains_key(&Incomplete));
}
