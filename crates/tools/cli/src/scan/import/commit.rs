//! Commits an import's batches, and counts exactly what became of their rows.
//!
//! A row's time of expiry is sent as a TTL, which counts from the commit. So the rows of a batch that was
//! slow are put again, unless somebody has written them since.

use std::cell::OnceCell;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, stream};
use kore_client::{Client, Error};
use kore_import::{Cause, Row};
use kore_model::{AbortReason, Batch, Expect, Mutation, Outcome, WriteResult, limits};

use super::Imported;

const BATCHES_AT_ONCE: usize = 32;
/// A TTL and the time of its commit are each cut to a millisecond, which must end no row early.
const ROUNDING: Duration = Duration::from_millis(2);
/// How much later than in the file a row may expire.
const LATENESS_MAX: Duration = Duration::from_secs(1);
/// How often the rows of one batch are put again before the import gives up.
const CORRECTIONS_MAX: usize = 10;

/// A row to put, and what its key must hold.
type Put = (Row, Option<Expect>);

/// After a failure it sends no more, and waits for the batches that are under way.
pub async fn all(
    client: &Client,
    batches: Vec<Vec<Row>>,
    if_absent: bool,
    done: &mut Imported,
) -> Result<(), Cause> {
    let failure = OnceCell::new();
    let batches = batches.into_iter().take_while(|_| failure.get().is_none());
    let commits = stream::iter(batches).map(async |rows| {
        let expect = if_absent.then_some(Expect::Absent);
        let mut puts = Vec::from_iter(rows.into_iter().map(|row| (row, expect.clone())));
        let count = puts.len();
        let mut outcome = one(client, &mut puts).await;
        let corrected = match &mut outcome {
            Ok(late) => correct_expiries(client, std::mem::take(late)).await,
            Err(why) => Err(why.clone().into()),
        };
        _ = corrected.map_err(|why| failure.set(why));
        (outcome, puts.len(), count - puts.len())
    });
    let outcomes: Vec<_> = commits.buffer_unordered(BATCHES_AT_ONCE).collect().await;
    for (outcome, rows, skipped) in outcomes {
        done.skipped += skipped;
        match outcome {
            Ok(_) => done.rows += rows,
            Err(Error::Aborted(_) | Error::NotAttempted(_)) => {}
            Err(_) => done.unknown += rows,
        }
    }
    failure.into_inner().map_or(Ok(()), Err)
}

async fn correct_expiries(client: &Client, mut late: Vec<Put>) -> Result<(), Cause> {
    const HARM: &str = "some rows may expire later than the file says";
    for _ in 0..CORRECTIONS_MAX {
        late = one(client, &mut late).await.map_err(|why| format!("{HARM}: {why}"))?;
    }
    if late.is_empty() {
        Ok(())
    } else {
        Err(format!("{HARM}, because commits take over a second").into())
    }
}

/// Commits rows of one partition. It first takes out those whose keys hold something unexpected. Returns
/// the rows that may now expire too late, each with the version that it got.
async fn one(client: &Client, puts: &mut Vec<Put>) -> Result<Vec<Put>, Error> {
    while !puts.is_empty() {
        let sent = SystemTime::now();
        let abort = match client.commit_outcome(batch_of(client, puts, sent)).await {
            Outcome::Committed(_) if sent.elapsed().unwrap_or_default() <= LATENESS_MAX => break,
            Outcome::Committed(receipt) => {
                let late = |((row, _), written): (&Put, _)| match written {
                    WriteResult::Version(version) if ttl(row, sent) > Some(LATENESS_MAX) => {
                        Some((row.clone(), Some(Expect::Version(version))))
                    }
                    _ => None,
                };
                return Ok(puts.iter().zip(receipt.writes).filter_map(late).collect());
            }
            Outcome::Aborted(abort) => abort,
            Outcome::NotAttempted(why) => return Err(why.into()),
            Outcome::Unknown(why) => return Err(why.into()),
        };
        let AbortReason::ConditionFailed { condition, .. } = abort else {
            return Err(abort.into());
        };
        puts.swap_remove(condition as usize);
        // An abort names one row. If the rest cannot be read at once, further aborts find them.
        let reads = puts.iter().fold(Batch::new(), |batch, (row, _)| batch.read(row.key.clone()));
        if !puts.is_empty()
            && let Outcome::Committed(receipt) = client.commit_outcome(reads).await
        {
            let holds = |it: Option<kore_model::Row>| {
                it.map_or(Expect::Absent, |it| Expect::Version(it.version))
            };
            let mut found = receipt.reads.into_iter().map(holds);
            puts.retain(|(_, expect)| found.next() == *expect);
        }
    }
    Ok(Vec::new())
}

fn batch_of(client: &Client, puts: &[Put], now: SystemTime) -> Batch {
    let home = Some(client.map().catalog.partition_of_row(&puts[0].0.key));
    let mut batch = Batch { home, ..Batch::new() };
    for (row @ Row { key, value, .. }, expect) in puts {
        if let Some(expect) = expect {
            batch = batch.expect(key.clone(), expect.clone());
        }
        let put = Mutation::Put { value: value.clone(), ttl: ttl(row, now) };
        batch = batch.write(key.clone(), put);
    }
    batch
}

/// A row keeps its expiry time, by this machine's clock. One that is past it gets the shortest TTL and is
/// not skipped, so that a timer still fires. One that would outlive the longest TTL gets none.
pub fn ttl(row: &Row, now: SystemTime) -> Option<Duration> {
    let left = row.expires?.duration_since(now).unwrap_or_default();
    (left <= limits::TTL).then(|| limits::TTL.min(left + ROUNDING))
}
