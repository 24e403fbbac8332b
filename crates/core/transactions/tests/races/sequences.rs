//! A record batch is acknowledged only if it will be published, in its place, when its transaction is.

use kore_transactions::TransactionError::{Early, MayBeLate, OutOfOrder, Unavailable};

use super::*;

fn resend(producer: &Producer, first_sequence: usize, letters: &str) -> Outcome {
    let events = SequencedEvents { is_resent: true, ..lettered(first_sequence, letters) };
    producer.stage(producer.host.target(0), events)
}

#[test]
fn only_one_of_a_transactions_last_five_record_batches_passes_for_a_retry() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    producer.add(0).unwrap();
    let sent = [(0, "ab"), (2, "cd"), (4, "e"), (5, "f"), (6, "g"), (7, "h")];
    for (first, letters) in sent.iter().chain(&sent[1..]) {
        assert_eq!(producer.put(*first, letters), Ok(()));
    }
    for (first, letters) in [(0, "ab"), (2, "xy"), (2, "c"), (3, "d"), (4, "x")] {
        assert_eq!(producer.put(first, letters), Err(OutOfOrder), "{letters} at {first}");
    }
    run(producer.end(true)).and_then(|()| producer.add(0)).unwrap();
    assert_eq!((producer.put(7, "h"), &*letters(&host)), (Err(OutOfOrder), "abcdefgh"));
}

#[test]
fn a_gap_in_sequence_numbers_is_refused_once_the_producer_has_nothing_to_fill_it() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    producer.add(0).and_then(|()| producer.put(0, "a")).unwrap();
    assert_eq!([producer.put(2, "c"), resend(&producer, 2, "c")], [Err(Early), Err(OutOfOrder)]);
}

#[test]
fn a_producer_goes_on_in_a_topic_that_was_made_again() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    producer.add(0).and_then(|()| producer.put(0, "a")).unwrap();
    run(producer.end(true)).unwrap();
    host.rig().make_stream_again();
    producer.add(0).unwrap();
    assert_eq!(producer.elsewhere().put(0, "a"), Err(MayBeLate), "it is a late copy");
    assert_eq!([producer.put(1, "b"), resend(&producer, 1, "b")], [Err(Early), Ok(())]);
    assert_eq!((run(producer.end(true)), &*letters(&host)), (Ok(()), "ab"));
}

#[test]
fn a_node_with_an_old_map_acknowledges_no_record_or_offset_of_a_dropped_topic() {
    let host = Host::new();
    let (producer, old) = (Producer::new(&host, "a"), host.target(0));
    host.rig().make_stream_again();
    let Producer { coordinator, connection, epoch, .. } = &producer;
    run(coordinator.add_partitions(connection, *epoch, std::slice::from_ref(&old))).unwrap();
    assert!(matches!(producer.stage(old, lettered(0, "a")), Err(Unavailable(_))));
    assert!(matches!(run(producer.send_offset(false)), Err(Unavailable(_))));
    producer.put(0, "a").and_then(|()| run(producer.end(true))).unwrap();
    assert_eq!(letters(&host), "a");
}

#[test]
fn a_transaction_whose_lease_has_outlasted_its_records_neither_goes_on_nor_commits() {
    const HOUR: Duration = Duration::from_secs(3600);
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    producer.add(0).and_then(|()| producer.put(0, "d")).unwrap();
    // A stop of the ID's partition ages no lease, while the other partitions run on.
    let lease = TransactionKey::of_id(TransactionTable::Leases, "a");
    run(host.call(TransactionRequest::Batch(TransactionBatch::default().put_with_ttl(
        lease,
        "",
        3 * HOUR,
    ))));
    host.rig().pass(2 * HOUR);
    let resent = SequencedEvents { is_resent: true, ..lettered(1, "c") };
    _ = producer.stage(host.target(0), resent);
    assert_eq!((run(producer.end(true)), &*letters(&host)), (Err(TransactionError::Fenced), ""));
}
