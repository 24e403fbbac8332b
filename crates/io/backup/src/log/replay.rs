//! Takes a group's state to a restore point, by applying the stored entries as a replica would.

use std::pin::pin;

use futures::{StreamExt, TryStreamExt, stream};
use kore_model::{EventsChange, LogEnd};
use kore_partition::RaftGroupState;

use super::point::{LogSinceBase, ROOT};
use crate::{Error, Repository};

/// Most slices are small, so the store's latency would otherwise set the pace.
const READ_AHEAD: usize = 16;

/// `store` gets what the entries do to the event store. It fails unless they follow the state with
/// no gap, and the last is the point's own. So no group can be left at another cut than the others.
pub(crate) async fn replay(
    repository: &Repository,
    log: &LogSinceBase,
    state: &mut RaftGroupState,
    mut store: impl FnMut(EventsChange) -> Result<(), Error>,
) -> Result<(), Error> {
    let group = state.id();
    let damaged = |why: &str| Error::damaged(ROOT, format!("Raft group {group} {why}"));
    let slices = stream::iter(&log.groups[group.0 as usize].slices);
    let mut slices = pin!(slices.map(|it| repository.slice(it)).buffered(READ_AHEAD));
    let mut reached = None;
    while let Some(slice) = slices.try_next().await? {
        for entry in kore_node::stored_entries(&slice) {
            let (id, commands) = entry.map_err(|_| damaged("cannot be decoded"))?;
            let applied = LogEnd { term: state.term(), index: state.index() };
            if id.index < applied.index || id == applied {
                continue;
            }
            if id.index != applied.index.next() || id.term < applied.term {
                return Err(damaged(&format!("lacks entry {}", applied.index.next())));
            }
            let replayed = kore_node::replay(id.term, commands, state);
            let replayed = replayed.map_err(|_| damaged("cannot be decoded"))?;
            replayed.changes.into_iter().try_for_each(&mut store)?;
            reached = replayed.point;
        }
    }
    if reached == Some(log.point) { Ok(()) } else { Err(damaged("does not end at the cut")) }
}
