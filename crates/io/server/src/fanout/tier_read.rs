//! Reads from the tier the events that this replica no longer has, or never had.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use kore_model::{NotAttempted, Offset, PartitionId, StreamId, Timestamp};
use kore_tier::{ReadError, TierLog, TierRoot};
use kore_wire::{Page, Start};
use tokio::time::timeout;

use super::Fanout;
use super::cursor::ReadCursor;
use crate::tier::Tier;

/// After this long the reader tries elsewhere. The request goes on, and its result is cached.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

impl Fanout {
    /// Returns the page at the cursor, or `None` unless the tier has it and answers in time.
    pub async fn tier_page(&self, cursor: &ReadCursor, max_bytes: usize) -> Option<Page> {
        let (events, stream, partition) =
            (&self.node.events, cursor.stream, cursor.cluster_partition);
        let (tier, log) = self.tier_log(stream, partition)?;
        let retained = || events.retained_offsets(stream, partition);
        let first = match cursor.at {
            Start::Offset(offset) => offset,
            Start::Time(time) => {
                in_time(tier.reader.offset_at(events, &log, events.earliest_date(partition, time)))
                    .await??
                    .max(retained().start)
            }
            Start::End => return None,
        };
        // An object may begin before the log start offset.
        retained().contains(&first).then_some(())?;
        let (batches, next) = self.tier_batches(stream, partition, first, max_bytes).await?;
        Some(Page { partition: cursor.partition, first, next, end: retained().end, batches })
    }

    /// Returns the record batches from the one that holds `from`, and the offset after them. They may be
    /// before the log start offset, if a backup holds them.
    pub async fn tier_batches(
        &self,
        stream: StreamId,
        partition: PartitionId,
        from: Offset,
        max_bytes: usize,
    ) -> Option<(Bytes, Offset)> {
        let (events, (tier, log)) = (&self.node.events, self.tier_log(stream, partition)?);
        tier.pacer.wait().await;
        let epoch = events.first_term(partition);
        let (batches, next) = in_time(tier.reader.read(events, &log, from, max_bytes)).await??;
        tier.pacer.charge(batches.len());
        tier.read_bytes.fetch_add(batches.len() as u64, Relaxed);
        // A replica that has diverged may list objects that reach past the events that it shares.
        let is_ours =
            events.first_term(partition) == epoch && next <= events.end(stream, partition);
        is_ours.then_some((batches, next))
    }

    /// Skips the events in the tier whose producers' timestamps are known to be before `timestamp`.
    pub async fn skip_older_in_tier(
        &self,
        stream: StreamId,
        partition: PartitionId,
        from: Offset,
        timestamp: Timestamp,
    ) -> Offset {
        let Some((tier, log)) = self.tier_log(stream, partition) else { return from };
        let skip = tier.reader.skip_older(&self.node.events, &log, from, timestamp);
        in_time(skip).await.unwrap_or(from)
    }

    /// The error for a page that could not be read. Events in the tier are not missing, even while the
    /// store is away.
    pub fn unreadable(&self, cursor: &ReadCursor) -> NotAttempted {
        let (events, stream, partition) =
            (&self.node.events, cursor.stream, cursor.cluster_partition);
        let is_in_tier = match cursor.at {
            Start::Offset(offset) => events.with_objects(stream, partition, |it| {
                it.readable_from(offset).next().is_some() && !it.is_damaged(offset)
            }),
            Start::Time(time) => {
                events.object_at(stream, partition, events.earliest_date(partition, time)).is_some()
            }
            Start::End => false,
        };
        match is_in_tier {
            true => NotAttempted::TierUnreadable { partition },
            false => NotAttempted::EventsMissing { partition },
        }
    }

    fn tier_log(&self, stream: StreamId, partition: PartitionId) -> Option<(&Tier, TierLog)> {
        let tier = self.tier.as_deref().filter(|it| it.may_answer())?;
        Some((tier, TierRoot::of(&self.node.view.borrow_map())?.log(stream, partition)))
    }
}

/// The request itself reports its failure to the status, because it may outlast this wait.
async fn in_time<T>(read: impl Future<Output = Result<T, ReadError>>) -> Option<T> {
    timeout(READ_TIMEOUT, read).await.ok()?.ok()
}
