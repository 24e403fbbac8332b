//! Bounds the committed offsets that are being fetched. A response is counted against a budget only
//! once it is built, so further fetches wait their turn.
//!
//! A fetch keeps its turn while it waits for a locked row. So one group may have only a quarter of the
//! turns, and its other fetches queue apart.

use kore_model::Name;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::named_queues::NamedQueues;

/// How many offsets may be being fetched, each of which may have 4 KiB of metadata.
const ROWS_MAX: usize = 4096;
/// A fetch of more offsets, or of all of a group's, counts for this many too.
const GROUP_ROWS_MAX: usize = ROWS_MAX / 4;

/// The turns of a node's offset fetches.
pub(super) struct OffsetFetches {
    rows: Semaphore,
    groups: NamedQueues,
}

impl OffsetFetches {
    pub fn new() -> Self {
        Self { rows: Semaphore::new(ROWS_MAX), groups: NamedQueues::new(GROUP_ROWS_MAX) }
    }

    /// Waits for a turn to fetch this many offsets. It lasts until the result is dropped.
    pub async fn turn(
        &self,
        group: &Name,
        rows: usize,
    ) -> (OwnedSemaphorePermit, SemaphorePermit<'_>) {
        const OPEN: &str = "it is never closed";
        let rows = rows.clamp(1, GROUP_ROWS_MAX) as u32;
        let in_group = self.groups.acquire(group, rows).await;
        (in_group, self.rows.acquire_many(rows).await.expect(OPEN))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_stuck_fetches_of_one_group_hold_up_no_other() {
        let (fetches, stuck) = (OffsetFetches::new(), Name::from("stuck"));
        let mut waiting: Vec<_> =
            (0..100).map(|_| Box::pin(fetches.turn(&stuck, usize::MAX))).collect();
        let held: Vec<_> = waiting.iter_mut().filter_map(|it| it.now_or_never()).collect();

        assert!(fetches.turn(&"sound".into(), usize::MAX).now_or_never().is_some());
        assert_eq!(held.len(), 1);
    }
}
