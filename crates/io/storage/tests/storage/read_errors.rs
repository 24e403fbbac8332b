//! A sector that cannot be read is damage, and has the same outcome as a flipped bit. The tests of
//! event segments are in `history.rs`.

use std::sync::Arc;

use bytes::Bytes;
use kore_model::{Event, Offset, RaftGroupId, Timestamp};
use kore_storage::BadSector::{Permanent, Remapped};
use kore_storage::{
    Checkpoints, Disk, Error, EventStore, EventStoreConfig, MemoryDisk, Result, Wal, WalHealth,
    epochs, identity,
};

use crate::events::{FIRST, STREAM};
use crate::interleaved::InterleavedDisk;
use crate::log::{HEADER_BYTES, TINY, filled, flush, noise, open, replay, segment};

/// The first byte of every sector of every file.
fn sectors(disk: &MemoryDisk) -> Vec<(String, u64)> {
    let of_file =
        |(path, size): (String, u64)| (0..size).step_by(512).map(move |at| (path.clone(), at));
    disk.files().into_iter().flat_map(of_file).collect()
}

#[test]
fn a_bad_sector_in_the_log_leaves_a_prefix_and_is_reported_if_anything_is_lost() {
    let (whole, kept) = filled(10);
    for (path, byte) in sectors(&whole) {
        for kind in [Remapped, Permanent] {
            let disk = whole.copy();
            disk.break_sector(&path, byte, kind);
            let mut wal = open(&disk).unwrap();
            let mut found = replay(&wal);
            assert!(kept.starts_with(&found));
            assert!(found == kept || wal.health() == WalHealth::Damaged, "{path} at {byte}");

            // The log goes on, and the same sector does not take what follows.
            wal.forget_damage().unwrap();
            (0..8).for_each(|seed| flush(&mut wal, &[noise(seed, 600)], &mut found).unwrap());
            disk.crash(byte);
            let wal = open(&disk).unwrap();
            assert!((wal.health(), replay(&wal)) == (WalHealth::Intact, found), "{path} at {byte}");
        }
    }
}

#[test]
fn a_segment_that_failed_a_read_is_not_used_again() {
    let (disk, kept) = filled(10);
    let mut wal = open(&disk).unwrap();
    disk.break_sector(&segment(0), HEADER_BYTES + 1024, Permanent);
    let error = wal.reader().scrub().find_map(Result::err);
    assert!(matches!(error, Some(Error::Unreadable { .. })) && wal.take_read_failure());

    wal.preallocator().trim(kept[8].0).unwrap();
    for seed in 0..16 {
        wal.preallocator().preallocate().unwrap();
        wal.flush(&[noise(seed, 600)]).unwrap();
    }
    assert!(wal.reader().scrub().all(|read| read.is_ok()));
}

#[test]
fn a_bad_sector_in_a_checkpoint_is_reported_once_and_leaves_an_earlier_one() {
    let load = |disk: &MemoryDisk| -> (Checkpoints, Vec<Bytes>) {
        let files = Checkpoints::open(Arc::new(disk.clone())).unwrap();
        let blocks = files.groups().into_iter().flat_map(|it| files.load(it).unwrap());
        let blocks = blocks.collect();
        (files, blocks)
    };
    let (whole, blocks) = (MemoryDisk::new(), Vec::from_iter((0..8).map(|seed| noise(seed, 300))));
    let (files, _) = load(&whole);
    for (index, pair) in blocks.chunks(2).enumerate() {
        files.save(RaftGroupId(0), index == 0, pair, true).unwrap();
    }
    for (path, byte) in sectors(&whole) {
        let disk = whole.copy();
        let (files, _) = load(&disk);
        disk.break_sector(&path, byte, Permanent);
        match files.read(RaftGroupId(0), None, usize::MAX) {
            Ok(found) => assert_eq!(found.unwrap().0, blocks),
            Err(_) => assert!(files.read(RaftGroupId(0), None, usize::MAX).unwrap().is_none()),
        }
        let (_, loaded) = load(&disk);
        assert!(blocks.starts_with(&loaded) && loaded.len() % 2 == 0);
    }
}

#[test]
fn an_unreadable_identity_is_repaired_from_its_copy_and_never_taken_for_a_new_directory() {
    let disk = MemoryDisk::new();
    identity::write(&disk, b"node 1").unwrap();
    for path in ["identity", "identity.copy"] {
        disk.break_sector(path, 0, Permanent);
        assert_eq!(identity::read(&disk).unwrap().unwrap(), b"node 1");
    }
    disk.break_sector("identity", 0, Permanent);
    disk.break_sector("identity.copy", 0, Permanent);
    assert!(matches!(identity::read(&disk), Err(Error::Unreadable { .. })));
}

#[test]
fn unreadable_epochs_are_not_taken_for_none() {
    let disk = MemoryDisk::new();
    epochs::write(&disk, b"fenced").unwrap();
    disk.break_sector("epochs", 0, Permanent);
    assert_eq!(epochs::read(&disk).unwrap(), [b"fenced"]);
    disk.break_sector("epochs.copy", 0, Permanent);
    assert!(matches!(epochs::read(&disk), Err(Error::Unreadable { .. })));
}

/// A copy would have zeroes for the sector, even if that became readable again.
#[test]
fn an_unreadable_segment_of_the_log_is_itself_set_aside() {
    let (disk, _) = filled(10);
    disk.break_sector(&segment(0), HEADER_BYTES, Permanent);
    open(&disk).unwrap();
    let aside = disk.open(&format!("{}.damaged-0", segment(0))).unwrap();
    assert!(matches!(aside.read(HEADER_BYTES, 1), Err(Error::Unreadable { .. })));
}

#[test]
fn the_log_takes_its_next_segments_while_no_header_can_be_read() {
    let disk = InterleavedDisk::default();
    let (mut wal, mut kept) = (Wal::open(Arc::new(disk.clone()), TINY).unwrap(), Vec::new());
    for _ in 0..100 {
        let inner = disk.inner.clone();
        disk.before_open(".wal", move |path| {
            inner.break_sector(path, 0, Permanent);
            Ok(())
        });
    }
    for seed in 0..16 {
        if seed > 8 {
            wal.preallocator().preallocate().unwrap();
        }
        flush(&mut wal, &[noise(seed, 600)], &mut kept).unwrap();
    }
    let spans = kept.iter().map(|(position, chunk)| (*position, chunk.len() as u32));
    assert!(wal.reader().read(spans).unwrap().iter().eq(kept.iter().map(|it| &it.1)));
}

#[test]
fn a_start_replays_the_whole_log_though_some_reads_fail() {
    let (disk, mut kept) = (InterleavedDisk::default(), Vec::new());
    let mut wal = Wal::open(Arc::new(disk.clone()), TINY).unwrap();
    (0..10).for_each(|seed| flush(&mut wal, &[noise(seed, 600)], &mut kept).unwrap());
    for _ in 0..3 {
        disk.before_open("1.wal", |path| Err(Error::Unreadable { path: path.into(), at: 0 }));
    }
    assert_eq!(wal.replay().patiently().collect::<Result<Vec<_>>>().unwrap(), kept);
}

#[test]
fn a_sync_saves_the_sound_events_of_a_damaged_segment() {
    let config = EventStoreConfig { extent_bytes: 512, compresses: false, ..Default::default() };
    let open = |disk: &MemoryDisk| EventStore::open(Arc::new(disk.clone()), config).unwrap();
    let is_read = |store: &EventStore, at| {
        store.read(STREAM, FIRST, Offset(at), 1).unwrap().is_ok_and(|it| it.next > Offset(at))
    };
    for seed in 0..8 {
        let disk = MemoryDisk::new();
        let store = open(&disk);
        for at in 0..20 {
            let event = Event::new("k", noise(at, 1000));
            store.append(STREAM, FIRST, Offset(at), Timestamp(at), &[event]).unwrap();
        }
        store.write_stream(STREAM).unwrap();
        let (path, size) = disk.files().into_iter().find(|it| it.0.ends_with("open")).unwrap();
        let bytes = disk.open(&path).unwrap().read(0, size as usize).unwrap();
        let value = bytes.windows(1000).position(|it| *it == noise(3, 1000)).unwrap();
        disk.flip_bit(&path, 8 * value as u64);
        store.scrub(usize::MAX).for_each(|step| _ = step.unwrap());
        assert_eq!(store.take_damage().len(), 1);

        store.sync(STREAM, FIRST).unwrap();
        disk.crash(seed);
        let store = open(&disk);
        assert_eq!(Vec::from_iter((0..20).filter(|&at| !is_read(&store, at))), [3]);
    }
}
