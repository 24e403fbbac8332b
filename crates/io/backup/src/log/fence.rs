//! Tells the cluster what the store says of a promotion.
//!
//! A restore point needs every Raft group, and a site is often given up because it has lost one. So the
//! fence also goes to each group by itself, by the last map that we had, and into the map, which reaches
//! the leaders that we do not. While there is no promotion, each node is granted its site lease.

use std::cell::Cell;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, select};
use kore_control::{ClusterMap, Grantor, SiteLeaseId, SiteLeaseTerms, StandbyChange};
use kore_model::{CutRequest, CutResponse, FenceChange};

use super::lease::SiteRecord;
use crate::protocol::{NodeRequest, NodeResponse};
use crate::session::{STEP_TIMEOUT, Session};
use crate::{Error, LeasedSite, Options, Progress, Promotion, Repository, SiteLease, Source};

/// The store is read at least this often, however rare the points are.
const PERIOD_MAX: Duration = Duration::from_secs(2);
/// A silent node must not use up the others' leases.
const LEASE_TIMEOUT: Duration = Duration::from_millis(700);

/// Tells a cluster that it needs these site leases no more, or none at all. Returns how many it still needs.
pub async fn forget_standby(
    source: &impl Source,
    map: Arc<ClusterMap>,
    leases: Option<&[SiteLeaseId]>,
    stall_timeout: Duration,
) -> Result<usize, Error> {
    let options = Options { stall_timeout, ..Options::new("") };
    let session = Session::new(source, map, &options);
    let deadline = session.deadline();
    let changes = leases.map_or(vec![StandbyChange::Exists(false)], |leases| {
        leases.iter().copied().map(StandbyChange::ForgetLease).collect()
    });
    loop {
        for change in &changes {
            session.change_standby(change).await?;
        }
        let standby = &session.latest_map().await?.standby;
        if changes.iter().all(|it| standby.has(it)) {
            return Ok(standby.leases.len());
        }
        session.pause(deadline, "the control group has no leader").await?;
    }
}

impl<S: Source> Session<'_, S> {
    /// It reports no failure of the store, because the task that stores points does.
    /// `found` gets each change of the fence that the store asks for.
    pub(super) async fn keep_fence(
        &self,
        repository: &Repository,
        period: Duration,
        found: &Cell<Option<FenceChange>>,
    ) -> Infallible {
        let mut reported = None;
        loop {
            let last = repository.last_step().await;
            let last = last.map(|(number, step)| (number, step.map(Promotion::fence)));
            let mut pause = PERIOD_MAX;
            if let Ok((number, None | Some(FenceChange::Lift(_)))) = last {
                match self.keep_lease(repository, number).await {
                    Ok(lease) => pause = lease.map_or(pause, SiteLease::period),
                    Err(error @ (Error::Refused(_) | Error::Damaged { .. })) => {
                        (repository.warn)(&error)
                    }
                    Err(_) => {}
                }
            }
            if let Ok((_, Some(change))) = last {
                let is_done = self.send_fence(change).await;
                found.set(is_done.map(|_| change));
                if is_done != Some(false)
                    && reported.replace((change, is_done)) != reported
                    && matches!(change, FenceChange::Raise(_))
                {
                    self.source.report(is_done.map_or(Progress::MayNotFence, |_| Progress::Fenced));
                }
            }
            self.source.sleep(period.min(pause)).await;
        }
    }

    /// Grants each node the lease, if there is a standby, and records once they all need it.
    async fn keep_lease(
        &self,
        repository: &Repository,
        last_step: u32,
    ) -> Result<Option<SiteLease>, Error> {
        if !repository.has_standby().await? {
            return Ok(None);
        }
        let lease = match repository.site_lease().await? {
            Some(lease) => lease,
            // An earlier release's standby wrote only its mark. A `forget` deletes that before the lease.
            None if repository.has_standby().await? => {
                let id = SiteLeaseId(self.source.random());
                repository.add_lease(SiteLease { id, length: SiteLease::DEFAULT_LENGTH }).await?
            }
            None => return Ok(None),
        };
        let seats = repository.unless_damaged(repository.seats(lease).await)?.unwrap_or_default();
        let holders = seats.iter().map(|it| it.len().saturating_sub(1) as u32).collect();
        let terms = SiteLeaseTerms { id: lease.id, length: lease.length, holders };
        let site_of = async |map: &ClusterMap| {
            // The fence may be our own, even that of a request which has come since `last_step`.
            let request =
                if map.standby.is_fenced() { repository.promotion().await? } else { None };
            Ok::<_, Error>(LeasedSite {
                cluster: map.cluster,
                addresses: map.nodes().map(|(_, it)| it.address.clone()).collect(),
                terms: terms.clone(),
                has_rival: map.standby.has_rival(Some(lease.id), request.map(Promotion::id)),
                lacks_lease: map.standby.lease(lease.id).is_none(),
            })
        };
        let is_new = async |record, site: &LeasedSite| {
            Ok::<_, Error>(repository.site_record(lease, record).await?.as_ref() != Some(site))
        };
        // The standby must be able to find the site before that needs a lease.
        let site = site_of(&self.map()).await?;
        if site.lacks_lease && is_new(SiteRecord::Latest, &site).await? {
            repository.record_site(lease, SiteRecord::Latest, &site).await?;
        }
        self.grant(repository, &self.map(), (lease, &terms), last_step).await?;
        // A new node needs the lease soon, however rare the points are. A lost control group must not delay the next grant.
        select(pin!(self.latest_map()), pin!(self.source.sleep(lease.period().min(LEASE_TIMEOUT))))
            .await;
        let map = self.map();
        let site = site_of(&map).await?;
        if is_new(SiteRecord::Latest, &site).await? {
            repository.record_site(lease, SiteRecord::Latest, &site).await?;
        }
        // A node that is not in this map begins with a later one, which has the terms too.
        if map.standby.has(&StandbyChange::RequireLease(terms.clone()))
            && is_new(SiteRecord::Obeyed, &site).await?
            && self.grant(repository, &map, (lease, &terms), last_step).await?
        {
            repository.record_site(lease, SiteRecord::Obeyed, &site).await?;
        }
        Ok(Some(lease))
    }

    /// Grants nothing unless `last_step` is still the last. Returns whether every node's map has the terms.
    async fn grant(
        &self,
        repository: &Repository,
        map: &ClusterMap,
        (lease, terms): (SiteLease, &SiteLeaseTerms),
        last_step: u32,
    ) -> Result<bool, Error> {
        let ask =
            async |(node, _)| Ok((node, self.ask(node, NodeRequest::Ticket, LEASE_TIMEOUT).await?));
        let tickets: Result<Vec<_>, Error> =
            join_all(map.nodes().map(ask)).await.into_iter().collect();
        let tickets = tickets?;
        // All that a grant says must be read after its ticket, and in few requests, because the lease counts from that.
        // The step is looked for on both sides of the mark, in case the volume is unmounted for a moment.
        let is_last = async || repository.has_step(last_step + 1).await.map(|has| !has);
        let is_needed = async || {
            Ok::<_, Error>(
                repository.has_standby().await? && repository.site_lease().await? == Some(lease),
            )
        };
        if !(is_last().await? && is_needed().await? && is_last().await?) {
            return Ok(false);
        }
        let grant = async |(node, answer)| {
            let NodeResponse::Ticket(ticket) = answer else { return false };
            let request = NodeRequest::GrantLease(ticket, Grantor::Follower(terms.clone()));
            matches!(self.ask(node, request, LEASE_TIMEOUT).await, Ok(NodeResponse::Done))
        };
        Ok(!join_all(tickets.into_iter().map(grant)).await.contains(&false))
    }

    /// It fails only if we lack the right. The map shows whether it had any effect.
    async fn change_standby(&self, change: &StandbyChange) -> Result<(), Error> {
        let ask = |node| self.ask(node, NodeRequest::Standby(change.clone()), STEP_TIMEOUT);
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
        let in_map = StandbyChange::Fence(change);
        let in_map = self.change_standby(&in_map);
        let answers = join(self.run_steps(steps, STEP_TIMEOUT), in_map).await.0.ok()?;
        Some(answers.iter().any(|(.., answer)| *answer == CutResponse::Done))
    }
}
