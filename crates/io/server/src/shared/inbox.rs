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

use super::client_connection::{Connection, ConnectionId};
use super::peer_connection::Incoming;
use super::responses::{Due, ReplyTo};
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
pub struct Charge(pub usize);

impl Charge {
    const OVERHEAD: usize = 768;

    pub fn of(request_bytes: usize) -> Self {
        Self(request_bytes + Self::OVERHEAD)
    }

    pub fn request_bytes(self) -> usize {
        self.0.saturating_sub(Self::OVERHEAD)
    }
}

/// A client's job, on its way to a worker.
pub struct Offer {
    pub job: Job,
    pub charge: Charge,
    pub deadline: Instant,
    pub reply_to: ReplyTo,
}

pub enum Mail {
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
    /// The next `len` bytes of [`Bag::envelopes`].
    Envelopes {
        from: NodeId,
        len: usize,
    },
    /// For this thread to serve from now on.
    Client(Connection),
    Peer(Incoming),
}

#[derive(Default)]
pub struct Bag {
    pub mail: Vec<Mail>,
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
    waiting: Mutex<Waiting>,
    poll: Mutex<Poll>,
    has_mail: AtomicBool,
    has_dues: AtomicBool,
    emptied: Notify,
}

#[derive(Default)]
struct Waiting {
    bag: Bag,
    /// For the clients that this thread serves.
    dues: Vec<(ConnectionId, Due)>,
    job_bytes: usize,
    /// Of the thread that runs the worker.
    wakeup: Option<&'static Wakeup>,
}

impl Inbox {
    pub fn new(worker: WorkerId) -> io::Result<Self> {
        let poll = Poll::new()?;
        let (registry, poll) = (poll.registry().try_clone()?, poll.into());
        let (delay, waiting, has_mail, has_dues, emptied) = Default::default();
        Ok(Self { worker, registry, delay, waiting, poll, has_mail, has_dues, emptied })
    }

    pub fn post(&self, inputs: impl IntoIterator<Item = Input>) {
        self.add(|waiting| waiting.bag.mail.extend(inputs.into_iter().map(Mail::Input)));
    }

    /// Wakes nobody. The worker gets it in order, with its next mail or tick.
    pub fn post_routine(&self, input: Input) {
        self.waiting.lock().bag.mail.push(Mail::Routine(input));
    }

    pub fn post_mail(&self, mail: Mail) {
        self.add(|waiting| waiting.bag.mail.push(mail));
    }

    pub fn post_dues(&self, dues: impl IntoIterator<Item = (ConnectionId, Due)>) {
        self.add(|waiting| waiting.dues.extend(dues));
    }

    /// Empties `envelopes` at once. Whoever can wait for room should then await the result.
    pub fn post_envelopes(
        &self,
        from: NodeId,
        envelopes: &mut Vec<u8>,
    ) -> OptionFuture<Notified<'_>> {
        let emptied = self.add(|waiting| {
            waiting.add_envelopes(from, envelopes);
            waiting.is_swamped().then(|| self.emptied.notified())
        });
        reuse(envelopes);
        emptied.into()
    }

    /// Empties `envelopes`, which are lost if there is no room.
    pub fn offer_envelopes(&self, from: NodeId, envelopes: &mut Vec<u8>) {
        self.add(|waiting| {
            if !waiting.is_swamped() {
                waiting.add_envelopes(from, envelopes);
            }
        });
        reuse(envelopes);
    }

    /// Those for which there is no room are refused at once.
    pub fn offer(&self, offers: impl IntoIterator<Item = Offer>) {
        let (mut offers, queued) = (offers.into_iter(), clock::instant());
        self.add(|waiting| {
            while waiting.job_bytes <= JOB_BYTES_MAX
                && let Some(Offer { job, charge, deadline, reply_to }) = offers.next()
            {
                waiting.job_bytes += charge.0;
                waiting.bag.mail.push(Mail::Job { job, queued, deadline, reply_to });
            }
        });
        for offer in offers {
            metrics::refused(&BUSY);
            offer.reply_to.deliver(Response::NotAttempted(BUSY));
        }
    }

    pub async fn status(&self) -> WorkerStatus {
        let (sender, status) = oneshot::channel();
        self.post_mail(Mail::Status(sender));
        status.await.expect("a worker answers")
    }

    /// From now on, mail and the worker's sockets wake the thread that has this poller.
    pub fn attach(&self, poller: &Poller) -> io::Result<()> {
        self.waiting.lock().wakeup = Some(poller.wakeup());
        poller.watch(SourceFd(&self.poll.lock().as_raw_fd()), self.worker)
    }

    pub fn detach(&self, poller: &Poller) {
        self.waiting.lock().wakeup = None;
        poller.unwatch(SourceFd(&self.poll.lock().as_raw_fd()));
    }

    /// Gathers what the worker's sockets have to tell, without waiting.
    pub fn poll(&self, events: &mut Events) {
        while let Err(error) = self.poll.lock().poll(events, Some(Duration::ZERO)) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot poll: {error}");
        }
    }

    pub fn has_mail(&self) -> bool {
        self.has_mail.load(Ordering::SeqCst)
    }

    pub fn has_dues(&self) -> bool {
        self.has_dues.load(Ordering::SeqCst)
    }

    pub fn take_dues(&self, empty: &mut Vec<(ConnectionId, Due)>) {
        let mut waiting = self.waiting.lock();
        std::mem::swap(&mut waiting.dues, empty);
        self.has_dues.store(false, Ordering::Relaxed);
    }

    /// Swaps all the mail into `empty`.
    pub fn take(&self, empty: &mut Bag) {
        reuse(&mut empty.envelopes);
        let mut waiting = self.waiting.lock();
        if waiting.is_swamped() {
            self.emptied.notify_waiters();
        }
        std::mem::swap(&mut waiting.bag, empty);
        waiting.job_bytes = 0;
        self.has_mail.store(false, Ordering::Relaxed);
    }

    fn add<T>(&self, add: impl FnOnce(&mut Waiting) -> T) -> T {
        let mut waiting = self.waiting.lock();
        let (added, wakeup) = (add(&mut waiting), waiting.wakeup);
        let flags =
            [(&self.has_mail, waiting.bag.mail.len()), (&self.has_dues, waiting.dues.len())];
        for (flag, count) in flags {
            if count > 0 && !flag.load(Ordering::Relaxed) {
                flag.store(true, Ordering::SeqCst);
            }
        }
        drop(waiting);
        wakeup.into_iter().for_each(Wakeup::wake);
        added
    }
}

impl Waiting {
    fn add_envelopes(&mut self, from: NodeId, envelopes: &[u8]) {
        self.bag.mail.push(Mail::Envelopes { from, len: envelopes.len() });
        self.bag.envelopes.extend_from_slice(envelopes);
    }

    fn is_swamped(&self) -> bool {
        self.bag.envelopes.len() > PEER_BYTES_MAX
    }
}

fn reuse(buffer: &mut Vec<u8>) {
    buffer.clear();
    buffer.shrink_to(BUFFER_BYTES_KEPT);
}
