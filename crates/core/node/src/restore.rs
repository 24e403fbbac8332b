//! The first write-ahead log of a node in a cluster that is restored from a backup.
//!
//! Every group starts as if all its replicas had installed the same snapshot, at index 1. So no
//! log reaches back to index 0, and a replica that is added later gets the restored state through a
//! snapshot like any other.

use bytes::Bytes;
use kore_control::{ClusterMap, ClusterVersion, GroupId};
use kore_model::{EventsChange, Instant, LogIndex, NodeId, RaftGroupId, Term, TimeOrigin};
use kore_partition::{Partition, RESTORED_INDEX};
use kore_time::SavedClock;

use crate::record::{LogEntry, LogId, TruncationPoint};
use crate::stored::encode_control_state;
use crate::wal::{WalRecord, WorkerWal};
use crate::{Corrupt, Effect};

/// The only chunk in the node's log. `term_of` gives the term of each partition's checkpoint, which
/// must be of a state from [`kore_partition::Partition::into_restored`]. `time` comes with the
/// backup's cluster version.
pub fn restored_log(
    map: &ClusterMap,
    node: NodeId,
    time: Option<(TimeOrigin, ClusterVersion)>,
    term_of: impl Fn(RaftGroupId) -> Term,
) -> Option<Bytes> {
    let (mut wal, LogIndex(commit)) = (WorkerWal::default(), RESTORED_INDEX);
    if let Some((origin, version)) = time {
        let record = match version < ClusterVersion::LIFETIMES {
            true => WalRecord::Clock(SavedClock::from(origin).of_version_2().into()),
            false => WalRecord::TimeOrigin(origin),
        };
        wal.append(GroupId::Control, &record);
    }
    for (group, placement) in map.groups().filter(|(_, placement)| placement.is_held_by(node)) {
        let (term, state) = match group {
            GroupId::Control => (Term(1), encode_control_state(RESTORED_INDEX, map)),
            GroupId::Data(partition) => (term_of(partition), Bytes::new()),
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

/// Applies the commands of the state's next entry as a replica would, and returns what that does to
/// the event store.
pub fn replay(
    term: Term,
    payload: Bytes,
    state: &mut Partition,
) -> Result<impl Iterator<Item = EventsChange> + use<>, Corrupt> {
    let (index, mut effects) = (state.index().next().0, Vec::new());
    let entry = LogEntry { term: term.0, index, is_membership: false, payload };
    crate::shard::entry::apply(
        kore_partition::ApplyRole::Follower,
        &entry,
        state,
        &mut effects,
        |_, _| {},
    )?;
    let change = |effect| if let Effect::Events(it) = effect { Some(it) } else { None };
    Ok(effects.into_iter().filter_map(change))
}
