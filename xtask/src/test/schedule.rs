//! Decides which stages of CI run side by side.
//!
//! - The running stages never claim more cores than there are. One that wants more than the machine
//!   has claims them all, so a small machine runs one at a time.
//! - A stage starts only after all that it needs have passed.

use anyhow::Result;
use xshell::Shell;

pub const ALL_CORES: usize = usize::MAX;

/// One step of CI.
pub struct Stage {
    pub name: &'static str,
    /// The cores that are set aside for it. Nothing confines it to them.
    cores: usize,
    /// Earlier stages that must have passed.
    needs: &'static [&'static str],
    pub run: fn(&Shell) -> Result<()>,
}

/// The stages that have yet to start, and the cores that are left for them.
pub struct Schedule {
    waiting: Vec<&'static Stage>,
    running: Vec<&'static Stage>,
    passed: Vec<&'static str>,
    cores: usize,
}

impl Stage {
    pub const fn new(
        name: &'static str,
        cores: usize,
        needs: &'static [&'static str],
        run: fn(&Shell) -> Result<()>,
    ) -> Self {
        Self { name, cores, needs, run }
    }
}

impl Schedule {
    /// Plans the stages named in `only` and all that they need, or every stage if it is empty.
    pub fn new(stages: &'static [Stage], only: &[String], cores: usize) -> Self {
        let (mut wanted, mut waiting) = (Vec::from_iter(only.iter().map(String::as_str)), vec![]);
        for stage in stages.iter().rev() {
            if only.is_empty() || wanted.contains(&stage.name) {
                wanted.extend(stage.needs);
                waiting.insert(0, stage);
            }
        }
        Self { waiting, running: Vec::new(), passed: Vec::new(), cores }
    }

    /// Returns the first stage that can start now, and its number of cores.
    pub fn start_next(&mut self) -> Option<(&'static Stage, usize)> {
        let claim = |stage: &Stage| stage.cores.min(self.cores);
        let free = self.cores - self.running.iter().map(|it| claim(it)).sum::<usize>();
        let is_ready = |stage: &Stage| stage.needs.iter().all(|it| self.passed.contains(it));
        let next = self.waiting.iter().position(|it| is_ready(it) && claim(it) <= free)?;
        let stage = self.waiting.remove(next);
        self.running.push(stage);
        Some((stage, claim(stage)))
    }

    pub fn finish(&mut self, stage: &Stage, has_passed: bool) {
        self.running.retain(|it| it.name != stage.name);
        self.passed.extend(has_passed.then_some(stage.name));
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    pub fn waiting(&self) -> &[&'static Stage] {
        &self.waiting
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test::STAGES;

    /// Ends the stages in the order of their starts. Returns that order, and the most that had cores at once.
    fn play(only: &[&str], cores: usize, failing: &str) -> (Vec<&'static str>, usize) {
        let only = Vec::from_iter(only.iter().map(|it| it.to_string()));
        let (mut schedule, mut ended, mut most) = (Schedule::new(STAGES, &only, cores), vec![], 0);
        loop {
            while schedule.start_next().is_some() {}
            most = most.max(schedule.running.iter().filter(|it| it.cores > 0).count());
            let Some(&stage) = schedule.running.first() else { return (ended, most) };
            schedule.finish(stage, stage.name != failing);
            ended.push(stage.name);
        }
    }

    #[test]
    fn every_stage_runs_on_any_machine_and_a_small_one_runs_them_in_turn() {
        for cores in 1..=128 {
            let (ended, most) = play(&[], cores, "");
            assert_eq!(ended.len(), STAGES.len(), "{cores} cores ran only {ended:?}");
            assert!(cores > 3 || most == 1, "{cores} cores ran {most} at once");
        }
    }

    #[test]
    fn a_stage_brings_those_that_it_needs() {
        assert_eq!(play(&["sdk"], 32, "").0, ["build", "libraries", "sdk"]);
    }

    #[test]
    fn a_failure_skips_only_the_stages_that_need_the_failed_one() {
        assert_eq!(play(&["faults-1", "tests"], 32, "drivers").0, ["build", "drivers", "tests"]);
    }
}
