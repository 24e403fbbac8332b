//! A get that the client confirms never succeeds on the leader's response alone.

use kore_model::{Term, TermReport, UnconfirmedRead};

use super::*;

const ROW: Response = Response::Row(None);

fn invited() -> Story {
    let mut story = Story::new();
    story.step(Input::Capacity { node: A, has_spare: true });
    story
}

fn report(node: NodeId, term: Term) -> TermReport {
    TermReport::new(node, term, [A, B, C])
}

fn unconfirmed() -> Response {
    let (leader, voters) = (report(A, Term(1)), vec![A, B, C]);
    Response::Unconfirmed(UnconfirmedRead { row: None, leader, voters, outgoing: vec![] }.into())
}

impl Story {
    fn get(&mut self) -> u32 {
        self.submit(Request::Get(Key::new("orders", "7")).into())
    }

    /// Answers the latest question about a term.
    fn report_term(&mut self, term: Term) {
        let &(node, correlation_id) = self.asked_terms.last().expect("a follower was asked");
        self.step(Input::Responded {
            node,
            correlation_id,
            response: Response::Term(report(node, term).into()),
        });
    }

    fn unconfirmed_copies(&self) -> Vec<bool> {
        self.sent.iter().map(|(_, call)| call.options.unconfirmed).collect()
    }
}

#[test]
fn a_fast_get_takes_both_answers_in_either_order() {
    let mut story = invited();
    let call = story.get();
    story.answer(unconfirmed());
    assert_eq!(story.response(call), None);
    story.report_term(Term(1));
    assert_eq!(story.response(call), Some(ROW));

    let call = story.get();
    story.report_term(Term(1));
    story.wait_ms(100);
    story.answer(unconfirmed());
    assert_eq!((story.response(call), story.unconfirmed_copies()), (Some(ROW), vec![true; 2]));
}

#[test]
fn a_report_for_an_earlier_get_confirms_nothing() {
    let mut story = invited();
    story.get();
    let (node, correlation_id) = story.asked_terms[0];
    let call = story.get();
    story.answer(unconfirmed());
    story.step(Input::Responded {
        node,
        correlation_id,
        response: Response::Term(report(node, Term(1)).into()),
    });
    assert_eq!(story.response(call), None);
}

#[test]
fn a_later_term_or_a_refusal_leaves_it_to_the_leader_at_once() {
    for is_refusal in [false, true] {
        let mut story = invited();
        let call = story.get();
        story.answer(unconfirmed());
        let (node, correlation_id) = story.asked_terms[0];
        let response =
            if is_refusal { busy(0) } else { Response::Term(report(node, Term(2)).into()) };
        story.step(Input::Responded { node, correlation_id, response });
        story.step(Input::Responded {
            node,
            correlation_id,
            response: Response::Term(report(node, Term(1)).into()),
        });
        assert_eq!((story.response(call), story.unconfirmed_copies()), (None, vec![true, false]));
        story.answer(ROW);
        assert_eq!(story.response(call), Some(ROW));
    }
}

#[test]
fn a_silent_follower_costs_one_get_a_moment_and_is_then_passed_over() {
    let mut story = invited();
    story.get();
    story.answer(unconfirmed());
    story.wait_ms(2);
    assert_eq!(story.unconfirmed_copies(), [true, false]);
    (0..9).for_each(|_| _ = story.get());
    let (silent, _) = story.asked_terms[0];
    assert_eq!(story.asked_terms.iter().filter(|(node, _)| *node != silent).count(), 9);
}

#[test]
fn a_fast_get_is_tried_only_while_the_leader_and_some_follower_have_capacity() {
    let mut story = Story::new();
    story.get();
    for (node, has_spare) in [(A, true), (B, false), (C, false), (B, true), (A, false)] {
        story.step(Input::Capacity { node, has_spare });
        story.get();
    }
    assert_eq!(story.unconfirmed_copies(), [false, true, true, false, true, false]);
}
