//! Starts named threads, which run until the process ends.

use tokio::runtime::Handle;

use crate::Error;

/// Background threads get a third of the scheduler weight of others. That is still enough to finish
/// their work on a busy machine.
const BACKGROUND_NICENESS: i32 = 5;

/// The node's Tokio runtimes. They are separate, so that a flood of requests delays no heartbeat.
#[derive(Clone)]
pub struct Runtimes {
    pub clients: Handle,
    pub kafka: Handle,
    pub http: Handle,
    pub peers: Handle,
}

/// Starts a thread of low priority, which yields to the flusher where they share a core.
pub fn spawn_background(name: &str, work: impl FnOnce() + Send + 'static) -> Result<(), Error> {
    spawn(name, || {
        _ = rustix::process::nice(BACKGROUND_NICENESS);
        work();
    })
}

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> Result<(), Error> {
    let thread = std::thread::Builder::new().name(format!("kore-{name}"));
    thread.spawn(work).map(drop).map_err(Error::Thread)
}
