//! What a transaction's commit does to an offset that others have changed meanwhile.

use kore_model::group::{GroupError, MemberIdentity};
use kore_model::{Generation, GroupTable, Response};

use super::*;

fn committed(host: &Host) -> u64 {
    let key = TransactionKey::of_group(TransactionTable::GroupOffsets, "group", STREAM, INPUT);
    let Response::Row(Some(row)) = run(host.call(TransactionRequest::Get(key))) else { panic!() };
    CommittedOffset::decode(&row.value).offset.0
}

#[test]
fn a_pool_of_producers_leaves_the_greater_offset_in_whichever_order_it_commits() {
    for order in [[0, 1], [1, 0]] {
        let host = Host::new();
        let pool = ["a", "b"].map(|id| Producer::new(&host, id));
        let send = |nth: usize| run(pool[nth].send_offset_of([10, 20][nth], true)).unwrap();
        (0..2).for_each(send);
        for nth in order {
            // A retry of the offset must not make it the later one.
            send(nth);
            run(pool[nth].end(true)).unwrap();
        }
        assert_eq!(committed(&host), 20);

        run(pool[0].send_offset_of(5, true)).and_then(|()| run(pool[0].end(true))).unwrap();
        assert_eq!(committed(&host), 5, "a later transaction may rewind");
    }
}

#[test]
fn a_commit_needs_no_answer_from_its_groups_coordinator() {
    let host = Host::new();
    let pool = [("a", 2), ("b", 1)].map(|(id, offset)| {
        let it = Producer::new(&host, id);
        it.add(0).and_then(|()| it.put(0, id)).unwrap();
        run(it.send_offset_of(offset, false)).unwrap();
        it
    });
    host.rig().is_away_from_groups = true;
    assert_eq!(pool.map(|it| run(it.end(true))), [Ok(()), Ok(())]);
    assert_eq!((committed(&host), &*letters(&host)), (2, "ab"));
}

#[test]
fn a_full_node_takes_the_first_offset_of_a_transaction_that_is_open() {
    let host = Host::new();
    let [open, idle] = ["a", "b"].map(|id| Producer::new(&host, id));
    open.add(0).and_then(|()| open.put(0, "a")).unwrap();
    host.rig().is_full = true;
    assert!(matches!(run(idle.send_offset(true)), Err(TransactionError::Refused(_))));
    run(open.send_offset(false)).and_then(|()| run(open.end(true))).unwrap();
    assert_eq!((committed(&host), &*letters(&host)), (1, "a"));
}

#[test]
fn a_transaction_whose_row_is_from_before_cluster_version_7_commits() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    producer.add(0).and_then(|()| producer.put(0, "a")).unwrap();
    run(producer.send_offset(false)).unwrap();
    let old = postcard::to_stdvec(&run(producer.coordinator.describe()).unwrap().unwrap());
    let key = TransactionKey::of_id(TransactionTable::Ids, "a");
    run(host.call(TransactionRequest::Batch(TransactionBatch::default().put(key, old.unwrap()))));
    assert_eq!(run(producer.end(true)), Err(TransactionError::MayBeLate));
    assert_eq!((run(producer.end(true)), committed(&host), &*letters(&host)), (Ok(()), 1, "a"));
}

/// Writes what a coordinator does when the partition's owner departs, and another member gets it.
fn hand_over(host: &Host, how: Option<Departure>, to: &str) {
    let key = |table| TransactionKey::of_group(table, "group", STREAM, INPUT);
    let mut batch = TransactionBatch::default()
        .put(key(TransactionTable::GroupOwners), GroupTable::owner(to, Generation(2)))
        .with(key(TransactionTable::Tokens), TransactionPart::Delete);
    if let Some(how) = how {
        batch = batch.put_with_ttl(how.key("group"), "", ID_LIFETIME);
    }
    host.rig().pass(Duration::from_secs(1));
    run(host.call(TransactionRequest::Batch(batch)));
    host.rig().pass(Duration::from_secs(1));
}

/// Commits a letter and an offset. The producer has sent `sent` letters before.
fn pay(by: &Producer, sent: usize, letter: &str, offset: u64) -> Outcome {
    by.add(0).and_then(|()| by.put(sent, letter))?;
    run(by.send_offset_of(offset, false)).and_then(|()| run(by.end(true)))
}

const REFUSED: Outcome = Err(TransactionError::Group(GroupError::StaleGeneration));

/// Gives the partition a new owner, which publishes its first two events. Returns the old owner's
/// producer, which has staged the same first event.
fn overtake(host: &Host) -> Producer<'_> {
    let [zombie, owner] = ["a", "b"].map(|id| Producer::new(host, id));
    zombie.add(0).and_then(|()| zombie.put(0, "a")).unwrap();
    hand_over(host, Some(Departure::Removed), "new");
    owner.add(0).and_then(|()| owner.put(0, "ab")).unwrap();
    run(owner.send_offset_of(2, false)).and_then(|()| run(owner.end(true))).unwrap();
    zombie
}

#[test]
fn an_offset_that_names_no_member_is_refused_unless_it_is_past_the_owners() {
    let host = Host::new();
    let zombie = overtake(&host);
    for offset in [1, 2] {
        assert_eq!(
            run(zombie.send_offset_of(offset, false)),
            Err(GroupError::StaleGeneration.into())
        );
    }
}

#[test]
fn a_zombie_that_names_no_member_is_refused_while_its_successor_is_stopped() {
    let host = Host::new();
    let zombie = overtake(&host);
    delete(&host, TransactionKey::of_group(TransactionTable::GroupOwners, "group", STREAM, INPUT));
    for offset in [1, 2] {
        assert_eq!(
            run(zombie.send_offset_of(offset, false)),
            Err(GroupError::StaleGeneration.into())
        );
    }
}

#[test]
fn a_zombie_that_is_overtaken_after_it_has_sent_its_offset_publishes_nothing() {
    for (processed, offset) in [("c", 3), ("cd", 4)] {
        let host = Host::new();
        let (zombie, owner) = (overtake(&host), Producer::new(&host, "b"));
        run(zombie.send_offset_of(3, false)).unwrap();
        owner.add(0).and_then(|()| owner.put(0, processed)).unwrap();
        run(owner.send_offset_of(offset, false)).and_then(|()| run(owner.end(true))).unwrap();
        assert_eq!(run(zombie.end(true)), Err(TransactionError::Fenced));
        assert_eq!(letters(&host), format!("ab{processed}"));
    }
}

#[test]
fn a_zombie_that_was_overtaken_publishes_nothing_after_its_successor_has_stopped() {
    let host = Host::new();
    let (zombie, owner) = (overtake(&host), Producer::new(&host, "b"));
    run(zombie.send_offset_of(3, false)).unwrap();
    owner.add(0).and_then(|()| owner.put(0, "c")).unwrap();
    run(owner.send_offset_of(3, false)).and_then(|()| run(owner.end(true))).unwrap();
    delete(&host, TransactionKey::of_group(TransactionTable::GroupOwners, "group", STREAM, INPUT));
    assert_eq!((run(zombie.end(true)), &*letters(&host)), (Err(TransactionError::Fenced), "abc"));
}

#[test]
fn a_zombie_that_takes_a_shared_id_after_its_successor_has_restarted_is_refused() {
    let host = Host::new();
    overtake(&host);
    delete(&host, TransactionKey::of_group(TransactionTable::Tokens, "group", STREAM, INPUT));
    let zombie = Producer::new(&host, "b");
    zombie.add(0).and_then(|()| zombie.put(0, "a")).unwrap();
    assert_eq!(run(zombie.send_offset_of(1, false)), Err(GroupError::StaleGeneration.into()));
}

#[test]
fn an_owners_pool_that_names_no_member_commits_out_of_order() {
    let host = Host::new();
    let start = |ids: [&'static str; 2]| ids.map(|id| Producer::new(&host, id));
    let pay_two = |pool: &[Producer; 2], sent| {
        let paid = letters(&host).len() as u64;
        assert_eq!(pay(&pool[1], sent, "b", paid + 2), Ok(()));
        assert_eq!(pay(&pool[0], sent, "a", paid + 1), Ok(()));
    };
    let pool = start(["a", "b"]);
    hand_over(&host, None, "first");
    pay_two(&pool, 0);
    let pool = start(["c", "d"]);
    hand_over(&host, Some(Departure::Released), "added");
    pay_two(&pool, 0);
    hand_over(&host, Some(Departure::Left), "restarted with new IDs");
    let pool = start(["e", "f"]);
    pay_two(&pool, 0);
    hand_over(&host, Some(Departure::Removed), "joined again");
    (1..3).for_each(|sent| pay_two(&pool, sent));
    let pool = start(["e", "f"]);
    hand_over(&host, Some(Departure::Removed), "restarted after a crash");
    (0..2).for_each(|sent| pay_two(&pool, sent));
    assert_eq!(letters(&host), "ba".repeat(7));
}

#[test]
fn a_transaction_that_names_no_member_commits_after_its_consumers_auto_commit() {
    let host = Host::new();
    overtake(&host);
    let auto_commit = |offset| {
        let key = TransactionKey::of_group(TransactionTable::GroupOffsets, "group", STREAM, INPUT);
        let put = TransactionBatch::default().put(key, CommittedOffset::at(offset).encode());
        run(host.call(TransactionRequest::Batch(put)));
    };
    let producer = Producer::new(&host, "c");
    auto_commit(Offset(3));
    producer.add(0).and_then(|()| producer.put(0, "c")).unwrap();
    run(producer.send_offset_of(3, false)).unwrap();
    auto_commit(Offset(5));
    assert_eq!((run(producer.end(true)), committed(&host)), (Ok(()), 5));
    assert_eq!((pay(&producer, 1, "d", 4), &*letters(&host)), (Ok(()), "abcd"));
}

#[test]
#[should_panic(expected = "known issue 3200")]
fn a_pool_of_new_ids_commits_its_first_transactions_out_of_order_after_a_crash() {
    let host = Host::new();
    overtake(&host);
    for (id, letter, offset) in [("d", "d", 4), ("c", "c", 3)] {
        _ = pay(&Producer::new(&host, id), 0, letter, offset);
    }
    assert_eq!(letters(&host), "abdc", "known issue 3200");
}

#[test]
#[should_panic(expected = "known issue 5152")]
fn a_successor_commits_a_record_with_a_position_that_has_not_moved_since_a_crash() {
    let host = Host::new();
    overtake(&host);
    hand_over(&host, Some(Departure::Removed), "successor");
    assert_eq!(pay(&Producer::new(&host, "c"), 0, "t", 2), Ok(()), "known issue 5152");
}

#[test]
fn a_zombie_that_names_no_member_is_refused_however_it_lost_its_partition() {
    for (how, has_committed) in Departure::ALL.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let host = Host::new();
        let [zombie, owner] = ["a", "b"].map(|id| Producer::new(&host, id));
        hand_over(&host, None, "old");
        if has_committed {
            pay(&zombie, 0, "a", 1).unwrap();
        } else if how == Departure::Released {
            zombie.begin();
        }
        hand_over(&host, Some(how), "new");
        pay(&owner, 0, "b", 2).unwrap();
        assert_eq!(pay(&zombie, has_committed.into(), "b", 2), REFUSED, "{how:?}");
    }
}

#[test]
fn a_zombies_pool_is_refused_though_its_successor_has_taken_another_of_its_ids() {
    let host = Host::new();
    let [first, zombie] = ["a", "b"].map(|id| Producer::new(&host, id));
    hand_over(&host, None, "old");
    pay(&first, 0, "a", 1).and_then(|()| pay(&zombie, 0, "b", 2)).unwrap();
    hand_over(&host, Some(Departure::Removed), "new");
    let owner = Producer::new(&host, "a");
    pay(&owner, 0, "c", 3).and_then(|()| pay(&owner, 1, "d", 4)).unwrap();
    assert_eq!((pay(&zombie, 1, "c", 3), &*letters(&host)), (REFUSED, "abcd"));
}

#[test]
fn a_zombie_is_refused_though_its_member_has_got_the_partition_back() {
    let host = Host::new();
    let [zombie, owner] = ["a", "b"].map(|id| Producer::new(&host, id));
    hand_over(&host, None, "old");
    pay(&zombie, 0, "a", 1).unwrap();
    hand_over(&host, Some(Departure::Released), "new");
    pay(&owner, 0, "bc", 3).unwrap();
    hand_over(&host, Some(Departure::Released), "old");
    assert_eq!((pay(&zombie, 1, "b", 2), &*letters(&host)), (REFUSED, "abc"));
}

/// Like [`pay`], but it names the member. It is the producer's first transaction.
fn pay_as(member: &str, by: &Producer, letter: &str, offset: u64) -> Outcome {
    by.add(0).and_then(|()| by.put(0, letter))?;
    let identity =
        MemberIdentity { member: member.into(), generation: Generation(2), instance: None };
    send_position(by, Some(identity), INPUT, offset).and_then(|()| run(by.end(true)))
}

/// Sends an offset for a second partition of the input.
fn send_other_position(by: &Producer, offset: u64) -> Outcome {
    by.begin();
    send_position(by, None, StreamPartition(INPUT.0 + 1), offset)
}

fn send_position(
    by: &Producer,
    member: Option<MemberIdentity>,
    partition: StreamPartition,
    offset: u64,
) -> Outcome {
    let partition = StreamPartitionRef { stream: "out".into(), partition };
    let offset = CommittedOffset::at(Offset(offset));
    let offsets = [TransactionOffset { partition, stream_id: STREAM, offset }];
    let Producer { coordinator, connection, epoch, .. } = by;
    run(coordinator.add_offsets(connection, *epoch, false, "group".into(), member, &offsets))
}

#[test]
fn a_zombie_is_refused_after_its_partition_comes_back_from_an_owner_that_named_its_member() {
    let host = Host::new();
    let [zombie, owner] = ["a", "b"].map(|id| Producer::new(&host, id));
    hand_over(&host, None, "old");
    pay(&zombie, 0, "a", 1).unwrap();
    hand_over(&host, Some(Departure::Released), "new");
    pay_as("new", &owner, "bc", 3).unwrap();
    hand_over(&host, Some(Departure::Released), "old");
    assert_eq!((pay(&zombie, 1, "b", 2), &*letters(&host)), (REFUSED, "abc"));
}

#[test]
fn a_pool_in_which_only_one_producer_names_the_member_commits_out_of_order() {
    let host = Host::new();
    let [unnamed, named] = ["a", "b"].map(|id| Producer::new(&host, id));
    hand_over(&host, Some(Departure::Removed), "owner");
    pay(&unnamed, 0, "a", 1).and_then(|()| pay_as("owner", &named, "c", 3)).unwrap();
    assert_eq!((pay(&unnamed, 1, "b", 2), &*letters(&host)), (Ok(()), "acb"));
}

/// A zombie repeats the owner's event, and sends this position in a partition that no transaction has
/// committed.
fn repeat_with_uncommitted_position(position: u64) -> (Outcome, String) {
    let host = Host::new();
    hand_over(&host, Some(Departure::Removed), "new");
    pay(&Producer::new(&host, "b"), 0, "a", 1).unwrap();
    let zombie = Producer::new(&host, "a");
    send_other_position(&zombie, position).unwrap();
    (pay(&zombie, 0, "a", 1), letters(&host))
}

#[test]
fn a_zombie_is_refused_though_it_also_sends_its_position_in_an_empty_partition() {
    for position in [0, u64::MAX] {
        assert_eq!(repeat_with_uncommitted_position(position), (REFUSED, "a".into()));
    }
}

#[test]
#[should_panic(expected = "known issue 4602")]
fn a_zombie_is_refused_though_it_also_sends_an_idle_position_that_no_transaction_has_committed() {
    assert_eq!(repeat_with_uncommitted_position(7).1, "a", "known issue 4602");
}

/// Kore gets the same requests as in the test above, apart from the record.
#[test]
fn a_pool_that_sends_all_its_positions_commits_the_first_events_of_a_second_partition() {
    let host = Host::new();
    hand_over(&host, Some(Departure::Removed), "new");
    pay(&Producer::new(&host, "b"), 0, "a", 1).unwrap();
    let second = Producer::new(&host, "a");
    send_other_position(&second, 7).unwrap();
    assert_eq!((pay(&second, 0, "b", 1), &*letters(&host)), (Ok(()), "ab"));
}

/// Writes a row of the second partition, as the group's coordinator would.
fn put_other(host: &Host, table: TransactionTable, value: impl Into<bytes::Bytes>) {
    let key = TransactionKey::of_group(table, "group", STREAM, StreamPartition(INPUT.0 + 1));
    run(host.call(TransactionRequest::Batch(TransactionBatch::default().put(key, value))));
}

/// Commits the second partition's offset outside a transaction.
fn commit_other(host: &Host, offset: u64) {
    put_other(host, TransactionTable::GroupOffsets, CommittedOffset::at(Offset(offset)).encode());
}

fn assign_other(host: &Host, to: &str) {
    put_other(host, TransactionTable::GroupOwners, GroupTable::owner(to, Generation(2)));
}

/// The owner's rows are written again at each rebalance, so it looks as if the member began at 7.
#[test]
fn a_producer_that_has_reconnected_commits_its_members_auto_committed_events_after_a_rebalance() {
    let host = Host::new();
    hand_over(&host, None, "owner");
    assign_other(&host, "owner");
    pay(&Producer::new(&host, "a"), 0, "a", 1).unwrap();
    let reconnected = Producer::new(&host, "a");
    commit_other(&host, 7);
    // Another member has joined and left, and both partitions stay where they were.
    hand_over(&host, Some(Departure::Left), "owner");
    assign_other(&host, "owner");
    send_other_position(&reconnected, 7).unwrap();
    assert_eq!((pay(&reconnected, 0, "b", 1), &*letters(&host)), (Ok(()), "ab"));
}

#[test]
fn a_new_owner_that_sends_an_idle_position_commits_after_its_consumers_auto_commit() {
    let host = Host::new();
    hand_over(&host, None, "old");
    pay(&Producer::new(&host, "a"), 0, "a", 1).unwrap();
    hand_over(&host, Some(Departure::Removed), "new");
    let busy = StreamPartition(INPUT.0 + 1);
    let key = TransactionKey::of_group(TransactionTable::GroupOffsets, "group", STREAM, busy);
    let auto_commit = TransactionBatch::default().put(key, CommittedOffset::at(Offset(1)).encode());
    run(host.call(TransactionRequest::Batch(auto_commit)));
    let owner = Producer::new(&host, "b");
    send_other_position(&owner, 1).unwrap();
    assert_eq!((pay(&owner, 0, "b", 1), &*letters(&host)), (Ok(()), "ab"));
}

#[test]
fn a_zombie_is_refused_though_it_also_sends_its_position_in_an_idle_partition() {
    let host = Host::new();
    let [zombie, owner] = ["a", "b"].map(|id| Producer::new(&host, id));
    let send_idle_position = || send_other_position(&zombie, 7);
    hand_over(&host, None, "old");
    send_idle_position().and_then(|()| pay(&zombie, 0, "a", 1)).unwrap();
    hand_over(&host, Some(Departure::Removed), "new");
    pay(&owner, 0, "b", 2).and_then(|()| send_idle_position()).unwrap();
    assert_eq!((pay(&zombie, 1, "b", 2), &*letters(&host)), (REFUSED, "ab"));
}

#[test]
#[should_panic(expected = "known issue 3251")]
fn a_zombie_that_takes_its_id_after_its_member_has_left_is_refused() {
    let host = Host::new();
    hand_over(&host, Some(Departure::Left), "new");
    pay(&Producer::new(&host, "b"), 0, "ab", 2).unwrap();
    _ = pay(&Producer::new(&host, "a"), 0, "a", 1);
    assert_eq!(letters(&host), "ab", "known issue 3251");
}

#[test]
fn an_owner_repeats_nothing_that_a_zombie_has_committed_first() {
    let host = Host::new();
    let zombie = Producer::new(&host, "a");
    hand_over(&host, Some(Departure::Left), "new");
    let owner = Producer::new(&host, "b");
    pay(&zombie, 0, "a", 1).and_then(|()| pay(&zombie, 1, "b", 2)).unwrap();
    assert_eq!((pay(&owner, 0, "a", 1), &*letters(&host)), (REFUSED, "ab"));
}

#[test]
fn an_owner_that_names_no_member_may_go_back_straight_after_a_clean_restart() {
    let host = Host::new();
    let [zombie, owner] = ["a", "b"].map(|id| Producer::new(&host, id));
    hand_over(&host, Some(Departure::Left), "new");
    pay(&owner, 0, "ab", 2).unwrap();
    hand_over(&host, Some(Departure::Left), "restarted");
    let owner = Producer::new(&host, "b");
    for (sent, (letter, offset)) in [("a", 1), ("b", 2), ("b", 2), ("a", 1)].into_iter().enumerate()
    {
        assert_eq!(pay(&owner, sent, letter, offset), Ok(()));
    }
    assert_eq!((pay(&zombie, 0, "a", 1), &*letters(&host)), (REFUSED, "ababba"));
}

#[test]
fn records_that_follow_an_offset_which_the_owner_has_reached_commit_only_with_a_later_one() {
    let host = Host::new();
    overtake(&host);
    let commit = |sent: &str, later: &[u64]| {
        let producer = Producer::new(&host, "c");
        producer.begin();
        run(producer.send_offset_of(2, false))?;
        run(producer.send_offset_of(2, false))?;
        if !sent.is_empty() {
            producer.add(0).and_then(|()| producer.put(0, sent))?;
        }
        later.iter().try_for_each(|&it| run(producer.send_offset_of(it, false)))?;
        run(producer.end(true))
    };
    assert_eq!(
        [commit("b", &[]), commit("", &[]), commit("c", &[3])],
        [Err(TransactionError::Fenced), Ok(()), Ok(())]
    );
    assert_eq!(letters(&host), "abc");
}

#[test]
fn an_owner_that_names_no_member_may_go_back_from_an_offset_that_it_committed() {
    let host = Host::new();
    let zombie = overtake(&host);
    // A zombie that shares the owner's ID may take it only now.
    assert_eq!(pay(&Producer::new(&host, "b"), 0, "x", 1), REFUSED);

    let owner = Producer::new(&host, "b");
    for (first, (letter, offset)) in
        [("c", 3), ("a", 1), ("b", 2), ("b", 2), ("a", 1)].into_iter().enumerate()
    {
        assert_eq!(pay(&owner, first, letter, offset), Ok(()));
    }
    assert_eq!((run(zombie.send_offset_of(1, false)), &*letters(&host)), (REFUSED, "abcabba"));
}

#[test]
#[should_panic(expected = "known issue 1220")]
fn a_zombie_that_names_no_member_and_is_ahead_of_the_owner_publishes_nothing_twice() {
    let host = Host::new();
    let zombie = overtake(&host);
    zombie.put(1, "bc").unwrap();
    _ = run(zombie.send_offset_of(3, false)).and_then(|()| run(zombie.end(true)));
    assert_eq!(letters(&host), "ab", "known issue 1220");
}
