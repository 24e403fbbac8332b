//! A client sends an overloaded group only the share of calls that it takes.

use kore_model::{
    Generation, Offset, OffsetCommit, PartitionCommit, Share, StreamPartition, Ticket,
};

use super::*;

const P1: PartitionId = PartitionId(1);

impl Story {
    fn limit(&mut self, partition: PartitionId, share: u16) {
        self.step(Input::Shares(vec![(self.map.layout().group_of(partition), Share(share))]));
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
    story.limit(P0, 200);
    assert!((150..250).contains(&story.count_sent(P0, Request::Get)));
    assert!((550..650).contains(&story.count_sent(P0, put_at(P1))));
    assert!((550..650).contains(&story.count_sent(P1, put_at(P0))));
    assert!(story.sent.iter().all(|(_, call)| call.options.ticket.is_some_and(|it| it.0 <= 200)));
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
fn a_refusal_by_an_overloaded_group_is_not_retried() {
    let mut story = Story::new();
    let call = story.put();
    story.limit(P0, 900);
    story.answer(busy(100));
    assert_eq!(story.response(call), Some(busy(100)));
}

#[test]
fn a_call_that_may_have_run_passes_any_share_and_stays_unknown_if_it_is_refused() {
    let mut story = Story::new();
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

#[test]
fn a_caller_that_repeats_a_refused_call_at_once_is_made_to_wait() {
    let mut story = Story::new();
    story.put();
    story.limit(P0, 900);
    story.answer(busy(100));
    story.put();
    story.wait_ms(249);
    assert_eq!(story.sent.len(), 1);
    story.wait_ms(2);
    assert_eq!(story.sent.len(), 2);
}
