use kore_check::Anomaly::*;
use kore_check::record::{Answer, Rejection};

use crate::story::{SECOND, Story};

#[test]
fn a_status_without_its_event() {
    let mut story = Story::new();
    story.apply("order=paid");
    story.answer("order=paid 1:paid", Answer::Unknown);
    story.shows(Torn);
}

#[test]
fn an_event_without_its_status() {
    let mut story = Story::new();
    story.apply("1:paid");
    story.answer("order=paid 1:paid", Answer::Unknown);
    story.shows(Torn);
}

#[test]
fn an_event_of_a_rejected_batch_that_only_a_live_reader_got() {
    let mut story = Story::new();
    story.run("order@9 order=paid 1:paid");
    story.apply("1:paid");
    story.deliver("live", 1);
    story.logs[1].clear();
    story.shows(RolledBack);
}

#[test]
fn a_claim_left_behind_by_a_failed_condition() {
    let mut story = Story::new();
    story.run("!claim order@9 claim=mine order=paid");
    story.apply("claim=mine");
    story.shows(RolledBack);
}

#[test]
fn an_effect_of_a_refused_batch() {
    let mut story = Story::new();
    story.answer("a=1", Answer::Refused("busy".into()));
    story.apply("a=1");
    story.shows(RolledBack);
}

#[test]
fn a_condition_that_held_against_a_rejected_batch() {
    let mut story = Story::new();
    story.answer("b@9 a=1", Answer::Rejected(Rejection::Absent { condition: 0 }));
    story.force("a==1 c=1");
    story.shows(RolledBack);
}

#[test]
fn new_then_old_across_two_keys() {
    let mut story = Story::new();
    story.run("a=1 b=1");
    let old = story.row("b");
    story.run("a=2 b=2").answered += SECOND;
    story.get("a");
    story.get_stale("b", old);
    story.shows(Torn);
}

#[test]
fn old_then_new_across_two_keys_is_legal() {
    let mut story = Story::new();
    story.run("a=1 b=1");
    let old = story.row("b");
    story.run("a=2 b=2").answered += SECOND;
    story.get_stale("b", old);
    story.get("a");
    story.passes();
}

#[test]
fn an_atomic_read_that_shows_a_mix() {
    let mut story = Story::new();
    story.run("a=1 b=1");
    let old = story.row("b");
    story.run("a=2 b=2").answered += SECOND;
    let Answer::Committed(receipt) = &mut story.run("a? b?").answer else { panic!() };
    receipt.reads[1] = old;
    story.shows(Cycle);
}

#[test]
fn an_old_status_after_its_event() {
    let mut story = Story::new();
    story.run("order=paid 1:paid").answered += SECOND;
    story.deliver("live", 1);
    story.get_stale("order", None);
    story.shows(Torn);
}

#[test]
fn an_end_offset_short_of_a_status_already_read() {
    let mut story = Story::new();
    story.run("order=paid 1:paid").answered += SECOND;
    story.get("order");
    story.end(1).answer = Answer::End(0);
    story.shows(Torn);
}

#[test]
fn write_skew() {
    let mut story = Story::new();
    story.run("!a b=1").answered += SECOND;
    story.force("!b a=1");
    story.shows(Cycle);
}

#[test]
fn blind_writes_that_interleave() {
    let mut story = Story::new();
    story.version = 10;
    let first = story.run("a=1 b=1");
    first.answered += SECOND;
    let Answer::Committed(receipt) = &mut first.answer else { panic!() };
    receipt.writes[1].version = Some(13);
    story.run("a=2 b=2");
    story.apply("b=1");
    story.shows(Cycle);
}

#[test]
fn a_transfer_seen_half_done() {
    let mut story = Story::new();
    story.run("a+-5 b+5").answered += SECOND;
    let Answer::Committed(receipt) = &mut story.run("a? b?").answer else { panic!() };
    receipt.reads[1] = None;
    story.shows(Torn);
}
