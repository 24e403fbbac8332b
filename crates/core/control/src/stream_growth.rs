//! Finds the streams that are filling a crowded disk, whatever their size. See `journal/stream-quotas.md`.

use std::collections::BTreeMap;

use kore_model::StreamId;

use crate::quota_shares::is_crowded;

/// What one node's disk held when it was first seen to be crowded.
#[derive(Debug, Default)]
pub struct StreamGrowth(Option<(u64, BTreeMap<StreamId, u64>)>);

impl StreamGrowth {
    /// Once two thirds of the room that was left have gone, returns the streams that have each taken a third.
    /// All new data is refused from `refused_from`.
    pub fn runaways(
        &mut self,
        sizes: &BTreeMap<StreamId, u64>,
        used: u64,
        limit: u64,
        refused_from: u64,
    ) -> Vec<StreamId> {
        if !is_crowded(used, limit) {
            self.0 = None;
            return Vec::new();
        }
        let (first_used, first_sizes) = self.0.get_or_insert_with(|| (used, sizes.clone()));
        let third = (refused_from.saturating_sub(*first_used) / 3).max(limit / 100);
        let has_run_away = |stream: &StreamId| {
            used > *first_used + 2 * third
                && sizes[stream] > first_sizes.get(stream).unwrap_or(&0) + third
        };
        sizes.keys().copied().filter(has_run_away).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_stream_that_fills_a_crowded_disk_is_stopped_and_a_large_one_is_not() {
        let (large, small, mut growth) = (StreamId(1), StreamId(2), StreamGrowth::default());
        let mut after = |added: u64| {
            let sizes = [(large, 450 + added / 10), (small, 100 + added)].into();
            growth.runaways(&sizes, 700 + added + added / 10, 1000, 850)
        };
        assert_eq!([0, 50, 100].map(&mut after), [[]; 3]);
        assert_eq!(after(115), [small]);
        assert_eq!(after(100), []);
    }
}
