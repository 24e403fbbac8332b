//! The first write-ahead log of a node in a cluster that is restored from a backup.
//!
//! Every group starts as if all its replicas had installed the same snapshot, at index 1. So no
//! log reaches back to index 0, and a replica that is added later gets the restored state through a
//! snapshot like any other.

use bytes::Bytes;
use kore_control::{ClusterMap, ClusterVersion, GroupId};
use kore_model::{
    CutId, EventsChange, Instant, LogEnd, LogIndex, NodeId, RaftGroupId, Term, TimeOrigin,
};
use kore_partition::{ApplyOutput, ApplyRole, RESTORED_INDEX, RaftGroupState};
use kore_time::SavedClock;

use crate::record::{LogEntry, LogId, TruncationPoint};
use crate::stored::encode_control_state;
use crate::wal::{WalRecord, WorkerWal};
use crate::{Corrupt, Effect};

/// The only chunk in the node's log. `term_of` gives the term of each Raft group's checkpoint,
/// which must be of a state from [`kore_partition::RaftGroupState::into_restored`]. `time` comes
/// with the backup's cluster version.
pub fn restored_log(
    map: &ClusterMap,
    node: NodeId,
    time: Option<(TimeOrigin, ClusterVersion)>,
    term_of: impl Fn(RaftGroupId) -> Term,
) -> Option<Bytes> {
    let (mut wal, LogIndex(commit)) = (WorkerWal::default(), RESTORED_INDEX);
    if let Some((mut origin, version)) = time {
        if version < ClusterVersion::SYNCHRONISED_CLOCKS && origin.behind.is_zero() {
            origin.behind = TimeOrigin::UNSYNCHRONISED;
        }
        let record = match version < ClusterVersion::LIFETIMES {
            true => WalRecord::Clock(SavedClock::from(origin).of_version_2().into()),
            false => WalRecord::TimeOrigin(origin),
        };
        wal.append(GroupId::Control, &record);
    }
    for (group, placement) in map.groups().filter(|(_, placement)| placement.is_held_by(node)) {
        let (term, state) = match group {
            GroupId::Control => (Term(1), encode_control_state(RESTORED_INDEX, map)),
            GroupId::Data(raft_group) => (term_of(raft_group), Bytes::new()),
        };
        let base = LogId::new(term, RESTORED_INDEX);
        let truncation = TruncationPoint::of_new_log(base, &placement.founders, state);
        wal.append(group, &WalRecord::TruncationPoint(truncation.into()));
        wal.append(group, &WalRecord::HardState { term: term.0, vote: 0, commit });
    }
    let mut effects = Vec::new();
    wal.close_chunk(Instant::default(), &mut effects);
    effects
        .into_iter()
        .find_map(|it| if let Effect::Write(chunk) = it { Some(chunk) } else { None })
}

/// What one entry did besides changing the state.
#[derive(Debug)]
pub struct ReplayedEntry {
    pub changes: Vec<EventsChange>,
    /// The restore point that it holds.
    pub point: Option<CutId>,
}

/// Applies the commands of the state's next entry as a replica would.
pub fn replay(
    term: Term,
    payload: Bytes,
    state: &mut RaftGroupState,
) -> Result<ReplayedEntry, Corrupt> {
    let (index, mut effects, mut point) = (state.index().next().0, Vec::new(), None);
    let entry = LogEntry { term: term.0, index, is_membership: false, payload };
    crate::shard::entry::apply(ApplyRole::Follower, &entry, state, &mut effects, |output, _| {
        if let ApplyOutput::RestorePoint(applied) = output {
            point = Some(applied.id);
        }
    })?;
    let change = |effect| if let Effect::Events(it) = effect { Some(it) } else { None };
    Ok(ReplayedEntry { changes: effects.into_iter().filter_map(change).collect(), point })
}

/// Decodes the blocks that a continuous backup has read, into each entry's ID and commands.
pub fn stored_entries(mut blocks: &[u8]) -> impl Iterator<Item = Result<(LogEnd, Bytes), Corrupt>> {
    std::iter::from_fn(move || {
        let next = Some(std::mem::take(&mut blocks)).filter(|it| !it.is_empty())?;
        Some(postcard::take_from_bytes::<LogEntry>(next).map_err(Corrupt::from).map(
            |(entry, rest)| {
                blocks = rest;
                let id = LogEnd { term: entry.term(), index: entry.index() };
                (id, if entry.is_membership { Bytes::new() } else { entry.payload })
            },
        ))
    })
}
