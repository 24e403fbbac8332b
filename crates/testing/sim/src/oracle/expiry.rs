//! Checks that no get or batch finds a row whose TTL had passed when it began, however busy the row
//! is.
//!
//! A row says when it expires, in cluster time. While a stop is in doubt, that time leaves the stop
//! out. So a row that was put then may also be judged by the true time of its put.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Key, Mutation, Request, Response, Row, Timestamp, Version};

use super::answers::LAG_MAX;
use super::transaction::{Seen, Transaction};
use super::{History, Judgement, require};
use crate::{Time, wall_clock};

/// A node that doubts a stop says so again within this time: a second, and its longest tick.
const DOUBT_PERIOD: Duration = Duration::from_millis(1250);

pub fn check(history: &History, transactions: &[Transaction]) -> Judgement {
    let expiries: BTreeMap<(&Key, Version), Timestamp> = rows_read(history)
        .filter_map(|(key, row)| Some(((key, row.version), row.expires?)))
        .collect();
    for Transaction { id, began, touches, .. } in transactions {
        for (key, seen) in touches.iter().flat_map(|it| it.seen.iter().map(|seen| (it.key, seen))) {
            let Seen::Version(version) = *seen else { continue };
            let Some(&expires) = expiries.get(&(key, version)) else { continue };
            let late = wall_clock(*began) - expires;
            let is_in_time = late <= LAG_MAX
                || end_if_put_in_doubt(history, transactions, key, version)
                    .is_some_and(|end| *began <= end + LAG_MAX);
            require!(is_in_time, "{key:?} outlived its TTL: {id} found it {late:?} later");
        }
    }
    Ok(())
}

/// The true time by which this row's TTL had passed, if it is known to have been put while a stop was in doubt.
fn end_if_put_in_doubt(
    history: &History,
    transactions: &[Transaction],
    key: &Key,
    version: Version,
) -> Option<Time> {
    let touches =
        transactions.iter().flat_map(|it| it.touches.iter().map(move |touch| (it, touch)));
    let touches = touches.filter(|(_, touch)| touch.key == key);
    // An add keeps its row's lifetime, and a put or a delete replaces it.
    let mut replacements = touches
        .clone()
        .filter(|(_, it)| matches!(it.change, Some(Mutation::Put { .. } | Mutation::Delete)));
    let known = replacements.clone().filter(|(_, it)| it.version.is_some_and(|it| it <= version));
    let (put, touch) = known.max_by_key(|(_, it)| it.version)?;
    let Some(&Mutation::Put { ttl: Some(ttl), .. }) = touch.change else { return None };
    // Its answer may have come long after somebody saw it.
    let shows_it = |seen: &Seen| matches!(*seen, Seen::Version(it) if Some(it) >= touch.version && it <= version);
    let seen_by = touches.filter(|(_, it)| it.seen.iter().any(shows_it)).map(|(it, _)| it.to);
    let applied_by = seen_by.fold(put.to, Time::min);
    let end = applied_by + ttl;
    // One whose receipt was lost may be the row's true put.
    let is_unsure = replacements.any(|(it, touch)| {
        touch.version.is_none() && it.to >= put.from && it.from <= end + LAG_MAX
    });
    let was_in_doubt = |&at: &Time| put.from <= at + DOUBT_PERIOD && at <= applied_by;
    (!is_unsure && history.doubts.iter().any(was_in_doubt)).then_some(end)
}

fn rows_read(history: &History) -> impl Iterator<Item = (&Key, &Row)> {
    let answers = history.operations.iter().flat_map(|operation| {
        let answers = operation.copies.iter().filter_map(|copy| copy.answer.as_ref());
        answers.map(|(_, answer)| (&operation.request, answer))
    });
    let reads = answers.flat_map(|exchange| match exchange {
        (Request::Get(key), Response::Row(row)) => vec![(key, row)],
        (Request::Batch(batch), Response::Final(Ok(receipt))) => {
            batch.reads.iter().zip(&receipt.reads).collect()
        }
        _ => Vec::new(),
    });
    reads.filter_map(|(key, row)| Some((key, row.as_ref()?)))
}
