//! Scrubs the write-ahead log, to find damage while its contents can still be checkpointed from
//! memory. A restart would lose everything after the damage. See `journal/read-errors.md`.

use std::thread::sleep;
use std::time::Duration;

use kore_storage::{Error, WalReader};
use tracing::warn;

/// The scrub reads this much between pauses: 10 MB/s. A log that grows faster is trimmed before its
/// sectors have had time to go bad.
const STEP_BYTES: usize = 256 << 10;
const PAUSE: Duration = Duration::from_millis(25);
/// Added to each chunk's size, because an idle node's chunks are tiny and still take a sector each.
const CHUNK_OVERHEAD_BYTES: usize = 512;
const PAUSE_BETWEEN_SCRUBS: Duration = Duration::from_secs(60);

pub fn run(log: &WalReader) {
    loop {
        sleep(PAUSE_BETWEEN_SCRUBS);
        let mut bytes_since_pause = 0;
        for read in log.scrub() {
            bytes_since_pause += CHUNK_OVERHEAD_BYTES + read.inspect_err(report).unwrap_or(0);
            sleep(PAUSE * (bytes_since_pause / STEP_BYTES) as u32);
            bytes_since_pause %= STEP_BYTES;
        }
    }
}

/// Only logs the error. The flusher learns of it from the log itself, and tells the workers.
pub fn report(error: &Error) {
    warn!(%error, "cannot read the write-ahead log, so all that it holds will be checkpointed again");
}
