//! The settings that a node starts with.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Epoch, Incarnation, WalPosition};

/// The most that a log's usual size is after [`crate::Input::RestartsSoon`].
pub const SHORT_LOG_BYTES: u64 = 32 << 20;

/// The period of [`crate::Input::Tick`], and so the resolution of a worker's timers.
pub const TICK: Duration = Duration::from_millis(10);

/// The settings of one incarnation of a node, which all its workers share.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub id: NodeId,
    pub incarnation: Incarnation,
    /// The epoch of the last process that the data directory knows of. See
    /// [`crate::Epochs::previous`].
    pub previous: Option<Epoch>,
    /// What the last process that used this data directory has left in this boot of the machine.
    pub last_flush: Option<FlushRecord>,
    /// Whether the disk may be a copy of one whose flush record the driver could not void: it
    /// [has moved](crate::DiskLocation), or another copy runs on this machine.
    pub may_have_original: bool,
    /// Whether the cluster has only this node, and never takes another. No copy of the disk can then
    /// have forgotten a peer.
    pub is_single_node: bool,
    pub disk: DiskState,
    /// `None` if the machine does not identify its boots. Every start then counts as a reboot.
    pub boot: Option<Boot>,
    /// How many shards share the Raft groups. It is at least 1, and may change at a restart.
    pub shards: usize,
    /// The seed of all the node's random choices.
    pub seed: u64,
    /// Bytes of applied entries that each shard keeps in memory for followers that lag. Older
    /// ones are read back from the write-ahead log.
    pub log_cache_bytes: usize,
    /// The most that the write-ahead log may take. With a larger limit, a follower can be away for
    /// longer before it needs a transfer.
    pub log_bytes: u64,
    /// The size that checkpoints and trimming aim for while no replica or backup is behind, unless
    /// `log_bytes` is less. A larger one means less checkpointing, and a longer restart.
    pub usual_log_bytes: u64,
    /// How many bytes of a checkpoint are encoded, or sent, at a time. Encoding 256 KiB takes well
    /// under 1 ms.
    pub slice_bytes: usize,
    /// How many client jobs a shard starts in one iteration. The rest wait in its admission queue.
    pub jobs_per_iteration: usize,
    /// The bytes of client jobs that may wait in each shard's admission queue. A shard may have as
    /// many bytes in flight, or twice as many if a few groups take the whole budget and the
    /// others then use their fair shares.
    pub queued_bytes: usize,
    /// A partition that decides this many batches with participants each second is announced as
    /// hot.
    pub hot_batches_per_second: u32,
    /// The rate at which the node receives snapshots from its peers. A group that is written
    /// faster than half of this is fetched at twice its rate of writes.
    pub transfer_bytes_per_second: u64,
    /// The bytes of snapshots that may be on their way to the node, for all its groups together.
    pub transfer_window_bytes: usize,
    /// The bytes of entries that may wait in memory for one group's snapshot.
    pub backlog_bytes: usize,
    /// Whether we have as few neighbours as in a large cluster, so that a small simulation can test that.
    pub has_few_neighbours: bool,
}

/// What the driver found in the data directory when the process started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// This process created the node's identity, so the disk cannot have forgotten anything.
    New,
    /// The log passed all its checksums. The disk may still be an old copy.
    Intact,
    /// The log was truncated at damage, either by this process or by an earlier one that ended
    /// before [`crate::Effect::Repaired`].
    Damaged,
}

/// How far a process has synced its write-ahead log. The driver keeps it outside the data directory,
/// in memory that outlives the process but not the boot, so that it does not go back in time with
/// the disk.
///
/// A driver passes on only the record of a process that has ended, and replaces it with its own before
/// it tells a worker of any flush. So of the processes that go on from one record, only the last has
/// promised anything. It also voids the records of the disk's other copies on the machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FlushRecord {
    pub epoch: Epoch,
    /// No worker was told that a chunk after this one was [`crate::Input::Written`].
    pub flushed: Option<WalPosition>,
}

/// One boot of the machine. Within a boot, the uptime measures how long the node was down without
/// relying on the wall clock.
#[derive(Clone, Copy, Debug)]
pub struct Boot {
    pub id: u64,
    /// How long the machine had been up `at` this instant.
    pub uptime: Duration,
    pub at: Instant,
}

impl Boot {
    pub(crate) fn uptime_at(self, now: Instant) -> Duration {
        self.uptime + (now - self.at)
    }
}

/// Identifies a worker within its node. The system worker is 0, and the shards are numbered from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId(pub usize);

impl WorkerId {
    pub const SYSTEM: Self = Self(0);

    /// The worker that holds the group's replica when the node starts. It is the same on all nodes
    /// with as many shards, so that a shard's Raft messages are all for its counterparts.
    ///
    /// Leaders are dealt to nodes in turn. So on three nodes, each lap of `3 * shards` groups gives
    /// every shard one leader. Laps start ever further apart, which spreads those of any other cluster.
    pub fn of(group: GroupId, shards: usize) -> Self {
        let Some(group) = group.data_group() else { return Self::SYSTEM };
        let (turn, node) = (group.0 as usize / 3, group.0 as usize % 3);
        let lap = turn / shards;
        Self(1 + (lap * (lap + 1) / 2 + turn + node) % shards)
    }
}

#[cfg(test)]
mod tests {
    use kore_model::RaftGroupId;

    use super::*;

    /// The most leaders that any shard of any node starts with.
    fn most_leaders(nodes: u32, groups: u32, shards: usize) -> usize {
        let mut leaders = std::collections::BTreeMap::<_, usize>::new();
        for group in 0..groups {
            let shard = WorkerId::of(RaftGroupId(group).into(), shards);
            *leaders.entry((group % nodes, shard)).or_default() += 1;
        }
        leaders.into_values().max().unwrap()
    }

    #[test]
    fn leaders_start_evenly_spread_over_the_shards() {
        for shards in 1..=28 {
            assert_eq!(most_leaders(3, 48, shards), 16_usize.div_ceil(shards));
            for nodes in 1..=12 {
                let share = 512_usize.div_ceil(nodes as usize * shards);
                assert!(most_leaders(nodes, 512, shards) <= 2 * share + 2, "{nodes} x {shards}");
            }
        }
    }
}
