//! Flushes that are under way together may reach the disk in any order.

use bytes::Bytes;
use kore_storage::{MemoryDisk, Wal, WalHealth};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::log::{HEADER_BYTES, filled, flush, noise, open, replay, segment};

/// Begins as many flushes as the segment allows, and writes and syncs those in `order` until the
/// disk halts. Returns how many it could finish.
fn overlap(wal: &mut Wal, chunks: &[Bytes], order: &[usize]) -> usize {
    let begin =
        |chunk: &Bytes| wal.may_begin().then(|| wal.begin(std::slice::from_ref(chunk)).ok())?;
    let mut flushes: Vec<_> = chunks.iter().map_while(begin).map(|it| (it, false)).collect();
    for &nth in order {
        if let Some((flush, is_synced @ false)) = flushes.get_mut(nth) {
            *is_synced = flush.write_and_sync().is_ok();
        }
    }
    let synced = flushes.into_iter().take_while(|(_, is_synced)| *is_synced);
    synced.map(|(flush, _)| wal.finish(flush)).count()
}

fn contents(disk: &MemoryDisk) -> (WalHealth, Vec<Bytes>) {
    let wal = open(disk).unwrap();
    (wal.health(), replay(&wal).into_iter().map(|(_, chunk)| chunk).collect())
}

proptest! {
    /// There are few different chunks, so a flush is often just like one that was lost.
    #[test]
    fn crashes_keep_what_was_finished_and_bring_back_nothing_of_an_earlier_run(
        runs in vec((vec(0..3_u64, 1..5), vec(0..4_usize, 0..6), 0..12_u64, any::<Option<u64>>()), 1..30),
    ) {
        let (disk, mut kept) = (MemoryDisk::new(), Vec::new());
        for (kinds, order, halt, power_cut) in runs {
            let chunks: Vec<_> = kinds.iter().map(|&it| noise(it, it as usize * 400)).collect();
            let mut wal = open(&disk).unwrap();
            disk.halt_after(halt);
            let finished = overlap(&mut wal, &chunks, &order);
            power_cut.map_or_else(|| disk.resume(), |seed| disk.crash(seed));

            let (health, found) = contents(&disk);
            prop_assert_eq!(health, WalHealth::Intact);
            let added = found.strip_prefix(&kept[..]).expect("something durable was lost");
            prop_assert!(added.len() >= finished && chunks.starts_with(added));
            prop_assert!((0..added.len()).all(|nth| order.contains(&nth)), "one was never written");
            kept = found;
        }
    }
}

#[test]
fn an_orphan_stays_lost_wherever_recovery_dies() {
    let chunks = [noise(1, 600), noise(2, 600)];
    for (halt, seed) in (0..8).flat_map(|halt| (0..256).map(move |seed| (halt, seed))) {
        let disk = MemoryDisk::new();
        assert_eq!(overlap(&mut open(&disk).unwrap(), &chunks, &[1]), 0);
        disk.halt_after(halt);
        _ = open(&disk);
        disk.resume();

        let mut wal = open(&disk).unwrap();
        disk.halt_after(1);
        wal.flush(&chunks[..1]).unwrap_err();
        disk.crash(seed);
        assert!(!contents(&disk).1.contains(&chunks[1]));
    }
}

#[test]
fn damage_to_a_flush_shows_once_another_has_begun_after_it_was_finished() {
    let (disk, mut kept) = filled(0);
    let mut wal = open(&disk).unwrap();
    assert_eq!(overlap(&mut wal, &[noise(1, 600), noise(2, 600)], &[1, 0]), 2);
    flush(&mut wal, &[noise(3, 600)], &mut kept).unwrap();
    disk.flip_bit(&segment(0), HEADER_BYTES * 8);
    assert_eq!(contents(&disk), (WalHealth::Damaged, Vec::new()));
}
