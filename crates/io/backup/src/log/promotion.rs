//! The record by which the two sites agree that the standby takes over, and at which cut.
//!
//! 1. `promote` stores a request. The continuous backup reads it, and fences the old cluster.
//! 2. `promote` then chooses the newest cut, and stores that. In a planned switch it waits for a fenced one.
//! 3. Each machine of the standby goes to exactly that cut, and records that its nodes have.
//!
//! ```text
//! log/standby/follows          says that there is a standby, which has a lease
//! log/standby/promoted         names the one standby that was promoted, since several may follow
//! log/standby/CLUSTER-NODE     names the one directory in which that node was promoted
//! log/standby/copies-ID/       how far each node's copy had got at that request
//! ```
//!
//! Requests, cancellations and the decision are [steps](super::steps).
//! See `journal/one-cut.md`.

use std::time::Duration;

use bytes::Bytes;
use kore_control::ClusterId;
use kore_model::{FenceChange, LogEnd, NodeId, PromotionId, Timestamp};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::follow::Claim;
use super::point::ROOT;
use crate::{Error, Manifest, Repository};

/// A `promote` that has counted the steps within this time has missed one of each later `cancel`.
pub(super) const FIRST_READ_MAX: Duration = Duration::from_secs(4);
/// The pause between the two steps of a `cancel`. It allows for clocks whose rates differ.
const CANCEL_PAUSE: Duration = Duration::from_secs(5);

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
    /// Whether that fence found another location ahead of this one.
    #[serde(default)]
    pub(super) has_rival: bool,
    position: LogEnd,
}

impl Promotion {
    /// Whether nobody may renew the first site's lease while this is the last step.
    pub fn ends_lease(self) -> bool {
        !matches!(self, Self::Cancelled(_))
    }

    pub(super) fn id(self) -> PromotionId {
        let (Self::Requested(id) | Self::Cancelled(id) | Self::Decided(id, _)) = self;
        id
    }

    pub(super) fn fence(self) -> FenceChange {
        match self {
            Self::Requested(id) | Self::Decided(id, _) => FenceChange::Raise(id),
            Self::Cancelled(id) => FenceChange::Lift(id),
        }
    }
}

impl ChosenCut {
    pub(super) fn of(manifest: &Manifest) -> Self {
        Self {
            taken: manifest.taken,
            is_final: false,
            has_rival: false,
            position: manifest.position(),
        }
    }

    pub fn is_that_of(&self, manifest: &Manifest) -> bool {
        (self.taken, self.position) == (manifest.taken, manifest.position())
    }
}

impl Repository {
    pub async fn promotion(&self) -> Result<Option<Promotion>, Error> {
        Ok(self.last_step().await?.1)
    }

    /// Gives up a promotion that has no cut yet. Once this has succeeded, no earlier `promote` has any effect.
    /// `unused` must be drawn at random.
    pub async fn cancel_promotion(
        &self,
        unused: PromotionId,
        sleep: impl AsyncFnOnce(Duration),
    ) -> Result<(), Error> {
        if !self.exists(&Claim::path()).await? {
            return Err(Error::NotFollowed);
        }
        self.check_conditional_writes().await?;
        let first = self.add_cancellation(unused).await?;
        // A `promote` that had yet to read the record takes that step for an old one.
        sleep(CANCEL_PAUSE).await;
        match (first, self.add_cancellation(unused).await?) {
            (None, Some(Promotion::Cancelled(_))) => Err(Error::NoPromotion),
            _ => Ok(()),
        }
    }

    /// Takes a step even if there is nothing to cancel, since a request may be on its way. Returns the step before.
    async fn add_cancellation(&self, unused: PromotionId) -> Result<Option<Promotion>, Error> {
        loop {
            let (number, last) = self.last_step().await?;
            let cancelled = Promotion::Cancelled(match last {
                Some(Promotion::Decided(..)) => return Err(Error::Promoted),
                Some(Promotion::Requested(id) | Promotion::Cancelled(id)) => id,
                None => unused,
            });
            if self.take_step(number + 1, cancelled).await? == cancelled {
                return Ok(last);
            }
        }
    }

    /// Fails unless we may write, and the store refuses to create an object twice.
    pub async fn check_conditional_writes(&self) -> Result<(), Error> {
        let path = Path::from_iter([ROOT, "standby", "probe"]);
        for _ in 0..2 {
            let written = self.write_if_absent(&path, "probe".into()).await;
            if !written.map_err(|error| Error::UnfitStore(error.to_string()))? {
                return Ok(());
            }
        }
        Err(Error::UnfitStore("this one has overwritten an object".into()))
    }

    /// Fails if the node has been promoted in a directory that had another token.
    pub async fn check_node(
        &self,
        cluster: ClusterId,
        node: NodeId,
        token: &str,
    ) -> Result<(), Error> {
        let found = self.read(&node_path(cluster, node)).await?;
        if found.is_none_or(|it| it == token) { Ok(()) } else { Err(Error::NodePromoted(node)) }
    }

    /// Makes the directory that has this token the only one in which the node is ever promoted,
    /// and its standby the only one of this location.
    pub async fn claim_node(
        &self,
        cluster: ClusterId,
        node: NodeId,
        token: &str,
    ) -> Result<(), Error> {
        let ours = cluster.to_string();
        if self.write_once(&cluster_path(), ours.clone().into()).await? != ours {
            return Err(Error::OtherPromoted);
        }
        let found = self.write_once(&node_path(cluster, node), token.to_owned().into()).await?;
        if found == token { Ok(()) } else { Err(Error::NodePromoted(node)) }
    }

    /// Returns what the object holds for good. The store's answer to the write does not show that.
    pub(super) async fn write_once(&self, path: &Path, bytes: Bytes) -> Result<Bytes, Error> {
        self.write_if_absent(path, bytes).await?;
        self.confirm(&Claim::path()).await?;
        self.read(path).await?.ok_or_else(|| Error::Vanished(path.to_string()))
    }

    /// The newest cut that a standby may have reached. It is chosen only once the request is stored.
    pub async fn newest_cut(&self, request: PromotionId) -> Result<ChosenCut, Error> {
        // One listing that lacks the newest objects must not cost their batches.
        let first = self.look_for_newest_cut(request).await?;
        self.confirm(&Claim::path()).await?;
        let second = self.look_for_newest_cut(request).await?;
        Ok(std::cmp::max_by_key(first, second, |it| it.taken))
    }

    async fn look_for_newest_cut(&self, request: PromotionId) -> Result<ChosenCut, Error> {
        // A base whose manifest is damaged may be of any series.
        let base = self.unless_damaged(self.newest_base().await)?;
        let base = base.map(|it| it.ok_or(Error::NotFollowed)).transpose()?;
        let series = base.as_ref().and_then(Manifest::series);
        let name = self.newest_point(Timestamp(0)..=Self::LATEST, series).await?;
        let point = self.point(name.ok_or(Error::Vanished("any restore point".into()))?).await?;
        let first = point.groups.first().ok_or(Error::damaged(ROOT, "a point has no groups"))?;
        let is_final = point.is_final && point.fence == Some(FenceChange::Raise(request));
        let has_rival = is_final && point.has_rival;
        let cut = ChosenCut { taken: point.taken, is_final, has_rival, position: first.after };
        let Some(base) = base.filter(|it| it.taken > cut.taken || it.position() > cut.position)
        else {
            return Ok(cut);
        };
        // A base after a final point has no further batch, and a standby reaches the point with no new copy.
        if is_final && self.unless_damaged(self.find_cut(cut).await)?.is_some() {
            return Ok(cut);
        }
        let (taken, position) = (cut.taken.max(base.taken), cut.position.max(base.position()));
        Ok(ChosenCut { taken, position, ..cut })
    }

    /// The way to exactly this cut, from the newest base that leads there.
    pub(super) async fn find_cut(&self, cut: ChosenCut) -> Result<Manifest, Error> {
        self.find_cut_from(cut, async |_| Ok(true)).await
    }

    /// The same, of the bases that are fit. It passes over one in which `is_fit` finds damage.
    pub(super) async fn find_cut_from(
        &self,
        cut: ChosenCut,
        mut is_fit: impl AsyncFnMut(&Manifest) -> Result<bool, Error>,
    ) -> Result<Manifest, Error> {
        let (names, mut first_damage) = (&mut self.base_names().await?, None);
        while let Some(base) = self.pop_sound(names, cut.taken).await? {
            match is_fit(&base).await {
                Ok(true) => {
                    let found = self.extend(base, cut.taken).await?;
                    if cut.is_that_of(&found) {
                        return Ok(found);
                    } else if found.position() < cut.position {
                        break;
                    }
                }
                Ok(false) => {}
                Err(damage @ Error::Damaged { .. }) => _ = first_damage.get_or_insert(damage),
                Err(error) => return Err(error),
            }
        }
        Err(first_damage.unwrap_or(Error::damaged(ROOT, "no sound base leads to the cut")))
    }
}

fn cluster_path() -> Path {
    Path::from_iter([ROOT, "standby", "promoted"])
}

fn node_path(cluster: ClusterId, node: NodeId) -> Path {
    Path::from_iter([ROOT, "standby", &format!("{cluster}-{node}")])
}
