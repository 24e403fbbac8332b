//! A client of the framed pipeline that does what `proto/` allows and the library never would. It
//! asks every node at once, whoever leads, and so reaches leaders that have been deposed.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kore_client::{Batch, Key};
use kore_model::{Response, UnknownOutcome};
use kore_wire::pb::call::Request;
use kore_wire::pb::call_response::Response as Reply;
use kore_wire::pb::{self, CallOptions};
use parking_lot::Mutex;
use prost::Message;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::history::{Answer, Call, Cell, Op, Seen, TIMEOUT, Verb, now};
use crate::recorder::{Recorder, answer, value};

/// A call, and where its response goes. That is `None` if it was never sent.
type Pending = (pb::Call, oneshot::Sender<Option<pb::CallResponse>>);

/// A connection to whatever listens at one address.
#[derive(Clone)]
struct Link(mpsc::UnboundedSender<Pending>);

#[derive(Clone)]
pub struct RawClient {
    links: Vec<Link>,
    recorder: Arc<Recorder>,
}

impl RawClient {
    pub fn new(addresses: &[String], recorder: Arc<Recorder>) -> Self {
        Self { links: addresses.iter().cloned().map(Link::open).collect(), recorder }
    }

    /// Sends a copy to every node, and returns the first final outcome. Each copy names one of
    /// `coordinators`, so two may coordinate the batch at once. With none, every node forwards it.
    pub async fn commit(&self, number: usize, batch: &Batch, coordinators: &[u32]) -> Answer {
        let (answers, mut answered) = mpsc::unbounded_channel();
        let coordinators = coordinators.iter().copied().map(Some);
        for coordinator in coordinators.clone().chain((coordinators.len() == 0).then_some(None)) {
            let options = CallOptions { direct: coordinator.is_some(), coordinator, ..options() };
            for link in self.links.clone() {
                let (recorder, answers) = (self.recorder.clone(), answers.clone());
                let request = Request::Batch(batch.clone().into());
                tokio::spawn(async move {
                    let start = now();
                    let (answer, is_replay) = outcome(link.call(request, options).await);
                    // A refusal says only that this copy did nothing, as if it had not been sent.
                    if answer != Answer::Refused {
                        _ = answers.send(answer.clone());
                        let verb = if options.direct { Verb::Remote } else { Verb::Forwarded };
                        let call = Call { verb, start, end: now(), answer, is_replay };
                        recorder.0.lock().ops[number].calls.push(call);
                    }
                });
            }
        }
        drop(answers);
        while let Some(answer) = answered.recv().await {
            if answer.is_final() {
                return answer;
            }
        }
        Answer::Unknown
    }

    /// Asks every node for a row and for its term, and records each row that counts.
    pub async fn get(self, cell: Cell, key: Key, partition: u32) {
        let (start, mut calls) = (now(), JoinSet::new());
        let options = CallOptions { direct: true, unconfirmed: rand::random(), ..options() };
        for link in &self.links {
            for request in [Request::Get(key.clone().into()), Request::TermOfPartition(partition)] {
                let link = link.clone();
                calls.spawn(async move { link.call(request, options).await.ok()??.response });
            }
        }
        let replies = Vec::from_iter(calls.join_all().await.into_iter().flatten());
        let reports = replies.iter().filter_map(|it| match it {
            Reply::Term(report) => Some(report),
            _ => None,
        });
        let reports = Vec::from_iter(reports);
        for reply in &replies {
            let (verb, read) = match reply {
                Reply::Read(read) => (Verb::Get, Some(read)),
                Reply::Unconfirmed(it) => {
                    (Verb::FastGet, it.read.as_ref().filter(|_| is_confirmed(it, &reports)))
                }
                _ => continue,
            };
            let seen = |row: &pb::Row| Seen { version: row.version, value: value(&row.value) };
            let answer = read.map_or(Answer::Unknown, |it| Answer::read(it.row.as_ref().map(seen)));
            let calls = vec![Call { verb, start, end: now(), answer, is_replay: false }];
            self.recorder.0.lock().ops.push(Op { reads: vec![cell], calls, ..Op::default() });
        }
    }
}

/// The rule at `UnconfirmedRead` in `call.proto`.
fn is_confirmed(read: &pb::UnconfirmedRead, reports: &[&pb::TermReport]) -> bool {
    let Some(leader) = &read.leader else { return false };
    let agrees = |report: &pb::TermReport, node| {
        let theirs = report.incarnations.iter().find(|it| it.node == node);
        theirs.is_some_and(|it| leader.incarnations.contains(it))
    };
    let confirms = |node: u32| {
        let mut own = reports.iter().filter(|it| it.node == node && it.term <= leader.term);
        node == leader.node || own.any(|it| agrees(it, node) && agrees(it, leader.node))
    };
    let is_majority = |all: &[u32]| 2 * all.iter().filter(|it| confirms(**it)).count() > all.len();
    is_majority(&read.voters) && (read.outgoing.is_empty() || is_majority(&read.outgoing))
}

fn options() -> CallOptions {
    CallOptions { timeout_ms: (TIMEOUT / 1000 - 200) as u32, ..CallOptions::default() }
}

/// The answer, and whether it is a replay.
fn outcome(response: Result<Option<pb::CallResponse>, ()>) -> (Answer, bool) {
    let response = match response {
        Ok(Some(response)) => kore_wire::CallResponse::try_from(response).map(|it| it.response),
        Ok(None) => return (Answer::Refused, false),
        Err(()) => return (Answer::Unknown, false),
    };
    match response {
        Ok(Response::Final(outcome)) => (answer(outcome), false),
        Ok(Response::Replayed(outcome)) => (answer(outcome), true),
        Ok(Response::NotAttempted(_)) => (Answer::Refused, false),
        Ok(Response::Unknown(UnknownOutcome::TooOld)) => (Answer::TooOld, false),
        _ => (Answer::Unknown, false),
    }
}

impl Link {
    fn open(address: String) -> Self {
        let (link, mut calls) = mpsc::unbounded_channel::<Pending>();
        tokio::spawn(async move {
            while !calls.is_closed() {
                let connect = timeout(Duration::from_millis(300), TcpStream::connect(&address));
                if let Ok(Ok(socket)) = connect.await {
                    _ = converse(socket, &mut calls).await;
                }
                let refuse = async {
                    while let Some((_, caller)) = calls.recv().await {
                        _ = caller.send(None);
                    }
                };
                tokio::select! { () = refuse => {}, () = sleep(Duration::from_millis(50)) => {} }
            }
        });
        Self(link)
    }

    /// Fails if the call may have been sent, and got no response.
    async fn call(
        &self,
        request: Request,
        options: CallOptions,
    ) -> Result<Option<pb::CallResponse>, ()> {
        let (caller, response) = oneshot::channel();
        let call = pb::Call { correlation_id: 0, options: Some(options), request: Some(request) };
        self.0.send((call, caller)).map_err(drop)?;
        timeout(Duration::from_micros(TIMEOUT), response).await.map_err(drop)?.map_err(drop)
    }
}

async fn converse(
    mut socket: TcpStream,
    calls: &mut mpsc::UnboundedReceiver<Pending>,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    socket.write_all(b"\0kore1").await?;
    let ((reader, mut writer), callers) = (socket.split(), Mutex::new(HashMap::new()));
    let send = async {
        for correlation_id in 1.. {
            let Some((call, caller)) = calls.recv().await else { break };
            callers.lock().insert(correlation_id, caller);
            let bytes = pb::Call { correlation_id, ..call }.encode_to_vec();
            writer.write_all(&[&(bytes.len() as u32).to_be_bytes(), &bytes[..]].concat()).await?;
        }
        Ok(())
    };
    let receive = async {
        let mut reader = BufReader::new(reader);
        loop {
            let mut bytes = vec![0; reader.read_u32().await? as usize];
            reader.read_exact(&mut bytes).await?;
            let response = pb::CallResponse::decode(&bytes[..])?;
            if let Some(caller) = callers.lock().remove(&response.correlation_id) {
                _ = caller.send(Some(response));
            }
        }
    };
    tokio::select! { ended = send => ended, ended = receive => ended }
}
