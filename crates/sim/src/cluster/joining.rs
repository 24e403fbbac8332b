//! A host that has lost its disk comes back as a new member.

use std::time::Duration;

use kore_control::{Amendment, ClusterMap, DiskId};
use kore_node::{DiskState, Incarnation};
use kore_storage::MemoryDisk;
use tracing::info;

use super::host::Life;
use super::{Cluster, Due, HostId};

const PAUSE: Duration = Duration::from_millis(150);

impl Cluster {
    /// Kills the host's process, and gives it an empty disk.
    pub fn wipe_disk(&mut self, host: HostId) {
        self.kill(host);
        info!("{host} gets an empty disk");
        let disk_id = DiskId(self.chance.bits());
        let host = &mut self[host];
        (host.disk, host.disk_id, host.identity) = (MemoryDisk::new(), disk_id, None);
        host.events_disk = MemoryDisk::new();
    }

    pub(super) fn begin_joining(&mut self, host: HostId) {
        // A process knows its disk to be new only if it is the first to run on it.
        let disk = self.chance.pick(&[DiskState::New, DiskState::New, DiskState::Intact]);
        let incarnation = Incarnation(self.chance.bits());
        self[host].life = Life::Joining { incarnation, disk };
        self.agenda.after(Duration::ZERO, Due::Join(host, incarnation));
    }

    /// Adopts a peer's map if that has our disk, and else asks every peer to admit it.
    pub(super) fn try_to_join(&mut self, host: HostId) {
        let Life::Joining { incarnation, disk } = self[host].life else { return };
        let disk_id = self[host].disk_id;
        for peer in self.hosts() {
            let is_reachable = self.network.joins(host.into(), peer.into());
            let Some(process) = self[peer].process().filter(|p| is_reachable && !p.is_paused)
            else {
                continue;
            };
            if let Some(node) = process.map.node_with_disk(disk_id) {
                info!("{host} joins as node {node}");
                self[host].identity = Some((node, ClusterMap::clone(&process.map)));
                self[host].life = Life::Idle;
                return self.boot(host, disk);
            }
            let amendment = Amendment::Join {
                disk: disk_id,
                address: host.to_string(),
                rack: self.shape.rack(host),
            };
            self.amend(peer, incarnation.0, amendment);
        }
        self.agenda.after(PAUSE, Due::Join(host, incarnation));
    }
}
