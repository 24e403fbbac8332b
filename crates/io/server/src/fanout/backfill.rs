//! Fills the holes in this node's events from other replicas, in the background.
//!
//! A hole is a range of offsets that a replica lacks, because it installed a snapshot or found a
//! damaged segment. The backfill keeps no state: the event store knows its holes, so after a
//! restart the backfill continues from what is on disk. See `journal/catch-up.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use kore_control::{ClusterMap, Placement};
use kore_model::{Invalid, NotAttempted, Offset, PartitionId, StreamId};
use kore_storage::{Hole, ObjectList};
use kore_wire::{Page, Start};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use super::Fanout;
use super::cursor::ReadCursor;
use crate::disk::maintenance::is_disk_full_or_halt;
use crate::shared::node::Node;

/// Several holes are filled at once, so that round trips or one slow peer do not limit the rate.
const HOLES_AT_ONCE: usize = 4;
const PAGE_BYTES: usize = 1 << 20;
/// The pause between two scans for holes.
const SCAN_PERIOD: Duration = Duration::from_millis(250);

/// The holes whose first events no replica gave in the last scan, each with its group's count of moves then.
pub(super) type RefusedHoles = BTreeSet<(StreamId, PartitionId, Offset, u32)>;

fn refusal(hole: &Hole, map: &ClusterMap) -> (StreamId, PartitionId, Offset, u32) {
    let moves = map.placement(map.group_of(hole.partition)).map_or(0, |it| it.moves);
    (hole.stream, hole.partition, hole.offsets.start, moves)
}

impl Fanout {
    /// Runs forever, and copies at most `bytes_per_second`, or what the budget for bulk bytes allows.
    pub async fn backfill(self: Arc<Self>, bytes_per_second: u64) {
        loop {
            let holes = self.off_thread(|node| node.events.holes()).await;
            let (map, refused) = (self.node.view.map(), Mutex::new(RefusedHoles::new()));
            let fill = async |mut hole: Hole| {
                if self.fill(&mut hole, bytes_per_second).await.is_none()
                    && self.have_all_answered(hole.partition)
                {
                    refused.lock().insert(refusal(&hole, &map));
                }
            };
            stream::iter(holes).for_each_concurrent(HOLES_AT_ONCE, fill).await;
            *self.refused_holes.lock() = refused.into_inner();
            sleep(SCAN_PERIOD).await;
        }
    }

    /// The accepted gaps that a move to this node must wait for, since a leaving replica may have their events.
    pub fn awaited_gaps(&self) -> Vec<Hole> {
        let map = self.node.view.map();
        let is_arriving =
            |it: &Placement| !it.leaving.is_empty() && it.replicas.contains(&self.node.id);
        if !map.placements.iter().any(is_arriving) {
            return Vec::new();
        }
        let (mut holes, refused) = (self.node.events.holes(), self.refused_holes.lock());
        holes.retain(|it| {
            let gaps = self.node.events.accepted_gaps(it.stream, it.partition);
            is_arriving(map.placement_of(it.partition))
                && gaps.iter().any(|gap| gap.contains(&it.offsets.start))
                && !refused.contains(&refusal(it, &map))
        });
        holes
    }

    /// Fills one hole, page by page. Returns `None` if no replica gave its next event.
    async fn fill(&self, hole: &mut Hole, bytes_per_second: u64) -> Option<()> {
        let mut cursor = ReadCursor::at_hole(&self.node.view.map(), hole)?;
        // The last free space on the disk is kept for the write-ahead log.
        let is_full = || self.node.is_disk_full.load(Relaxed) || self.gauges.read().at_disk_limit;
        while !hole.offsets.is_empty() && !is_full() && !self.leaves_to_tier(hole) {
            let (start, began) = (hole.offsets.start, Instant::now());
            cursor.at = Start::Offset(start);
            // Try the local disk first, because most of a damaged segment can still be read.
            let page = match cursor.next_stored_page(self, PAGE_BYTES).await.transpose() {
                Some(salvaged) => salvaged,
                None => self.remote_read(&cursor, PAGE_BYTES).await,
            };
            match page {
                Ok(Page { batches, .. }) => {
                    self.node.bulk.count_received(batches.len());
                    let rate = bytes_per_second.min(self.node.bulk.limit().unwrap_or(u64::MAX));
                    let pause = Duration::from_secs_f64(
                        (HOLES_AT_ONCE * batches.len()) as f64 / rate as f64,
                    );
                    let mut rest = hole.clone();
                    let write = move |node: &Node| {
                        is_disk_full_or_halt(node.events.fill(&mut rest, batches));
                        rest
                    };
                    *hole = self.off_thread(write).await;
                    self.gauges.has_backfilled.fetch_or(hole.offsets.start > start, Relaxed);
                    sleep_until(began + pause).await;
                }
                Err(NotAttempted::Invalid(Invalid::OffsetDropped { first, .. })) => {
                    self.skip_dropped(&cursor, hole, first).await.ok()?;
                }
                Err(_) => {}
            }
            (hole.offsets.start > start).then_some(())?;
        }
        Some(())
    }

    /// A node that cannot use the cluster's store copies even what is listed there, since that may be its
    /// last copy. But the whole history need not fit on its disk, and writes need the room.
    fn leaves_to_tier(&self, &Hole { stream, partition, ref offsets, .. }: &Hole) -> bool {
        let is_listed = |list: &ObjectList| list.readable_from(offsets.start).next().is_some();
        self.gauges.read().is_short_of_disk()
            && self.node.events.with_objects(stream, partition, is_listed)
    }

    /// Gives up the part of `hole` before `first`, which the peers have deleted. The replica catches up
    /// first. If they deleted it after a Cut that we had yet to apply, we would otherwise tell the
    /// backup that it was gone at the cut.
    pub async fn skip_dropped(
        &self,
        cursor: &ReadCursor,
        hole: &mut Hole,
        first: Offset,
    ) -> Result<(), NotAttempted> {
        self.catch_up(cursor).await?;
        if !self.node.events.skip_dropped(hole, first) {
            return Err(NotAttempted::Unavailable { partition: Some(hole.partition) });
        }
        Ok(())
    }

    /// Runs `work`, which may block on the disk, outside the async threads.
    async fn off_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        let node = self.node.clone();
        spawn_blocking(move || work(&node)).await.expect("a panic ends the process")
    }
}
