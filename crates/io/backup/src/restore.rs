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
use kore_partition::Partition;
use kore_storage::{Checkpoints, Disk, EventStore, EventStoreConfig, StoreTime, Wal, WalConfig};
use object_store::ObjectStore;

use crate::load::{load_events, load_state};
use crate::manifest::StreamBackup;
use crate::tiering::TierWriter;
use crate::{Error, Manifest, Regrouping, Repository, Verified};

const SLICE_BYTES: usize = 4 << 20;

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
    repository: &'a Repository,
    manifest: &'a Manifest,
    map: &'a ClusterMap,
    nodes: Vec<(NodeDisks, Checkpoints, EventStore)>,
    /// The last term and time of each group that has been written.
    written: Mutex<BTreeMap<RaftGroupId, (Term, Timestamp)>>,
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
    ClusterMap {
        version: first.version + 1,
        catalog: kore_model::Catalog { raft_groups, ..manifest.catalog.clone() },
        last_name_id: manifest.last_name_id,
        users: manifest.users.clone(),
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
            let held = map.layout().groups().zip(&map.placements);
            for (group, _) in held.filter(|(_, it)| it.is_held_by(disks.node)) {
                for (log, copy) in manifest.streams_of(group, map.layout()) {
                    let EventLogId { stream, partition } = log;
                    events.extend_to(stream, partition, copy.end);
                    let mut hole = events.hole(stream, partition, Offset(0)..copy.end);
                    events.skip_dropped(&mut hole, copy.start);
                }
            }
            // This deletes nothing. It saves each log start offset, and sets the size of segments.
            let streams = || manifest.catalog.streams.values();
            let retention = |id| streams().find(|it| it.id == id).map(|it| it.retention);
            events.apply_retention(StoreTime::default(), retention)?;
            let checkpoints = Checkpoints::open(disks.disk.clone())?;
            checkpoints.claim(map.cluster.0)?;
            nodes.push((disks, checkpoints, events));
        }
        let (written, streams) = (Mutex::default(), map.catalog.retentions().into_keys().collect());
        Ok(Self { repository, manifest, map, nodes, written, streams, regrouping, tier: None })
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
        let (Self { repository, manifest, .. }, layout) = (self, self.map.layout());
        let store = |change| self.store_new_events(group, &change);
        let mut state = match &self.regrouping {
            Some(it) => it.build(repository, manifest, (group, layout), store).await?,
            None => load_state(repository, manifest, group, store).await?.into_restored(),
        };
        let verified = Verified::of(manifest, &state);
        self.written.lock().expect("none panics").insert(group, (state.term(), state.time()));
        for (log, copy) in manifest.streams_of(group, layout) {
            self.write_events(log, copy, &mut state).await?;
        }
        for (.., events) in self.holders(group) {
            state.next_offsets().keys().try_for_each(|it| events.sync(it.stream, it.partition))?;
        }
        let (mut is_first, mut is_complete) = (true, false);
        while !is_complete {
            let slice = state.checkpoint_slice(SLICE_BYTES);
            let blocks: Vec<_> = slice.blocks.into_iter().map(Bytes::from).collect();
            for (_, checkpoints, _) in self.holders(group) {
                checkpoints.save(group, is_first, &blocks, slice.is_complete)?;
            }
            (is_first, is_complete) = (false, slice.is_complete);
        }
        Ok(verified)
    }

    /// Stores the events that an entry has published, if they are the group's. A node learns of every
    /// other change from the state.
    fn store_new_events(&self, group: RaftGroupId, change: &EventsChange) -> Result<(), Error> {
        if let EventsChange::Publish { stream, partition, .. } = *change
            && self.map.layout().group_of(partition) == group
            && self.streams.contains(&stream)
        {
            for (.., events) in self.holders(group) {
                events.apply(change, Timestamp::default)?;
            }
        }
        Ok(())
    }

    /// Writes one stream partition's events to the tier if that takes them, and otherwise to the disks.
    async fn write_events(
        &self,
        log @ EventLogId { stream, partition }: EventLogId,
        copy: &StreamBackup,
        state: &mut Partition,
    ) -> Result<(), Error> {
        let group = state.id();
        let start = state.start_offset(log).unwrap_or_default();
        let mut writer = self
            .tier
            .and_then(|store| TierWriter::new(store, self.map, (stream, partition), start));
        load_events(self.repository, self.manifest, group, copy, async |offsets, contents| {
            if let Some(writer) = &mut writer {
                return writer.push(offsets.start, contents).await;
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
        let written = self.written.into_inner().expect("none panics");
        let term_of = |id| written[&id].0;
        // A cluster that began its time from the wall clocks would age everything by the time since the cut.
        let reached = written.values().map(|&(_, time)| time).max().unwrap_or_default();
        let by_logs = TimeOrigin { reached, behind: TimeOrigin::IN_DOUBT, ..TimeOrigin::default() };
        let time = self.manifest.time.or((reached > Timestamp(0)).then_some(by_logs));
        let time = time.map(|time| (time, self.manifest.cluster_version));
        for (disks, _, events) in &self.nodes {
            assert!(events.holes().is_empty(), "every group has been written");
            let chunk = kore_node::restored_log(self.map, disks.node, time, term_of);
            Wal::open(disks.disk.clone(), disks.wal)?.flush(chunk.as_slice())?;
        }
        Ok(())
    }

    fn holders(
        &self,
        group: RaftGroupId,
    ) -> impl Iterator<Item = &(NodeDisks, Checkpoints, EventStore)> {
        let placement = &self.map.placements[group.0 as usize];
        self.nodes.iter().filter(|(disks, ..)| placement.is_held_by(disks.node))
    }
}
