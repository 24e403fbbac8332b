//! What a cluster's map records of its standby. See `journal/continuous-backup.md`.
//!
//! A standby gets the tables, streams and users from the map of its last restore point. So the map is
//! fenced before that point is taken, and then refuses every change of those.

use kore_model::{FenceChange, Invalid, NotAttempted, PromotionId};
use serde::{Deserialize, Serialize};

use crate::MetadataChange;

/// Whether the cluster has a standby, and whether that is taking over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyState {
    pub exists: bool,
    /// The map's side of the fence. Each Raft group has its own, which stops the commits.
    fenced_for: Vec<PromotionId>,
}

/// What a continuous backup has found in its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandbyChange {
    Fence(FenceChange),
    /// There is a standby, and nobody has asked for its promotion.
    Follows,
    /// An operator says that there is none.
    Forget,
}

/// Whether a process knows that the standby was not promoted while its cluster was down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum PromotionCheck {
    #[default]
    Pending,
    /// It has waited for so long that callers are told why.
    Overdue,
    Passed,
}

impl StandbyState {
    pub fn is_fenced(&self) -> bool {
        !self.fenced_for.is_empty()
    }

    /// Why a process takes no write yet, if it takes none.
    pub fn refusal(&self, check: PromotionCheck) -> Option<NotAttempted> {
        let why = "this cluster has restarted, and its standby may have taken over meanwhile: start \
                   `kore backup follow`, or run `kore standby forget` if you know that it has not";
        (check != PromotionCheck::Passed && self.exists).then(|| match check {
            PromotionCheck::Overdue => Invalid::Malformed(why.into()).into(),
            _ => NotAttempted::Unavailable { partition: None },
        })
    }

    /// Whether the change would do nothing.
    pub fn has(&self, change: StandbyChange) -> bool {
        let mut changed = self.clone();
        changed.apply(change);
        changed == *self
    }

    pub(crate) fn apply(&mut self, change: StandbyChange) {
        match change {
            StandbyChange::Fence(change) => change.apply_to(&mut self.fenced_for),
            StandbyChange::Follows => self.exists = true,
            StandbyChange::Forget => self.exists = false,
        }
        self.fenced_for.sort_by_key(|it| it.0);
    }
}

impl MetadataChange {
    /// Whether it changes anything that a standby takes over.
    pub fn reaches_standby(&self) -> bool {
        matches!(
            self,
            Self::CreateTable { .. }
                | Self::CreateTableWithChanges { .. }
                | Self::CreateOrderedTable { .. }
                | Self::CreateStream { .. }
                | Self::CreateTopic { .. }
                | Self::AlterStream { .. }
                | Self::AlterUser { .. }
        ) || self.dropped_name().is_some()
    }
}
