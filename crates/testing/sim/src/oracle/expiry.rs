//! Checks that no get or batch finds a row whose TTL had passed when it began, however busy the row
//! is.

use std::collections::BTreeMap;

use kore_model::{Key, Request, Response, Row, Timestamp, Version};

use super::transaction::{Seen, Transaction};
use super::{History, Judgement, require};
use crate::wall_clock;

pub fn check(history: &History, transactions: &[Transaction]) -> Judgement {
    let expiries: BTreeMap<(&Key, Version), Timestamp> = rows_read(history)
        .filter_map(|(key, row)| Some(((key, row.version), row.expires?)))
        .collect();
    for Transaction { id, began, to, touches, .. } in transactions {
        for (key, seen) in touches.iter().flat_map(|it| it.seen.iter().map(|seen| (it.key, seen))) {
            let Seen::Version(version) = *seen else { continue };
            let Some(&expires) = expiries.get(&(key, version)) else { continue };
            let late = wall_clock(*began) - expires;
            // The row may have been put since then, by a time that had fallen behind meanwhile.
            let is_in_time = late <= history.lag_max(*to);
            require!(is_in_time, "{key:?} outlived its TTL: {id} found it {late:?} later");
        }
    }
    Ok(())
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
