//! Serves `NodeStatus`: the state of this node and its replicas, as `kore cluster status` reads it.

use std::collections::{BTreeMap, BTreeSet};

use kore_model::RaftGroupId;
use kore_node::WorkerStatus;
use kore_wire::{NodeStatus, ReplicaStatus};
use rustix::time::{ClockId, clock_gettime};

use super::Api;
use crate::os::machine;

impl Api {
    pub async fn status(&self) -> NodeStatus {
        let node = &self.node;
        let statuses = self.worker_statuses().await;
        let largest = self.largest(&statuses);
        // Read this after the statuses, so that a replica that has just finished restoring has its
        // holes counted.
        let mut missing = BTreeMap::new();
        let gaps = self.fanout.awaited_gaps().into_iter();
        let gaps = gaps.map(|it| (it.partition, it.offsets.end.0 - it.offsets.start.0));
        for (partition, count) in gaps.chain(node.events.missing_events()) {
            *missing.entry(node.layout.group_of(partition)).or_default() += count;
        }
        let transfers: Vec<_> = statuses.iter().map(|status| status.transfer_stats).collect();
        let any = |holds: fn(&WorkerStatus) -> bool| statuses.iter().any(holds);
        let (disk_is_hung, disk_is_full, is_stopping) =
            (any(|it| it.disk_is_hung), any(|it| it.disk_is_full), any(|it| it.is_stopping));
        let mut silent_peers = BTreeSet::from_iter(node.undialable_peers.lock().clone());
        silent_peers.extend(statuses.iter().flat_map(|it| &it.silent_peers));
        let slowness = statuses.iter().find_map(|it| it.slowness);
        let synced_map_version = statuses.iter().find_map(|it| it.synced_map_version).unwrap_or(0);
        let replicas = statuses.into_iter().flat_map(|status| status.replicas);
        let mut replicas: Vec<_> =
            replicas.map(|replica| replica_status(replica, &missing)).collect();
        replicas.sort_unstable_by_key(|replica| replica.group);
        // Two shards report a partition while it migrates from one to the other.
        replicas.dedup_by_key(|replica| replica.group);
        let cpu = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        let (gauges, expiry) = (self.gauges.read(), node.security.certificate_expiry());
        NodeStatus {
            node: node.id,
            replicas,
            cpu,
            peak_rss_bytes: machine::peak_rss_bytes().unwrap_or(0),
            memory: gauges.memory,
            disk: gauges.disk,
            clocks: node.view.clocks(),
            transferred_bytes: transfers.iter().map(|transfer| transfer.bytes).sum(),
            transfers_finished: transfers.iter().map(|transfer| transfer.finished).sum(),
            transfers_restarted: transfers.iter().map(|transfer| transfer.restarted).sum(),
            disk_is_hung,
            disk_is_full,
            is_stopping,
            silent_peers: silent_peers.into_iter().collect(),
            slowness,
            synced_map_version,
            tier: self.fanout.tier.as_ref().map(|tier| tier.status()),
            largest,
            certificate_expires: expiry.filter(|it| it.is_near()).map(|it| it.at.into()),
            uncounted_streams: self.uncounted_streams(),
            full_streams: self.gauges.full_streams.lock().iter().copied().collect(),
        }
    }
}

fn replica_status(
    replica: kore_node::LocalReplicaStatus,
    missing: &BTreeMap<RaftGroupId, u64>,
) -> ReplicaStatus {
    let missing = replica.group.data_group().and_then(|group| missing.get(&group));
    ReplicaStatus {
        group: replica.group,
        leader: replica.leader,
        term: replica.term,
        last_index: replica.last_index,
        applied_index: replica.applied_index,
        voters: replica.voters,
        learners: replica.learners,
        waiting_for: replica.waiting_for,
        keys: replica.keys,
        request_ids: replica.request_ids,
        intents: replica.intents,
        restoring: replica.restoring,
        on_probation: replica.on_probation,
        lacks_memory: replica.lacks_memory,
        has_keys_in_doubt: replica.has_keys_in_doubt,
        refused_numbers: replica.refused_numbers,
        serving: replica.serving,
        silent_voters: replica.silent_voters,
        lagging_voters: replica.lagging_voters,
        promotable_learners: replica.promotable_learners,
        missing_events: missing.copied().unwrap_or(0),
        bytes: replica.bytes,
        oldest_intent: replica.oldest_intent,
        torn_batches: replica.torn_batches,
        is_fenced: replica.is_fenced,
        records: replica.records,
        moves: replica.moves,
        requests: replica.requests,
        recovery: replica.recovery,
    }
}
