//! The dispatcher's connection to one node: a pipeline, with surveys and amendments beside it.
//!
//! A link is never reconnected. It reports its end once, and the next thing to send makes another.

use std::pin::pin;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use kore_model::{Refusal, Response};
use kore_wire::{Amend, Answer, Call, Description};
use tokio::sync::mpsc;

use super::{Child, Connection};
use crate::Error;

/// Far more than a node that reads its socket leaves waiting. Beyond it, a call is refused as busy.
const QUEUED_CALLS_MAX: usize = 1 << 14;
/// Amendments are rare, and a node has one survey open at most.
const QUEUED_ASIDES_MAX: usize = 1 << 10;

#[derive(Debug)]
pub enum Report {
    Answered {
        number: u64,
        response: Response,
    },
    Described(Description),
    /// What was sent may have arrived.
    Broken,
    /// Nothing was sent.
    Unreachable,
}

#[derive(Debug)]
pub struct Link {
    connection: Opening,
    calls: mpsc::Sender<Call>,
    asides: mpsc::Sender<Aside>,
    _task: Child,
}

type Opening = Shared<BoxFuture<'static, Option<Connection>>>;

#[derive(Debug)]
enum Aside {
    Survey { known_version: u64 },
    Amend { number: u64, amend: Amend },
}

impl Link {
    pub fn open(address: String, report: impl Fn(Report) + Send + Sync + 'static) -> Self {
        let (calls, queued_calls) = mpsc::channel(QUEUED_CALLS_MAX);
        let (asides, queued_asides) = mpsc::channel(QUEUED_ASIDES_MAX);
        let connection = async move { Connection::open(&address).await.ok() }.boxed().shared();
        let opening = connection.clone();
        let task = Child::spawn(async move {
            let Some(connection) = opening.await else { return report(Report::Unreachable) };
            tokio::select! {
                biased;
                _ = run_pipeline(connection.clone(), queued_calls, &report) => {}
                _ = run_asides(connection, queued_asides, &report) => {}
            }
            report(Report::Broken);
        });
        Self { connection, calls, asides, _task: task }
    }

    /// For questions that the dispatcher has no part in.
    pub fn connection(&self) -> Opening {
        self.connection.clone()
    }

    /// Like the two below, returns a report at once if the queue is full.
    pub fn call(&self, call: Call) -> Option<Report> {
        let number = call.number;
        self.calls.try_send(call).err().map(|_| busy(number))
    }

    pub fn amend(&self, number: u64, amend: Amend) -> Option<Report> {
        self.asides.try_send(Aside::Amend { number, amend }).err().map(|_| busy(number))
    }

    pub fn survey(&self, known_version: u64) -> Option<Report> {
        self.asides.try_send(Aside::Survey { known_version }).err().map(|_| Report::Broken)
    }
}

fn busy(number: u64) -> Report {
    let response = Response::Refused(Refusal::Busy { retry_after: Duration::ZERO });
    Report::Answered { number, response }
}

async fn run_pipeline(
    connection: Connection,
    mut calls: mpsc::Receiver<Call>,
    report: &impl Fn(Report),
) -> Result<(), Error> {
    let calls = stream::poll_fn(move |context| calls.poll_recv(context));
    let mut answers = pin!(connection.pipeline(calls).await?);
    while let Some(answer) = answers.next().await {
        let Answer { number, response, .. } = answer?;
        report(Report::Answered { number, response });
    }
    Ok(())
}

async fn run_asides(
    connection: Connection,
    mut asides: mpsc::Receiver<Aside>,
    report: &impl Fn(Report),
) -> Result<(), Error> {
    let mut open = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(aside) = asides.recv() => open.push(ask(connection.clone(), aside).boxed()),
            Some(answer) = open.next() => report(answer?),
            else => return Ok(()),
        }
    }
}

async fn ask(connection: Connection, aside: Aside) -> Result<Report, Error> {
    Ok(match aside {
        Aside::Survey { known_version } => {
            Report::Described(connection.describe(known_version).await?)
        }
        Aside::Amend { number, amend } => {
            Report::Answered { number, response: connection.amend(amend).await? }
        }
    })
}
