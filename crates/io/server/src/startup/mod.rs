//! Takes a node from its command line to serving, and later stops it.
//!
//! The order is: open the ports, find the cluster, replay the log, and only then serve peers and
//! clients. This layer builds the parts of all the others, and gives each what it needs.

pub mod bootstrap;
pub mod check;
mod compaction_marks;
pub mod flags;
pub mod frozen_identity;
pub mod identity;
pub mod joining;
pub mod orders;
mod other_copies;
pub mod outage_log;
pub mod planner;
mod revoked_keys;
pub mod settings;
pub mod shutdown;
pub mod threads;
pub mod tier;
pub mod version;

use std::io::Write;
use std::net::ToSocketAddrs;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use kore_budget::ClientMemory;
use kore_control::{ClusterVersion, DiskId};
use kore_model::NodeId;
use kore_node::{DiskState, Incarnation, NodeConfig, Worker};
use kore_storage::{
    Checkpoints, Disk, EventStore, EventStoreConfig, RealDisk, Wal, WalConfig, WalHealth,
};
use tokio::signal::unix::{SignalKind, signal};
use tracing::{info, warn};

use self::check::check_membership;
use self::flags::{ServeArgs, ServerConfig};
use self::identity::{ClusterMembership, Identity};
use crate::Error;
use crate::api::{Api, HttpGateway};
use crate::cluster::node_info::NodeInfo;
use crate::disk::gauges::ResourceGauges;
use crate::error::halt_on_panic;
use crate::fanout::Fanout;
use crate::listener::kafka::KafkaListener;
use crate::listener::native::NativeListener;
use crate::log::LogWriter;
use crate::os::threads::{Runtimes, runtime};
use crate::os::{clock, generation, machine, machine_id, sockets};
use crate::peer::forwarder::Forwarder;
use crate::peer::{Fence, Peers, packet_loss, probe};
use crate::security::Security;
use crate::shared::flush_record::FlushRecordFile;
use crate::shared::load::NodeLoad;
use crate::shared::network_delay::NetworkDelay;
use crate::shared::node::Node;
use crate::shared::pacing;
use crate::tier::DiskPlace;

/// The cache of recent Raft entries, for all shards together: about a second at full load. It is
/// smaller under a small memory limit.
const LOG_CACHE_BYTES: usize = 256 << 20;
const SLICE_BYTES: usize = 256 << 10;
/// It carries 400 MB a second at a round trip of 30 ms, and fits in one connection's backlog.
const TRANSFER_WINDOW_BYTES: usize = 12 << 20;
/// A log usually takes a quarter of its limit, or this much. See `journal/small-log.md`.
const USUAL_LOG_BYTES_MIN: u64 = 512 << 20;
/// The jobs that a shard admits in one iteration. Fewer arrive unless the node is overloaded. With
/// the work that they cause on peers, they take a few milliseconds.
const JOBS_PER_ITERATION: usize = 128;
/// The bounds of each shard's admission queue. A larger batch is still admitted while the queue
/// holds less than its bound.
const QUEUED_BYTES_MIN: usize = 2 << 20;
/// A little over a second of the hottest partition that we expect.
const QUEUED_BYTES_MAX: usize = 128 << 20;
/// The runtimes for gRPC, Kafka, HTTP and TLS each get one thread for this many cores. Fewer
/// threads batch more, and so cost less.
const CORES_PER_CLIENTS_THREAD: usize = 4;
/// A new log's first segment is preallocated, or a full disk would stop the log there, short of the
/// room that it owns in the next. It is small, so that it does not delay the start.
const FIRST_SEGMENT_BYTES: u64 = 1 << 20;
/// Huge pages and their prefaulted reserve take about 170 MiB. A node with fewer cores than this needs
/// that memory more than the speed, unless it has this much.
const PREFAULT_CORES_MIN: usize = 3;
const PREFAULT_MEMORY_AMPLE: u64 = 6 << 30;
/// They sign uploads and verify downloads, at about a gigabyte a second each.
const TIER_THREADS: usize = 2;
/// They wait for the device, and need few cores.
const OPENING_THREADS: usize = 16;
const READY_POLL: Duration = Duration::from_millis(10);
/// This poll is slower than `READY_POLL`, because it asks every worker for its status.
const TAKE_OVER_POLL: Duration = Duration::from_millis(100);

/// Runs a node until it is sent SIGTERM, or returns why it cannot start. The caller must then end
/// the process. It makes its own runtimes, so call it from outside any.
///
/// The node logs through `tracing`. On standard output it prints one line, which starts with
/// `ready`, once every partition that it holds has a leader. A node that replaces another also
/// waits until it has all the data, and votes.
pub fn run(args: ServeArgs) -> Result<(), Error> {
    let options = args.resolve()?;
    halt_on_panic();
    clock::set_sync_source(options.clock_sync.clone());
    crate::os::restart::prepare();
    machine::pin_to_cores(&options.other_cores);
    if options.cores >= PREFAULT_CORES_MIN || options.memory_limit >= PREFAULT_MEMORY_AMPLE {
        kore_heap::start_prefaulter(options.memory_limit).map_err(Error::Thread)?;
    }
    let peers = runtime("kore-peers", 1, || {})?;
    let signal =
        peers.block_on(async { signal(SignalKind::terminate()) }).map_err(Error::Signal)?;
    let threads = options.cores.div_ceil(CORES_PER_CLIENTS_THREAD);
    let clients = runtime("kore-clients", threads, pacing::sleep_when_idle)?;
    let kafka = runtime("kore-kafka", threads, pacing::sleep_when_idle)?;
    let http = runtime("kore-http", threads, || {})?;
    let runtimes = Runtimes {
        http: http.handle().clone(),
        clients: clients.handle().clone(),
        kafka: kafka.handle().clone(),
        peers: peers.handle().clone(),
    };
    let starting = peers.spawn_blocking(move || start(&options, &runtimes));
    let stopped = peers.block_on(shutdown::on_signal(signal, starting));
    // Leak the runtimes, so that no socket closes before the process ends. Peers take an orderly
    // end of our connections as a sign that it has.
    std::mem::forget((clients, kafka, http, peers));
    stopped
}

/// Starts the node, and returns once it serves. It may wait for ever to join a cluster.
fn start(options: &ServerConfig, runtimes: &Runtimes) -> Result<Arc<Node>, Error> {
    let began = Instant::now();
    let directory = Arc::new(RealDisk::open(&options.data_dir)?);
    let disk: Arc<dyn Disk> = directory.clone();
    let security = Security::start(options.security(), disk.clone(), || {
        let threads = options.cores.div_ceil(CORES_PER_CLIENTS_THREAD);
        Ok(Box::leak(Box::new(runtime("kore-tls", threads, || {})?)).handle().clone())
    })?;
    let listening = runtimes.peers.block_on(sockets::listen(&options.listen));
    let cannot_listen = |cause| Error::Listen { address: options.listen.clone(), cause };
    let tcp_listener = listening.map_err(cannot_listen)?;
    let bound = tcp_listener.local_addr().map_err(cannot_listen)?;
    let address = options.address(bound)?;
    security.check_exposure(bound)?;
    // The Kafka port opens last, which may be after a long wait for an operator's order.
    let mut kafka = options.kafka_listen.iter().flat_map(ToSocketAddrs::to_socket_addrs).flatten();
    kafka.try_for_each(|address| security.check_exposure(address))?;

    let saved = Identity::load(&*disk)?;
    let written_at = saved.as_ref().and_then(|it| Some(it.membership.as_ref()?.min_version));
    security.check_data_directory(&*disk, &options.audit_dir, written_at)?;
    // An identity found on disk may be an old copy, even one that has yet to join.
    let mut is_new = saved.is_none();
    let identity = saved.unwrap_or(Identity { disk: DiskId(rand::random()), membership: None });
    let check_tier = |may_be_late| options.tier.iter().try_for_each(|it| it.check(may_be_late));
    check_tier(identity.membership.is_some() || !options.seeds.is_empty())?;
    let info = NodeInfo {
        disk: identity.disk,
        address: address.clone(),
        rack: options.rack.clone(),
        seeds: options.seeds.clone(),
        map: None,
        routes: Vec::new(),
        is_single_node: false,
    };
    info.member().check_rack().map_err(Error::Settings)?;
    let listener = Arc::new(NativeListener::new(info, security.clone()));
    let http = runtimes.http.block_on(HttpGateway::start(
        options.http(),
        bound,
        listener.descriptors,
        security.clone(),
    ))?;
    let was_single_node = identity.membership.as_ref().map(|it| it.is_single_node);
    let (membership, wal) = match identity.membership {
        Some(mut membership) => {
            check_membership(&membership, options)?;
            membership.is_single_node |= options.single_node == Some(true);
            security.distrust(membership.revoked_keys.clone());
            listener.set_saved_map(membership.map.clone(), membership.is_single_node);
            runtimes.peers.spawn(listener.clone().accept(tcp_listener));
            let checked = runtimes.peers.block_on(joining::verify_identity(
                &security,
                &listener.node_info(),
                &membership.map,
            ));
            checked.map_err(Error::IdentityMismatch)?;
            runtimes.peers.block_on(version::mark(&*disk, &mut membership, &listener))?;
            Wal::claim(&*disk, membership.map.cluster.0)?;
            (membership, Wal::open(disk.clone(), wal_config(options))?)
        }
        None => {
            let wal = open_empty_log(&disk, options)?;
            identity.save(&*disk)?;
            runtimes.peers.spawn(listener.clone().accept(tcp_listener));
            let membership = runtimes.peers.block_on(join(&listener, &directory, options))?;
            // A lone founder has just drawn the cluster's ID, so no process has been there before it.
            is_new |= membership.map.members.len() == 1;
            Wal::claim(&*disk, membership.map.cluster.0)?;
            options.given_settings.check(&membership.map)?;
            check_tier(membership.map.tier.is_some())?;
            (membership, wal)
        }
    };
    let ClusterMembership { node: id, map, is_single_node, revoked_keys, .. } = membership.clone();
    info!(node = %id, cluster = %map.cluster, %address, "starting");

    let generation = generation::read();
    let record = open_flush_record(options, identity.disk);
    let last_flush = record.as_ref().and_then(FlushRecordFile::read);
    let random = Incarnation(rand::random());
    let mut fence = Fence::open(disk.clone(), id, random, clock::wall(), last_flush)?;
    let record = record.map(|it| it.kept_by(fence.epoch));
    let has_moved =
        fence.locate(machine_id::read(record.as_ref().map(|_| &*options.runtime_dir)))?;
    let has_running_copy = record.as_ref().is_some_and(|it| it.void_copies(false));
    let config = NodeConfig {
        last_flush,
        may_have_original: has_moved || has_running_copy,
        is_single_node,
        ..node_config(options, id, &fence, disk_state(&wal, is_new))
    };
    directory.guard_unreadable(Some(other_copies::may_discard(
        runtimes.peers.clone(),
        security.clone(),
        listener.node_info(),
        map.clone(),
        &wal,
    )));
    let checkpoints = Checkpoints::open(disk.clone())?;
    let sizes = EventStoreConfig::within(options.memory_limit);
    let sizes = EventStoreConfig { compresses: options.compresses_events, ..sizes };
    let events = EventStore::open_on_threads(disk.clone(), sizes, OPENING_THREADS)?;
    checkpoints.claim(map.cluster.0)?;
    events.claim(map.cluster.0)?;
    events.set_salt(Some(rand::random()));
    let node = Node::new(&config, map.clone(), events, checkpoints, security);
    let mut node = node.map_err(Error::Thread)?;
    node.network_delay = NetworkDelay::start(options.network_delay).map_err(Error::Thread)?;
    node.load = Arc::new(NodeLoad::new(options.load));
    node.log = Some(wal.reader());
    node.has_moved = has_moved.into();
    node.flush_record = record.map(Arc::new);
    let node = Arc::new(node);

    let peers = Peers::new(node.clone(), fence, generation, address.clone());
    let forwarder = Forwarder::new(node.clone());
    let (gauges, memory) =
        (Arc::new(ResourceGauges::default()), ClientMemory::new(options.memory_limit));
    let tier = options.tier.as_ref().map(|tier| {
        let runtime = Box::leak(Box::new(runtime("kore-tier", TIER_THREADS, || {})?));
        let place = DiskPlace::read(identity.disk, &options.data_dir);
        tier.start(&node, &gauges, place, runtime.handle().clone(), options.memory_limit)
    });
    let fanout = Fanout::new(
        node.clone(),
        forwarder.clone(),
        gauges.clone(),
        memory.clone(),
        tier.transpose()?,
    );
    let api = Api::new(
        node.clone(),
        forwarder,
        fanout.clone(),
        gauges,
        runtimes.clients.clone(),
        memory,
        options.kafka.offsets_retention,
    );

    info!(took = ?began.elapsed(), "opened the stores");
    let began = Instant::now();
    let pinned = ServerConfig { data_dir: directory.path().into(), ..options.clone() };
    let members = threads::start(&peers, &api, Worker::all(&config, map), wal, runtimes, &pinned)?;
    directory.guard_unreadable(None);
    info!(took = ?began.elapsed(), "replayed the log");
    match (was_single_node, is_single_node) {
        (Some(false), true) if members > 1 => return Err(Error::NotSingleNode { members }),
        (Some(false), true) => {
            Identity { disk: identity.disk, membership: Some(membership) }.save(&*disk)?
        }
        (Some(false), false) if members == 1 && options.single_node.is_none() => warn!(
            "this cluster has one node and may grow, so after a reboot it needs `kore cluster \
             trust-disk`. If it is to stay one node, start it once with --single-node"
        ),
        _ => {}
    }

    // Bind the Kafka port only now. Otherwise its clients would wait for the replay, when other
    // nodes could serve them.
    let kafka = runtimes.kafka.block_on(KafkaListener::bind(
        options.kafka_listen.as_deref(),
        options.kafka_advertise.as_deref(),
        &listener,
        bound,
        &address,
    ))?;
    let kafka_address = kafka.as_ref().map(|it| it.address.clone()).unwrap_or_default();
    if let Some(kafka) = kafka {
        runtimes.kafka.spawn(kafka.accept(
            listener.clone(),
            node.clone(),
            api.clone(),
            options.kafka.clone(),
        ));
    }
    node.security.set_view(node.view.clone());
    runtimes.clients.spawn(node.auth.clone().follow_users());
    runtimes.clients.spawn(revoked_keys::keep_saved(node.clone(), disk.clone(), revoked_keys));
    let asker = node.clone();
    runtimes.clients.spawn(node.auth.clone().confirm_users(move || asker.check_map()));
    if let Some(http) = http {
        http.open(api.clone());
    }
    // Backfill gets half of the rate, because old events are the less urgent part of catching up.
    runtimes.clients.spawn(fanout.clone().backfill(options.catch_up_bytes_per_second / 2));
    runtimes.peers.spawn(peers.clone().close_idle_channels());
    runtimes.peers.spawn(peers.clone().keep_channels_busy());
    runtimes.peers.spawn(peers.clone().watch_for_resumes());
    if has_moved {
        runtimes.peers.spawn(settle_when_proven(peers.clone()));
    }
    listener.open(peers.clone(), api.clone().open());

    runtimes.clients.spawn(fanout.notifier.clone().run(node.load.clone()));
    runtimes.clients.spawn(fanout.notifier.clone().sweep_tail_caches(node.load.clone()));
    runtimes.clients.spawn(fanout.cold_reader.expire_pages());
    runtimes.clients.spawn(planner::run(node.clone()));
    runtimes.clients.spawn(compaction_marks::run(node.clone()));
    runtimes.clients.spawn(outage_log::run(node.clone(), api.clone()));
    runtimes.clients.spawn(probe::run(node.clone()));
    runtimes.clients.spawn(packet_loss::run(node.clone()));
    runtimes.peers.spawn(joining::advertise(node.clone(), kafka_address.clone()));
    runtimes.peers.spawn(joining::register_rack(node.clone(), listener.node_info().rack));
    runtimes.peers.spawn(joining::report_key(node.clone()));
    runtimes.peers.spawn(joining::register_address(peers, listener.node_info()));
    runtimes.peers.spawn(joining::ask_if_retired(node.clone(), listener.node_info()));
    runtimes.peers.spawn(joining::stop_when_retired(node.clone()));
    runtimes.peers.spawn(announce_when_ready(node.clone(), api, address, kafka_address));
    Ok(node)
}

async fn settle_when_proven(peers: Arc<Peers>) {
    peers.node.proven.notified().await;
    peers.fence.note_proven().await;
    peers.node.has_moved.store(false, Relaxed);
    info!("the disk had moved, and its peers have now met it here");
}

async fn announce_when_ready(node: Arc<Node>, api: Arc<Api>, address: String, kafka: String) {
    while !node.is_ready()
        || !node.view.map().advertises(node.id, &kafka)
        || node.view.map().node_at(&address) != Some(node.id)
        || node.view.map().cluster_version < ClusterVersion::latest()
        || node.security.is_on() && node.view.map().node_keys.latest(node.id).is_none()
        || is_taking_over(&node, &api).await
    {
        tokio::time::sleep(READY_POLL).await;
    }
    node.was_ready.store(true, Relaxed);
    info!("ready");
    let id = node.id;
    let kafka = if kafka.is_empty() { kafka } else { format!(", and Kafka on {kafka}") };
    // Standard output may be the same stalled pipe as the log.
    tokio::task::spawn_blocking(move || {
        LogWriter::finish();
        _ = writeln!(std::io::stdout(), "ready: node {id} is serving on {address}{kafka}");
    });
}

/// Whether the node has replaced another and has yet to catch up. Until then the cluster cannot
/// afford to lose a second node.
async fn is_taking_over(node: &Node, api: &Api) -> bool {
    if !node.view.map().is_replacement(node.id) {
        return false;
    }
    tokio::time::sleep(TAKE_OVER_POLL).await;
    let replicas = api.status().await.conditions();
    !node.view.map().has_taken_over(node.id, &replicas)
}

fn node_config(options: &ServerConfig, id: NodeId, fence: &Fence, disk: DiskState) -> NodeConfig {
    NodeConfig {
        id,
        incarnation: fence.epoch.incarnation,
        previous: fence.previous(id),
        last_flush: None,
        may_have_original: false,
        is_single_node: false,
        disk,
        boot: clock::boot(),
        shards: options.shards,
        seed: rand::random(),
        log_cache_bytes: LOG_CACHE_BYTES.min(options.memory_limit as usize / 16) / options.shards,
        log_bytes: options.log_bytes,
        usual_log_bytes: USUAL_LOG_BYTES_MIN.max(options.log_bytes / 4),
        slice_bytes: SLICE_BYTES,
        jobs_per_iteration: JOBS_PER_ITERATION,
        queued_bytes: (options.memory_limit as usize / 32 / options.shards)
            .clamp(QUEUED_BYTES_MIN, QUEUED_BYTES_MAX),
        hot_batches_per_second: options.hot_partition_rate,
        transfer_bytes_per_second: options.catch_up_bytes_per_second,
        transfer_window_bytes: TRANSFER_WINDOW_BYTES,
        // Ten seconds of the hottest partition that we expect.
        backlog_bytes: 512 << 20,
        has_few_neighbours: false,
    }
}

/// A node works without the record, but its next start may then have to wait for every peer.
fn open_flush_record(options: &ServerConfig, disk: DiskId) -> Option<FlushRecordFile> {
    let dir = &options.runtime_dir;
    let boot = clock::boot().ok_or_else(|| std::io::Error::other("the kernel gives no boot ID"));
    let opened =
        boot.and_then(|boot| FlushRecordFile::open(dir, (disk, &options.data_dir), boot.id));
    let explain = |error: &_| {
        let dir = dir.display();
        warn!(%dir, %error, "cannot keep a flush record, so after a crash this node will wait for all its peers")
    };
    opened.inspect_err(explain).ok()
}

/// The log is trimmed by whole segments, so a segment must be a small part of it.
fn wal_config(options: &ServerConfig) -> WalConfig {
    WalConfig { segment_bytes: WalConfig::default().segment_bytes.min(options.log_bytes / 32) }
}

/// Opens the log of a node that has no membership, and fails if the directory holds any data. Such
/// a log holds another node's votes, which must not become this one's. Its rows and events may even
/// be of another cluster.
fn open_empty_log(disk: &Arc<dyn Disk>, options: &ServerConfig) -> Result<Wal, Error> {
    if let Some(found) = kore_storage::identity::find_data(&**disk)? {
        return Err(Error::NoIdentity { found });
    }
    let config = wal_config(options);
    let segment_bytes = config.segment_bytes.min(FIRST_SEGMENT_BYTES);
    let wal = Wal::open(disk.clone(), WalConfig { segment_bytes })?;
    if wal.health() != WalHealth::Intact || wal.replay().next().is_some() {
        return Err(Error::NoIdentity { found: "a write-ahead log".into() });
    }
    match wal.preallocator().preallocate() {
        Ok(_) | Err(kore_storage::Error::Full) => drop(wal),
        Err(error) => return Err(error.into()),
    }
    Ok(Wal::open(disk.clone(), config)?)
}

async fn join(
    listener: &NativeListener,
    disk: &RealDisk,
    options: &ServerConfig,
) -> Result<ClusterMembership, Error> {
    // A volume that has come meanwhile may hold the very member that this node would replace.
    let check_directory = || disk.is_at(&options.data_dir).then_some(()).ok_or(Error::MountedOver);
    let (settings, given) = (options.settings, options.given_settings);
    let map = match joining::find_cluster(listener, settings, given, check_directory).await {
        Err(why @ Error::MountedOver) => return Err(start_again(why)),
        Err(why @ Error::CopiedWhileEmpty) => {
            Identity { disk: DiskId(rand::random()), membership: None }.save(disk)?;
            return Err(start_again(why));
        }
        found => found?,
    };
    let node = map.node_with_disk(listener.disk()).expect("it was found or joined with this disk");
    let mut membership = ClusterMembership::new(node, map);
    membership.is_single_node &= options.single_node != Some(false);
    Identity { disk: listener.disk(), membership: Some(membership.clone()) }.save(disk)?;
    listener.set_saved_map(membership.map.clone(), membership.is_single_node);
    Ok(membership)
}

/// Returns only if that fails, and then leaves it to the supervisor.
fn start_again(why: Error) -> Error {
    warn!("starting again: {why}");
    if let Err(error) = crate::os::restart::in_place() {
        warn!(%error, "cannot start again");
    }
    why
}

fn disk_state(wal: &Wal, is_new: bool) -> DiskState {
    match wal.health() {
        WalHealth::Intact if is_new => DiskState::New,
        WalHealth::Intact => DiskState::Intact,
        WalHealth::Damaged => {
            warn!("the log was cut short at damage, and its peers must make up for the rest");
            DiskState::Damaged
        }
    }
}

#[cfg(test)]
mod tests {
    use kore_node::DiskState::{Damaged, Intact};
    use kore_storage::MemoryDisk;

    use super::*;

    /// The machine's record of the last flush shows such a loss too, but only until it reboots.
    #[test]
    fn a_log_that_was_cut_at_damage_does_not_pass_for_intact() {
        let disk = MemoryDisk::new();
        let open = || Wal::open(Arc::new(disk.clone()), WalConfig { segment_bytes: 4096 }).unwrap();
        let mut wal = open();
        for _ in 0..20 {
            wal.flush(&[bytes::Bytes::from(vec![7; 600])]).unwrap();
        }
        drop(wal);
        assert_eq!(disk_state(&open(), false), Intact);

        disk.delete("wal/0000000001.wal");
        assert_eq!(disk_state(&open(), false), Damaged);
    }
}
