//! What stands for the entries that a log no longer has.

use bytes::Bytes;
use kore_model::NodeId;
use raft::eraftpb::Snapshot;
use serde::{Deserialize, Serialize};

use super::{LogId, Membership, TermHistory};

/// A snapshot without its data. Together with a checkpoint, it stands for the entries up to
/// `applied`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotMeta {
    pub applied: LogId,
    pub term_history: TermHistory,
    pub membership: Membership,
    /// The control group's whole state, which is small. Any other group leaves this empty.
    pub state: Bytes,
}

impl From<SnapshotMeta> for Snapshot {
    fn from(meta: SnapshotMeta) -> Self {
        let mut snapshot = Self::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (meta.applied.index, meta.applied.term);
        metadata.set_conf_state((&meta.membership).into());
        snapshot.data = postcard::to_stdvec(&meta).expect("memory has no limit").into();
        snapshot
    }
}

impl From<&Snapshot> for SnapshotMeta {
    fn from(snapshot: &Snapshot) -> Self {
        postcard::from_bytes(&snapshot.data).expect("it was made from a SnapshotMeta")
    }
}

/// A WAL record from which a group's log can be replayed with nothing before it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TruncationPoint {
    /// The log need no longer keep the entries up to this one.
    pub base: LogId,
    /// Whether our entries after `base` are void too, because a snapshot replaces them or they are
    /// about to be written again.
    pub discards_suffix: bool,
    pub meta: SnapshotMeta,
}

impl TruncationPoint {
    /// Starts the log of a group that was restored from a backup.
    pub fn of_new_log(base: LogId, voters: &[NodeId], state: Bytes) -> Self {
        let (mut term_history, membership) = (TermHistory::default(), Membership::of(voters));
        term_history.note(base);
        let meta = SnapshotMeta { applied: base, term_history, membership, state };
        Self { base, discards_suffix: true, meta }
    }
}
