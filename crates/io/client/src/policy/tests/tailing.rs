//! A tail resumes at exactly the next offset.

use kore_model::{Offset, StreamPartition};
use kore_wire::{Page, ReadPosition, Start, TailRole};

use super::*;
use crate::policy::TailSubscriptions;

fn at(partition: u32, offset: u64) -> ReadPosition {
    ReadPosition { partition: StreamPartition(partition), start: Start::Offset(Offset(offset)) }
}

fn page(partition: u32, first: u64, next: u64) -> Page {
    let (partition, first, next) = (StreamPartition(partition), Offset(first), Offset(next));
    Page { partition, first, next, end: next, batches: Default::default() }
}

#[test]
fn a_partition_that_moves_resumes_where_it_was_and_leaves_the_others_be() {
    let mut tail = TailSubscriptions::new([at(0, 0), at(1, 0)]);
    let old = tail.assign(|_| Some(A)).remove(0).id;
    assert!(tail.accept_page(old, &page(0, 0, 5)));
    tail.stop(old, StreamPartition(0));
    assert_eq!(tail.assign(|_| None), []);

    let new = tail.assign(|_| Some(B)).remove(0);
    assert_eq!((new.node, &new.from[..]), (B, &[at(0, 5)][..]));
    assert!(!tail.accept_page(old, &page(0, 5, 6)), "a straggler from the old leader");
    assert!(tail.accept_page(new.id, &page(0, 5, 6)));
    assert!(tail.accept_page(old, &page(1, 0, 1)));
}

#[test]
fn a_silent_subscription_loses_only_the_partitions_that_have_another_leader() {
    let mut tail = TailSubscriptions::new([at(0, 0), at(1, 0), at(2, 0)]);
    let old = tail.assign(|_| Some(A))[0].id;
    tail.mark_silent(old);
    let moved = tail.assign(|partition| [Some(A), None, Some(B)][partition.0 as usize]).remove(0);
    assert_eq!((moved.node, moved.from), (B, vec![at(2, 0)]));
    assert!(!tail.all_are_served());

    tail.mark_live(old);
    assert!(tail.accept_page(old, &page(1, 0, 1)) && tail.all_are_served());
}

#[test]
fn a_partition_goes_to_a_preferred_follower_once_and_back_to_its_leader_if_that_falls_silent() {
    let mut tail = TailSubscriptions::new([at(0, 0), at(1, 0)]);
    let leader = tail.assign(|_| Some(A))[0].id;
    assert!(tail.accept_page(leader, &page(0, 0, 5)));
    tail.prefer_follower(leader, StreamPartition(0), B);
    tail.stop(leader, StreamPartition(0));
    let guest = tail.assign(|_| Some(A)).remove(0);
    assert_eq!((guest.node, guest.role, guest.from), (B, TailRole::Follower, vec![at(0, 5)]));
    assert!(tail.accept_page(guest.id, &page(0, 5, 8)));

    tail.mark_silent(guest.id);
    let back = tail.assign(|_| Some(A)).remove(0);
    assert_eq!((back.node, back.role, back.from), (A, TailRole::Leader, vec![at(0, 8)]));
}

#[test]
fn a_subscription_that_skips_or_repeats_is_opened_again() {
    for wrong in [page(0, 6, 7), page(0, 4, 7)] {
        let mut tail = TailSubscriptions::new([at(0, 5)]);
        let id = tail.assign(|_| Some(A))[0].id;
        assert!(!tail.accept_page(id, &wrong));
        assert_eq!(tail.node(id), None);
        assert_eq!(tail.assign(|_| Some(A))[0].from, [at(0, 5)]);
    }
}

#[test]
fn a_time_becomes_an_offset_with_the_first_page() {
    let mut tail = TailSubscriptions::new([ReadPosition { start: Start::OLDEST, ..at(0, 0) }]);
    let id = tail.assign(|_| Some(A))[0].id;
    assert!(tail.accept_page(id, &page(0, 40, 40)));
    tail.close(id);
    assert_eq!(tail.assign(|_| Some(B))[0].from, [at(0, 40)]);
}

#[test]
fn partitions_that_trickle_in_do_not_each_keep_a_subscription() {
    let mut tail = TailSubscriptions::new((0..100).map(|partition| at(partition, 0)));
    let arrive = |last| tail.assign(|partition| (partition.0 <= last).then_some(A))[0].id;
    let opened: Vec<_> = (0..100).map(arrive).collect();
    assert!(tail.all_are_served());
    assert!(opened.into_iter().filter_map(|id| tail.node(id)).count() <= 4);
}

#[test]
fn a_failover_does_not_reopen_the_partitions_of_a_healthy_node() {
    for fail in [TailSubscriptions::close, TailSubscriptions::mark_silent] {
        let mut tail = TailSubscriptions::new((0..5).map(|partition| at(partition, 0)));
        for last in 0..4 {
            tail.assign(|partition| (partition.0 <= last).then_some(A));
        }
        let failed = tail.assign(|_| Some(B))[0].id;
        fail(&mut tail, failed);
        assert_eq!(tail.assign(|_| Some(A))[0].from, [at(4, 0)]);
    }
}

#[test]
fn a_partition_is_not_redirected_to_a_follower_whose_node_is_silent() {
    let mut tail = TailSubscriptions::new([at(0, 0), at(1, 0)]);
    let leader = |partition: StreamPartition| Some([A, B][partition.0 as usize]);
    let opened = tail.assign(leader);
    tail.mark_silent(opened[1].id);
    tail.prefer_follower(opened[0].id, StreamPartition(0), B);
    tail.stop(opened[0].id, StreamPartition(0));
    assert_eq!(tail.assign(leader)[0].node, A);
}
