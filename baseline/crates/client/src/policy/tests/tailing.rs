//! A tail resumes at exactly the next offset.

use kore_model::{Offset, StreamPartition};
use kore_wire::{Page, Position, Start};

use super::*;
use crate::policy::Subscriptions;

fn at(partition: u32, offset: u64) -> Position {
    Position { partition: StreamPartition(partition), start: Start::Offset(Offset(offset)) }
}

fn page(partition: u32, first: u64, next: u64) -> Page {
    let (partition, first, next) = (StreamPartition(partition), Offset(first), Offset(next));
    Page { partition, first, next, end: next, batches: Default::default() }
}

#[test]
fn a_partition_that_moves_resumes_where_it_was_and_leaves_the_others_be() {
    let mut tail = Subscriptions::new([at(0, 0), at(1, 0)]);
    let old = tail.assign(|_| Some(A)).remove(0).id;
    assert!(tail.take(old, &page(0, 0, 5)));
    tail.stop(old, StreamPartition(0));
    assert_eq!(tail.assign(|_| None), []);

    let new = tail.assign(|_| Some(B)).remove(0);
    assert_eq!((new.node, &new.from[..]), (B, &[at(0, 5)][..]));
    assert!(!tail.take(old, &page(0, 5, 6)), "a straggler from the old leader");
    assert!(tail.take(new.id, &page(0, 5, 6)));
    assert!(tail.take(old, &page(1, 0, 1)));
}

#[test]
fn a_subscription_that_skips_or_repeats_is_opened_again() {
    for wrong in [page(0, 6, 7), page(0, 4, 7)] {
        let mut tail = Subscriptions::new([at(0, 5)]);
        let id = tail.assign(|_| Some(A))[0].id;
        assert!(!tail.take(id, &wrong));
        assert_eq!(tail.node(id), None);
        assert_eq!(tail.assign(|_| Some(A))[0].from, [at(0, 5)]);
    }
}

#[test]
fn a_time_becomes_an_offset_with_the_first_page() {
    let mut tail = Subscriptions::new([Position { start: Start::OLDEST, ..at(0, 0) }]);
    let id = tail.assign(|_| Some(A))[0].id;
    assert!(tail.take(id, &page(0, 40, 40)));
    tail.close(id);
    assert_eq!(tail.assign(|_| Some(B))[0].from, [at(0, 40)]);
}

#[test]
fn partitions_that_trickle_in_do_not_each_keep_a_subscription() {
    let mut tail = Subscriptions::new((0..100).map(|partition| at(partition, 0)));
    let arrive = |last| tail.assign(|partition| (partition.0 <= last).then_some(A))[0].id;
    let opened: Vec<_> = (0..100).map(arrive).collect();
    assert!(tail.all_are_served());
    assert!(opened.into_iter().filter_map(|id| tail.node(id)).count() <= 4);
}
