//! Takes an operator's trust in the disk from the command to the WAL.
//!
//! - The replicas are not told while some running node may have a newer map. That may show a move which
//!   our disk has forgotten.
//! - The command succeeds only once a synced mark has every probation that the trust could end. A power
//!   cut would otherwise undo it.

use crate::record::WalMark;
use crate::replica::AWAY_TICKS;

/// The progress of `trust-disk`. What it does to a replica is in `replica/recovery/trust.rs`.
#[derive(Debug, Default)]
pub(super) struct TrustCommand {
    /// Raft ticks since the start. They do not count a time in which the process stood still.
    ticks: usize,
    stage: Stage,
}

#[derive(Debug, Default, PartialEq)]
enum Stage {
    #[default]
    Idle,
    /// The replicas have yet to be told.
    Pending,
    /// This many shards have yet to report that their replicas have acted on it.
    Announced { shards: usize },
    /// The mark of this number has yet to be synced.
    Saving { mark: u64 },
}

impl TrustCommand {
    /// A command that comes while another is under way gets the same answer.
    pub fn begin(&mut self) {
        if self.stage == Stage::Idle {
            self.stage = Stage::Pending;
        }
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
    }

    /// Returns whether to tell the replicas now. Just after a start, we have yet to hear which maps the
    /// running nodes have. Our own may not even name those nodes.
    pub fn announce(&mut self, has_newer_map: bool, shards: usize) -> bool {
        let is_due = self.stage == Stage::Pending && self.ticks >= AWAY_TICKS && !has_newer_map;
        if is_due {
            self.stage = Stage::Announced { shards };
        }
        is_due
    }

    pub fn note_shard_done(&mut self) {
        let Stage::Announced { shards } = &mut self.stage else {
            unreachable!("a shard reports once for each announcement")
        };
        *shards -= 1;
    }

    /// Takes a mark that was written when the control group's replica had acted on any trust.
    pub fn note_written(&mut self, mark: WalMark) {
        if self.stage == (Stage::Announced { shards: 0 }) {
            self.stage = Stage::Saving { mark: mark.count };
        }
    }

    /// Returns whether the command has now succeeded.
    pub fn note_synced(&mut self, mark: WalMark) -> bool {
        let is_saved = self.stage == Stage::Saving { mark: mark.count };
        if is_saved {
            self.stage = Stage::Idle;
        }
        is_saved
    }
}
