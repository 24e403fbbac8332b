//! A connection between two generators, which carries JSON.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use super::Message;
use crate::Error;

/// The longest wait is for the slowest to preload its share.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// The largest message has a run's digests, which take under 10 kB for each second at 250,000
/// updates a second.
const MESSAGE_BYTES_MAX: usize = 1 << 30;

#[derive(Debug)]
pub struct Link {
    /// The generator at the other end.
    pub to: usize,
    frames: Framed<TcpStream, LengthDelimitedCodec>,
}

impl Link {
    pub fn new(to: usize, socket: TcpStream) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let codec = LengthDelimitedCodec::builder().max_frame_length(MESSAGE_BYTES_MAX).new_codec();
        Ok(Self { to, frames: Framed::new(socket, codec) })
    }

    pub async fn send(&mut self, message: &impl Message) -> Result<(), Error> {
        let frame = Bytes::from(serde_json::to_vec(message).expect("messages are plain data"));
        within_timeout(self.to, self.frames.send(frame)).await
    }

    pub async fn receive<T: Message>(&mut self) -> Result<T, Error> {
        let next = async {
            let frame = self.frames.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
            Ok(serde_json::from_slice(&frame)?)
        };
        within_timeout(self.to, next).await
    }
}

async fn within_timeout<T>(
    generator: usize,
    exchange: impl Future<Output = io::Result<T>>,
) -> Result<T, Error> {
    let result = timeout(EXCHANGE_TIMEOUT, exchange).await.unwrap_or_else(|late| Err(late.into()));
    result.map_err(|cause| Error::LostGenerator { generator, cause })
}
