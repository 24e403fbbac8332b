//! Finishes the batches that were in flight at a cut, where no restored cluster is going to.
//!
//! A batch spans groups, so all of them are read first. Every machine comes to the same entries.

use bytes::Bytes;
use kore_model::{EventsChange, RaftGroupId, ScannedRow, TableId};
use kore_partition::{InFlight, RaftGroupState, settling_entries};

use crate::load::load_state;
use crate::{Error, Manifest, Repository, Verified};

/// For each group of a backup, the entries that settle its batches.
#[derive(Debug)]
pub struct Settlement(pub(crate) Vec<Vec<Bytes>>);

/// Reads one group's state, and keeps what settling needs. Give each concurrent call a thread.
pub async fn read_in_flight(
    repository: &Repository,
    manifest: &Manifest,
    group: RaftGroupId,
) -> Result<Verified, Error> {
    let state = load_state(repository, manifest, group, |_| Ok(())).await?;
    let mut verified = Verified::of(manifest, &state);
    verified.in_flight = Some(state.into_in_flight());
    Ok(verified)
}

/// `all` has what [`read_in_flight`] gave for every group, in order.
pub(crate) fn checked(manifest: &Manifest, mut all: Vec<Verified>) -> Result<Vec<InFlight>, Error> {
    let in_flight = all.iter_mut().map(|it| it.in_flight.take().expect("it was kept")).collect();
    Verified::check_cut(manifest, all).map(|()| in_flight)
}

impl Settlement {
    /// `all` has what [`read_in_flight`] gave for every group, in order.
    pub fn new(manifest: &Manifest, all: Vec<Verified>) -> Result<Self, Error> {
        Ok(Self(settling_entries(checked(manifest, all)?)))
    }

    /// Gives `take` each of a group's rows of the table, with whether its expiry time is in doubt.
    pub async fn export<E: From<Error>>(
        &self,
        repository: &Repository,
        manifest: &Manifest,
        (group, table): (RaftGroupId, TableId),
        mut take: impl FnMut(ScannedRow, bool) -> Result<(), E>,
    ) -> Result<Verified, E> {
        let state = self.load(repository, manifest, group, |_| Ok(())).await?.into_restored();
        let has_doubt = state.time_basis().is_some_and(|it| it.doubt.is_some())
            || manifest.time.is_some_and(crate::dates::may_be_behind);
        for row in state.restored_rows(table) {
            let is_in_doubt = has_doubt && row.row.expires.is_some();
            take(row, is_in_doubt)?;
        }
        Ok(Verified::of(manifest, &state))
    }

    /// Loads one group's state, and settles it. `store` gets the events that are not in the base.
    pub(crate) async fn load(
        &self,
        repository: &Repository,
        manifest: &Manifest,
        group: RaftGroupId,
        mut store: impl FnMut(EventsChange) -> Result<(), Error>,
    ) -> Result<RaftGroupState, Error> {
        let mut state = load_state(repository, manifest, group, &mut store).await?;
        for entry in &self.0[group.0 as usize] {
            let replayed = kore_node::replay(state.term(), entry.clone(), &mut state);
            replayed.expect("we encoded it").changes.into_iter().try_for_each(&mut store)?;
        }
        Ok(state)
    }
}
