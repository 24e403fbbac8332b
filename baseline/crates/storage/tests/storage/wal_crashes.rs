//! No crash, at any step, loses an acknowledged flush, splits one, or looks like damage.

use bytes::Bytes;
use kore_storage::{Error, Health, MemoryDisk, Result};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::log::{chunks, flush, open, replay};

#[derive(Clone, Debug)]
enum Step {
    Flush(Vec<Bytes>),
    /// Meets a full disk, and is tried again with one more chunk.
    FlushWhenFull(Vec<Bytes>),
    Prepare,
}

#[derive(Default)]
struct Story {
    disk: MemoryDisk,
    /// Acknowledged or replayed.
    kept: Vec<(u64, Bytes)>,
    /// Flushes that failed since the last that did not. One of them may turn up.
    doubtful: Vec<Vec<Bytes>>,
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        6 => chunks().prop_map(Step::Flush),
        1 => chunks().prop_map(Step::FlushWhenFull),
        1 => Just(Step::Prepare),
    ];
    vec(step, 0..8)
}

impl Story {
    /// One run of a process: recovers, checks what it finds, and takes the steps.
    fn run(&mut self, steps: &[Step]) -> Result<()> {
        let mut wal = open(&self.disk)?;
        assert_eq!(wal.health(), Health::Intact);
        let found = replay(&wal);
        assert!(found.starts_with(&self.kept), "something durable was lost");
        let extra: Vec<_> = found[self.kept.len()..].iter().map(|(_, c)| c.clone()).collect();
        assert!(
            extra.is_empty() || self.doubtful.contains(&extra),
            "a flush was split or invented"
        );
        assert!(found.is_sorted_by(|(a, chunk), (b, _)| a + (chunk.len() as u64) < *b));
        let spans = found.iter().map(|(position, chunk)| (*position, chunk.len() as u32));
        assert!(wal.reader().read(spans)?.iter().eq(found.iter().map(|(_, chunk)| chunk)));
        self.kept = found;

        for step in steps {
            let chunks = match step {
                Step::Prepare => {
                    wal.preparer().prepare()?;
                    continue;
                }
                Step::Flush(chunks) => chunks.clone(),
                Step::FlushWhenFull(chunks) => {
                    self.disk.set_full(true);
                    let error = wal.flush(chunks).unwrap_err();
                    self.disk.set_full(false);
                    let Error::Full = error else { return Err(error) };
                    [chunks, &chunks[..1]].concat()
                }
            };
            self.doubtful.push(chunks.clone());
            flush(&mut wal, &chunks, &mut self.kept)?;
            self.doubtful.clear();
        }
        Ok(())
    }
}

proptest! {
    #[test]
    fn a_power_cut_at_every_step(steps in steps(), seed: u64) {
        for halt in 0.. {
            let mut story = Story::default();
            story.disk.halt_after(halt);
            let finished = story.run(&steps).is_ok();
            story.disk.crash(seed ^ halt);
            story.run(&steps).unwrap();
            story.run(&[]).unwrap();
            if finished {
                break;
            }
        }
    }

    /// A process that dies with the power on leaves unsynced data for the next to replay.
    #[test]
    fn deaths_and_power_cuts_one_after_another(
        runs in vec((steps(), 0..40_u64, any::<Option<u64>>()), 1..30),
    ) {
        let mut story = Story::default();
        for (steps, halt, power_cut) in runs {
            story.disk.halt_after(halt);
            let _ = story.run(&steps);
            power_cut.map_or_else(|| story.disk.resume(), |seed| story.disk.crash(seed));
        }
        story.run(&[]).unwrap();
    }
}

#[test]
fn what_a_replay_has_shown_survives_a_power_cut() {
    for seed in 0..32 {
        let (disk, kept) = crate::log::filled(1);
        let mut wal = open(&disk).unwrap();
        disk.halt_after(1);
        wal.flush(&["written but never synced".into()]).unwrap_err();
        disk.resume();

        let shown = replay(&open(&disk).unwrap());
        assert_eq!(shown.len(), kept.len() + 1);
        disk.crash(seed);
        assert_eq!(replay(&open(&disk).unwrap()), shown);
    }
}
