//! A backup's hold keeps the events of its cut, and stops nothing.

use kore_model::{CutId, Offset, Timestamp};
use kore_storage::StoreTime;

use crate::events::{FIRST, STREAM};
use crate::logged_sizes::{Replica, compacted};

const CUT: CutId = CutId(1);
const END: Offset = Offset(20);

fn at_a_cut() -> Replica {
    let replica = Replica::new(false);
    replica.write(0..END.0, true);
    replica.store.hold_events(STREAM, FIRST, CUT, END, Timestamp(0));
    replica
}

fn restart(replica: &Replica) -> Replica {
    replica.store.maintain().unwrap();
    replica.disk.crash(0);
    let restarted = Replica::on(replica.disk.clone(), false);
    restarted.store.maintain().unwrap();
    restarted
}

/// How many of the cut's events the backup gets.
fn copied(replica: &Replica) -> usize {
    let read = replica.store.read_held(STREAM, FIRST, Offset(0)..END, usize::MAX).unwrap();
    let bytes = read.map(|it| it.record_batches.concat()).unwrap_or_default();
    kore_records::decode(bytes.into()).filter(|it| it.as_ref().unwrap().offset < END).count()
}

#[test]
fn compaction_goes_on_during_a_backup_which_still_gets_the_events_of_its_cut() {
    let mut replica = at_a_cut();
    let bytes = replica.store.stream_sizes()[&STREAM];
    for _ in 0..3 {
        replica.write(0..END.0, true);
        replica.store.compact_soon(STREAM);
        replica.compact(compacted(None));
        assert!(replica.store.stream_sizes()[&STREAM] < bytes + bytes / 10);
        assert_eq!(copied(&replica), 20);
        replica = restart(&replica);
        assert_eq!(copied(&replica), 20);
    }
    replica.store.release_holds(CUT);
    replica.store.maintain().unwrap();
    assert_eq!((copied(&replica), replica.disk.files().len()), (0, 1));
}

#[test]
fn a_hold_outlasts_a_restart_and_then_lapses_unless_it_is_renewed() {
    let replica = restart(&at_a_cut());
    replica.store.delete_before(STREAM, FIRST, END);
    let replica = restart(&replica);
    for (now, expected) in [(500_000, 20), (559_000, 20), (561_000, 0)] {
        replica.store.apply_retention(StoreTime::steady(Timestamp(now)), |_| None).unwrap();
        assert_eq!(copied(&replica), expected, "at {now}");
    }
}
