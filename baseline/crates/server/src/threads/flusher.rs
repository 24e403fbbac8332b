//! Group commit: whatever the workers write during one sync goes to disk with the next.
//!
//! - A worker hears `Written` only after the sync, and in the order of its writes.
//! - A full disk is waited out. Any other failure stops the node.

use std::thread::sleep;
use std::time::Duration;

use bytes::Bytes;
use kore_node::{Input, WorkerId};
use kore_storage::{Error, Wal};
use parking_lot::{Condvar, Mutex};

use super::space::{Shortage, Space};
use super::upkeep::met_full_disk;
use crate::halt;
use crate::node::Node;

/// Most of a second at full load. Beyond it the disk has hung, and workers wait for it.
const QUEUED_BYTES_MAX: usize = 128 << 20;
const PAUSE_WHEN_FULL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Flusher {
    queue: Mutex<Queue>,
    arrived: Condvar,
    emptied: Condvar,
}

#[derive(Default)]
struct Queue {
    chunks: Vec<Bytes>,
    writers: Vec<WorkerId>,
    bytes: usize,
    repaired: bool,
}

impl Flusher {
    pub fn write(&self, writer: WorkerId, chunk: Bytes) {
        let mut queue = self.queue.lock();
        self.emptied.wait_while(&mut queue, |queue| queue.bytes > QUEUED_BYTES_MAX);
        queue.bytes += chunk.len();
        queue.chunks.push(chunk);
        queue.writers.push(writer);
        drop(queue);
        self.arrived.notify_one();
    }

    /// Takes effect after all that has been written so far.
    pub fn forget_damage(&self) {
        self.queue.lock().repaired = true;
        self.arrived.notify_one();
    }

    pub fn run(&self, mut wal: Wal, delay: Duration, node: &Node, space: &Space) {
        let mut by_worker: Vec<Vec<Input>> = node.inboxes.iter().map(|_| Vec::new()).collect();
        loop {
            let Queue { chunks, writers, repaired, .. } = self.take();
            let positions = flush(&mut wal, &chunks, space);
            sleep(delay);
            for (writer, position) in writers.into_iter().zip(positions) {
                by_worker[writer.0].push(Input::Written { position });
            }
            for (inbox, written) in node.inboxes.iter().zip(&mut by_worker) {
                if !written.is_empty() {
                    inbox.post(written.drain(..));
                }
            }
            while repaired && met_full_disk(wal.forget_damage()) {
                sleep(PAUSE_WHEN_FULL);
            }
        }
    }

    fn take(&self) -> Queue {
        let mut queue = self.queue.lock();
        self.arrived.wait_while(&mut queue, |queue| queue.chunks.is_empty() && !queue.repaired);
        self.emptied.notify_all();
        std::mem::take(&mut queue)
    }
}

fn flush(wal: &mut Wal, chunks: &[Bytes], space: &Space) -> Vec<u64> {
    loop {
        let flushed = wal.flush(chunks);
        space.report(Shortage::Log, matches!(flushed, Err(Error::Full)));
        match flushed {
            Ok(positions) => return positions,
            Err(Error::Full) => sleep(PAUSE_WHEN_FULL),
            Err(error) => halt(error),
        }
    }
}
