//! Carries the node's log lines to standard error, on a thread of its own.
//!
//! - A log that is full, closed or stalled loses lines. It never ends the node or holds up a thread for long.
//! - A warning may be the last line before a kill, so its thread waits briefly for the write. Once such a
//!   wait has been in vain, nobody waits until a write has ended.

use std::io::{self, Write};
use std::mem::take;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Some thousands of lines. Further ones are counted and dropped.
const QUEUED_BYTES_MAX: usize = 1 << 20;
/// Well under the silence after which peers suspect a node.
const WARNING_WAIT: Duration = Duration::from_millis(100);
const LAST_WAIT: Duration = Duration::from_secs(2);

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { bytes: Vec::new(), queued: 0, written: 0, dropped: 0, is_stalled: false });
static QUEUED: Condvar = Condvar::new();
static WRITTEN: Condvar = Condvar::new();

struct Queue {
    bytes: Vec<u8>,
    /// These three count lines.
    queued: u64,
    written: u64,
    dropped: u64,
    is_stalled: bool,
}

/// Takes one whole line in each write, and never fails.
pub enum LogWriter {
    Plain,
    Warning,
}

impl LogWriter {
    /// Starts the thread that writes.
    pub fn start() -> io::Result<()> {
        std::thread::Builder::new().name("kore-log".into()).spawn(write_forever).map(drop)
    }

    /// Call it before the process ends or runs another program. Returns false if the log is stalled.
    pub fn finish() -> bool {
        wait(LAST_WAIT)
    }
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        if queue.bytes.len() < QUEUED_BYTES_MAX {
            queue.bytes.extend_from_slice(line);
            queue.queued += 1;
            QUEUED.notify_one();
        } else {
            queue.dropped += 1;
        }
        let waits = matches!(self, Self::Warning) && !queue.is_stalled;
        drop(queue);
        if waits {
            wait(WARNING_WAIT);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns whether all that is queued now has been written in time.
fn wait(timeout: Duration) -> bool {
    let mut queue = QUEUE.lock();
    let last = queue.queued;
    WRITTEN.wait_while_for(&mut queue, |it| it.written < last, timeout);
    queue.is_stalled |= queue.written < last;
    queue.written >= last
}

fn write_forever() {
    loop {
        let mut queue = QUEUE.lock();
        QUEUED.wait_while(&mut queue, |it| it.written == it.queued);
        let (bytes, last, lines) = (take(&mut queue.bytes), queue.queued, take(&mut queue.dropped));
        // This thread must not wait for its own warning.
        queue.is_stalled |= lines > 0;
        drop(queue);
        if lines > 0 {
            tracing::warn!(lines, "the log was too slow, and has dropped lines");
        }
        _ = io::stderr().write_all(&bytes);
        let mut queue = QUEUE.lock();
        (queue.written, queue.is_stalled) = (last, false);
        WRITTEN.notify_all();
    }
}
