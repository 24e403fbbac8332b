//! Spreads a node's checkpoints evenly over its log. See `journal/bytes-on-disk.md`.
//!
//! The log must be as large as the longest wait between two checkpoints, and each shorter wait writes
//! rows that the longest would have seen replaced. So all groups wait one *period*, and each has
//! its *turn* at a different point of it. A checkpoint that is late, or is made for another reason,
//! does not move the turns, so groups never bunch up.

use kore_model::RaftGroupId;

/// The multiples of the golden ratio spread evenly over a period, however many of them are taken.
const GOLDEN_STEP: u64 = 0x9e37_79b9_7f4a_7c15;
/// A turn that is within this part of a period is passed over. A quick checkpoint ends just short of its
/// own turn, since it lacks the entries that are yet to commit.
const TOO_SOON: f64 = 1.0 / 32.0;

/// How many bytes the node will have logged at a group's next turn, once it has had a checkpoint.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CheckpointTurns(Option<f64>);

impl CheckpointTurns {
    /// Call it when a checkpoint has saved all up to `logged` bytes. Returns the part of a period until
    /// the next. Nodes differ in `seed`, so that a group's replicas are not all slow at once.
    pub fn next(&mut self, group: RaftGroupId, seed: u64, logged: f64, period: f64) -> f64 {
        let phase = u64::from(group.0).wrapping_add(seed).wrapping_mul(GOLDEN_STEP);
        let turn = self.0.unwrap_or(phase as f64 / u64::MAX as f64 * period);
        let least = TOO_SOON * period;
        let wait = least + (turn - logged - least).rem_euclid(period);
        self.0 = Some(logged + wait);
        wait / period
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: f64 = 1000.0;

    /// Where a group's checkpoints begin, if the first ends at `logged` and each takes 20 bytes.
    fn starts(group: u32, mut logged: f64) -> impl Iterator<Item = f64> {
        let mut turns = CheckpointTurns::default();
        std::iter::repeat_with(move || {
            logged += 20.0 + PERIOD * turns.next(RaftGroupId(group), 7, logged, PERIOD);
            logged - 20.0
        })
    }

    #[test]
    fn checkpoints_begin_a_whole_period_apart() {
        for group in 0..48 {
            let starts = Vec::from_iter(starts(group, 12_345.0).skip(1).take(9));
            assert!(starts.windows(2).all(|it| (it[1] - it[0] - PERIOD).abs() < 1.0), "{starts:?}");
        }
    }

    #[test]
    fn groups_that_were_checkpointed_together_spread_out_at_once() {
        let mut in_tenths = [0; 10];
        for group in 0..48 {
            let second = starts(group, 5000.0).nth(1).unwrap();
            in_tenths[(second % PERIOD / PERIOD * 10.0) as usize] += 1;
        }
        assert!(in_tenths.iter().all(|count| (4..=6).contains(count)), "{in_tenths:?}");
    }

    #[test]
    fn no_wait_is_longer_than_a_period_that_has_shrunk() {
        let mut turns = CheckpointTurns::default();
        turns.next(RaftGroupId(3), 7, 0.0, 1000.0 * PERIOD);
        assert!(turns.next(RaftGroupId(3), 7, 1.0, PERIOD) <= 1.0 + TOO_SOON);
    }

    #[test]
    fn a_checkpoint_that_ends_just_short_of_its_turn_has_had_that_turn() {
        let mut turns = CheckpointTurns::default();
        let turn = PERIOD * turns.next(RaftGroupId(3), 7, 0.0, PERIOD);
        assert!(turns.next(RaftGroupId(3), 7, turn - 5.0, PERIOD) > 1.0);
    }
}
