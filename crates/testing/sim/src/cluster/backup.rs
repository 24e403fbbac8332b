//! The hosts' side of backups: reading a running process's files, and starting a cluster from
//! restored disks.

use std::future::ready;
use std::sync::Arc;

use futures::FutureExt;
use kore_backup::NodeDisks;
use kore_backup::protocol::{HoldEvents, LeaseTicket, NodeResponse, ReadEvents, ReadFile, stored};
use kore_control::{ClusterMap, Grantor, MetadataChange, SiteLeaseId, StandbyChange};
use kore_model::PartitionId;
use kore_node::{CheckpointCursor, Input, SnapshotChunk, WorkerId};
use kore_storage::{CheckpointPosition, WalConfig};

use super::host::HostState;
use super::{Cluster, Host, HostId, events};
use crate::rng::SimRng;
use crate::{Shape, Time};

impl Cluster {
    /// A cluster that has `map` and empty disks, and has not been started. Returns the disks too,
    /// for a restore to write.
    pub(crate) fn for_restore(
        shape: Shape,
        map: &ClusterMap,
        now: Time,
        rng: SimRng,
    ) -> (Self, Vec<NodeDisks>) {
        let (mut hosts, mut disks) = (Vec::new(), Vec::new());
        for (node, member) in map.nodes() {
            let host = Host { identity: Some((node, map.clone())), ..Host::new(member.disk) };
            disks.push(NodeDisks {
                node,
                disk: Arc::new(host.disk.clone()),
                events_disk: Arc::new(host.events_disk.clone()),
                wal: WalConfig { segment_bytes: shape.segment_bytes },
                events: events::CONFIG,
            });
            hosts.push(host);
        }
        // For clones.
        hosts.push(Host { state: HostState::OutOfService, ..Host::new(kore_control::DiskId(0)) });
        let mut cluster = Self::of_hosts(shape, rng, hosts, map.clone());
        cluster.schedule.skip_to(now);
        (cluster, disks)
    }

    pub(crate) fn change_standby(
        &mut self,
        host: HostId,
        token: u64,
        change: StandbyChange,
    ) -> NodeResponse {
        if self.running(host).map.standby.has(&change) {
            return NodeResponse::Done;
        }
        self.alter_cluster(host, token, MetadataChange::Standby(change));
        NodeResponse::Unavailable
    }

    pub fn ticket(&mut self, host: HostId) -> LeaseTicket {
        LeaseTicket { issuer: self.running(host).incarnation.0, issued: self.clocks(host).instant }
    }

    pub fn grant_site_lease(
        &mut self,
        host: HostId,
        token: u64,
        ticket: LeaseTicket,
        grantor: Grantor,
    ) -> NodeResponse {
        if ticket.issuer != self.ticket(host).issuer {
            return NodeResponse::Unavailable;
        }
        self.post(
            host,
            WorkerId::SYSTEM,
            Input::GrantSiteLease { as_of: ticket.issued, grantor: grantor.clone().into() },
        );
        match grantor {
            Grantor::Follower(it) => {
                self.change_standby(host, token, StandbyChange::RequireLease(it))
            }
            _ if self.running(host).map.standby.admitting(&grantor).is_some() => NodeResponse::Done,
            Grantor::Standby { .. } => NodeResponse::Unavailable,
        }
    }

    pub(crate) fn needs_lease(&mut self, host: HostId, id: SiteLeaseId) -> NodeResponse {
        NodeResponse::NeedsLease(self.running(host).map.standby.lease(id).is_some())
    }

    pub(crate) fn read_file(&mut self, host: HostId, read: ReadFile) -> NodeResponse {
        let (process, group, mut is_lost) = (self.running(host), read.group, false);
        let response = read.answer(|from| {
            let from = from.map(|it| CheckpointPosition { file: it.file, offset: it.offset });
            let read = process.checkpointer.files.read(group, from, 1);
            let (blocks, at) = read.inspect_err(|error| is_lost = error.is_damage()).ok()??;
            let next = CheckpointCursor { file: at.file, offset: at.offset };
            Some(SnapshotChunk { blocks, next })
        });
        if is_lost {
            let worker = process.worker_of(group.into());
            self.post(host, worker, Input::CheckpointLost { group });
        }
        response
    }

    pub(crate) fn hold_events(&mut self, host: HostId, hold: HoldEvents) -> NodeResponse {
        let process = self.running(host);
        hold.answer(&process.events, process.time_origin)
    }

    pub(crate) fn stored_offsets(&mut self, host: HostId, partition: PartitionId) -> NodeResponse {
        stored(&self.running(host).events, partition)
    }

    pub(crate) fn read_events(&mut self, host: HostId, read: ReadEvents) -> NodeResponse {
        self.fill_holes(host);
        let events = &self[host].process().expect("only a process is asked").events;
        let page =
            |from, bytes| ready(self.tier_page(host, (read.stream, read.partition), from, bytes));
        let local = read.answer(events).unwrap_or(NodeResponse::Unavailable);
        let answer = read.answer_from_tier(events, local, page, Default::default).now_or_never();
        answer.expect("it awaits only what is ready")
    }
}
