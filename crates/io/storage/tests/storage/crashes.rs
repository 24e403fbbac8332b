//! Interrupts a scenario of disk operations, and has it go on from what the disk kept.

use kore_storage::{MemoryDisk, Result};

pub trait CrashScenario: Sized {
    type Step;

    fn new() -> Self;

    fn disk(&self) -> &MemoryDisk;

    /// Opens the disk, asserts that it has all that earlier runs saved, and takes the steps.
    fn run(&mut self, steps: &[Self::Step]) -> Result<()>;

    fn cut_power_at_every_step(steps: &[Self::Step], seed: u64) {
        for halt in 0.. {
            let mut scenario = Self::new();
            scenario.disk().halt_after(halt);
            let finished = scenario.run(steps).is_ok();
            scenario.disk().crash(seed ^ halt);
            scenario.run(steps).unwrap();
            scenario.run(&[]).unwrap();
            if finished {
                break;
            }
        }
    }

    /// Each run has its steps, the operation at which it dies, and the seed of a power cut. A process
    /// that dies with the power on leaves unsynced data for the next to replay.
    fn crash_in_turn(runs: Vec<(Vec<Self::Step>, u64, Option<u64>)>) {
        let mut scenario = Self::new();
        for (steps, halt, power_cut) in runs {
            scenario.disk().halt_after(halt);
            let _ = scenario.run(&steps);
            power_cut.map_or_else(|| scenario.disk().resume(), |seed| scenario.disk().crash(seed));
        }
        scenario.run(&[]).unwrap();
    }
}
