//! How messages reach a node. Nothing outside this module knows of gRPC or frames.

mod answers;
mod connection;
mod link;
mod maps;
mod outbox;

pub use connection::Connection;
pub use link::{Link, Report};

use std::time::Duration;

use tokio::task::JoinHandle;

/// Long enough for one lost SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);

/// A task that ends when its owner does.
#[derive(Debug)]
pub struct Child(JoinHandle<()>);

impl Child {
    pub fn spawn(task: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(tokio::spawn(task))
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.0.abort();
    }
}
