//! Checks each answer against its own request, without regard to the order of operations.

use std::collections::HashMap;
use std::time::Duration;

use kore_model::{
    AbortReason, Batch, Condition, Invalid, Name, NotAttempted, RequestId, Response, UnknownOutcome,
};

use super::history::Operation;
use super::{History, Judgement, OperationId, require};
use crate::{Time, wall_clock};

/// How long an ID or a key may outlive its time, because that is uncertain.
pub(super) const LAG_MAX: Duration = Duration::from_millis(1020);

pub fn check(history: &History) -> Judgement {
    let mut sharing: HashMap<&RequestId, Vec<&Operation>> = HashMap::new();
    for (_, operation) in history.each() {
        if let Some(request_id) = operation.batch().and_then(|batch| batch.id.as_ref()) {
            sharing.entry(request_id).or_default().push(operation);
        }
    }
    for (id, operation) in history.each() {
        if let Some(batch @ Batch { id: Some(request_id), .. }) = operation.batch() {
            check_outcome(history, id, operation, batch)?;
            check_age(history, id, operation, request_id)?;
            check_reuse(id, operation, &sharing[request_id])?;
        }
    }
    Ok(())
}

fn is_decided(operation: &Operation) -> bool {
    operation.final_outcome.is_some() || operation.committed_by().is_some()
}

fn check_outcome(
    history: &History,
    id: OperationId,
    operation: &Operation,
    batch: &Batch,
) -> Judgement {
    if let Some(committed) = operation.committed_by() {
        let began = operation.began().is_some_and(|began| began < committed);
        require!(began, "{id} committed, though every copy until then was refused");
        require!(operation.calls_unrefused > 0, "{id} committed, and its caller heard \"refused\"");
    }
    if let Some((at, Err(reason))) = &operation.final_outcome {
        require!(operation.committed_by().is_none(), "{id} was aborted, and was published");
        let dropped_at = names(batch).any(|name| history.is_drop_requested(name, *at));
        require!(*reason != AbortReason::Dropped || dropped_at, "nothing of {id} was dropped");
    }
    Ok(())
}

/// A generated ID is too old once its window has passed, and neither sooner nor later.
fn check_age(
    history: &History,
    id: OperationId,
    operation: &Operation,
    request_id: &RequestId,
) -> Judgement {
    let closes = match request_id {
        RequestId::Generated(generated_id) => {
            Some(generated_id.created() + history.shape.settings.id_window)
        }
        RequestId::Chosen { first_sent, keep, .. } => first_sent.map(|sent| sent + *keep),
    };
    let decided = operation.committed_by().or(operation.final_outcome.as_ref().map(|it| it.0));
    let unseen = history.lags.unseen(decided.unwrap_or_default());
    let may_be_closed =
        |at: Time| closes.is_some_and(|closes| wall_clock(at) + super::SKEW >= closes);
    let is_closed =
        |at: Time| closes.is_some_and(|closes| wall_clock(at) > closes + LAG_MAX + unseen);
    for (at, answer) in operation.copies.iter().filter_map(|copy| copy.answer.as_ref()) {
        let too_old = *answer == Response::Unknown(UnknownOutcome::TooOld);
        require!(!too_old || may_be_closed(*at), "{id} was called too old at {at:?}");
    }
    let born_too_old = operation.began().is_some_and(is_closed);
    require!(!(born_too_old && is_decided(operation)), "{id} was run, though it was too old");
    Ok(())
}

fn check_reuse(id: OperationId, operation: &Operation, sharing: &[&Operation]) -> Judgement {
    let decided = sharing.iter().filter(|operation| is_decided(operation)).count();
    require!(decided <= 1, "{id} and another batch were both run under one request ID");
    let reused = Response::NotAttempted(NotAttempted::Invalid(Invalid::IdReused));
    let mut answers = operation.copies.iter().filter_map(|copy| copy.answer.as_ref());
    let blamed = answers.any(|(_, answer)| *answer == reused);
    require!(!blamed || sharing.len() > 1, "{id} was told that its ID was reused, and it was not");
    require!(!(blamed && is_decided(operation)), "{id} was run, and told that its ID was reused");
    Ok(())
}

fn names(batch: &Batch) -> impl Iterator<Item = &Name> {
    let conditions = batch.conditions.iter().map(|condition| match condition {
        Condition::Key { key, .. } => &key.table,
        Condition::NextOffset { stream, .. } => stream,
    });
    let keys = batch.reads.iter().chain(batch.writes.iter().map(|write| &write.key));
    let streams = batch.events.iter().map(|append| &append.stream);
    conditions.chain(keys.map(|key| &key.table)).chain(streams)
}
