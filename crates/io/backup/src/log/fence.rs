//! Tells the cluster what the store says of a promotion.
//!
//! A restore point needs every Raft group, and a site is often given up because it has lost one. So the
//! fence also goes to each group by itself, by the last map that we had.

use std::convert::Infallible;
use std::time::Duration;

use kore_model::{CutRequest, CutResponse, FenceChange};

use crate::session::{STEP_TIMEOUT, Session};
use crate::{Error, Progress, Promotion, Repository, Source};

/// The store is read at least this often, however rare the points are.
const PERIOD_MAX: Duration = Duration::from_secs(2);

impl<S: Source> Session<'_, S> {
    pub(super) async fn keep_fence(&self, repository: &Repository, period: Duration) -> Infallible {
        let mut reported = None;
        loop {
            // The task that stores points meets the same failures, and reports them.
            if let Ok(Some(change)) =
                repository.promotion().await.map(|it| it.map(Promotion::fence))
            {
                let is_done = self.send_fence(change).await;
                if is_done != Some(false)
                    && reported.replace((change, is_done)) != reported
                    && matches!(change, FenceChange::Raise(_))
                {
                    self.source.report(is_done.map_or(Progress::MayNotFence, |_| Progress::Fenced));
                }
            }
            self.source.sleep(period.min(PERIOD_MAX)).await;
        }
    }

    /// What the next point does to the fence. Without the right to change that, the backup still goes on.
    pub(super) async fn fence_for_point(
        &self,
        repository: &Repository,
    ) -> Result<Option<FenceChange>, Error> {
        let Some(wanted) = repository.promotion().await?.map(Promotion::fence) else {
            return Ok(None);
        };
        Ok(self.send_fence(wanted).await.map(|_| wanted))
    }

    /// Returns whether some group has the change, or `None` if we lack the right.
    async fn send_fence(&self, change: FenceChange) -> Option<bool> {
        let steps = self.at_every_replica(self.groups(), |_| CutRequest::Fence(change));
        let answers = self.run_steps(steps, STEP_TIMEOUT).await.ok()?;
        Some(answers.iter().any(|(.., answer)| *answer == CutResponse::Done))
    }
}
