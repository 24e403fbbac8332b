//! The backups at one location. Each has a directory of its own, with its objects and its manifest.
//!
//! A directory whose volume is unmounted takes writes too, and hides them later. So a write counts only
//! once an older object has been found, and after that the new one. The oldest is the marker that an
//! operator has put there. See `journal/backup-marker.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kore_model::Name;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload};

use crate::manifest::seal;
use crate::{Error, Manifest, Object};

const MANIFEST: &str = "manifest";
/// An empty object that is written first, so that a backup which fails at once is still listed.
const STARTED: &str = "started";
/// An empty object at the root, by which an operator has said that backups belong here.
const MARKER: &str = "kore-backups";

/// An object store that holds backups.
#[derive(Clone, Debug)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
    /// Is told of damage that a search has passed over.
    pub(crate) warn: fn(&Error),
    needs_marker: bool,
}

impl Repository {
    /// Objects that a bare mount point lacks. A location of an earlier release has only its follower's claim.
    pub const MARKERS: &[&str] = &[MARKER, "log/follower"];

    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, warn: |_| {}, needs_marker: false }
    }

    pub fn with_warnings(self, warn: fn(&Error)) -> Self {
        Self { warn, ..self }
    }

    /// For a directory, which may be a bare mount point: it takes no backup without the marker.
    pub fn needing_marker(self) -> Self {
        Self { needs_marker: true, ..self }
    }

    /// Records an operator's word that backups belong here.
    pub async fn mark(&self) -> Result<(), Error> {
        self.write(&MARKER.into(), Bytes::new()).await
    }

    /// Fails if it needs the marker and lacks it. Any manifest counts, since earlier releases wrote no marker.
    pub(crate) async fn require_marker(&self) -> Result<(), Error> {
        if !self.needs_marker || self.exists(&MARKER.into()).await? {
            return Ok(());
        }
        for name in self.backup_directories().await? {
            if self.has(&name, MANIFEST).await? {
                return Ok(());
            }
        }
        Err(Error::Unmarked)
    }

    /// The names of all backups, complete or not, in order.
    pub async fn names(&self) -> Result<Vec<Name>, Error> {
        let mut names = Vec::new();
        for name in self.backup_directories().await? {
            if self.has(&name, STARTED).await? || self.has(&name, MANIFEST).await? {
                names.push(name);
            }
        }
        Ok(names)
    }

    /// The directories that may be backups. Every name begins with a date. Another, such as
    /// `lost+found`, may not even be ours to read.
    pub(crate) async fn backup_directories(&self) -> Result<Vec<Name>, Error> {
        let all = self.directories(None).await?.into_iter();
        Ok(all.filter(|name| name.starts_with(|it: char| it.is_ascii_digit())).collect())
    }

    pub async fn manifest(&self, name: &str) -> Result<Manifest, Error> {
        match self.read(&Path::from_iter([name, MANIFEST])).await? {
            Some(bytes) => Manifest::decode(name, &bytes),
            None if self.has(name, STARTED).await? => Err(Error::Incomplete(name.into())),
            None => Err(Error::NotFound(name.into())),
        }
    }

    /// Checks that each of the backup's objects exists and has its size, without reading any.
    pub async fn check_listing(&self, manifest: &Manifest) -> Result<(), Error> {
        let mut sizes = BTreeMap::new();
        for name in manifest.needs().into_iter().chain([&manifest.name]) {
            let listed: Vec<_> = self.store.list(Some(&name.as_str().into())).try_collect().await?;
            sizes.extend(listed.into_iter().map(|meta| (meta.location, meta.size)));
        }
        manifest
            .objects()
            .try_for_each(|object| check_size(manifest, object, sizes.get(&object.path()).copied()))
    }

    pub(crate) async fn begin(&self, name: &str) -> Result<(), Error> {
        self.require_marker().await?;
        if self.has(name, STARTED).await? || self.has(name, MANIFEST).await? {
            return Err(Error::Exists(name.into()));
        }
        self.write(&Path::from_iter([name, STARTED]), Bytes::new()).await
    }

    /// Completes the backup. All its objects must have been written.
    pub(crate) async fn finish(&self, manifest: &Manifest) -> Result<(), Error> {
        let [started, path] = [STARTED, MANIFEST].map(|it| Path::from_iter([&*manifest.name, it]));
        self.confirm(&started).await?;
        // The volume may have gone before the first write.
        self.require_marker().await?;
        let confirm_objects = async || {
            self.check_listing(manifest).await.map_err(|error| match error {
                Error::Damaged { .. } => {
                    Error::Vanished(format!("every object of {}", manifest.name))
                }
                other => other,
            })
        };
        confirm_objects().await?;
        self.write(&path, seal(manifest)).await?;
        // A repeated write may have left any one object beneath the volume too.
        self.confirm(&started).await?;
        confirm_objects().await?;
        self.confirm(&path).await
    }

    /// Fails unless the store shows an object that has been written.
    pub(crate) async fn confirm(&self, path: &Path) -> Result<(), Error> {
        if self.exists(path).await? { Ok(()) } else { Err(Error::Vanished(path.to_string())) }
    }

    pub(crate) async fn put(&self, object: &Object, bytes: Bytes) -> Result<(), Error> {
        self.write(&object.path(), bytes).await
    }

    pub(crate) async fn delete(&self, object: &Object) -> Result<(), Error> {
        Ok(self.store.delete(&object.path()).await?)
    }

    /// Reads one of the manifest's objects, and checks it.
    pub(crate) async fn get(&self, manifest: &Manifest, object: &Object) -> Result<Bytes, Error> {
        let bytes = self.read(&object.path()).await?;
        check_size(manifest, object, bytes.as_ref().map(|bytes| bytes.len() as u64))?;
        bytes.filter(|bytes| *blake3::hash(bytes).to_hex() == *object.blake3).ok_or_else(|| {
            Error::damaged(&manifest.name, format!("{} does not match its checksum", object.path()))
        })
    }

    /// Makes the backup cease to exist, and leaves its objects.
    pub(crate) async fn unlist(&self, name: &str) -> Result<(), Error> {
        self.delete_all([STARTED, MANIFEST].map(|file| Path::from_iter([name, file]))).await
    }

    pub(crate) async fn delete_all(
        &self,
        paths: impl IntoIterator<Item = Path>,
    ) -> Result<(), Error> {
        let mut results =
            self.store.delete_stream(stream::iter(Vec::from_iter(paths)).map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    pub(crate) async fn directories(&self, parent: Option<&Path>) -> Result<BTreeSet<Name>, Error> {
        let listed = self.store.list_with_delimiter(parent).await?;
        let depth = parent.map_or(0, |it| it.parts().count());
        // Some S3-compatible servers ignore the delimiter, and list every object.
        let paths = listed.objects.iter().map(|object| &object.location);
        let paths =
            paths.filter(|it| it.parts().count() > depth + 1).chain(&listed.common_prefixes);
        Ok(paths.filter_map(|path| Some(path.parts().nth(depth)?.as_ref().into())).collect())
    }

    pub(crate) async fn paths_in(&self, directory: &Path) -> Result<Vec<Path>, Error> {
        Ok(self.store.list(Some(directory)).map_ok(|it| it.location).try_collect().await?)
    }

    pub(crate) async fn read_range(
        &self,
        path: &Path,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Error> {
        match self.store.get_range(path, range.clone()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            // Each store has its own error for a range that begins past the end.
            Err(_) if self.store.head(path).await?.size <= range.start => Ok(Some(Bytes::new())),
            found => Ok(Some(found?)),
        }
    }

    pub(crate) async fn write(
        &self,
        path: &Path,
        bytes: impl Into<PutPayload>,
    ) -> Result<(), Error> {
        Ok(self.store.put(path, bytes.into()).await.map(drop)?)
    }

    /// Returns whether the store took it. If not, an earlier copy of this request may be why.
    pub(crate) async fn write_if_absent(&self, path: &Path, bytes: Bytes) -> Result<bool, Error> {
        match self.store.put_opts(path, bytes.into(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            written => Ok(written.map(|_| true)?),
        }
    }

    pub(crate) async fn read(&self, path: &Path) -> Result<Option<Bytes>, Error> {
        match self.store.get(path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(found?.bytes().await?)),
        }
    }

    async fn has(&self, name: &str, file: &str) -> Result<bool, Error> {
        self.exists(&Path::from_iter([name, file])).await
    }

    pub(crate) async fn exists(&self, path: &Path) -> Result<bool, Error> {
        match self.store.head(path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => Ok(found.map(|_| true)?),
        }
    }
}

fn check_size(manifest: &Manifest, object: &Object, size: Option<u64>) -> Result<(), Error> {
    let (path, expected) = (object.path(), object.bytes);
    let why = match size {
        Some(size) if size == expected => return Ok(()),
        Some(size) => format!("{path} has {size} bytes, and should have {expected}"),
        None if object.backup == manifest.name => format!("{path} is missing"),
        None => format!("it is incremental, and {path} of an earlier backup is missing"),
    };
    Err(Error::damaged(&manifest.name, why))
}
