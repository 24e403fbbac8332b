//! Starts the threads that may compute or block at length: the workers' threads, the flusher, and
//! those for checkpoints and maintenance. They run until the process ends.

use std::sync::{Arc, Barrier, OnceLock};
use std::time::Instant;

use kore_node::{Worker, WorkerId};
use kore_storage::Wal;
use tracing::debug;

use super::flags::ServerConfig;
use crate::api::Api;
use crate::disk::checkpointer::{self, Checkpointer};
use crate::disk::flush_queue::FlushQueue;
use crate::disk::flusher::Flusher;
use crate::disk::maintenance::{self, TrimPoints};
use crate::disk::rewrite_room::RewriteLedger;
use crate::disk::space::DiskSpace;
use crate::disk::{gauges, quotas, retention, wal_scrub};
use crate::os::machine;
use crate::os::threads::{Runtimes, spawn, spawn_background};
use crate::peer::Peers;
use crate::shared::node::Node;
use crate::worker::cores::{self, CorePin};
use crate::worker::driver::{DiskHandles, WorkerDriver};
use crate::worker::event_loop::EventLoops;
use crate::worker::outgoing::OutputBuffers;
use crate::worker::replay::ReplayFanout;
use crate::worker::task::WorkerTask;
use crate::{Error, halt};

/// At most one part in this many of the memory limit is read from beyond damage in the log.
const SALVAGE_SHARE: u64 = 8;

/// Starts the threads, and returns once every worker has replayed the log. Returns how many members the
/// cluster has by that log, since the node's view may not have its map yet.
pub fn start(
    peers: &Arc<Peers>,
    api: &Arc<Api>,
    workers: Vec<Worker>,
    wal: Wal,
    runtimes: &Runtimes,
    options: &ServerConfig,
) -> Result<usize, Error> {
    let node = &peers.node;
    let flush_queue = Arc::new(FlushQueue::default());
    let trim_points = Arc::new(TrimPoints::new(workers.len()));
    let ledger = Arc::new(RewriteLedger::new(options.data_dir.clone(), options.log_bytes));
    let space = Arc::new(DiskSpace::new(node.clone(), ledger.log_reserve.clone()));
    let checkpointer = Arc::new(Checkpointer::start(node, &space, &ledger)?);
    spawn_background("wal-prealloc", {
        let trim_points = trim_points.clone();
        let (preallocator, ledger, space) = (wal.preallocator(), ledger.clone(), space.clone());
        let sizes = (options.log_bytes, super::wal_config(options).segment_bytes);
        move || maintenance::maintain_wal(&preallocator, &trim_points, &ledger, &space, sizes)
    })?;
    let log = wal.reader();
    spawn_background("wal-scrub", move || wal_scrub::run(&log))?;
    spawn_background("event-flush", {
        let (node, space, gauges) = (node.clone(), space.clone(), api.gauges.clone());
        move || maintenance::flush_events(&node.events, &space, &gauges)
    })?;

    let disks = DiskHandles {
        flush_queue: flush_queue.clone(),
        log: wal.reader(),
        trim_points: trim_points.clone(),
        checkpointer,
    };
    let replayed = Arc::new(Barrier::new(workers.len() + 1));
    let members = Arc::new(OnceLock::new());
    let (mut replay, mut salvage) = (ReplayFanout::default(), ReplayFanout::default());
    let cores = options.claims_cores.then(machine::allowed_cores);
    if let Some(cores) = cores.clone() {
        spawn("cores", move || cores::keep_others_off(&cores))?;
    }
    let loops = EventLoops::new(node.inboxes, options.may_gather);
    for (id, worker) in (0..).map(WorkerId).zip(workers) {
        let name = if id == WorkerId::SYSTEM { "system".into() } else { format!("shard-{}", id.0) };
        let mut driver = WorkerDriver::new(id, worker, peers, disks.clone(), runtimes);
        let mut out = OutputBuffers::new(
            id,
            peers,
            api.fanout.notifier.clone(),
            flush_queue.clone(),
            runtimes,
        );
        let (peers, api, loops) = (peers.clone(), api.clone(), loops.clone());
        let core = id.0.checked_sub(1).and_then(|shard| options.shard_cores.get(shard).copied());
        let pin = cores.clone().filter(|_| id != WorkerId::SYSTEM).map(CorePin::new);
        let (batches, salvaged, replayed, members) =
            (replay.subscribe(), salvage.subscribe(), replayed.clone(), members.clone());
        spawn(&name, move || {
            machine::pin_to_cores(core.as_slice());
            let began = Instant::now();
            let bytes = driver.load(&mut out);
            debug!(worker = id.0, bytes, took = ?began.elapsed(), "loaded the checkpoints");
            batches.for_each(|batch| driver.replay(&batch, &mut out));
            salvaged.for_each(|batch| driver.salvage(&batch));
            if let Some(count) = driver.replayed_members() {
                _ = members.set(count);
            }
            replayed.wait();
            loops.run(WorkerTask::start(driver, out, peers.node.inbox(id), &peers, api), pin)
        })?;
    }
    replay
        .broadcast(wal.replay().patiently().map(|chunk| chunk.unwrap_or_else(|error| halt(error))));
    // The workers keep what they salvage in memory, until their replicas have caught up.
    let mut room = options.memory_limit / SALVAGE_SHARE;
    let salvaged = wal.salvage().map(|chunk| chunk.unwrap_or_else(|error| halt(error)));
    salvage.broadcast(salvaged.take_while(|(_, chunk)| {
        room = room.saturating_sub(chunk.len() as u64);
        room > 0
    }));
    Flusher::start(
        wal,
        flush_queue,
        node.clone(),
        node.flush_record.clone(),
        space,
        trim_points,
        options.flusher(),
    )?;
    replayed.wait();
    start_gauges(node, api, ledger, options)?;
    let tasks: [(_, fn(&Node)); 5] = [
        ("checkpoint-scrub", checkpointer::scrub),
        ("retention", retention::apply_retention),
        ("compaction", retention::compact),
        ("purges", retention::agree_on_purges),
        ("event-scrub", retention::scrub),
    ];
    for (name, task) in tasks {
        let node = node.clone();
        spawn_background(name, move || task(&node))?;
    }
    Ok(*members.get().expect("the system worker has replayed"))
}

fn start_gauges(
    node: &Arc<Node>,
    api: &Api,
    ledger: Arc<RewriteLedger>,
    options: &ServerConfig,
) -> Result<(), Error> {
    spawn("memory-gauge", {
        let (node, limit, clients) = (node.clone(), options.memory_limit, api.memory.clone());
        let gauges = api.gauges.clone();
        move || gauges::monitor_memory(&node, &gauges, limit, || clients.held() as u64)
    })?;
    spawn("quotas", {
        let (node, gauges) = (node.clone(), api.gauges.clone());
        move || quotas::monitor(&node, &gauges)
    })?;
    spawn_background("disk-gauge", {
        let (node, gauges, options) = (node.clone(), api.gauges.clone(), options.clone());
        move || {
            let used = || machine::bytes_under(&options.data_dir);
            gauges::monitor_disk(&node, &gauges, &ledger, || options.disk_limit_now(), used)
        }
    })
}
