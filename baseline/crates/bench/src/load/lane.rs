//! A thread with a runtime of its own.
//!
//! A client's calls, sockets and timers all stay on its lane, so that an update wakes no other
//! thread and the generator's cost does not grow with its size.

use std::io;
use std::panic::resume_unwind;
use std::thread::{self, JoinHandle};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// Dropping it ends its tasks, and waits until their sockets are closed.
#[derive(Debug)]
pub struct Lane {
    runtime: Handle,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Lane {
    pub fn open(name: &str) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let thread = thread::Builder::new().name(name.into());
        let thread = thread.spawn(move || _ = runtime.block_on(stopped))?;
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

impl Drop for Lane {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            _ = thread.join();
        }
    }
}
