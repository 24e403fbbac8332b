//! A thread with a Tokio runtime of its own.
//!
//! A client's calls, sockets and timers all stay on its executor, so that an update wakes no other
//! thread and the generator's cost does not grow with its size.
//!
//! A busy executor polls its sockets once in each period, and sleeps in between. To be woken for
//! each answer would add half to the kernel's share of its work, and cost the node that wakes it
//! too. The wait for the next poll counts in every latency that is measured.

use std::cell::Cell;
use std::io;
use std::panic::resume_unwind;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::core_allocation::keep_to;
use crate::plan::cores;

thread_local! {
    static NEXT_POLL: Cell<Instant> = Cell::new(Instant::now());
}

/// How long this thread will sleep before it polls again, if it runs out of work now.
pub fn until_next_poll() -> Duration {
    NEXT_POLL.get() - Instant::now()
}

/// Executors that share one kind of work.
#[derive(Clone, Copy, Debug)]
pub struct ExecutorPool {
    pub name: &'static str,
    /// Pieces of work a second.
    pub per_executor: u64,
    /// The time between polls at full load. It follows the load up to twice that, and is zero with little.
    pub period: Duration,
}

impl ExecutorPool {
    pub fn executors_for(self, per_second: u64) -> usize {
        (per_second.div_ceil(self.per_executor) as usize).min(cores().div_ceil(2))
    }

    /// Each executor keeps to the next of `own_cores`, while there are any.
    pub fn open<'a>(
        self,
        executors: usize,
        per_second: u64,
        mut own_cores: impl Iterator<Item = &'a [usize]>,
    ) -> io::Result<Vec<Executor>> {
        let load = per_second as f64 / (self.per_executor * executors as u64) as f64;
        let period = if load < 0.25 { Duration::ZERO } else { self.period.mul_f64(load.min(2.0)) };
        let period = std::env::var(format!("K_{}", self.name.to_uppercase())).map_or(period, |it| Duration::from_micros(it.parse().unwrap()));
        (0..executors)
            .map(|_| Executor::open(self.name, period, own_cores.next().unwrap_or_default()))
            .collect()
    }
}

/// Dropping it ends its tasks, and waits until their sockets are closed.
#[derive(Debug)]
pub struct Executor {
    runtime: Handle,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Executor {
    /// Its polls begin at least `period` apart.
    pub fn open(name: &str, period: Duration, cores: &[usize]) -> io::Result<Self> {
        let runtime = Builder::new_current_thread()
            .enable_all()
            .on_thread_park(|| thread::sleep(until_next_poll()))
            .on_thread_unpark(move || NEXT_POLL.set(Instant::now() + period))
            .build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let cores = cores.to_vec();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            keep_to(&cores);
            _ = runtime.block_on(stopped);
        })?;
        Ok(Self { runtime: handle, running: Some((stop, thread)) })
    }

    /// The work starts at once, whether or not its result is awaited.
    pub fn start<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Work<T> {
        let task = self.runtime.spawn(work);
        Box::pin(async { task.await.unwrap_or_else(|failure| resume_unwind(failure.into_panic())) })
    }
}

pub type Work<T> = futures::future::BoxFuture<'static, T>;

impl Drop for Executor {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            _ = thread.join();
        }
    }
}
