//! What a transaction's commit does to an offset that others have changed meanwhile.

use kore_model::Response;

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

/// Gives an open transaction's row the ending that cluster version 7 wrote for an offset that named no member.
fn store_as_version_7(host: &Host, owner: Option<u64>, is_suspect: bool) {
    let key = TransactionKey::of_id(TransactionTable::Ids, "a");
    let get = TransactionRequest::Get(key.clone());
    let Response::Row(Some(row)) = run(host.call(get)) else { panic!() };
    let writer = (7_i64, 8_i64, owner, Some(u64::MAX), true);
    let reached = (Some(300_u64), None::<u64>, Some(writer), Some(9_u64));
    let history = (kore_model::Timestamp(5), vec![(("group", STREAM, INPUT), writer)]);
    let ending = (Some((writer, is_suspect, true, reached)), history);
    let old = postcard::to_extend(&ending, row.value[..row.value.len() - 1].to_vec()).unwrap();
    run(host.call(TransactionRequest::Batch(TransactionBatch::default().put(key, old))));
}

#[test]
fn an_unnamed_offset_from_cluster_version_7_commits_only_if_its_group_had_no_member() {
    for (owner, is_suspect) in [(None, false), (Some(1), false), (None, true)] {
        let host = Host::new();
        let producer = Producer::new(&host, "a");
        producer.add(0).and_then(|()| producer.put(0, "a")).unwrap();
        run(producer.send_offset(false)).unwrap();
        store_as_version_7(&host, owner, is_suspect);
        let expected = match owner.is_none() && !is_suspect {
            true => (Ok(()), "a"),
            false => (Err(TransactionError::Fenced), ""),
        };
        assert_eq!((run(producer.end(true)), &*letters(&host)), expected);
    }
}

fn refused() -> Outcome {
    Err(TransactionError::UnnamedOffsets("group".into()))
}

#[test]
fn a_transaction_whose_offsets_were_refused_commits_no_record() {
    for records_come_first in [true, false] {
        let host = Host::new();
        host.rig().has_had_members = true;
        let producer = Producer::new(&host, "a");
        let pay = || producer.add(0).and_then(|()| producer.put(0, "a")).unwrap();
        if records_come_first {
            pay();
        }
        assert_eq!(run(producer.send_offset(true)), refused());
        if !records_come_first {
            pay();
        }
        assert_eq!(
            (run(producer.end(true)), &*letters(&host)),
            (Err(TransactionError::Fenced), "")
        );
    }
}

#[test]
fn a_group_that_was_deleted_as_unused_still_refuses_its_former_members() {
    let host = Host::new();
    let row = TransactionBatch::default().put(TransactionKey::of_former_members("group"), "");
    run(host.call(TransactionRequest::Batch(row)));
    let producer = Producer::new(&host, "a");
    producer.add(0).and_then(|()| producer.put(0, "a")).unwrap();
    assert_eq!(run(producer.send_offset(false)), refused());
    assert_eq!((run(producer.end(true)), &*letters(&host)), (Err(TransactionError::Fenced), ""));
}

#[test]
fn a_late_refusal_of_offsets_stops_no_later_transaction() {
    let host = Host::new();
    host.rig().has_had_members = true;
    let producer = Producer::new(&host, "a");
    producer.begin();
    let mut late = pin!(producer.send_offset(false));
    host.run_until(
        late.as_mut(),
        |it| matches!(it, TransactionRequest::Get(key) if key.table == TransactionTable::Tokens),
    );
    assert_eq!(run(producer.send_offset(false)), refused());
    run(producer.end(false))
        .and_then(|()| producer.add(0))
        .and_then(|()| producer.put(0, "b"))
        .unwrap();
    assert_eq!(run(late), Err(TransactionError::WrongState));
    assert_eq!((run(producer.end(true)), &*letters(&host)), (Ok(()), "b"));
}
