//! Tells the cluster what the store says of a promotion.
//!
//! A restore point needs every Raft group, and a site is often given up because it has lost one. So the
//! fence also goes to each group by itself, by the last map that we had, and into the map, which reaches
//! the leaders that we do not. While there is no promotion, each node is granted its site lease.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use kore_control::{ClusterMap, StandbyChange};
use kore_model::{CutRequest, CutResponse, FenceChange};

use crate::protocol::{NodeRequest, NodeResponse};
use crate::session::{STEP_TIMEOUT, Session};
use crate::{Error, Options, Progress, Promotion, Repository, Source};

/// The store is read at least this often, however rare the points are.
const PERIOD_MAX: Duration = Duration::from_secs(2);
/// A silent node must not use up the others' leases.
const LEASE_TIMEOUT: Duration = Duration::from_millis(700);

/// Tells a cluster that it has no standby, so that it needs no site lease.
pub async fn forget_standby(
    source: &impl Source,
    map: Arc<ClusterMap>,
    stall_timeout: Duration,
) -> Result<(), Error> {
    let options = Options { stall_timeout, ..Options::new("") };
    let session = Session::new(source, map, &options);
    let deadline = session.deadline();
    loop {
        session.change_standby(StandbyChange::Exists(false)).await?;
        if !session.latest_map().await?.standby.exists {
            return Ok(());
        }
        session.pause(deadline, "the control group has no leader").await?;
    }
}

impl<S: Source> Session<'_, S> {
    /// It reports no failure of the store, because the task that stores points does.
    pub(super) async fn keep_fence(&self, repository: &Repository, period: Duration) -> Infallible {
        let mut reported = None;
        loop {
            let last = repository.last_step().await;
            let last = last.map(|(number, step)| (number, step.map(Promotion::fence)));
            if let Ok((number, None | Some(FenceChange::Lift(_)))) = last {
                _ = self.grant_leases(repository, number).await;
            }
            if let Ok((_, Some(change))) = last {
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

    /// Grants each node its site lease, if there is a standby and `last_step` is still the last.
    async fn grant_leases(&self, repository: &Repository, last_step: u32) -> Result<(), Error> {
        if !repository.has_standby().await? {
            return Ok(());
        }
        let ask =
            async |(node, _)| (node, self.ask(node, NodeRequest::Ticket, LEASE_TIMEOUT).await);
        let tickets = join_all(self.map().nodes().map(ask)).await;
        // All that a grant says must be read after its ticket, and in few requests, because the lease counts from that.
        // The step is looked for on both sides of the mark, in case the volume is unmounted for a moment.
        let is_last = async || repository.has_step(last_step + 1).await.map(|has| !has);
        if is_last().await? && repository.has_standby().await? && is_last().await? {
            let grants = tickets.into_iter().filter_map(|(node, answer)| {
                let Ok(NodeResponse::Ticket(ticket)) = answer else { return None };
                Some(self.ask(node, NodeRequest::NotPromoted(ticket), LEASE_TIMEOUT))
            });
            join_all(grants).await;
        }
        Ok(())
    }

    /// It fails only if we lack the right. The map shows whether it had any effect.
    async fn change_standby(&self, change: StandbyChange) -> Result<(), Error> {
        let ask = |node| self.ask(node, NodeRequest::Standby(change), STEP_TIMEOUT);
        let answers =
            join_all(self.map().control.holders().filter(|&it| !self.avoids(it)).map(ask));
        answers.await.into_iter().try_for_each(|it| it.map(drop))
    }

    /// What the next point does to the fence. Without the right to change that, or a sound record, the backup still goes on.
    pub(super) async fn fence_for_point(
        &self,
        repository: &Repository,
    ) -> Result<Option<FenceChange>, Error> {
        let wanted = match repository.promotion().await {
            Ok(Some(promotion)) => promotion.fence(),
            Ok(None) => return Ok(None),
            Err(damage @ Error::RecordDamaged(_)) => {
                (repository.warn)(&damage);
                return Ok(None);
            }
            Err(error) => return Err(error),
        };
        Ok(self.send_fence(wanted).await.map(|_| wanted))
    }

    /// Returns whether some group has the change, or `None` if we lack the right.
    async fn send_fence(&self, change: FenceChange) -> Option<bool> {
        let steps = self.at_every_replica(self.groups(), |_| CutRequest::Fence(change));
        let in_map = self.change_standby(StandbyChange::Fence(change));
        let answers = join(self.run_steps(steps, STEP_TIMEOUT), in_map).await.0.ok()?;
        Some(answers.iter().any(|(.., answer)| *answer == CutResponse::Done))
    }
}
