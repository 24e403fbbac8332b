//! Chooses the next rate to try, in search of the highest that passes. Pure.
//!
//! Short probes double the rate until one fails, then close in. They only steer, having no preload
//! and no expiry. Full-length runs start near the best probe, step up or down until one has passed
//! and one has failed, and close in between those. No rate is tried twice.

use derive_more::Display;

const FIRST_RATE: f64 = 16_000.0;
const LOWEST_RATE: f64 = 100.0;
/// Probing ends when a rate that passed is this close to one that failed.
const PROBES_CLOSE: f64 = 0.9;
/// The first full run's share of the best probe's rate.
const FIRST_SHARE: f64 = 0.95;
/// Two halvings of this step come within [`RUNS_CLOSE`].
const STEP: f64 = 0.85;
const RUNS_CLOSE: f64 = 0.955;
/// With the probes, about ten minutes. There are more only for as long as none has passed.
const RUNS_MAX: u32 = 5;
const FAILED_RUNS_MAX: u32 = 8;

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq)]
pub enum Trial {
    #[display("a probe at {_0} updates/s")]
    Probe(u64),
    #[display("a full run at {_0} updates/s")]
    Confirm(u64),
}

#[derive(Debug, Default)]
pub struct Search {
    probes: Bracket,
    runs: Bracket,
}

/// What trials of one kind have shown. Each is between the two rates, so they only draw together.
#[derive(Debug, Default)]
struct Bracket {
    passed: Option<f64>,
    failed: Option<f64>,
    trials: u32,
}

impl Search {
    /// `None` once the last full run to pass is the answer, or none can pass.
    pub fn next(&self) -> Option<Trial> {
        let probe = |rate: f64| (rate >= LOWEST_RATE).then(|| Trial::Probe(round(rate)));
        match (self.probes.passed, self.probes.failed) {
            (None, None) => probe(FIRST_RATE),
            (None, Some(failed)) => probe(failed / 2.0),
            (Some(passed), None) => probe(passed * 2.0),
            (Some(passed), Some(failed)) if passed < failed * PROBES_CLOSE => {
                probe((passed * failed).sqrt())
            }
            (Some(passed), Some(_)) => self.next_run(passed).map(round).map(Trial::Confirm),
        }
    }

    pub fn record(&mut self, trial: Trial, passed: bool) {
        let (bracket, rate) = match trial {
            Trial::Probe(rate) => (&mut self.probes, rate),
            Trial::Confirm(rate) => (&mut self.runs, rate),
        };
        *if passed { &mut bracket.passed } else { &mut bracket.failed } = Some(rate as f64);
        bracket.trials += 1;
    }

    fn next_run(&self, best_probe: f64) -> Option<f64> {
        let Bracket { passed, failed, trials } = self.runs;
        match (passed, failed) {
            (None, None) => Some(best_probe * FIRST_SHARE),
            (None, Some(failed)) if trials < 3 => Some(failed * STEP),
            (None, Some(failed)) => (trials < FAILED_RUNS_MAX).then_some(failed * STEP * STEP),
            (Some(_), _) if trials >= RUNS_MAX => None,
            (Some(passed), None) => Some(passed / STEP),
            (Some(passed), Some(failed)) => {
                (passed < failed * RUNS_CLOSE).then(|| (passed * failed).sqrt())
            }
        }
    }
}

/// To three figures.
fn round(rate: f64) -> u64 {
    let unit = 10_u64.pow((rate as u64).max(100).ilog10() - 2);
    (rate / unit as f64).round() as u64 * unit
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Against a cluster that keeps up with `brief` for a probe, and `lasting` for a full run.
    fn search(brief: u64, lasting: u64) -> Search {
        let mut search = Search::default();
        while let Some(trial) = search.next() {
            let passed = match trial {
                Trial::Probe(rate) => rate <= brief,
                Trial::Confirm(rate) => rate <= lasting,
            };
            search.record(trial, passed);
        }
        search
    }

    #[test]
    fn the_search_comes_close_in_few_trials_though_probes_mislead() {
        for capacity in (1_000..=300_000).step_by(997) {
            for percent in [90, 100, 115, 140] {
                let Search { probes, runs } = search(capacity * percent / 100, capacity);
                let share = runs.passed.unwrap() / capacity as f64;
                assert!((RUNS_CLOSE..=1.0).contains(&share), "{share} of {capacity}");
                assert!(probes.trials <= 9 && runs.trials <= RUNS_MAX);
            }
        }
    }

    #[test]
    fn a_rate_that_only_probes_reach_is_not_the_answer() {
        assert!(search(100_000, 20_000).runs.passed.unwrap() <= 20_000.0);
        assert_eq!(search(100_000, 0).runs.passed, None);
        assert_eq!(search(0, 0).runs.passed, None);
    }
}
