//! Serves `GET /metrics`. `docs/monitoring.md` lists the metrics, and a test checks that list.
//!
//! - A node reports on itself alone, so that a scrape works when no other node does.
//! - No metric has a series for each partition or peer, so a scrape does not grow with the cluster.
//!
//! See `journal/metrics.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use kore_control::QuotaShares;
use kore_model::{Collection, Share};
use kore_storage::WrittenBytes;
use kore_wire::{CollectionSizes, NodeStatus, ReplicaStatus, TierStatus};
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::timeout;

use super::{GatewayState, vitals};
use crate::api::Api;
use crate::api::lag::GroupLag;
use crate::metrics::exposition::{self, Exposition};
use crate::metrics::{
    Distribution, KINDS, OUTCOMES, REASONS, SOCKET_KINDS, all_threads, process, total,
    total_distribution,
};
use crate::os::clock;
use crate::shared::bulk::BulkBudget;

/// After this long, the metrics that come from the workers are left out, so that a stuck worker
/// does not block the others.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn scrape(gateway: GatewayState) -> impl IntoResponse {
    let mut out = Exposition::default();
    out.gauge("kore_build_info", "The version that the node runs.")
        .labelled(&[("version", env!("CARGO_PKG_VERSION"))], 1);
    vitals::write(&mut out, gateway.api().ok());
    if let Ok(api) = gateway.api() {
        let status = timeout(STATUS_TIMEOUT, api.status());
        let workers = timeout(STATUS_TIMEOUT, api.worker_statuses());
        let (status, workers, lags) = tokio::join!(status, workers, api.group_lags());
        if let Ok(workers) = workers {
            bulk(&mut out, &api.node.bulk);
            relays(&mut out, api);
            sizes(&mut out, api, &api.held_sizes(&workers));
        }
        cluster(&mut out, api);
        certificate(&mut out, api.node.security.certificate_expiry());
        if let Ok(status) = &status {
            replicas(&mut out, status);
            tier(&mut out, &status.tier.clone().unwrap_or_default());
            problems(&mut out, api, status);
        }
        groups(&mut out, &lags);
    }
    let counted = tokio::task::spawn_blocking(move || {
        requests(&mut out);
        disk_and_network(&mut out);
        threads(&mut out);
        out.finish()
    });
    ([(CONTENT_TYPE, exposition::CONTENT_TYPE)], counted.await.expect("a panic ends the process"))
}

fn requests(out: &mut Exposition) {
    out.counter("kore_requests_total", "Requests that a worker answered, over any protocol.");
    for (k, kind) in KINDS.into_iter().enumerate() {
        for (o, outcome) in OUTCOMES.into_iter().enumerate() {
            out.labelled(&[("kind", kind), ("outcome", outcome)], total(|it| &it.requests[k][o]));
        }
    }
    out.histogram(
        "kore_request_duration_seconds",
        "From a request's arrival in a worker's queue to its answer, if it was attempted.",
    );
    for (k, kind) in KINDS.into_iter().enumerate() {
        out.distribution(&[("kind", kind)], &total_distribution(|it| &it.latency[k]));
    }
    out.counter(
        "kore_requests_not_attempted_total",
        "Requests that were not attempted, by reason.",
    );
    for (r, reason) in REASONS.into_iter().enumerate() {
        out.labelled(&[("reason", reason)], total(|it| &it.not_attempted[r]));
    }
    out.counter("kore_events_appended_total", "Events that this node's replicas have stored.")
        .value(total(|it| &it.events_appended));
    out.counter("kore_elections_won_total", "Times that this node became a Raft group's leader.")
        .value(total(|it| &it.elections_won));
}

fn disk_and_network(out: &mut Exposition) {
    let syncs = total_distribution(|it| &it.syncs);
    out.histogram("kore_wal_sync_duration_seconds", "The time to write and sync one WAL flush.")
        .distribution(&[], &syncs);
    out.gauge("kore_wal_syncs_in_progress", "WAL flushes that have yet to finish.")
        .value(total(|it| &it.syncs_started).saturating_sub(syncs.count()));
    out.counter("kore_wal_written_bytes_total", "Bytes written to the WAL, without its framing.")
        .value(total(|it| &it.wal_bytes));
    out.counter("kore_file_written_bytes_total", "Bytes written to the data directory's files.");
    for (kind, bytes) in WrittenBytes::by_kind() {
        out.labelled(&[("kind", kind)], bytes.all());
    }
    out.counter("kore_file_allocated_bytes_total", "Written bytes that made a file longer.");
    for (kind, bytes) in WrittenBytes::by_kind() {
        out.labelled(&[("kind", kind)], bytes.allocated());
    }

    out.counter("kore_socket_bytes_total", "Bytes on framed connections, before encryption.");
    for (l, link) in SOCKET_KINDS.into_iter().enumerate() {
        out.labelled(&[("link", link), ("direction", "in")], total(|it| &it.received[l].bytes));
        out.labelled(&[("link", link), ("direction", "out")], total(|it| &it.sent[l].bytes));
    }
    out.counter("kore_socket_calls_total", "Reads and writes on framed connections.");
    for (l, link) in SOCKET_KINDS.into_iter().enumerate() {
        out.labelled(&[("link", link), ("direction", "in")], total(|it| &it.received[l].calls));
        out.labelled(&[("link", link), ("direction", "out")], total(|it| &it.sent[l].calls));
    }
    out.counter("kore_peer_messages_sent_total", "Messages for other nodes.")
        .value(total(|it| &it.peer_messages_sent));
    out.counter("kore_peer_writes_total", "Writes of partitions' messages to other nodes.")
        .value(total(|it| &it.peer_writes));
    if let Some(segments) = process::tcp_segments() {
        out.counter("kore_host_tcp_segments_total", "TCP packets of the whole network namespace.");
        for (direction, count) in ["in", "out", "retransmitted"].into_iter().zip(segments) {
            out.labelled(&[("direction", direction)], count);
        }
    }
}

fn threads(out: &mut Exposition) {
    out.counter("kore_thread_cpu_seconds_total", "CPU time, by the name of the threads.");
    for (thread, [user, system]) in process::cpu_by_thread() {
        out.labelled(&[("thread", &thread), ("mode", "user")], user);
        out.labelled(&[("thread", &thread), ("mode", "system")], system);
    }
    let mut workers = all_threads();
    workers.retain(|thread| thread.last_loop.get() > 0);
    let loops = workers.iter().map(|worker| {
        let mut loops = Distribution::default();
        loops.add(&worker.loops);
        ([("thread", &*worker.name)], loops)
    });
    let loops: Vec<_> = loops.collect();
    out.counter("kore_worker_loops_total", "Iterations of each worker's event loop.");
    for (labels, loops) in &loops {
        out.labelled(labels, loops.count());
    }
    out.counter("kore_worker_busy_seconds_total", "The time spent in event loop iterations.");
    for (labels, loops) in &loops {
        out.labelled(labels, loops.sum_micros as f64 / 1e6);
    }
    out.counter("kore_worker_inputs_total", "Requests and messages that the workers handled.");
    for worker in &workers {
        out.labelled(&[("thread", &worker.name)], worker.loop_inputs.get());
    }
    let in_use = workers.iter().filter(|it| it.name.contains("shard") && it.workers.get() > 0);
    out.gauge("kore_shard_threads", "Threads that run shards now.").value(in_use.count() as u64);
    out.histogram("kore_worker_loop_duration_seconds", "The duration of one event loop iteration.")
        .distribution(&[], &total_distribution(|it| &it.loops));

    let cpu: Duration = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
    out.counter("process_cpu_seconds_total", "CPU time of all threads.").value(cpu.as_secs_f64());
    out.gauge("process_resident_memory_bytes", "Resident memory.")
        .value(kore_heap::resident_bytes().unwrap_or(0));
    out.gauge("process_open_fds", "Open files and sockets.")
        .value(process::open_files().unwrap_or(0));
    out.gauge("process_max_fds", "The limit on open files and sockets.")
        .value(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX));
    out.gauge("kore_uptime_seconds", "The time since the process started.")
        .value(clock::instant().0 as f64 / 1e6);
}

fn cluster(out: &mut Exposition, api: &Api) {
    let (node, map) = (&api.node, api.node.view.map());
    out.gauge("kore_node_info", "The node's number and its cluster's ID.")
        .labelled(&[("node", &node.id.to_string()), ("cluster_id", &map.cluster.to_string())], 1);
    let silent = map.nodes().filter(|(_, member)| member.silent_since.is_some()).count();
    out.gauge("kore_cluster_nodes", "Members that are not retired, by this node's map.")
        .labelled(&[("state", "up")], map.nodes().count() - silent)
        .labelled(&[("state", "silent")], silent);
    out.gauge("kore_admitted_ratio", "The lowest share of gets that a group led here takes.")
        .value(f64::from(node.own_share().0) / f64::from(Share::ALL.0));
    out.counter("kore_leader_changes_total", "New leaders that this node's replicas have seen.")
        .value(node.view.elections());

    let readings = api.gauges.read();
    let gauges = [("memory", readings.memory), ("disk", readings.disk)];
    out.gauge("kore_resource_used_bytes", "Resident memory, and the size of the data directory.");
    for (resource, gauge) in gauges {
        out.labelled(&[("resource", resource)], gauge.used);
    }
    out.gauge("kore_resource_limit_bytes", "At 85% of this, batches that add data are refused.");
    for (resource, gauge) in gauges {
        out.labelled(&[("resource", resource)], gauge.limit);
    }
}

fn replicas(out: &mut Exposition, status: &NodeStatus) {
    let sum = |of: fn(&ReplicaStatus) -> u64| status.replicas.iter().map(of).sum::<u64>();
    out.gauge("kore_keys", "Keys in this node's replicas.").value(sum(|it| it.keys));
    out.gauge("kore_table_bytes", "The size of this node's rows and request IDs.")
        .value(sum(|it| it.bytes));
    out.gauge("kore_request_ids", "Request IDs that this node's replicas remember.")
        .value(sum(|it| it.request_ids));
    out.gauge("kore_intents", "Parts of undecided batches that hold locks here, or wait for them.")
        .value(sum(|it| it.intents));
    let oldest = status.replicas.iter().filter_map(|it| it.oldest_intent).max();
    out.gauge("kore_oldest_intent_age_seconds", "The age of the oldest intent here, or 0.")
        .value(oldest.unwrap_or_default().as_secs_f64());
    out.gauge("kore_torn_batches", "Batches that replicas here have found torn by old disks.")
        .value(sum(|it| it.torn_batches));
    out.gauge("kore_unapplied_entries", "Entries that are in the Raft logs and not yet applied.")
        .value(sum(|it| it.last_index.ahead_of(it.applied_index)));
    out.gauge("kore_replicas_recovering", "Replicas that do not yet count as a full copy.")
        .labelled(&[("step", "probation")], sum(|it| (!it.waiting_for.is_empty()).into()))
        .labelled(&[("step", "snapshot")], sum(|it| it.restoring.into()))
        .labelled(&[("step", "backfill")], sum(|it| (it.missing_events > 0).into()));
    out.gauge("kore_missing_events", "Events that this node has yet to copy from its peers.")
        .value(sum(|it| it.missing_events));
    out.counter("kore_snapshot_received_bytes_total", "Bytes of snapshots fetched from peers.")
        .value(status.transferred_bytes);
}

fn relays(out: &mut Exposition, api: &Api) {
    let (feeds, bytes) = api.fanout.rings.size();
    out.gauge("kore_relay_feeds", "The tails of other nodes from which this node serves readers.")
        .value(feeds);
    out.gauge("kore_relay_bytes", "The events that it keeps of them.").value(bytes);
}

fn bulk(out: &mut Exposition, budget: &BulkBudget) {
    out.gauge("kore_bulk_limit_bytes_per_second", "The limit on readers and catching up, or 0.")
        .value(budget.limit().unwrap_or(0));
    out.counter(
        "kore_bulk_wait_seconds_total",
        "How long readers and snapshots have waited for it.",
    )
    .value(budget.waited().as_secs_f64());
}

fn sizes(out: &mut Exposition, api: &Api, held: &CollectionSizes) {
    let (map, full) = (api.node.view.map(), api.gauges.full_streams.lock().clone());
    let size = |collection| held.get(&collection).copied().unwrap_or(0);
    out.gauge("kore_table_size_bytes", "The size of a table's rows on this node.");
    for (name, &id) in &map.catalog.tables {
        out.labelled(&[("table", name)], size(Collection::Table(id)));
    }
    let (streams, shares) = (&map.catalog.streams, QuotaShares::new(&map, api.node.id));
    out.gauge("kore_stream_size_bytes", "What a stream's events take on this node's disk.");
    for (name, stream) in streams {
        out.labelled(&[("stream", name)], size(Collection::Stream(stream.id)));
    }
    out.gauge("kore_stream_quota_bytes", "This node's share of a stream's quota.");
    for (name, share) in streams.iter().filter_map(|(name, it)| Some((name, shares.get(it.id)?))) {
        out.labelled(&[("stream", name)], share);
    }
    out.gauge("kore_streams_full", "Streams that have reached their quotas on this node.")
        .value(full.len());
}

fn tier(out: &mut Exposition, tier: &TierStatus) {
    out.gauge("kore_tier_objects", "Objects in the tier, of the partitions that this node leads.")
        .value(tier.objects);
    out.gauge("kore_tier_bytes", "Their events' bytes, and about how many have yet to go there.")
        .labelled(&[("state", "stored")], tier.stored_bytes)
        .labelled(&[("state", "pending")], tier.pending_bytes);
    out.gauge(
        "kore_tier_overdue_seconds",
        "The longest that a partition has had an upload due, or 0.",
    )
    .value(tier.overdue.as_secs_f64());
    out.counter("kore_tier_transferred_bytes_total", "Bytes uploaded, and served from the tier.")
        .labelled(&[("direction", "in")], tier.read_bytes)
        .labelled(&[("direction", "out")], tier.uploaded_bytes);
}

/// A node without certificates has no samples.
fn certificate(out: &mut Exposition, expiry: Option<kore_tls::CertificateExpiry>) {
    out.gauge("kore_certificate_left_seconds", "Until the certificate or its authority expires.");
    if let Some(expiry) = expiry {
        out.value(expiry.left().as_secs());
    }
    out.gauge("kore_certificate_warning_seconds", "With less left than this, the expiry is near.");
    if let Some(expiry) = expiry {
        out.value(expiry.warning.as_secs());
    }
}

fn problems(out: &mut Exposition, api: &Api, status: &NodeStatus) {
    let mut counts = BTreeMap::<String, usize>::new();
    for problem in kore_health::own_problems(&api.node.view.map(), status) {
        // Label each problem with the name that `kore cluster status --json` gives it.
        if let Some(kind) = serde_json::json!(problem.cause)["kind"].as_str()
            && problem.is_fault()
        {
            *counts.entry(kind.into()).or_default() += 1;
        }
    }
    out.gauge("kore_problems", "Faults that this node can see without asking any other.");
    for (kind, count) in &counts {
        out.labelled(&[("kind", kind)], count);
    }
}

fn groups(out: &mut Exposition, lags: &[GroupLag]) {
    out.gauge("kore_group_lag_events", "Events beyond a consumer group's committed offsets.");
    for lag in lags {
        out.labelled(&[("group", &lag.group), ("stream", &lag.stream)], lag.events);
    }
    out.gauge(
        "kore_group_stalled_seconds",
        "The longest that a partition has lagged at one offset.",
    );
    for lag in lags {
        out.labelled(&[("group", &lag.group), ("stream", &lag.stream)], lag.stalled.as_secs());
    }
    out.gauge("kore_group_members", "A consumer group's members.");
    for lag in lags.chunk_by(|a, b| a.group == b.group).map(|lags| &lags[0]) {
        out.labelled(&[("group", &lag.group)], lag.members);
    }
    out.gauge(
        "kore_group_partitions_unanswered",
        "Stream partitions that a group's lag leaves out.",
    );
    for lag in lags {
        out.labelled(&[("group", &lag.group), ("stream", &lag.stream)], lag.partitions_unanswered);
    }
    out.gauge("kore_group_partitions_retrying", "Stream partitions that wait for a failed event.");
    for lag in lags {
        out.labelled(&[("group", &lag.group), ("stream", &lag.stream)], lag.partitions_retrying);
    }
}
