//! The flusher's input queue. It holds the chunks that the workers have written, and the flushes
//! that the syncer threads have finished.

use std::time::Instant;

use bytes::Bytes;
use kore_node::WorkerId;
use parking_lot::{Condvar, Mutex};

use super::flusher::FlushTask;

/// The bound on queued chunks: most of a second at full load. If it is reached the disk has hung,
/// and the workers block.
const BYTES_MAX: usize = 128 << 20;

/// The queue through which all workers and syncers reach the one flusher thread.
#[derive(Default)]
pub struct FlushQueue {
    waiting: Mutex<Waiting>,
    arrived: Condvar,
    emptied: Condvar,
}

#[derive(Default)]
struct Waiting {
    chunks: Vec<Bytes>,
    /// The worker that wrote each of `chunks`.
    writers: Vec<WorkerId>,
    bytes: usize,
    repaired: bool,
    /// Whether the flusher sleeps for want of chunks, and not until a time or the end of a sync.
    awaits_chunks: bool,
    synced: Vec<FlushTask>,
}

/// What the flusher must do next: finish a flush that is synced, or begin one with these chunks.
pub enum FlusherWork {
    Synced(Box<FlushTask>),
    Chunks { chunks: Vec<Bytes>, writers: Vec<WorkerId>, repaired: bool },
}

impl FlushQueue {
    /// Appends a chunk, which fixes its order in the log. The flusher may not notice it until
    /// [`Self::submit`] is called.
    pub fn write(&self, writer: WorkerId, chunk: Bytes) {
        let mut waiting = self.waiting.lock();
        while waiting.bytes > BYTES_MAX {
            self.arrived.notify_one();
            self.emptied.wait(&mut waiting);
        }
        waiting.bytes += chunk.len();
        waiting.chunks.push(chunk);
        waiting.writers.push(writer);
    }

    /// Wakes the flusher, unless it could do nothing yet. A thread calls this once for all that its
    /// workers wrote in an iteration.
    pub fn submit(&self) {
        if std::mem::take(&mut self.waiting.lock().awaits_chunks) {
            self.arrived.notify_one();
        }
    }

    /// Has the log's damage marker cleared, once all that has been written so far is synced.
    pub fn forget_damage(&self) {
        self.waiting.lock().repaired = true;
        self.arrived.notify_one();
    }

    pub fn return_synced(&self, task: FlushTask) {
        self.waiting.lock().synced.push(task);
        self.arrived.notify_one();
    }

    /// Waits for a synced flush or for chunks. It takes chunks only from the time `due`, and not at
    /// all if that is `None`.
    pub fn take(&self, due: Option<Instant>) -> FlusherWork {
        let mut waiting = self.waiting.lock();
        loop {
            if let Some(task) = waiting.synced.pop() {
                return FlusherWork::Synced(task.into());
            }
            let has_work = !waiting.chunks.is_empty() || waiting.repaired;
            waiting.awaits_chunks = due.is_some() && !has_work;
            match due.filter(|_| has_work) {
                None => self.arrived.wait(&mut waiting),
                Some(due) if Instant::now() < due => _ = self.arrived.wait_until(&mut waiting, due),
                Some(_) => break,
            }
        }
        self.emptied.notify_all();
        let Waiting { chunks, writers, repaired, .. } = std::mem::take(&mut *waiting);
        FlusherWork::Chunks { chunks, writers, repaired }
    }
}
