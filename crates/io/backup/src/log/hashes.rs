//! Checks stored objects against their hashes, without loading any state.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;

use super::point::{Slice, damaged};
use crate::{Error, Manifest, Object, Repository};

/// How many objects are read at once.
const READS_MAX: usize = 16;
/// A continuous backup reads each object that its bases share once in so many bases, or in
/// as many as it keeps.
const SHARES_MAX: u64 = 24;

/// The objects that have been found sound.
#[derive(Debug, Default)]
pub(super) struct CheckedObjects(BTreeSet<Path>);

impl CheckedObjects {
    pub async fn add_base(
        &mut self,
        repository: &Repository,
        base: &Manifest,
    ) -> Result<(), Error> {
        self.add_base_while(repository, base, async || Ok(true)).await
    }

    /// Checks the base's objects, and asks now and then whether to go on.
    pub async fn add_base_while(
        &mut self,
        repository: &Repository,
        base: &Manifest,
        is_needed: impl AsyncFn() -> Result<bool, Error>,
    ) -> Result<(), Error> {
        let new = Vec::from_iter(base.objects().filter(|it| !self.0.contains(&it.path())));
        let check = async |it: &Object| repository.get(base, it).await.map(|_| it.path());
        for some in new.chunks(16 * READS_MAX) {
            if !is_needed().await? {
                break;
            }
            self.add(some.iter().copied().map(check)).await?;
        }
        Ok(())
    }

    /// Checks the entries between the base and the cut.
    pub async fn add_log(&mut self, repository: &Repository, cut: &Manifest) -> Result<(), Error> {
        let mut new = BTreeMap::<_, Vec<_>>::new();
        for slice in cut.log.iter().flat_map(|it| &it.groups).flat_map(|it| &it.slices) {
            new.entry(slice.path()).or_default().push(slice);
        }
        new.retain(|path, _| !self.0.contains(path));
        let check = async |(path, slices): (Path, Vec<&Slice>)| {
            let bytes =
                repository.read(&path).await?.ok_or_else(|| damaged(&path, "is missing"))?;
            let is_sound = |Slice { range, blake3, .. }: &Slice| {
                let part = bytes.get(range.start as usize..range.end as usize);
                part.is_some_and(|it| *blake3::hash(it).to_hex() == **blake3)
            };
            match slices.into_iter().all(is_sound) {
                true => Ok(path),
                false => Err(damaged(&path, "does not match its checksum")),
            }
        };
        self.add(new.into_iter().map(check)).await
    }

    async fn add(
        &mut self,
        checks: impl Iterator<Item: Future<Output = Result<Path, Error>>>,
    ) -> Result<(), Error> {
        let checks = stream::iter(checks).buffer_unordered(READS_MAX);
        checks
            .try_for_each(|path| {
                self.0.insert(path);
                future::ok(())
            })
            .await
    }
}

impl Repository {
    /// Checks the share of a base's objects whose turn it is. Each base reuses the last one's, so one
    /// flipped bit would otherwise spoil all that follow.
    pub(super) async fn check_share(
        &self,
        base: &Manifest,
        turn: u64,
        bases_kept: u64,
    ) -> Result<(), Error> {
        let shares = bases_kept.clamp(1, SHARES_MAX);
        let share = |it: &Object| it.blake3.bytes().map(u64::from).sum::<u64>() % shares;
        let due = base.objects().filter(|it| share(it) == turn % shares);
        let check = async |it: &Object| self.get(base, it).await.map(|_| it.path());
        CheckedObjects::default().add(due.map(check)).await
    }
}
