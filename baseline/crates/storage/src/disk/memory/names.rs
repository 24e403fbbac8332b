//! Which path of a memory disk leads to which file, now and after a crash.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;

use super::contents::Contents;
use crate::disk::directory_of;
use crate::{Error, Result};

type Shared = Arc<Mutex<Contents>>;

#[derive(Debug, Default)]
pub struct Names {
    current: BTreeMap<String, Shared>,
    synced: BTreeMap<String, Shared>,
    /// Oldest first.
    unsynced: Vec<Change>,
}

/// From now on `path` leads to `file`, which has no other name.
#[derive(Debug)]
struct Change {
    path: String,
    file: Option<Shared>,
}

impl Names {
    pub fn iter(&self) -> impl Iterator<Item = (&String, &Shared)> {
        self.current.iter()
    }

    pub fn get(&self, path: &str) -> Result<Shared> {
        self.current.get(path).cloned().ok_or_else(|| Error::Missing { path: path.into() })
    }

    pub fn create(&mut self, path: &str) {
        self.change(path, Some(Shared::default()));
    }

    pub fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        self.get(from).map(|file| self.change(to, Some(file)))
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
        // The extremes are drawn on purpose: a fair coin would never keep all of a long write.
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
        let copy = |file: &Shared| Arc::new(Mutex::new(file.lock().copy()));
        let current: BTreeMap<_, _> =
            self.iter().map(|(path, f)| (path.clone(), copy(f))).collect();
        Self { synced: current.clone(), current, unsynced: Vec::new() }
    }

    fn change(&mut self, path: &str, file: Option<Shared>) {
        let change = Change { path: path.into(), file };
        change.apply(&mut self.current);
        self.unsynced.push(change);
    }
}

impl Change {
    fn apply(&self, names: &mut BTreeMap<String, Shared>) {
        names.remove(&self.path);
        if let Some(file) = &self.file {
            names.retain(|_, other| !Arc::ptr_eq(other, file));
            names.insert(self.path.clone(), file.clone());
        }
    }
}
