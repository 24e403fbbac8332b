//! The threads that may compute or wait for the disk at length: one for each worker, the flusher,
//! and two for upkeep. They run until the process ends.

mod driver;
mod flusher;
mod inbox;
mod space;
mod upkeep;

use std::sync::{Arc, Barrier};

use kore_node::{Worker, WorkerId};
use kore_storage::Wal;
use tokio::runtime::Handle;

use self::driver::Driver;
use self::flusher::Flusher;
#[cfg(test)]
pub use self::inbox::Mail;
pub use self::inbox::{BUSY, Charge, Inbox};
use self::space::Space;
use crate::Error;
use crate::args::Options;
use crate::node::Node;

/// Clients and peers have a runtime each, so that a flood of requests delays no heartbeat.
#[derive(Clone)]
pub struct Runtimes {
    pub clients: Handle,
    pub peers: Handle,
}

/// Returns once every worker has replayed the log.
pub fn start(
    node: &Arc<Node>,
    workers: Vec<Worker>,
    wal: Wal,
    runtimes: &Runtimes,
    options: &Options,
) -> Result<(), Error> {
    let flusher = Arc::new(Flusher::default());
    let space = Arc::new(Space::new(node.clone()));
    spawn("preparer", {
        let (preparer, dir, space) = (wal.preparer(), options.data_dir.clone(), space.clone());
        move || upkeep::prepare_segments(&preparer, &dir, &space)
    })?;
    spawn("sweeper", {
        let (node, space) = (node.clone(), space.clone());
        move || upkeep::sweep_events(&node.events, &space)
    })?;

    let replayed = Arc::new(Barrier::new(workers.len() + 1));
    for (id, worker) in (0..).map(WorkerId).zip(workers) {
        let name =
            if id == WorkerId::STEWARD { "steward".into() } else { format!("shard-{}", id.0) };
        let mut driver = Driver::new(id, worker, node, flusher.clone(), wal.reader(), runtimes);
        let (chunks, replayed) = (wal.replay(), replayed.clone());
        spawn(&name, move || {
            driver.replay(chunks);
            replayed.wait();
            driver.run()
        })?;
    }
    let (node, delay) = (node.clone(), options.fsync_delay);
    spawn("flusher", move || flusher.run(wal, delay, &node, &space))?;
    replayed.wait();
    Ok(())
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> Result<(), Error> {
    let thread = std::thread::Builder::new().name(format!("kore-{name}"));
    thread.spawn(work).map(drop).map_err(Error::Thread)
}
