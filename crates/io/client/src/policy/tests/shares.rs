//! A client sends an overloaded group only the share of calls that it takes. It holds the rest, unless the
//! overload has lasted.

use kore_model::{
    Generation, Offset, OffsetCommit, PartitionCommit, Share, StreamPartition, Ticket,
};

use super::*;

const P1: PartitionId = PartitionId(1);

impl Story {
    fn limit(&mut self, partition: PartitionId, share: u16) {
        self.step(Input::Shares(vec![(self.map.layout().group_of(partition), Share(share))]));
    }

    fn limit_for(&mut self, span: Duration, partition: PartitionId, share: u16) {
        for _ in 0..span.as_millis() / 100 {
            self.limit(partition, share);
            self.wait_ms(100);
        }
    }

    fn keys(&self, partition: PartitionId) -> impl Iterator<Item = Key> + use<> {
        let catalog = self.map.catalog.clone();
        let keys = (0..).map(|n| Key::new("orders", format!("{n}")));
        keys.filter(move |key| catalog.partition_of_row(key) == partition)
    }

    /// Makes a thousand calls, each with a new key of the partition. Returns how many were sent.
    fn count_sent(&mut self, partition: PartitionId, request: impl Fn(Key) -> Request) -> usize {
        let (before, skipped) = (self.sent.len(), self.submitted as usize);
        for key in self.keys(partition).skip(skipped).take(1000) {
            self.submit(request(key).into());
        }
        self.sent.len() - before
    }
}

fn put_at(home: PartitionId) -> impl Fn(Key) -> Request {
    move |key| Request::Batch(Batch { home: Some(home), ..Batch::new().put(key, "paid") })
}

#[test]
fn only_calls_that_need_the_group_are_shed_and_batches_least() {
    let mut story = Story::new();
    story.limit_for(TIMEOUT, P0, 200);
    assert!((150..250).contains(&story.count_sent(P0, Request::Get)));
    assert!((550..650).contains(&story.count_sent(P0, put_at(P1))));
    assert!((550..650).contains(&story.count_sent(P1, put_at(P0))));
    assert!(story.sent.iter().all(|(_, call)| call.options.ticket.is_some_and(|it| it.0 <= 200)));
    assert_eq!(story.finished.len(), 3000 - story.sent.len());
    assert!(story.finished.values().all(|(_, response)| *response == busy(100)));
    assert_eq!(story.count_sent(P1, Request::Get), 1000);
    assert_eq!(story.count_sent(P1, put_at(P1)), 1000);
}

#[test]
fn offset_commits_and_built_in_tables_are_never_shed() {
    let mut story = Story::new();
    story.limit(P0, 1);
    let commit = OffsetCommit {
        group: "ledger".into(),
        member: "one".into(),
        stream: "payments".into(),
        partitions: vec![PartitionCommit {
            partition: StreamPartition(0),
            generation: Generation(1),
            expected: None,
            offset: Offset(1),
        }],
    };
    let with_offsets = |key| {
        Request::Batch(Batch {
            offset_commits: vec![commit.clone()],
            ..Batch::new().put(key, "paid")
        })
    };
    assert_eq!(story.count_sent(P0, with_offsets), 1000);
    assert_eq!(
        story.count_sent(P0, |key| Request::Get(Key::new("$group_settings", key.bytes))),
        1000
    );
}

#[test]
fn a_share_ends_when_it_is_whole_again_or_is_not_renewed() {
    let mut story = Story::new();
    story.limit(P0, 1);
    story.limit(P0, 1000);
    story.put();
    story.answer(committed());
    story.limit(P0, 1);
    story.wait_ms(500);
    story.put();
    assert_eq!(
        story.sent.iter().map(|(_, call)| call.options.ticket).collect::<Vec<_>>(),
        [None; 2]
    );
}

#[test]
fn a_short_overload_fails_nothing_and_held_calls_go_only_when_it_has_ended() {
    for end in [|story: &mut Story| story.limit(P0, 1000), |story: &mut Story| story.wait_ms(400)] {
        let mut story = Story::new();
        story.limit(P0, 1);
        for key in story.keys(P0).take(100) {
            story.submit(Request::Get(key).into());
        }
        assert_eq!(story.sent.len(), 0);
        story.limit_for(TIMEOUT / 2, P0, 999);
        assert_eq!((story.sent.len(), story.finished.len()), (0, 0));
        end(&mut story);
        story.wait_ms(100);
        assert_eq!((story.sent.len(), story.finished.len()), (100, 0));
        assert!(story.sent.iter().all(|(_, call)| call.options.ticket == Some(Ticket::LAST)));
    }
}

#[test]
fn a_call_that_a_node_refuses_is_held_too() {
    let mut story = Story::new();
    let call = story.put();
    story.limit(P0, 900);
    story.answer(busy(100));
    story.limit_for(TIMEOUT / 2, P0, 900);
    assert_eq!(story.sent.len(), 1);
    story.wait_ms(500);
    story.answer(committed());
    assert_eq!(story.response(call), Some(committed()));
}

#[test]
fn a_held_call_fails_as_busy_when_its_time_is_nearly_up() {
    let mut story = Story::new();
    let call = story.put();
    story.limit(P0, 900);
    story.answer(busy(100));
    story.limit_for(TIMEOUT * 4 / 5, P0, 900);
    assert_eq!(story.response(call), None);
    story.limit_for(TIMEOUT / 10, P0, 900);
    assert_eq!((story.response(call), story.sent.len()), (Some(busy(100)), 1));
}

#[test]
fn a_call_with_a_long_timeout_gets_through_an_overload_that_never_ends() {
    let mut story = Story::new();
    story.timeout = 12 * TIMEOUT;
    story.put();
    story.limit(P0, 100);
    story.answer(busy(100));
    story.limit_for(TIMEOUT, P0, 100);
    assert_eq!(story.sent.len(), 1);
    story.limit_for(TIMEOUT, P0, 100);
    assert_eq!((story.sent.len(), story.finished.len()), (2, 0));
}

#[test]
fn an_overload_counts_towards_the_next_unless_there_is_a_long_break() {
    for (break_ms, is_held) in [(3000, false), (3500, true)] {
        let mut story = Story::new();
        story.limit_for(TIMEOUT, P0, 1);
        story.limit(P0, 1000);
        story.wait_ms(break_ms);
        story.limit(P0, 1);
        story.count_sent(P0, Request::Get);
        assert_eq!(story.finished.is_empty(), is_held);
    }
}

#[test]
fn a_refusal_by_a_group_whose_overload_has_lasted_is_not_retried() {
    let mut story = Story::new();
    story.limit_for(TIMEOUT, P0, 900);
    let call = story.put();
    story.answer(busy(100));
    assert_eq!(story.response(call), Some(busy(100)));
}

#[test]
fn a_call_that_may_have_run_passes_any_share_and_stays_unknown_if_it_is_refused() {
    // At first other calls are held, and later they fail at once.
    for overloaded_for in [Duration::ZERO, TIMEOUT] {
        let mut story = Story::new();
        story.limit_for(overloaded_for, P0, 999);
        let call = story.put();
        story.limit(P0, 1);
        story.answer(unknown(UnknownOutcome::Interrupted));
        assert_eq!((story.sent.len(), story.sent[1].1.options.ticket), (2, Some(Ticket::FIRST)));
        while story.response(call).is_none() {
            story.limit(P0, 1);
            story.answer(busy(100));
            story.wait_ms(300);
        }
        assert_eq!(story.response(call), Some(unknown(UnknownOutcome::Interrupted)));
    }
}

#[test]
fn a_held_call_that_is_told_to_expire_is_never_sent_and_others_stay_held() {
    let mut story = Story::new();
    let [expired, _] = [P0, P1].map(|partition| {
        story.limit(partition, 999);
        let call = story.submit(Request::Get(story.keys(partition).next().unwrap()).into());
        story.answer(busy(100));
        call
    });
    story.step(Input::Expire(Arc::new([story.map.group_of(P0)].into())));
    assert_eq!(story.response(expired), Some(busy(100)));
    assert_eq!((story.sent.len(), story.finished.len()), (2, 1));
    story.wait_ms(600);
    assert_eq!((story.sent.len(), story.finished.len()), (3, 1));
}

#[test]
fn a_caller_that_repeats_a_refused_call_at_once_is_made_to_wait() {
    let mut story = Story::new();
    story.limit_for(TIMEOUT, P0, 900);
    story.put();
    story.answer(busy(100));
    story.put();
    story.wait_ms(249);
    assert_eq!(story.sent.len(), 1);
    story.wait_ms(2);
    assert_eq!(story.sent.len(), 2);
}
