//! A restore that goes on: it keeps its groups' states in memory, and applies each new restore point.
//!
//! Events go to the disks at once, and rows to a checkpoint that only the promotion ends, so that has
//! little left to write. The directories get no identity before that, and a
//! standby that ends begins again from a base.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::{EventLogId, EventsChange, RaftGroupId, Timestamp};
use kore_partition::RaftGroupState;

use crate::{Error, Manifest, Restore, Verified};

/// A row that changes often is written once in this time.
const CHECKPOINT_PERIOD: Duration = Duration::from_secs(4);

/// Some nodes of a standby cluster. Threads may share it, with a group each.
#[derive(Debug)]
pub struct Standby<'a> {
    restore: Restore<'a>,
    groups: Mutex<BTreeMap<RaftGroupId, WarmGroup>>,
}

#[derive(Debug)]
struct WarmGroup {
    /// It has the index that it has in the old cluster's log.
    state: RaftGroupState,
    /// The size of its checkpoint file, and the time of the cut at which that ends.
    file_bytes: usize,
    saved: Timestamp,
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
        let (file_bytes, saved) = (state.bytes(), self.restore.manifest.taken);
        self.put(WarmGroup { state, file_bytes, saved });
        Ok(verified)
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
                for (EventLogId { stream, partition }, start) in state.start_offsets() {
                    if events.retained_offsets(stream, partition).start < start {
                        events.delete_before(stream, partition, start);
                    }
                }
            }
        }
        for (.., events) in &self.restore.nodes {
            events.remove_streams(|id| !retentions.contains_key(&id));
            events.flush_if_due()?;
            events.follow_retention(|id| retentions.get(&id).copied())?;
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
