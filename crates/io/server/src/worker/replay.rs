//! Reads the write-ahead log once at startup, for all the workers to replay in parallel.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use bytes::Bytes;

/// Chunks are sent to the workers in batches of this size. The reader stays at most `BATCHES_AHEAD`
/// ahead of the slowest.
const BATCH_BYTES: usize = 1 << 20;
const BATCHES_AHEAD: usize = 32;

/// Chunks, each with a label such as its position in the log.
type ReplayBatch<T> = Arc<[(T, Bytes)]>;

/// Sends every chunk of the log to every worker.
#[derive(Default)]
pub struct ReplayFanout<T>(Vec<SyncSender<ReplayBatch<T>>>);

impl<T> ReplayFanout<T> {
    pub fn subscribe(&mut self) -> impl Iterator<Item = ReplayBatch<T>> + use<T> {
        let (sender, batches) = sync_channel(BATCHES_AHEAD);
        self.0.push(sender);
        batches.into_iter()
    }

    pub fn broadcast(self, chunks: impl Iterator<Item = (T, Bytes)>) {
        let mut chunks = chunks.peekable();
        while chunks.peek().is_some() {
            let mut bytes = 0;
            let next = || {
                let chunk = chunks.next_if(|_| bytes < BATCH_BYTES)?;
                bytes += chunk.1.len();
                Some(chunk)
            };
            let batch: ReplayBatch<T> = std::iter::from_fn(next).collect();
            self.0.iter().for_each(|worker| worker.send(batch.clone()).expect("it takes them all"));
        }
    }
}
