//! One generator's part of a run.

use std::ops::Range;

/// Which of a run's generators this one is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    pub index: usize,
    /// How many generators there are.
    pub of: usize,
}

impl Share {
    pub const WHOLE: Self = Self { index: 0, of: 1 };

    pub fn is_whole(self) -> bool {
        self == Self::WHOLE
    }

    pub fn is_first(self) -> bool {
        self.index == 0
    }

    /// Dealt in turn, so that the groups of a hot partition are on different machines.
    pub fn hand(self, total: usize) -> impl ExactSizeIterator<Item = usize> + Clone {
        (self.index..total).step_by(self.of)
    }

    pub fn holds(self, number: usize) -> bool {
        number % self.of == self.index
    }

    pub fn slice(self, total: u64) -> Range<u64> {
        let cut = |index: usize| total * index as u64 / self.of as u64;
        cut(self.index)..cut(self.index + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn everything_is_shared_out_once() {
        let shares = || (0..7).map(|index| Share { index, of: 7 });
        assert!(shares().flat_map(|share| share.slice(100)).eq(0..100));
        let mut dealt: Vec<_> = shares().flat_map(|share| share.hand(100)).collect();
        dealt.sort_unstable();
        assert!(dealt.into_iter().eq(0..100));
        assert!(shares().all(|share| share.hand(100).all(|number| share.holds(number))));
    }
}
