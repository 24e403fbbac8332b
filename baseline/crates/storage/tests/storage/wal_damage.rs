//! Damage leaves a true prefix of the log, is reported until it is forgotten, and deletes nothing.

use bytes::Bytes;
use kore_storage::{Disk, Error, Health, MemoryDisk};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::log::{HEADER_BYTES, chunks, filled, flush, noise, open, replay, segment};

fn recovered(disk: &MemoryDisk) -> (Health, Vec<(u64, Bytes)>) {
    let wal = open(disk).unwrap();
    (wal.health(), replay(&wal))
}

fn contents(disk: &MemoryDisk, path: &str) -> Vec<u8> {
    let file = disk.open(path).unwrap();
    file.read(0, file.size().unwrap() as usize).unwrap()
}

fn overwrite(disk: &MemoryDisk, path: &str, offset: u64, bytes: &[u8]) {
    disk.open(path).unwrap().write_at(offset, bytes).unwrap();
}

fn remains(disk: &MemoryDisk) -> Vec<Vec<u8>> {
    let aside = disk.files().into_iter().filter(|(path, _)| path.contains("damaged"));
    aside.map(|(path, _)| contents(disk, &path)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn harm_to_any_file_is_reported_or_costs_at_most_the_last_flush(
        flushes in vec(chunks(), 1..12),
        prepared: bool,
        (file, place, harm) in (any::<Index>(), any::<Index>(), 0..4),
    ) {
        let (disk, mut kept) = (MemoryDisk::new(), Vec::new());
        let mut wal = open(&disk).unwrap();
        flushes.iter().for_each(|chunks| flush(&mut wal, chunks, &mut kept).unwrap());
        if prepared {
            wal.preparer().prepare().unwrap();
        }
        let (path, size) = file.get(&disk.files()).clone();
        match harm {
            0 => disk.delete(&path),
            1 => disk.truncate(&path, place.index(size as usize) as u64),
            _ => disk.flip_bit(&path, place.index(size as usize * 8) as u64),
        }

        let (health, mut found) = recovered(&disk);
        prop_assert!(kept.starts_with(&found));
        if health == Health::Intact {
            prop_assert!([0, flushes.last().unwrap().len()].contains(&(kept.len() - found.len())));
        }
        // Writing the very same chunks again must not bring back those that followed them.
        let mut wal = open(&disk).unwrap();
        let mut total = 0;
        let lost = flushes.iter().find(|chunks| {
            total += chunks.len();
            total > found.len()
        });
        flush(&mut wal, lost.unwrap_or(&flushes[0]), &mut found).unwrap();
        prop_assert_eq!(recovered(&disk), (health, found));
    }
}

#[test]
fn a_crash_at_any_step_of_recovery_keeps_the_prefix_the_remains_and_the_verdict() {
    for seed in 0..32 {
        for halt in 0.. {
            let (disk, kept) = filled(14);
            disk.flip_bit(&segment(1), (HEADER_BYTES + 1024) * 8);
            let originals = [1, 2, 3].map(|number| contents(&disk, &segment(number)));

            disk.halt_after(halt);
            let finished = open(&disk).is_ok();
            disk.crash(seed);
            assert_eq!(recovered(&disk), (Health::Damaged, kept[..5].to_vec()));
            assert!(originals.iter().all(|original| remains(&disk).contains(original)));
            if finished {
                break;
            }
        }
    }
}

#[test]
fn damage_is_reported_until_it_is_forgotten() {
    let (disk, mut kept) = filled(10);
    disk.delete(&segment(1));
    kept.truncate(4);
    for seed in 0..8 {
        let mut wal = open(&disk).unwrap();
        assert_eq!((wal.health(), replay(&wal)), (Health::Damaged, kept.clone()));
        flush(&mut wal, &[noise(seed, 900)], &mut kept).unwrap();
        disk.crash(seed);
    }
    open(&disk).unwrap().forget_damage().unwrap();
    disk.crash(0);
    assert_eq!(recovered(&disk), (Health::Intact, kept));
    assert!(remains(&disk).is_empty());
}

#[test]
fn a_last_segment_that_is_missing_or_short_is_damage() {
    let (disk, kept) = filled(7);
    let short = disk.copy();
    disk.delete(&segment(1));
    assert_eq!(recovered(&disk), (Health::Damaged, kept[..4].to_vec()));
    short.truncate(&segment(1), HEADER_BYTES + 1024);
    assert_eq!(recovered(&short), (Health::Damaged, kept[..5].to_vec()));
}

#[test]
fn an_old_copy_of_one_segment_is_damage() {
    let ((old, _), (disk, kept)) = (filled(2), filled(6));
    overwrite(&disk, &segment(0), 0, &contents(&old, &segment(0)));
    assert_eq!(recovered(&disk), (Health::Damaged, kept[..2].to_vec()));
}

#[test]
fn a_flush_in_the_wrong_place_is_not_valid() {
    let (disk, kept) = filled(10);
    let blocks = &contents(&disk, &segment(0))[HEADER_BYTES as usize..];
    overwrite(&disk, &segment(1), HEADER_BYTES, blocks);
    assert_eq!(recovered(&disk), (Health::Damaged, kept[..4].to_vec()));
}

#[test]
fn a_segment_from_another_log_is_not_valid() {
    let ((disk, kept), other) = (filled(8), MemoryDisk::new());
    let mut wal = open(&other).unwrap();
    (100..108).for_each(|seed| drop(wal.flush(&[noise(seed, 600)]).unwrap()));
    overwrite(&disk, &segment(1), 0, &contents(&other, &segment(1)));
    assert_eq!(recovered(&disk), (Health::Damaged, kept[..4].to_vec()));
}

#[test]
fn losing_both_manifests_is_damage_that_costs_no_chunk() {
    let (disk, kept) = filled(6);
    disk.delete("wal/manifest");
    disk.delete("wal/manifest.copy");
    for _ in 0..2 {
        assert_eq!(recovered(&disk), (Health::Damaged, kept.clone()));
    }
}

#[test]
fn damage_in_unused_space_is_harmless() {
    let (disk, kept) = filled(5);
    disk.flip_bit(&segment(0), 3000 * 8);
    overwrite(&disk, &segment(1), HEADER_BYTES + 1024, &noise(0, 3072));
    assert_eq!(recovered(&disk), (Health::Intact, kept));
}

#[test]
fn readers_notice_damage_that_comes_while_the_log_is_open() {
    let (disk, kept) = filled(2);
    let wal = open(&disk).unwrap();
    disk.flip_bit(&segment(0), (HEADER_BYTES + 512 + 9) * 8);
    let (position, chunk) = &kept[0];
    assert_eq!(wal.reader().read([(position + 5, 100)]).unwrap(), [chunk.slice(5..105)]);
    assert!(matches!(wal.reader().read([(position + 400, 100)]), Err(Error::Corrupt { .. })));
    assert!(matches!(wal.replay().collect::<Vec<_>>()[..], [Err(Error::Corrupt { .. })]));
}

#[test]
fn a_newer_format_is_refused_and_left_alone() {
    let (disk, _) = filled(6);
    let mut header = [&b"KORE"[..], &2_u32.to_le_bytes(), &0_u32.to_le_bytes()].concat();
    header.extend(xxhash_rust::xxh3::xxh3_64(&header).to_le_bytes());
    overwrite(&disk, &segment(1), 0, &header);
    let before = disk.files();
    assert!(matches!(open(&disk), Err(Error::UnknownFormat { found: 2, known: 1, .. })));
    assert_eq!(disk.files(), before);
}
