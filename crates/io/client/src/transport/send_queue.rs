//! The sending half of a link.
//!
//! A call that comes alone is written to the socket by its caller, at once. One that follows hard
//! on another is left to the link's task, which runs as soon as the callers pause, and sends all
//! that has gathered in one write. Nothing waits for company.
//!
//! A caller writes only if nothing is queued and the task has not taken the socket, so no message
//! can overtake another or cut into one.

use std::cell::Cell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kore_model::{Instant, PartitionId, Request};
use kore_tls::{ACK_PAUSE, MaybeTlsStream, delay_acks};
use kore_wire::{Call, framed};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::Notify;

/// Far more than a node that reads its socket leaves waiting.
const QUEUED_MAX: usize = 1 << 14;
/// A message this soon after the last is likely to have others behind it.
const BURST_GAP: Duration = Duration::from_micros(500);
/// A write is made once it has this much.
const WRITE_BYTES: usize = 64 << 10;

thread_local! {
    /// One for each connection would be out of the cache whenever it was needed.
    static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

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
    /// What the socket did not take of a message.
    Remainder(Vec<u8>),
}

#[derive(Debug)]
pub struct Full;

#[derive(Debug, Default)]
pub struct SendQueue {
    state: Mutex<State>,
    has_queued: Notify,
}

#[derive(Debug, Default)]
struct State {
    /// Away while the task is writing, and until it has connected.
    socket: Option<MaybeTlsStream<OwnedWriteHalf>>,
    has_connected: bool,
    queued: VecDeque<QueuedMessage>,
    last_send: Instant,
}

impl SendQueue {
    pub fn send(&self, now: Instant, mut message: QueuedMessage) -> Result<(), Full> {
        let State { socket, queued, last_send, .. } = &mut *self.state.lock();
        let pause = now - std::mem::replace(last_send, now);
        let is_alone = pause >= BURST_GAP;
        if let Some(socket) = socket.as_ref().filter(|_| pause >= ACK_PAUSE) {
            delay_acks(socket.tcp().as_ref());
        }
        match queued.len() {
            0 => {
                if let Some(socket) = socket.as_ref().filter(|_| is_alone) {
                    let Some(remainder) = message.try_write(socket) else { return Ok(()) };
                    message = remainder;
                }
                self.has_queued.notify_one();
            }
            QUEUED_MAX.. => return Err(Full),
            _ => {}
        }
        queued.push_back(message);
        Ok(())
    }

    /// Drops all that is queued, unless any may have been sent. Returns whether it did.
    pub fn clear_if_unconnected(&self) -> bool {
        let mut state = self.state.lock();
        if !state.has_connected {
            state.queued.clear();
        }
        !state.has_connected
    }

    /// The task's part. It ends when the connection fails.
    pub async fn drain(&self, socket: MaybeTlsStream<OwnedWriteHalf>) -> io::Result<Infallible> {
        {
            let mut state = self.state.lock();
            (state.socket, state.has_connected) = (Some(socket), true);
        }
        loop {
            self.has_queued.notified().await;
            let (mut socket, mut queued) = {
                let State { socket, queued, .. } = &mut *self.state.lock();
                (socket.take().expect("only this task takes it"), std::mem::take(queued))
            };
            let mut bytes = BUFFER.take();
            while let Some(message) = queued.pop_front() {
                message.encode(&mut bytes);
                if bytes.len() >= WRITE_BYTES || queued.is_empty() {
                    socket.write_all(&bytes).await?;
                    bytes.clear();
                }
            }
            put_back(bytes);
            self.state.lock().socket = Some(socket);
        }
    }
}

impl QueuedMessage {
    /// Returns what is left to write. If the socket has failed that is all of it, and the task will
    /// meet the failure too.
    fn try_write(&self, socket: &MaybeTlsStream<OwnedWriteHalf>) -> Option<Self> {
        let mut bytes = BUFFER.take();
        self.encode(&mut bytes);
        let written = socket.try_write(&bytes).unwrap_or(0);
        let remainder = (written < bytes.len()).then(|| Self::Remainder(bytes[written..].to_vec()));
        put_back(bytes);
        remainder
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

    fn call(correlation_id: u64) -> Call<Arc<Request>> {
        let size = if correlation_id.is_multiple_of(7) { 1 << 20 } else { 100 };
        let batch =
            Batch::new().put(kore_model::Key::new("t", "k"), vec![correlation_id as u8; size]);
        let options = CallOptions {
            timeout: Duration::from_secs(1),
            direct: true,
            coordinator: None,
            unconfirmed: false,
        };
        Call { correlation_id, options, request: Arc::new(Request::Batch(batch)) }
    }

    #[tokio::test]
    async fn calls_arrive_whole_and_in_order_though_the_socket_fills() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (far, _) =
            framed::split::<pb::Call, pb::CallResponse>(listener.accept().await.unwrap().0);
        let send_queue = Arc::new(SendQueue::default());
        let (draining, (_reading, socket)) =
            (send_queue.clone(), MaybeTlsStream::plain(near).into_split());
        let _task = AbortOnDrop::spawn(async move { _ = draining.drain(socket).await });

        for correlation_id in 0..200 {
            // Every third one comes in a burst with the one before.
            let now = Instant(0) + BURST_GAP * (correlation_id - correlation_id / 3) as u32;
            send_queue.send(now, QueuedMessage::Call(call(correlation_id))).unwrap();
            tokio::task::yield_now().await;
        }
        let received: Vec<pb::Call> = far.take(200).try_collect().await.unwrap();
        for (correlation_id, received) in (0..).zip(received) {
            assert!(Call::try_from(received).unwrap().request == *call(correlation_id).request);
        }
    }
}
