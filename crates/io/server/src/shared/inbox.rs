//! A worker's input queue. Its thread takes everything at once, and is woken only if it is asleep.
//!
//! Jobs from clients and envelopes from peers each have a quota of bytes. Beyond it, clients are
//! refused as busy, and peers' envelopes are dropped or their sender waits. The node's own threads
//! have no quota, because each of their inputs answers something that was admitted before.
//!
//! See `journal/threads-and-connections.md`.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use futures::future::OptionFuture;
use kore_model::{Instant, NodeId, NotAttempted, RaftGroupId, Response, UnsettledPart};
use kore_node::{Caller, Input, Job, WorkerId, WorkerStatus};
use parking_lot::Mutex;
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, oneshot};

use super::client_connection::{ClientConnection, ConnectionId};
use super::handoff;
use super::peer_connection::PeerConnection;
use super::responses::{PendingResponse, ReplyTo};
use crate::metrics;
use crate::os::clock;
use crate::os::poller::Poller;

/// The quota for jobs: about 4,000 small ones, which is tens of milliseconds of a worker's time.
const JOB_BYTES_MAX: usize = 4 << 20;
const PEER_BYTES_MAX: usize = 8 << 20;
/// A buffer that has grown for one burst is shrunk back to this.
const BUFFER_BYTES_KEPT: usize = 256 << 10;
/// The response to a request for which a queue has no room.
pub const BUSY: NotAttempted = NotAttempted::Busy { retry_after: Duration::from_millis(20) };

/// The bytes that a request counts for against a queue's bound: its size, and the overhead of
/// tracking it.
#[derive(Clone, Copy)]
pub struct RequestCost(pub usize);

impl RequestCost {
    const OVERHEAD: usize = 768;

    pub fn of(request_bytes: usize) -> Self {
        Self(request_bytes + Self::OVERHEAD)
    }

    pub fn request_bytes(self) -> usize {
        self.0.saturating_sub(Self::OVERHEAD)
    }
}

/// A client's job, on its way to a worker.
pub struct Submission {
    pub job: Job,
    pub cost: RequestCost,
    pub deadline: Instant,
    pub reply_to: ReplyTo,
}

/// Something that another thread has for a worker.
pub enum InboxMessage {
    Input(Input),
    /// An input that an idle node has too, and so does not count as activity.
    Routine(Input),
    Job {
        job: Job,
        queued: Instant,
        deadline: Instant,
        reply_to: ReplyTo,
    },
    /// The response to a job that this worker registered, and that finished on another shard.
    Reply(Caller, Response),
    Status(oneshot::Sender<WorkerStatus>),
    ListUnsettled(Arc<BTreeSet<RaftGroupId>>, oneshot::Sender<WorkerStatus>),
    /// Envelopes from one node: the next `len` bytes of [`InboxBatch::envelopes`].
    Envelopes {
        from: NodeId,
        len: usize,
    },
    /// A connection for this worker to serve from now on, as is the next.
    Client(ClientConnection),
    Peer(PeerConnection),
}

/// All the messages that a worker takes from its inbox at once.
#[derive(Default)]
pub struct InboxBatch {
    pub messages: Vec<InboxMessage>,
    /// The envelopes stay encoded, because memory that one thread allocates and another frees is
    /// slow for both.
    pub envelopes: Vec<u8>,
}

/// One worker's queue, and the epoll instance of its sockets. It has cache lines to itself, so that
/// posting to one inbox does not evict another's lock.
#[repr(align(128))]
pub struct Inbox {
    pub worker: WorkerId,
    pub poller: Poller,
    /// How long a new message has lately had to wait for an iteration to end, in microseconds.
    pub delay: AtomicU32,
    queue: Mutex<Queued>,
    has_messages: AtomicBool,
    has_responses: AtomicBool,
    emptied: Notify,
}

#[derive(Default)]
struct Queued {
    batch: InboxBatch,
    /// Responses for the client connections that this worker serves.
    responses: Vec<(ConnectionId, PendingResponse)>,
    job_bytes: usize,
}

impl Inbox {
    pub fn new(worker: WorkerId) -> io::Result<Self> {
        Ok(Self {
            worker,
            poller: Poller::new()?,
            delay: AtomicU32::new(0),
            queue: Mutex::default(),
            has_messages: AtomicBool::new(false),
            has_responses: AtomicBool::new(false),
            emptied: Notify::new(),
        })
    }

    pub fn post(&self, inputs: impl IntoIterator<Item = Input>) {
        self.add(|queue| queue.batch.messages.extend(inputs.into_iter().map(InboxMessage::Input)));
    }

    /// Posts an input without waking the thread. The worker gets it in order, with its next message
    /// or tick.
    pub fn post_routine(&self, input: Input) {
        self.queue.lock().batch.messages.push(InboxMessage::Routine(input));
    }

    pub fn post_message(&self, messages: InboxMessage) {
        self.add(|queue| queue.batch.messages.push(messages));
    }

    pub fn post_responses(
        &self,
        responses: impl IntoIterator<Item = (ConnectionId, PendingResponse)>,
    ) {
        self.add(|queue| queue.responses.extend(responses));
    }

    /// Posts `envelopes` even beyond the quota, and leaves it empty. A caller that can apply
    /// backpressure should await the result, which is ready once there is room.
    pub fn post_envelopes(
        &self,
        from: NodeId,
        envelopes: &mut Vec<u8>,
    ) -> OptionFuture<Notified<'_>> {
        let emptied = self.add(|queue| {
            queue.add_envelopes(from, envelopes);
            queue.is_peer_quota_full().then(|| self.emptied.notified())
        });
        reuse(envelopes);
        emptied.into()
    }

    /// Posts `envelopes`, or drops them if the quota is full. Either way it leaves the buffer
    /// empty.
    pub fn try_post_envelopes(&self, from: NodeId, envelopes: &mut Vec<u8>) {
        self.add(|queue| {
            if !queue.is_peer_quota_full() {
                queue.add_envelopes(from, envelopes);
            }
        });
        reuse(envelopes);
    }

    /// Queues clients' jobs. Those beyond the quota are refused at once as busy.
    pub fn submit(&self, submissions: impl IntoIterator<Item = Submission>) {
        let (mut submissions, queued) = (submissions.into_iter(), clock::instant());
        self.add(|queue| {
            while queue.job_bytes <= JOB_BYTES_MAX
                && let Some(Submission { job, cost, deadline, reply_to }) = submissions.next()
            {
                queue.job_bytes += cost.0;
                queue.batch.messages.push(InboxMessage::Job { job, queued, deadline, reply_to });
            }
        });
        for submission in submissions {
            metrics::not_attempted(&BUSY);
            submission.reply_to.deliver(Response::NotAttempted(BUSY));
        }
    }

    pub async fn status(&self) -> WorkerStatus {
        let (sender, status) = oneshot::channel();
        self.post_message(InboxMessage::Status(sender));
        status.await.expect("a worker answers")
    }

    /// See [`Input::ListUnsettled`].
    pub async fn unsettled(&self, rebuilt: Arc<BTreeSet<RaftGroupId>>) -> Vec<UnsettledPart> {
        let (sender, status) = oneshot::channel();
        self.post_message(InboxMessage::ListUnsettled(rebuilt, sender));
        status.await.expect("a worker answers").unsettled
    }

    pub fn has_input(&self) -> bool {
        self.has_messages() || self.has_responses()
    }

    pub fn has_messages(&self) -> bool {
        self.has_messages.load(Ordering::SeqCst)
    }

    pub fn has_responses(&self) -> bool {
        self.has_responses.load(Ordering::SeqCst)
    }

    pub fn take_responses(&self, empty: &mut Vec<(ConnectionId, PendingResponse)>) {
        let mut queue = self.queue.lock();
        std::mem::swap(&mut queue.responses, empty);
        self.has_responses.store(false, Ordering::Relaxed);
    }

    /// Takes all the messages, by swapping them into `empty`.
    pub fn take(&self, empty: &mut InboxBatch) {
        assert!(empty.messages.is_empty(), "the last batch has been processed");
        reuse(&mut empty.envelopes);
        let mut queue = self.queue.lock();
        if queue.is_peer_quota_full() {
            self.emptied.notify_waiters();
        }
        std::mem::swap(&mut queue.batch, empty);
        queue.job_bytes = 0;
        self.has_messages.store(false, Ordering::Relaxed);
    }

    fn add<T>(&self, add: impl FnOnce(&mut Queued) -> T) -> T {
        let mut queue = self.queue.lock();
        let added = add(&mut queue);
        let flags = [
            (&self.has_messages, queue.batch.messages.len()),
            (&self.has_responses, queue.responses.len()),
        ];
        for (flag, count) in flags {
            if count > 0 && !flag.load(Ordering::Relaxed) {
                flag.store(true, Ordering::SeqCst);
            }
        }
        drop(queue);
        if self.poller.is_asleep() && !handoff::offer(self.worker) {
            self.poller.wake();
        }
        added
    }
}

impl Queued {
    fn add_envelopes(&mut self, from: NodeId, envelopes: &[u8]) {
        self.batch.messages.push(InboxMessage::Envelopes { from, len: envelopes.len() });
        self.batch.envelopes.extend_from_slice(envelopes);
    }

    fn is_peer_quota_full(&self) -> bool {
        self.batch.envelopes.len() > PEER_BYTES_MAX
    }
}

fn reuse(buffer: &mut Vec<u8>) {
    buffer.clear();
    buffer.shrink_to(BUFFER_BYTES_KEPT);
}
