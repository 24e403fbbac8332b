//! The directory that all series share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use kore_model::Offset;
use parking_lot::Mutex;

use super::EventStoreConfig;
use super::file_name::{DIRECTORY, FileId, EventFileName, PartitionLogId};
use crate::{Disk, Error, Result};

#[derive(Debug)]
pub struct EventDirectory {
    pub disk: Arc<dyn Disk>,
    pub config: EventStoreConfig,
    /// Found and not yet reported: one for each segment at most.
    pub damage: Mutex<Vec<Error>>,
    next_serial: AtomicU64,
    has_new_names: AtomicBool,
    sync_lock: Mutex<()>,
}

impl EventDirectory {
    /// Also returns the names that are in it.
    pub fn open(
        disk: Arc<dyn Disk>,
        config: EventStoreConfig,
    ) -> Result<(Self, Vec<EventFileName>)> {
        disk.create_directory(DIRECTORY)?;
        let names: Vec<_> =
            disk.list(DIRECTORY)?.iter().filter_map(|it| EventFileName::parse(it)).collect();
        let next_serial =
            names.iter().map(|name| name.file_id().serial + 1).max().unwrap_or(0).into();
        let (damage, sync_lock) = Default::default();
        // A process that was killed may have left names unsynced.
        Ok((
            Self { disk, config, damage, next_serial, has_new_names: true.into(), sync_lock },
            names,
        ))
    }

    pub fn new_file_id(&self, log_id: PartitionLogId, first: Offset) -> FileId {
        FileId { log_id, serial: self.next_serial.fetch_add(1, SeqCst), first }
    }

    /// Call it after making a name that must last.
    pub fn note_new_name(&self) {
        self.has_new_names.store(true, SeqCst);
    }

    /// One sync serves every name that was made before it.
    pub fn sync(&self) -> Result<()> {
        let _sync_lock = self.sync_lock.lock();
        if self.has_new_names.swap(false, SeqCst) {
            self.disk.sync_directory(DIRECTORY)?;
        }
        Ok(())
    }

    pub fn remove(&self, names: impl IntoIterator<Item = EventFileName>) -> Result<()> {
        names.into_iter().try_for_each(|name| match self.disk.remove(&name.path()) {
            Err(Error::Missing { .. }) => Ok(()),
            removed => removed,
        })
    }
}
