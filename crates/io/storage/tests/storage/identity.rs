//! The identity is replaced whole, and outlives damage to either copy.

use kore_storage::{Disk, Error, MemoryDisk, epochs, identity};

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
            disk.set_full(seed % 3 == 0);
            let found = identity::read(&disk).unwrap();
            assert!(found.as_deref() == Some(b"new") || (!finished && found == old));
            disk.crash(seed);
            assert_eq!(identity::read(&disk).unwrap(), found);
        }
    }
}

#[test]
fn any_flipped_bit_is_repaired_from_the_other_copy() {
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

#[test]
fn a_directory_of_the_first_format_is_refused_by_both_versions_and_left_alone() {
    let mut encoded = [&b"KORE"[..], &1_u32.to_le_bytes(), &3_u32.to_le_bytes(), b"old"].concat();
    encoded.extend(xxhash_rust::xxh3::xxh3_64(&encoded).to_le_bytes());
    let disk = MemoryDisk::new();
    disk.create("identity").unwrap().write_at(0, &encoded).unwrap();
    let before = disk.files();
    let message = identity::read(&disk).unwrap_err().to_string();
    for phrase in ["in format 1", "only format 4", "Do not delete"] {
        assert!(message.contains(phrase), "{message}");
    }
    assert_eq!(disk.files(), before);
}

#[test]
fn checkpoints_and_events_are_found_in_a_directory_with_no_identity() {
    assert_eq!(identity::find_data(&MemoryDisk::new()).unwrap(), None);
    for directory in ["checkpoints", "events"] {
        let (disk, path) = (MemoryDisk::new(), format!("{directory}/left"));
        disk.create_directory(directory).unwrap();
        assert_eq!(identity::find_data(&disk).unwrap(), None);
        disk.create(&path).unwrap();
        assert_eq!(identity::find_data(&disk).unwrap(), Some(path));
    }
}

#[test]
fn a_crash_leaves_a_copy_of_the_old_epochs_or_of_the_new() {
    for (halt, seed) in (0..=6).flat_map(|halt| (0..32).map(move |seed| (halt, seed))) {
        let disk = MemoryDisk::new();
        epochs::write(&disk, b"old").unwrap();
        disk.halt_after(halt);
        let finished = epochs::write(&disk, b"new").is_ok();
        disk.crash(seed);
        let copies = epochs::read(&disk).unwrap();
        assert!(!copies.is_empty() && (!finished || copies == [b"new", b"new"]));
    }
}
