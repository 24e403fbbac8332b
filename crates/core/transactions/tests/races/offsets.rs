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
