//! Cuts a connection's bytes into requests, each of which comes after its length.
//!
//! Memory is taken as bytes arrive, and never on the strength of a length.

use std::io::ErrorKind::UnexpectedEof;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use kore_budget::MemoryClaim;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, timeout_at};

use crate::error::Hangup;

/// As in Kafka, since some clients count on it.
const FRAME_BYTES_MAX: usize = 100 << 20;
const LENGTH_BYTES: usize = 4;
const BUFFER_BYTES: usize = 16 << 10;
/// For a whole request or response to travel. By then its client has given it up.
pub const TRAVEL_TIME_MAX: Duration = Duration::from_secs(60);

pub struct Frames<R> {
    socket: R,
    buffer: BytesMut,
    claim: MemoryClaim,
    /// For the frame that has begun to arrive.
    deadline: Option<Instant>,
}

impl<R: AsyncRead + Unpin> Frames<R> {
    pub fn new(socket: R, claim: MemoryClaim) -> Self {
        Self { socket, buffer: BytesMut::new(), claim, deadline: None }
    }

    /// `None` once the client has sent its last. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Option<(Bytes, MemoryClaim)>, Hangup> {
        loop {
            let whole = self.whole_len()?;
            if let Some(whole) = whole.filter(|&whole| whole <= self.buffer.len()) {
                return Ok(Some(self.take(whole)));
            }
            if self.buffer.len() == self.buffer.capacity() {
                self.grow(whole.unwrap_or(0));
            }
            if self.buffer.capacity() > BUFFER_BYTES {
                self.claim.set_receiving(self.buffer.capacity(), self.buffer.len())?;
            }
            let has_begun = !self.buffer.is_empty();
            let read = self.socket.read_buf(&mut self.buffer);
            let count = if has_begun {
                let deadline =
                    self.deadline.get_or_insert_with(|| Instant::now() + TRAVEL_TIME_MAX);
                timeout_at(*deadline, read).await.map_err(|_| Hangup::Stalled)??
            } else {
                read.await?
            };
            if count == 0 {
                return if has_begun { Err(Hangup::Io(UnexpectedEof.into())) } else { Ok(None) };
            }
        }
    }

    /// Of the first frame with its length, once that has come.
    fn whole_len(&self) -> Result<Option<usize>, Hangup> {
        let Some(&len) = self.buffer.first_chunk() else { return Ok(None) };
        let len = i32::from_be_bytes(len);
        let sound = usize::try_from(len).ok().filter(|&len| len <= FRAME_BYTES_MAX);
        sound.map(|len| Some(LENGTH_BYTES + len)).ok_or(Hangup::Size(len))
    }

    /// A large frame gets a buffer of its own, which goes when the frame does.
    fn grow(&mut self, whole: usize) {
        let size = whole.min(4 * self.buffer.len()).max(BUFFER_BYTES);
        let mut larger = BytesMut::with_capacity(size);
        larger.extend_from_slice(&self.buffer);
        self.buffer = larger;
    }

    fn take(&mut self, whole: usize) -> (Bytes, MemoryClaim) {
        let mut frame = self.buffer.split_to(whole).freeze();
        if self.buffer.capacity() == 0 {
            self.buffer = BytesMut::new();
        }
        frame.advance(LENGTH_BYTES);
        self.deadline = None;
        let next = self.claim.sibling();
        (frame, std::mem::replace(&mut self.claim, next))
    }
}
