//! A disk that lets a test act as another thread would, in the middle of one call to a store.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use kore_storage::{Disk, File, MemoryDisk, Result};

type Step = (&'static str, Box<dyn FnOnce(&str) -> Result<()> + Send>);

/// Runs its queued steps in order, each before a file is opened. The opening fails if the step does.
#[derive(Clone, Default)]
pub struct InterleavedDisk {
    pub inner: MemoryDisk,
    steps: Arc<Mutex<VecDeque<Step>>>,
}

impl InterleavedDisk {
    /// Queues a step for the next file whose name ends with `suffix`.
    pub fn before_open(
        &self,
        suffix: &'static str,
        step: impl FnOnce(&str) -> Result<()> + Send + 'static,
    ) {
        self.steps.lock().unwrap().push_back((suffix, Box::new(step)));
    }
}

impl std::fmt::Debug for InterleavedDisk {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.inner.fmt(f)
    }
}

impl Disk for InterleavedDisk {
    fn open(&self, path: &str) -> Result<Box<dyn File>> {
        let mut steps = self.steps.lock().unwrap();
        let is_due = steps.front().is_some_and(|(suffix, _)| path.ends_with(suffix));
        let step = is_due.then(|| steps.pop_front()).flatten();
        drop(steps);
        step.map_or(Ok(()), |(_, step)| step(path))?;
        self.inner.open(path)
    }

    fn sector_bytes(&self) -> usize {
        self.inner.sector_bytes()
    }

    fn create(&self, path: &str) -> Result<Box<dyn File>> {
        self.inner.create(path)
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, path: &str) -> Result<()> {
        self.inner.remove(path)
    }

    fn create_directory(&self, directory: &str) -> Result<()> {
        self.inner.create_directory(directory)
    }

    fn list(&self, directory: &str) -> Result<Vec<String>> {
        self.inner.list(directory)
    }

    fn sync_directory(&self, directory: &str) -> Result<()> {
        self.inner.sync_directory(directory)
    }
}
