//! Estimates the memory that groups take, so that a coordinator can limit their total.
//!
//! Groups' rows are written even when a node is near its memory limit, because consumers must keep
//! working then. So nothing else would stop a client that joins thousands of groups with a megabyte
//! each.

use std::collections::BTreeSet;
use std::ops::{Add, Range};

use kore_control::ClusterMap;
use kore_model::group::{GroupProtocol, GroupRequest};

use crate::group::{Group, Members};
use crate::incremental::IncrementalMembers;
use crate::limits;
use crate::native::NativeMembers;

/// What a member takes besides its opaque bytes.
pub const MEMBER_BYTES: usize = 256;
/// What an owner row takes.
const OWNER_BYTES: usize = 64;
/// What an owner row takes on a replica, besides the group's name.
const STORED_OWNER_BYTES: usize = 128;
const SMALL_GROUP_BYTES: usize = 64 << 10;

/// What a request could add to a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Growth {
    /// The bytes of members, subscriptions and assignments.
    pub member_bytes: usize,
    /// The partitions that get an owner.
    pub partitions: usize,
    /// The bytes of their streams' names.
    pub name_bytes: usize,
}

impl Growth {
    pub fn of_members(member_bytes: usize) -> Self {
        Self { member_bytes, ..Self::default() }
    }

    pub fn of_stream(name: &str, partitions: usize) -> Self {
        Self {
            member_bytes: 0,
            partitions,
            name_bytes: if partitions > 0 { name.len() } else { 0 },
        }
    }

    /// Leaves out what no group may have, so that a request for more gets its own error.
    fn within_limit(mut self, group: Option<&Group>) -> Self {
        if self.partitions > 0 {
            let room = limits::STREAM_PARTITIONS.saturating_sub(group.map_or(0, assigned));
            self.partitions = self.partitions.min(room);
        }
        self
    }

    /// What it adds to [`of_group`].
    pub fn bytes(self) -> usize {
        self.member_bytes + self.partitions * OWNER_BYTES
    }

    /// What the group's streams and owners take on a replica, before and after.
    pub fn on_replica(self, name: &str, group: Option<&Group>) -> Range<usize> {
        let bytes = |partitions, names| partitions * (STORED_OWNER_BYTES + name.len()) + names;
        let before = group.map_or(0, |it| bytes(assigned(it), it.metadata.streams.name_bytes()));
        before..before + bytes(self.partitions, self.name_bytes)
    }
}

impl Add for Growth {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            member_bytes: self.member_bytes + other.member_bytes,
            partitions: self.partitions + other.partitions,
            name_bytes: self.name_bytes + other.name_bytes,
        }
    }
}

/// How many partitions have an owner, or will have one without another check for room.
fn assigned(group: &Group) -> usize {
    let promised = match &group.members {
        Members::Incremental(members) => members.target_count(),
        Members::Native(_) | Members::Classic(_) => 0,
    };
    group.owners().count().max(promised)
}

pub fn of_group(group: &Group) -> usize {
    let members = match &group.members {
        Members::Native(native) => {
            native.len() * MEMBER_BYTES + native.retry_bytes() + native.begun.bytes()
        }
        Members::Classic(classic) => classic.bytes(),
        Members::Incremental(incremental) => incremental.bytes(),
    };
    MEMBER_BYTES + members + assigned(group) * OWNER_BYTES
}

pub fn of_protocols(protocols: &[GroupProtocol]) -> usize {
    protocols.iter().map(|it| size_of_val(it) + it.name.len() + it.metadata.len()).sum()
}

/// What the request asks to add to the group. A member that rejoins unchanged adds nothing.
pub fn growth(group: Option<&Group>, request: &GroupRequest, map: &ClusterMap) -> Growth {
    let members = group.map(|it| &it.members);
    let classic = if let Some(Members::Classic(classic)) = members { Some(classic) } else { None };
    match request {
        GroupRequest::Join(join) => {
            let replaced = classic.map_or(0, |classic| classic.bytes_replaced_by(join));
            let bytes = MEMBER_BYTES + of_protocols(&join.protocols);
            Growth::of_members(bytes.saturating_sub(replaced))
        }
        GroupRequest::Sync(sync) if !sync.assignments.is_empty() => {
            let bytes: usize = sync.assignments.iter().map(|it| it.assignment.len()).sum();
            let partitions = sync.assignments.iter().flat_map(|it| &it.partitions);
            let known = group.map(|it| it.metadata.streams.partition_counts()).unwrap_or_default();
            let mut names = BTreeSet::from_iter(partitions.clone().map(|it| &it.stream));
            names.retain(|&it| !known.contains_key(it));
            Growth {
                member_bytes: bytes.saturating_sub(classic.map_or(0, |it| it.assigned_bytes())),
                partitions: partitions.count().saturating_sub(group.map_or(0, assigned)),
                name_bytes: names.iter().map(|it| it.len()).sum(),
            }
        }
        GroupRequest::IncrementalHeartbeat(heartbeat) => match members {
            Some(Members::Incremental(members)) => members.growth(heartbeat, map),
            _ => IncrementalMembers::default().growth(heartbeat, map),
        },
        GroupRequest::Heartbeat(heartbeat) if heartbeat.known_generation == Default::default() => {
            let partitions = match members {
                Some(Members::Native(members)) => members.unassigned(heartbeat, map),
                _ => NativeMembers::default().unassigned(heartbeat, map),
            };
            Growth::of_members(MEMBER_BYTES) + partitions
        }
        _ => Growth::default(),
    }
    .within_limit(group)
}

/// What the group would gain with this request, because streams or partitions have appeared. That can wait.
pub fn pending_growth(group: &Group, request: &GroupRequest, map: &ClusterMap) -> Growth {
    match (&group.members, request) {
        (Members::Incremental(members), GroupRequest::IncrementalHeartbeat(heartbeat)) => {
            members.pending_growth(heartbeat, map)
        }
        (Members::Native(members), GroupRequest::Heartbeat(heartbeat))
            if heartbeat.known_generation != Default::default() =>
        {
            members.unassigned(heartbeat, map)
        }
        _ => Growth::default(),
    }
    .within_limit(Some(group))
}

/// The most memory that all groups may take after this group has grown. Large groups leave room for
/// new ones, and new ones leave room for existing groups to rebalance.
pub fn ceiling(group: Option<&Group>, growth: usize, bytes_max: usize) -> usize {
    match group.map(of_group) {
        bytes if bytes.unwrap_or(0) + growth > SMALL_GROUP_BYTES => bytes_max / 2,
        None => bytes_max / 4 * 3,
        Some(_) => bytes_max,
    }
}

/// Whether groups of which one user has `own` bytes may grow, when all have `total`. Nobody may have
/// more than four times what is still free. A user that has under a quarter of that may pass the
/// ceiling, which others may have reached.
pub fn is_within_share(own: usize, total: usize, bytes_max: usize, is_below_ceiling: bool) -> bool {
    let free = bytes_max.saturating_sub(total);
    own <= if is_below_ceiling { 4 * free } else { free / 4 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn protocols_with_no_bytes_take_memory_too() {
        let protocols = vec![GroupProtocol { name: "".into(), metadata: Default::default() }; 32];
        assert!(of_protocols(&protocols) >= size_of_val(&*protocols));
    }
}
