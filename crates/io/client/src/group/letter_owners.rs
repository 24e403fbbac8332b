//! Finds out whose letters a dead-letter stream has, before any is replayed.
//!
//! It reads the replayed letters too. Those of one group may all have been replayed, and the next replay
//! to that group's stream must not take another's.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use kore_model::{Invalid, Name, Offset, StreamPartition};
use kore_wire::{Fetch, ReadPosition, Start};

use super::DeadLetter;
use crate::{Client, Error};

const PARTITIONS_AT_ONCE: usize = 16;
/// How long a replica may take to get an event that is known to have committed.
const PAGE_WAIT: Duration = Duration::from_secs(1);

pub(super) type Offsets = BTreeMap<StreamPartition, Offset>;
pub(super) type Place = (StreamPartition, Offset);

/// The letters that a stream had at one time.
pub(super) struct LetterOwners {
    pub starts: Offsets,
    pub ends: Offsets,
    /// Where each group's letters are, in order.
    pub by_owner: BTreeMap<Name, Vec<Place>>,
}

impl Client {
    pub(super) async fn letter_owners(&self, name: &Name) -> Result<LetterOwners, Error> {
        let partitions = (0..self.stream(name).await?.partitions).map(StreamPartition);
        let all =
            |start| partitions.clone().map(move |partition| ReadPosition { partition, start });
        let starts = self.resolve_offsets(name, all(Start::OLDEST).collect()).await?;
        let ends = self.resolve_offsets(name, all(Start::End).collect()).await?;
        let reads = Vec::from_iter(partitions.map(|it| self.owners_in(name, it, ends[&it])));
        let mut reads = stream::iter(reads).buffered(PARTITIONS_AT_ONCE);
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        while let Some(runs) = reads.try_next().await? {
            runs.into_iter().for_each(|(owner, it)| by_owner.entry(owner).or_default().extend(it));
        }
        Ok(LetterOwners { starts, ends, by_owner })
    }

    async fn owners_in(
        &self,
        name: &Name,
        partition: StreamPartition,
        end: Offset,
    ) -> Result<BTreeMap<Name, Vec<Place>>, Error> {
        let (mut by_owner, mut next) = (BTreeMap::<_, Vec<_>>::new(), None);
        while next.unwrap_or_default() < end {
            let from = next.map_or(Start::OLDEST, Start::Offset);
            let wait = next.map_or(Duration::ZERO, |_| PAGE_WAIT);
            let page =
                self.fetch(Fetch { wait, ..Fetch::new(name.clone(), partition, from) }).await?;
            for record in page.records() {
                let record = record?;
                if let Some(letter) =
                    DeadLetter::decode(record.event).filter(|_| record.offset < end)
                {
                    by_owner.entry(letter.group).or_default().push((partition, record.offset));
                }
            }
            next = Some(page.next);
        }
        Ok(by_owner)
    }
}

impl LetterOwners {
    pub fn is_shared(&self) -> bool {
        self.by_owner.len() > 1
    }

    /// Returns the group whose letters are meant. It is empty if there are none, and none is named.
    pub fn choose_owner(&self, named: Option<Name>) -> Result<Name, Invalid> {
        let (mut owners, all) = (self.by_owner.keys(), self.by_owner.keys().take(10).join(", "));
        match named {
            Some(named) if self.by_owner.is_empty() || self.by_owner.contains_key(&named) => {
                Ok(named)
            }
            Some(named) => Err(format!("the letters are of {all}, and none is of {named}")),
            None if self.is_shared() => {
                Err(format!("the letters are of several groups ({all}): choose one with `--of`"))
            }
            None => Ok(owners.next().cloned().unwrap_or_default()),
        }
        .map_err(Invalid::Malformed)
    }

    pub fn take_of(&mut self, owner: &Name) -> Vec<Place> {
        self.by_owner.remove(owner).unwrap_or_default()
    }
}
