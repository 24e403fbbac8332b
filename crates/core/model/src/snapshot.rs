//! A table snapshot is a table's rows as of one instant, which a scan reads page by page. These are
//! the steps by which a node has every Raft group take one. See `journal/table-snapshots.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{LogEnd, Name, RaftGroupId};

/// Identifies one try at taking snapshots. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

/// One step of taking or keeping a snapshot, for one Raft group's leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotRequest {
    pub group: RaftGroupId,
    pub id: SnapshotId,
    pub step: SnapshotStep,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotStep {
    /// Propose nothing for at most this long, and say where the log ends.
    Pause(Duration),
    /// End the pause, because this try has failed.
    Resume,
    /// End the pause. If the log still ends at `after`, keep the rows that these tables have there,
    /// each for its lease.
    Take { after: LogEnd, tables: Vec<(Name, Duration)> },
    /// Of the intents that [`SnapshotReport::undecided`] listed, these belong to the snapshot.
    Settle { committed: Vec<u64> },
    /// Start the table's lease again, because a scan is still reading some Raft group.
    Renew(Name),
}

/// A leader's answer to a [`SnapshotStep`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotAnswer {
    Paused(LogEnd),
    Taken(SnapshotReport),
    Done,
    /// The leader will not pause, or its log has grown. It would pause after `rest`.
    Refused {
        rest: Duration,
    },
}

/// What a Raft group knew of unfinished batches when it took a snapshot. An intent is named by its
/// position on its Raft group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotReport {
    /// Its intents that had voted to write one of the tables, and were not applied.
    pub undecided: Vec<u64>,
    /// The intents, on any Raft group, of the batches that it had committed as their home.
    pub committed: Vec<(RaftGroupId, u64)>,
    /// How long the leader will refuse another pause.
    pub rest: Duration,
}
