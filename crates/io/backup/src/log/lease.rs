//! What the store records of a location's site lease, and when a promotion knows that the lease has ended.
//!
//! ```text
//! log/standby/lease                   its ID and length
//! log/standby/lease-ID/obeyed         every node of the first site has these terms in its map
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
use kore_model::Name;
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

/// A cluster whose every node serves only under a lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasedSite {
    pub cluster: ClusterId,
    pub addresses: Vec<String>,
    pub(super) terms: SiteLeaseTerms,
    /// Whether the map had [a rival](kore_control::StandbyState::has_rival) of this location.
    #[serde(default)]
    pub(super) has_rival: bool,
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

    /// Undoes that, and returns every lease that the location has had. It refuses during a promotion.
    pub async fn remove_standby(&self) -> Result<Vec<SiteLeaseId>, Error> {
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
        let records = leases.iter().map(|&id| path_of(id, OBEYED));
        for path in [mark_path(), lease_path()].into_iter().chain(records) {
            self.delete_all([path]).await?;
        }
        // A promotion that has just read the lease relies on it.
        require_no_promotion().await.map(|()| leases)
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

    pub async fn leased_site(&self, lease: SiteLease) -> Result<Option<LeasedSite>, Error> {
        Ok(self.unless_damaged(self.read_record(&lease.path(OBEYED)).await)?.flatten())
    }

    /// A late copy of this write is harmless, since earlier terms make a promotion wait for more machines.
    pub(super) async fn record_site(
        &self,
        lease: SiteLease,
        site: &LeasedSite,
    ) -> Result<(), Error> {
        self.write(&lease.path(OBEYED), seal(site)).await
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

    /// The location's lease, if the first site obeys it.
    pub(super) async fn obeyed_lease(&self) -> Result<Option<(SiteLease, LeasedSite)>, Error> {
        let lease = self.unless_damaged(self.site_lease().await)?.flatten();
        let Some(lease) = lease else { return Ok(None) };
        Ok(self.leased_site(lease).await?.map(|site| (lease, site)))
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
const OBEYED: &str = "obeyed";

fn path_of(lease: SiteLeaseId, name: &str) -> Path {
    Path::from_iter([ROOT, "standby", &format!("lease-{:016x}", lease.0), name])
}

fn mark_path() -> Path {
    Path::from_iter([ROOT, "standby", "follows"])
}

fn lease_path() -> Path {
    Path::from_iter([ROOT, "standby", "lease"])
}
