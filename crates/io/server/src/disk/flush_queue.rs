//! What waits for the flusher: the workers' chunks, and flushes that its syncers are done with.

use std::time::Instant;

use bytes::Bytes;
use kore_node::WorkerId;
use parking_lot::{Condvar, Mutex};

use super::flusher::FlushTask;

/// Most of a second at full load. Beyond it the disk has hung, and workers wait for it.
const BYTES_MAX: usize = 128 << 20;

#[derive(Default)]
pub struct FlushQueue {
    waiting: Mutex<Waiting>,
    arrived: Condvar,
    emptied: Condvar,
}

#[derive(Default)]
struct Waiting {
    chunks: Vec<Bytes>,
    writers: Vec<WorkerId>,
    bytes: usize,
    repaired: bool,
    synced: Vec<FlushTask>,
}

pub enum FlusherWork {
    Synced(Box<FlushTask>),
    Chunks { chunks: Vec<Bytes>, writers: Vec<WorkerId>, repaired: bool },
}

impl FlushQueue {
    /// Takes the chunk's place in the log. It may wait there until [`Self::submit`] is called.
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

    /// Wakes the flusher. A thread calls it once for all that its workers wrote in a round.
    pub fn submit(&self) {
        self.arrived.notify_one();
    }

    /// Takes effect after all that has been written so far.
    pub fn forget_damage(&self) {
        self.waiting.lock().repaired = true;
        self.arrived.notify_one();
    }

    pub fn return_synced(&self, task: FlushTask) {
        self.waiting.lock().synced.push(task);
        self.arrived.notify_one();
    }

    /// Waits for a flush to be given back, or for chunks, which it takes only once they are `due`.
    pub fn take(&self, due: Option<Instant>) -> FlusherWork {
        let mut waiting = self.waiting.lock();
        loop {
            if let Some(task) = waiting.synced.pop() {
                return FlusherWork::Synced(task.into());
            }
            match due.filter(|_| !waiting.chunks.is_empty() || waiting.repaired) {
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
