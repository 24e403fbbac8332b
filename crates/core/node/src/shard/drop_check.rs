//! Compares a leader's tables and streams with the map's. There may be thousands, so it does that
//! only when one of the two has changed.

use kore_control::ClusterMap;
use kore_model::{Collection, Instant, Invalid, NotAttempted};
use kore_partition::RaftGroupState;

use super::leader_state::BUSY;
use crate::WorkerId;
use crate::context::Context;
use crate::local_message::LocalMessage;

/// Remembers a comparison that found nothing.
#[derive(Default)]
pub(super) struct DropCheck {
    /// The map's version and [`RaftGroupState::name_counts`] at that comparison.
    clear_at: Option<(u64, [usize; 3])>,
    /// What the Raft group has dropped and the map names, and since when.
    disputed: (Vec<Collection>, Instant),
}

impl DropCheck {
    /// What the Raft group still holds, though it has been dropped. The map counts only if its
    /// numbers `agree` with the group's.
    pub fn left_over(
        &mut self,
        state: &RaftGroupState,
        map: &ClusterMap,
        agree: bool,
    ) -> Vec<Collection> {
        if agree && self.is_clear(state, map) {
            return Vec::new();
        }
        let named = hashbrown::HashSet::<_>::from_iter(map.catalog.collections().map(|it| it.1));
        // An ID above the map's last is not dropped but new, and our map is behind.
        let is_dropped = |it: Collection| it.number() <= map.last_name_id && !named.contains(&it);
        let held = state.collections();
        let left =
            Vec::from_iter(held.filter(|&it| state.has_dropped(it) || (agree && is_dropped(it))));
        let is_clear = agree && left.is_empty() && !named.iter().any(|&it| state.has_dropped(it));
        self.clear_at = is_clear.then(|| (map.version, state.name_counts()));
        left
    }

    /// See [`crate::LocalReplicaStatus::refused_numbers`].
    pub fn refused_numbers(&self, state: &RaftGroupState, map: &ClusterMap) -> Vec<u32> {
        self.refused(state, map).into_iter().map(Collection::number).collect()
    }

    /// Tells a map that is behind from one that has lost a drop. A drop is logged only after it has
    /// committed, so a map that was current after we saw it would have it.
    pub fn find_lost_drops(&mut self, state: &RaftGroupState, cx: &mut Context) {
        let refused = self.refused(state, &cx.state.map);
        if refused != self.disputed.0 {
            self.disputed = (refused, cx.now.instant);
        } else if cx.state.map_current_as_of > self.disputed.1 {
            cx.state.lost_drops.extend(refused);
        } else if !refused.is_empty() {
            cx.send_local(WorkerId::SYSTEM, LocalMessage::CheckMap);
        }
    }

    fn refused(&self, state: &RaftGroupState, map: &ClusterMap) -> Vec<Collection> {
        if self.is_clear(state, map) {
            return Vec::new();
        }
        map.catalog.collections().map(|it| it.1).filter(|&it| state.has_dropped(it)).collect()
    }

    fn is_clear(&self, state: &RaftGroupState, map: &ClusterMap) -> bool {
        self.clear_at == Some((map.version, state.name_counts()))
    }
}

/// Refuses a request for what the Raft group has dropped. Unless the map has lost that drop, the
/// name may have been made again since the map that resolved it.
pub(super) fn refusal(dropped: Collection, cx: &Context) -> NotAttempted {
    let name = || cx.state.map.catalog.collections().find(|it| it.1 == dropped);
    let Some((name, _)) = cx.state.lost_drops.contains(&dropped).then(name).flatten() else {
        return BUSY;
    };
    Invalid::Malformed(format!(
        "`{name}` is gone on this partition, by a drop that `trust-disk` or `recover` lost; see \
         `kore cluster status`"
    ))
    .into()
}
