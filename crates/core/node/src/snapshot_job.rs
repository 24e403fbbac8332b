//! One step of a table snapshot, as a shard is given it.

use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::{LogEnd, SnapshotId, SnapshotRequest, SnapshotStep, limits};
use kore_partition::{ApplyPosition, SnapshotCommand};

use crate::snapshot_cut::PAUSE_MAX;

/// A [`SnapshotStep`] with its tables' names resolved.
#[derive(Debug)]
pub(crate) enum SnapshotJob {
    Pause(SnapshotId, Duration),
    Resume(SnapshotId),
    /// Logs a Take, if the log still ends there.
    Take(SnapshotId, LogEnd, SnapshotCommand),
    Log(SnapshotCommand),
    /// It names a table that does not exist.
    Nothing,
}

impl SnapshotJob {
    /// A table that has been dropped is left out, so that it fails only its own readers.
    pub fn new(map: &ClusterMap, SnapshotRequest { id, step, .. }: &SnapshotRequest) -> Self {
        let table = |name| map.catalog.table(name).ok();
        match step {
            SnapshotStep::Pause(span) => Self::Pause(*id, PAUSE_MAX.min(*span)),
            SnapshotStep::Resume => Self::Resume(*id),
            SnapshotStep::Take { after, tables } => {
                let tables =
                    tables.iter().take(limits::SNAPSHOT_TABLES).filter_map(|(name, lease)| {
                        Some((table(name)?, limits::SNAPSHOT_LEASE_MAX.min(*lease)))
                    });
                Self::Take(*id, *after, SnapshotCommand::Take(*id, tables.collect()))
            }
            SnapshotStep::Settle { committed } => {
                let positions = committed.iter().copied().map(ApplyPosition).collect();
                Self::Log(SnapshotCommand::Settle(*id, positions))
            }
            SnapshotStep::Renew(name) => {
                table(name).map_or(Self::Nothing, |it| Self::Log(SnapshotCommand::Renew(*id, it)))
            }
        }
    }

    /// Roughly the memory that it takes, besides its own size.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Log(SnapshotCommand::Settle(_, positions)) => size_of_val(&**positions),
            _ => 0,
        }
    }
}
