//! The record by which the two sites agree that the standby takes over, and at which cut.
//!
//! 1. `promote` stores a request. The continuous backup reads it before each point, and from then on
//!    its points fence the old cluster.
//! 2. `promote` then chooses the newest cut, and stores that. In a planned switch it waits for a fenced one.
//! 3. Each machine of the standby goes to exactly that cut.
//!
//! No machine is ever past it, because each looks for a request *after* it has listed the points that it
//! is about to apply. That needs a store whose listings show every finished write, as S3's do.

use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterMap, StandbyChange};
use kore_model::{FenceChange, LogEnd, PromotionId, Timestamp};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::point::ROOT;
use crate::manifest::{seal, unseal};
use crate::session::Session;
use crate::{Error, Manifest, Options, Repository, Source};

/// How far a location's promotion has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promotion {
    Requested(PromotionId),
    Cancelled(PromotionId),
    Decided(PromotionId, ChosenCut),
}

/// The cut from which the standby serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChosenCut {
    pub taken: Timestamp,
    /// Whether the old cluster was fenced by then, so that it has acknowledged nothing later.
    pub is_final: bool,
    position: LogEnd,
}

impl Promotion {
    pub(super) fn fence(self) -> FenceChange {
        match self {
            Self::Requested(id) | Self::Decided(id, _) => FenceChange::Raise(id),
            Self::Cancelled(id) => FenceChange::Lift(id),
        }
    }
}

impl ChosenCut {
    pub fn is_that_of(&self, manifest: &Manifest) -> bool {
        (self.taken, self.position) == (manifest.taken, manifest.position())
    }
}

impl Repository {
    /// Records whether a standby follows this location. Its cluster then waits after a restart, until the
    /// continuous backup has found no promotion.
    pub async fn set_has_standby(&self, has_standby: bool) -> Result<(), Error> {
        match has_standby {
            true => self.write(&standby_path(), "follows").await,
            false => self.delete_all([standby_path()]).await,
        }
    }

    pub(super) async fn has_standby(&self) -> Result<bool, Error> {
        Ok(self.read(&standby_path()).await?.is_some())
    }

    pub async fn promotion(&self) -> Result<Option<Promotion>, Error> {
        self.read(&path()).await?.map(|bytes| unseal(path().as_ref(), &bytes)).transpose()
    }

    pub async fn set_promotion(&self, promotion: Promotion) -> Result<(), Error> {
        self.write(&path(), seal(&promotion)).await
    }

    /// The newest cut that a standby can reach. Choose it only once the request is stored.
    pub async fn newest_cut(&self, request: PromotionId) -> Result<ChosenCut, Error> {
        let base = self.newest_base().await?.ok_or(Error::NotFollowed)?;
        let mut cut = ChosenCut { taken: base.taken, is_final: false, position: base.position() };
        let series = base.log_start.map(|it| it.series);
        if let Some(name) = self.newest_point(Timestamp(0)..=Self::LATEST, series).await? {
            // A standby reaches a point by replay, so that is better than a base of a moment later.
            let base = self.newest_of(self.base_names().await?, name.0).await?;
            let point = self.point(name).await?;
            if let Some(base) = base.filter(|it| it.log_start.map(|it| it.series) == series) {
                let is_final = point.is_final && point.fence == Some(FenceChange::Raise(request));
                let position = point.groups.first().map_or(base.position(), |it| it.after);
                cut = ChosenCut {
                    taken: point.taken,
                    is_final,
                    position: position.max(base.position()),
                };
            }
        }
        Ok(cut)
    }
}

/// Tells a cluster that it has no standby, so that it takes writes without asking the store.
pub async fn forget_standby(
    source: &impl Source,
    map: Arc<ClusterMap>,
    stall_timeout: Duration,
) -> Result<(), Error> {
    let options = Options { stall_timeout, ..Options::new("") };
    let session = Session::new(source, map, &options);
    let deadline = session.deadline();
    while session.latest_map().await?.standby.exists {
        if !session.change_standby(StandbyChange::Forget).await? {
            session.pause(deadline, "the control group has no leader").await?;
        }
    }
    Ok(())
}

fn standby_path() -> Path {
    Path::from_iter([ROOT, "standby"])
}

fn path() -> Path {
    Path::from_iter([ROOT, "promotion"])
}
