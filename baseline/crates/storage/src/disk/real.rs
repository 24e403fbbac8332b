//! A directory of the operating system, locked for as long as it is open.

use std::fs::{self, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use super::{Disk, File};
use crate::{Error, Result};

const LOCK: &str = "lock";
/// Through the page cache, the least that is written at once.
const PAGE_BYTES: usize = 4096;

#[derive(Debug)]
pub struct RealDisk {
    root: PathBuf,
    direct: Option<Direct>,
    /// The system releases it however the process ends.
    _lock: fs::File,
}

/// How to write around the page cache, on a file system that allows it.
#[derive(Clone, Copy, Debug)]
struct Direct {
    flag: i32,
    sector_bytes: usize,
}

#[derive(Debug)]
struct RealFile {
    path: String,
    cached: fs::File,
    direct: Option<(fs::File, Direct)>,
}

impl RealDisk {
    /// Creates the directory if need be, and locks it or fails with [`Error::InUse`].
    pub fn open(root: impl Into<PathBuf>) -> Result<Self> {
        let root = root.into();
        let failed = |cause| Error::io(&root.to_string_lossy(), cause);
        create_durably(&std::path::absolute(&root).map_err(failed)?).map_err(failed)?;
        let lock = read_write().create(true).open(root.join(LOCK)).map_err(failed)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { direct: Direct::of(&lock), root, _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(Error::InUse(root)),
            Err(TryLockError::Error(cause)) => Err(failed(cause)),
        }
    }

    fn at<T>(&self, path: &str, act: impl FnOnce(&Path) -> io::Result<T>) -> Result<T> {
        act(&self.root.join(path)).map_err(|cause| Error::io(path, cause))
    }

    fn file(&self, path: &str, options: &OpenOptions) -> Result<RealFile> {
        let cached = self.at(path, |full| options.open(full))?;
        Ok(RealFile { path: path.into(), cached, direct: None })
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
        let mut file = self.file(path, &read_write())?;
        if let Some(direct) = self.direct {
            let opened = self.at(path, |full| read_write().custom_flags(direct.flag).open(full))?;
            file.direct = Some((opened, direct));
        }
        Ok(Box::new(file))
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.at(from, |from| fs::rename(from, self.root.join(to)))
    }

    fn remove(&self, path: &str) -> Result<()> {
        self.at(path, |full| fs::remove_file(full))
    }

    fn create_directory(&self, directory: &str) -> Result<()> {
        self.at(directory, |full| fs::create_dir_all(full))?;
        self.sync_directory("")
    }

    fn list(&self, directory: &str) -> Result<Vec<String>> {
        self.at(directory, |full| {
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
        let opened = self.at(directory, |full| fs::File::open(full))?;
        opened.sync_all().map_err(|cause| Error::sync(directory, cause))
    }
}

impl File for RealFile {
    fn size(&self) -> Result<u64> {
        Ok(self.cached.metadata().map_err(|cause| Error::io(&self.path, cause))?.len())
    }

    fn resize(&self, size: u64) -> Result<()> {
        self.cached.set_len(size).map_err(|cause| Error::io(&self.path, cause))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            match self.cached.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(read) => filled += read,
                Err(cause) if cause.kind() == io::ErrorKind::Interrupted => {}
                Err(cause) => return Err(Error::io(&self.path, cause)),
            }
        }
        Ok(filled)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let file = match &self.direct {
            Some((file, direct)) if direct.allows(offset, bytes) => file,
            _ => &self.cached,
        };
        file.write_all_at(bytes, offset).map_err(|cause| Error::io(&self.path, cause))
    }

    fn sync(&self) -> Result<()> {
        self.cached.sync_data().map_err(|cause| Error::sync(&self.path, cause))
    }
}

impl Direct {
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

fn read_write() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true);
    options
}

/// A power cut must not take the data directory's own name, nor that of a new parent.
fn create_durably(directory: &Path) -> io::Result<()> {
    let Some(parent) = directory.parent().filter(|_| !directory.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(directory)?;
    fs::File::open(parent)?.sync_all()
}
