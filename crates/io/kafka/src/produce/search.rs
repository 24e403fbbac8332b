//! Looks for a record batch from before cluster version 3 among the stored events, since no row has its
//! offset, and only the last has its digest in the producer's row.
//!
//! Events do not name their producer, and nothing that is stored gives the batch's commit time. So:
//!
//! - An offset is given only by a search that has seen every event that the stream partition ever had,
//!   and has found the records exactly once. See `journal/bugs/bug-311-offset-never-kept.md`.
//! - An earlier record batch counts as stored only if its timestamps match too, and as not stored only
//!   if no event from its time is missing. See `journal/bugs/bug-431-old-retry-refused.md`.
//! - Producers' timestamps are in no order, so they do not show which events are missing. See
//!   `journal/bugs/bug-485-missing-records-taken-for-never-stored.md`.

use std::collections::VecDeque;
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use kore_model::{Event, Offset, Timestamp};
use kore_records::Record;
use kore_wire::Start;
use tokio::time::Instant;

use super::sequence::digest;
use crate::topic_partition::Topic;
use crate::{BrokerBackend, TopicPartition};

const PAGE_BYTES: usize = 256 << 10;
/// How far a record's timestamp is taken to be ahead of its commit time at most. Kafka allows as much.
const TIMESTAMP_LEAD_MAX: Duration = Duration::from_secs(3600);
/// The multiplier of the rolling hash, which is odd and has no pattern.
const BASE: u64 = 0x9e37_79b9_7f4a_7c15;

/// One retry's search, in a replica that has caught up.
pub struct Search<'a, H> {
    pub backend: &'a H,
    pub topic_partition: &'a TopicPartition,
    pub wanted: &'a [Event],
    /// The producer must have an answer before it gives up.
    pub deadline: Instant,
}

/// A rolling hash of the digests of the last `len` events.
struct Window {
    len: usize,
    digests: VecDeque<u64>,
    hash: u64,
}

impl Window {
    /// Returns an empty window, and the hash that it will have when it holds these digests.
    fn for_digests(digests: impl ExactSizeIterator<Item = u64>) -> (Self, Option<u64>) {
        let len = digests.len();
        let [empty, mut full] = [(); 2].map(|()| Self { len, digests: VecDeque::new(), hash: 0 });
        (empty, digests.filter_map(|digest| full.push(digest)).last())
    }

    /// Returns the hash, once the window is full.
    fn push(&mut self, digest: u64) -> Option<u64> {
        self.digests.push_back(digest);
        self.hash = self.hash.wrapping_mul(BASE).wrapping_add(digest);
        if self.digests.len() > self.len {
            let oldest = self.digests.pop_front()?.wrapping_mul(BASE.wrapping_pow(self.len as u32));
            self.hash = self.hash.wrapping_sub(oldest);
        }
        (self.digests.len() == self.len).then_some(self.hash)
    }
}

impl<H: BrokerBackend> Search<'_, H> {
    /// The offset of records that are known to be stored, if the events show it.
    pub async fn only_copy(&self) -> Option<Offset> {
        let untimed = |event: &Event| digest([event].into_iter());
        let (mut window, hash) = Window::for_digests(self.wanted.iter().map(untimed));
        let (mut next, mut found) = (Offset(0), None);
        let visit = |record: Record| {
            // Compaction leaves gaps.
            if record.offset != next {
                return Break(());
            }
            next.0 += 1;
            let is_copy = window.push(untimed(&record.event)) == hash;
            if is_copy && found.replace(Offset(next.0 - self.wanted.len() as u64)).is_some() {
                return Break(());
            }
            Continue(())
        };
        let end = self.scan(Offset(0), visit).await?;
        found.filter(|_| next >= end)
    }

    /// Whether the records are stored with these very timestamps, or `None` if the events do not show it.
    pub async fn is_stored(&self) -> Option<bool> {
        let made = self.wanted.first()?.created?;
        let timed = |event: &Event, created: Timestamp| digest([event].into_iter()) ^ created.0;
        let digests = self.wanted.iter().map(|it| it.created.map(|created| timed(it, created)));
        let (mut window, hash) =
            Window::for_digests(digests.collect::<Option<Vec<_>>>()?.into_iter());

        let start = self.backend.earliest(self.topic_partition).await.ok()?;
        let from = self.backend.skip_older(self.topic_partition, start, made).await;
        let (mut next, mut has_gap, mut is_found) = (from, false, false);
        let visit = |Record { offset, time, event }| {
            let created = event.created.unwrap_or(time);
            has_gap |= offset != next;
            next = Offset(offset.0 + 1);
            is_found = window.push(timed(&event, created)) == hash;
            if is_found { Break(()) } else { Continue(()) }
        };
        let end = self.scan(from, visit).await;
        if is_found {
            return Some(true);
        }
        // The index does not show what compaction has removed from the part that was skipped.
        let map = self.backend.map();
        let retention = Topic::named(&map, &self.topic_partition.name).ok()?.stream.retention;
        has_gap |= from > start && retention.compaction.is_some();
        let has_seen_all = !has_gap && next >= end? && self.reaches_back(start, made).await?;
        has_seen_all.then_some(false)
    }

    /// Whether all that has been deleted, which is before `start`, is older than a record made then.
    async fn reaches_back(&self, start: Offset, made: Timestamp) -> Option<bool> {
        if start == Offset(0) {
            return Some(true);
        }
        let page = self.backend.read(self.topic_partition, Start::Offset(start), 1).await.ok()?;
        let first = page.records().next()?.ok()?;
        Some(first.time + TIMESTAMP_LEAD_MAX < made.min(self.backend.now()))
    }

    /// Visits the records from `from` on, and returns the log end offset. Returns `None` if `visit`
    /// stops it, a read fails, or the deadline passes.
    async fn scan(
        &self,
        mut from: Offset,
        mut visit: impl FnMut(Record) -> ControlFlow<()>,
    ) -> Option<Offset> {
        let end = self.backend.retained_offsets(self.topic_partition).end;
        while from < end {
            let page = self.backend.read(self.topic_partition, Start::Offset(from), PAGE_BYTES);
            let page = page.await.ok().filter(|it| it.next > from)?;
            for record in page.records() {
                visit(record.ok()?).continue_value()?;
            }
            from = page.next;
            if from < end && Instant::now() > self.deadline {
                return None;
            }
            tokio::task::yield_now().await;
        }
        Some(end)
    }
}
