//! Decides where one machine of a standby goes next. Its caller applies the entries, and waits.
//!
//! - A machine is promoted only with every group at exactly the decided cut.
//! - It looks for a request *after* it has listed the points that it is about to apply, so it does not
//!   pass the newest cut that a promotion then finds.
//! - It gives up its copy only for a base that leads further.

use kore_model::{LogEnd, Name, Timestamp};

use crate::{ChosenCut, Error, Manifest, Promotion, Repository};

/// How far one machine's copy has got.
#[derive(Debug)]
pub struct StandbyCursor {
    /// The cut that every group has reached.
    at: Manifest,
    /// A step that failed may have taken some groups as far as this.
    furthest: LogEnd,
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
        let latest = repository.followed_at(Repository::LATEST).await;
        let latest = latest.transpose().ok_or(Error::NotFollowed)?;
        let at = match repository.promotion().await? {
            Some(Promotion::Decided(_, cut)) => repository.find_cut(cut, unfit).await?,
            Some(Promotion::Requested(_) | Promotion::Cancelled(_)) | None => {
                repository.find_cut(ChosenCut::of(&latest?), unfit).await?
            }
        };
        Ok(Self { furthest: at.position(), at })
    }

    pub fn at(&self) -> &Manifest {
        &self.at
    }

    /// `apply` takes every group to a cut. A step that fails may be tried again.
    pub async fn step(
        &mut self,
        repository: &Repository,
        mut apply: impl AsyncFnMut(&Manifest) -> Result<(), Error>,
    ) -> Result<StandbyStep, Error> {
        let newest = repository.newest_time_after(self.at.taken).await?;
        let (until, decided) = match repository.promotion().await? {
            Some(Promotion::Decided(_, cut))
                if cut.is_that_of(&self.at) && self.furthest == self.at.position() =>
            {
                return Ok(StandbyStep::Promoted(cut));
            }
            Some(Promotion::Decided(_, cut)) => (Some(cut.taken), Some(cut)),
            Some(Promotion::Requested(_)) => (None, None),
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
            Some(cut) => repository.find_cut(cut, &[]).await.map(|_| true)?,
            None => (repository.newest_base().await?)
                .is_some_and(|it| it.replaces(&self.at, stuck.is_err())),
        };
        if has_base { Ok(StandbyStep::NeedsBase) } else { stuck }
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
