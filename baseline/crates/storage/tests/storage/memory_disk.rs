//! The other tests are only as hard as the memory disk is unkind.

use std::collections::BTreeSet;

use kore_storage::{Disk, MemoryDisk};

/// Three synced sectors of 1, of which the last two are then overwritten with 2.
fn overwritten() -> MemoryDisk {
    let disk = MemoryDisk::new();
    let file = disk.create("file").unwrap();
    file.write_at(0, &[1; 1536]).unwrap();
    file.sync().unwrap();
    disk.sync_directory("").unwrap();
    file.write_at(512, &[2; 1024]).unwrap();
    disk
}

fn after_crash(disk: &MemoryDisk, seed: u64) -> Vec<u8> {
    disk.crash(seed);
    disk.open("file").unwrap().read(0, 2048).unwrap()
}

#[test]
fn unsynced_sectors_are_kept_lost_and_torn_in_every_combination() {
    let fate = |sector: &[u8]| [1, 2].into_iter().find(|&byte| sector == [byte; 512]);
    let mut seen = BTreeSet::new();
    for seed in 0..2000 {
        let bytes = after_crash(&overwritten(), seed);
        assert_eq!(bytes, after_crash(&overwritten(), seed), "a seed decides everything");
        assert_eq!(fate(&bytes[..512]), Some(1));
        seen.insert((fate(&bytes[512..1024]), fate(&bytes[1024..])));
    }
    assert_eq!(seen.len(), 9);
}

#[test]
fn unsynced_names_are_kept_or_lost() {
    let outcome = |seed| {
        let disk = overwritten();
        disk.rename("file", "renamed").unwrap();
        disk.create("new").unwrap().sync().unwrap();
        disk.crash(seed);
        disk.list("").unwrap().join(" ")
    };
    let seen: BTreeSet<_> = (0..200).map(outcome).collect();
    assert!(seen.iter().eq(["file", "file new", "new renamed", "renamed"]));
}

#[test]
fn a_copy_and_a_file_opened_before_a_crash_are_cut_off_from_the_disk() {
    let disk = overwritten();
    let (copy, stale) = (disk.copy(), disk.open("file").unwrap());
    let bytes = after_crash(&disk, 0);
    stale.write_at(0, &[3; 512]).unwrap();
    assert_eq!(disk.open("file").unwrap().read(0, 2048).unwrap(), bytes);
    assert_eq!(after_crash(&copy, 0), [[1; 512], [2; 512], [2; 512]].concat());
}
