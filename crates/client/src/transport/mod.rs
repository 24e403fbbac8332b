//! How messages reach a node. Nothing outside this module knows of gRPC or frames.

mod answers;
mod connection;
mod link;
mod maps;
mod outbox;
mod pushes;

pub use connection::Connection;
pub use link::{Link, Report};
pub use pushes::Pushes;

use std::io;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

/// Long enough for one lost SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);

async fn connect(address: &str, opening: &[u8]) -> io::Result<TcpStream> {
    let mut socket = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    socket.set_nodelay(true)?;
    socket.write_all(opening).await?;
    Ok(socket)
}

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
