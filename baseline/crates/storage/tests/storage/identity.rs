//! The identity is replaced whole, and outlives damage to either copy.

use kore_storage::{Error, MemoryDisk, identity};

fn written() -> MemoryDisk {
    let disk = MemoryDisk::new();
    identity::write(&disk, b"old").unwrap();
    disk
}

#[test]
fn a_crash_leaves_the_old_or_the_new_and_a_read_settles_which() {
    for (halt, seed) in (0..=10).flat_map(|halt| (0..32).map(move |seed| (halt, seed))) {
        for (disk, old) in [(written(), Some(b"old".to_vec())), (MemoryDisk::new(), None)] {
            disk.halt_after(halt);
            let finished = identity::write(&disk, b"new").is_ok();
            if seed % 2 == 0 {
                disk.crash(seed)
            } else {
                disk.resume()
            }
            let found = identity::read(&disk).unwrap();
            assert!(found.as_deref() == Some(b"new") || (!finished && found == old));
            disk.crash(seed);
            assert_eq!(identity::read(&disk).unwrap(), found);
        }
    }
}

#[test]
fn any_flipped_bit_is_mended_from_the_other_copy() {
    let disk = written();
    let files = disk.files();
    for bit in 0..files[0].1 * 8 {
        for (path, _) in &files {
            disk.flip_bit(path, bit);
            assert_eq!(identity::read(&disk).unwrap().unwrap(), b"old");
        }
    }
}

#[test]
fn damage_to_both_copies_is_not_taken_for_a_new_directory() {
    let disk = written();
    disk.delete("identity");
    disk.truncate("identity.copy", 0);
    assert!(matches!(identity::read(&disk), Err(Error::Corrupt { .. })));
}
