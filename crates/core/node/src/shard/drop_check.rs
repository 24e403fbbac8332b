//! Compares a leader's tables and streams with the map's. There may be thousands, so it does that
//! only when one of the two has changed.

use kore_control::ClusterMap;
use kore_model::Collection;
use kore_partition::Partition;

/// Remembers a comparison that found nothing.
#[derive(Default)]
pub(super) struct DropCheck {
    /// The map's version and [`Partition::name_counts`] at that comparison.
    clear_at: Option<(u64, [usize; 3])>,
}

impl DropCheck {
    /// What the partition still holds, though it has been dropped. The map counts only if its
    /// numbers `agree` with the partition's.
    pub fn left_over(
        &mut self,
        partition: &Partition,
        map: &ClusterMap,
        agree: bool,
    ) -> Vec<Collection> {
        if agree && self.is_clear(partition, map) {
            return Vec::new();
        }
        let named = hashbrown::HashSet::<_>::from_iter(map.catalog.collections().map(|it| it.1));
        // An ID above the map's last is not dropped but new, and our map is behind.
        let is_dropped = |it: Collection| it.number() <= map.last_name_id && !named.contains(&it);
        let held = partition.collections();
        let left = Vec::from_iter(
            held.filter(|&it| partition.has_dropped(it) || (agree && is_dropped(it))),
        );
        let is_clear =
            agree && left.is_empty() && !named.iter().any(|&it| partition.has_dropped(it));
        self.clear_at = is_clear.then(|| (map.version, partition.name_counts()));
        left
    }

    /// See [`crate::LocalReplicaStatus::refused_numbers`].
    pub fn refused_numbers(&self, partition: &Partition, map: &ClusterMap) -> Vec<u32> {
        if self.is_clear(partition, map) {
            return Vec::new();
        }
        let refused = map.catalog.collections().filter(|&(_, it)| partition.has_dropped(it));
        refused.map(|(_, it)| it.number()).collect()
    }

    fn is_clear(&self, partition: &Partition, map: &ClusterMap) -> bool {
        self.clear_at == Some((map.version, partition.name_counts()))
    }
}
