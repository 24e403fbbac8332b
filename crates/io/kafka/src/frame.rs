//! Splits a connection's bytes into frames, each of which is a length and then one request.
//!
//! The buffer grows only as bytes arrive, so a client cannot make us allocate by claiming a large
//! length.

use std::io::ErrorKind::UnexpectedEof;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{BoxFuture, poll_immediate};
use kore_budget::MemoryClaim;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, timeout_at};

use crate::error::CloseReason;
use crate::read_queue::{ReadQueue, TURN, Turn};

/// This is Kafka's default limit, on which some clients rely.
const FRAME_BYTES_MAX: usize = 100 << 20;
const LENGTH_BYTES: usize = 4;
const BUFFER_BYTES: usize = 16 << 10;
/// The time allowed for sending one whole request or response. By then its client has timed out.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);

/// Reads the frames of one connection, and counts their memory against the request budget.
pub struct RequestFrames<R> {
    socket: R,
    buffer: BytesMut,
    claim: MemoryClaim,
    /// When the frame that has begun to arrive must be complete.
    deadline: Option<Instant>,
    read_queue: ReadQueue,
    place: Place,
}

/// Where the frame that has begun to arrive is in the [`ReadQueue`].
enum Place {
    Outside,
    Waiting(BoxFuture<'static, Turn>),
    /// It gives up its turn at this time.
    Arriving(Turn, Instant),
}

impl<R: AsyncRead + Unpin> RequestFrames<R> {
    pub fn new(socket: R, claim: MemoryClaim, read_queue: ReadQueue) -> Self {
        Self {
            socket,
            buffer: BytesMut::new(),
            claim,
            deadline: None,
            read_queue,
            place: Place::Outside,
        }
    }

    /// Returns the next frame, its memory claim and its turn, or `None` once the client has closed
    /// its side. It is cancel-safe.
    pub async fn next(&mut self) -> Result<Option<(Bytes, MemoryClaim, Turn)>, CloseReason> {
        loop {
            let frame_len = self.first_frame_len()?;
            if let Some(frame_len) = frame_len.filter(|&frame_len| frame_len <= self.buffer.len()) {
                return Ok(Some(self.take(frame_len)));
            }
            if self.buffer.len() == self.buffer.capacity() {
                if let Some(frame_len) = frame_len.filter(|&it| it > BUFFER_BYTES) {
                    self.await_turn(frame_len).await;
                }
                self.grow(frame_len.unwrap_or(0));
            }
            if self.buffer.capacity() > BUFFER_BYTES {
                self.claim.set_receiving(self.buffer.capacity(), self.buffer.len())?;
            }
            let has_begun = !self.buffer.is_empty();
            let read = self.socket.read_buf(&mut self.buffer);
            let count = if has_begun {
                let deadline =
                    self.deadline.get_or_insert_with(|| Instant::now() + TRANSFER_TIMEOUT);
                if let Place::Arriving(turn @ Some(_), until) = &mut self.place {
                    let Ok(count) = timeout_at(*until, read).await else {
                        *turn = None;
                        continue;
                    };
                    count?
                } else {
                    timeout_at(*deadline, read).await.map_err(|_| CloseReason::Stalled)??
                }
            } else {
                read.await?
            };
            if count == 0 {
                return if has_begun {
                    Err(CloseReason::Io(UnexpectedEof.into()))
                } else {
                    Ok(None)
                };
            }
        }
    }

    /// Whether a large frame has begun to arrive.
    pub fn is_arriving(&self) -> bool {
        !matches!(self.place, Place::Outside)
    }

    /// Awaits a write to the client. If that blocks, the connection leaves the queue meanwhile, so
    /// that a client that does not read holds up no other.
    pub async fn step_aside_for<F: Future + Unpin>(&mut self, mut write: F) -> F::Output {
        if let Some(done) = poll_immediate(&mut write).await {
            return done;
        }
        self.place = match self.place {
            Place::Arriving(_, until) => Place::Arriving(None, until),
            Place::Outside | Place::Waiting(_) => Place::Outside,
        };
        write.await
    }

    async fn await_turn(&mut self, frame_len: usize) {
        if let Place::Outside = self.place {
            self.place = Place::Waiting(self.read_queue.clone().turn(frame_len).boxed());
        }
        if let Place::Waiting(turn) = &mut self.place {
            self.place = Place::Arriving(turn.await, Instant::now() + TURN);
        }
    }

    /// The size of the first frame, including its length prefix, once that prefix has arrived.
    fn first_frame_len(&self) -> Result<Option<usize>, CloseReason> {
        let Some(&len) = self.buffer.first_chunk() else { return Ok(None) };
        let len = i32::from_be_bytes(len);
        let valid = usize::try_from(len).ok().filter(|&len| len <= FRAME_BYTES_MAX);
        valid.map(|len| Some(LENGTH_BYTES + len)).ok_or(CloseReason::Size(len))
    }

    /// A large frame gets a buffer of its own, which is freed with the frame.
    fn grow(&mut self, frame_len: usize) {
        let size = frame_len.min(4 * self.buffer.len()).max(BUFFER_BYTES);
        let mut larger = BytesMut::with_capacity(size);
        larger.extend_from_slice(&self.buffer);
        self.buffer = larger;
    }

    fn take(&mut self, frame_len: usize) -> (Bytes, MemoryClaim, Turn) {
        let mut frame = self.buffer.split_to(frame_len).freeze();
        if self.buffer.capacity() == 0 {
            self.buffer = BytesMut::new();
        }
        frame.advance(LENGTH_BYTES);
        self.deadline = None;
        let next = self.claim.sibling();
        let turn = match std::mem::replace(&mut self.place, Place::Outside) {
            Place::Arriving(turn, _) => turn,
            Place::Outside | Place::Waiting(_) => None,
        };
        (frame, std::mem::replace(&mut self.claim, next), turn)
    }
}

#[cfg(test)]
mod tests {
    use kore_budget::{Evictor, MemoryBudget};

    use super::*;

    #[tokio::test]
    async fn a_half_sent_request_counts_against_the_budget_until_its_connection_ends() {
        const SENT: usize = 1 << 20;
        let budget = MemoryBudget::new(64 << 20);
        let half = [&(2 * SENT as u32).to_be_bytes()[..], &vec![7; SENT]].concat();
        let (silent, _client) = tokio::io::duplex(1);
        let (claim, queue) = (budget.claim(&Evictor::default()), ReadQueue::new(budget.clone()));
        let mut frames = RequestFrames::new(AsyncReadExt::chain(&half[..], silent), claim, queue);
        assert!(poll_immediate(frames.next()).await.is_none());
        assert!(budget.held() >= SENT, "only {} bytes are counted", budget.held());
        drop(frames);
        assert_eq!(budget.held(), 0);
    }
}
