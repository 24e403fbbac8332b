//! Tracks the partitions that have reported that they are hot, and sends their batches to a remote
//! coordinator. A batch has the same outcome either way, so stale information costs only time. See
//! `journal/hot-home.md`.

use std::time::Duration;

use kore_model::{Batch, Catalog, Instant, PartitionId};

use super::router::Router;
use crate::small_map::SmallMap;

/// After this long, one batch goes directly to the home, whose response shows whether it is still
/// hot.
const RENEW_AFTER: Duration = Duration::from_secs(5);
/// Meanwhile the other batches go on using remote coordinators. The hint ends if the home has decided
/// that batch, and has not said within this long that it is hot. A home that is too busy to decide it
/// is sent another batch instead.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(3);

/// The partitions that the client believes to be hot.
#[derive(Debug, Default)]
pub struct HotHomes(SmallMap<PartitionId, Hint>);

#[derive(Clone, Copy, Debug, Default)]
struct Hint {
    until: Instant,
    is_renewing: bool,
    /// Home has decided a batch that was sent to it since the renewal began.
    is_answered: bool,
}

impl HotHomes {
    pub fn learn(&mut self, now: Instant, partitions: Vec<PartitionId>) {
        let hint = Hint { until: now + RENEW_AFTER, is_renewing: false, is_answered: false };
        partitions.into_iter().for_each(|partition| *self.0.get_or_default(partition) = hint);
    }

    /// Notes that a batch which was sent directly to its home has been decided.
    pub fn on_decided_at(&mut self, home: PartitionId) {
        if let Some(hint) = self.0.get_mut(&home) {
            hint.is_answered = hint.is_renewing;
        }
    }

    /// Returns the partition whose leader should coordinate the batch, if that is not its home. A
    /// retry prefers the earlier coordinator, where it can join the first attempt, unless that was busy.
    pub fn coordinator(
        &mut self,
        now: Instant,
        home: PartitionId,
        batch: &Batch,
        is_preferred: impl Fn(PartitionId) -> bool,
        router: &Router,
    ) -> Option<PartitionId> {
        let (hint, catalog) = (*self.0.get(&home)?, &router.map().catalog);
        // A remote coordinator would redirect such a batch to its home.
        if !batch.reads.is_empty() || has_events_away(batch, home, catalog) {
            return None;
        }
        // A participant's leader saves the round trip to itself. The node that responded most
        // recently is preferred: a batch often follows a get of one of its keys, and can then carry
        // TCP's acknowledgement of that response.
        let participants = batch.keys().map(|key| catalog.partition_of_row(key));
        let layout = catalog.layout();
        let participants = participants.filter(|&it| {
            self.0.get(&it).is_none() && layout.group_of(it) != layout.group_of(home)
        });
        let coordinator = participants.max_by_key(|&partition| {
            let leader = router.leader(router.map().group_of(partition));
            (is_preferred(partition), leader.map(|leader| router.last_heard(leader)))
        })?;
        if now < hint.until {
            return Some(coordinator);
        }
        if hint.is_answered {
            self.0.remove(&home);
        } else {
            *self.0.get_mut(&home)? =
                Hint { until: now + RENEWAL_TIMEOUT, is_renewing: true, ..hint };
        }
        None
    }
}

fn has_events_away(batch: &Batch, home: PartitionId, catalog: &Catalog) -> bool {
    batch.events.iter().any(|append| {
        let stream = catalog.stream(&append.stream).ok();
        stream.and_then(|it| catalog.cluster_partition(it, it.partition_of(append)).ok())
            != Some(home)
    })
}
