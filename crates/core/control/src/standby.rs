//! What a cluster's map records of its standby. See `journal/lost-site.md`.
//!
//! A standby gets the tables, streams and users from the map of its last restore point. So that point
//! is final only once the map is fenced too, and refuses every change of those.

use kore_model::{FenceChange, PromotionId};
use serde::{Deserialize, Serialize};

use crate::MetadataChange;

/// Whether the cluster has a standby, and whether that is taking over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyState {
    pub exists: bool,
    /// The map's side of the fence. Each Raft group has its own, which stops the commits.
    fenced_for: Vec<PromotionId>,
}

/// What a continuous backup has found in its store, or an operator knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandbyChange {
    Fence(FenceChange),
    Exists(bool),
}

impl StandbyState {
    pub fn is_fenced(&self) -> bool {
        !self.fenced_for.is_empty()
    }

    /// Whether the change would do nothing.
    pub fn has(&self, change: StandbyChange) -> bool {
        match change {
            StandbyChange::Fence(change) => change.is_applied_to(&self.fenced_for),
            StandbyChange::Exists(exists) => self.exists == exists,
        }
    }

    pub(crate) fn apply(&mut self, change: StandbyChange) {
        match change {
            StandbyChange::Fence(change) => change.apply_to(&mut self.fenced_for),
            StandbyChange::Exists(exists) => self.exists = exists,
        }
    }
}

impl MetadataChange {
    /// Whether it changes anything that a standby takes over. Only the others pass the fence.
    pub fn reaches_standby(&self) -> bool {
        match self {
            Self::CreateTable { .. }
            | Self::CreateTableWithChanges { .. }
            | Self::CreateOrderedTable { .. }
            | Self::CreateStream { .. }
            | Self::CreateTopic { .. }
            | Self::AlterStream { .. }
            | Self::DropTable { .. }
            | Self::DropStream { .. }
            | Self::DropTopic { .. }
            | Self::AlterUser { .. } => true,
            Self::Barrier
            | Self::Join { .. }
            | Self::Replace { .. }
            | Self::Advertise { .. }
            | Self::SetNodeState { .. }
            | Self::ChooseVoters(_)
            | Self::FreeName { .. }
            | Self::RecordLiveness(_)
            | Self::StartMoves(_)
            | Self::FinishMoves(_)
            | Self::Restore(_)
            | Self::TrustDisks(_)
            | Self::SetAddress { .. }
            | Self::SetRack { .. }
            | Self::DeclareLost(_)
            | Self::ReportVersions { .. }
            | Self::RaiseClusterVersion(_)
            | Self::Upgrade(_)
            | Self::Supersede(_)
            | Self::ReserveNumbers { .. }
            | Self::ReportKey { .. }
            | Self::RecordTear { .. }
            | Self::ClearTears
            | Self::EnableTier(_)
            | Self::Standby(_) => false,
        }
    }
}
