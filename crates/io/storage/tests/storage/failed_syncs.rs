//! A failed sync stops the process, and may leave its writes in the page cache. What the next process
//! then calls durable must survive a power cut.

use std::sync::Arc;

use kore_model::{Offset, RaftGroupId};
use kore_storage::{Checkpoints, Error, EventStore, MemoryDisk, WalHealth};

use crate::events::{FIRST, STREAM, TINY, append, check};
use crate::log::{filled, flush, noise, open, replay};

#[test]
fn the_log_does_not_go_on_after_a_flush_that_is_only_cached() {
    let (disk, mut kept) = filled(1);
    let mut wal = open(&disk).unwrap();
    disk.fail_next_sync_and_keep_cache();
    assert!(matches!(wal.flush(&[noise(1, 600)]), Err(Error::Sync { .. })));

    flush(&mut open(&disk).unwrap(), &[noise(2, 600)], &mut kept).unwrap();
    disk.crash(0);
    let wal = open(&disk).unwrap();
    assert_eq!((wal.health(), replay(&wal)), (WalHealth::Intact, kept));
}

#[test]
fn a_checkpoint_that_is_only_cached_is_not_loaded() {
    let disk = MemoryDisk::new();
    let open = || Checkpoints::open(Arc::new(disk.clone())).unwrap();
    let load = || open().load(RaftGroupId(0)).unwrap();
    let files = open();
    files.save(RaftGroupId(0), true, &[noise(0, 600)], true).unwrap();
    files.save(RaftGroupId(0), false, &[noise(1, 600)], true).unwrap();
    disk.fail_next_sync_and_keep_cache();
    assert!(matches!(
        files.save(RaftGroupId(0), false, &[noise(2, 600)], true),
        Err(Error::Sync { .. })
    ));

    let loaded = load();
    disk.crash(0);
    assert!(loaded == load() && loaded == [noise(0, 600), noise(1, 600)]);
}

#[test]
fn events_that_are_only_cached_are_written_again_from_the_log() {
    let disk = MemoryDisk::new();
    let open = || EventStore::open(Arc::new(disk.clone()), TINY).unwrap();
    let store = open();
    append(&store, FIRST, 2, 0).unwrap();
    store.sync(STREAM, FIRST).unwrap();
    append(&store, FIRST, 2, 0).unwrap();
    disk.fail_next_sync_and_keep_cache();
    assert!(matches!(store.sync(STREAM, FIRST), Err(Error::Sync { .. })));

    let store = open();
    append(&store, FIRST, 4 - store.end(STREAM, FIRST).0, 0).unwrap();
    store.sync(STREAM, FIRST).unwrap();
    disk.crash(0);
    let store = open();
    for from in [Offset(0), Offset(2)] {
        let fetched = store.read(STREAM, FIRST, from, 0).unwrap().expect("it was synced");
        assert_eq!(check(&fetched, FIRST, from, 0).len(), 2);
    }
}
