//! The limits on a group's size. Together they keep each of a coordinator's batches to a few
//! megabytes.

use std::time::Duration;

use kore_model::group::{ClientInfo, GroupError};
use kore_model::limits::{NAME_BYTES, at_most};
use kore_model::{Invalid, Name, NotAttempted};

/// The most metadata that a Kafka consumer may commit with one offset.
pub const OFFSET_METADATA_BYTES: usize = 4096;
/// The most partitions that all of a group's streams may have together.
pub const STREAM_PARTITIONS: usize = 32_768;
/// The limit on each of these: all members' metadata, their assignments, and the offset metadata
/// and the offsets' keys that wait to be saved.
pub const OPAQUE_BYTES: usize = 1 << 20;
/// What an offset's row takes in a batch, besides the group's name and the metadata.
pub const ROW_BYTES: usize = 24;
pub const BUSY: GroupError =
    GroupError::NotAttempted(NotAttempted::Busy { retry_after: crate::TICK });

const START_NAME_BYTES: usize = 6 << 20;
const MEMBERS: usize = 2048;
const MEMBER_BYTES: usize = 64;
const SESSION_MIN: Duration = Duration::from_millis(500);
const SESSION_MAX: Duration = Duration::from_secs(1800);

/// How many consumer groups one Raft group has room for. Its partitions pool their shares.
pub fn slots_per_raft_group(layout: kore_model::Layout) -> u32 {
    let each = (16_384 / layout.partition_count()).max(64);
    (each * layout.partitions_per_group() as u32).min(16_384)
}

/// Checks that a user may have one more group on a Raft group. It must leave room for others.
pub fn check_share_of_slots(own: usize, free: usize) -> Result<(), Invalid> {
    at_most("one user's number of groups on one partition", own + 1, 8 * free).map(drop)
}

pub fn check_group(name: &str) -> Result<(), GroupError> {
    (1..=NAME_BYTES).contains(&name.len()).then_some(()).ok_or(GroupError::InvalidName)
}

pub fn check_session(timeout: Duration) -> Result<(), GroupError> {
    (SESSION_MIN..=SESSION_MAX).contains(&timeout).then_some(()).ok_or(GroupError::InvalidTimeout)
}

pub fn check_new_member(member: &str, others: usize) -> Result<(), Invalid> {
    at_most("a member's ID's size in bytes", member.len(), MEMBER_BYTES)?;
    at_most("a group's number of members", others + 1, MEMBERS).map(drop)
}

/// The batch that commits a group's start has its name three times for each partition, and must fit in the log.
pub fn check_starts(group: &str, partitions: usize) -> Result<(), Invalid> {
    let what = "the size of the group's name, times the partitions that get a start";
    at_most(what, group.len() * partitions, START_NAME_BYTES).map(drop)
}

pub fn check_instance(instance: &str) -> Result<(), Invalid> {
    if instance.is_empty() {
        return Err(Invalid::Malformed("a static member's instance name is empty".into()));
    }
    at_most("an instance name's size in bytes", instance.len(), MEMBER_BYTES).map(drop)
}

/// As much of `text` as fits in `bytes`.
pub fn truncate(text: &str, bytes: usize) -> Name {
    text.char_indices().take_while(|(at, c)| at + c.len_utf8() <= bytes).map(|(_, c)| c).collect()
}

/// The client's ID and host, cut to the sizes that a group stores.
pub fn truncate_client_info(client: &ClientInfo) -> ClientInfo {
    ClientInfo { id: truncate(&client.id, NAME_BYTES), host: truncate(&client.host, MEMBER_BYTES) }
}
