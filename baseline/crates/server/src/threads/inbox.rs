//! What waits for a worker. It takes all of it at once, so a busy worker costs nobody a wake-up.
//!
//! Clients are refused when their part is full, and peers are made to wait. The node's own threads
//! post freely: each of their inputs answers something that was admitted before.

use std::time::{self, Duration};

use kore_model::{Instant, Refusal};
use kore_node::{Input, Job, Status};
use parking_lot::{Condvar, Mutex};
use tokio::sync::{Notify, oneshot};

use crate::api::ReplyTo;

/// About 4,000 small jobs, which is tens of milliseconds of a worker's time.
const JOB_BYTES_MAX: usize = 4 << 20;
const PEER_BYTES_MAX: usize = 8 << 20;
pub const BUSY: Refusal = Refusal::Busy { retry_after: Duration::from_millis(20) };

/// What a request counts for against a bound: its size, and what it takes to keep track of it.
#[derive(Clone, Copy)]
pub struct Charge(pub usize);

impl Charge {
    pub fn of(request_bytes: usize) -> Self {
        Self(request_bytes + 768)
    }
}

pub enum Mail {
    Input(Input),
    Job { job: Job, deadline: Instant, reply_to: ReplyTo },
    Status(oneshot::Sender<Status>),
}

#[derive(Default)]
pub struct Inbox {
    waiting: Mutex<Waiting>,
    arrived: Condvar,
    emptied: Notify,
}

#[derive(Default)]
struct Waiting {
    mail: Vec<Mail>,
    job_bytes: usize,
    peer_bytes: usize,
}

impl Inbox {
    pub fn post(&self, inputs: impl IntoIterator<Item = Input>) {
        self.waiting.lock().mail.extend(inputs.into_iter().map(Mail::Input));
        self.arrived.notify_one();
    }

    /// Returns once there is room for more.
    pub async fn post_from_peer(&self, inputs: impl IntoIterator<Item = Input>, bytes: usize) {
        let emptied = {
            let mut waiting = self.waiting.lock();
            waiting.mail.extend(inputs.into_iter().map(Mail::Input));
            waiting.peer_bytes += bytes;
            (waiting.peer_bytes > PEER_BYTES_MAX).then(|| self.emptied.notified())
        };
        self.arrived.notify_one();
        if let Some(emptied) = emptied {
            emptied.await;
        }
    }

    pub fn offer(
        &self,
        job: Job,
        charge: Charge,
        deadline: Instant,
        reply_to: ReplyTo,
    ) -> Result<(), Refusal> {
        let mut waiting = self.waiting.lock();
        if waiting.job_bytes > JOB_BYTES_MAX {
            return Err(BUSY);
        }
        waiting.job_bytes += charge.0;
        waiting.mail.push(Mail::Job { job, deadline, reply_to });
        drop(waiting);
        self.arrived.notify_one();
        Ok(())
    }

    pub async fn status(&self) -> Status {
        let (sender, status) = oneshot::channel();
        self.waiting.lock().mail.push(Mail::Status(sender));
        self.arrived.notify_one();
        status.await.expect("a worker answers")
    }

    /// Swaps all the mail into `empty`, waiting until `until` if there is none.
    pub fn take(&self, empty: &mut Vec<Mail>, until: time::Instant) {
        let mut waiting = self.waiting.lock();
        self.arrived.wait_while_until(&mut waiting, |waiting| waiting.mail.is_empty(), until);
        std::mem::swap(&mut waiting.mail, empty);
        waiting.job_bytes = 0;
        if std::mem::take(&mut waiting.peer_bytes) > PEER_BYTES_MAX {
            self.emptied.notify_waiters();
        }
    }
}
