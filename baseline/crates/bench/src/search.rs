//! Which rate to try next, in search of the highest that passes. Pure.
//!
//! Short probes double the rate until one fails, then close in. They flatter the cluster, having
//! no preload and no expiry, so only a full-length run gives the answer. One that fails is
//! followed by another at a lower rate, never at the same.

use derive_more::Display;

const FIRST_RATE: f64 = 16_000.0;
const LOWEST_RATE: f64 = 100.0;
/// Probing ends when a rate that passed is this close to one that failed.
const CLOSE_ENOUGH: f64 = 0.9;
/// The shares of the best probe's rate at which full runs are tried.
const CONFIRMATIONS: [f64; 6] = [0.95, 0.85, 0.72, 0.6, 0.45, 0.3];

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq)]
pub enum Trial {
    #[display("a probe at {_0} updates/s")]
    Probe(u64),
    #[display("a full run at {_0} updates/s")]
    Confirm(u64),
}

#[derive(Debug, Default)]
pub struct Search {
    /// The highest rate of a probe that passed.
    passed: Option<u64>,
    /// The lowest rate of a probe that failed.
    failed: Option<u64>,
    /// The highest rate at which a full run would fit on the disk.
    ceiling: Option<u64>,
    failed_confirmations: usize,
    confirmed: Option<u64>,
}

impl Search {
    /// `None` once a rate is confirmed, or none can be.
    pub fn next(&self) -> Option<Trial> {
        if self.confirmed.is_some() {
            return None;
        }
        let probe = |rate: f64| (rate >= LOWEST_RATE).then(|| Trial::Probe(round(rate)));
        let (passed, failed) = (self.passed.map(|r| r as f64), self.failed.map(|r| r as f64));
        match (passed, failed) {
            (None, None) => probe(FIRST_RATE),
            (None, Some(failed)) => probe(failed / 2.0),
            (Some(passed), _) if self.has_outrun_disk() => self.confirmation(passed),
            (Some(passed), None) => probe(passed * 2.0),
            (Some(passed), Some(failed)) if passed < failed * CLOSE_ENOUGH => {
                probe((passed * failed).sqrt())
            }
            (Some(passed), Some(_)) => self.confirmation(passed),
        }
    }

    pub fn record(&mut self, trial: Trial, passed: bool) {
        match (trial, passed) {
            (Trial::Probe(rate), true) => self.passed = Some(rate),
            (Trial::Probe(rate), false) => self.failed = Some(rate),
            (Trial::Confirm(rate), true) => self.confirmed = Some(rate),
            (Trial::Confirm(_), false) => self.failed_confirmations += 1,
        }
    }

    pub fn set_ceiling(&mut self, rate: u64) {
        self.ceiling = Some(rate);
    }

    /// Whether a larger disk might have given a higher answer.
    pub fn is_limited_by_disk(&self) -> bool {
        self.has_outrun_disk() && self.failed_confirmations == 0
    }

    fn has_outrun_disk(&self) -> bool {
        self.passed.zip(self.ceiling).is_some_and(|(passed, ceiling)| passed >= ceiling)
    }

    fn confirmation(&self, passed: f64) -> Option<Trial> {
        let best = self.ceiling.map_or(passed, |ceiling| passed.min(ceiling as f64));
        let rate = round(best * CONFIRMATIONS.get(self.failed_confirmations)?);
        (rate > 0).then_some(Trial::Confirm(rate))
    }
}

/// To three figures.
fn round(rate: f64) -> u64 {
    let unit = 10_u64.pow((rate as u64).max(100).ilog10() - 2);
    rate as u64 / unit * unit
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Against a cluster that keeps up with `brief` for a probe, and `lasting` for a full run.
    fn search(mut search: Search, brief: u64, lasting: u64) -> (Search, usize) {
        let mut trials = 0;
        while let Some(trial) = search.next() {
            let passed = match trial {
                Trial::Probe(rate) => rate <= brief,
                Trial::Confirm(rate) => rate <= lasting,
            };
            search.record(trial, passed);
            trials += 1;
        }
        (search, trials)
    }

    #[test]
    fn it_comes_close_in_few_trials() {
        for capacity in [300, 9_000, 40_000, 250_000, 1_000_000] {
            let (search, trials) = search(Search::default(), capacity, capacity);
            assert!((capacity * 85 / 100..=capacity).contains(&search.confirmed.unwrap()));
            assert!(trials <= 11, "{trials} trials for {capacity}");
        }
    }

    #[test]
    fn a_rate_that_only_probes_reach_is_not_the_answer() {
        assert!(search(Search::default(), 100_000, 60_000).0.confirmed.unwrap() <= 60_000);
        assert_eq!(search(Search::default(), 100_000, 0).0.confirmed, None);
        assert_eq!(search(Search::default(), 0, 0).0.confirmed, None);
    }

    #[test]
    fn it_says_when_the_disk_is_the_limit() {
        let cramped = Search { ceiling: Some(50_000), ..Search::default() };
        let (search, _) = search(cramped, 200_000, 200_000);
        assert_eq!(search.confirmed, Some(47_500));
        assert!(search.is_limited_by_disk());
    }
}
