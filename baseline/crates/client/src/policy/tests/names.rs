//! A name is called unknown only on the word of a fresh map.

use kore_model::{Event, Invalid, Retention};

use super::*;

fn append() -> Batch {
    Batch::new().append("payments", Event::new("m", "paid"))
}

#[test]
fn a_stream_made_by_somebody_else_is_found() {
    let mut story = Story::new();
    let retention = Retention::default();
    story.amend(Amendment::CreateStream { name: "payments".into(), partitions: None, retention });
    story.commit(append());
    assert_eq!(story.sent_to(), [A]);
}

#[test]
fn a_stream_that_nobody_made_is_refused() {
    let mut story = Story::new();
    let call = story.commit(append());
    assert_eq!(story.response(call), Some(refused(Invalid::UnknownStream("payments".into()))));
}

#[test]
fn a_node_that_has_yet_to_hear_of_a_table_is_asked_again() {
    let mut story = Story::new();
    story.amend(Amendment::CreateTable { name: "orders".into() });
    let call = story.put();
    story.answer(refused(Invalid::UnknownTable("orders".into())));
    story.answer(committed());
    assert_eq!(story.response(call), Some(committed()));
}

#[test]
fn a_table_that_is_in_no_map_is_refused() {
    let mut story = Story::new();
    let call = story.put();
    let missing = refused(Invalid::UnknownTable("orders".into()));
    story.answer(missing.clone());
    assert_eq!(story.response(call), Some(missing));
}

#[test]
fn a_map_comes_even_while_the_control_group_is_frozen() {
    let mut story = Story::new();
    story.freeze(A);
    let call = story.submit(Task::Refresh);
    story.wait_ms(600);
    assert_eq!(story.response(call), Some(Response::Changed { map_version: 1 }));
}
