//! The dispatcher's connection to one node: a framed pipeline, which carries calls and surveys.
//! Anything else is rare, and goes by gRPC on a second connection that is opened when needed.
//!
//! A link is never reconnected. It reports its end once, and the next thing to send makes another.

use std::io;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use kore_model::{Invalid, Refusal, Response};
use kore_wire::framed::{self, MAGIC, Reader};
use kore_wire::{Amend, Answer, Call, Description, pb};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc;

use super::{CONNECT_TIMEOUT, Child, Connection};

/// Far more than a node that reads its socket leaves waiting. Beyond it, a call is refused as busy.
const QUEUED_CALLS_MAX: usize = 1 << 14;
const QUEUED_AMENDMENTS_MAX: usize = 1 << 10;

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
    grpc: Grpc,
    calls: mpsc::Sender<pb::Call>,
    amendments: mpsc::Sender<(u64, Amend)>,
    _task: Child,
}

/// Connects when it is first awaited.
type Grpc = Shared<BoxFuture<'static, Option<Connection>>>;

impl Link {
    pub fn open(address: String, report: impl Fn(Report) + Send + Sync + 'static) -> Self {
        let (calls, mut queued_calls) = mpsc::channel(QUEUED_CALLS_MAX);
        let (amendments, queued_amendments) = mpsc::channel(QUEUED_AMENDMENTS_MAX);
        let dial = connect(address.clone());
        let grpc = async move { Connection::open(&address).await.ok() }.boxed().shared();
        let for_amendments = grpc.clone();
        let task = Child::spawn(async move {
            let Ok(socket) = dial.await else { return report(Report::Unreachable) };
            let (reader, writer) = framed::split(socket);
            let calls = stream::poll_fn(|context| queued_calls.poll_recv(context));
            tokio::select! {
                biased;
                _ = calls.map(Ok).forward(writer) => {}
                _ = read_answers(reader, &report) => {}
                _ = make_amendments(for_amendments, queued_amendments, &report) => {}
            }
            report(Report::Broken);
        });
        Self { grpc, calls, amendments, _task: task }
    }

    /// For questions that the dispatcher has no part in.
    pub fn grpc(&self) -> Grpc {
        self.grpc.clone()
    }

    /// Like the two below, returns a report at once if the queue is full.
    pub fn call(&self, call: Call) -> Option<Report> {
        let number = call.number;
        self.calls.try_send(call.into()).err().map(|_| busy(number))
    }

    pub fn amend(&self, number: u64, amend: Amend) -> Option<Report> {
        self.amendments.try_send((number, amend)).err().map(|_| busy(number))
    }

    pub fn survey(&self, known_version: u64) -> Option<Report> {
        let request = Some(pb::call::Request::Describe(pb::DescribeRequest { known_version }));
        self.calls
            .try_send(pb::Call { request, ..Default::default() })
            .err()
            .map(|_| Report::Broken)
    }
}

fn busy(number: u64) -> Report {
    let response = Response::Refused(Refusal::Busy { retry_after: Duration::ZERO });
    Report::Answered { number, response }
}

async fn connect(address: String) -> io::Result<TcpStream> {
    let mut socket = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    socket.set_nodelay(true)?;
    socket.write_all(&MAGIC).await?;
    Ok(socket)
}

/// Ends when the connection does, or an answer makes no sense.
async fn read_answers(
    mut answers: Reader<pb::Answer>,
    report: &impl Fn(Report),
) -> Result<(), Invalid> {
    while let Some(Ok(answer)) = answers.next().await {
        if let Some(pb::answer::Response::Description(description)) = answer.response {
            report(Report::Described((*description).try_into()?));
        } else {
            let Answer { number, response, .. } = answer.try_into()?;
            report(Report::Answered { number, response });
        }
    }
    Ok(())
}

/// Ends when one gets no answer.
async fn make_amendments(
    grpc: Grpc,
    mut amendments: mpsc::Receiver<(u64, Amend)>,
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
