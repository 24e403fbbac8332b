//! One group on log 1, whose member `mN` holds it in generation N.

use kore_check::Anomaly::*;
use kore_check::record::*;

use crate::story::{SECOND, Story, log};

fn seat() -> Seat {
    Seat("g".into(), log(1))
}

impl Story {
    /// The first member has been given three events.
    fn with_group() -> Self {
        let mut story = Self::new();
        story.run("1:a 1:b 1:c");
        story.grant(1, "m1");
        story.deliver_to_group();
        story
    }

    fn grant(&mut self, generation: u64, member: &str) {
        let grant = Grant { seat: seat(), member: member.into(), generation, learned: self.now };
        self.others.push(Record::Grant(grant));
    }

    fn deliver_to_group(&mut self) -> &mut Vec<Delivered> {
        self.deliver("member", 1);
        let Some(Record::Delivery(delivery)) = self.others.last_mut() else { unreachable!() };
        delivery.group = Some("g".into());
        &mut delivery.events
    }

    /// Has the last call, which is a batch, save a position.
    fn saving(&mut self, generation: u64, from: Option<u64>, to: u64) -> &mut Call {
        let call = self.calls.last_mut().unwrap();
        let Request::Batch(batch) = &mut call.request else { panic!("it is not a batch") };
        let member = format!("m{generation}").into();
        batch.advances.push(Advance { seat: seat(), member, generation, from, to });
        call
    }

    fn save(&mut self, generation: u64, to: u64) -> &mut Call {
        self.run("");
        self.saving(generation, None, to)
    }

    /// Commits a batch that took in these events, and emits one.
    fn fold(&mut self, generation: u64, from: u64, to: u64) -> &mut Call {
        self.run(&format!("0:folded{}", self.now));
        self.saving(generation, Some(from), to)
    }

    fn position(mut self, offset: u64) -> Self {
        self.record(Request::Position(seat()), Answer::Position(offset));
        self
    }
}

#[test]
fn a_new_member_may_be_given_what_the_old_one_had_not_saved() {
    let mut story = Story::with_group().position(0);
    story.fold(1, 0, 1);
    story.grant(2, "m2");
    story.answer("0:late", Answer::Aborted(AbortReason::Fenced));
    story.saving(1, Some(1), 3);
    story.deliver_to_group().remove(0);
    story.fold(2, 1, 3).answer = Answer::Unknown;
    story.position(3).passes();
}

#[test]
fn the_checker_catches_a_save_that_was_lost() {
    let mut story = Story::with_group();
    story.save(1, 1);
    story.save(1, 2);
    story.position(1).shows(PositionLost);
}

#[test]
fn an_unanswered_save_may_take_effect_late() {
    let mut story = Story::with_group();
    story.save(1, 1).answer = Answer::Unknown;
    story.save(1, 2);
    story.position(1).passes();
}

#[test]
fn the_checker_catches_a_position_that_lags_the_event_of_its_batch() {
    let mut story = Story::with_group();
    story.fold(1, 0, 3).answered += SECOND;
    story.deliver("live", 0);
    story.position(0).shows(PositionLost);
}

#[test]
fn the_checker_catches_a_position_without_the_event_of_its_batch() {
    let mut story = Story::with_group();
    story.answer("0:folded", Answer::Unknown);
    story.saving(1, Some(0), 3);
    story.position(3).shows(Torn);
}

#[test]
fn the_checker_catches_a_position_from_a_rejected_batch() {
    let mut story = Story::with_group();
    story.save(1, 2).answer = Answer::Aborted(AbortReason::Fenced);
    story.position(2).shows(Invented);
}

#[test]
fn the_checker_catches_a_save_by_a_member_that_was_replaced() {
    let mut story = Story::with_group();
    story.grant(2, "m2");
    story.save(1, 3);
    story.position(3).shows(Unfenced);
}

#[test]
fn a_save_may_race_with_the_replacement() {
    let mut story = Story::with_group();
    story.save(1, 3).answered += SECOND;
    story.grant(2, "m2");
    story.now += SECOND;
    story.position(3).passes();
}

#[test]
fn the_checker_catches_two_holders_in_one_generation() {
    let mut story = Story::with_group();
    story.grant(1, "rival");
    story.shows(TwoWinners);
}

#[test]
fn the_checker_catches_an_event_folded_twice() {
    let mut story = Story::with_group();
    story.fold(1, 0, 2);
    story.fold(1, 1, 3);
    story.position(3).shows(ProcessedTwice);
}

#[test]
fn the_checker_catches_an_event_never_folded() {
    let mut story = Story::with_group();
    story.fold(1, 0, 1);
    story.fold(1, 2, 3);
    story.position(3).shows(Skipped);
}

#[test]
fn the_checker_catches_an_event_that_no_member_got() {
    let mut story = Story::with_group();
    story.run("1:d 1:e");
    story.deliver_to_group().drain(..4);
    story.shows(Skipped);
}

#[test]
fn the_checker_catches_a_group_that_gets_another_timestamp() {
    let mut story = Story::with_group();
    story.deliver_to_group()[0].1 += 1;
    story.shows(Diverged);
}

#[test]
fn the_checker_catches_a_batch_that_is_fenced_though_it_saves_nothing() {
    let mut story = Story::new();
    story.answer("a=1", Answer::Aborted(AbortReason::Fenced));
    story.shows(FalseAbort);
}

#[test]
fn a_position_that_nobody_looked_at_proves_nothing() {
    let mut story = Story::with_group();
    story.save(1, 3);
    story.shows(Incomplete);
}
