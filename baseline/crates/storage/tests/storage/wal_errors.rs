//! A full disk is an interruption. Any other failure is the end of the log.

use kore_storage::{Error, Health};

use crate::log::{filled, flush, noise, open, replay};

#[test]
fn a_failed_sync_or_write_poisons_the_log() {
    for sync in [true, false] {
        let (disk, kept) = filled(2);
        let mut wal = open(&disk).unwrap();
        if sync {
            disk.fail_next_sync()
        } else {
            disk.fail_next_write()
        }
        let chunks = [noise(0, 100)];
        assert!(matches!(wal.flush(&chunks), Err(Error::Sync { .. } | Error::Io { .. })));
        assert!(matches!(wal.flush(&chunks), Err(Error::Poisoned)));
        assert!(matches!(wal.preparer().prepare(), Err(Error::Poisoned)));
        assert_eq!(replay(&open(&disk).unwrap()), kept);
    }
}

#[test]
fn a_failed_sync_in_the_preparer_poisons_the_log() {
    let (disk, _) = filled(2);
    let mut wal = open(&disk).unwrap();
    disk.fail_next_sync();
    assert!(matches!(wal.preparer().prepare(), Err(Error::Sync { .. })));
    assert!(matches!(wal.flush(&[noise(0, 100)]), Err(Error::Poisoned)));
}

#[test]
fn a_log_opens_on_a_full_disk_and_goes_on_when_there_is_room() {
    let (disk, mut kept) = filled(2);
    for seed in 0..12 {
        disk.set_full(true);
        let mut wal = open(&disk).unwrap();
        assert_eq!((wal.health(), replay(&wal)), (Health::Intact, kept.clone()));
        let chunks = [noise(seed, 1500)];
        assert!(matches!(wal.flush(&chunks), Err(Error::Full)));
        assert!(matches!(wal.preparer().prepare(), Err(Error::Full)));
        disk.set_full(false);
        flush(&mut wal, &chunks, &mut kept).unwrap();
    }
}

#[test]
fn with_segments_prepared_every_flush_is_one_write_and_one_sync() {
    let (disk, _) = filled(0);
    let mut wal = open(&disk).unwrap();
    for seed in 0..30 {
        wal.preparer().prepare().unwrap();
        assert!(!wal.preparer().prepare().unwrap(), "one segment ahead is enough");
        disk.halt_after(2);
        wal.flush(&[noise(seed, 700), noise(seed, 30)]).unwrap();
        disk.resume();
    }
}
