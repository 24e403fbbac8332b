//! Passes bytes between clients and a node, and delays or loses some. It finds a request by a text in
//! it, so it works for gRPC as for the pipeline.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const CHUNK_BYTES: usize = 64 << 10;
const PIECE_BYTES: usize = 4 << 10;
/// A node may drop a request whose connection has closed, so a late one keeps it open for this long.
const LINGER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Relay {
    pub address: String,
    /// Where new connections lead.
    pub node: Mutex<String>,
    /// How late each answer is.
    pub delay: Mutex<Duration>,
    /// What each connection carries each way, if that is limited.
    pub bytes_per_second: Mutex<Option<u32>>,
    traps: Mutex<HashMap<String, watch::Sender<TrapState>>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum TrapState {
    Cutting,
    Waiting { for_all: bool },
    Holding { for_all: bool },
    Open,
}

impl TrapState {
    fn is_holding(self) -> bool {
        matches!(self, Self::Holding { .. })
    }
}

/// Dropping it lets its requests through.
pub struct Trap(watch::Sender<TrapState>);

impl Relay {
    pub async fn start() -> Result<Arc<Self>> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let relay =
            Arc::new(Self { address: listener.local_addr()?.to_string(), ..Self::default() });
        let serving = relay.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(serving.clone().serve(client));
            }
        });
        Ok(relay)
    }

    /// Loses each request that has this text, together with its connection.
    pub fn cut(&self, text: &str) -> Trap {
        self.trap(text, TrapState::Cutting)
    }

    /// Holds the next request that has this text, even if its client goes away.
    pub fn hold(&self, text: &str) -> Trap {
        self.trap(text, TrapState::Waiting { for_all: false })
    }

    /// Holds every request that has this text, so that no copy of a slow call overtakes the first.
    pub fn hold_all(&self, text: &str) -> Trap {
        self.trap(text, TrapState::Waiting { for_all: true })
    }

    fn trap(&self, text: &str, state: TrapState) -> Trap {
        let state = watch::Sender::new(state);
        self.traps.lock().insert(text.into(), state.clone());
        Trap(state)
    }

    /// Returns the trap that catches these bytes, if one does.
    fn catch(&self, bytes: &[u8]) -> Option<watch::Receiver<TrapState>> {
        let bytes = String::from_utf8_lossy(bytes);
        let traps = self.traps.lock();
        traps.iter().filter(|(text, _)| bytes.contains(*text)).find_map(|(_, trap)| {
            let state = *trap.borrow();
            if let TrapState::Waiting { for_all } = state {
                trap.send_replace(TrapState::Holding { for_all });
            }
            let is_spent = matches!(state, TrapState::Open | TrapState::Holding { for_all: false });
            (!is_spent).then(|| trap.subscribe())
        })
    }

    async fn pass(&self, bytes: &[u8], to: &mut OwnedWriteHalf) -> std::io::Result<()> {
        let Some(rate) = *self.bytes_per_second.lock() else { return to.write_all(bytes).await };
        for piece in bytes.chunks(PIECE_BYTES) {
            sleep(Duration::from_secs(piece.len() as u64) / rate).await;
            to.write_all(piece).await?;
        }
        Ok(())
    }

    async fn serve(self: Arc<Self>, client: TcpStream) -> Result<()> {
        let address = self.node.lock().clone();
        let node = TcpStream::connect(address).await?;
        client.set_nodelay(true).and(node.set_nodelay(true))?;
        let ((mut requests, mut client), (mut answers, mut node)) =
            (client.into_split(), node.into_split());
        let up = async {
            let (mut chunk, mut linger) = (Vec::with_capacity(CHUNK_BYTES), Duration::ZERO);
            while requests.read_buf(&mut chunk).await.is_ok_and(|bytes| bytes > 0) {
                if let Some(mut trap) = self.catch(&chunk) {
                    if *trap.wait_for(|it| !it.is_holding()).await? == TrapState::Cutting {
                        return Ok(());
                    }
                    linger = LINGER;
                }
                self.pass(&chunk, &mut node).await?;
                chunk.clear();
            }
            sleep(linger).await;
            Ok(())
        };
        let down = async {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            while answers.read_buf(&mut chunk).await? > 0 {
                let delay = *self.delay.lock();
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                // The other direction notices a client that has gone.
                _ = self.pass(&chunk, &mut client).await;
                chunk.clear();
            }
            Ok(())
        };
        tokio::select! { ended = up => ended, ended = down => ended }
    }
}

impl Trap {
    pub async fn until_holding(&self) -> Result<()> {
        let mut state = self.0.subscribe();
        let holding = state.wait_for(|it| it.is_holding());
        timeout(Duration::from_secs(60), holding).await.context("the request never came")??;
        Ok(())
    }
}

impl Drop for Trap {
    fn drop(&mut self) {
        self.0.send_replace(TrapState::Open);
    }
}
