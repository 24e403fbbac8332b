//! Turns each answer into a transaction for the serializability check: what it saw of the table,
//! what it changed, and the span of time within which that happened.

use bytes::Bytes;
use kore_model::{
    AbortReason, Add, Batch, Condition, Expect, FoundState, Key, Mutation, Receipt, Request,
    Response, Row, Version, WriteResult,
};

use super::{History, Judgement, OperationId, Violation, require};
use crate::Time;

#[derive(Debug)]
pub struct Transaction<'a> {
    pub id: OperationId,
    /// When it reached a node. A TTL counts from then, however late it took effect.
    pub began: Time,
    pub from: Time,
    pub to: Time,
    pub touches: Vec<Touch<'a>>,
}

/// All that a transaction saw of one key, and did to it.
#[derive(Debug)]
pub struct Touch<'a> {
    pub key: &'a Key,
    pub seen: Vec<Seen<'a>>,
    pub change: Option<&'a Mutation>,
    /// The version that the change made, if anybody was told.
    pub version: Option<Version>,
}

#[derive(Clone, Copy, Debug)]
pub enum Seen<'a> {
    Absent,
    Present,
    Version(Version),
    Value(&'a Bytes),
    OtherThan(&'a Bytes),
    Counter(i64),
    AtMost(i64),
    AtLeast(i64),
    NotACounter,
}

/// Every read that was answered, and every batch that was decided. Any other batch never applied.
pub fn all(history: &History) -> Judgement<Vec<Transaction<'_>>> {
    let mut all = Vec::new();
    for (id, operation) in history.each() {
        let span = |from, to| Transaction { id, began: from, from, to, touches: Vec::new() };
        if let Some(batch) = operation.batch().filter(|_| operation.is_once()) {
            let from = operation.began().unwrap_or_default();
            if let Some(to) = operation.committed_by() {
                all.push(span(from, to).committed(batch, operation.receipt())?);
            } else if let Some((to, Err(reason))) = &operation.final_outcome {
                all.push(span(from, *to).aborted(batch, reason)?);
            }
            continue;
        }
        for copy in &operation.copies {
            let Some((to, answer)) = &copy.answer else { continue };
            let mut read = span(copy.at, *to);
            match (&operation.request, answer) {
                (Request::Get(key), Response::Row(row)) => read.saw_row(key, row.as_ref()),
                (Request::Batch(batch), Response::Final(Ok(receipt))) => {
                    read = read.committed(batch, Some(receipt))?;
                }
                (Request::Batch(batch), Response::Final(Err(reason))) => {
                    read = read.aborted(batch, reason)?;
                }
                (Request::EndOffset { .. }, Response::Offset(_))
                | (_, Response::NotAttempted(_) | Response::Unknown(_)) => continue,
                _ => return Err(Violation(format!("{id} cannot be answered {answer:?}"))),
            }
            all.push(read);
        }
    }
    Ok(all)
}

impl<'a> Transaction<'a> {
    fn committed(mut self, batch: &'a Batch, receipt: Option<&'a Receipt>) -> Judgement<Self> {
        for condition in &batch.conditions {
            if let Condition::Key { key, expect } = condition {
                self.touch(key).seen.push(match expect {
                    Expect::Absent => Seen::Absent,
                    Expect::Present => Seen::Present,
                    Expect::Version(version) => Seen::Version(*version),
                    Expect::Value(value) => Seen::Value(value),
                });
            }
        }
        for write in &batch.writes {
            self.touch(&write.key).change = Some(&write.mutation);
        }
        let Some(receipt) = receipt else { return Ok(self) };
        let mismatch = Violation(format!("{} cannot have the receipt {receipt:?}", self.id));
        if (receipt.reads.len(), receipt.writes.len()) != (batch.reads.len(), batch.writes.len()) {
            return Err(mismatch);
        }
        for (key, row) in batch.reads.iter().zip(&receipt.reads) {
            self.saw_row(key, row.as_ref());
        }
        for (write, written) in batch.writes.iter().zip(&receipt.writes) {
            let touch = self.touch(&write.key);
            touch.version = match (&write.mutation, *written) {
                (Mutation::Put { .. } | Mutation::Delete, WriteResult::Version(version)) => {
                    Some(version)
                }
                (Mutation::Add(add), WriteResult::Added) if !add.is_bounded() => None,
                (Mutation::Escrow(_), WriteResult::Added) => None,
                (Mutation::Add(add), WriteResult::Counter { version, value })
                    if add.is_bounded() =>
                {
                    touch.seen.push(Seen::Counter(value.wrapping_sub(add.delta)));
                    Some(version)
                }
                _ => return Err(mismatch),
            };
        }
        Ok(self)
    }

    /// An aborted batch counts as a read of whatever made it abort.
    fn aborted(mut self, batch: &'a Batch, reason: &'a AbortReason) -> Judgement<Self> {
        let add = |write: u32| match batch.writes.get(write as usize) {
            Some(kore_model::Write {
                key,
                mutation: Mutation::Add(add) | Mutation::Escrow(add),
            }) => Some((key, *add)),
            _ => None,
        };
        let blamed = match *reason {
            AbortReason::ConditionFailed { condition, ref found } => {
                match (batch.conditions.get(condition as usize), found) {
                    (Some(Condition::NextOffset { offset, .. }), FoundState::NextOffset(found))
                        if offset != found =>
                    {
                        return Ok(self);
                    }
                    (Some(Condition::Key { key, expect }), _) => {
                        failure(expect, found).map(|seen| (key, seen))
                    }
                    _ => None,
                }
            }
            AbortReason::OutOfBounds { write, current } => add(write)
                .filter(|(_, add)| !allows(*add, i128::from(current) + i128::from(add.delta)))
                .map(|(key, _)| {
                    (key, vec![out_of_bounds(&batch.writes[write as usize].mutation, current)])
                }),
            AbortReason::Overflow { write, current } => add(write)
                .filter(|(_, add)| current.checked_add(add.delta).is_none())
                .map(|(key, _)| (key, vec![Seen::Counter(current)])),
            AbortReason::NotACounter { write } => {
                add(write).map(|(key, _)| (key, vec![Seen::NotACounter]))
            }
            AbortReason::Fenced { .. } | AbortReason::OffsetMoved { .. }
                if !batch.offset_commits.is_empty() =>
            {
                return Ok(self);
            }
            AbortReason::ReadsTooLarge
            | AbortReason::Cancelled
            | AbortReason::Fenced { .. }
            | AbortReason::OffsetMoved { .. } => None,
            AbortReason::Dropped => return Ok(self),
        };
        require!(blamed.is_some(), "{} was aborted for no reason: {reason}", self.id);
        if let Some((key, seen)) = blamed {
            self.touch(key).seen = seen;
        }
        Ok(self)
    }

    fn saw_row(&mut self, key: &'a Key, row: Option<&'a Row>) {
        let seen = &mut self.touch(key).seen;
        match row {
            Some(row) => seen.extend([Seen::Version(row.version), Seen::Value(&row.value)]),
            None => seen.push(Seen::Absent),
        }
    }

    fn touch(&mut self, key: &'a Key) -> &mut Touch<'a> {
        let known = self.touches.iter().position(|touch| touch.key == key);
        let index = known.unwrap_or_else(|| {
            self.touches.push(Touch { key, seen: Vec::new(), change: None, version: None });
            self.touches.len() - 1
        });
        &mut self.touches[index]
    }
}

pub fn allows(add: Add, sum: i128) -> bool {
    add.floor.is_none_or(|floor| sum >= floor.into())
        && add.ceiling.is_none_or(|ceiling| sum <= ceiling.into())
}

/// What an add that was out of bounds says of its counter. An escrow add gives only a limit.
fn out_of_bounds(mutation: &Mutation, current: i64) -> Seen<'static> {
    let sum = |add: &Add| i128::from(current) + i128::from(add.delta);
    match mutation {
        Mutation::Escrow(add) if add.floor.is_some_and(|it| sum(add) < it.into()) => {
            Seen::AtMost(current)
        }
        Mutation::Escrow(_) => Seen::AtLeast(current),
        _ => Seen::Counter(current),
    }
}

/// What a key must have held for `expect` to fail with `found`, if it can.
fn failure<'a>(expect: &'a Expect, found: &'a FoundState) -> Option<Vec<Seen<'a>>> {
    match (expect, found) {
        (Expect::Present | Expect::Version(_) | Expect::Value(_), FoundState::Absent) => {
            Some(vec![Seen::Absent])
        }
        (Expect::Absent, FoundState::Present { version, value: Some(value) }) => {
            Some(vec![Seen::Version(*version), Seen::Value(value)])
        }
        (Expect::Version(wanted), FoundState::Present { version, .. }) if wanted != version => {
            Some(vec![Seen::Version(*version)])
        }
        (Expect::Value(wanted), FoundState::Present { version, .. }) => {
            Some(vec![Seen::Version(*version), Seen::OtherThan(wanted)])
        }
        _ => None,
    }
}
