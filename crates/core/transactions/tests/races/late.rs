//! A request that was left on one connection changes no transaction that its client began later.

use kore_transactions::TransactionError::{Fenced, MayBeLate, OutOfOrder, OutcomeLost};

use super::*;

#[test]
fn a_late_end_txn_ends_no_later_transaction() {
    for commits in [false, true] {
        let host = Host::new();
        let old = Producer::new(&host, "a");
        old.begin();
        let new = old.elsewhere();
        run(new.end(commits)).unwrap();
        new.add(0).and_then(|()| new.put(0, "d")).unwrap();
        assert_eq!(run(old.end(commits)), Err(MayBeLate));
        assert_eq!(letters(&host), "");
        new.put(1, "c").and_then(|()| run(new.end(true))).unwrap();
        assert_eq!(letters(&host), "dc");
    }
}

#[test]
fn a_late_repeat_takes_nothing_over_once_its_client_has_gone_on() {
    let host = Host::new();
    let home = Producer::new(&host, "a");
    let away = home.elsewhere();
    home.begin();
    run(home.end(false)).unwrap();
    home.begin();
    assert_eq!(run(away.end(false)), Err(MayBeLate));
    run(home.end(false)).unwrap();
    home.begin();
    assert_eq!(run(away.end(false)), Err(MayBeLate));
    // A client that is still there repeats it once more.
    assert_eq!(run(away.end(false)), Ok(()));
}

#[test]
fn a_late_record_batch_of_an_aborted_transaction_joins_no_other() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    let (old, new) = (producer.elsewhere(), producer.elsewhere());
    producer.add(0).and_then(|()| old.put(0, "x")).unwrap();
    run(producer.end(false)).and_then(|()| producer.add(0)).unwrap();
    assert_eq!([old.put(1, "y"), old.put(2, "z")], [Err(MayBeLate), Err(MayBeLate)]);
    repeated(|| new.put(1, "a")).and_then(|()| run(producer.end(true))).unwrap();

    // One repeat is enough until the next abort.
    producer.add(0).and_then(|()| new.put(2, "x")).unwrap();
    run(producer.end(false)).and_then(|()| producer.add(0)).unwrap();
    assert_eq!([new.put(3, "y"), old.put(2, "z")], [Err(MayBeLate), Err(MayBeLate)]);
    assert_eq!((run(producer.end(true)), &*letters(&host)), (Ok(()), "a"));
}

#[test]
fn a_late_add_partitions_begins_no_transaction() {
    let host = Host::new();
    let old = Producer::new(&host, "a");
    old.add(0).and_then(|()| run(old.end(false))).unwrap();
    // The client gives up on its next AddPartitionsToTxn, and aborts. That looks like a retry.
    run(old.elsewhere().end(false)).unwrap();
    assert_eq!(old.add(0), Err(MayBeLate));
    assert_eq!(old.add(1), Err(MayBeLate), "another request is no repeat");
    assert!(!run(old.coordinator.describe()).unwrap().unwrap().is_open());
}

#[test]
fn a_late_init_producer_id_fences_nobody_but_a_repeated_one_fences_a_busy_producer() {
    let host = Host::new();
    let live = Producer::new(&host, "a");
    let other = live.elsewhere();
    let init = || run(other.coordinator.init(&other.connection, None, TIMEOUT));
    assert_eq!(init(), Err(MayBeLate));
    live.add(0).and_then(|()| run(live.end(true))).unwrap();
    init().unwrap();
    assert_eq!(live.add(0), Err(Fenced));
}

#[test]
fn late_offsets_replace_no_later_ones_and_outlive_no_abort() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    let (old, new) = (producer.elsewhere(), producer.elsewhere());
    run(new.send_offset_of(20, true)).unwrap();
    assert_eq!(run(old.send_offset_of(10, true)), Err(MayBeLate));
    run(producer.end(false)).unwrap();
    producer.begin();
    assert_eq!(run(new.send_offset_of(30, false)), Err(MayBeLate));
    assert!(is_stable(&host));
}

/// The same client on another connection, if it cannot repeat its offsets.
fn unrepeating<'a>(producer: &Producer<'a>) -> Producer<'a> {
    let other = producer.elsewhere();
    Producer { coordinator: other.coordinator.without_repeated_offsets(true), ..other }
}

#[test]
fn a_client_that_cannot_repeat_its_offsets_goes_on_after_an_abort() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    let to_group = unrepeating(&producer);
    for commits in [false, false, true, true, false, true] {
        producer.begin();
        assert_eq!(run(to_group.send_offset(false)).and(run(to_group.send_offset(false))), Ok(()));
        assert_eq!(run(producer.end(commits)), Ok(()));
    }
}

#[test]
fn a_client_that_cannot_repeat_its_offsets_commits_no_late_ones() {
    for is_on_one_connection in [false, true] {
        let host = Host::new();
        let producer = Producer::new(&host, "a");
        let (late, other) = (unrepeating(&producer), unrepeating(&producer));
        let live = if is_on_one_connection { &late } else { &other };
        let send_late = || run(late.send_offset_in(StreamPartition(1), 9, false));
        producer.begin();
        run(producer.end(false)).and_then(|()| producer.add(0)).unwrap();
        assert_eq!(send_late(), Err(MayBeLate), "nobody has announced any");
        run(producer.end(false)).unwrap();
        producer.begin();
        send_late().and_then(|()| repeated(|| run(live.send_offset(false)))).unwrap();
        assert_eq!(run(producer.end(true)), Err(Fenced));
    }
}

#[test]
fn kafkajs_is_never_deferred_and_commits_no_records_whose_numbers_it_took_back() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    let put = |first, letters| {
        let events = SequencedEvents { client: ClientKind::KafkaJs, ..lettered(first, letters) };
        producer.elsewhere().stage(host.target(0), events)
    };
    producer.add(0).and_then(|()| run(producer.end(false))).unwrap();
    producer.add(0).and_then(|()| put(0, "a")).unwrap();
    let producer = producer.elsewhere().into_kafkajs();
    run(producer.end(true)).unwrap();

    producer.add(0).and_then(|()| put(1, "xy")).unwrap();
    assert_eq!(put(1, "b"), Err(OutOfOrder));
    assert_eq!((run(producer.end(true)), &*letters(&host)), (Err(Fenced), "a"));
}

#[test]
fn kafkajs_ends_a_transaction_with_no_staged_record_on_any_connection() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    let events = SequencedEvents { client: ClientKind::KafkaJs, ..lettered(0, "a") };
    producer.add(0).and_then(|()| producer.stage(host.target(0), events)).unwrap();
    run(producer.end(true)).unwrap();
    for commits in [true, false] {
        repeated(|| producer.add(0)).and_then(|()| run(producer.send_offset(false))).unwrap();
        assert_eq!(run(producer.elsewhere().into_kafkajs().end(commits)), Ok(()));
    }
}

fn put_as_sarama(through: &Producer, first: usize, letters: &str) -> Outcome {
    let events = SequencedEvents { client: ClientKind::OldSarama, ..lettered(first, letters) };
    through.stage(through.host.target(0), events)
}

#[test]
fn a_client_that_cannot_repeat_a_record_batch_goes_on_after_an_abort() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    let [first, second, third] = [(); 3].map(|()| producer.elsewhere());
    producer.add(0).and_then(|()| put_as_sarama(&first, 0, "x")).unwrap();
    run(producer.end(false)).and_then(|()| producer.add(0)).unwrap();
    for (through, sequence, letter) in [(&first, 1, "a"), (&second, 1, "a"), (&second, 2, "b")] {
        assert_eq!(put_as_sarama(through, sequence, letter), Ok(()));
    }
    // That commit has passed the numbers of every late record batch.
    run(producer.end(true)).and_then(|()| producer.add(0)).unwrap();
    put_as_sarama(&second, 3, "c").and_then(|()| put_as_sarama(&third, 4, "d")).unwrap();
    run(producer.end(true)).unwrap();

    host.rig().pass(Duration::from_secs(2 * 3600));
    producer.add(0).and_then(|()| put_as_sarama(&third, 5, "e")).unwrap();
    assert_eq!((run(producer.end(true)), &*letters(&host)), (Ok(()), "abcde"));
}

#[test]
fn a_client_that_cannot_repeat_a_record_batch_adds_none_to_a_late_one() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    let (old, new) = (producer.elsewhere(), producer.elsewhere());
    producer.add(0).and_then(|()| put_as_sarama(&old, 0, "a")).unwrap();
    run(producer.end(true)).and_then(|()| producer.add(0)).unwrap();
    run(producer.end(false)).and_then(|()| producer.add(0)).unwrap();
    put_as_sarama(&old, 1, "x").unwrap();
    for through in [&new, &producer] {
        assert_eq!(put_as_sarama(through, 2, "b"), Err(OutOfOrder));
    }
}

#[test]
fn a_late_record_batch_is_not_published_again_in_a_topic_that_was_made_again() {
    for client in [ClientKind::OldSarama, ClientKind::KafkaJs] {
        for is_live_in_old_topic in [true, false] {
            let host = Host::new();
            let producer = Producer::new(&host, "a");
            let (late, live) = (producer.elsewhere(), producer.elsewhere());
            let put = |through: &Producer, first, letters| {
                through
                    .stage(host.target(0), SequencedEvents { client, ..lettered(first, letters) })
            };
            producer.add(0).and_then(|()| put(&live, 0, "a")).unwrap();
            run(producer.end(true)).unwrap();
            if is_live_in_old_topic {
                producer.add(0).and_then(|()| put(&live, 1, "b")).unwrap();
            }
            host.rig().make_stream_again();
            if is_live_in_old_topic {
                put(&late, 0, "a").unwrap();
                assert_eq!(run(producer.end(true)), Err(Fenced), "{client:?}");
            } else {
                producer.add(0).and_then(|()| put(&late, 0, "a")).unwrap();
                assert_eq!(put(&live, 1, "b"), Err(OutOfOrder), "{client:?}");
            }
            assert_eq!(letters(&host), "a", "{client:?}");
        }
    }
}

#[test]
fn kafkajs_begins_a_transaction_with_offsets_on_any_connection() {
    let host = Host::new();
    let producer = Producer::new(&host, "a");
    let events = SequencedEvents { client: ClientKind::KafkaJs, ..lettered(0, "a") };
    producer.add(0).and_then(|()| producer.stage(host.target(0), events)).unwrap();
    run(producer.end(true)).unwrap();
    let moved = producer.elsewhere().into_kafkajs();
    moved.begin();
    assert_eq!(repeated(|| run(moved.send_offset(false))).and(run(moved.end(true))), Ok(()));
}

#[test]
#[should_panic(expected = "known issue 2310")]
fn two_late_copies_on_one_connection_end_no_later_transaction() {
    let host = Host::new();
    let old = Producer::new(&host, "a");
    old.begin();
    let new = old.elsewhere();
    run(new.end(true)).and_then(|()| new.add(0)).and_then(|()| new.put(0, "d")).unwrap();
    _ = repeated(|| run(old.end(true)));
    assert_eq!(letters(&host), "", "known issue 2310");
}

#[test]
fn a_commit_that_ended_its_epoch_is_confirmed_after_a_restore() {
    let host = Host::new();
    let it = Producer::new(&host, "a");
    let commit = || run(it.coordinator.end(&it.connection, it.epoch, true, true));
    it.add(0).and_then(|()| it.put(0, "a")).and_then(|()| commit()).unwrap();
    host.rig().cluster_id += 1;
    let next = Producer { epoch: commit().unwrap(), ..it };
    // Its next transaction may have begun before the restore, and lost records.
    next.add(0).and_then(|()| next.put(0, "b")).unwrap();
    assert_eq!((run(next.end(true)), &*letters(&host)), (Err(OutcomeLost), "a"));
}

#[test]
fn a_commit_that_kept_its_epoch_is_not_called_aborted_after_a_restore() {
    let host = Host::new();
    let it = Producer::new(&host, "a");
    it.add(0).and_then(|()| it.put(0, "a")).and_then(|()| run(it.end(true))).unwrap();
    host.rig().cluster_id += 1;
    for commits in [true, true, false] {
        assert_eq!(run(it.end(commits)), Err(OutcomeLost));
    }
    let next = Producer::new(&host, "a");
    next.add(0).and_then(|()| next.put(0, "b")).and_then(|()| run(next.end(true))).unwrap();
    assert_eq!(letters(&host), "ab");
}

#[test]
fn an_abort_with_a_new_epoch_is_not_confirmed_after_a_recovery() {
    let host = Host::new();
    let it = Producer::new(&host, "a");
    it.begin();
    host.rig().term_epoch += 1;
    assert_eq!(run(it.coordinator.end(&it.connection, it.epoch, false, true)), Err(OutcomeLost));
}

#[test]
fn a_missing_row_has_expired_only_if_its_partition_has_lost_no_writes() {
    let host = Host::new();
    let it = Producer::new(&host, "a");
    delete(&host, TransactionKey::of_id(TransactionTable::Ids, "a"));
    assert_eq!(run(it.end(true)), Err(TransactionError::UnknownId));
    host.rig().term_epoch += 1;
    assert_eq!(run(it.end(true)), Err(OutcomeLost));
}
