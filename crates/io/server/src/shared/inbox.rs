//! What waits for a worker. Its thread takes all of it at once, and is woken only if it sleeps.
//!
//! Clients are refused when their part is full, and peers lose envelopes or are made to wait. The
//! node's own threads post freely: each of their inputs answers something that was admitted before.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use futures::future::OptionFuture;
use kore_model::{Instant, NodeId, NotAttempted, Response};
use kore_node::{Caller, Input, Job, WorkerStatus, WorkerId};
use mio::unix::SourceFd;
use mio::{Events, Poll, Registry};
use parking_lot::Mutex;
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, oneshot};

use super::client_connection::{ClientConnection, ConnectionId};
use super::peer_connection::PeerConnection;
use super::responses::{PendingResponse, ReplyTo};
use crate::metrics;
use crate::os::clock;
use crate::os::poller::{Poller, Wakeup};

/// About 4,000 small jobs, which is tens of milliseconds of a worker's time.
const JOB_BYTES_MAX: usize = 4 << 20;
const PEER_BYTES_MAX: usize = 8 << 20;
/// A buffer that has grown beyond this for one burst is given back.
const BUFFER_BYTES_KEPT: usize = 256 << 10;
pub const BUSY: NotAttempted = NotAttempted::Busy { retry_after: Duration::from_millis(20) };

/// What a request counts for against a bound: its size, and what it takes to keep track of it.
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

pub enum InboxMessage {
    Input(Input),
    /// One that an idle node has too.
    Routine(Input),
    Job {
        job: Job,
        queued: Instant,
        deadline: Instant,
        reply_to: ReplyTo,
    },
    /// To a job that this thread named.
    Reply(Caller, Response),
    Status(oneshot::Sender<WorkerStatus>),
    /// The next `len` bytes of [`InboxBatch::envelopes`].
    Envelopes {
        from: NodeId,
        len: usize,
    },
    /// For this thread to serve from now on.
    Client(ClientConnection),
    Peer(PeerConnection),
}

#[derive(Default)]
pub struct InboxBatch {
    pub messages: Vec<InboxMessage>,
    /// Still encoded: memory that one thread allocates and another frees is dear to both.
    pub envelopes: Vec<u8>,
}

/// Aligned, so that posting to one does not take another's lock out of the cache.
#[repr(align(128))]
pub struct Inbox {
    pub worker: WorkerId,
    /// For the worker's sockets, which go with it from thread to thread.
    pub registry: Registry,
    /// How long, of late, new mail has had to wait for a round to end. In microseconds.
    pub delay: AtomicU32,
    queue: Mutex<Queued>,
    poll: Mutex<Poll>,
    has_messages: AtomicBool,
    has_responses: AtomicBool,
    emptied: Notify,
}

#[derive(Default)]
struct Queued {
    batch: InboxBatch,
    /// For the clients that this thread serves.
    responses: Vec<(ConnectionId, PendingResponse)>,
    job_bytes: usize,
    /// Of the thread that runs the worker.
    wakeup: Option<&'static Wakeup>,
}

impl Inbox {
    pub fn new(worker: WorkerId) -> io::Result<Self> {
        let poll = Poll::new()?;
        let (registry, poll) = (poll.registry().try_clone()?, poll.into());
        let (delay, queue, has_messages, has_responses, emptied) = Default::default();
        Ok(Self { worker, registry, delay, queue, poll, has_messages, has_responses, emptied })
    }

    pub fn post(&self, inputs: impl IntoIterator<Item = Input>) {
        self.add(|queue| queue.batch.messages.extend(inputs.into_iter().map(InboxMessage::Input)));
    }

    /// Wakes nobody. The worker gets it in order, with its next mail or tick.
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

    /// Empties `envelopes` at once. Whoever can wait for room should then await the result.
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

    /// Empties `envelopes`, which are lost if there is no room.
    pub fn try_post_envelopes(&self, from: NodeId, envelopes: &mut Vec<u8>) {
        self.add(|queue| {
            if !queue.is_peer_quota_full() {
                queue.add_envelopes(from, envelopes);
            }
        });
        reuse(envelopes);
    }

    /// Those for which there is no room are refused at once.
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
            metrics::refused(&BUSY);
            submission.reply_to.deliver(Response::NotAttempted(BUSY));
        }
    }

    pub async fn status(&self) -> WorkerStatus {
        let (sender, status) = oneshot::channel();
        self.post_message(InboxMessage::Status(sender));
        status.await.expect("a worker answers")
    }

    /// From now on, mail and the worker's sockets wake the thread that has this poller.
    pub fn attach(&self, poller: &Poller) -> io::Result<()> {
        self.queue.lock().wakeup = Some(poller.wakeup());
        poller.watch(SourceFd(&self.poll.lock().as_raw_fd()), self.worker)
    }

    pub fn detach(&self, poller: &Poller) {
        self.queue.lock().wakeup = None;
        poller.unwatch(SourceFd(&self.poll.lock().as_raw_fd()));
    }

    /// Gathers what the worker's sockets have to tell, without waiting.
    pub fn poll(&self, events: &mut Events) {
        while let Err(error) = self.poll.lock().poll(events, Some(Duration::ZERO)) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot poll: {error}");
        }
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

    /// Swaps all the mail into `empty`.
    pub fn take(&self, empty: &mut InboxBatch) {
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
        let (added, wakeup) = (add(&mut queue), queue.wakeup);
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
        wakeup.into_iter().for_each(Wakeup::wake);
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
