//! Batches of a hot home go to a remote coordinator for as long as that home says so.

use super::*;

impl Story {
    /// The coordinator that the latest copy named.
    fn coordinator(&self) -> Option<PartitionId> {
        self.sent.last().expect("a copy was sent").1.options.coordinator
    }

    /// Commits a batch whose home is partition 0, and returns its coordinator.
    fn commit_one(&mut self) -> Option<PartitionId> {
        self.put();
        self.answer(committed());
        self.coordinator()
    }
}

#[test]
fn one_batch_renews_the_hint_and_without_an_answer_it_lapses() {
    let mut story = Story::new();
    let participant = Some(story.map.catalog.partition_of_key(b"7"));
    assert_eq!(story.commit_one(), None);
    story.step(Input::HotPartitions(vec![P0]));
    assert_eq!(story.commit_one(), participant);

    story.wait_ms(5000);
    assert_eq!([story.commit_one(), story.commit_one()], [None, participant]);
    story.wait_ms(3000);
    assert_eq!([story.commit_one(), story.commit_one()], [None, None]);
}

#[test]
fn the_hint_lasts_while_home_is_too_busy_to_decide_the_batch_that_renews_it() {
    let mut story = Story::new();
    story.step(Input::HotPartitions(vec![P0]));
    for _ in 0..3 {
        story.wait_ms(6000);
        story.put();
        assert_eq!(story.coordinator(), None);
        assert!(story.commit_one().is_some());
    }
}

#[test]
fn a_batch_that_is_sent_home_goes_there_at_once_and_alone() {
    let mut story = Story::new();
    story.step(Input::HotPartitions(vec![P0]));
    let call = story.put();
    story.answer(not_leader(None));
    assert_eq!((story.sent_to(), story.coordinator()), (vec![A, A], None));
    story.answer(committed());
    assert_eq!(story.response(call), Some(committed()));
    assert_eq!(story.dispatcher.stats().metadata_refreshes, 0);
    assert!(story.commit_one().is_some());
}

#[test]
fn a_batch_that_one_coordinator_refuses_as_busy_goes_to_another() {
    let mut story = Story::new();
    story.step(Input::HotPartitions(vec![P0]));
    let put = |batch: Batch, key: u32| batch.put(Key::new("orders", key.to_string()), "paid");
    story.commit(Batch { home: Some(P0), ..(0..10).fold(Batch::new(), put) });
    let first = story.coordinator();
    story.answer(busy(20));
    story.wait_ms(100);
    assert_eq!(story.sent.len(), 2);
    assert!(story.coordinator().is_some() && story.coordinator() != first);
}
