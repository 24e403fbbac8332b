//! The directory entries of a memory disk: which path names which file, now and after a crash.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;

use super::contents::FileContents;
use crate::disk::directory_of;
use crate::{Error, Result};

type SharedContents = Arc<Mutex<FileContents>>;

/// The current directory entries, the synced ones, and the changes between them.
#[derive(Debug, Default)]
pub struct FileNames {
    current: BTreeMap<String, SharedContents>,
    synced: BTreeMap<String, SharedContents>,
    /// The changes since the last sync of their directory, oldest first.
    unsynced: Vec<Change>,
}

/// A creation, rename or deletion. After it, `path` is the only name of `file`.
#[derive(Debug)]
struct Change {
    path: String,
    file: Option<SharedContents>,
    /// The other half of an exchange, which a crash keeps or loses with this one.
    other_half: Option<Box<Self>>,
}

impl FileNames {
    pub fn iter(&self) -> impl Iterator<Item = (&String, &SharedContents)> {
        self.current.iter()
    }

    pub fn get(&self, path: &str) -> Result<SharedContents> {
        self.current.get(path).cloned().ok_or_else(|| Error::Missing { path: path.into() })
    }

    pub fn create(&mut self, path: &str) {
        self.change(path, Some(SharedContents::default()));
    }

    pub fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        self.get(from).map(|file| self.change(to, Some(file)))
    }

    /// Returns whether there was a file at `to`.
    pub fn exchange(&mut self, from: &str, to: &str) -> Result<bool> {
        let (file, replaced) = (Some(self.get(from)?), self.get(to).ok());
        let is_exchanged = replaced.is_some();
        let other_half = Change { path: from.into(), file: replaced, other_half: None };
        self.record(Change { path: to.into(), file, other_half: Some(other_half.into()) });
        Ok(is_exchanged)
    }

    pub fn remove(&mut self, path: &str) -> Result<()> {
        self.get(path).map(|_| self.change(path, None))
    }

    /// Removes the file so that no crash brings it back.
    pub fn destroy(&mut self, path: &str) -> Result<()> {
        self.remove(path)?;
        self.synced.remove(path);
        self.unsynced.retain(|change| change.path != path);
        Ok(())
    }

    pub fn sync(&mut self, directory: &str) {
        for change in self.unsynced.extract_if(.., |c| directory_of(&c.path) == directory) {
            change.apply(&mut self.synced);
        }
    }

    pub fn crash(&mut self, rng: &mut impl Rng) {
        // Survival rates of 0 and 1 are included on purpose. At one half, all of a long write would
        // never survive.
        let survival = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        for change in self.unsynced.drain(..).filter(|_| rng.random_bool(survival)) {
            change.apply(&mut self.synced);
        }
        for file in self.synced.values_mut() {
            let mut contents = std::mem::take(&mut *file.lock());
            contents.crash(survival, rng);
            *file = Arc::new(Mutex::new(contents));
        }
        self.current = self.synced.clone();
    }

    pub fn copy(&self) -> Self {
        let copy = |file: &SharedContents| Arc::new(Mutex::new(file.lock().copy()));
        let current: BTreeMap<_, _> =
            self.iter().map(|(path, f)| (path.clone(), copy(f))).collect();
        Self { synced: current.clone(), current, unsynced: Vec::new() }
    }

    fn change(&mut self, path: &str, file: Option<SharedContents>) {
        self.record(Change { path: path.into(), file, other_half: None });
    }

    fn record(&mut self, change: Change) {
        change.apply(&mut self.current);
        self.unsynced.push(change);
    }
}

impl Change {
    fn apply(&self, names: &mut BTreeMap<String, SharedContents>) {
        names.remove(&self.path);
        if let Some(file) = &self.file {
            names.retain(|_, other| !Arc::ptr_eq(other, file));
            names.insert(self.path.clone(), file.clone());
        }
        self.other_half.iter().for_each(|half| half.apply(names));
    }
}
