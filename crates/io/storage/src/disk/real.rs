//! [`Disk`] on the operating system's file system.
//!
//! It keeps to the directory that it has locked, whatever is later mounted on that path. A read
//! that fails is repeated before it counts as damage.

use std::fs::{self, OpenOptions, TryLockError};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::privacy::{self, create_private_directory};
use super::writeback::{self, Writeback};
use super::{Disk, File, WrittenBytes, directory_of};
use crate::{Error, FileOwner, Result};

const LOCK: &str = "lock";
/// The smallest unit that the page cache writes to the device.
pub const PAGE_BYTES: usize = 4096;
/// A file system may tell the device of freed blocks at once, and the device may do nothing else
/// meanwhile. This much takes it about as long as one paced write.
const FREED_AT_ONCE_BYTES: u64 = 1 << 20;
/// After freeing that much, we leave the device to others for as long as it took, up to this.
const FREEING_PAUSE_MAX: Duration = Duration::from_millis(2);
/// The pause before each repeat of a failed read. They are short, because a worker may be waiting.
const REREAD_PAUSES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(10)];

/// A data directory, which is locked against other processes for as long as it is open.
#[derive(Debug)]
pub struct RealDisk {
    /// Leads to `directory` through its descriptor, where the system has `/proc`.
    root: PathBuf,
    directory: fs::File,
    direct: Option<DirectIo>,
    writeback: Arc<Writeback>,
    failed_reads: FailedReads,
    /// The kernel releases this lock however the process ends.
    _lock: fs::File,
}

/// Says whether another node has a copy of what this one cannot read. It may block.
pub type MayDiscard = Arc<dyn Fn(FileOwner) -> bool + Send + Sync>;

/// What a read that keeps failing means.
#[derive(Clone, Default)]
struct FailedReads {
    guard: Arc<parking_lot::Mutex<Option<MayDiscard>>>,
}

impl std::fmt::Debug for FailedReads {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("FailedReads").finish_non_exhaustive()
    }
}

/// How to bypass the page cache, on a file system that allows it.
#[derive(Clone, Copy, Debug)]
struct DirectIo {
    flag: i32,
    sector_bytes: usize,
}

#[derive(Debug)]
struct RealFile {
    path: Arc<str>,
    cached: Arc<fs::File>,
    direct: Option<(fs::File, DirectIo)>,
    /// Paces writes. It is `None` for the log and for checkpoints, which bypass the page cache.
    writeback: Option<Arc<Writeback>>,
    failed_reads: FailedReads,
    /// A size that the file has had. A write below it is counted as an overwrite, with no system call.
    known_size: AtomicU64,
}

impl RealDisk {
    /// Creates the directory if need be, closes it to other users, and locks it or fails with
    /// [`Error::InUse`].
    pub fn open(root: impl Into<PathBuf>) -> Result<Self> {
        let root = root.into();
        let failed = |cause| Error::io(&root.to_string_lossy(), cause);
        let absolute = std::path::absolute(&root).map_err(failed)?;
        create_durably(&absolute).map_err(failed)?;
        privacy::close_directory(&root, privacy::is_in_data_directory).map_err(failed)?;
        let directory = fs::File::open(&root).map_err(failed)?;
        let pinned = PathBuf::from(format!("/proc/self/fd/{}", directory.as_raw_fd()));
        let pinned = if is_same_file(&directory, &pinned) { pinned } else { root.clone() };
        let lock = read_write().create(true).open(pinned.join(LOCK)).map_err(failed)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self {
                direct: DirectIo::of(&lock),
                writeback: Arc::default(),
                failed_reads: FailedReads::default(),
                root: pinned,
                directory,
                _lock: lock,
            }),
            Err(TryLockError::WouldBlock) => Err(Error::InUse(root)),
            Err(TryLockError::Error(cause)) => Err(failed(cause)),
        }
    }

    /// A path by which this process reaches the directory, for as long as it is open.
    pub fn path(&self) -> &Path {
        &self.root
    }

    /// Whether `path` leads to this directory. It does not once a volume has been mounted there.
    pub fn is_at(&self, path: &Path) -> bool {
        is_same_file(&self.directory, path)
    }

    /// While a guard is set and says no, a failed read outside the log is [`Error::OnlyCopyUnreadable`],
    /// and not damage. It is for a node's start, since recovery discards what is damaged. The log sets
    /// that aside instead.
    pub fn guard_unreadable(&self, guard: Option<MayDiscard>) {
        *self.failed_reads.guard.lock() = guard;
    }

    fn with_full_path<T>(
        &self,
        path: &str,
        operation: impl FnOnce(&Path) -> io::Result<T>,
    ) -> Result<T> {
        operation(&self.root.join(path)).map_err(|cause| Error::io(path, cause))
    }

    fn file(&self, path: &str, options: &OpenOptions) -> Result<RealFile> {
        let is_log = directory_of(path) == crate::wal::DIRECTORY;
        let failed_reads = if is_log { FailedReads::default() } else { self.failed_reads.clone() };
        let cached = failed_reads.repeat(path, 0, || options.open(self.root.join(path)))?.into();
        Ok(RealFile {
            path: path.into(),
            cached,
            direct: None,
            writeback: Some(self.writeback.clone()),
            known_size: AtomicU64::new(0),
            failed_reads,
        })
    }
}

impl Disk for RealDisk {
    fn sector_bytes(&self) -> usize {
        self.direct.map_or(PAGE_BYTES, |direct| direct.sector_bytes)
    }

    fn create(&self, path: &str) -> Result<Box<dyn File>> {
        Ok(Box::new(self.file(path, read_write().create(true).truncate(true))?))
    }

    fn open(&self, path: &str) -> Result<Box<dyn File>> {
        Ok(Box::new(self.file(path, &read_write())?))
    }

    fn open_direct(&self, path: &str) -> Result<Box<dyn File>> {
        let mut file = RealFile { writeback: None, ..self.file(path, &read_write())? };
        if let Some(direct) = self.direct {
            let opened = self
                .with_full_path(path, |full| read_write().custom_flags(direct.flag).open(full))?;
            file.direct = Some((opened, direct));
        }
        Ok(Box::new(file))
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.writeback.forget(from);
        self.writeback.forget(to);
        self.with_full_path(from, |from| fs::rename(from, self.root.join(to)))
    }

    #[cfg(target_os = "linux")]
    fn exchange(&self, from: &str, to: &str) -> Result<bool> {
        use rustix::fs::{RenameFlags, renameat_with};

        self.writeback.forget(from);
        self.writeback.forget(to);
        match renameat_with(&self.directory, from, &self.directory, to, RenameFlags::EXCHANGE) {
            Ok(()) => Ok(true),
            // The names may have changed, and a rename would then put the old file back.
            Err(cause @ rustix::io::Errno::IO) => Err(Error::io(from, cause.into())),
            Err(_) => self.rename(from, to).map(|()| false),
        }
    }

    fn remove(&self, path: &str) -> Result<()> {
        self.writeback.forget(path);
        self.with_full_path(path, |full| fs::remove_file(full))
    }

    fn remove_gradually(&self, path: &str) -> Result<()> {
        let opened = self.file(path, &read_write());
        self.remove(path)?;
        let Ok(file) = opened else { return Ok(()) };
        // A file that has another name is not ours to shorten.
        if file.cached.metadata().is_ok_and(|it| it.nlink() == 0 && it.len() > FREED_AT_ONCE_BYTES)
        {
            // Otherwise a power cut could bring the file back, short.
            self.sync_directory(directory_of(path))?;
            // Closing the file frees the rest, even if this fails.
            _ = file.shorten_gradually(FREED_AT_ONCE_BYTES);
        }
        Ok(())
    }

    fn create_directory(&self, directory: &str) -> Result<()> {
        self.with_full_path(directory, |full| create_private_directory(full, |_| true))?;
        self.sync_directory("")
    }

    fn list(&self, directory: &str) -> Result<Vec<String>> {
        self.with_full_path(directory, |full| {
            let mut names = Vec::new();
            for entry in fs::read_dir(full)? {
                let entry = entry?;
                if !entry.file_type()?.is_dir() {
                    names.extend(entry.file_name().into_string());
                }
            }
            names.sort_unstable();
            Ok(names)
        })
    }

    fn sync_directory(&self, directory: &str) -> Result<()> {
        let opened = self.with_full_path(directory, |full| fs::File::open(full))?;
        opened.sync_all().map_err(|cause| Error::sync(directory, cause))
    }

    fn set_backlogged(&self, is_backlogged: bool) {
        self.writeback.set_wide(is_backlogged);
    }
}

impl RealFile {
    fn count_write(&self, offset: u64, len: u64) {
        let (end, mut size) = (offset + len, self.known_size.load(Relaxed));
        if end > size {
            size = self.size().unwrap_or(size);
            self.known_size.store(size, Relaxed);
        }
        WrittenBytes::of(&self.path).add(len, end.saturating_sub(size).min(len));
    }
}

impl File for RealFile {
    fn size(&self) -> Result<u64> {
        Ok(self.cached.metadata().map_err(|cause| Error::io(&self.path, cause))?.len())
    }

    fn resize(&self, size: u64) -> Result<()> {
        self.cached.set_len(size).map_err(|cause| Error::reading(&self.path, size, cause))
    }

    fn allocate(&self, range: Range<u64>) -> Result<()> {
        let size = self.size()?;
        if self.fallocate(range.clone(), false)? {
            WrittenBytes::of(&self.path).add(0, range.end.saturating_sub(size));
        }
        Ok(())
    }

    fn blank(&self) -> Result<bool> {
        let metadata = self.cached.metadata().map_err(|it| Error::reading(&self.path, 0, it))?;
        // A file that has another name is not ours to blank.
        Ok(metadata.nlink() <= 1 && self.fallocate(0..metadata.len().max(1), true)?)
    }

    fn shorten_gradually(&self, size: u64) -> Result<()> {
        let steps = self.size()?.saturating_sub(size).div_ceil(FREED_AT_ONCE_BYTES);
        for step in (0..steps).rev() {
            // Events are now written faster than steps would free them, so the disk could fill.
            if self.writeback.as_deref().is_some_and(Writeback::is_wide) {
                return self.resize(size);
            }
            let began = Instant::now();
            self.resize(size + step * FREED_AT_ONCE_BYTES)?;
            sleep(began.elapsed().min(FREEING_PAUSE_MAX));
        }
        Ok(())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            let at = offset + filled as u64;
            let read = || self.cached.read_at(&mut buffer[filled..], at);
            match self.failed_reads.repeat(&self.path, at, read)? {
                0 => break,
                read => filled += read,
            }
        }
        Ok(filled)
    }

    fn page_bytes(&self) -> usize {
        PAGE_BYTES
    }

    #[cfg(target_os = "linux")]
    fn disable_read_ahead(&self) {
        _ = rustix::fs::fadvise(&*self.cached, 0, None, rustix::fs::Advice::Random);
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, offset: u64, len: u64) {
        if let len @ Some(_) = std::num::NonZeroU64::new(len) {
            _ = rustix::fs::fadvise(&*self.cached, offset, len, rustix::fs::Advice::WillNeed);
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.count_write(offset, bytes.len() as u64);
        if let Some(writeback) = &self.writeback {
            return writeback.write(&self.cached, &self.path, offset, bytes);
        }
        let file = match &self.direct {
            Some((file, direct)) if direct.allows(offset, bytes) => file,
            _ => &*self.cached,
        };
        file.write_all_at(bytes, offset).map_err(|cause| Error::io(&self.path, cause))
    }

    fn sync(&self) -> Result<()> {
        self.cached.sync_data().map_err(|cause| Error::sync(&self.path, cause))?;
        self.writeback.as_deref().map_or(Ok(()), Writeback::check)
    }

    fn drop_cached(&self, from: u64) -> Result<()> {
        writeback::drop_cached(&self.cached, from).map_err(|cause| Error::sync(&self.path, cause))
    }
}

impl RealFile {
    /// Returns false if the file system lacks the operation.
    #[cfg(target_os = "linux")]
    fn fallocate(&self, Range { start, end }: Range<u64>, zeroes: bool) -> Result<bool> {
        use rustix::fs::{FallocateFlags, fallocate};
        use rustix::io::Errno;

        let flags = if zeroes { FallocateFlags::ZERO_RANGE } else { FallocateFlags::empty() };
        match rustix::io::retry_on_intr(|| fallocate(&*self.cached, flags, start, end - start)) {
            Ok(()) => Ok(true),
            Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::INVAL | Errno::PERM) => Ok(false),
            Err(cause) => Err(Error::reading(&self.path, start, cause.into())),
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn fallocate(&self, _: Range<u64>, _: bool) -> Result<bool> {
        Ok(false)
    }
}

impl FailedReads {
    fn may_discard(&self, path: &str) -> bool {
        let guard = self.guard.lock().clone();
        guard.is_none_or(|may_discard| may_discard(FileOwner::of(path)))
    }

    fn repeat<T>(&self, path: &str, at: u64, mut read: impl FnMut() -> io::Result<T>) -> Result<T> {
        let mut pauses = REREAD_PAUSES.into_iter();
        loop {
            let error = match read() {
                Ok(value) => return Ok(value),
                Err(cause) if cause.kind() == io::ErrorKind::Interrupted => continue,
                Err(cause) => Error::reading(path, at, cause),
            };
            let Error::Unreadable { path, at } = error else { return Err(error) };
            match pauses.next() {
                Some(pause) => sleep(pause),
                None if !self.may_discard(&path) => {
                    return Err(Error::OnlyCopyUnreadable { path, at });
                }
                None => return Err(Error::Unreadable { path, at }),
            }
        }
    }
}

impl DirectIo {
    #[cfg(target_os = "linux")]
    fn of(file: &fs::File) -> Option<Self> {
        use rustix::fs::{AtFlags, OFlags, StatxFlags, statx};

        let status = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
        let sector_bytes = status.stx_dio_offset_align.max(status.stx_dio_mem_align) as usize;
        let flag = OFlags::DIRECT.bits() as i32;
        (512..=PAGE_BYTES).contains(&sector_bytes).then_some(Self { flag, sector_bytes })
    }

    #[cfg(not(target_os = "linux"))]
    fn of(_: &fs::File) -> Option<Self> {
        None
    }

    fn allows(self, offset: u64, bytes: &[u8]) -> bool {
        let numbers = [offset as usize, bytes.len(), bytes.as_ptr().addr()];
        numbers.iter().all(|number| number.is_multiple_of(self.sector_bytes))
    }
}

fn is_same_file(file: &fs::File, path: &Path) -> bool {
    let id = |facts: io::Result<fs::Metadata>| facts.ok().map(|it| (it.dev(), it.ino()));
    id(file.metadata()).is_some_and(|it| Some(it) == id(path.metadata()))
}

fn read_write() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(privacy::FILE_MODE);
    options
}

/// Creates the directory and any missing parents, and syncs each parent so that a power cut cannot
/// undo that.
fn create_durably(directory: &Path) -> io::Result<()> {
    let Some(parent) = directory.parent().filter(|_| !directory.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(directory)?;
    fs::File::open(parent)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_read_is_damage_only_if_its_repeats_fail_too() {
        let read_after = |failures: usize| {
            let mut errors = (0..failures).map(|_| io::Error::from_raw_os_error(libc::EIO));
            FailedReads::default().repeat("file", 0, || errors.next().map_or(Ok(()), Err))
        };
        assert!(read_after(1).is_ok() && read_after(2).is_ok());
        assert!(read_after(usize::MAX).unwrap_err().is_damage());
    }
}
