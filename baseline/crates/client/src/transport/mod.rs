//! How messages reach a node. Nothing outside this module knows that it is gRPC.

mod connection;
mod link;

pub use connection::Connection;
pub use link::{Link, Report};

use tokio::task::JoinHandle;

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
