//! A disk that lets a test act as another thread would, in the middle of one call to a store.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use kore_storage::{Disk, File, MemoryDisk, Result};

type Step = (&'static str, Box<dyn FnOnce(&str) -> Result<()> + Send>);
type ReadStep = Arc<Mutex<Option<(u64, Box<dyn FnOnce() + Send>)>>>;

/// Runs its queued steps in order, each before a file is opened. The opening fails if the step does.
#[derive(Clone, Default)]
pub struct InterleavedDisk {
    pub inner: MemoryDisk,
    steps: Arc<Mutex<VecDeque<Step>>>,
    read_step: ReadStep,
}

struct InterleavedFile(Box<dyn File>, ReadStep);

impl InterleavedDisk {
    /// Queues a step for the next file whose name ends with `suffix`.
    pub fn before_open(
        &self,
        suffix: &'static str,
        step: impl FnOnce(&str) -> Result<()> + Send + 'static,
    ) {
        self.steps.lock().unwrap().push_back((suffix, Box::new(step)));
    }

    /// Runs a step before the next read at this position of a file that is open.
    pub fn before_read(&self, position: u64, step: impl FnOnce() + Send + 'static) {
        *self.read_step.lock().unwrap() = Some((position, Box::new(step)));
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
        Ok(Box::new(InterleavedFile(self.inner.open(path)?, self.read_step.clone())))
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

impl std::fmt::Debug for InterleavedFile {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl File for InterleavedFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let due = self.1.lock().unwrap().take_if(|(position, _)| *position == offset);
        due.into_iter().for_each(|(_, step)| step());
        self.0.read_at(offset, buffer)
    }

    fn size(&self) -> Result<u64> {
        self.0.size()
    }

    fn resize(&self, size: u64) -> Result<()> {
        self.0.resize(size)
    }

    fn allocate(&self, range: Range<u64>) -> Result<()> {
        self.0.allocate(range)
    }

    fn blank(&self) -> Result<bool> {
        self.0.blank()
    }

    fn page_bytes(&self) -> usize {
        self.0.page_bytes()
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> Result<()> {
        self.0.sync()
    }

    fn drop_cached(&self, from: u64) -> Result<()> {
        self.0.drop_cached(from)
    }
}
