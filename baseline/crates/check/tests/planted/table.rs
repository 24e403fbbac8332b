use kore_check::Anomaly::*;
use kore_check::record::{Answer, Rejection, Row};

use crate::story::{SECOND, Story};

#[test]
fn a_lost_write() {
    let mut story = Story::new();
    story.run("a=1");
    story.set("a", None);
    story.shows(Lost);
}

#[test]
fn an_unanswered_write_that_was_read_and_then_lost() {
    let mut story = Story::new();
    story.run("a=1");
    let old = story.row("a");
    story.run("a=2").answer = Answer::Unknown;
    story.get("a");
    story.set("a", old);
    story.shows(NotLinearizable);
}

#[test]
fn an_invented_value() {
    let mut story = Story::new();
    story.get_stale("a", Some(Row { value: "noise".into(), version: 1 }));
    story.shows(Invented);
}

#[test]
fn a_stale_read_is_caught_by_versions_and_by_porcupine() {
    for anomaly in [Stale, NotLinearizable] {
        let mut story = Story::new();
        story.run("a=1");
        let old = story.row("a");
        story.run("a=2");
        story.get_stale("a", old);
        story.shows(anomaly);
    }
}

#[test]
fn a_read_of_a_value_not_yet_sent() {
    let mut story = Story::new();
    story.get_stale("a", Some(Row { value: "1".into(), version: story.version + 1 }));
    story.run("a=1");
    story.shows(Stale);
}

#[test]
fn a_deleted_value_that_returns() {
    let mut story = Story::new();
    story.run("a=1");
    let old = story.row("a");
    story.run("-a");
    story.set("a", old);
    story.shows(Lost);
}

#[test]
fn a_version_with_two_successors() {
    let mut story = Story::new();
    story.run("a=1");
    story.run("a@2 a=2").answered += SECOND;
    story.force("a@2 a=3");
    story.shows(TwoWinners);
}

#[test]
fn two_successors_known_only_by_their_events() {
    let mut story = Story::new();
    story.run("a=1");
    story.run("a@2 a=2 1:x").answer = Answer::Unknown;
    story.force("a@2 a=3 1:y").answer = Answer::Unknown;
    story.run("a=4");
    story.shows(TwoWinners);
}

#[test]
fn a_claim_with_two_winners() {
    let mut story = Story::new();
    story.run("!a a=1").answered += SECOND;
    story.force("!a a=2");
    story.shows(TwoWinners);
}

#[test]
fn two_winners_that_only_porcupine_can_tell() {
    let mut story = Story::new();
    story.run("!a a=1 1:x").answer = Answer::Unknown;
    story.force("!a a=2 1:y").answer = Answer::Unknown;
    story.run("a=3");
    story.shows(NotLinearizable);
}

#[test]
fn a_condition_that_failed_though_it_held() {
    let mut story = Story::new();
    story.run("a=1");
    let rejection = Rejection::Present { condition: 0, version: 2, value: None };
    story.answer("a@2 a=2", Answer::Rejected(rejection));
    story.shows(FalseRejection);
}

#[test]
fn a_condition_that_lost_to_a_batch_that_aborted() {
    let mut story = Story::new();
    story.run("a=1");
    let rejection = Rejection::Present { condition: 0, version: 3, value: None };
    story.answer("a@2 a=2", Answer::Rejected(rejection));
    story.shows(Invented);
}

#[test]
fn a_loser_that_is_not_told_what_the_winner_stored() {
    let mut story = Story::new();
    story.run("!a a=1");
    let rejection = Rejection::Present { condition: 0, version: 2, value: None };
    story.answer("!a a=2", Answer::Rejected(rejection));
    story.shows(FalseRejection);
}

#[test]
fn a_version_used_again_after_a_delete() {
    let mut story = Story::new();
    story.run("a=1");
    story.run("-a");
    story.version = 1;
    story.run("a=2");
    story.shows(VersionReused);
}

#[test]
fn a_version_that_falls() {
    let mut story = Story::new();
    story.version = 10;
    story.run("a=1");
    story.version = 5;
    story.run("a=2");
    story.shows(VersionReused);
}

#[test]
fn a_key_that_expires_early() {
    let mut story = Story::new();
    story.run("a=1~");
    story.now += 8 * SECOND;
    story.set("a", None);
    story.get("a");
    story.shows(ExpiredEarly);
}

#[test]
fn a_second_winner_before_the_ttl() {
    let mut story = Story::new();
    story.run("!a a=1~");
    story.force("!a a=2~");
    story.shows(ExpiredEarly);
}

#[test]
fn a_second_winner_after_the_ttl_is_legal() {
    let mut story = Story::new();
    story.run("!a a=1~");
    story.now += 10 * SECOND;
    story.force("!a a=2~");
    story.passes();
}

#[test]
fn an_expired_value_that_returns() {
    let mut story = Story::new();
    story.run("a=1~");
    story.now += 11 * SECOND;
    story.get_stale("a", None);
    story.shows(Lost);
}

#[test]
fn a_lost_add() {
    let mut story = Story::new();
    story.run("n+3");
    story.answer("n+4", story.calls[1].answer.clone());
    story.shows(WrongSum);
}

#[test]
fn an_add_applied_twice() {
    let mut story = Story::new();
    story.run("n+3");
    story.apply("n+3");
    story.shows(WrongSum);
}

#[test]
fn a_counter_below_its_floor() {
    let mut story = Story::new();
    story.force("n+-1!");
    story.shows(WrongSum);
}

#[test]
fn a_key_that_nobody_read_at_the_end_proves_nothing() {
    let mut story = Story::new();
    story.conclude();
    story.run("a=1");
    assert!(story.report().violations.contains_key(&Incomplete));
}
