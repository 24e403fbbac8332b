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
