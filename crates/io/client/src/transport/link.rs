//! The dispatcher's connection to one node: a framed pipeline, which carries calls and surveys.
//! Anything else is rare, and goes by gRPC on a second connection that is opened when needed.
//!
//! A link is never reconnected. Once it has reported its end it must be dropped, and heeded no more.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kore_model::{Instant, PartitionId, NotAttempted, Request, Response};
use kore_wire::framed::MAGIC;
use kore_wire::{AlterCluster, Call, ClusterDescription, Leadership};
use tokio::sync::mpsc;

use super::outbox::{Message, Outbox};
use super::{Child, Connection, Target, answers, log_in};

const QUEUED_AMENDMENTS_MAX: usize = 1 << 10;

#[derive(Debug)]
pub enum Report {
    Answered {
        number: u64,
        response: Response,
    },
    Described(ClusterDescription),
    News(Vec<Leadership>),
    Hot(Vec<PartitionId>),
    Capacity {
        has_spare: bool,
    },
    /// What was sent may have arrived.
    Broken,
    /// Nothing was sent.
    Unreachable,
    /// Nothing was sent either.
    LoginRefused(NotAttempted),
}

#[derive(Debug)]
pub struct Link {
    is_tls: bool,
    grpc: Grpc,
    outbox: Arc<Outbox>,
    amendments: mpsc::Sender<(u64, AlterCluster)>,
    _task: Child,
}

/// Connects when it is first awaited.
type Grpc = Shared<BoxFuture<'static, Option<Connection>>>;

impl Link {
    pub fn open(target: Target, report: impl Fn(Report) + Clone + Send + Sync + 'static) -> Self {
        let (amendments, queued_amendments) = mpsc::channel(QUEUED_AMENDMENTS_MAX);
        let (pipeline, is_tls) = (target.clone(), target.credentials.connector.is_tls());
        let grpc = async move { Connection::open(&target).await.ok() }.boxed().shared();
        let outbox = Arc::new(Outbox::default());
        let (for_amendments, for_backlog) = (grpc.clone(), outbox.clone());
        let task = Child::spawn(async move {
            let socket = match log_in(&pipeline, &MAGIC).await {
                Ok(Ok(socket)) => socket,
                Ok(Err(refusal)) => return report(Report::LoginRefused(refusal)),
                Err(_) => return report(Report::Unreachable),
            };
            let (reader, writer) = socket.into_split();
            // A task of its own, so that an answer wakes nothing else.
            let _reading = Child::spawn(answers::read(reader, report.clone()));
            tokio::select! {
                biased;
                _ = for_backlog.drain(writer) => {}
                _ = make_amendments(for_amendments, queued_amendments, &report) => {}
            }
            report(Report::Broken);
        });
        Self { is_tls, grpc, outbox, amendments, _task: task }
    }

    /// Instead of hanging up, a link that is still logging in drops its calls and goes on. Returns
    /// whether it did. A node that all its clients dial at once is slow to shake hands, and would
    /// never finish if each gave up and began again. The login has time limits of its own.
    pub fn keep_logging_in(&self) -> bool {
        self.is_tls && self.outbox.clear_if_unconnected()
    }

    /// For questions that the dispatcher has no part in.
    pub fn grpc(&self) -> Grpc {
        self.grpc.clone()
    }

    /// Like those below, returns a report at once if the queue is full.
    pub fn call(&self, now: Instant, call: Call<Arc<Request>>) -> Option<Report> {
        let number = call.correlation_id;
        self.outbox.post(now, Message::Call(call)).err().map(|_| busy(number))
    }

    pub fn ask_term(&self, now: Instant, number: u64, partition: PartitionId) -> Option<Report> {
        self.outbox.post(now, Message::AskTerm { number, partition }).err().map(|_| busy(number))
    }

    pub fn amend(&self, number: u64, amend: AlterCluster) -> Option<Report> {
        self.amendments.try_send((number, amend)).err().map(|_| busy(number))
    }

    pub fn survey(&self, now: Instant, known_version: u64) -> Option<Report> {
        self.outbox.post(now, Message::Survey { known_version }).err().map(|_| Report::Broken)
    }
}

fn busy(number: u64) -> Report {
    let response = Response::NotAttempted(NotAttempted::Busy { retry_after: Duration::ZERO });
    Report::Answered { number, response }
}

/// Ends when one gets no answer.
async fn make_amendments(
    grpc: Grpc,
    mut amendments: mpsc::Receiver<(u64, AlterCluster)>,
    report: &impl Fn(Report),
) -> Option<()> {
    let make = |(number, amend)| {
        let grpc = grpc.clone();
        async move { Some(Report::Answered { number, response: grpc.await?.amend(amend).await.ok()? }) }
    };
    let mut open = FuturesUnordered::new();
    loop {
        tokio::select! {
            amendment = amendments.recv() => open.push(make(amendment?)),
            Some(answer) = open.next() => report(answer?),
        }
    }
}
