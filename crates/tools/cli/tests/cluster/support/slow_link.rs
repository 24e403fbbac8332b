//! A node that its clients reach over a slow link.

use std::sync::Arc;
use std::time::Duration;

use kore_local::Options;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::Kore;

#[derive(Clone, Copy)]
pub struct SlowLink {
    /// How long each piece that is sent to the node waits.
    pub delay: Duration,
    /// All connections share this rate towards the node.
    pub bytes_per_second: f64,
}

impl Kore {
    /// Starts one node, with no table and no stream. The test needs a second thread.
    pub async fn behind(link: SlowLink) -> Self {
        let room = Self::room().await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let flags = vec![format!("--advertise={address}"), format!("--seeds={address}")];
        let mut nodes = kore_local::Cluster::launch(Options { flags, ..Self::options(1) }).unwrap();
        tokio::spawn(link.carry(listener, nodes.address(0).to_string()));
        nodes.init().unwrap();
        nodes.wait_ready().unwrap();
        Self::connect(nodes, room).await
    }
}

impl SlowLink {
    async fn carry(self, listener: TcpListener, node: String) {
        let link = Arc::new(Mutex::new(()));
        while let Ok((near, _)) = listener.accept().await {
            let Ok(far) = TcpStream::connect(&node).await else { continue };
            let ((mut requests, mut to_client), (mut responses, mut to_node)) =
                (near.into_split(), far.into_split());
            tokio::spawn(async move { tokio::io::copy(&mut responses, &mut to_client).await });
            let (link, mut buffer) = (link.clone(), vec![0; 64 << 10]);
            tokio::spawn(async move {
                while let Ok(size @ 1..) = requests.read(&mut buffer).await {
                    sleep(self.delay).await;
                    let _turn = link.lock().await;
                    sleep(Duration::from_secs_f64(size as f64 / self.bytes_per_second)).await;
                    _ = to_node.write_all(&buffer[..size]).await;
                }
            });
        }
    }
}
