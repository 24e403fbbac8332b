//! A restore that goes on: it keeps its groups' states in memory, and applies each new restore point.
//!
//! Events go to the disks at once, and rows to a checkpoint that only the promotion ends, so that has
//! little left to write. The directories get no identity before that. A standby that
//! restarts goes on from its own files (`saved_group`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::{EventLogId, EventsChange, RaftGroupId, Timestamp};
use kore_partition::Partition;
use kore_storage::StoreTime;

use crate::saved_group::SavedGroup;
use crate::{Error, Manifest, Restore, Verified};

/// A row that changes often is written once in this time.
const CHECKPOINT_PERIOD: Duration = Duration::from_secs(4);
/// A restart replays the entries of about this long, besides those that it has missed.
const SYNC_PERIOD: Duration = Duration::from_secs(30);

/// Some nodes of a standby cluster. Threads may share it, with a group each.
#[derive(Debug)]
pub struct Standby<'a> {
    restore: Restore<'a>,
    groups: Mutex<BTreeMap<RaftGroupId, WarmGroup>>,
}

#[derive(Debug)]
struct WarmGroup {
    /// It has the index that it has in the old cluster's log.
    state: Partition,
    /// The size of its checkpoint file, and the time of the cut at which that ends.
    file_bytes: usize,
    saved: Timestamp,
    /// The time of the last cut that would outlast a restart.
    synced: Timestamp,
}

impl<'a> Standby<'a> {
    /// The restore must keep the backup's layout, and have no tier.
    pub fn new(restore: Restore<'a>) -> Self {
        Self { restore, groups: Mutex::default() }
    }

    pub fn groups(&self) -> Vec<RaftGroupId> {
        self.restore.groups()
    }

    /// Restores one group to the first cut.
    pub async fn load(&self, group: RaftGroupId) -> Result<Verified, Error> {
        let mut state = self.restore.load_group(group).await?;
        let verified = self.restore.begin_group(&mut state).await?;
        let file_bytes = state.bytes() + self.restore.note_cut(&state, self.restore.manifest)?;
        let saved = self.restore.manifest.taken;
        self.put(WarmGroup { state, file_bytes, saved, synced: saved });
        Ok(verified)
    }

    /// Takes one group from an earlier standby's files, in place of [`Self::load`], and returns the time of
    /// its cut. The restore must have begun from [`Manifest::for_standby`]. Then advance all groups from
    /// the oldest of those cuts, and ask [`Self::is_whole_at`].
    pub fn reload(&self, group: RaftGroupId) -> Option<Timestamp> {
        let SavedGroup { state, file_bytes, taken } = self.restore.load_saved(group)?;
        let streams = self.restore.manifest.catalog.retentions();
        for (.., events) in self.restore.holders(group) {
            let ends = state.next_offsets().iter().filter(|it| streams.contains_key(&it.0.stream));
            ends.for_each(|(log, &end)| events.extend_to(log.stream, log.partition, end));
        }
        self.put(WarmGroup { state, file_bytes, saved: taken, synced: taken });
        Some(taken)
    }

    /// Whether every group is at this cut, with all its events and no later one.
    pub fn is_whole_at(&self, at: &Manifest) -> bool {
        let is_whole = |WarmGroup { state, .. }: &WarmGroup| {
            let has_end = |log @ EventLogId { stream, partition }| {
                let end = state.next_offsets().get(&log).copied().unwrap_or_default();
                self.restore.holders(state.id()).all(|it| it.2.end(stream, partition) == end)
            };
            let has_ends = |stream| {
                state.partitions().all(|partition| has_end(EventLogId { stream, partition }))
            };
            state.index() == at.cut_index(state.id())
                && at.catalog.streams.values().all(|it| has_ends(it.id))
        };
        self.groups.lock().expect("none panics").values().all(is_whole)
            && self.restore.nodes.iter().all(|(.., events)| events.holes().is_empty())
    }

    /// Takes one group to a cut that [`crate::Repository::step`] gave. If the store fails, any
    /// later step from the same cut goes on from where this one stopped.
    pub async fn advance(&self, group: RaftGroupId, to: &Manifest) -> Result<(), Error> {
        let mut warm = self.take(group);
        let result = self.replay(&mut warm, to).await;
        self.put(warm);
        result
    }

    /// Deletes the events that the old cluster no longer has. Call it once every group is at this cut.
    pub fn expire(&self, at: &Manifest) -> Result<(), Error> {
        let (groups, retentions) =
            (self.groups.lock().expect("none panics"), at.catalog.retentions());
        for (&group, WarmGroup { state, .. }) in groups.iter() {
            for (.., events) in self.restore.holders(group) {
                state.partitions().for_each(|it| events.set_ages(it, state.event_ages().clone()));
                for (EventLogId { stream, partition }, start) in state.start_offsets() {
                    events.delete_before(stream, partition, start);
                }
            }
        }
        let age = groups.values().map(|it| it.state.age()).min().unwrap_or_default();
        let now = StoreTime { age, ..StoreTime::steady(at.time.unwrap_or_default().reached) };
        for (.., events) in &self.restore.nodes {
            events.remove_streams(|id| !retentions.contains_key(&id));
            events.flush_if_due()?;
            events.apply_retention(now, |id| retentions.get(&id).copied())?;
        }
        Ok(())
    }

    /// Makes one group's files those of a restore to its present cut.
    pub fn promote(&self, group: RaftGroupId) -> Result<(), Error> {
        let mut warm = self.take(group);
        warm.state.leave_cluster();
        self.restore.end_group(&mut warm.state)?;
        self.put(warm);
        Ok(())
    }

    /// Like [`Restore::finish`], once every group is promoted. `map` is the new cluster's as of that cut.
    pub fn finish(&self, at: &Manifest, map: &ClusterMap) -> Result<(), Error> {
        self.restore.write_logs(at, map)
    }

    async fn replay(&self, warm: &mut WarmGroup, to: &Manifest) -> Result<(), Error> {
        let (state, log) = (&mut warm.state, to.log.as_ref().expect("a step has entries"));
        let (group, streams) =
            (state.id(), BTreeSet::from_iter(to.catalog.retentions().into_keys()));
        if state.index() != to.cut_index(group) {
            let store = |it: EventsChange| self.restore.store_new_events(group, &streams, &it);
            crate::log::replay(self.restore.repository, log, state, store).await?;
        }
        if to.taken - warm.saved >= CHECKPOINT_PERIOD {
            // Groups grow alike, and would otherwise all be rewritten at once.
            let eighths = 12 + group.0 as usize % 8;
            let is_fresh = warm.file_bytes > state.bytes() / 8 * eighths + (4 << 10);
            let kept = if is_fresh { 0 } else { warm.file_bytes };
            (warm.file_bytes, warm.saved) = (kept + self.restore.save(state, is_fresh)?, to.taken);
            // The groups take turns, so that their syncs hold up no point for long.
            let period = SYNC_PERIOD / 16 * eighths as u32;
            if is_fresh || to.taken - warm.synced >= period {
                warm.file_bytes += self.restore.note_cut(state, to)?;
                warm.synced = to.taken;
            }
        }
        Ok(())
    }

    fn take(&self, group: RaftGroupId) -> WarmGroup {
        self.groups.lock().expect("none panics").remove(&group).expect("it has been loaded")
    }

    fn put(&self, warm: WarmGroup) {
        self.groups.lock().expect("none panics").insert(warm.state.id(), warm);
    }
}
