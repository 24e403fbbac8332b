//! Decides where one machine of a standby goes next. Its caller applies the entries, and waits.
//!
//! - A machine is promoted only with every group at exactly the decided cut.
//! - It looks for a request *after* it has listed the points that it is about to apply, so it does not
//!   pass the newest cut that a promotion then finds.
//! - It gives up its copy only for a base that leads further or has events that it lacks, and that it has found sound or must load.

use kore_control::ClusterMap;
use kore_model::{LogEnd, Name, NodeId, Timestamp};

use super::gaps::BaseGaps;
use super::hashes::CheckedObjects;
use crate::{ChosenCut, Error, Manifest, Promotion, Repository};

/// How far one machine's copy has got.
#[derive(Debug)]
pub struct StandbyCursor {
    /// The cut that every group has reached.
    at: Manifest,
    /// A step that failed may have taken some groups as far as this.
    furthest: LogEnd,
    checked: CheckedObjects,
    gaps: BaseGaps,
    unfit: Vec<Name>,
}

/// What became of one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StandbyStep {
    Advanced,
    Idle,
    NeedsBase,
    Promoted(ChosenCut),
}

impl StandbyCursor {
    /// The cut to restore first: the promotion's if there is one, and otherwise the latest. `unfit` are
    /// bases in which a restore has met damage.
    pub async fn begin(repository: &Repository, unfit: &[Name]) -> Result<Self, Error> {
        let latest = latest_cut(repository).await.transpose().ok_or(Error::NotFollowed)?;
        let cut = match repository.promotion().await? {
            Some(Promotion::Decided(_, cut)) => cut,
            Some(Promotion::Requested(_) | Promotion::Cancelled(_)) | None => latest?,
        };
        let mut checked = CheckedObjects::default();
        let is_fit = async |base: &Manifest| match unfit {
            [] => Ok(true),
            _ if unfit.contains(&base.name) => Ok(false),
            // Bases share most of their objects, so many may have that damage.
            _ => checked.add_base(repository, base).await.map(|()| true),
        };
        let at = repository.find_cut_from(cut, is_fit).await?;
        let (furthest, gaps, unfit) = (at.position(), BaseGaps::of(&at), unfit.into());
        Ok(Self { furthest, at, checked: CheckedObjects::default(), gaps, unfit })
    }

    pub fn at(&self) -> &Manifest {
        &self.at
    }

    /// `apply` takes every group of these nodes to a cut. A step that fails may be tried again.
    pub async fn step(
        &mut self,
        repository: &Repository,
        (map, nodes): (&ClusterMap, &[NodeId]),
        mut apply: impl AsyncFnMut(&Manifest) -> Result<(), Error>,
    ) -> Result<StandbyStep, Error> {
        let newest = repository.newest_time_after(self.at.taken).await?;
        let promotion = repository.promotion().await?;
        if !self.gaps.is_empty() && self.has_fuller_base(repository, promotion).await? {
            return Ok(StandbyStep::NeedsBase);
        }
        let (until, decided) = match promotion {
            Some(Promotion::Decided(_, cut))
                if cut.is_that_of(&self.at) && self.furthest == self.at.position() =>
            {
                return Ok(StandbyStep::Promoted(cut));
            }
            Some(Promotion::Decided(_, cut)) => (Some(cut.taken), Some(cut)),
            Some(Promotion::Requested(id)) => {
                // After a step that failed, we may need a base for any cut.
                let is_due = self.furthest == self.at.position();
                for &node in nodes.iter().filter(|_| is_due) {
                    repository.report_copy(id, map, node, &self.at).await?;
                }
                (None, None)
            }
            Some(Promotion::Cancelled(_)) | None => (newest, None),
        };
        let Some(until) = until else { return Ok(StandbyStep::Idle) };
        // A second try tells a passing fault of the store from a gap, and costs far less than a new copy.
        let mut stuck = Ok(StandbyStep::Idle);
        for _ in 0..2 {
            stuck = self.advance(repository, until, &mut apply).await;
            if !matches!(stuck, Ok(StandbyStep::Idle) | Err(Error::Damaged { .. })) {
                return stuck;
            }
        }
        let has_base = match decided {
            Some(cut) => repository.find_cut(cut).await.map(|_| true)?,
            None => self.has_sound_replacement(repository, stuck.is_err()).await?,
        };
        if has_base { Ok(StandbyStep::NeedsBase) } else { stuck }
    }

    /// Whether a new copy would begin from a sound base that has events of our gaps.
    async fn has_fuller_base(
        &mut self,
        repository: &Repository,
        promotion: Option<Promotion>,
    ) -> Result<bool, Error> {
        let Self { gaps, unfit, checked, .. } = self;
        let decided = match promotion {
            Some(Promotion::Decided(_, cut)) => Some(cut),
            Some(Promotion::Requested(_) | Promotion::Cancelled(_)) | None => None,
        };
        let check = async {
            let time = decided.map_or(Repository::LATEST, |it| it.taken);
            let base = repository.newest_of(repository.base_names().await?, time).await?;
            let base = base.filter(|it| gaps.are_filled_by(it) && !unfit.contains(&it.name));
            let Some(base) = base else { return Ok(false) };
            checked.add_base(repository, &base).await?;
            let found = repository.extend(base, time).await?;
            checked.add_log(repository, &found).await?;
            Ok(decided.is_none_or(|it| it.is_that_of(&found)))
        };
        Ok(repository.unless_damaged(check.await)? == Some(true))
    }

    /// Our copy may be the only sound one, so this reads all that a new one would need.
    async fn has_sound_replacement(
        &mut self,
        repository: &Repository,
        is_log_damaged: bool,
    ) -> Result<bool, Error> {
        let Self { at, checked, .. } = self;
        if !repository.newest_base().await?.is_some_and(|it| it.replaces(at, is_log_damaged)) {
            return Ok(false);
        }
        let Some(cut) = latest_cut(repository).await? else { return Ok(false) };
        let is_fit = async |base: &Manifest| match base.replaces(at, is_log_damaged) {
            true => checked.add_base(repository, base).await.map(|()| true),
            false => Ok(false),
        };
        let found = repository.find_cut_from(cut, is_fit).await?;
        checked.add_log(repository, &found).await.map(|()| true)
    }

    /// It is idle if our series has no further point by that time.
    async fn advance(
        &mut self,
        repository: &Repository,
        until: Timestamp,
        apply: &mut impl AsyncFnMut(&Manifest) -> Result<(), Error>,
    ) -> Result<StandbyStep, Error> {
        let Some(next) = repository.step(&self.at, until).await? else {
            return Ok(StandbyStep::Idle);
        };
        self.furthest = self.furthest.max(next.position());
        apply(&next).await?;
        self.at = next;
        Ok(StandbyStep::Advanced)
    }
}

async fn latest_cut(repository: &Repository) -> Result<Option<ChosenCut>, Error> {
    Ok(repository.followed_at(Repository::LATEST).await?.as_ref().map(ChosenCut::of))
}
