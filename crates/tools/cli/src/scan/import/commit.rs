//! Commits an import's batches, and counts exactly what became of their rows.

use std::cell::OnceCell;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, stream};
use kore_client::{Client, Error};
use kore_import::Row;
use kore_model::{AbortReason, Batch, Expect, Mutation, Outcome, limits};

use super::Imported;

const BATCHES_AT_ONCE: usize = 32;
/// A TTL and the time of its commit are each cut to a millisecond, which must end no row early.
const ROUNDING: Duration = Duration::from_millis(2);

/// After a failure it sends no more, and waits for the batches that are under way.
pub async fn all(
    client: &Client,
    batches: Vec<Vec<Row>>,
    if_absent: bool,
    done: &mut Imported,
) -> Result<(), Error> {
    let failure = OnceCell::new();
    let batches = batches.into_iter().take_while(|_| failure.get().is_none());
    let commits = stream::iter(batches).map(async |mut rows| {
        let count = rows.len();
        let outcome = one(client, &mut rows, if_absent).await;
        (outcome, rows.len(), count - rows.len())
    });
    let outcomes: Vec<_> = commits
        .buffer_unordered(BATCHES_AT_ONCE)
        .inspect(|(outcome, ..)| {
            if let Err(why) = outcome {
                _ = failure.set(why.clone());
            }
        })
        .collect()
        .await;
    for (outcome, rows, skipped) in outcomes {
        done.skipped += skipped;
        match outcome {
            Ok(()) => done.rows += rows,
            Err(Error::Aborted(_) | Error::NotAttempted(_)) => {}
            Err(_) => done.unknown += rows,
        }
    }
    failure.into_inner().map_or(Ok(()), Err)
}

/// Commits rows of one partition. With `if_absent`, it first takes out those that exist.
async fn one(client: &Client, rows: &mut Vec<Row>, if_absent: bool) -> Result<(), Error> {
    while !rows.is_empty() {
        let abort = match client.commit_outcome(batch_of(client, rows, if_absent)).await {
            Outcome::Committed(_) => break,
            Outcome::Aborted(abort) => abort,
            Outcome::NotAttempted(why) => return Err(why.into()),
            Outcome::Unknown(why) => return Err(why.into()),
        };
        let AbortReason::ConditionFailed { condition, .. } = abort else {
            return Err(abort.into());
        };
        rows.swap_remove(condition as usize);
        // An abort names one row. If the rest cannot be read at once, further aborts find them.
        let reads = rows.iter().fold(Batch::new(), |batch, row| batch.read(row.key.clone()));
        if !rows.is_empty()
            && let Outcome::Committed(receipt) = client.commit_outcome(reads).await
        {
            let mut found = receipt.reads.iter();
            rows.retain(|_| found.next().is_none_or(Option::is_none));
        }
    }
    Ok(())
}

/// A row keeps its expiry time, by this machine's clock. One that is past it gets the shortest TTL
/// and is not skipped, so that a timer still fires.
fn batch_of(client: &Client, rows: &[Row], if_absent: bool) -> Batch {
    let mut batch =
        Batch { home: Some(client.map().catalog.partition_of_row(&rows[0].key)), ..Batch::new() };
    let left = |time: SystemTime| time.duration_since(SystemTime::now()).unwrap_or_default();
    for Row { key, value, expires } in rows {
        if if_absent {
            batch = batch.expect(key.clone(), Expect::Absent);
        }
        let ttl = expires.map(|time| (left(time) + ROUNDING).min(limits::LIFETIME));
        batch = batch.write(key.clone(), Mutation::Put { value: value.clone(), ttl });
    }
    batch
}
