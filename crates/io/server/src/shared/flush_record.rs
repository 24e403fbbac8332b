//! Keeps the node's [`FlushRecord`] in a small file on a memory file system. It outlives the process,
//! and does not go back in time with the data directory. See `journal/flush-record.md`.
//!
//! - A process holds the file's lock until it ends, so no other reads a record that may still move.
//! - A process overwrites the record before its workers hear of a flush, so no two act on one record.
//! - A process voids the records of its disk's copies at other paths, unless their processes run.
//! - A record from another boot is ignored.
//! - The file may be deleted at any time. That costs at most a wait after the next restart.
//!
//! After the record comes the [`StampMemory`].

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use kore_control::DiskId;
use kore_model::NodeId;
use kore_node::{
    Epoch, FlushRecord, Incarnation, PeerStamps, Rollback, Stamp, StampMemory, WalPosition,
};
use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

const PREFIX: &str = "kore-flush-";
/// The record's fields: the boot, the epoch's two, the position and a checksum.
const FIELDS: usize = 5;
/// The file is made of slots, so that none lies across two pages. The first has the record, and then
/// the boot and the series of the stamps. Each of the others has one peer's stamps.
const SLOT_BYTES: usize = 64;
/// In a larger cluster, peers may share a slot.
const PEER_SLOTS: usize = 127;
const FILE_BYTES: usize = SLOT_BYTES * (1 + PEER_SLOTS);
const NO_FLUSH: u64 = u64::MAX;
/// A process that is ending may release its data directory a moment before this file.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// Data directories that are deleted leave their records behind, two pages each. Beyond this many, the
/// oldest are deleted.
const RECORDS_MAX: usize = 1024;
/// The magic numbers of tmpfs and ramfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// The locked file of one data directory's record.
pub struct FlushRecordFile {
    file: File,
    path: PathBuf,
    disk: DiskId,
    boot: u64,
    epoch: Epoch,
}

impl FlushRecordFile {
    /// Opens and locks the file in `dir`. The process's [epoch](Self::kept_by) depends on the record.
    pub fn open(dir: &Path, (disk, data_dir): (DiskId, &Path), boot: u64) -> io::Result<Self> {
        // A file on a disk could be restored from a snapshot, along with the data directory.
        if !MEMORY_FILE_SYSTEMS.contains(&(rustix::fs::statfs(dir)?.f_type as u32)) {
            return Err(io::Error::other("it is not on a memory file system"));
        }
        let name = xxh3_64(data_dir.canonicalize()?.as_os_str().as_bytes());
        let path = dir.join(format!("{}{name:016x}", prefix_of(disk)));
        let deadline = Instant::now() + LOCK_TIMEOUT;
        let file = loop {
            let file = open_own(&path, true)?;
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(10))
                }
                // Another process has voided it meanwhile.
                Ok(()) if file.metadata()?.nlink() == 0 => {}
                locked => break locked.map(|()| file)?,
            }
        };
        delete_oldest(dir, PREFIX);
        // Take the pages now, so that no later write can fail for want of room.
        if file.metadata()?.len() == 0 {
            file.write_all_at(&[0; FILE_BYTES], 0)?;
        }
        Ok(Self { file, path, disk, boot, epoch: Epoch { number: 0, incarnation: Incarnation(0) } })
    }

    /// Names the process that is to write the file.
    pub fn kept_by(self, epoch: Epoch) -> Self {
        Self { epoch, ..self }
    }

    /// Deletes the records of this disk's other copies, so that none goes on without knowing what this
    /// process does. Returns whether it left one whose process runs, which it does not if `forces`.
    pub fn void_copies(&self, forces: bool) -> bool {
        let dir = self.path.parent().expect("the file is in a directory");
        let mut copies = records_in(dir, &prefix_of(self.disk));
        copies.retain(|path| *path != self.path && !delete_unless_held(path));
        copies.retain(|path| !(forces && fs::remove_file(path).is_ok()));
        !copies.is_empty()
    }

    /// The record that is in the file, if it is from this boot.
    pub fn read(&self) -> Option<FlushRecord> {
        let mut fields = [[0; 8]; FIELDS];
        self.file.read_exact_at(fields.as_flattened_mut(), 0).ok()?;
        let [boot, number, incarnation, flushed, checksum] = fields.map(u64::from_le_bytes);
        let is_valid =
            boot == self.boot && checksum == xxh3_64(fields[..FIELDS - 1].as_flattened());
        is_valid.then_some(FlushRecord {
            epoch: Epoch { number, incarnation: Incarnation(incarnation) },
            flushed: (flushed != NO_FLUSH).then_some(WalPosition(flushed)),
        })
    }

    /// Replaces the record with this process's. A node that cannot must stop, or the record would
    /// fit a disk that lacks later flushes.
    pub fn write(&self, flushed: Option<u64>) -> io::Result<()> {
        self.file.write_all_at(self.encode(flushed).as_flattened(), 0)
    }

    /// Leaves the next process what is due after a rollback. It takes a new file, since the flusher
    /// may still be writing to this one.
    pub fn void(&self, rollback: Rollback) -> io::Result<()> {
        if self.file.metadata()?.nlink() > 0 {
            fs::remove_file(&self.path)?;
        }
        let Some(record) = rollback.flush_record(self.epoch) else { return Ok(()) };
        let mut page = self.encode(record.flushed.map(|it| it.0)).as_flattened().to_vec();
        page.resize(FILE_BYTES, 0);
        open_own(&self.path, true)?.write_all_at(&page, 0)
    }

    /// The memory that earlier processes have left in this boot. If there is none, it begins one.
    pub fn open_stamps(&self) -> StampMemory {
        let mut slots = [[[0; 8]; 8]; 1 + PEER_SLOTS];
        let read = self.file.read_exact_at(slots.as_flattened_mut().as_flattened_mut(), 0);
        let [[.., boot, series, _], slots @ ..] = slots.map(|slot| slot.map(u64::from_le_bytes));
        if read.is_err() || boot != self.boot {
            let header = [self.boot, self.epoch.incarnation.0].map(u64::to_le_bytes);
            self.write_at(SLOT_BYTES, &[0; SLOT_BYTES * PEER_SLOTS]);
            self.write_at(8 * FIELDS, header.as_flattened());
            return StampMemory::new(self.epoch.incarnation);
        }
        let peers = slots.into_iter().filter(|&[peer, ..]| peer != 0);
        let peers = peers.map(|[peer, ours, series, incarnation, round, sent, heard, _]| {
            let [series, incarnation] = [series, incarnation].map(Incarnation);
            let [sent, heard] = [sent, heard].map(kore_model::Instant);
            let heard = Some((Stamp { series, incarnation, round, sent }, heard));
            (NodeId(peer as u32), PeerStamps { echoed: ours.checked_sub(1), heard })
        });
        StampMemory { series: Incarnation(series), peers: peers.collect() }
    }

    pub fn write_stamps(&self, peer: NodeId, PeerStamps { echoed, heard }: PeerStamps) {
        let Some((Stamp { series, incarnation, round, sent }, heard)) = heard else { return };
        let ours = echoed.map_or(0, |it| it.saturating_add(1));
        let fields = [peer.0.into(), ours, series.0, incarnation.0, round, sent.0, heard.0];
        let at = SLOT_BYTES * (1 + peer.0 as usize % PEER_SLOTS);
        self.write_at(at, fields.map(u64::to_le_bytes).as_flattened());
    }

    /// The pages are there already, so this cannot fail unless the record's own write does too.
    fn write_at(&self, at: usize, bytes: &[u8]) {
        _ = self.file.write_all_at(bytes, at as u64);
    }

    fn encode(&self, flushed: Option<u64>) -> [[u8; 8]; FIELDS] {
        let Epoch { number, incarnation } = self.epoch;
        let fields = [self.boot, number, incarnation.0, flushed.unwrap_or(NO_FLUSH), 0];
        let mut fields = fields.map(u64::to_le_bytes);
        fields[FIELDS - 1] = xxh3_64(fields[..FIELDS - 1].as_flattened()).to_le_bytes();
        fields
    }
}

/// Any user may create files in the directory, so only a private file of our own is opened.
pub fn open_own(path: &Path, creates: bool) -> io::Result<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    let mut options = OpenOptions::new();
    let file = options
        .read(true)
        .write(true)
        .create(creates)
        .mode(0o600)
        .custom_flags(flags)
        .open(path)?;
    let facts = file.metadata()?;
    let is_ours = facts.uid() == rustix::process::geteuid().as_raw() && facts.mode() & 0o077 == 0;
    if is_ours && facts.is_file() && facts.nlink() == 1 {
        Ok(file)
    } else {
        Err(io::Error::other(format!("{} is not a private file of this user", path.display())))
    }
}

fn prefix_of(disk: DiskId) -> String {
    format!("{PREFIX}{:016x}-", disk.0)
}

fn records_in(dir: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let records = entries.filter(|it| it.file_name().as_bytes().starts_with(prefix.as_bytes()));
    records.map(|it| it.path()).collect()
}

/// Returns whether no record of ours is left at the path.
fn delete_unless_held(path: &Path) -> bool {
    let Ok(file) = open_own(path, false) else { return true };
    file.try_lock().is_ok() && fs::remove_file(path).is_ok()
}

/// Deletes the records that are beyond [`RECORDS_MAX`], unless their processes still run.
pub fn delete_oldest(dir: &Path, prefix: &str) {
    let mut paths = records_in(dir, prefix);
    let Some(excess) = paths.len().checked_sub(RECORDS_MAX) else { return };
    paths.sort_by_cached_key(|path| fs::symlink_metadata(path).and_then(|it| it.modified()).ok());
    paths[..excess].iter().for_each(|path| _ = delete_unless_held(path));
}

#[cfg(test)]
pub mod tests {
    use tempfile::TempDir;

    use super::*;

    const EPOCH: Epoch = Epoch { number: 7, incarnation: Incarnation(9) };

    pub fn memory_dir() -> TempDir {
        TempDir::new_in("/dev/shm").unwrap()
    }

    pub fn open(dir: &TempDir, disk: u64, boot: u64) -> io::Result<FlushRecordFile> {
        FlushRecordFile::open(dir.path(), (DiskId(disk), dir.path()), boot)
            .map(|it| it.kept_by(EPOCH))
    }

    #[test]
    fn a_record_is_read_only_after_its_process_has_ended_and_only_in_its_boot() {
        let dir = memory_dir();
        let first = open(&dir, 1, 1).unwrap();
        assert_eq!(first.read(), None);
        first.write(Some(512)).unwrap();
        assert!(open(&dir, 1, 1).is_err());
        drop(first);

        let record = FlushRecord { epoch: EPOCH, flushed: Some(WalPosition(512)) };
        assert_eq!(open(&dir, 1, 1).unwrap().read(), Some(record));
        assert_eq!(open(&dir, 1, 2).unwrap().read(), None);
        assert_eq!(open(&dir, 2, 1).unwrap().read(), None);
    }

    #[test]
    fn a_copy_at_another_path_voids_the_record_of_its_original() {
        let (dir, elsewhere) = (memory_dir(), memory_dir());
        let [original, other_disk] = [1, 2].map(|disk| open(&dir, disk, 1).unwrap());
        [&original, &other_disk].into_iter().for_each(|it| it.write(Some(512)).unwrap());
        let copy = FlushRecordFile::open(dir.path(), (DiskId(1), elsewhere.path()), 1);
        let copy = copy.unwrap();
        assert!(copy.void_copies(false), "the original runs");
        drop((original, other_disk));

        assert!(!copy.void_copies(false));
        assert!(open(&dir, 2, 1).unwrap().read().is_some());
        let original = open(&dir, 1, 1).unwrap();
        assert_eq!(original.read(), None);

        original.write(Some(512)).unwrap();
        assert!(!copy.void_copies(true));
        drop(original);
        assert_eq!(open(&dir, 1, 1).unwrap().read(), None);
    }

    #[test]
    fn the_next_process_knows_what_was_heard_and_of_a_rollback() {
        let dir = memory_dir();
        let (series, incarnation) = (Incarnation(4), Incarnation(5));
        let stamp = Stamp { series, incarnation, round: 6, sent: kore_model::Instant(7) };
        let stamps = PeerStamps { echoed: Some(0), heard: Some((stamp, kore_model::Instant(8))) };
        let (first, blank) = (open(&dir, 1, 1).unwrap(), StampMemory::new(EPOCH.incarnation));
        assert_eq!(first.open_stamps(), blank);
        first.write_stamps(NodeId(200), stamps);
        drop(first);
        let memory = StampMemory { peers: [(NodeId(200), stamps)].into(), ..blank.clone() };
        assert_eq!(open(&dir, 1, 1).unwrap().open_stamps(), memory);
        for _ in 0..2 {
            assert_eq!(open(&dir, 1, 2).unwrap().open_stamps(), blank);
        }

        for rollback in [Rollback::Heard, Rollback::NewGeneration] {
            let resumed = open(&dir, 1, 1).unwrap();
            resumed.void(rollback).unwrap();
            resumed.write(Some(512)).unwrap();
            assert_eq!(open(&dir, 1, 1).unwrap().read(), rollback.flush_record(EPOCH));
        }
    }

    #[test]
    fn leftovers_are_bounded_and_a_running_process_keeps_its_record() {
        let dir = memory_dir();
        let running = open(&dir, 0, 1).unwrap();
        running.write(Some(512)).unwrap();
        (1..RECORDS_MAX as u64 + 10).for_each(|disk| drop(open(&dir, disk, 1).unwrap()));
        assert!(fs::read_dir(&dir).unwrap().count() <= RECORDS_MAX + 1);
        drop(running);
        assert!(open(&dir, 0, 1).unwrap().read().is_some());
    }
}
