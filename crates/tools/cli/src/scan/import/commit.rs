//! Commits an import's batches, and counts exactly what became of their rows.
//!
//! A row's time of expiry is sent as a TTL, which counts from the commit. So the rows of a batch that was
//! slow are put again, unless somebody has written them since. On a slow link the import's own batches
//! make each other slow. So it starts with one at a time, as TCP does, and sends more only while they are quick.

use std::time::{Duration, Instant, SystemTime};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kore_client::{Client, Error};
use kore_import::{Cause, Row};
use kore_model::{
    AbortReason, Batch, Expect, Mutation, NotAttempted, Outcome, WriteResult, limits,
};

use super::Imported;

const BATCHES_AT_ONCE: usize = 32;
/// A TTL and the time of its commit are each cut to a millisecond, which must end no row early.
const ROUNDING: Duration = Duration::from_millis(2);
/// How much later than in the file a row may expire.
const LATENESS_MAX: Duration = Duration::from_secs(1);
/// How often the rows of one batch are put again before the import gives up correcting.
const CORRECTIONS_MAX: usize = 10;
/// How long one batch is sent again while the cluster is too busy for it.
const BUSY_WAIT_MAX: Duration = Duration::from_secs(60);

/// A row to put, and what its key must hold.
type Put = (Row, Option<Expect>);

/// What one import has learnt of its way to the cluster.
pub struct Committer {
    at_once: usize,
    /// The least that a batch has taken. Any more is time spent behind other batches.
    quickest: Duration,
    /// After a late batch, this many must be in time before a slow link is tried with more again.
    probation: usize,
    /// Why some rows are left to expire too late. No more are corrected then.
    uncorrected: Option<String>,
}

impl Committer {
    pub fn new() -> Self {
        Self { at_once: 1, quickest: Duration::MAX, probation: 0, uncorrected: None }
    }

    /// After a failure it sends no new rows, and waits for the batches that are under way.
    pub async fn commit(
        &mut self,
        client: &Client,
        batches: Vec<Vec<Row>>,
        if_absent: bool,
        done: &mut Imported,
    ) -> Result<(), Cause> {
        let put = |row| (row, if_absent.then_some(Expect::Absent));
        let mut unsent = batches.into_iter().map(|it| (Vec::from_iter(it.into_iter().map(put)), 0));
        let (mut corrections, mut running) = (Vec::new(), FuturesUnordered::new());
        let mut failure = None;
        loop {
            while running.len() < self.at_once
                && let Some((mut puts, round)) = (corrections.pop())
                    .filter(|_| self.uncorrected.is_none())
                    .or_else(|| unsent.next().filter(|_| failure.is_none()))
            {
                let is_timed =
                    self.uncorrected.is_none() && puts.iter().any(|it| it.0.expires.is_some());
                running.push(async move {
                    let (count, began) = (puts.len(), Instant::now());
                    let outcome = one(client, &mut puts).await;
                    (outcome, round, (began.elapsed(), is_timed), puts.len(), count - puts.len())
                });
            }
            let Some((outcome, round, (took, is_timed), rows, skipped)) = running.next().await
            else {
                break;
            };
            self.pace(took, is_timed);
            if round == 0 {
                done.skipped += skipped;
                match outcome {
                    Ok(_) => done.rows += rows,
                    Err(Error::Aborted(_) | Error::NotAttempted(_)) => {}
                    Err(_) => done.unknown += rows,
                }
            }
            match outcome {
                Ok(late) => corrections.extend(self.correct(late, round)),
                Err(why) if round == 0 => _ = failure.get_or_insert(why),
                Err(why) => _ = self.uncorrected.get_or_insert(why.to_string()),
            }
        }
        match (failure, self.check_expiries()) {
            (None, _) => Ok(()),
            (Some(why), Ok(())) => Err(why.into()),
            (Some(why), Err(harm)) => Err(format!("{why}; also, {harm}").into()),
        }
    }

    /// Fails if any row may expire too late.
    pub fn check_expiries(&self) -> Result<(), Cause> {
        let harm = |why| format!("some rows may expire later than the file says: {why}").into();
        self.uncorrected.as_ref().map(harm).map_or(Ok(()), Err)
    }

    /// Keeps batches from waiting for each other for over a second, since a client closes a connection that
    /// seems stalled. One that has times of expiry must even commit within that second.
    fn pace(&mut self, took: Duration, is_timed: bool) {
        self.quickest = self.quickest.min(took);
        let waited = took - self.quickest;
        let room = if is_timed { LATENESS_MAX.saturating_sub(self.quickest) } else { LATENESS_MAX };
        if waited >= room {
            self.at_once = self.at_once.div_ceil(2);
            self.probation = BATCHES_AT_ONCE;
        } else if is_timed && self.probation > 0 && took >= LATENESS_MAX / 4 {
            self.probation -= 1;
        } else if waited < room / 4 {
            self.at_once = BATCHES_AT_ONCE.min(self.at_once + 1);
        }
    }

    /// Returns the batches that put a batch's late rows again.
    fn correct(&mut self, late: Vec<Put>, round: usize) -> Vec<(Vec<Put>, usize)> {
        if !late.is_empty() && round == CORRECTIONS_MAX {
            self.uncorrected.get_or_insert("commits take over a second".into());
        }
        if late.is_empty() || self.uncorrected.is_some() {
            return Vec::new();
        }
        late.chunks(late.len().div_ceil(2)).map(|half| (half.to_vec(), round + 1)).collect()
    }
}

/// Commits rows of one partition. It first takes out those whose keys hold something unexpected. Returns
/// the rows that may now expire too late, each with the version that it got.
async fn one(client: &Client, puts: &mut Vec<Put>) -> Result<Vec<Put>, Error> {
    let began = Instant::now();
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
            Outcome::NotAttempted(NotAttempted::Busy { retry_after })
                if began.elapsed() + retry_after < BUSY_WAIT_MAX =>
            {
                tokio::time::sleep(retry_after).await;
                continue;
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distance_alone_holds_back_no_batch_with_expiries() {
        let mut committer = Committer::new();
        (0..BATCHES_AT_ONCE).for_each(|_| committer.pace(Duration::from_millis(300), true));
        assert_eq!(committer.at_once, BATCHES_AT_ONCE);
        committer.pace(Duration::from_millis(1100), true);
        committer.pace(Duration::from_millis(300), true);
        assert_eq!(committer.at_once, BATCHES_AT_ONCE / 2);
    }
}
