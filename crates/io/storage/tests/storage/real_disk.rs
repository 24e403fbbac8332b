//! The same code on the operating system's files, with real threads.

use std::sync::{Arc, mpsc};
use std::thread;

use bytes::Bytes;
use kore_storage::{Disk, Error, RealDisk, Wal, WalConfig, WalHealth, identity};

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

/// A rename stands for a mount, which needs privileges.
#[test]
fn a_directory_that_takes_the_place_of_the_open_one_is_left_alone() {
    let parent = tempfile::tempdir().unwrap();
    let [root, hidden, volume] = ["root", "hidden", "volume"].map(|it| parent.path().join(it));
    identity::write(&RealDisk::open(&volume).unwrap(), b"node 1").unwrap();
    let disk = RealDisk::open(&root).unwrap();
    assert!(disk.is_at(&root));
    std::fs::rename(&root, &hidden).unwrap();
    std::fs::rename(&volume, &root).unwrap();
    identity::write(&disk, b"node 4").unwrap();
    assert_eq!(identity::read(&RealDisk::open(&root).unwrap()).unwrap().unwrap(), b"node 1");
    assert_eq!(identity::read(&disk).unwrap().unwrap(), b"node 4");
    assert!(disk.is_at(&hidden) && !disk.is_at(&root));
}

/// Flushes bypass the page cache and reads go through it, often to the page being written.
#[test]
fn a_reader_and_a_preallocator_run_beside_the_flushes() {
    let root = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(root.path()).unwrap());
    let config = WalConfig { segment_bytes: 64 << 10 };
    let mut wal = Wal::open(disk.clone(), config).unwrap();
    let (reader, preallocator, mut kept) = (wal.reader(), wal.preallocator(), Vec::new());
    thread::scope(|scope| {
        let (to_reader, flushed) = mpsc::channel::<(u64, Bytes)>();
        let (to_preallocator, nudges) = mpsc::channel();
        scope.spawn(move || {
            for (position, chunk) in flushed {
                assert_eq!(reader.read([(position, chunk.len() as u32)]).unwrap(), [chunk]);
            }
        });
        scope.spawn(move || nudges.iter().for_each(|()| _ = preallocator.preallocate().unwrap()));
        for seed in 0..500 {
            let len = if seed == 250 { 20 << 20 } else { seed as usize * 7 % 1500 };
            flush(&mut wal, &[noise(seed, len)], &mut kept).unwrap();
            to_reader.send(kept.last().unwrap().clone()).unwrap();
            to_preallocator.send(()).unwrap();
        }
    });
    let wal = Wal::open(disk, config).unwrap();
    assert_eq!(wal.health(), WalHealth::Intact);
    assert!(replay(&wal) == kept);
}

#[test]
fn a_file_that_has_another_name_is_not_blanked() {
    let root = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(root.path()).unwrap();
    let file = disk.create("segment").unwrap();
    file.write_at(0, b"events").unwrap();
    std::fs::hard_link(root.path().join("segment"), root.path().join("archive")).unwrap();

    let is_blank = file.blank().unwrap();
    assert_eq!(std::fs::read(root.path().join("archive")).unwrap(), b"events");
    assert!(!is_blank);
}

#[test]
fn a_large_file_is_freed_in_steps_unless_it_has_another_name() {
    const BYTES: u64 = 5 << 20;
    let root = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(root.path()).unwrap();
    let file = disk.create("first").unwrap();
    file.resize(BYTES).unwrap();
    std::fs::hard_link(root.path().join("first"), root.path().join("second")).unwrap();

    disk.remove_gradually("first").unwrap();
    assert_eq!(file.size().unwrap(), BYTES);
    disk.remove_gradually("second").unwrap();
    assert_eq!(file.size().unwrap(), 1 << 20, "closing the file frees only the last step");
    assert!(matches!(disk.remove_gradually("second"), Err(Error::Missing { .. })));
}
