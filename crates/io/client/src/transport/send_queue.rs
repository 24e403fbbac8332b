//! The sending half of a link.
//!
//! The caller writes a lone call to the socket itself, at once. A call that closely follows another
//! is queued for the link's task, which runs as soon as the callers yield, and sends everything
//! queued in one write. No message is delayed to wait for others.
//!
//! Only the holder of the socket writes. The [`CallSender`] keeps it between lone calls, which so
//! touch no memory of the queue's. It hands the socket over with a message that must be queued, and
//! takes it back only once all of those are written. So messages are never reordered or interleaved.
//!
//! A node counts a call's timeout from its arrival. So the time that a call waits here is taken off
//! its timeout, and a call with none left is not sent. Otherwise a backlog would go on loading the
//! node long after its callers had given up.

use std::cell::Cell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kore_model::{Instant, PartitionId, Request};
use kore_tls::{ACK_PAUSE, DirectWriter, MaybeTlsStream, delay_acks};
use kore_wire::{Call, framed};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::Notify;

/// This is far more than ever waits for a node that is reading its socket.
const QUEUED_MAX: usize = 1 << 14;
/// A message this soon after the previous one is probably part of a burst.
const BURST_GAP: Duration = Duration::from_micros(500);
/// The task writes as soon as it has encoded this many bytes.
const WRITE_BYTES: usize = 64 << 10;
/// Timeouts travel in milliseconds.
const TIMEOUT_UNIT: Duration = Duration::from_millis(1);

/// How long a forwarding node lets calls wait, so that they share packets.
static HOLD: std::sync::LazyLock<Option<Duration>> = std::sync::LazyLock::new(|| {
    std::env::var("KORE_FORWARD_HOLD_MS").ok()?.parse().ok().map(Duration::from_millis)
});

type Socket = MaybeTlsStream<OwnedWriteHalf>;

thread_local! {
    /// A buffer for each connection would be out of the CPU's cache whenever it was needed.
    static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// A message that has yet to be written.
#[derive(Debug)]
pub enum QueuedMessage {
    Call(Call<Arc<Request>>),
    AskTerm {
        correlation_id: u64,
        partition: PartitionId,
    },
    RefreshMetadata {
        known_version: u64,
    },
    /// The part of a message that the socket did not accept.
    Remainder(Vec<u8>),
}

/// The error when the queue is full.
#[derive(Debug)]
pub struct Full;

/// One link's socket and the messages that wait for it.
#[derive(Debug, Default)]
pub struct SendQueue {
    state: Mutex<State>,
    has_queued: Notify,
}

#[derive(Debug, Default)]
struct State {
    /// `None` until the link has connected, and while the task or the sender has it.
    socket: Option<Socket>,
    has_connected: bool,
    /// The messages, each with the time that it was queued.
    queued: VecDeque<(Instant, QueuedMessage)>,
    /// When the first of them was queued, by a clock that the task can read.
    first_queued: Option<std::time::Instant>,
}

/// The callers' end of a [`SendQueue`].
#[derive(Debug, Default)]
pub struct CallSender {
    socket: Option<DirectWriter>,
    last_send: Instant,
    pub queue: Arc<SendQueue>,
}

impl CallSender {
    pub fn send(&mut self, now: Instant, mut message: QueuedMessage) -> Result<(), Full> {
        let pause = now - std::mem::replace(&mut self.last_send, now);
        if pause >= BURST_GAP && HOLD.is_none() {
            if self.socket.is_none() {
                self.socket = self.queue.take_idle_socket().map(DirectWriter::new);
            }
            if let Some(socket) = &self.socket {
                if pause >= ACK_PAUSE {
                    delay_acks(socket);
                }
                let Some(remainder) = message.try_write(socket) else { return Ok(()) };
                message = remainder;
            }
        }
        self.queue.push(now, message, self.socket.take().map(DirectWriter::into_inner))
    }
}

impl SendQueue {
    fn take_idle_socket(&self) -> Option<Socket> {
        let State { socket, queued, .. } = &mut *self.state.lock();
        socket.take_if(|_| queued.is_empty())
    }

    fn push(&self, now: Instant, message: QueuedMessage, lent: Option<Socket>) -> Result<(), Full> {
        let State { socket, queued, first_queued, .. } = &mut *self.state.lock();
        *socket = socket.take().or(lent);
        match queued.len() {
            0 => {
                *first_queued = Some(std::time::Instant::now());
                self.has_queued.notify_one();
            }
            QUEUED_MAX.. => return Err(Full),
            _ => {}
        }
        queued.push_back((now, message));
        Ok(())
    }

    /// Drops all queued messages if the link has not yet connected, so that none can have been
    /// sent. Returns whether it did.
    pub fn clear_if_unconnected(&self) -> bool {
        let mut state = self.state.lock();
        if !state.has_connected {
            state.queued.clear();
        }
        !state.has_connected
    }

    /// Writes queued messages until the connection fails. The link's task runs this.
    pub async fn drain(&self, socket: Socket) -> io::Result<Infallible> {
        {
            let mut state = self.state.lock();
            (state.socket, state.has_connected) = (Some(socket), true);
        }
        loop {
            self.has_queued.notified().await;
            if let Some(hold) = *HOLD {
                tokio::time::sleep(hold).await;
            }
            let (mut socket, mut queued, first_queued) = {
                let State { socket, queued, first_queued, .. } = &mut *self.state.lock();
                // The sender can have it only if the messages were dropped unsent.
                let Some(socket) = socket.take() else { continue };
                (socket, std::mem::take(queued), *first_queued)
            };
            let first = queued.front().map(|it| it.0).unwrap_or_default();
            let mut bytes = BUFFER.take();
            while !queued.is_empty() {
                let now = first + first_queued.expect("it is set with the first message").elapsed();
                while bytes.len() < WRITE_BYTES
                    && let Some((since, mut message)) = queued.pop_front()
                {
                    if message.deduct(now.max(since) - since) {
                        message.encode(&mut bytes);
                    }
                }
                socket.write_all(&bytes).await?;
                bytes.clear();
            }
            put_back(bytes);
            self.state.lock().socket = Some(socket);
        }
    }
}

impl QueuedMessage {
    /// Writes without blocking, and returns what is left. If the socket has failed, that is the
    /// whole message, and the task will see the failure too.
    fn try_write(&self, socket: &DirectWriter) -> Option<Self> {
        let mut bytes = BUFFER.take();
        self.encode(&mut bytes);
        let written = socket.try_write(&bytes).unwrap_or(0);
        let remainder = (written < bytes.len()).then(|| Self::Remainder(bytes[written..].to_vec()));
        put_back(bytes);
        remainder
    }

    /// Takes the time that a call has waited off its timeout. Returns whether to send the message.
    fn deduct(&mut self, waited: Duration) -> bool {
        match self {
            Self::Call(Call { options, .. }) if waited >= TIMEOUT_UNIT => {
                options.timeout = options.timeout.saturating_sub(waited);
                options.timeout >= TIMEOUT_UNIT
            }
            _ => true,
        }
    }

    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Call(call) => framed::put_call(call, out),
            Self::AskTerm { correlation_id, partition } => {
                framed::put_term_request(*correlation_id, *partition, out)
            }
            Self::RefreshMetadata { known_version } => framed::put_describe(*known_version, out),
            Self::Remainder(bytes) => out.extend_from_slice(bytes),
        }
    }
}

fn put_back(mut buffer: Vec<u8>) {
    buffer.clear();
    buffer.shrink_to(2 * WRITE_BYTES);
    BUFFER.set(buffer);
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, TryStreamExt};
    use kore_model::Batch;
    use kore_wire::{CallOptions, pb};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::transport::AbortOnDrop;

    const TIMEOUT: Duration = Duration::from_secs(3600);

    fn call(correlation_id: u64) -> Call<Arc<Request>> {
        let size = if correlation_id.is_multiple_of(7) { 1 << 20 } else { 100 };
        let batch =
            Batch::new().put(kore_model::Key::new("t", "k"), vec![correlation_id as u8; size]);
        let options = CallOptions {
            timeout: TIMEOUT,
            direct: true,
            coordinator: None,
            unconfirmed: false,
            ticket: None,
        };
        Call { correlation_id, options, request: Arc::new(Request::Batch(batch)) }
    }

    #[tokio::test]
    async fn calls_arrive_whole_and_in_order_though_the_socket_fills() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (far, _) =
            framed::split::<pb::Call, pb::CallResponse>(listener.accept().await.unwrap().0);
        let mut sender = CallSender::default();
        let (draining, (_reading, socket)) =
            (sender.queue.clone(), MaybeTlsStream::plain(near).into_split());
        let _task = AbortOnDrop::spawn(async move { _ = draining.drain(socket).await });

        for correlation_id in 0..200 {
            // Every third one comes in a burst with the one before.
            let now = Instant(0) + BURST_GAP * (correlation_id - correlation_id / 3) as u32;
            sender.send(now, QueuedMessage::Call(call(correlation_id))).unwrap();
            tokio::task::yield_now().await;
        }
        let received: Vec<pb::Call> = far.take(200).try_collect().await.unwrap();
        for (correlation_id, received) in (0..).zip(received) {
            assert!(Call::try_from(received).unwrap().request == *call(correlation_id).request);
        }
    }

    #[tokio::test]
    async fn a_call_loses_the_time_that_it_waits_and_is_not_sent_once_that_is_all() {
        const WAIT: Duration = Duration::from_millis(20);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut far, _) =
            framed::split::<pb::Call, pb::CallResponse>(listener.accept().await.unwrap().0);
        let (mut sender, mut impatient) = (CallSender::default(), call(1));
        impatient.options.timeout = WAIT;
        for call in [impatient, call(2)] {
            sender.send(Instant(0), QueuedMessage::Call(call)).unwrap();
        }
        tokio::time::sleep(WAIT).await;

        let (_reading, socket) = MaybeTlsStream::plain(near).into_split();
        let _task = AbortOnDrop::spawn(async move { _ = sender.queue.drain(socket).await });
        let first = Call::try_from(far.next().await.unwrap().unwrap()).unwrap();
        assert_eq!(first.correlation_id, 2);
        assert!(first.options.timeout <= TIMEOUT - WAIT);
    }
}
