use kore_check::Anomaly::*;
use kore_check::record::{Answer, Call, Record, Rejection, Request, Spell};

use crate::story::{SECOND, Story, TERMS};

fn mint(call: &mut Call, age: u64) {
    let Request::Batch(batch) = &mut call.request else { panic!() };
    batch.minted = Some(call.sent - age);
}

#[test]
fn an_event_emitted_by_both_copies() {
    let mut story = Story::new();
    story.run("id/r 1:a").answer = Answer::Unknown;
    story.run("id/r 1:a");
    story.shows(AppliedTwice);
}

#[test]
fn a_put_made_by_both_copies() {
    let mut story = Story::new();
    story.run("id/r a=1").answer = Answer::Unknown;
    story.get("a");
    story.run("id/r a=1");
    story.shows(AppliedTwice);
}

#[test]
fn a_retry_that_fails_on_its_own_claim() {
    let mut story = Story::new();
    story.run("id/r !a a=1");
    story.run("id/r !a a=1");
    story.shows(RetriesDisagree);
}

#[test]
fn a_retry_with_other_versions() {
    let mut story = Story::new();
    story.run("id/r -a");
    story.run("id/r -a");
    story.shows(RetriesDisagree);
}

#[test]
fn a_rejection_after_which_an_earlier_copy_lands() {
    let mut story = Story::new();
    story.answer("id/r b@5 a=1", Answer::Unknown);
    story.answer("id/r b@5 a=1", Answer::Rejected(Rejection::Absent { condition: 0 }));
    story.apply("a=1");
    story.shows(RolledBack);
}

#[test]
fn a_refusal_of_a_later_copy_says_nothing_of_the_first() {
    let mut story = Story::new();
    story.run("id/r a=1").answer = Answer::Unknown;
    story.answer("id/r a=1", Answer::Refused("busy".into()));
    story.passes();
}

#[test]
fn an_old_id_run_afresh() {
    let mut story = Story::new();
    mint(story.run("id/r a=1"), TERMS.id_window + 2 * SECOND);
    story.shows(Window);
}

#[test]
fn a_young_id_called_too_old() {
    let mut story = Story::new();
    mint(story.answer("id/r a=1", Answer::TooOld), TERMS.id_window - 2 * SECOND);
    story.shows(Window);
}

#[test]
fn two_bodies_applied_under_one_id() {
    let mut story = Story::new();
    story.run("id/r a=1");
    story.run("id/r a=2");
    story.shows(IdReused);
}

#[test]
fn a_second_body_given_the_receipt_of_the_first() {
    let mut story = Story::new();
    let receipt = story.run("id/r a=1").answer.clone();
    story.answer("id/r a=2", receipt);
    story.shows(IdReused);
}

#[test]
fn a_true_retry_taken_for_another_body() {
    let mut story = Story::new();
    story.run("id/r a=1");
    story.answer("id/r a=1", Answer::IdReused);
    story.shows(IdReused);
}

#[test]
fn success_with_an_empty_receipt() {
    let mut story = Story::new();
    story.run("1:a").answer = Answer::Committed(Box::default());
    story.shows(Malformed);
}

#[test]
fn a_commit_without_a_majority() {
    let mut story = Story::new();
    let outage = Spell { from: story.now, until: story.now + SECOND, partitions: vec![0] };
    story.others.push(Record::Outage(outage));
    story.run("a=1");
    story.shows(NoMajority);
}

#[test]
fn an_old_verdict_may_be_repeated_without_a_majority() {
    let mut story = Story::new();
    let receipt = story.run("id/r a=1").answer.clone();
    let outage = Spell { from: story.now, until: story.now + SECOND, partitions: vec![0] };
    story.others.push(Record::Outage(outage));
    story.answer("id/r a=1", receipt);
    story.passes();
}

#[test]
fn a_healthy_partition_that_commits_nothing() {
    let mut story = Story::new();
    let service = Spell { from: story.now, until: story.now + SECOND, partitions: vec![0, 1] };
    story.others.push(Record::Service(service));
    story.run("a=1");
    story.shows(Stuck);
}

#[test]
fn a_call_that_outlasts_its_deadline() {
    let mut story = Story::new();
    story.run("a=1").answered += 6 * SECOND;
    story.shows(Late);
}
