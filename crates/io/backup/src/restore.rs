//! Writes the data directories of a new cluster from a backup.
//!
//! The new cluster's map is a function of the backup and of the list of nodes. So each node's
//! directory can be written on its own machine, and the machines need not reach each other. A
//! directory gets its identity last, and a node refuses to start in one that has data but none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kore_control::{ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId};
use kore_model::{
    EventLogId, EventsChange, NodeId, Offset, RaftGroupId, StreamId, Term, TierUpdate, TimeOrigin,
    Timestamp,
};
use kore_partition::RaftGroupState;
use kore_storage::{Checkpoints, Disk, EventStore, EventStoreConfig, Hole, Wal, WalConfig};
use object_store::ObjectStore;

use crate::load::{load_events, load_state};
use crate::manifest::StreamBackup;
use crate::tiering::TierWriter;
use crate::{Error, Manifest, Regrouping, Repository, Verified};

const SLICE_BYTES: usize = 4 << 20;
/// A replay deletes the files that it has emptied whenever it has stored this much more.
const REPLAYED_BYTES_PER_DELETION: u64 = 16 << 20;

/// Where one node's files go. They must be empty.
#[derive(Debug)]
pub struct NodeDisks {
    pub node: NodeId,
    pub disk: Arc<dyn Disk>,
    /// The same as `disk`, except in the simulator.
    pub events_disk: Arc<dyn Disk>,
    pub wal: WalConfig,
    pub events: EventStoreConfig,
}

/// A restore that is under way, of some of the new cluster's nodes. Threads may share it.
#[derive(Debug)]
pub struct Restore<'a> {
    pub(crate) repository: &'a Repository,
    pub(crate) manifest: &'a Manifest,
    map: &'a ClusterMap,
    pub(crate) nodes: Vec<(NodeDisks, Checkpoints, EventStore)>,
    /// The last term and time of each group that has been written.
    written: Mutex<BTreeMap<RaftGroupId, (Term, Timestamp)>>,
    /// For each node, how much had been appended when its emptied files were last deleted.
    deleted_at: Mutex<BTreeMap<NodeId, u64>>,
    streams: BTreeSet<StreamId>,
    regrouping: Option<Regrouping>,
    tier: Option<&'a dyn ObjectStore>,
}

/// The first map of the new cluster. `nodes` has the address and the rack of each, and they become
/// nodes 1, 2 and so on. Every argument goes into the cluster's ID, so nodes that were restored with
/// different ones refuse each other.
pub fn restored_map(
    manifest: &Manifest,
    nodes: &[(String, String)],
    replicas: u32,
    raft_groups: Option<u32>,
    label: &str,
) -> ClusterMap {
    let changed = raft_groups.filter(|&it| it != manifest.settings.layout().group_count());
    let raft_groups = changed.or(manifest.settings.raft_groups);
    let seed = (manifest.cluster, &manifest.name, manifest.taken, nodes, replicas, label, changed);
    let mut ids = blake3::Hasher::new().update(&crate::protocol::encode(&seed)).finalize_xof();
    let mut next_id = || {
        let mut bytes = [0; 8];
        ids.fill(&mut bytes);
        u64::from_le_bytes(bytes)
    };
    let cluster = ClusterId(next_id());
    let member = |(address, rack): &(_, _)| ClusterMember::new(DiskId(next_id()), address, rack);
    let settings =
        ClusterSettings { nodes: nodes.len() as u32, replicas, raft_groups, ..manifest.settings };
    let first = ClusterMap::bootstrap(cluster, settings, nodes.iter().map(member).collect());
    let mut catalog = kore_model::Catalog { raft_groups, ..manifest.catalog.clone() };
    manifest.cluster_version.migrate(&mut catalog, first.cluster_version);
    ClusterMap {
        version: first.version + 1,
        catalog,
        last_name_id: manifest.last_name_id,
        users: manifest.users.clone(),
        node_keys: manifest.revoked_keys.clone(),
        ..first
    }
}

impl<'a> Restore<'a> {
    /// It needs `regrouping` exactly if the map has another layout than the backup.
    pub fn begin(
        repository: &'a Repository,
        manifest: &'a Manifest,
        map: &'a ClusterMap,
        regrouping: Option<Regrouping>,
        disks: Vec<NodeDisks>,
    ) -> Result<Self, Error> {
        assert_eq!(regrouping.is_some(), map.layout() != manifest.settings.layout());
        let mut nodes = Vec::new();
        for disks in disks {
            let events = EventStore::open(disks.events_disk.clone(), disks.events)?;
            events.claim(map.cluster.0)?;
            events.store_as_copies();
            let held = map.layout().groups().zip(&map.placements);
            for (group, _) in held.filter(|(_, it)| it.is_held_by(disks.node)) {
                for (log, copy) in manifest.streams_of(group, map.layout()) {
                    let EventLogId { stream, partition } = log;
                    events.extend_to(stream, partition, copy.end);
                    let mut hole = events.hole(stream, partition, Offset(0)..copy.end);
                    events.skip_dropped(&mut hole, copy.start);
                }
            }
            let streams = || manifest.catalog.streams.values();
            let retention = |id| streams().find(|it| it.id == id).map(|it| it.retention);
            events.follow_retention(retention)?;
            let checkpoints = Checkpoints::open(disks.disk.clone())?;
            checkpoints.claim(map.cluster.0)?;
            nodes.push((disks, checkpoints, events));
        }
        let (written, streams) =
            (Mutex::default(), manifest.catalog.retentions().into_keys().collect());
        let deleted_at = Mutex::default();
        Ok(Self {
            repository,
            manifest,
            map,
            nodes,
            written,
            deleted_at,
            streams,
            regrouping,
            tier: None,
        })
    }

    /// Has old events go to this store, which must have been [claimed](crate::claim_tier).
    pub fn with_tier(self, tier: Option<&'a dyn ObjectStore>) -> Self {
        self.nodes.iter().for_each(|(.., events)| events.set_has_store(tier.is_some()));
        Self { tier, ..self }
    }

    /// The groups of which these nodes hold a replica.
    pub fn groups(&self) -> Vec<RaftGroupId> {
        let all = self.map.layout().groups();
        all.filter(|&group| self.holders(group).next().is_some()).collect()
    }

    /// Verifies one group, and writes it for each node that holds it. This computes and blocks
    /// at length, so give each concurrent call a thread.
    pub async fn write_group(&self, group: RaftGroupId) -> Result<Verified, Error> {
        let mut state = self.load_group(group).await?;
        state.leave_cluster();
        let verified = self.begin_group(&mut state).await?;
        self.end_group(&mut state).map(|()| verified)
    }

    /// Loads the group's state, and writes the events that are not in the base. Unless it is regrouped,
    /// the state is exactly a replica's, fence and all, so later entries apply as in the old cluster.
    pub(crate) async fn load_group(&self, group: RaftGroupId) -> Result<RaftGroupState, Error> {
        let Self { repository, manifest, .. } = self;
        let store = |change| self.store_new_events(group, &self.streams, &change);
        match &self.regrouping {
            Some(it) => it.build(repository, manifest, (group, self.map.layout()), store).await,
            None => load_state(repository, manifest, group, store).await,
        }
    }

    /// Writes the base's events, and all but the end of the group's checkpoint.
    pub(crate) async fn begin_group(&self, state: &mut RaftGroupState) -> Result<Verified, Error> {
        let verified = Verified::of(self.manifest, state);
        for (log, copy) in self.manifest.streams_of(state.id(), self.map.layout()) {
            self.write_events(log, copy, state).await?;
        }
        self.save(state, true).map(|_| verified)
    }

    /// Ends the group's checkpoint, and makes it and the events durable. A file must have no earlier
    /// end, because a peer that fetches it could stop there.
    pub(crate) fn end_group(&self, state: &mut RaftGroupState) -> Result<(), Error> {
        // The old cluster may have accepted a gap after the cut, or regained its events after the base.
        for (log, copy) in self.manifest.streams_of(state.id(), self.map.layout()) {
            copy.gaps.iter().for_each(|gap| _ = state.accept_gap(log, gap.clone()));
        }
        self.save(state, false)?;
        let end =
            Vec::from_iter(state.checkpoint_slice(usize::MAX).blocks.into_iter().map(Bytes::from));
        for (_, checkpoints, events) in self.holders(state.id()) {
            checkpoints.save(state.id(), false, &end, true)?;
            events.sync_all(state.next_offsets().keys())?;
        }
        self.written.lock().expect("none panics").insert(state.id(), (state.term(), state.time()));
        Ok(())
    }

    /// Writes the rows that have changed, or all to a new file if `is_fresh`. Returns their size.
    pub(crate) fn save(&self, state: &mut RaftGroupState, is_fresh: bool) -> Result<usize, Error> {
        if is_fresh {
            state.start_full_checkpoint();
        }
        let (group, mut bytes) = (state.id(), 0);
        let (mut is_first, mut is_last) = (is_fresh, false);
        while !is_last {
            let slice;
            (slice, is_last) = state.unfinished_slice(SLICE_BYTES);
            let blocks: Vec<_> = slice.blocks.into_iter().map(Bytes::from).collect();
            for (_, checkpoints, _) in self.holders(group) {
                checkpoints.save(group, is_first, &blocks, false)?;
            }
            (bytes, is_first) = (bytes + blocks.iter().map(Bytes::len).sum::<usize>(), false);
        }
        Ok(bytes)
    }

    /// Stores the events that an entry has published, and deletes those that it has expired, if they are the
    /// group's. A node learns of every other change from the state.
    pub(crate) fn store_new_events(
        &self,
        group: RaftGroupId,
        streams: &BTreeSet<StreamId>,
        change: &EventsChange,
    ) -> Result<(), Error> {
        let log = match *change {
            EventsChange::Publish { stream, partition, .. }
            | EventsChange::DeleteBefore { stream, partition, .. } => {
                EventLogId { stream, partition }
            }
            EventsChange::PublishBundle { log, .. } => log,
            EventsChange::Resume { .. }
            | EventsChange::Truncate { .. }
            | EventsChange::KeepShared { .. }
            | EventsChange::Epoch { .. }
            | EventsChange::Tier { .. }
            | EventsChange::Ages { .. }
            | EventsChange::Unpublish { .. }
            | EventsChange::Cut { .. }
            | EventsChange::Discard { .. } => return Ok(()),
        };
        if self.map.layout().group_of(log.partition) == group && streams.contains(&log.stream) {
            for (disks, _, events) in self.holders(group) {
                events.apply(change, Timestamp::default)?;
                events.flush_if_due()?;
                let mut deleted_at = self.deleted_at.lock().expect("none panics");
                let (last, now) =
                    (deleted_at.entry(disks.node).or_default(), events.appended_bytes());
                if now - *last >= REPLAYED_BYTES_PER_DELETION {
                    *last = now;
                    events.maintain()?;
                }
            }
        }
        Ok(())
    }

    /// Writes one stream partition's events to the tier if that takes them, and otherwise to the disks.
    async fn write_events(
        &self,
        log @ EventLogId { stream, partition }: EventLogId,
        copy: &StreamBackup,
        state: &mut RaftGroupState,
    ) -> Result<(), Error> {
        let group = state.id();
        let start = state.start_offset(log).unwrap_or_default().max(copy.start_at_cut);
        let mut writer = self
            .tier
            .and_then(|store| TierWriter::new(store, self.map, (stream, partition), start));
        load_events(self.repository, self.manifest, group, copy, async |offsets, contents| {
            if let Some(writer) = &mut writer {
                return writer.push(offsets.start, contents).await;
            } else if offsets.end <= start {
                return Ok(());
            }
            for (.., events) in self.holders(group) {
                let mut hole = events.hole(stream, partition, offsets.clone());
                events.fill(&mut hole, contents.clone())?;
                assert!(hole.offsets.is_empty(), "the record batches have been verified");
            }
            Ok(())
        })
        .await?;
        let objects = if let Some(writer) = writer { writer.finish().await? } else { Vec::new() };
        assert!(
            objects.iter().all(|it| state.add_object(log, *it)),
            "they follow the start offset"
        );
        for (.., events) in self.holders(group) {
            events.update_tier(partition, &TierUpdate::Replaced(stream, objects.clone()));
            // The log since the base may have deleted more than the base has.
            events.delete_before(stream, partition, start);
        }
        Ok(())
    }

    /// Writes each node's log, once all of [`Self::groups`] have been written. It remains for
    /// the caller to give each directory its identity.
    pub fn finish(self) -> Result<(), Error> {
        self.write_logs(self.manifest, self.map)
    }

    pub(crate) fn write_logs(&self, manifest: &Manifest, map: &ClusterMap) -> Result<(), Error> {
        let written = self.written.lock().expect("none panics");
        let term_of = |id| written[&id].0;
        // A cluster that began its time from the wall clocks would age everything by the time since the cut.
        let reached = written.values().map(|&(_, time)| time).max().unwrap_or_default();
        let by_logs = TimeOrigin { reached, behind: TimeOrigin::IN_DOUBT, ..TimeOrigin::default() };
        let time = manifest.time.or((reached > Timestamp(0)).then_some(by_logs));
        let time = time.map(|time| (time, manifest.cluster_version));
        for (disks, _, events) in &self.nodes {
            assert!(
                events.holes().iter().all(|it| self.is_gap_of_base(it)),
                "every group has been written"
            );
            events.maintain()?;
            let chunk = kore_node::restored_log(map, disks.node, time, term_of);
            Wal::open(disks.disk.clone(), disks.wal)?.flush(chunk.as_slice())?;
        }
        Ok(())
    }

    fn is_gap_of_base(&self, &Hole { stream, partition, ref offsets, .. }: &Hole) -> bool {
        let layout = self.map.layout();
        self.manifest.streams_of(layout.group_of(partition), layout).any(|(log, copy)| {
            log == EventLogId { stream, partition } && copy.past_gap(offsets.start) >= offsets.end
        })
    }

    pub(crate) fn holders(
        &self,
        group: RaftGroupId,
    ) -> impl Iterator<Item = &(NodeDisks, Checkpoints, EventStore)> {
        let placement = &self.map.placements[group.0 as usize];
        self.nodes.iter().filter(|(disks, ..)| placement.is_held_by(disks.node))
    }
}
