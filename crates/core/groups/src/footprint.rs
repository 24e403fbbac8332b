//! Estimates the memory that groups take, so that a coordinator can limit their total.
//!
//! Groups' rows are written even when a node is near its memory limit, because consumers must keep
//! working then. So nothing else would stop a client that joins thousands of groups with a megabyte
//! each.

use crate::group::{Group, Members};
use crate::incremental::IncrementalMembers;
use kore_model::group::{GroupProtocol, GroupRequest};

/// What a member takes besides its opaque bytes.
pub const MEMBER_BYTES: usize = 256;
/// What an owner row takes.
const OWNER_BYTES: usize = 64;
const SMALL_GROUP_BYTES: usize = 64 << 10;

pub fn of_group(group: &Group) -> usize {
    let members = match &group.members {
        Members::Native(native) => native.len() * MEMBER_BYTES + native.crashed_calls.bytes(),
        Members::Classic(classic) => classic.bytes(),
        Members::Incremental(incremental) => incremental.bytes(),
    };
    MEMBER_BYTES + members + group.owners().count() * OWNER_BYTES
}

pub fn of_protocols(protocols: &[GroupProtocol]) -> usize {
    protocols.iter().map(|it| size_of_val(it) + it.name.len() + it.metadata.len()).sum()
}

/// How many bytes the request could add to the group. A member that rejoins unchanged adds none.
pub fn growth(group: Option<&Group>, request: &GroupRequest) -> usize {
    let classic = group.and_then(|group| match &group.members {
        Members::Classic(classic) => Some(classic),
        _ => None,
    });
    match request {
        GroupRequest::Join(join) => {
            let replaced = classic.map_or(0, |classic| classic.bytes_replaced_by(join));
            (MEMBER_BYTES + of_protocols(&join.protocols)).saturating_sub(replaced)
        }
        GroupRequest::Sync(sync) => {
            let assigned: usize = sync.assignments.iter().map(|it| it.assignment.len()).sum();
            assigned.saturating_sub(classic.map_or(0, |classic| classic.assigned_bytes()))
        }
        GroupRequest::IncrementalHeartbeat(heartbeat) => match group.map(|it| &it.members) {
            Some(Members::Incremental(members)) => members.growth(heartbeat),
            _ => IncrementalMembers::default().growth(heartbeat),
        },
        GroupRequest::Heartbeat(heartbeat) if heartbeat.known_generation == Default::default() => {
            MEMBER_BYTES
        }
        _ => 0,
    }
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
