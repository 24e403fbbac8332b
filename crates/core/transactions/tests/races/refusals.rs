//! A transaction never commits without records that were refused.

use kore_transactions::TransactionError::Fenced;

use super::*;

impl Producer<'_> {
    fn open(&self) -> Transaction {
        run(self.coordinator.open_transaction(self.epoch, &[])).unwrap()
    }

    fn owe(&self, first: u32, count: u32) {
        run(self.open().note_owed(self.host, &self.host.target(0), first, count)).unwrap();
    }
}

#[test]
fn a_refusal_stops_its_own_transaction_and_no_later_one() {
    let host = Host::new();
    let it = Producer::new(&host, "a");
    it.add(0).and_then(|()| it.put(0, "a")).unwrap();
    let first = it.open();
    run(it.end(true)).and_then(|()| run(it.coordinator.forbid_commit(&first))).unwrap();
    it.add(0).and_then(|()| it.put(1, "b")).unwrap();
    run(it.coordinator.forbid_commit(&first)).and_then(|()| run(it.end(true))).unwrap();
    it.add(0).and_then(|()| it.put(2, "c")).unwrap();
    run(it.coordinator.forbid_commit(&it.open())).unwrap();
    assert_eq!((run(it.end(true)), &*letters(&host)), (Err(Fenced), "ab"));
}

#[test]
fn a_refused_record_batch_commits_only_once_all_its_parts_are_staged() {
    for (parts, expected) in
        [(1, (Err(Fenced), "")), (2, (Err(Fenced), "")), (3, (Ok(()), "abcdef"))]
    {
        let host = Host::new();
        let it = Producer::new(&host, "a");
        it.add(0).unwrap();
        it.owe(4, 2);
        it.owe(0, 4);
        for (first, letters) in [(0, "ab"), (2, "cd"), (4, "ef")].into_iter().take(parts) {
            it.put(first, letters).unwrap();
        }
        it.owe(0, 2);
        assert_eq!((run(it.end(true)), &*letters(&host)), expected);
    }
}

#[test]
fn a_partition_that_takes_later_records_still_owes_the_refused_ones() {
    let host = Host::new();
    let it = Producer::new(&host, "a");
    it.add(0).unwrap();
    it.owe(0, 2);
    it.stage(host.target(0), SequencedEvents { is_resent: true, ..lettered(2, "c") }).unwrap();
    assert_eq!((run(it.end(true)), &*letters(&host)), (Err(Fenced), ""));
}
