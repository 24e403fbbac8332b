//! What a transaction's commit does to an offset that others have changed meanwhile.

use kore_model::group::GroupError;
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

/// Gives the partition a new owner, which publishes its first two events. Returns the old owner's
/// producer, which has staged the same first event.
fn overtake(host: &Host) -> Producer<'_> {
    let [zombie, owner] = ["a", "b"].map(|id| Producer::new(host, id));
    zombie.add(0).and_then(|()| zombie.put(0, "a")).unwrap();
    let key = TransactionKey::of_group(TransactionTable::GroupOwners, "group", STREAM, INPUT);
    let assign = TransactionBatch::default().put(key, GroupTable::owner("new", Generation(2)));
    run(host.call(TransactionRequest::Batch(assign)));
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
    host.rig().generation = Generation(3);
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
    host.rig().generation = Generation(3);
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
#[should_panic(expected = "known issue 2352")]
fn an_owners_pool_that_names_no_member_commits_out_of_order() {
    let host = Host::new();
    overtake(&host);
    for (id, letter, offset) in [("d", "d", 4), ("c", "c", 3)] {
        let producer = Producer::new(&host, id);
        producer.add(0).and_then(|()| producer.put(0, letter)).unwrap();
        _ = run(producer.send_offset_of(offset, false)).and_then(|()| run(producer.end(true)));
    }
    assert_eq!(letters(&host), "abdc", "known issue 2352");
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
    let replay = |by: &Producer, first, letter, offset| {
        by.add(0).and_then(|()| by.put(first, letter))?;
        run(by.send_offset_of(offset, false)).and_then(|()| run(by.end(true)))
    };
    let refused = Err(GroupError::StaleGeneration.into());
    // A zombie that shares the owner's ID may take it only now.
    assert_eq!(replay(&Producer::new(&host, "b"), 0, "x", 1), refused);

    let owner = Producer::new(&host, "b");
    for (first, (letter, offset)) in
        [("c", 3), ("a", 1), ("b", 2), ("b", 2), ("a", 1)].into_iter().enumerate()
    {
        assert_eq!(replay(&owner, first, letter, offset), Ok(()));
    }
    assert_eq!((run(zombie.send_offset_of(1, false)), &*letters(&host)), (refused, "abcabba"));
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
