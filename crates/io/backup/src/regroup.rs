//! Restores a backup to another number of Raft groups.
//!
//! Each new group is built from the settled old ones that have its partitions, one at a time.

use std::collections::BTreeSet;

use kore_groups::Reslotter;
use kore_model::{EventsChange, Layout, RaftGroupId};
use kore_partition::{RaftGroupState, RegroupError, Regrouped, regrouping_entries};

use crate::settle::{Settlement, checked};
use crate::{Error, Manifest, Repository, Verified};

/// For each group of a backup, the entries that make it fit to be split and merged.
#[derive(Debug)]
pub struct Regrouping(Settlement);

impl Regrouping {
    /// `all` has what [`crate::read_in_flight`] gave for every group, in order.
    pub fn new(manifest: &Manifest, all: Vec<Verified>) -> Result<Self, Error> {
        let entries = regrouping_entries(checked(manifest, all)?);
        Ok(Self(Settlement(entries.map_err(|why| refusal(manifest, why))?)))
    }

    /// Builds the state of one group of `layout`. `store` gets the events that are not in the base.
    pub(crate) async fn build(
        &self,
        repository: &Repository,
        manifest: &Manifest,
        (group, layout): (RaftGroupId, Layout),
        mut store: impl FnMut(EventsChange) -> Result<(), Error>,
    ) -> Result<RaftGroupState, Error> {
        let old = manifest.settings.layout();
        let mut state =
            Regrouped::new(RaftGroupState::new(group, layout, manifest.settings.id_window));
        let mut slots = Reslotter::new(group, layout);
        for id in BTreeSet::from_iter(layout.partitions_of(group).map(|it| old.group_of(it))) {
            let source = self.0.load(repository, manifest, id, &mut store).await?;
            let absorbed = state.absorb(source, |key, value| slots.rows_for(key, value));
            absorbed.map_err(|why| refusal(manifest, why))?;
        }
        Ok(state.finish())
    }
}

fn refusal(manifest: &Manifest, why: RegroupError) -> Error {
    Error::CannotRegroup { backup: manifest.name.to_string(), why }
}
