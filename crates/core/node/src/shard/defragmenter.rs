//! Decides when a shard [defragments](kore_partition::DefragmentStep) its rows, and paces that.
//!
//! While the node has no memory to spare, and for a minute more, the shard counts the gaps between its
//! rows once a second. It moves rows if the gaps have grown. The outcome depends on addresses, so this
//! takes no part of a shared budget, draws no random number, and has no effect.

use std::time::Duration;

use kore_model::Instant;
use kore_partition::{DefragmentCursor, DefragmentStep, Occupancy};

use super::replica_table::ReplicaTable;
use crate::context::Context;

/// Copying at this rate takes about a tenth of the shard's time.
const BYTES_PER_SECOND: f64 = 200e6;
/// A step makes up for at most this much time, which is the tick of an idle node.
const STEP_SPAN_MAX: Duration = Duration::from_millis(100);
const COUNT_PAUSE: Duration = Duration::from_secs(1);
/// The first deletes end a shortage. The rest must free memory too, or the node stays at the brink.
const AFTER_SHORTAGE: Duration = Duration::from_secs(60);
/// Rows are moved once there is one byte of new gaps for this many of theirs.
const ROW_BYTES_PER_GAP_BYTE: usize = 32;

/// The progress of one shard's passes over its rows.
#[derive(Debug, Default)]
pub(super) struct Defragmenter {
    occupancy: Occupancy,
    /// Where the pass that is under way goes on: the replica's place in the shard, and a page of it.
    cursor: Option<(usize, DefragmentCursor)>,
    moves_rows: bool,
    /// The gaps before the last move, until those after it have been counted.
    gaps_before: Option<usize>,
    /// The gaps that moving did not close, because other things lie in them.
    lasting_gaps: usize,
    last_step: Instant,
    rests_until: Instant,
    counts_until: Instant,
}

impl Defragmenter {
    pub fn tick(&mut self, replicas: &mut ReplicaTable, cx: &Context) {
        let now = cx.now.instant;
        let span = STEP_SPAN_MAX.min(now - std::mem::replace(&mut self.last_step, now));
        let is_under_way = self.cursor.is_some() || self.gaps_before.is_some();
        if !cx.has_spare_memory() {
            self.counts_until = now + AFTER_SHORTAGE;
        }
        if !is_under_way && !(self.rests_until..self.counts_until).contains(&now) {
            return;
        }
        let bytes = (span.as_secs_f64() * BYTES_PER_SECOND) as usize;
        let mut step = DefragmentStep::new(&mut self.occupancy, self.moves_rows, bytes);
        let (first, mut from) = self.cursor.unzip();
        self.cursor =
            replicas.iter_mut().enumerate().skip(first.unwrap_or(0)).find_map(|(nth, it)| {
                Some((nth, it.applier.state.defragment(from.take(), &mut step)?))
            });
        drop(step);
        if self.cursor.is_none() {
            self.moves_rows = !self.moves_rows && self.is_worth_moving(now);
            if !self.moves_rows {
                self.occupancy = Occupancy::default();
            }
        }
    }

    /// Judges a count. Moving is repeated for as long as it closes a quarter of the gaps.
    fn is_worth_moving(&mut self, now: Instant) -> bool {
        let gaps = self.occupancy.gap_bytes();
        let was_in_vain = self.gaps_before.is_some_and(|before| gaps > before / 4 * 3);
        self.lasting_gaps = if was_in_vain { gaps } else { self.lasting_gaps.min(gaps) };
        let is_worth =
            gaps - self.lasting_gaps > self.occupancy.row_bytes() / ROW_BYTES_PER_GAP_BYTE;
        (self.gaps_before, self.rests_until) = (is_worth.then_some(gaps), now + COUNT_PAUSE);
        is_worth
    }
}
