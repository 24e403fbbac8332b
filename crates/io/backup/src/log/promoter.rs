//! What `kore standby promote` does to the [record](super::promotion). It needs no clock, so its caller waits.
//!
//! A decision cannot be undone, so the cut is checked first. A planned switch also checks before its
//! request, so that damage stops no cluster, and little is left to read while the fence is up.

use kore_model::{PromotionId, Timestamp};

use super::hashes::CheckedObjects;
use crate::{ChosenCut, Error, Manifest, Promotion, Repository};

/// What a promotion does if the way to the newest cut is damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnDamage {
    Refuse,
    /// It takes the last sound cut, if the site is lost. A planned switch refuses.
    FallBack,
    /// It does not check. Only a machine that has passed the damage can reach the cut.
    Ignore,
}

/// One run of the command. Another may go on from where it stopped.
#[derive(Debug)]
pub struct Promoter {
    repository: Repository,
    is_site_lost: bool,
    on_damage: OnDamage,
    id: PromotionId,
    checked: CheckedObjects,
}

impl Promoter {
    /// `id` must be drawn at random.
    pub fn new(
        repository: Repository,
        id: PromotionId,
        is_site_lost: bool,
        on_damage: OnDamage,
    ) -> Self {
        Self { repository, is_site_lost, on_damage, id, checked: CheckedObjects::default() }
    }

    /// Stores a request, unless there is one.
    pub async fn request(&mut self) -> Result<(), Error> {
        self.repository.check_conditional_writes().await?;
        loop {
            let (number, last) = self.repository.last_step().await?;
            match last {
                Some(last @ (Promotion::Requested(id) | Promotion::Decided(id, _))) => {
                    self.id = id;
                    // The run that took this step may have ended before it made the copy.
                    return self.repository.take_step(number.max(1), last).await.map(drop);
                }
                // The old cluster may not have heard of that cancellation.
                Some(Promotion::Cancelled(earlier)) => self.id = earlier.next(),
                None => {}
            }
            if !self.is_site_lost {
                // The second pass reads what was stored during the first, which may have been long.
                for _ in 0..2 {
                    self.check(self.repository.newest_cut(self.id).await?).await?;
                }
            }
            let step = self.repository.take_step(number + 1, Promotion::Requested(self.id)).await?;
            if let Promotion::Cancelled(_) = step {
                return Err(Error::PromotionEnded);
            }
        }
    }

    /// Returns the cut that has been decided, or else the newest one, at which the old cluster had not stopped.
    pub async fn try_to_decide(&mut self) -> Result<Result<ChosenCut, ChosenCut>, Error> {
        let (number, mut last) = self.repository.last_step().await?;
        if last == Some(Promotion::Requested(self.id)) {
            let (taken, checked) = match self.repository.newest_cut(self.id).await {
                Ok(newest) if !newest.is_final && !self.is_site_lost => return Ok(Err(newest)),
                Ok(newest) => (newest.taken, self.check(newest).await.map(|()| newest)),
                // The name of a damaged point still gives its time.
                Err(damage @ Error::Damaged { .. }) => {
                    let taken = self.repository.newest_time_after(Timestamp(0)).await?;
                    (taken.unwrap_or_default(), Err(damage))
                }
                Err(error) => return Err(error),
            };
            let cut = match checked {
                Err(damage @ Error::Damaged { .. })
                    if self.is_site_lost && self.on_damage == OnDamage::FallBack =>
                {
                    (self.repository.warn)(&damage);
                    self.last_sound_cut(taken).await?.ok_or(damage)?
                }
                checked => checked?,
            };
            let decided = Promotion::Decided(self.id, cut);
            last = Some(self.repository.take_step(number + 1, decided).await?);
        }
        match last {
            Some(Promotion::Decided(_, cut)) => Ok(Ok(cut)),
            Some(Promotion::Requested(_) | Promotion::Cancelled(_)) | None => {
                Err(Error::PromotionEnded)
            }
        }
    }

    async fn check(&mut self, cut: ChosenCut) -> Result<(), Error> {
        if self.on_damage == OnDamage::Ignore {
            return Ok(());
        }
        let found = self.repository.find_cut(cut, &[]).await?;
        // No site serves once one is lost. The standby has checked a base, and earlier cuts need the same objects.
        if !self.is_site_lost {
            self.checked.add_base(&self.repository, &found).await?;
        }
        self.checked.add_log(&self.repository, &found).await
    }

    /// Damage spoils every later point of its base, so this is a binary search.
    async fn last_sound_cut(&mut self, mut damaged: Timestamp) -> Result<Option<ChosenCut>, Error> {
        let Self { repository, checked, .. } = self;
        let names = &mut repository.base_names().await?;
        let Some(base) = repository.pop_sound(names, damaged).await? else { return Ok(None) };
        let mut check = async |time| {
            let cut: Manifest = repository.extend(base.clone(), time).await?;
            checked.add_log(repository, &cut).await.map(|()| ChosenCut::of(&cut))
        };
        let (mut best, mut sound) = (ChosenCut::of(&base), base.taken);
        while sound.moved(1) < damaged {
            let middle = Timestamp(sound.0.midpoint(damaged.0));
            match check(middle).await {
                Ok(cut) => (best, sound) = (std::cmp::max_by_key(best, cut, |it| it.taken), middle),
                Err(Error::Damaged { .. }) => damaged = middle,
                Err(error) => return Err(error),
            }
        }
        Ok(Some(best))
    }
}
