//! Read-modify-write with optimistic concurrency control.
//!
//! An abort is reported only if it holds at one instant with the rows that the batch was made of. A
//! node gives any one of a batch's reasons to abort, so the rows are read again. Equal versions show
//! that they have not changed, but an absent key may have come and gone. So if one is absent, that read
//! also has the blamed keys, and the abort is judged again by their rows.

use kore_model::{
    AbortReason, Batch, Condition, Expect, FoundState, Invalid, Key, Mutation, NotAttempted, Row,
    limits,
};
use tokio::time::{Instant, sleep};

use crate::policy::backoff;
use crate::{Client, CommitError, CommitFailure, Committed, Error};

const UNAVAILABLE: NotAttempted = NotAttempted::Unavailable { partition: None };
/// This many values fit in one read, however large they are.
const LARGE_VALUES_PER_READ: usize = limits::READ_BYTES / limits::VALUE_BYTES;
/// Values of up to this size fit in one read, however many they are.
const SMALL_VALUE_BYTES: usize = limits::READ_BYTES / limits::BATCH_PARTS;

impl Client {
    /// Reads `keys` at one instant, and commits the batch that `decide` makes of their rows, on the
    /// condition that none of them has changed. If one has, it starts again, until the client's
    /// timeout, which covers the whole call, has passed.
    /// So `decide` may be called several times, and at most one of its batches
    /// commits.
    ///
    /// The batch may have conditions of its own, whose failure is returned if the rows are
    /// still current. It must not have a
    /// request ID, because each try needs a new one. An unknown outcome is returned too: resend
    /// [`CommitError::batch`] to resolve it, and do not call this again before then.
    ///
    /// ```no_run
    /// # use kore_client::{Batch, Key};
    /// # async fn ship(client: kore_client::Client) -> Result<(), Box<dyn std::error::Error>> {
    /// let order = Key::new("orders", "order/7");
    /// client.update([order.clone()], |[row]| match row {
    ///     Some(row) if row.value == "paid" => Ok(Batch::new().put(order.clone(), "shipped")),
    ///     _ => Err(Box::<dyn std::error::Error>::from("the order is not paid")),
    /// }).await?;
    /// # Ok(()) }
    /// ```
    pub async fn update<const N: usize, E: From<CommitError>>(
        &self,
        keys: [Key; N],
        mut decide: impl FnMut([Option<&Row>; N]) -> Result<Batch, E>,
    ) -> Result<Committed, E> {
        let (deadline, mut conflicts) = (Instant::now() + self.timeout, 0);
        let mut last_abort: Option<(CommitError, [Option<_>; N])> = None;
        loop {
            let blamed = last_abort.as_ref().filter(|(_, read)| read.contains(&None));
            let blamed = blamed.map_or(&[][..], |(error, _)| blamed_keys(error));
            let reads = [&keys[..], blamed].concat();
            let rows = match blamed {
                [] => self.read_by(deadline, &reads).await,
                _ => self.read_any_size_by(deadline, &reads).await,
            };
            let mut rows = rows.map_err(|error| failed_read(error, reads))?;
            let blamed = rows.split_off(N);
            let rows: [_; N] = rows.try_into().expect("the read has counted them");
            let versions = rows.each_ref().map(|row| row.as_ref().map(|it| it.version));
            if let Some((mut error, _)) = last_abort.take().filter(|(_, read)| *read == versions) {
                if blamed.is_empty() {
                    return Err(error.into());
                } else if let Some(reason) = judge_again(&error, blamed) {
                    error.failure = CommitFailure::Aborted(reason);
                    return Err(error.into());
                }
            }
            let batch = decide(rows.each_ref().map(Option::as_ref))?;
            if batch.id.is_some() {
                let why = Invalid::Malformed("an update's batch must not have a request ID".into());
                return Err(CommitError::not_attempted(why.into(), batch).into());
            }
            let own_conditions = batch.conditions.len();
            let unchanged = |batch: Batch, (key, row): (&Key, &Option<Row>)| {
                let expect =
                    row.as_ref().map_or(Expect::Absent, |row| Expect::Version(row.version));
                batch.expect(key.clone(), expect)
            };
            let Ok(client) = self.until(deadline) else {
                return Err(CommitError::not_attempted(UNAVAILABLE, batch).into());
            };
            let error = match client.commit(keys.iter().zip(&rows).fold(batch, unchanged)).await {
                Ok(committed) => return Ok(committed),
                Err(error) => error,
            };
            let is_conflict = matches!(
                error.failure,
                CommitFailure::Aborted(AbortReason::ConditionFailed { condition, .. })
                    if condition as usize >= own_conditions
            );
            if !is_conflict && matches!(error.failure, CommitFailure::Aborted(_)) {
                last_abort = Some((error, versions));
                continue;
            }
            let pause = backoff(conflicts, &mut rand::rng());
            // An attempt in the last eighth of the timeout could turn a sure abort into an unknown outcome.
            if !is_conflict || Instant::now() + pause >= deadline - self.timeout / 8 {
                return Err(error.into());
            }
            sleep(pause).await;
            conflicts += 1;
        }
    }

    /// Returns a client whose calls have the time that is left.
    fn until(&self, deadline: Instant) -> Result<Self, NotAttempted> {
        let left = deadline - Instant::now();
        (!left.is_zero()).then(|| self.with_timeout(left)).ok_or(UNAVAILABLE)
    }

    async fn read_by(&self, deadline: Instant, keys: &[Key]) -> Result<Vec<Option<Row>>, Error> {
        let client = self.until(deadline)?;
        let rows = match keys {
            [key] => vec![client.get(key.clone()).await?],
            _ => client.get_many(keys.to_vec()).await?,
        };
        if rows.len() == keys.len() { Ok(rows) } else { Err(UNAVAILABLE.into()) }
    }

    /// Reads the keys at one instant, even if their values are too large for one read. The large
    /// values are then read beforehand, and the read of the others expects their versions.
    async fn read_any_size_by(
        &self,
        deadline: Instant,
        keys: &[Key],
    ) -> Result<Vec<Option<Row>>, Error> {
        let mut large: Vec<Option<Row>> = vec![None; keys.len()];
        loop {
            let batch = keys.iter().zip(&large).fold(Batch::new(), |batch, (key, row)| match row {
                Some(row) => batch.expect(key.clone(), Expect::Version(row.version)),
                None => batch.read(key.clone()),
            });
            match self.until(deadline)?.commit_for_receipt(batch).await {
                Ok(receipt) => {
                    let mut small = receipt.reads.into_iter();
                    let rows = large.into_iter().map(|it| it.map(Some).or_else(|| small.next()));
                    return rows.collect::<Option<_>>().ok_or(UNAVAILABLE.into());
                }
                Err(Error::Aborted(
                    AbortReason::ReadsTooLarge | AbortReason::ConditionFailed { .. },
                )) => large.clear(),
                Err(error) => return Err(error),
            }
            for keys in keys.chunks(LARGE_VALUES_PER_READ) {
                let rows = self.read_by(deadline, keys).await?.into_iter();
                large.extend(rows.map(|row| row.filter(|it| it.value.len() > SMALL_VALUE_BYTES)));
            }
        }
    }
}

/// However the read fails, the update has written nothing, so it was not attempted.
fn failed_read(error: Error, reads: Vec<Key>) -> CommitError {
    let reason = match error {
        Error::NotAttempted(reason) => reason,
        Error::Aborted(reason) => Invalid::Malformed(reason.to_string()).into(),
        _ => UNAVAILABLE,
    };
    CommitError::not_attempted(reason, Batch { reads, ..Batch::new() })
}

fn blamed_keys(error: &CommitError) -> &[Key] {
    match error.failure {
        CommitFailure::Aborted(AbortReason::ReadsTooLarge) => &error.batch().reads,
        _ => error.key().map_or(&[], std::slice::from_ref),
    }
}

/// Returns how the blamed part of the batch fails on these rows of its keys, if it does.
fn judge_again(error: &CommitError, mut rows: Vec<Option<Row>>) -> Option<AbortReason> {
    use AbortReason::{ConditionFailed, NotACounter, OutOfBounds, Overflow};
    let (CommitFailure::Aborted(reason), batch) = (&error.failure, error.batch()) else {
        return None;
    };
    if *reason == AbortReason::ReadsTooLarge {
        let bytes: usize = rows.iter().flatten().map(|row| row.value.len()).sum();
        let limit = match batch.is_read_only() {
            true => limits::READ_BYTES,
            false => limits::check_batch(batch).ok()? + limits::STORED_OUTCOME_BYTES,
        };
        return (bytes > limit.min(limits::READ_BYTES)).then_some(AbortReason::ReadsTooLarge);
    }
    let row = rows.pop()?;
    match *reason {
        ConditionFailed { condition, .. } => {
            let Condition::Key { expect, .. } = batch.conditions.get(condition as usize)? else {
                return None;
            };
            let found = match (expect, row) {
                (Expect::Absent, None) | (Expect::Present, Some(_)) => return None,
                (Expect::Version(it), Some(row)) if *it == row.version => return None,
                (Expect::Value(it), Some(row)) if *it == row.value => return None,
                (_, None) => FoundState::Absent,
                (_, Some(Row { version, value, .. })) => {
                    let is_shown =
                        *expect == Expect::Absent && value.len() <= limits::STORED_OUTCOME_BYTES;
                    FoundState::Present { version, value: is_shown.then_some(value) }
                }
            };
            Some(ConditionFailed { condition, found })
        }
        OutOfBounds { write, .. } | Overflow { write, .. } | NotACounter { write } => {
            let (Mutation::Add(add) | Mutation::Escrow(add)) =
                batch.writes.get(write as usize)?.mutation
            else {
                return None;
            };
            let counter =
                row.map_or(Some(0_i64), |it| str::from_utf8(&it.value).ok()?.parse().ok());
            let Some(current) = counter else { return Some(NotACounter { write }) };
            match current.checked_add(add.delta) {
                Some(sum) => {
                    (!add.bounds().contains(&sum)).then_some(OutOfBounds { write, current })
                }
                None => Some(Overflow { write, current }),
            }
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{Add, Version};

    use super::*;

    #[test]
    fn an_abort_holds_only_while_its_counter_is_short() {
        let debit = Add { delta: -10, floor: Some(0), ceiling: None };
        let batch = Batch::new().add(Key::new("shop", "balance"), debit);
        let short = |current| AbortReason::OutOfBounds { write: 0, current };
        let mut error = CommitError::not_attempted(NotAttempted::Contended, batch);
        error.failure = CommitFailure::Aborted(short(0));
        let row = |value: &'static str| {
            vec![Some(Row { value: value.into(), version: Version(1), expires: None })]
        };
        assert_eq!(judge_again(&error, row("9")), Some(short(9)));
        assert_eq!(judge_again(&error, row("10")), None);
    }
}
