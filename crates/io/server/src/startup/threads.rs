//! The threads that may compute or wait for the disk at length: those that run workers, the flusher,
//! a few for checkpoints and for upkeep. They run until the process ends.

use std::io;
use std::sync::{Arc, Barrier};

use kore_model::Resource;
use kore_node::{Worker, WorkerId};
use kore_storage::Wal;

use super::flags::Options;
use crate::Error;
use crate::api::Api;
use crate::disk::checkpointer::{self, Checkpointer};
use crate::disk::flush_queue::Chunks;
use crate::disk::flusher::Flusher;
use crate::disk::maintenance::{self, Needs};
use crate::disk::space::Space;
use crate::disk::{gauges, retention, wal_scrub};
use crate::os::machine;
use crate::os::poller::Poller;
use crate::os::threads::{Runtimes, spawn, spawn_chore};
use crate::peer::Peers;
use crate::shared::node::Node;
use crate::worker::driver::{Disks, Driver};
use crate::worker::event_loop::EventLoop;
use crate::worker::outgoing::Outgoing;
use crate::worker::pool::Pool;
use crate::worker::replay::Audience;
use crate::worker::task::WorkerTask;

/// Returns once every worker has replayed the log.
pub fn start(
    peers: &Arc<Peers>,
    api: &Arc<Api>,
    workers: Vec<Worker>,
    wal: Wal,
    runtimes: &Runtimes,
    options: &Options,
) -> Result<(), Error> {
    let node = &peers.node;
    let chunks = Arc::new(Chunks::default());
    let space = Arc::new(Space::new(node.clone()));
    let needs = Arc::new(Needs::new(workers.len()));
    let checkpointer = Arc::new(Checkpointer::start(node, &space)?);
    spawn_chore("preparer", {
        let needs = needs.clone();
        let (preparer, dir, space) = (wal.preallocator(), options.data_dir.clone(), space.clone());
        move || maintenance::tend_log(&preparer, &needs, &dir, &space)
    })?;
    let log = wal.reader();
    spawn_chore("log-scrubber", move || wal_scrub::run(&log))?;
    spawn_chore("sweeper", {
        let (node, space) = (node.clone(), space.clone());
        move || maintenance::sweep_events(&node.events, &space)
    })?;

    let disks = Disks { chunks: chunks.clone(), log: wal.reader(), needs, checkpointer };
    let replayed = Arc::new(Barrier::new(workers.len() + 1));
    let mut audience = Audience::default();
    let pollers: io::Result<Vec<_>> = workers.iter().map(|_| Poller::new()).collect();
    let pollers = pollers.map_err(Error::Thread)?;
    let pool = Arc::new(Pool::new(pollers.iter().map(Poller::wakeup), options.pool()));
    // Each worker replays on a thread of its own. The pool then gathers them on as few as will do.
    for ((id, worker), poller) in (0..).map(WorkerId).zip(workers).zip(pollers) {
        let name = if id == WorkerId::SYSTEM { "system".into() } else { format!("shard-{}", id.0) };
        let mut driver = Driver::new(id, worker, peers, disks.clone(), runtimes);
        let mut out = Outgoing::new(id, peers, api.fanout.bells.clone(), chunks.clone(), runtimes);
        let (peers, api, pool) = (peers.clone(), api.clone(), pool.clone());
        let core = id.0.checked_sub(1).and_then(|shard| options.shard_cores.get(shard).copied());
        let (lots, replayed) = (audience.join(), replayed.clone());
        spawn(&name, move || {
            machine::keep_to(core.as_slice());
            driver.load(&mut out);
            lots.for_each(|lot| driver.replay(&lot, &mut out));
            replayed.wait();
            let task = WorkerTask::start(driver, peers.node.inbox(id), &peers, api);
            kore_heap::with_thread_cache(|| EventLoop::new(id.0, poller, pool, out).run(task))
        })?;
    }
    audience.read(wal.replay());
    Flusher::start(wal, chunks, node.clone(), peers.attestors.clone(), space, options.flusher())?;
    replayed.wait();
    spawn("memory-gauge", {
        let (node, limit, clients) = (node.clone(), options.memory_limit, api.memory.clone());
        let gauges = api.gauges.clone();
        move || {
            gauges::watch(
                &node,
                &gauges,
                Resource::Memory,
                || limit,
                || kore_heap::resident_bytes().unwrap_or(0),
                || clients.held() as u64,
            )
        }
    })?;
    spawn_chore("disk-gauge", {
        let (node, gauges, options) = (node.clone(), api.gauges.clone(), options.clone());
        move || {
            let used = || machine::bytes_under(&options.data_dir);
            gauges::watch(&node, &gauges, Resource::Disk, || options.disk_limit_now(), used, || 0)
        }
    })?;
    let chores: [(_, fn(&Node)); 3] = [
        ("scrubber", checkpointer::scrub),
        ("tender", retention::tend),
        ("rereader", retention::scrub),
    ];
    chores.into_iter().try_for_each(|(name, chore)| {
        let node = node.clone();
        spawn_chore(name, move || chore(&node))
    })
}
