//! Messages, commands and answers, as stories print them.

use std::fmt;

use kore_commit::Message;
use kore_model::{AbortReason, FoundState, NotAttempted, Receipt, Response, Row, WriteResult};
use kore_partition::{Ack, DecideResult, Decision, RaftGroupCommand, Vote};

use crate::cluster::{Cluster, Envelope, partitions};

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
            Message::Vote { attempt, vote: Vote::Yes { .. } } => ("vote yes", attempt),
            Message::Vote { attempt, vote: Vote::No { .. } } => ("vote no", attempt),
            Message::Vote { attempt, vote: Vote::Duplicate(_) } => ("vote duplicate", attempt),
            Message::Vote { attempt, vote: Vote::Conflict } => ("vote conflict", attempt),
            Message::Vote { attempt, vote: Vote::InDoubt } => ("vote in-doubt", attempt),
            Message::Resolve { attempt, decision, .. } => (resolve(decision), attempt),
            Message::Ack { attempt, ack: Ack::OffsetsAssigned(_) } => ("ack assigned", attempt),
            Message::Ack { attempt, ack: Ack::Resolved } => ("ack resolved", attempt),
            Message::Inquire { attempt, .. } => ("inquire", attempt),
            Message::Decide { decide, .. } => ("decide", &decide.attempt),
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
            Message::AllResolved(attempts) => return write!(f, "all-resolved {}", list(attempts)),
        };
        write!(f, "{what} {attempt}")
    }
}

pub fn command(command: &RaftGroupCommand) -> String {
    match command {
        RaftGroupCommand::Prepare { attempt, .. }
        | RaftGroupCommand::TtlPrepare { attempt, .. }
        | RaftGroupCommand::UncheckedPrepare { attempt, .. } => format!("prepare {attempt}"),
        RaftGroupCommand::Decide(decide) => format!("decide {}", decide.attempt),
        RaftGroupCommand::Complete { attempt, .. } => format!("complete {attempt}"),
        RaftGroupCommand::Resolve { attempt, decision, .. }
        | RaftGroupCommand::TtlResolve { attempt, decision, .. } => {
            format!("{} {attempt}", resolve(decision))
        }
        RaftGroupCommand::Forget(attempts) => format!("forget {}", list(attempts)),
        RaftGroupCommand::Expire | RaftGroupCommand::Sweep => "expire".into(),
        RaftGroupCommand::Drop(_) => "drop".into(),
        RaftGroupCommand::Retime(_) | RaftGroupCommand::Leap(_) | RaftGroupCommand::Confirm(_) => {
            "time".into()
        }
        RaftGroupCommand::SetReservations(_) => "set reservations".into(),
        RaftGroupCommand::Cut(_)
        | RaftGroupCommand::RestorePoint(_)
        | RaftGroupCommand::Fence(_) => "cut".into(),
        RaftGroupCommand::Snapshot(_) => "snapshot".into(),
        RaftGroupCommand::Tier(_) => "tier".into(),
    }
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
        let counts = [("intents", stats.intents), ("records", stats.records)];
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
