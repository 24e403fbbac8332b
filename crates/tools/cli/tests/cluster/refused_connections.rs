//! A connection that could not be opened is tried again.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kore_client::{Fetch, Start};
use kore_model::StreamPartition;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::support::{Kore, STREAM, key};

/// Several sockets can share the port, so one that does not listen keeps it while it is refused.
fn bind(address: SocketAddr) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseport(true).unwrap();
    socket.bind(address).unwrap();
    socket
}

/// The connections that it has accepted outlive the task.
fn relay(from: SocketAddr, to: &str) -> JoinHandle<()> {
    let (listener, to) = (bind(from).listen(16).unwrap(), to.to_owned());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&to).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    })
}

/// A follower asks its leader for the end in this way, before it serves any reader.
#[tokio::test]
async fn a_fetch_works_again_after_one_refused_connection() {
    let kore = Kore::start(1).await;
    let port = bind("127.0.0.1:0".parse().unwrap());
    let address = port.local_addr().unwrap();
    let mut map = Arc::unwrap_or_clone(kore.client.latest_map().await.unwrap());
    let (&node, member) = map.members.iter_mut().next().unwrap();
    member.address = address.to_string();
    let client = kore.client.to_builder().with_map(map.into());
    let fetch = || client.fetch_from(node, Fetch::new(STREAM, StreamPartition(0), Start::End));

    let listening = relay(address, kore.nodes.address(0));
    client.put(key("order"), "paid").await.unwrap();
    listening.abort();
    _ = listening.await;
    assert!(fetch().await.is_none());

    let _listening = relay(address, kore.nodes.address(0));
    let works = async {
        while fetch().await.is_none() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    let worked = timeout(Duration::from_secs(10), works).await;
    assert!(worked.is_ok(), "the client never connected again");
}
