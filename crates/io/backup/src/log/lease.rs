//! What the store records of a location's site lease, and when a promotion knows that the lease has ended.
//!
//! ```text
//! log/standby/lease                   its ID and length
//! log/standby/lease-ID/site           the first site as `follow` last saw it, from before its first grant
//! log/standby/lease-ID/obeyed         the same, as of when every node had those terms in its map
//! log/standby/lease-ID/forgotten      keeps the ID, in case the cluster has yet to forget it
//! log/standby/lease-ID/renewers       the one standby whose machines may renew it
//! log/standby/lease-ID/N-H            the token of the Hth directory to renew it for that standby's node N
//! log/standby/lease-ID/N-H-stopped-S  that directory renews nothing while step S is the last
//! ```
//!
//! A [renewer](super::renewer) writes its seat before it reads the steps, and a promotion writes its
//! request before it reads the seats. So one of them sees the other. See `journal/site-lease.md`.

use std::time::Duration;

use futures::future::try_join_all;
use kore_control::{ClusterId, Seat, SiteLeaseId, SiteLeaseTerms};
use kore_model::{Name, Timestamp};
use object_store::path::Path;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::follow::Claim;
use super::point::ROOT;
use crate::manifest::{seal, unseal};
use crate::{Error, Repository};

/// A location's lease. It is written once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteLease {
    pub id: SiteLeaseId,
    pub length: Duration,
}

/// A cluster that is granted a lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasedSite {
    pub cluster: ClusterId,
    pub addresses: Vec<String>,
    pub(super) terms: SiteLeaseTerms,
    /// Whether the map had [a rival](kore_control::StandbyState::has_rival) of this location.
    #[serde(default)]
    pub(super) has_rival: bool,
    /// Whether the cluster has yet to take the lease, or a node has since been found to need none.
    #[serde(default)]
    pub(super) lacks_lease: bool,
}

/// The two records of a [`LeasedSite`].
#[derive(Clone, Copy, Debug)]
pub(super) enum SiteRecord {
    Latest,
    Obeyed,
}

impl SiteRecord {
    const ALL: [Self; 2] = [Self::Obeyed, Self::Latest];

    fn path(self, lease: SiteLeaseId) -> Path {
        path_of(lease, if matches!(self, Self::Latest) { "site" } else { "obeyed" })
    }
}

/// The standby whose machines may renew a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Renewers {
    pub cluster: ClusterId,
    pub nodes: usize,
}

/// What a lost site's promotion waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseWait {
    /// Nothing shows that the first site needs a lease, so only its fence can end the wait.
    NoLease,
    /// No machine of the standby has said that it has stopped renewing.
    Renewed,
    /// It has ended once so much more time has passed.
    Left(Duration),
}

impl SiteLease {
    pub const DEFAULT_LENGTH: Duration = Duration::from_secs(60);

    /// The pause between two renewals.
    pub fn period(self) -> Duration {
        (self.length / 8).min(Duration::from_secs(2))
    }

    pub(super) fn path(self, name: &str) -> Path {
        path_of(self.id, name)
    }

    pub(super) fn seat_path(self, Seat { node, holder }: Seat) -> Path {
        self.path(&format!("{node}-{holder}"))
    }

    pub(super) fn stop_path(self, Seat { node, holder }: Seat, step: u32) -> Path {
        self.path(&format!("{node}-{holder}-stopped-{step}"))
    }
}

impl Repository {
    /// Records that a standby follows this location. Returns its lease, which is `wanted` unless it has one.
    pub async fn add_standby(&self, wanted: SiteLease) -> Result<SiteLease, Error> {
        let lease = self.add_lease(wanted).await?;
        self.write_once(&mark_path(), "follows".into()).await.map(|_| lease)
    }

    /// Undoes that, and returns every lease that the location has had. It refuses during a promotion,
    /// and unless the location is this cluster's.
    pub async fn remove_standby(&self, cluster: ClusterId) -> Result<Vec<SiteLeaseId>, Error> {
        if self.followed_cluster().await? != cluster {
            return Err(Error::NotOurLocation);
        }
        let require_no_promotion = async || match self.promotion().await? {
            Some(promotion) if promotion.ends_lease() => Err(Error::Promoting),
            _ => Ok(()),
        };
        require_no_promotion().await?;
        if let Some(lease) = self.unless_damaged(self.site_lease().await)?.flatten() {
            self.write(&lease.path("forgotten"), "forgotten").await?;
        }
        // This comes before the deletions, so it has no lease that a new standby makes afterwards.
        let names = self.directories(Some(&Path::from_iter([ROOT, "standby"]))).await?;
        let id = |name: &Name| u64::from_str_radix(name.strip_prefix("lease-")?, 16).ok();
        let leases = Vec::from_iter(names.iter().filter_map(id).map(SiteLeaseId));
        let records = leases.iter().flat_map(|&id| SiteRecord::ALL.map(|it| it.path(id)));
        for path in [mark_path(), lease_path()].into_iter().chain(records) {
            self.delete_all([path]).await?;
        }
        // A promotion that has just read the lease relies on it.
        require_no_promotion().await.map(|()| leases)
    }

    async fn followed_cluster(&self) -> Result<ClusterId, Error> {
        if let Some(lease) = self.unless_damaged(self.site_lease().await)?.flatten()
            && let Some(site) = self.leased_site(lease).await?
        {
            return Ok(site.cluster);
        } else if let Some(base) = self.unless_damaged(self.newest_base().await)?.flatten() {
            return Ok(base.cluster);
        }
        let point = self.newest_point(Timestamp(0)..=Self::LATEST, None).await?;
        Ok(self.point(point.ok_or(Error::NotFollowed)?).await?.cluster)
    }

    pub(super) async fn add_lease(&self, wanted: SiteLease) -> Result<SiteLease, Error> {
        unseal(lease_path().as_ref(), &self.write_once(&lease_path(), seal(&wanted)).await?)
    }

    pub(super) async fn has_standby(&self) -> Result<bool, Error> {
        self.exists(&mark_path()).await
    }

    pub(super) async fn site_lease(&self) -> Result<Option<SiteLease>, Error> {
        self.read_record(&lease_path()).await
    }

    /// An earlier release's follower stored only what was obeyed.
    pub async fn leased_site(&self, lease: SiteLease) -> Result<Option<LeasedSite>, Error> {
        match self.site_record(lease, SiteRecord::Latest).await? {
            None => self.site_record(lease, SiteRecord::Obeyed).await,
            found => Ok(found),
        }
    }

    pub(super) async fn site_record(
        &self,
        lease: SiteLease,
        record: SiteRecord,
    ) -> Result<Option<LeasedSite>, Error> {
        Ok(self.unless_damaged(self.read_record(&record.path(lease.id)).await)?.flatten())
    }

    /// A late copy of this write is harmless, since earlier terms make a promotion wait for more machines.
    pub(super) async fn record_site(
        &self,
        lease: SiteLease,
        record: SiteRecord,
        site: &LeasedSite,
    ) -> Result<(), Error> {
        self.write(&record.path(lease.id), seal(site)).await
    }

    /// Records that a node serves with no need of the lease, so that no promotion relies on that.
    pub(super) async fn void_lease(&self, lease: SiteLease) -> Result<(), Error> {
        for record in SiteRecord::ALL {
            if let Some(site) = self.site_record(lease, record).await?.filter(|it| !it.lacks_lease)
            {
                self.record_site(lease, record, &LeasedSite { lacks_lease: true, ..site }).await?;
            }
        }
        Ok(())
    }

    /// For each node of the standby, the tokens of the directories that have renewed for it, oldest first.
    pub(super) async fn seats(&self, lease: SiteLease) -> Result<Vec<Vec<bytes::Bytes>>, Error> {
        let renewers: Option<Renewers> = self.read_record(&lease.path(RENEWERS)).await?;
        let holders = async |node| {
            let mut tokens = Vec::new();
            let next = |taken: usize| lease.seat_path(Seat { node, holder: taken as u32 });
            while let Some(token) = self.read(&next(tokens.len())).await? {
                tokens.push(token);
            }
            Ok(tokens)
        };
        try_join_all((0..renewers.map_or(0, |it| it.nodes)).map(holders)).await
    }

    /// The location's lease, if every node of the first site needs it.
    pub async fn obeyed_lease(&self) -> Result<Option<(SiteLease, LeasedSite)>, Error> {
        let lease = self.unless_damaged(self.site_lease().await)?.flatten();
        let Some(lease) = lease else { return Ok(None) };
        let site = self.site_record(lease, SiteRecord::Obeyed).await?;
        Ok(site.filter(|it| !it.lacks_lease).map(|site| (lease, site)))
    }

    /// Whether another location came before this one. It is `None` unless the first site has taken our lease.
    pub(super) async fn has_rival(&self) -> Result<Option<bool>, Error> {
        let lease = self.unless_damaged(self.site_lease().await)?.flatten();
        let Some(lease) = lease else { return Ok(None) };
        let site = self.leased_site(lease).await?;
        Ok(site.filter(|it| it.has_rival || !it.lacks_lease).map(|it| it.has_rival))
    }

    /// How long the first site may still serve, from the end of this call. The request must have been
    /// stored as `step` before `site` was read.
    pub(super) async fn lease_left(
        &self,
        lease: SiteLease,
        site: &LeasedSite,
        step: u32,
    ) -> Result<LeaseWait, Error> {
        // A volume that is unmounted for a moment hides a seat.
        let seats = self.seats(lease).await?;
        self.confirm(&Claim::path()).await?;
        if seats != self.seats(lease).await? {
            return Ok(LeaseWait::Renewed);
        }
        let mut has_stopped = seats.is_empty();
        for (node, tokens) in seats.iter().enumerate() {
            let holders = site.terms.holders.get(node).copied().unwrap_or(0)..tokens.len() as u32;
            let stopped =
                async |holder| self.exists(&lease.stop_path(Seat { node, holder }, step)).await;
            has_stopped |= !try_join_all(holders.map(stopped)).await?.contains(&false);
        }
        // The tenth allows for clocks whose rates differ.
        Ok(if has_stopped { LeaseWait::Left(lease.length * 11 / 10) } else { LeaseWait::Renewed })
    }

    async fn read_record<T: DeserializeOwned>(&self, path: &Path) -> Result<Option<T>, Error> {
        self.read(path).await?.map(|it| unseal(path.as_ref(), &it)).transpose()
    }
}

pub(super) const RENEWERS: &str = "renewers";

fn path_of(lease: SiteLeaseId, name: &str) -> Path {
    Path::from_iter([ROOT, "standby", &format!("lease-{:016x}", lease.0), name])
}

fn mark_path() -> Path {
    Path::from_iter([ROOT, "standby", "follows"])
}

fn lease_path() -> Path {
    Path::from_iter([ROOT, "standby", "lease"])
}
