//! Finds a record batch from before cluster version 3 among the stored events, since no row has its
//! offset.
//!
//! Events do not name their producer, and nothing that is stored gives the batch's commit time. So the
//! search answers only if it has seen every event that the stream partition ever had, and the records
//! are there exactly once. See `journal/bug-311-offset-never-kept.md`.

use std::collections::VecDeque;

use kafka_protocol::ResponseError as Code;
use kore_model::Offset;
use kore_wire::Start;

use super::sequence::digest;
use crate::{Broker, BrokerBackend, TopicPartition};

const PAGE_BYTES: usize = 256 << 10;
/// Bounds the work for one retry.
const PAGES_MAX: usize = 256;

/// A rolling hash of the digests of the last `len` events. The wanted records are known to be stored, so
/// a collision can only make them seem to be there twice.
struct Window {
    len: usize,
    digests: VecDeque<u64>,
    hash: u64,
}

impl Window {
    fn new(len: usize) -> Self {
        Self { len, digests: VecDeque::new(), hash: 0 }
    }

    /// Returns the hash, once the window is full.
    fn push(&mut self, digest: u64) -> Option<u64> {
        self.digests.push_back(digest);
        self.hash = self.hash.rotate_left(1) ^ digest;
        if self.digests.len() > self.len {
            self.hash ^= self.digests.pop_front()?.rotate_left(self.len as u32);
        }
        (self.digests.len() == self.len).then_some(self.hash)
    }
}

impl<H: BrokerBackend> Broker<H> {
    /// Returns the offset of the committed events that have these digests, if it can be known.
    pub(super) async fn find_stored(
        &self,
        topic_partition: &TopicPartition,
        wanted: &[u64],
    ) -> Result<Option<Offset>, Code> {
        self.backend.catch_up(topic_partition).await.map_err(|_| Code::NotLeaderOrFollower)?;
        Ok(self.only_copy(topic_partition, wanted).await)
    }

    /// A failed read is no error. The events may be lost, and the producer would then never succeed.
    async fn only_copy(&self, topic_partition: &TopicPartition, wanted: &[u64]) -> Option<Offset> {
        let (mut whole, mut window) = (Window::new(wanted.len()), Window::new(wanted.len()));
        let hash = wanted.iter().find_map(|&digest| whole.push(digest))?;
        let end = self.backend.retained_offsets(topic_partition).end;
        let (mut next, mut found) = (Offset(0), None);
        for _ in 0..PAGES_MAX {
            let page = self.backend.read(topic_partition, Start::Offset(next), PAGE_BYTES).await;
            for record in page.ok()?.records() {
                // Compaction leaves gaps.
                let record = record.ok().filter(|it| it.offset == next)?;
                next.0 += 1;
                if window.push(digest([&record.event].into_iter())) == Some(hash)
                    && found.replace(Offset(next.0 - wanted.len() as u64)).is_some()
                {
                    return None;
                }
            }
            if next >= end {
                return found;
            }
            tokio::task::yield_now().await;
        }
        None
    }
}
