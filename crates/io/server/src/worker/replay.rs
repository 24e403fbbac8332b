//! Reads the write-ahead log once at a start, for all the workers to replay side by side.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use bytes::Bytes;
use kore_storage::WalReplay;

use crate::halt;

/// Chunks go round this many bytes at a time, and the reader keeps so many lots ahead.
const BATCH_BYTES: usize = 1 << 20;
const BATCHES_AHEAD: usize = 32;

/// Chunks and their positions.
type ReplayBatch = Arc<[(u64, Bytes)]>;

#[derive(Default)]
pub struct ReplayFanout(Vec<SyncSender<ReplayBatch>>);

impl ReplayFanout {
    pub fn subscribe(&mut self) -> impl Iterator<Item = ReplayBatch> + use<> {
        let (sender, batches) = sync_channel(BATCHES_AHEAD);
        self.0.push(sender);
        batches.into_iter()
    }

    pub fn broadcast(self, replay: WalReplay) {
        let mut chunks = replay.map(|chunk| chunk.unwrap_or_else(|error| halt(error))).peekable();
        while chunks.peek().is_some() {
            let mut bytes = 0;
            let next = || {
                let chunk = chunks.next_if(|_| bytes < BATCH_BYTES)?;
                bytes += chunk.1.len();
                Some(chunk)
            };
            let batch: ReplayBatch = std::iter::from_fn(next).collect();
            self.0.iter().for_each(|worker| worker.send(batch.clone()).expect("it takes them all"));
        }
    }
}
