//! What a cluster's map records of its standby. See `journal/site-lease.md`.
//!
//! A standby gets the tables, streams and users from the map of its last restore point. So that point
//! is final only once the map is fenced too, and refuses every change of those.

use std::time::Duration;

use kore_model::{FenceChange, Instant, NotAttempted, PromotionId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::MetadataChange;

/// Whether the cluster has a standby, and whether that is taking over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyState {
    pub exists: bool,
    /// The map's side of the fence. Each Raft group has its own, which stops the commits.
    fenced_for: Vec<PromotionId>,
    /// The lease of each location that has a standby, oldest first. A node serves only while it holds them all.
    #[serde(default)]
    pub leases: Vec<SiteLeaseTerms>,
}

/// Identifies one location's site lease. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SiteLeaseId(pub u64);

/// How long a grant of a site lease lasts, and which of the standby's directories may give one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteLeaseTerms {
    pub id: SiteLeaseId,
    pub length: Duration,
    /// For each node of the standby, the first [`Seat::holder`] that still counts, or 0 if it is absent. None ever falls.
    pub holders: Vec<u32>,
}

/// When a node's site leases end. Either clock ends them, since a pause of the machine may stop the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LeaseEnd {
    pub instant: Instant,
    pub wall: Timestamp,
}

/// One directory's place among those that renew a site lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The place of its node in the standby, from 0.
    pub node: usize,
    /// How many other directories have renewed for that node before it.
    pub holder: u32,
}

/// Who says that no promotion has ended a site lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grantor {
    /// The location's continuous backup, which has read the store.
    Follower(SiteLeaseTerms),
    /// One directory of a standby that has so many nodes. The store fixes that number for the lease.
    Standby { lease: SiteLeaseId, seat: Seat, nodes: usize },
}

/// What a continuous backup has found in its store, or an operator knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandbyChange {
    Fence(FenceChange),
    /// `false` ends the need for every lease. Only earlier releases logged `true`.
    Exists(bool),
    RequireLease(SiteLeaseTerms),
    ForgetLease(SiteLeaseId),
}

impl SiteLeaseTerms {
    fn admits(&self, seat: Seat) -> bool {
        self.holders.get(seat.node).is_none_or(|&first| seat.holder >= first)
    }
}

impl StandbyState {
    pub fn is_fenced(&self) -> bool {
        !self.fenced_for.is_empty()
    }

    pub fn lease(&self, id: SiteLeaseId) -> Option<&SiteLeaseTerms> {
        self.leases.iter().find(|it| it.id == id)
    }

    /// The terms under which this grant counts, if it is a standby's and does.
    pub fn admitting(&self, grantor: &Grantor) -> Option<&SiteLeaseTerms> {
        let Grantor::Standby { lease, seat, .. } = *grantor else { return None };
        self.lease(lease).filter(|it| it.admits(seat))
    }

    /// Whether another location took its lease or raised its fence before the one that has this lease, and
    /// whose last request is `fence`.
    /// That one may be promoted with no word to this, since the two share no store.
    pub fn has_rival(&self, lease: Option<SiteLeaseId>, fence: Option<PromotionId>) -> bool {
        self.leases.first().is_some_and(|it| Some(it.id) != lease)
            || self
                .fenced_for
                .first()
                .is_some_and(|&it| !fence.is_some_and(|ours| ours.supersedes(it)))
    }

    /// Whether the standby may be serving, for all that a node knows whose leases last until `lease_ends`.
    pub fn has_lapsed(
        &self,
        lease_ends: LeaseEnd,
        now: impl FnOnce() -> (Instant, Timestamp),
    ) -> bool {
        let is_over = |(instant, wall)| instant >= lease_ends.instant || wall >= lease_ends.wall;
        self.exists && is_over(now())
    }

    /// Why such a node may show a client no data, if it may not.
    pub fn refusal(
        &self,
        lease_ends: LeaseEnd,
        now: impl FnOnce() -> (Instant, Timestamp),
    ) -> Option<NotAttempted> {
        match self.is_fenced() {
            true => Some(FenceChange::refusal()),
            false => self
                .has_lapsed(lease_ends, now)
                .then_some(NotAttempted::Unavailable { partition: None }),
        }
    }

    /// Whether the change would do nothing.
    pub fn has(&self, change: &StandbyChange) -> bool {
        if let StandbyChange::Fence(change) = change {
            return change.is_applied_to(&self.fenced_for);
        }
        let mut changed = self.clone();
        changed.apply(change);
        changed == *self
    }

    pub(crate) fn apply(&mut self, change: &StandbyChange) {
        match *change {
            StandbyChange::Fence(change) => change.apply_to(&mut self.fenced_for),
            StandbyChange::Exists(exists) => {
                self.exists = exists;
                self.leases.retain(|_| exists);
            }
            StandbyChange::RequireLease(ref terms) => {
                self.exists = true;
                let Some(known) = self.leases.iter_mut().find(|it| it.id == terms.id) else {
                    return self.leases.push(terms.clone());
                };
                known.holders.resize(known.holders.len().max(terms.holders.len()), 0);
                known
                    .holders
                    .iter_mut()
                    .zip(&terms.holders)
                    .for_each(|(it, new)| *it = *new.max(it));
            }
            StandbyChange::ForgetLease(id) => {
                self.leases.retain(|it| it.id != id);
                self.exists = !self.leases.is_empty();
            }
        }
    }
}

impl MetadataChange {
    /// Whether it changes anything that a standby takes over. Only the others pass the fence.
    pub fn reaches_standby(&self) -> bool {
        match self {
            Self::CreateTable { .. }
            | Self::CreateTableWithChanges { .. }
            | Self::CreateOrderedTable { .. }
            | Self::CreateIndex { .. }
            | Self::DropIndex { .. }
            | Self::CreateStream { .. }
            | Self::CreateTopic { .. }
            | Self::AlterStream { .. }
            | Self::DropTable { .. }
            | Self::DropStream { .. }
            | Self::DropTopic { .. }
            | Self::AlterUser { .. } => true,
            Self::Barrier
            | Self::Join { .. }
            | Self::Replace { .. }
            | Self::Advertise { .. }
            | Self::SetNodeState { .. }
            | Self::ChooseVoters(_)
            | Self::FreeName { .. }
            | Self::RecordLiveness(_)
            | Self::StartMoves(_)
            | Self::FinishMoves(_)
            | Self::Restore(_)
            | Self::Rebase(_)
            | Self::TrustDisks(_)
            | Self::SetAddress { .. }
            | Self::SetRack { .. }
            | Self::DeclareLost(_)
            | Self::ReportVersions { .. }
            | Self::RaiseClusterVersion(_)
            | Self::Upgrade(_)
            | Self::Supersede(_)
            | Self::ReserveNumbers { .. }
            | Self::ReportKey { .. }
            | Self::RecordTear { .. }
            | Self::ClearTears
            | Self::EnableTier(_)
            | Self::Standby(_) => false,
        }
    }
}
