//! Restores a backup to another number of Raft groups.
//!
//! A batch in flight spans groups, so every machine first reads all of them, and comes to the
//! same entries that settle those batches. Each new group is then built from the old ones that have
//! its partitions, one at a time.

use std::collections::BTreeSet;

use bytes::Bytes;
use kore_groups::Reslotter;
use kore_model::{EventsChange, Layout, RaftGroupId};
use kore_partition::{Partition, RegroupError, Regrouped, settling_entries};

use crate::load::load_state;
use crate::{Error, Manifest, Repository, Verified};

/// For each group of a backup, the entries that make it fit to be split and merged.
#[derive(Debug)]
pub struct Regrouping(Vec<Vec<Bytes>>);

/// Reads one group's state, for [`Regrouping::new`]. Give each concurrent call a thread.
pub async fn read_in_flight(
    repository: &Repository,
    manifest: &Manifest,
    group: RaftGroupId,
) -> Result<Verified, Error> {
    let state = load_state(repository, manifest, group).await?;
    let mut verified = Verified::of(manifest, &state);
    verified.in_flight = Some(state.into_in_flight());
    Ok(verified)
}

impl Regrouping {
    /// `all` has what [`read_in_flight`] gave for every group, in order.
    pub fn new(manifest: &Manifest, mut all: Vec<Verified>) -> Result<Self, Error> {
        let in_flight =
            all.iter_mut().map(|it| it.in_flight.take().expect("it kept what was in flight"));
        let in_flight = in_flight.collect();
        Verified::check_cut(manifest, all)?;
        settling_entries(in_flight).map(Self).map_err(|why| refusal(manifest, why))
    }

    /// Builds the state of one group of `layout`. `store` gets the events that settling publishes.
    pub(crate) async fn build(
        &self,
        repository: &Repository,
        manifest: &Manifest,
        (group, layout): (RaftGroupId, Layout),
        mut store: impl FnMut(EventsChange) -> Result<(), Error>,
    ) -> Result<Partition, Error> {
        let old = manifest.settings.layout();
        let mut state = Regrouped::new(Partition::new(group, layout, manifest.settings.id_window));
        let mut slots = Reslotter::new(group, layout);
        for id in BTreeSet::from_iter(layout.partitions_of(group).map(|it| old.group_of(it))) {
            let mut source = load_state(repository, manifest, id).await?;
            for entry in &self.0[id.0 as usize] {
                let changes = kore_node::replay(source.term(), entry.clone(), &mut source);
                changes.expect("we encoded it").try_for_each(&mut store)?;
            }
            let absorbed = state.absorb(source, |key, value| slots.rows_for(key, value));
            absorbed.map_err(|why| refusal(manifest, why))?;
        }
        Ok(state.finish())
    }
}

fn refusal(manifest: &Manifest, why: RegroupError) -> Error {
    Error::CannotRegroup { backup: manifest.name.to_string(), why }
}
