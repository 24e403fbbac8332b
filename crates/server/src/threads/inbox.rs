//! What waits for a worker. It takes all of it at once, so a busy worker costs nobody a wake-up.
//!
//! Clients are refused when their part is full, and peers are made to wait. The node's own threads
//! post freely: each of their inputs answers something that was admitted before.

use std::time::{self, Duration};

use futures::future::OptionFuture;
use kore_model::{Instant, NodeId, Refusal, Response};
use kore_node::{Input, Job, Status};
use parking_lot::{Condvar, Mutex};
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, oneshot};

use crate::api::ReplyTo;
use crate::clock;

/// About 4,000 small jobs, which is tens of milliseconds of a worker's time.
const JOB_BYTES_MAX: usize = 4 << 20;
const PEER_BYTES_MAX: usize = 8 << 20;
/// A buffer that has grown beyond this for one burst is given back.
const BUFFER_BYTES_KEPT: usize = 256 << 10;
pub const BUSY: Refusal = Refusal::Busy { retry_after: Duration::from_millis(20) };

/// What a request counts for against a bound: its size, and what it takes to keep track of it.
#[derive(Clone, Copy)]
pub struct Charge(pub usize);

impl Charge {
    pub fn of(request_bytes: usize) -> Self {
        Self(request_bytes + 768)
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
    Job {
        job: Job,
        arrived: Instant,
        deadline: Instant,
        reply_to: ReplyTo,
    },
    Status(oneshot::Sender<Status>),
    /// The next `len` bytes of [`Bag::envelopes`].
    Envelopes {
        from: NodeId,
        len: usize,
    },
}

#[derive(Default)]
pub struct Bag {
    pub mail: Vec<Mail>,
    /// Still encoded: memory that one thread allocates and another frees is dear to both.
    pub envelopes: Vec<u8>,
}

#[derive(Default)]
pub struct Inbox {
    waiting: Mutex<Waiting>,
    arrived: Condvar,
    emptied: Notify,
}

#[derive(Default)]
struct Waiting {
    bag: Bag,
    job_bytes: usize,
}

impl Inbox {
    pub fn post(&self, inputs: impl IntoIterator<Item = Input>) {
        self.waiting.lock().bag.mail.extend(inputs.into_iter().map(Mail::Input));
        self.arrived.notify_one();
    }

    /// Empties `envelopes` at once. Whoever can wait for room should then await the result.
    pub fn post_envelopes(
        &self,
        from: NodeId,
        envelopes: &mut Vec<u8>,
    ) -> OptionFuture<Notified<'_>> {
        let mut waiting = self.waiting.lock();
        waiting.bag.mail.push(Mail::Envelopes { from, len: envelopes.len() });
        waiting.bag.envelopes.append(envelopes);
        let is_full = waiting.bag.envelopes.len() > PEER_BYTES_MAX;
        let emptied = is_full.then(|| self.emptied.notified());
        drop(waiting);
        self.arrived.notify_one();
        envelopes.shrink_to(BUFFER_BYTES_KEPT);
        emptied.into()
    }

    /// Those for which there is no room are refused at once.
    pub fn offer(&self, offers: impl IntoIterator<Item = Offer>) {
        let arrived = clock::instant();
        let (mut offers, mut waiting) = (offers.into_iter(), self.waiting.lock());
        while waiting.job_bytes <= JOB_BYTES_MAX
            && let Some(Offer { job, charge, deadline, reply_to }) = offers.next()
        {
            waiting.job_bytes += charge.0;
            waiting.bag.mail.push(Mail::Job { job, arrived, deadline, reply_to });
        }
        drop(waiting);
        self.arrived.notify_one();
        offers.for_each(|offer| offer.reply_to.deliver(Response::Refused(BUSY)));
    }

    pub async fn status(&self) -> Status {
        let (sender, status) = oneshot::channel();
        self.waiting.lock().bag.mail.push(Mail::Status(sender));
        self.arrived.notify_one();
        status.await.expect("a worker answers")
    }

    /// Swaps all the mail into `empty`, waiting until `until` if there is none.
    pub fn take(&self, empty: &mut Bag, until: time::Instant) {
        empty.envelopes.clear();
        empty.envelopes.shrink_to(4 * BUFFER_BYTES_KEPT);
        let mut waiting = self.waiting.lock();
        self.arrived.wait_while_until(&mut waiting, |waiting| waiting.bag.mail.is_empty(), until);
        std::mem::swap(&mut waiting.bag, empty);
        waiting.job_bytes = 0;
        if empty.envelopes.len() > PEER_BYTES_MAX {
            self.emptied.notify_waiters();
        }
    }
}
