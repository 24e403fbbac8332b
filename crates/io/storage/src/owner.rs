//! Tells from a file's path whose data it holds.

use kore_model::{PartitionId, RaftGroupId};

use crate::{checkpoints, events};

/// Whose data a file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileOwner {
    /// It is this group's checkpoint.
    Checkpoint(RaftGroupId),
    /// It has events of this partition, or says where they are.
    Events(PartitionId),
    /// It belongs to the whole node, as the map does.
    Node,
}

impl FileOwner {
    pub(crate) fn of(path: &str) -> Self {
        let (directory, name) = path.split_once('/').unwrap_or_default();
        let number = |place: usize| name.split(['-', '.']).nth(place)?.parse::<u32>().ok();
        let owner = match directory {
            checkpoints::DIRECTORY => number(0).map(RaftGroupId).map(Self::Checkpoint),
            events::file_name::DIRECTORY => number(1).map(PartitionId).map(Self::Events),
            _ => None,
        };
        owner.unwrap_or(Self::Node)
    }
}
