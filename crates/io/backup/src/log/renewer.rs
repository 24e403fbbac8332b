//! Renews the first site's [lease](super::lease) from one machine of its standby, which needs no store.
//!
//! - It renews only once it has a seat, and has since found no promotion in the store.
//! - It stops when it finds a request, and only then says so in the store.
//! - It takes a ticket before it looks whether it has stopped, so no grant counts from after that.
//!
//! Its caller repeats [`Renewer::read_store`] and [`Renewer::renew`] side by side, since the first may hang.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use kore_control::{ClusterMap, Grantor, Seat};
use kore_model::NodeId;

use super::lease::{RENEWERS, Renewers, SiteLease};
use crate::manifest::{seal, unseal};
use crate::protocol::{NodeRequest, NodeResponse};
use crate::session::STEP_TIMEOUT;
use crate::{Error, Promotion, Repository, Source, SourceError};

/// One process of `kore standby run`.
#[derive(Debug)]
pub struct Renewer {
    repository: Repository,
    standby: Renewers,
    /// The place of each of this machine's nodes in the standby, and its directory's token.
    directories: Vec<(usize, String)>,
    /// It takes no seat before that, since a promotion would then wait for it in vain.
    has_reached_site: Cell<bool>,
    /// What it may now say to the first site.
    grants: RefCell<Vec<Grantor>>,
    /// A silent node delays the next round by this much, so it must be far shorter than the lease.
    timeout: Cell<Duration>,
}

impl Renewer {
    /// `map` is the standby's. The directories must be locked.
    pub fn new(repository: Repository, map: &ClusterMap, tokens: &[(NodeId, String)]) -> Self {
        let standby = Renewers { cluster: map.cluster, nodes: map.nodes().count() };
        let place = |(node, token): &(NodeId, String)| {
            Some((map.nodes().position(|it| it.0 == *node)?, token.clone()))
        };
        let directories = tokens.iter().filter_map(place).collect();
        let (has_reached_site, grants) = Default::default();
        Self {
            repository,
            standby,
            directories,
            has_reached_site,
            grants,
            timeout: STEP_TIMEOUT.into(),
        }
    }

    pub fn is_renewing(&self) -> bool {
        !self.grants.borrow().is_empty()
    }

    /// Starts or stops the renewals, and returns the location's lease. If the store fails, they go on.
    pub async fn read_store(&self) -> Result<Option<SiteLease>, Error> {
        let repository = &self.repository;
        let Some(lease) = repository.site_lease().await? else { return Ok(None) };
        self.timeout.set(lease.period());
        let seats = self.take_seats(lease).await?;
        let (number, last) = repository.last_step().await?;
        let may_renew = !last.is_some_and(Promotion::ends_lease);
        let grants = seats.iter().filter(|_| may_renew).map(|&seat| Grantor::Standby {
            lease: lease.id,
            seat,
            nodes: self.standby.nodes,
        });
        self.grants.replace(grants.collect());
        for path in seats.iter().filter(|_| !may_renew).map(|&it| lease.stop_path(it, number)) {
            if !repository.exists(&path).await? {
                repository.write(&path, "stopped").await?;
            }
        }
        Ok(Some(lease))
    }

    async fn take_seats(&self, lease: SiteLease) -> Result<Vec<Seat>, Error> {
        let (repository, path) = (&self.repository, lease.path(RENEWERS));
        let found = match repository.read(&path).await? {
            Some(found) => found,
            None if self.has_reached_site.get() => {
                repository.write_once(&path, seal(&self.standby)).await?
            }
            None => return Ok(Vec::new()),
        };
        if unseal::<Renewers>(path.as_ref(), &found)? != self.standby {
            return Err(Error::OtherRenewers);
        }
        let (all, mut ours) = (repository.seats(lease).await?, Vec::new());
        for &(node, ref token) in &self.directories {
            let holders = all.get(node).ok_or_else(|| Error::Vanished(path.to_string()))?;
            let known = holders.iter().position(|it| it == token);
            let seat = Seat { node, holder: known.unwrap_or(holders.len()) as u32 };
            let take =
                async || repository.write_once(&lease.seat_path(seat), token.clone().into()).await;
            if known.is_some() || self.has_reached_site.get() && take().await? == token {
                ours.push(seat);
            }
        }
        Ok(ours)
    }

    /// Renews the lease of each node in the first site's map. Returns whether all have answered, and fails
    /// if none has.
    pub async fn renew(&self, source: &impl Source, map: &ClusterMap) -> Result<bool, SourceError> {
        let renew = async |(node, _)| {
            let ask = |request| source.ask(map, node, request, self.timeout.get());
            let NodeResponse::Ticket(ticket) = ask(NodeRequest::Ticket).await? else {
                return Err(SourceError::Unreachable);
            };
            self.has_reached_site.set(true);
            let grants = self.grants.borrow().clone();
            join_all(grants.into_iter().map(|it| ask(NodeRequest::GrantLease(ticket, it)))).await;
            Ok(())
        };
        let results = join_all(map.nodes().map(renew)).await;
        let have_all = results.iter().all(Result::is_ok);
        let is_refusal = |it: &Result<_, _>| matches!(it, Err(SourceError::Refused(_)));
        let best = results.into_iter().max_by_key(|it| (it.is_ok(), is_refusal(it)));
        best.unwrap_or(Ok(())).map(|()| have_all)
    }
}
