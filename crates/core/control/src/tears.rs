//! The Raft groups that have proved a batch to be torn. Their data may be wrong, so the cluster is
//! unhealthy until an operator clears them.
//!
//! A replica finds the same tear again whenever it replays its log. So the map remembers the tears
//! that it was told of, cleared or not, and only a new one counts.

use std::collections::{BTreeSet, VecDeque};

use kore_model::RaftGroupId;
use serde::{Deserialize, Serialize};

/// A replica reports only its latest tear, so this is enough for a few in each of 512 Raft groups.
/// To forget one can only raise the alarm again.
const KNOWN_MAX: usize = 2048;

/// What the map records of torn batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tears {
    uncleared: BTreeSet<RaftGroupId>,
    known: VecDeque<(RaftGroupId, u64)>,
}

impl Tears {
    pub fn is_torn(&self, group: RaftGroupId) -> bool {
        self.uncleared.contains(&group)
    }

    pub fn knows(&self, group: RaftGroupId, tear: u64) -> bool {
        self.known.contains(&(group, tear))
    }

    pub(crate) fn record(&mut self, group: RaftGroupId, tear: u64) {
        if !self.knows(group, tear) {
            self.known.push_front((group, tear));
            self.known.truncate(KNOWN_MAX);
            self.uncleared.insert(group);
        }
    }

    pub(crate) fn clear(&mut self) {
        self.uncleared.clear();
    }
}
