//! Starts named threads, which run until the process ends.

use tokio::runtime::Handle;

use crate::Error;

/// A third of the weight of other threads, so that a busy machine still gets its chores done.
const BACKGROUND_NICENESS: i32 = 5;

/// Clients and peers have a runtime each, so that a flood of requests delays no heartbeat.
#[derive(Clone)]
pub struct Runtimes {
    pub clients: Handle,
    pub kafka: Handle,
    pub http: Handle,
    pub peers: Handle,
}

/// Where it shares a core with the flusher, it makes way.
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
