//! Read-modify-write with optimistic concurrency control.

use kore_model::{AbortReason, Batch, Expect, Invalid, Key, NotAttempted, Row};
use tokio::time::{Instant, sleep};

use crate::policy::backoff;
use crate::{Client, CommitError, CommitFailure, Committed, Error};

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
        let in_time = || {
            let left = deadline - Instant::now();
            (!left.is_zero()).then(|| self.with_timeout(left))
        };
        let too_late = |batch| {
            CommitError::not_attempted(NotAttempted::Unavailable { partition: None }, batch)
        };
        // A node gives any one of a batch's reasons to abort, so this may hide a change of the rows.
        let mut last_abort: Option<(CommitError, _)> = None;
        loop {
            let rows =
                in_time().ok_or_else(|| too_late(Batch::new()))?.read_for_update(&keys).await?;
            let versions = rows.each_ref().map(|row| row.as_ref().map(|it| it.version));
            if let Some((error, _)) = last_abort.take().filter(|(_, read)| *read == versions) {
                return Err(error.into());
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
            let Some(client) = in_time() else { return Err(too_late(batch).into()) };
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

    /// However the read fails, the update has written nothing, so it was not attempted.
    async fn read_for_update<const N: usize>(
        &self,
        keys: &[Key; N],
    ) -> Result<[Option<Row>; N], CommitError> {
        let rows = match &keys[..] {
            [key] => self.get(key.clone()).await.map(|row| vec![row]),
            _ => self.get_many(keys.clone()).await,
        };
        let reason = match rows.map(TryInto::try_into) {
            Ok(Ok(rows)) => return Ok(rows),
            Err(Error::NotAttempted(reason)) => reason,
            Err(Error::Aborted(reason)) => Invalid::Malformed(reason.to_string()).into(),
            Ok(Err(_)) | Err(_) => NotAttempted::Unavailable { partition: None },
        };
        Err(CommitError::not_attempted(reason, Batch { reads: keys.to_vec(), ..Batch::new() }))
    }
}
