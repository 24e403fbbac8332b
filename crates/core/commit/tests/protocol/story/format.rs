//! Messages, commands and answers, as stories print them.

use std::fmt;

use kore_commit::Message;
use kore_model::{AbortReason, FoundState, NotAttempted, Receipt, Response, Row, WriteResult};
use kore_partition::{
    Ack, Attempt, BatchCommand, DecideResult, Decision, ForgetCommand, RaftGroupCommand, Vote,
};

use crate::cluster::{Cluster, Command, Envelope, partitions};

impl Envelope {
    pub(super) fn matches(&self, pattern: &str) -> bool {
        self.to_string().contains(pattern)
    }
}

impl fmt::Display for Envelope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p{} → p{} ", self.from, self.to)?;
        let (what, attempt) = match &self.message {
            Message::Prepare { attempt, .. } => ("prepare", attempt),
            Message::Vote { attempt, vote: Vote::Yes { .. }, .. } => ("vote yes", attempt),
            Message::Vote { attempt, vote: Vote::No { .. }, .. } => ("vote no", attempt),
            Message::Vote { attempt, vote: Vote::Duplicate(_), .. } => ("vote duplicate", attempt),
            Message::Vote { attempt, vote: Vote::Conflict, .. } => ("vote conflict", attempt),
            Message::Vote { attempt, vote: Vote::InDoubt, .. } => ("vote in-doubt", attempt),
            Message::Resolve {
                attempt, decision: Decision::Commit(_), wants_ack: false, ..
            } => {
                return write!(f, "commit {attempt}, with no ack");
            }
            Message::Resolve { attempt, decision, .. } => (resolve(decision), attempt),
            Message::Ack { attempt, ack: Ack::OffsetsAssigned(_) } => ("ack assigned", attempt),
            Message::Ack { attempt, ack: Ack::Resolved } => ("ack resolved", attempt),
            Message::Inquire { attempt, .. } => ("inquire", attempt),
            Message::Decide { attempt, .. } => ("decide", attempt),
            Message::Decided { attempt, result: DecideResult::Conflict, .. } => {
                ("result conflict", attempt)
            }
            Message::Decided { attempt, .. } => ("result", attempt),
            Message::LookUp { attempt, .. } => ("look up", attempt),
            Message::Begun { attempt } => ("begun", attempt),
            Message::NoRoom { attempt } => ("no room", attempt),
            Message::Reopen { attempt } => ("reopen", attempt),
            Message::Open { .. } => return f.write_str("open session"),
            Message::Opened { .. } => return f.write_str("session opened"),
            Message::AllResolved(runs) => {
                return write!(f, "all-resolved {}", list(runs.iter().map(forgotten)));
            }
        };
        write!(f, "{what} {attempt}")
    }
}

pub fn command(command: &Command) -> String {
    let rare = match command.read() {
        Ok(BatchCommand::Prepare(it)) => return format!("prepare {}", it.attempt),
        Ok(BatchCommand::Decide(it)) => return format!("decide {}", it.attempt),
        Ok(BatchCommand::Resolve(it)) => {
            return format!("{} {}", resolve(&it.decision().unwrap()), it.attempt);
        }
        Ok(BatchCommand::Forget(run)) => return format!("forget {}", forgotten(&run)),
        Err(rare) => rare,
    };
    match rare {
        RaftGroupCommand::Complete { attempt, .. } => format!("complete {attempt}"),
        RaftGroupCommand::Expire | RaftGroupCommand::Sweep => "expire".into(),
        RaftGroupCommand::Drop(_) => "drop".into(),
        other => unreachable!("no story logs {other:?}"),
    }
}

fn forgotten(&ForgetCommand { first, below }: &ForgetCommand) -> String {
    list((first.sequence..below).map(|sequence| Attempt { sequence, ..first }))
}

pub fn response(response: &Response) -> String {
    match response {
        Response::Final(Ok(receipt)) => format!("committed: {}", results(receipt)),
        Response::Final(Err(
            reason @ AbortReason::ConditionFailed {
                found: FoundState::Present { value: Some(value), .. },
                ..
            },
        )) => format!("aborted: {reason}, and is {}", value.escape_ascii()),
        Response::Final(Err(reason)) => format!("aborted: {reason}"),
        Response::Row(found) => format!("is {}", row(found.as_ref())),
        Response::Offset(offset) => format!("is {offset}"),
        Response::NotAttempted(NotAttempted::Unavailable { partition: Some(partition) }) => {
            format!("not attempted: p{partition} did not answer")
        }
        Response::NotAttempted(reason) => format!("not attempted: {reason}"),
        Response::Unknown(reason) => format!("unknown: {reason}"),
        other => unreachable!("no story asks for {other:?}"),
    }
}

pub fn stats(cluster: &Cluster) -> String {
    let mut held = Vec::new();
    for group in partitions() {
        let stats = cluster.leader(group).state.stats();
        let counts =
            [("intents", stats.intents), ("records", stats.records), ("torn", stats.torn_batches)];
        let some = counts.into_iter().filter(|(_, count)| *count > 0);
        held.extend(some.map(|(what, count)| format!("p{group} {what}={count}")));
    }
    if held.is_empty() { "nothing is left open".into() } else { list(held) }
}

fn resolve(decision: &Decision) -> &'static str {
    match decision {
        Decision::Abort => "abort",
        Decision::AssignOffsets => "assign",
        Decision::Commit(_) => "commit",
        Decision::RecordAbort(_) => "record-abort",
    }
}

fn results(receipt: &Receipt) -> String {
    let reads = receipt.reads.iter().map(|found| format!("read {}", row(found.as_ref())));
    let writes = receipt.writes.iter().map(|written| match written {
        WriteResult::Version(version) => format!("v{version}"),
        WriteResult::Counter { version, value } => format!("sum {value} v{version}"),
        WriteResult::Added => "added".into(),
    });
    let events = receipt.events.iter().map(|at| format!("p{} offset {}", at.partition, at.offset));
    list(reads.chain(writes).chain(events))
}

fn row(row: Option<&Row>) -> String {
    row.map_or("absent".into(), |row| format!("{} v{}", row.value.escape_ascii(), row.version))
}

fn list(items: impl IntoIterator<Item: ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}
