//! The connection of one tail subscription. Its pages are slices of the read buffer, and are never
//! copied.

use std::future::poll_fn;
use std::io;

use bytes::{Buf, BytesMut};
use kore_tls::MaybeTlsStream;
use kore_wire::{Push, TailRequest, codec, framed, pb, pushes};
use tokio::io::AsyncReadExt;

use super::{ConnectTarget, log_in};

const BUFFER_BYTES_MIN: usize = 4 << 10;
/// Larger pushes span many segments, or nearly fill one, so TCP acknowledges them at once anyway.
#[cfg(target_os = "linux")]
const DELAYED_ACK_BYTES_MAX: usize = 32 << 10;

/// Reads the pushes of one subscription.
#[derive(Debug)]
pub struct PushReader {
    socket: MaybeTlsStream,
    buffer: BytesMut,
    /// The size of the last push, which is the best estimate of the next.
    usual_bytes: usize,
}

impl PushReader {
    pub async fn open(target: &ConnectTarget, subscription: TailRequest) -> io::Result<Self> {
        let socket =
            log_in(target, &pushes::opening(subscription)).await?.map_err(io::Error::other)?;
        Ok(Self { socket, buffer: BytesMut::new(), usual_bytes: 0 })
    }

    /// Returns the next push. The end of the connection is an error.
    pub async fn next(&mut self) -> io::Result<Push> {
        self.next_noting(|| ()).await
    }

    /// Like [`Self::next`], but it calls `on_bytes` after each read.
    pub(crate) async fn next_noting(&mut self, on_bytes: impl Fn()) -> io::Result<Push> {
        loop {
            if let Some(length) = framed::take(&mut &self.buffer[..])?.map(<[u8]>::len) {
                return self.take(length);
            }
            // The buffer is allocated only once data has arrived. So an idle subscription holds no
            // memory, and a busy one reuses memory that is still in the CPU's cache.
            if !self.socket.has_unread() {
                poll_fn(|context| self.socket.tcp().poll_read_ready(context)).await?;
            }
            let whole =
                (&self.buffer[..]).try_get_u32().map_or(self.usual_bytes * 3 / 2, |it| it as usize);
            if self.buffer.capacity() < whole + framed::LENGTH_BYTES || self.buffer.is_empty() {
                self.buffer.reserve(whole + BUFFER_BYTES_MIN - self.buffer.len());
            }
            // Linux would acknowledge each push as it is read, which doubles the packets. This has it
            // wait up to 40 ms for another. It lasts only until that timer has fired.
            #[cfg(target_os = "linux")]
            if self.buffer.is_empty() && self.usual_bytes <= DELAYED_ACK_BYTES_MAX {
                self.socket.tcp().set_quickack(false)?;
            }
            if self.socket.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            on_bytes();
        }
    }

    fn take(&mut self, length: usize) -> io::Result<Push> {
        self.buffer.advance(framed::LENGTH_BYTES);
        let message = self.buffer.split_to(length).freeze();
        if self.buffer.is_empty() {
            self.buffer = BytesMut::new();
        }
        self.usual_bytes = length;
        let push = codec::decode::<pb::Push>(message).map_err(io::Error::other)?;
        push.try_into().map_err(io::Error::other)
    }
}
