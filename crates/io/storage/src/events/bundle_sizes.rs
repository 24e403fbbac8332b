//! Remembers how little the compressed bundles took for each of their events.
//!
//! That bounds what any of those events first took, whichever of them a later compaction keeps, and it
//! needs no bundle to be read or unpacked. See `journal/logged-sizes.md`.

use kore_model::{Offset, SizeBasis};

/// A size is rounded down to this many significant bits, so there are only a few hundred different ones.
const SIGNIFICANT_BITS: u32 = 4;

/// The end of each bundle since the log was opened that is denser than all later ones, and its bytes for
/// each event. The oldest is first.
#[derive(Debug, Default)]
pub struct BundleSizes(Vec<(Offset, u32)>);

impl BundleSizes {
    pub fn note(&mut self, end: Offset, events: u64, bytes: usize) {
        let each = (bytes as u64 / events) as u32;
        let dropped = (u32::BITS - each.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        let (each, mut end) = (each >> dropped << dropped, end);
        // A replay may note a bundle after a later one.
        while let Some((other, _)) = self.0.pop_if(|it| it.1 >= each) {
            end = end.max(other);
        }
        self.0.push((end, each));
    }

    /// The basis of a range that begins at `start`.
    pub fn basis_from(&self, start: Offset) -> SizeBasis {
        let densest = self.0.iter().find(|it| it.0 > start);
        densest.map_or(SizeBasis::SAMPLED, |it| SizeBasis::Sampled(it.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_entries_bound_every_later_bundle_closely() {
        let (mut sizes, each) = (BundleSizes::default(), |nth: u64| nth + nth * nth % 500);
        (0..5000).for_each(|nth| sizes.note(Offset(nth + 1), 10, 10 * each(nth) as usize));
        assert!(sizes.0.len() < 100);
        for start in (0..5000).step_by(37) {
            let SizeBasis::Sampled(bound) = sizes.basis_from(Offset(start)) else { panic!() };
            let least = (start..5000).map(each).min().unwrap();
            assert!((least - least / 8..=least).contains(&bound.into()), "{bound} for {least}");
        }
        assert_eq!(sizes.basis_from(Offset(5000)), SizeBasis::SAMPLED);
    }
}
