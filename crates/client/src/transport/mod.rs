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

use kore_control::ClusterMap;
use kore_model::NodeId;
use kore_wire::Destination;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

/// Long enough for one lost SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Where to connect, and which node must be there.
#[derive(Clone, Debug)]
pub struct Target {
    address: String,
    /// `None` if whichever node is at the address will do.
    destination: Option<Destination>,
}

impl Target {
    pub fn any(address: &str) -> Self {
        Self { address: address.into(), destination: None }
    }

    /// It has no address, and so is unreachable, if the map does not have the node.
    pub fn member(map: &ClusterMap, node: NodeId) -> Self {
        let address = map.members.get(&node).map(|it| it.address.clone()).unwrap_or_default();
        Self { address, destination: Some(Destination { cluster: map.cluster, node }) }
    }
}

/// Every connection is made here, and looks the name up afresh.
async fn connect(target: &Target, opening: &[u8]) -> io::Result<TcpStream> {
    let connecting = TcpStream::connect(&target.address);
    let mut socket = tokio::time::timeout(CONNECT_TIMEOUT, connecting).await??;
    socket.set_nodelay(true)?;
    let destination = target.destination.iter().flat_map(|it| it.to_bytes());
    socket.write_all(&destination.chain(opening.iter().copied()).collect::<Vec<_>>()).await?;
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
