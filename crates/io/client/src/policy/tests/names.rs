//! A name is reported unknown only after a barrier through the control group's log.

use kore_model::{Event, Invalid, Retention};

use super::*;

fn append() -> Batch {
    Batch::new().append("payments", Event::new("m", "paid"))
}

#[test]
fn a_stream_made_by_somebody_else_is_found() {
    let mut story = Story::new();
    let retention = Retention::default();
    story.alter_cluster(MetadataChange::CreateStream {
        name: "payments".into(),
        partitions: None,
        retention,
    });
    story.commit(append());
    assert_eq!(story.sent_to(), [A]);
}

#[test]
fn a_stream_that_nobody_made_is_refused() {
    let mut story = Story::new();
    let call = story.commit(append());
    assert_eq!(story.response(call), None, "only a node can look its ID up");
    story.answer(not_attempted(Invalid::UnknownStream("payments".into())));
    assert_eq!(
        story.response(call),
        Some(not_attempted(Invalid::UnknownStream("payments".into())))
    );
}

#[test]
fn a_stream_is_not_reported_unknown_while_the_control_group_has_no_leader() {
    let mut story = Story::new();
    story.kill(A);
    let call = story.commit(append());
    story.wait_ms(1000);
    assert_eq!(story.response(call), None);
    story.elect(B, Term(2));
    story.wait_ms(1000);
    story.answer(not_attempted(Invalid::UnknownStream("payments".into())));
    story.wait_ms(1000);
    assert_eq!(
        story.response(call),
        Some(not_attempted(Invalid::UnknownStream("payments".into())))
    );
}

#[test]
fn a_deposed_leader_cannot_make_a_stream_be_reported_unknown() {
    let mut story = Story::new();
    story.beliefs.extend([B, C].map(|node| (node, (None, Term(2)))));
    let call = story.commit(append());
    story.wait_ms(1000);
    assert_eq!(story.response(call), None);
}

#[test]
fn a_node_that_has_yet_to_hear_of_a_table_is_asked_again() {
    let mut story = Story::new();
    story.alter_cluster(MetadataChange::CreateTable { name: "orders".into() });
    let call = story.put();
    story.answer(not_attempted(Invalid::UnknownTable("orders".into())));
    story.wait_ms(10);
    story.answer(committed());
    assert_eq!(story.response(call), Some(committed()));
}

#[test]
fn a_table_that_is_in_no_map_is_refused() {
    let mut story = Story::new();
    let call = story.put();
    let missing = not_attempted(Invalid::UnknownTable("orders".into()));
    story.answer(missing.clone());
    assert_eq!(story.response(call), Some(missing));
}

#[test]
fn one_refresh_does_not_slow_the_next() {
    let mut story = Story::new();
    for _ in 0..10 {
        let call = story.submit(ClientTask::Refresh);
        story.wait_ms(5);
        assert!(story.response(call).is_some());
    }
}

#[test]
fn a_map_comes_even_while_the_control_group_is_frozen() {
    let mut story = Story::new();
    story.freeze(A);
    let call = story.submit(ClientTask::Refresh);
    story.wait_ms(600);
    assert_eq!(story.response(call), Some(Response::Changed { map_version: 1 }));
}
