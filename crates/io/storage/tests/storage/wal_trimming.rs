//! Trimming drops nothing that is still needed, and a segment that is used again shows nothing of
//! its past, whichever step a crash follows.

use bytes::Bytes;
use kore_storage::{Disk, MemoryDisk, Result, WalHealth};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::log::{chunks, filled, flush, noise, open, replay, segment};

#[derive(Clone, Debug)]
enum Step {
    Flush(Vec<Bytes>),
    /// Trims up to one of the chunks, or to the end.
    Trim(Index),
    /// Preallocates up to this many spare segments.
    Prepare(u32),
    Shed,
}

#[derive(Default)]
struct Scenario {
    disk: MemoryDisk,
    /// Acknowledged or replayed, whether trimmed since or not.
    flushed: Vec<(u64, Bytes)>,
    /// Flushes that failed since the last that did not. One of them may turn up.
    doubtful: Vec<Vec<Bytes>>,
    needed_from: u64,
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        4 => chunks().prop_map(Step::Flush),
        2 => any::<Index>().prop_map(Step::Trim),
        2 => (1..=4u32).prop_map(Step::Prepare),
        1 => Just(Step::Shed),
    ];
    vec(step, 0..12)
}

impl Scenario {
    /// Starts with a few segments to trim.
    fn new() -> Self {
        let (disk, flushed) = filled(10);
        Self { disk, flushed, ..Self::default() }
    }

    /// One run of a process: recovers, checks what it finds, and takes the steps.
    fn run(&mut self, steps: &[Step]) -> Result<()> {
        let mut wal = open(&self.disk)?;
        assert_eq!(wal.health(), WalHealth::Intact);
        let mut found = replay(&wal);
        let last = self.flushed.last().map(|(position, _)| *position);
        let extra = found.split_off(found.partition_point(|(position, _)| Some(*position) <= last));
        assert!(self.flushed.ends_with(&found), "what is left is not the end of the log");
        assert!(found.len() >= self.needed().count(), "something that is needed was trimmed");
        let chunks: Vec<_> = extra.iter().map(|(_, chunk)| chunk.clone()).collect();
        assert!(extra.is_empty() || self.doubtful.contains(&chunks), "a flush was invented");
        self.flushed.extend(extra);

        for step in steps {
            match step {
                Step::Flush(chunks) => {
                    self.doubtful.push(chunks.clone());
                    flush(&mut wal, chunks, &mut self.flushed)?;
                    self.doubtful.clear();
                }
                Step::Trim(choice) => {
                    let positions = self.needed().map(|(position, _)| *position);
                    let positions: Vec<_> = positions.chain([wal.end()]).collect();
                    self.needed_from = *choice.get(&positions);
                    wal.preallocator().trim(self.needed_from)?;
                }
                Step::Prepare(spares) => _ = wal.preallocator().preallocate_up_to(*spares)?,
                Step::Shed => wal.preallocator().delete_recycled()?,
            }
            let spans = self.needed().map(|(position, chunk)| (*position, chunk.len() as u32));
            assert!(wal.reader().read(spans)?.iter().eq(self.needed().map(|(_, chunk)| chunk)));
        }
        Ok(())
    }

    fn needed(&self) -> impl Iterator<Item = &(u64, Bytes)> {
        self.flushed.iter().filter(|(position, _)| *position >= self.needed_from)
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
        runs in vec((steps(), 0..80_u64, any::<Option<u64>>()), 1..30),
    ) {
        let mut scenario = Scenario::new();
        for (steps, halt, power_cut) in runs {
            scenario.disk.halt_after(halt);
            let _ = scenario.run(&steps);
            power_cut.map_or_else(|| scenario.disk.resume(), |seed| scenario.disk.crash(seed));
        }
        scenario.run(&[]).unwrap();
    }
}

#[test]
fn a_log_that_is_trimmed_as_it_goes_stays_small() {
    let (disk, mut flushed) = filled(100);
    let mut wal = open(&disk).unwrap();
    for seed in 0..1000 {
        wal.preallocator().trim(flushed[flushed.len() - 10].0).unwrap();
        wal.preallocator().preallocate().unwrap();
        flush(&mut wal, &[noise(seed, 600)], &mut flushed).unwrap();
        assert!(disk.files().len() < 20, "{:?}", disk.files());
    }
    assert!(disk.files().iter().all(|(path, _)| *path != segment(0)));
}

#[test]
fn a_steady_log_leaves_alone_the_segments_that_a_peak_left_for_reuse() {
    let (disk, mut flushed) = filled(100);
    let mut wal = open(&disk).unwrap();
    for seed in 0..100 {
        wal.preallocator().trim(flushed[flushed.len() - 10].0).unwrap();
        wal.preallocator().preallocate().unwrap();
        flush(&mut wal, &[noise(seed, 600)], &mut flushed).unwrap();
    }
    let untouched = |number| disk.files().iter().any(|(path, _)| *path == segment(number));
    assert!((0..4).all(untouched), "{:?}", disk.files());
    assert!(replay(&wal).ends_with(&flushed[flushed.len() - 10..]));
}

#[test]
fn the_segments_that_a_peak_left_are_overwritten_one_at_a_time_and_far_apart() {
    let (disk, mut flushed) = filled(100);
    let (mut wal, mut idle, mut reused_at) = (open(&disk).unwrap(), 4, Vec::new());
    for seed in 0..5000 {
        wal.preallocator().trim(flushed[flushed.len() - 10].0).unwrap();
        wal.preallocator().preallocate().unwrap();
        flush(&mut wal, &[noise(seed, 600)], &mut flushed).unwrap();
        let left = (0..4).filter(|&number| disk.open(&segment(number)).is_ok()).count();
        reused_at.extend((left..std::mem::replace(&mut idle, left)).map(|_| wal.end() >> 32));
    }
    let are_apart = reused_at.windows(2).all(|it| it[1] - it[0] > 200);
    assert!(reused_at.len() == 4 && are_apart, "{reused_at:?}");
}

#[test]
fn a_disk_that_is_short_of_room_gets_back_what_was_kept_for_reuse() {
    let (disk, flushed) = filled(41);
    let wal = open(&disk).unwrap();
    let segments = || disk.files().iter().filter(|(path, _)| path.ends_with(".wal")).count();
    wal.preallocator().trim(flushed[40].0).unwrap();
    assert_eq!(segments(), 9);

    disk.set_full(true);
    wal.preallocator().delete_recycled().unwrap();
    assert_eq!(segments(), 1);
    assert_eq!(replay(&wal), flushed[40..]);
}

#[test]
fn a_segment_that_is_used_again_does_not_look_damaged() {
    let (disk, mut kept) = filled(10);
    for seed in 0..60 {
        let mut wal = open(&disk).unwrap();
        assert_eq!(wal.health(), WalHealth::Intact, "after {seed} flushes");
        flush(&mut wal, &[noise(seed, 100 + 300 * (seed as usize % 7))], &mut kept).unwrap();
        wal.preallocator().trim(kept.last().unwrap().0).unwrap();
        wal.preallocator().preallocate().unwrap();
    }
}
