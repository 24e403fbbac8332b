//! Paced writeback: sends events to the device a little at a time.
//!
//! Left in the page cache, they would be written tens of megabytes at once, at a sync or when the
//! kernel chose, and the log's flushes would queue behind them. So each write starts its own
//! writeback with `sync_file_range`, and first waits for earlier ones if more than a *window* of
//! bytes would be in flight. This makes nothing durable: only a sync does.
//!
//! One narrow window per round trip to the device may be slower than events arrive. So the window
//! is widened while unwritten events pile up.
//!
//! See `journal/rounds.md`.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use super::real::PAGE_BYTES;
use crate::{Error, Result};

/// A larger write is split into ranges of this size.
const RANGE_BYTES: usize = 128 << 10;
/// A smaller range counts as this many bytes, since it takes the device about as long. This also
/// bounds the number of files that the window keeps open.
const RANGE_COST_MIN: usize = 64 << 10;
/// A fast disk writes this much in a quarter of a millisecond.
const NARROW_WINDOW_BYTES: usize = 256 << 10;
const WIDE_WINDOW_BYTES: usize = 2 << 20;

/// Limits the bytes in flight to the device, over all the files of one data directory.
#[derive(Debug, Default)]
pub struct Writeback {
    window: Mutex<Window>,
    is_wide: AtomicBool,
}

#[derive(Debug, Default)]
struct Window {
    /// The ranges whose writeback has been started and not yet waited for, oldest first.
    ranges: VecDeque<DirtyRange>,
    /// The first writeback that failed. It is remembered because the kernel reports a failed write
    /// only once, so a later sync would succeed.
    failure: Option<(Arc<str>, io::ErrorKind)>,
}

/// A range of a file that has been written to the page cache.
#[derive(Debug)]
struct DirtyRange {
    file: Arc<File>,
    path: Arc<str>,
    offset: u64,
    len: usize,
}

/// Whether to start a range's writeback, or to wait for it to finish.
#[derive(Clone, Copy)]
enum Phase {
    Start,
    Wait,
    Both,
}

impl Writeback {
    /// Writes to the page cache and starts the writeback. It blocks while the window is full.
    pub fn write(
        &self,
        file: &Arc<File>,
        path: &Arc<str>,
        mut offset: u64,
        mut rest: &[u8],
    ) -> Result<()> {
        while !rest.is_empty() {
            // A page that two ranges shared would go to the device twice.
            let len = rest.len().min(RANGE_BYTES - offset as usize % PAGE_BYTES);
            let bytes = rest.split_off(..len).expect("it is no longer than the rest");
            // This only fills the page cache, so a device error here comes from reading the rest of
            // a page.
            file.write_all_at(bytes, offset)
                .map_err(|cause| Error::reading(path, offset, cause))?;
            let range = DirtyRange { file: file.clone(), path: path.clone(), offset, len };
            let width = if self.is_wide() { WIDE_WINDOW_BYTES } else { NARROW_WINDOW_BYTES };
            self.window.lock().submit(range, width)?;
            offset += len as u64;
        }
        Ok(())
    }

    pub fn is_wide(&self) -> bool {
        self.is_wide.load(Relaxed)
    }

    pub fn set_wide(&self, is_wide: bool) {
        self.is_wide.store(is_wide, Relaxed);
    }

    /// Closes a file that is being deleted or renamed. A deleted file's space is not freed while it
    /// is open.
    pub fn forget(&self, path: &str) {
        self.window.lock().ranges.retain(|range| *range.path != *path);
    }

    /// Fails if any writeback has failed. A sync has succeeded only if this succeeds after it.
    pub fn check(&self) -> Result<()> {
        self.window.lock().check()
    }
}

impl Window {
    fn submit(&mut self, range: DirtyRange, width: usize) -> Result<()> {
        while self.ranges.iter().chain([&range]).map(DirtyRange::cost).sum::<usize>() > width {
            let oldest = self.ranges.pop_front().expect("one range always fits");
            self.write_back(&oldest, Phase::Wait);
        }
        self.write_back(&range, Phase::Start);
        self.ranges.push_back(range);
        self.check()
    }

    fn write_back(&mut self, range: &DirtyRange, phase: Phase) {
        if let Err(cause) = write_back(&range.file, range.offset, range.len, phase) {
            self.failure.get_or_insert((range.path.clone(), cause.kind()));
        }
    }

    fn check(&self) -> Result<()> {
        self.failure.as_ref().map_or(Ok(()), |(path, kind)| Err(Error::sync(path, (*kind).into())))
    }
}

impl DirtyRange {
    fn cost(&self) -> usize {
        self.len.max(RANGE_COST_MIN)
    }
}

/// Writes the file's dirty pages, and drops its pages from `from` on out of the page cache.
#[cfg(target_os = "linux")]
pub fn drop_cached(file: &File, from: u64) -> io::Result<()> {
    /// The kernel keeps a folio that lies partly before the range, and none is larger than this.
    const FOLIO_BYTES_MAX: u64 = 2 << 20;
    write_back(file, 0, 0, Phase::Both)?;
    let from = from - from % FOLIO_BYTES_MAX;
    Ok(rustix::fs::fadvise(file, from, None, rustix::fs::Advice::DontNeed)?)
}

/// A `len` of zero reaches to the end of the file.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library that we use wraps this call")]
fn write_back(file: &File, offset: u64, len: usize, phase: Phase) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    use libc::{SYNC_FILE_RANGE_WAIT_AFTER, SYNC_FILE_RANGE_WAIT_BEFORE, SYNC_FILE_RANGE_WRITE};

    let flags = match phase {
        Phase::Start => SYNC_FILE_RANGE_WRITE,
        Phase::Wait => SYNC_FILE_RANGE_WAIT_AFTER,
        Phase::Both => {
            SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER
        }
    };
    // SAFETY: the call touches none of our memory, and the descriptor is open while borrowed.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset as _, len as _, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
pub fn drop_cached(file: &File, from: u64) -> io::Result<()> {
    write_back(file, from, 0, Phase::Both)
}

#[cfg(not(target_os = "linux"))]
fn write_back(_: &File, _: u64, _: usize, _: Phase) -> io::Result<()> {
    Ok(())
}
