//! Starts named threads, which run until the process ends.

use tokio::runtime::{Builder, Handle, Runtime};

use super::machine;
use crate::Error;

/// Background threads get a third of the scheduler weight of others. That is still enough to finish
/// their work on a busy machine.
const BACKGROUND_NICENESS: i32 = 5;
/// The blocking threads of each runtime, which read the disk. Further reads queue.
const READERS_MAX: usize = 16;

/// The node's Tokio runtimes. They are separate, so that a flood of requests delays no heartbeat.
#[derive(Clone)]
pub struct Runtimes {
    pub clients: Handle,
    pub kafka: Handle,
    pub http: Handle,
    pub peers: Handle,
}

/// Starts a runtime, whose threads may use the caller's cores.
pub fn runtime(name: &str, threads: usize, on_park: fn()) -> Result<Runtime, Error> {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).worker_threads(threads).max_blocking_threads(READERS_MAX);
    // Otherwise a blocking thread inherits the cores of whoever first needs it, such as a pinned shard.
    let cores = machine::allowed_cores();
    builder.on_thread_start(move || machine::pin_to_cores(&cores));
    builder.on_thread_park(move || {
        kore_heap::purge_if_asked();
        on_park();
    });
    builder.enable_all().build().map_err(Error::Thread)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_a_pinned_shard_starts_is_not_kept_to_its_core() {
        let (cores, runtime) = (machine::allowed_cores(), runtime("test", 1, || {}).unwrap());
        machine::pin_to_cores(&cores[..1]);
        let reader = runtime.spawn_blocking(machine::allowed_cores);
        machine::pin_to_cores(&cores);
        assert_eq!(runtime.block_on(reader).unwrap(), cores);
    }
}
