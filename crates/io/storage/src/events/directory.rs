//! The `events/` directory, which holds the files of all partition logs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use kore_model::Offset;
use parking_lot::Mutex;

use super::EventStoreConfig;
use super::bundles::UnpackedCache;
use super::file_name::{DIRECTORY, EventFileName, FileId, PartitionLogId};
use super::logs::ChangedLogs;
use super::salt::Salt;
use super::spares::SpareRoom;
use super::streams::StreamTable;
use super::tiered::TierLists;
use crate::error::unless_missing;
use crate::{Disk, Error, Result, file_number};

/// What partition logs share: the disk, the configuration, file serial numbers and the directory's
/// sync.
#[derive(Debug)]
pub struct EventDirectory {
    pub disk: Arc<dyn Disk>,
    pub config: EventStoreConfig,
    /// Damage that has been found and not yet reported, with at most one error for each segment.
    pub damage: Mutex<Vec<Error>>,
    /// See [`super::EventStore::store_as_copies`].
    pub stores_copies: AtomicBool,
    /// The salt of new segments.
    pub salt: Mutex<Salt>,
    /// See [`super::EventStore::truncations`].
    pub truncations: AtomicU64,
    pub changed: Arc<ChangedLogs>,
    pub tier: TierLists,
    pub unpacked: Mutex<UnpackedCache>,
    pub streams: StreamTable,
    pub spare_room: Mutex<SpareRoom>,
    /// The writes whose events may still be in memory, oldest first, each with its end.
    pub writes: Mutex<VecDeque<(PartitionLogId, Offset)>>,
    next_serial: AtomicU64,
    /// One of the files that it was opened with, for each of their tags.
    tagged: BTreeMap<u64, EventFileName>,
    /// Whether the directory has changes that the next [`Self::sync`] must make durable.
    has_new_names: AtomicBool,
    sync_lock: Mutex<()>,
}

impl EventDirectory {
    /// Creates the directory if need be, and also returns the names of its files.
    pub fn open(
        disk: Arc<dyn Disk>,
        config: EventStoreConfig,
    ) -> Result<(Self, Vec<EventFileName>)> {
        disk.create_directory(DIRECTORY)?;
        let names: Vec<_> =
            disk.list(DIRECTORY)?.iter().filter_map(|it| EventFileName::parse(it)).collect();
        let last_serial = names.iter().map(|name| name.file_id().serial).max();
        let next_serial = last_serial.map_or(0, |it| (it | 1).wrapping_add(1)).into();

        // A killed process may have left directory entries unsynced, so the first sync is never
        // skipped.
        Ok((
            Self {
                disk,
                config,
                damage: Mutex::default(),
                stores_copies: false.into(),
                salt: Salt::new(rand::random()).into(),
                truncations: 0.into(),
                changed: Arc::default(),
                tier: TierLists::default(),
                unpacked: Mutex::default(),
                streams: StreamTable::default(),
                spare_room: Mutex::default(),
                writes: Mutex::default(),
                next_serial,
                tagged: names
                    .iter()
                    .map(|&it| (file_number::tag(it.file_id().serial), it))
                    .collect(),
                has_new_names: true.into(),
                sync_lock: Mutex::default(),
            },
            names,
        ))
    }

    pub fn claim(&self, cluster: u64) -> Result<()> {
        let files = self.tagged.values().map(|name| (name.file_id().serial, name.path()));
        self.next_serial.fetch_max(file_number::claim(cluster, files)?, SeqCst);
        Ok(())
    }

    /// Allocates the ID of a new file, with the next serial number.
    pub fn new_file_id(&self, log_id: PartitionLogId, first: Offset, is_copy: bool) -> FileId {
        FileId::new(log_id, self.next_serial.fetch_add(2, SeqCst), first, is_copy)
    }

    /// Call this after a creation, rename or deletion that the next [`Self::sync`] must make
    /// durable.
    pub fn note_new_name(&self) {
        self.has_new_names.store(true, SeqCst);
    }

    /// Syncs the directory if a change has been noted. Concurrent callers share one sync.
    pub fn sync(&self) -> Result<()> {
        let _sync_lock = self.sync_lock.lock();
        if self.has_new_names.swap(false, SeqCst) {
            self.disk.sync_directory(DIRECTORY)?;
        }
        Ok(())
    }

    /// Deletes the files, ignoring any that are already gone.
    pub fn remove(&self, names: impl IntoIterator<Item = EventFileName>) -> Result<()> {
        names.into_iter().try_for_each(|name| unless_missing(self.disk.remove(&name.path())))
    }

    /// The same, for a caller that no write waits for. See [`Disk::remove_gradually`].
    pub fn remove_gradually(&self, names: impl IntoIterator<Item = EventFileName>) -> Result<()> {
        names.into_iter().try_for_each(|it| unless_missing(self.disk.remove_gradually(&it.path())))
    }
}
