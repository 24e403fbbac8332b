//! Whatever happens to a checkpoint file, what loads is some whole checkpoint. Short of damage, it
//! is the last that was acknowledged, or the one that was under way.

use std::sync::Arc;

use bytes::Bytes;
use kore_model::RaftGroupId;
use kore_storage::{Checkpoints, Disk, Error, MemoryDisk, Result};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::log::{chunks, noise};

pub const PARTITION: RaftGroupId = RaftGroupId(7);
const PATH: &str = "checkpoints/00007.checkpoint";
pub const SALT: u64 = 0x5eed_5eed;

#[derive(Clone, Debug)]
enum Step {
    Save { starts_new_file: bool, blocks: Vec<Bytes>, ends_checkpoint: bool, meets_full_disk: bool },
    Remove,
    ReleaseSpareRoom,
}

#[derive(Default)]
struct Scenario {
    disk: MemoryDisk,
    /// The checkpoints of which one must load.
    allowed: Vec<Vec<Bytes>>,
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let often = proptest::bool::weighted;
    let save = (often(0.25), chunks(), often(0.6), often(0.15)).prop_map(
        |(starts_new_file, blocks, ends_checkpoint, meets_full_disk)| Step::Save {
            starts_new_file,
            blocks,
            ends_checkpoint,
            meets_full_disk,
        },
    );
    vec(prop_oneof![10 => save, 1 => Just(Step::Remove), 1 => Just(Step::ReleaseSpareRoom)], 0..9)
}

pub fn open(disk: &MemoryDisk) -> Result<(Checkpoints, Vec<Bytes>)> {
    let files = Checkpoints::open(Arc::new(disk.clone()))?;
    files.reuse_files(SALT);
    let blocks = match files.groups()[..] {
        [] => Vec::new(),
        _ => files.load(PARTITION)?,
    };
    Ok((files, blocks))
}

/// As a peer would, a block at a time.
pub fn read(files: &Checkpoints) -> Result<Vec<Bytes>> {
    let (mut all, mut from) = (Vec::new(), None);
    while let Some((blocks, next)) = files.read(PARTITION, from, 1)?
        && !blocks.is_empty()
    {
        all.extend(blocks);
        from = Some(next);
    }
    Ok(all)
}

/// A file of `count` checkpoints, each of two more blocks.
fn filled(count: u64) -> (MemoryDisk, Checkpoints, Vec<Bytes>) {
    let disk = MemoryDisk::new();
    let (files, _) = open(&disk).unwrap();
    let blocks: Vec<_> = (0..2 * count).map(|seed| noise(seed, 300)).collect();
    for (index, pair) in blocks.chunks(2).enumerate() {
        files.save(PARTITION, index == 0, pair, true).unwrap();
    }
    (disk, files, blocks)
}

impl Scenario {
    fn new() -> Self {
        Self { allowed: vec![Vec::new()], ..Self::default() }
    }

    /// One run of a process: loads, checks what it finds, and takes the steps.
    fn run(&mut self, steps: &[Step]) -> Result<()> {
        let (files, mut complete) = open(&self.disk)?;
        assert!(self.allowed.contains(&complete), "a checkpoint was lost, split or invented");
        self.allowed = vec![complete.clone()];
        let mut written = complete.clone();
        for step in steps {
            match *step {
                Step::Save { starts_new_file, ref blocks, ends_checkpoint, meets_full_disk } => {
                    let starts_new_file = starts_new_file || written.is_empty();
                    written.retain(|_| !starts_new_file);
                    written.extend_from_slice(blocks);
                    self.allowed.extend(ends_checkpoint.then(|| written.clone()));
                    if meets_full_disk {
                        self.disk.set_full(true);
                        let error = files
                            .save(PARTITION, starts_new_file, blocks, ends_checkpoint)
                            .unwrap_err();
                        self.disk.set_full(false);
                        let Error::Full = error else { return Err(error) };
                    }
                    files.save(PARTITION, starts_new_file, blocks, ends_checkpoint)?;
                    if ends_checkpoint {
                        complete.clone_from(&written);
                        self.allowed = vec![complete.clone()];
                    }
                }
                Step::ReleaseSpareRoom => {
                    files.release_spare_room()?;
                    files.reuse_files(SALT);
                }
                // A power cut may undo it.
                Step::Remove => {
                    self.allowed.push(Vec::new());
                    files.remove(PARTITION)?;
                    (complete, written) = Default::default();
                }
            }
            assert_eq!(
                read(&files)?,
                complete,
                "a peer gets every complete checkpoint, and no more"
            );
        }
        Ok(())
    }
}

proptest! {
    #[test]
    fn a_power_cut_at_every_step(steps in steps(), seed: u64) {
        for halt in 0.. {
            let mut scenario = Scenario::new();
            scenario.disk.halt_after(halt);
            let finished = scenario.run(&steps).is_ok();
            scenario.disk.crash(seed ^ halt);
            scenario.run(&steps).unwrap();
            scenario.run(&[]).unwrap();
            if finished {
                break;
            }
        }
    }

    #[test]
    fn crashes_and_power_cuts_one_after_another(
        runs in vec((steps(), 0..40_u64, any::<Option<u64>>()), 1..30),
    ) {
        let mut scenario = Scenario::new();
        for (steps, halt, power_cut) in runs {
            scenario.disk.halt_after(halt);
            let _ = scenario.run(&steps);
            power_cut.map_or_else(|| scenario.disk.resume(), |seed| scenario.disk.crash(seed));
        }
        scenario.run(&[]).unwrap();
    }

    #[test]
    fn damage_leaves_an_earlier_checkpoint(at: proptest::sample::Index, is_cut: bool) {
        let (disk, files, blocks) = filled(4);
        let (path, size) = disk.files().remove(0);
        let bit = at.index(8 * size as usize) as u64;
        if is_cut { disk.truncate(&path, bit / 8) } else { disk.flip_bit(&path, bit) }

        match read(&files) {
            Ok(found) => assert_eq!(found, blocks, "only padding can be harmed unnoticed"),
            Err(error) => assert!(matches!(error, Error::Corrupt { .. }), "{error}"),
        }
        let (_, loaded) = open(&disk).unwrap();
        assert!(blocks.starts_with(&loaded) && loaded.len() % 2 == 0);
    }
}

#[test]
fn a_reader_learns_that_its_file_was_replaced() {
    let (_, files, blocks) = filled(2);
    let (_, halfway) = files.read(PARTITION, None, 1).unwrap().unwrap();
    files.save(PARTITION, true, &blocks, false).unwrap();
    assert!(files.read(PARTITION, Some(halfway), 1).unwrap().is_some());
    files.save(PARTITION, false, &blocks, true).unwrap();
    assert!(files.read(PARTITION, Some(halfway), 1).unwrap().is_none());
}

/// Each report starts the replacement again, so a scrub that made more could outrun it for ever.
#[test]
fn a_damaged_file_is_reported_once() {
    let (disk, files, blocks) = filled(2);
    disk.flip_bit(&disk.files()[0].0, 8 * 4200);
    assert!(matches!(read(&files), Err(Error::Corrupt { .. })));

    files.save(PARTITION, true, &blocks[..1], false).unwrap();
    assert!(files.read(PARTITION, None, 1).unwrap().is_none());
    files.save(PARTITION, false, &blocks[1..], true).unwrap();
    assert_eq!(read(&files).unwrap(), blocks);
}

#[test]
fn blocks_are_loaded_once_unless_one_proves_to_be_damaged() {
    let (disk, blocks) = (MemoryDisk::new(), Vec::from_iter((0..6).map(|it| noise(it, 20_000))));
    let files = open(&disk).unwrap().0;
    for (nth, checkpoint) in blocks.chunks(2).enumerate() {
        files.save(PARTITION, nth == 0, checkpoint, true).unwrap();
    }
    let attempts = || {
        let (files, mut counts) = (Checkpoints::open(Arc::new(disk.clone())).unwrap(), Vec::new());
        files.load_with(PARTITION, |blocks| counts.push(blocks.count())).unwrap();
        counts
    };
    assert_eq!(attempts(), [6]);
    disk.flip_bit(&disk.files()[0].0, 8 * 55_000);
    assert_eq!(attempts(), [2, 2]);
    assert_eq!(attempts(), [2]);
    assert_eq!(open(&disk).unwrap().1, blocks[..2]);
}

#[test]
fn a_read_from_a_position_that_is_at_no_frame_is_not_taken_for_damage() {
    let (files, blocks) = (open(&MemoryDisk::new()).unwrap().0, [noise(0, 100), noise(1, 100)]);
    files.save(PARTITION, true, &blocks, true).unwrap();
    let (_, second) = files.read(PARTITION, None, 1).unwrap().unwrap();
    for offset in [0, second.offset - 1, second.offset + 1] {
        let wrong = kore_storage::CheckpointPosition { offset, ..second };
        assert!(files.read(PARTITION, Some(wrong), 1).unwrap().is_none());
    }
    assert_eq!(read(&files).unwrap(), blocks);
}

#[test]
fn a_directory_that_was_deleted_is_made_again() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Arc::new(kore_storage::RealDisk::open(dir.path()).unwrap());
    let (checkpoints, blocks) = (Checkpoints::open(disk.clone()).unwrap(), [noise(0, 100)]);
    std::fs::remove_dir_all(dir.path().join("checkpoints")).unwrap();
    checkpoints.save(PARTITION, true, &blocks, true).unwrap();
    assert_eq!(Checkpoints::open(disk).unwrap().load(PARTITION).unwrap().len(), 1);
}

/// Writes a new file in two calls, so that it takes a spare if there is one.
fn rewrite(files: &Checkpoints, blocks: &[Bytes]) {
    files.save(PARTITION, true, &blocks[..1], false).unwrap();
    files.save(PARTITION, false, &blocks[1..], true).unwrap();
}

fn bytes_on(disk: &MemoryDisk) -> u64 {
    disk.files().iter().map(|(_, size)| size).sum()
}

/// All blocks have one size, and each file has fewer checkpoints than the one that it overwrites. So
/// a whole old frame lies wherever a new one could begin.
#[test]
fn a_power_cut_never_brings_back_an_old_frame_of_a_reused_file() {
    let saves = [8, 6, 4, 4, 2].into_iter().flat_map(|count| 0..count);
    let steps = Vec::from_iter((0..).zip(saves).map(|(seed, index)| Step::Save {
        starts_new_file: index == 0,
        blocks: vec![noise(seed, 499)],
        ends_checkpoint: index % 2 == 1,
        meets_full_disk: false,
    }));
    for seed in 0..40 {
        for halt in 0.. {
            let mut scenario = Scenario::new();
            scenario.disk.halt_after(halt);
            let finished = scenario.run(&steps).is_ok();
            scenario.disk.crash(seed << 16 | halt);
            let size = scenario.disk.open(PATH).map_or(0, |file| file.size().unwrap());
            scenario.run(&[]).unwrap();
            if finished {
                assert!(size > bytes_on(&scenario.disk), "the last file had old frames at its end");
                break;
            }
        }
    }
}

/// A client that knows the number of the third file puts that file's second checkpoint in a row, at
/// the place where it would lie.
#[test]
fn a_frame_that_a_client_has_forged_in_an_old_row_is_not_loaded_from_a_reused_file() {
    let (model, blocks) = (MemoryDisk::new(), [noise(0, 499), noise(1, 499)]);
    let files = Checkpoints::open(Arc::new(model.clone())).unwrap();
    (0..3).for_each(|_| rewrite(&files, &blocks));
    let end = files.file_bytes(PARTITION);
    files.save(PARTITION, false, &["forged".into()], true).unwrap();
    let forged = model.open(PATH).unwrap().read(end, 512).unwrap();
    let row = [vec![0; end as usize - 4096 - 5], forged.clone()].concat();

    let disk = MemoryDisk::new();
    let (files, _) = open(&disk).unwrap();
    rewrite(&files, &[row.into(), "last".into()]);
    (0..2).for_each(|_| rewrite(&files, &blocks));
    assert_eq!(disk.open(PATH).unwrap().read(end, 512).unwrap(), forged);
    assert_eq!(open(&disk).unwrap().1, blocks);
}

#[test]
fn the_room_that_reused_files_hold_in_advance_is_bounded_and_can_be_released() {
    let (disk, files, blocks) = filled(50);
    (0..2).for_each(|_| rewrite(&files, &blocks[..2]));
    let needed = files.file_bytes(PARTITION);
    assert_eq!(disk.open(PATH).unwrap().size().unwrap(), 4 * needed);
    files.release_spare_room().unwrap();
    assert_eq!(bytes_on(&disk), needed);
    rewrite(&files, &blocks[..2]);
    assert_eq!(bytes_on(&disk), needed);
}

#[test]
fn a_file_with_a_bad_sector_is_not_reused() {
    let (disk, files, blocks) = filled(2);
    disk.break_sector(PATH, 4200, kore_storage::BadSector::Permanent);
    assert!(read(&files).is_err());
    (0..2).for_each(|_| rewrite(&files, &blocks));
    assert_eq!(read(&files).unwrap(), blocks);
}

#[test]
fn damage_in_a_reused_file_is_reported() {
    let (disk, files, blocks) = filled(4);
    (0..2).for_each(|_| rewrite(&files, &blocks[..2]));
    disk.flip_bit(PATH, 8 * 4200);
    assert!(matches!(read(&files), Err(Error::Corrupt { .. })));
}

/// Reads go through the page cache, and writes go round it.
#[test]
fn a_real_file_that_is_read_while_it_grows_and_is_reused_shows_what_was_written() {
    let dir = tempfile::tempdir().unwrap();
    let disk = Arc::new(kore_storage::RealDisk::open(dir.path()).unwrap());
    let (files, mut written) = (Checkpoints::open(disk.clone()).unwrap(), Vec::new());
    files.reuse_files(SALT);
    for step in 0..40 {
        let (is_new, ends) = (step % 8 == 0, step % 2 == 1);
        written.retain(|_| !is_new);
        written.push(noise(step, [100, 3000, 900_000][step as usize % 3]));
        files.save(PARTITION, is_new, &written[written.len() - 1..], ends).unwrap();
        assert!(!ends || read(&files).unwrap() == written);
    }
    let loaded = Checkpoints::open(disk).unwrap().load(PARTITION).unwrap();
    assert!(loaded == written);
}

#[test]
fn a_reader_does_not_take_the_reuse_of_its_file_for_damage() {
    let (_, files, blocks) = filled(500);
    std::thread::scope(|scope| {
        let sizes = [blocks.len(), 2, 2].into_iter().cycle().take(300);
        let writer = scope.spawn(|| sizes.for_each(|size| rewrite(&files, &blocks[..size])));
        while !writer.is_finished() {
            let found = files.read(PARTITION, None, usize::MAX).unwrap();
            assert!(found.is_none_or(|(found, _)| blocks.starts_with(&found)));
        }
    });
}
