//! The same code on the operating system's files, with real threads.

use std::sync::{Arc, mpsc};
use std::thread;

use bytes::Bytes;
use kore_storage::{Error, Health, RealDisk, Wal, WalConfig, identity};

use crate::log::{flush, noise, replay};

#[test]
fn a_directory_has_one_user_at_a_time() {
    let parent = tempfile::tempdir().unwrap();
    let root = parent.path().join("cluster/node-1");
    let disk = RealDisk::open(&root).unwrap();
    assert_eq!(identity::read(&disk).unwrap(), None);
    identity::write(&disk, b"node 1").unwrap();
    assert!(matches!(RealDisk::open(&root), Err(Error::InUse(_))));
    drop(disk);
    assert_eq!(identity::read(&RealDisk::open(&root).unwrap()).unwrap().unwrap(), b"node 1");
}

/// Flushes go around the page cache and reads go through it, often to the page being written.
#[test]
fn a_reader_and_a_preparer_run_beside_the_flushes() {
    let root = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(root.path()).unwrap());
    let config = WalConfig { segment_bytes: 64 << 10 };
    let mut wal = Wal::open(disk.clone(), config).unwrap();
    let (reader, preparer, mut kept) = (wal.reader(), wal.preparer(), Vec::new());
    thread::scope(|scope| {
        let (to_reader, flushed) = mpsc::channel::<(u64, Bytes)>();
        let (to_preparer, nudges) = mpsc::channel();
        scope.spawn(move || {
            for (position, chunk) in flushed {
                assert_eq!(reader.read([(position, chunk.len() as u32)]).unwrap(), [chunk]);
            }
        });
        scope.spawn(move || nudges.iter().for_each(|()| _ = preparer.prepare().unwrap()));
        for seed in 0..500 {
            let len = if seed == 250 { 20 << 20 } else { seed as usize * 7 % 1500 };
            flush(&mut wal, &[noise(seed, len)], &mut kept).unwrap();
            to_reader.send(kept.last().unwrap().clone()).unwrap();
            to_preparer.send(()).unwrap();
        }
    });
    let wal = Wal::open(disk, config).unwrap();
    assert_eq!(wal.health(), Health::Intact);
    assert!(replay(&wal) == kept);
}
