//! The random numbers of a run, which all derive from its seed.

use std::ops::Range;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A seeded generator, with the distributions that the simulator uses.
pub struct SimRng(ChaCha8Rng);

impl SimRng {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    /// Makes a separate generator for one part of the simulation, so that a change in that part
    /// does not alter what the others draw.
    pub fn fork(&mut self) -> Self {
        Self::new(self.bits())
    }

    /// The generator itself, for code that takes any.
    pub fn inner(&mut self) -> &mut impl Rng {
        &mut self.0
    }

    pub fn bits(&mut self) -> u64 {
        self.0.next_u64()
    }

    pub fn percent(&mut self, percent: u32) -> bool {
        percent > 0 && self.within(0..100) < percent
    }

    pub fn within<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.0.random_range(range)
    }

    pub fn pick<T: Clone>(&mut self, among: &[T]) -> T {
        among[self.within(0..among.len())].clone()
    }

    pub fn pick_if_any<T: Clone>(&mut self, among: &[T]) -> Option<T> {
        (!among.is_empty()).then(|| self.pick(among))
    }

    /// Draws a duration such that every order of magnitude in the range is equally likely.
    pub fn micros(&mut self, range: Range<u64>) -> Duration {
        let doublings = (range.end / range.start).ilog2();
        let low = range.start << self.within(0..=doublings);
        Duration::from_micros(
            self.within(low.min(range.end / 2).max(range.start)..range.end.min(2 * low)),
        )
    }

    pub fn millis(&mut self, range: Range<u64>) -> Duration {
        self.micros(range.start * 1000..range.end * 1000)
    }

    /// Makes a list to pick from, which has some kinds many times and others not at all (swarm
    /// testing). An even mix hides bugs, because one kind keeps undoing what another builds up.
    pub fn mix<T: Copy>(&mut self, kinds: &[T]) -> Vec<T> {
        let mut bag = vec![self.pick(kinds)];
        for &kind in kinds {
            bag.extend(std::iter::repeat_n(kind, self.pick(&[0, 0, 1, 1, 2, 6])));
        }
        bag
    }
}
