//! Lets events and checkpoints reach the device a little at a time.
//!
//! Left in the page cache, they would go down tens of megabytes at once, at a sync or when the
//! kernel chose, and the log's flushes would wait behind them. So a node has one piece at the
//! device at a time. This makes nothing durable: only a sync does.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use parking_lot::Mutex;

use crate::{Error, Result};

/// A quarter of a millisecond of a fast disk.
const PIECE_BYTES: usize = 256 << 10;

#[derive(Debug, Default)]
pub struct Trickle {
    turn: Mutex<()>,
}

impl Trickle {
    pub fn write(&self, file: &File, path: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        for (at, piece) in (offset..).step_by(PIECE_BYTES).zip(bytes.chunks(PIECE_BYTES)) {
            file.write_all_at(piece, at).map_err(|cause| Error::io(path, cause))?;
            let _turn = self.turn.lock();
            // A later sync would not report this error again.
            write_back(file, at, piece.len()).map_err(|cause| Error::sync(path, cause))?;
        }
        Ok(())
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library that we use wraps this call")]
fn write_back(file: &File, offset: u64, len: usize) -> io::Result<()> {
    use std::os::fd::AsRawFd;

    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call touches none of our memory, and the descriptor is open while borrowed.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, len as i64, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
fn write_back(_: &File, _: u64, _: usize) -> io::Result<()> {
    Ok(())
}
