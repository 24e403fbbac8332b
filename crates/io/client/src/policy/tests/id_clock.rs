//! Generated IDs are dated by cluster time, where that is ahead of the client's clock.

use kore_model::RequestId;

use super::*;

const AHEAD: Timestamp = Timestamp(3_600_000);

fn date(story: &mut Story, wall_time: Timestamp) -> Timestamp {
    match story.dispatcher.generate_id(story.now, &Batch::new(), wall_time) {
        RequestId::Generated(id) => id.created(),
        chosen => panic!("{chosen:?}"),
    }
}

#[test]
fn an_id_that_is_too_old_or_too_new_has_the_client_ask_for_the_time() {
    let mut story = Story::new();
    for (time, answer) in [
        (AHEAD, unknown(UnknownOutcome::TooOld)),
        (Timestamp(60_000), not_attempted(kore_model::Invalid::IdFromFuture)),
    ] {
        story.time = Some(time);
        story.put();
        story.answer(answer);
        story.wait_ms(1000);
        let date = date(&mut story, Timestamp(0));
        assert!((time..=time + Duration::from_secs(1)).contains(&date), "{date:?}");
    }
    assert_eq!(date(&mut story, AHEAD), AHEAD);
}

#[test]
fn a_fast_wall_clock_is_corrected_and_still_counts_a_suspension() {
    let mut story = Story::new();
    story.time = Some(Timestamp(60_000));
    story.put();
    story.answer(not_attempted(kore_model::Invalid::IdFromFuture));
    story.wait_ms(1000);
    story.dispatcher.compare_clocks(story.now, AHEAD);
    let before = date(&mut story, AHEAD);
    assert!(before <= Timestamp(61_000), "{before:?}");
    let suspended = Duration::from_secs(600);
    assert_eq!(date(&mut story, AHEAD + suspended), before + suspended);
}
