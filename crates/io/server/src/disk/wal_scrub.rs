//! Finds damage in the write-ahead log while memory can still mend it. A restart would have to give
//! up all that follows the damage.

use std::thread::sleep;
use std::time::Duration;

use kore_storage::{Error, WalReader};
use tracing::warn;

/// 10 MB/s. A log that grows faster than that is trimmed before it has had time to decay.
const STEP_BYTES: usize = 256 << 10;
const PAUSE: Duration = Duration::from_millis(25);
/// What a chunk counts for besides, as an idle node's are tiny and take a sector each.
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

/// The flusher learns of it from the log, and tells the workers.
pub fn report(error: &Error) {
    warn!(%error, "cannot read the write-ahead log, so all that it holds will be saved anew");
}
