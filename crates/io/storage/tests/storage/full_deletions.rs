//! A full file system that copies on write may refuse even a deletion.

use std::sync::Arc;

use kore_model::RaftGroupId;
use kore_storage::{Checkpoints, Disk, Error, File, MemoryDisk, Result};

use crate::log::noise;

#[derive(Debug)]
struct RefusesDeletions(MemoryDisk);

impl Disk for RefusesDeletions {
    fn remove(&self, _: &str) -> Result<()> {
        Err(Error::Full)
    }

    fn sector_bytes(&self) -> usize {
        self.0.sector_bytes()
    }

    fn create(&self, path: &str) -> Result<Box<dyn File>> {
        self.0.create(path)
    }

    fn open(&self, path: &str) -> Result<Box<dyn File>> {
        self.0.open(path)
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.0.rename(from, to)
    }

    fn exchange(&self, from: &str, to: &str) -> Result<bool> {
        self.0.exchange(from, to)
    }

    fn create_directory(&self, directory: &str) -> Result<()> {
        self.0.create_directory(directory)
    }

    fn list(&self, directory: &str) -> Result<Vec<String>> {
        self.0.list(directory)
    }

    fn sync_directory(&self, directory: &str) -> Result<()> {
        self.0.sync_directory(directory)
    }
}

#[test]
fn an_unused_checkpoint_file_that_cannot_be_deleted_fails_nothing() {
    let (disk, group) = (Arc::new(RefusesDeletions(MemoryDisk::new())), RaftGroupId(0));
    let files = Checkpoints::open(disk.clone()).unwrap();
    for seed in 0..3 {
        files.save(group, true, &[noise(seed, 300)], true).unwrap();
    }
    files.save(group, true, &[noise(3, 300)], false).unwrap();
    files.remove_draft(group).unwrap();
    let blocks = Checkpoints::open(disk).unwrap().load(group).unwrap();
    assert_eq!(blocks, [noise(2, 300)]);
}
