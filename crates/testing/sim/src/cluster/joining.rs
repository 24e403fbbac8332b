//! How a host with an empty disk joins the cluster, and how volumes are wiped, unmounted and
//! mounted.
//!
//! The operator runs `kore cluster replace` as soon as a disk is wiped, and for a late volume only
//! by [mistake](super::Host::is_taken_for_lost).

use std::mem::{replace, take};
use std::time::Duration;

use kore_control::{ClusterMap, ClusterMember, DiskId, ReplicaReports};
use kore_model::NodeId;
use kore_node::{DiskLocation, DiskState, Epochs, Incarnation};
use kore_storage::MemoryDisk;
use tracing::info;

use super::host::HostState;
use super::{Cluster, Due, HostId};

const RETRY_PERIOD: Duration = Duration::from_millis(150);
/// In a larger cluster, only the control group's nodes are asked for admission.
const ASK_ALL_MAX: usize = 16;

/// All that a data directory holds, while it is not mounted.
#[derive(Clone)]
pub(super) struct Volume {
    disk: MemoryDisk,
    events_disk: MemoryDisk,
    disk_id: DiskId,
    identity: Option<(NodeId, ClusterMap)>,
    epochs: Epochs,
    location: Option<DiskLocation>,
}

impl Cluster {
    /// Kills the host's process, and gives it an empty disk.
    pub fn wipe_disk(&mut self, host: HostId) {
        self.take_volume(host);
        self[host].has_only_been_killed = false;
    }

    /// Like [`Self::wipe_disk`], but keeps the old disk for [`Self::mount`].
    pub fn unmount(&mut self, host: HostId) {
        let volume = self.take_volume(host);
        assert!(self[host].unmounted.replace(volume).is_none(), "{host} has one volume");
    }

    /// If the host has a volume that is not mounted, kills its process and mounts that.
    pub fn mount(&mut self, host: HostId) {
        if let Some(volume) = self[host].unmounted.take() {
            info!("{host}'s volume is mounted");
            self[host].is_taken_for_lost = false;
            self.put_volume(host, volume);
        }
    }

    pub(super) fn copy_volume(&self, host: HostId) -> Volume {
        let host = &self[host];
        Volume {
            disk: host.disk.copy(),
            events_disk: host.events_disk.copy(),
            disk_id: host.disk_id,
            identity: host.identity.clone(),
            epochs: host.epochs.clone(),
            location: host.location,
        }
    }

    pub(super) fn put_volume(&mut self, host: HostId, volume: Volume) {
        self.kill(host);
        let host = &mut self[host];
        (host.disk, host.events_disk) = (volume.disk, volume.events_disk);
        (host.disk_id, host.identity) = (volume.disk_id, volume.identity);
        (host.epochs, host.location) = (volume.epochs, volume.location);
    }

    fn take_volume(&mut self, host: HostId) -> Volume {
        self.kill(host);
        info!("{host} gets an empty disk");
        let disk_id = DiskId(self.rng.bits());
        let host = &mut self[host];
        Volume {
            disk: replace(&mut host.disk, MemoryDisk::new()),
            events_disk: replace(&mut host.events_disk, MemoryDisk::new()),
            disk_id: replace(&mut host.disk_id, disk_id),
            identity: host.identity.take(),
            epochs: take(&mut host.epochs),
            location: host.location.take(),
        }
    }

    pub(super) fn begin_joining(&mut self, host: HostId) {
        self.begin_joining_after(host, Duration::ZERO);
    }

    pub(super) fn begin_joining_after(&mut self, host: HostId, delay: Duration) {
        // A process knows its disk to be new only if it is the first to run on it.
        let disk = self.rng.pick(&[DiskState::New, DiskState::New, DiskState::Intact]);
        let incarnation = Incarnation(self.rng.bits());
        self[host].state = HostState::Joining { incarnation, disk };
        self.schedule.after(delay, Due::Join(host, incarnation));
    }

    /// Adopts a peer's map if that has our disk, and else asks to be admitted.
    pub(super) fn try_to_join(&mut self, host: HostId) {
        let HostState::Joining { incarnation, disk } = self[host].state else { return };
        if let Some(map) = self.newest_map_in_reach(host) {
            if let Some(node) = map.node_with_disk(self[host].disk_id) {
                info!("{host} joins as node {node}");
                self[host].identity = Some((node, map));
                self[host].state = HostState::Idle;
                return self.boot(host, disk);
            }
            self.seek_admission(host, &map);
        }
        self.schedule.after(RETRY_PERIOD, Due::Join(host, incarnation));
    }

    /// The members whose disks have been wiped, and which have yet to be replaced. A replacement counts
    /// only if a running node knows of it, since the one leader that applied it may have lost its map.
    pub(crate) fn lost_disks(&self) -> Vec<NodeId> {
        let is_lost = |node: NodeId, member: &ClusterMember| {
            let host = &self[self.host_of(node)];
            host.disk_id != member.disk && !host.has_unmounted_volume()
        };
        let maps = || self.hosts().filter_map(|host| Some(&self[host].process()?.map));
        let is_unknown = |node| self.map.is_replaced(node) && !maps().any(|it| it.is_retired(node));
        let members = self.map.nodes().chain(
            self.map.members.iter().map(|(&node, it)| (node, it)).filter(|it| is_unknown(it.0)),
        );
        members.filter(|&(node, it)| is_lost(node, it)).map(|(node, _)| node).collect()
    }

    fn seek_admission(&mut self, host: HostId, map: &ClusterMap) {
        let me = ClusterMember::new(self[host].disk_id, host.to_string(), self.shape.rack(host));
        let is_ordered = self[host].is_taken_for_lost || !self[host].has_unmounted_volume();
        if !is_ordered && map.node_at(&me.address).is_some() {
            return info!("{host} waits for its volume");
        }
        let nodes = map.nodes_to_poll(&me.address).into_iter();
        let reports: ReplicaReports =
            nodes.filter_map(|node| Some((node, self.ask(host, node)?))).collect();
        match map.admission(me, &reports) {
            Ok(change) => {
                let token = self.rng.bits();
                let mut peers = self.peers_in_reach(host);
                if map.ring.len() > ASK_ALL_MAX {
                    peers.retain(|&it| map.control.holders().any(|node| self.host_of(node) == it));
                }
                for peer in peers {
                    self.alter_cluster(peer, token, change.clone());
                }
            }
            Err(why) => info!("{host} is not admitted: {why}"),
        }
    }

    fn newest_map_in_reach(&self, host: HostId) -> Option<ClusterMap> {
        let peers = self.peers_in_reach(host).into_iter().filter_map(|peer| self[peer].process());
        peers.map(|it| &*it.map).max_by_key(|map| map.version).cloned()
    }

    fn peers_in_reach(&self, host: HostId) -> Vec<HostId> {
        let answers = |&peer: &HostId| {
            self[peer].process().is_some_and(|process| !process.is_paused)
                && self.network.joins(host.into(), peer.into())
        };
        self.hosts().filter(answers).collect()
    }
}
