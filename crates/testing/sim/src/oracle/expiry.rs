//! Checks that no get or batch finds a row whose TTL had passed when it began, however busy the row
//! is.
//!
//! A row is judged twice: by the true time of its put, and by the date at which it says that it
//! expires. Only a pause that no majority saw may make it late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{Key, Mutation, Request, Response, Row, Timestamp, Version};

use super::answers::LAG_MAX;
use super::transaction::{Seen, Transaction};
use super::{History, Judgement, require};
use crate::{Time, wall_clock};

pub fn check(history: &History, transactions: &[Transaction]) -> Judgement {
    let mut expiries = BTreeMap::<(&Key, Version), (Timestamp, Time)>::new();
    for (key, row, at) in rows_read(history) {
        if let Some(expires) = row.expires {
            let first = expiries.entry((key, row.version)).or_insert((expires, at));
            *first = (expires, at).min(*first);
        }
    }
    let mut finds = BTreeMap::<(&Key, Version), Vec<&Transaction>>::new();
    let mut mortal = BTreeSet::from_iter(expiries.keys().map(|&(key, _)| key));
    for transaction in transactions {
        for touch in &transaction.touches {
            if let Some(Mutation::Put { ttl: Some(_), .. }) = touch.change {
                mortal.insert(touch.key);
            }
            for seen in &touch.seen {
                let Seen::Version(version) = *seen else { continue };
                finds.entry((touch.key, version)).or_default().push(transaction);
            }
        }
    }
    for ((key, version), finders) in finds.into_iter().filter(|((key, _), _)| mortal.contains(key))
    {
        let end = end_of(transactions, key, version);
        let date = expiries.get(&(key, version)).map(|&(expires, _)| expires);
        for Transaction { id, began, to, .. } in finders {
            let by_date = date.map_or(Duration::ZERO, |date| wall_clock(*began) - date);
            let late = by_date.max(end.map_or(Duration::ZERO, |end| began.saturating_sub(end)));
            let is_in_time = late <= LAG_MAX + history.lags.unseen(*to);
            require!(is_in_time, "{key:?} outlived its TTL: {id} found it {late:?} later");
        }
    }
    Ok(())
}

/// The latest end of this row's lifetime, if it is known which put began it.
fn end_of(transactions: &[Transaction], key: &Key, version: Version) -> Option<Time> {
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
    // A TTL begins at the commit, so by the time that the batch is acknowledged or its row is seen.
    let shows_it = |seen: &Seen| matches!(*seen, Seen::Version(it) if Some(it) >= touch.version && it <= version);
    let seen_by = touches.filter(|(_, it)| it.seen.iter().any(shows_it)).map(|(it, _)| it.to);
    let committed_by = seen_by.fold(put.to, Ord::min);
    // One whose receipt was lost may be the row's true put.
    let is_unsure = touch.version != Some(version)
        && replacements.any(|(it, touch)| touch.version.is_none() && it.to >= put.from);
    (!is_unsure).then_some(committed_by + ttl)
}

/// Each row that was read, and when the answer was given.
fn rows_read(history: &History) -> impl Iterator<Item = (&Key, &Row, Time)> {
    let answers = history.operations.iter().flat_map(|operation| {
        let answers = operation.copies.iter().filter_map(|copy| copy.answer.as_ref());
        answers.map(|(at, answer)| (&operation.request, answer, *at))
    });
    answers.flat_map(|(request, answer, at)| {
        let reads = match (request, answer) {
            (Request::Get(key), Response::Row(row)) => vec![(key, row)],
            (Request::Batch(batch), Response::Final(Ok(receipt))) => {
                batch.reads.iter().zip(&receipt.reads).collect()
            }
            _ => Vec::new(),
        };
        reads.into_iter().filter_map(move |(key, row)| Some((key, row.as_ref()?, at)))
    })
}
