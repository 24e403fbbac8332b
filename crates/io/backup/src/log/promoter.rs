//! What `kore standby promote` does to the [record](super::promotion). Its caller has the clock, and waits.
//!
//! It decides only once the first site has stopped: by a fence, by the end of its [lease](super::lease), or
//! on an operator's word. A location decides only if its lease or its fence is known to be the first, or on an
//! operator's word that no other does.
//!
//! A decision cannot be undone, so the cut is checked first. A planned switch also checks before its
//! request, so that damage stops no cluster, and little is left to read while the fence is up.

use std::time::Duration;

use kore_model::{Instant, PromotionId, Timestamp};

use super::follow::Claim;
use super::hashes::CheckedObjects;
use super::point::ROOT;
use super::promotion::FIRST_READ_MAX;
use crate::{ChosenCut, Error, LeaseWait, Manifest, Promotion, Repository};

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
    /// The last step that is known to be older than this run. Any later cancellation ends this run.
    first_read: Option<u32>,
    checked: CheckedObjects,
    /// The date of the newest cut that this run has found.
    seen: Timestamp,
    /// When the first site's lease ends, once nobody can renew it.
    lease_ends: Option<Instant>,
    /// Whether that had passed at the last look, and the site still needed the lease.
    has_lease_ended: bool,
    /// An operator's word.
    has_site_stopped: bool,
    are_others_unpromoted: bool,
}

impl Promoter {
    /// `id` must be drawn at random.
    pub fn new(
        repository: Repository,
        id: PromotionId,
        is_site_lost: bool,
        on_damage: OnDamage,
    ) -> Self {
        Self {
            repository,
            is_site_lost,
            on_damage,
            id,
            first_read: None,
            checked: CheckedObjects::default(),
            seen: Timestamp(0),
            lease_ends: None,
            has_lease_ended: false,
            has_site_stopped: false,
            are_others_unpromoted: false,
        }
    }

    /// Takes an operator's word that no node of the first site runs, or will again.
    pub fn with_site_stopped(self, has_site_stopped: bool) -> Self {
        Self { has_site_stopped, ..self }
    }

    /// Takes an operator's word that no other location's standby has been promoted, or will be.
    pub fn with_others_unpromoted(self, are_others_unpromoted: bool) -> Self {
        Self { are_others_unpromoted, ..self }
    }

    fn check_rival(&self, has_rival: bool) -> Result<(), Error> {
        if has_rival && !self.are_others_unpromoted { Err(Error::OtherLocation) } else { Ok(()) }
    }

    /// Says how much of a lost site's lease is left. Repeat it after the request, until that is nothing.
    pub async fn await_lease(&mut self, now: impl Fn() -> Instant) -> Result<LeaseWait, Error> {
        if self.has_site_stopped {
            return Ok(LeaseWait::Left(Duration::ZERO));
        }
        // The renewals begin again only at a cancellation, and a later request has another ID.
        let (number, last) = self.repository.last_step().await?;
        if last != Some(Promotion::Requested(self.id)) {
            return Ok(LeaseWait::Renewed);
        }
        // The standby may find during the wait that the site needs no lease.
        let asked = now();
        let Some((lease, site)) = self.repository.obeyed_lease().await? else {
            (self.lease_ends, self.has_lease_ended) = (None, false);
            return Ok(LeaseWait::NoLease);
        };
        if self.lease_ends.is_none() {
            match self.repository.lease_left(lease, &site, number).await? {
                LeaseWait::Left(left) => self.lease_ends = Some(now() + left),
                other => return Ok(other),
            }
        }
        let left = self.lease_ends.expect("it was just set") - asked;
        self.has_lease_ended = left.is_zero();
        Ok(LeaseWait::Left(left))
    }

    /// Reads the record for the first time. `elapsed` is the time since the command began, and `known` a
    /// step that the operator had seen by then. A whole `cancel` may have passed during a slow read.
    pub async fn begin(
        &mut self,
        known: Option<u32>,
        elapsed: impl FnOnce() -> Duration,
    ) -> Result<(), Error> {
        if !self.repository.exists(&Claim::path()).await? {
            return Err(Error::NotFollowed);
        }
        let count = self.repository.count_steps().await?;
        let in_time = (elapsed() < FIRST_READ_MAX).then_some(count);
        let first_read = *self.first_read.insert(known.or(in_time).unwrap_or(0).min(count));
        if first_read < count
            && let (number, last) = self.repository.last_step().await?
            && is_cancelled_after(first_read, number, last)
        {
            return Err(Error::MayBeCancelled(number));
        }
        Ok(())
    }

    /// Stores a request, unless there is one.
    pub async fn request(&mut self) -> Result<(), Error> {
        let (number, last) = self.repository.last_step().await?;
        if is_cancelled_after(*self.first_read.get_or_insert(number), number, last) {
            return Err(Error::PromotionEnded);
        }
        self.repository.check_conditional_writes().await?;
        if !matches!(last, Some(Promotion::Decided(..))) {
            self.check_rival(self.repository.has_rival().await? == Some(true))?;
        }
        let (number, wanted) = match last {
            // The run that took this step may have ended before it made the copies.
            Some(last @ (Promotion::Requested(_) | Promotion::Decided(..))) => {
                (number.max(1), last)
            }
            Some(Promotion::Cancelled(_)) | None => {
                // The old cluster may not have heard of that cancellation.
                if let Some(Promotion::Cancelled(earlier)) = last {
                    self.id = earlier.next();
                }
                if !self.is_site_lost {
                    // The second pass reads what was stored during the first, which may have been long.
                    for _ in 0..2 {
                        let cut = self.newest_cut().await?;
                        self.check(cut).await?;
                    }
                }
                (number + 1, Promotion::Requested(self.id))
            }
        };
        self.id = match self.repository.take_step(number, wanted).await? {
            Promotion::Requested(id) | Promotion::Decided(id, _) => id,
            Promotion::Cancelled(_) => return Err(Error::PromotionEnded),
        };
        if self.is_site_lost {
            self.repository.void_copies(self.id).await?;
        }
        Ok(())
    }

    /// The store's newest cut. A listing proves no absence, so it fails if this run or a standby has seen a later one.
    pub async fn newest_cut(&mut self) -> Result<ChosenCut, Error> {
        let cut = self.repository.newest_cut(self.id).await?;
        if cut.taken < self.seen {
            return Err(Error::Vanished("its newest restore point".into()));
        }
        self.seen = cut.taken;
        let reached = self.repository.copies(self.id).await?.newest();
        if reached > Some(cut.taken) && self.on_damage != OnDamage::Ignore {
            return Err(Error::damaged(
                ROOT,
                "it lacks a restore point that the standby has reached",
            ));
        }
        Ok(cut)
    }

    /// Whether a standby's machines have yet to answer the request, and their answers may spare us a base.
    pub async fn awaits_standby(&self) -> Result<bool, Error> {
        Ok(self.is_site_lost
            && self.on_damage != OnDamage::Ignore
            && self.repository.has_standby().await?
            && !self.repository.copies(self.id).await?.are_all())
    }

    /// Returns the cut that has been decided, or else the newest one, at which the old cluster had not stopped.
    pub async fn try_to_decide(&mut self) -> Result<Result<ChosenCut, ChosenCut>, Error> {
        let (number, mut last) = self.repository.last_step().await?;
        if last == Some(Promotion::Requested(self.id)) {
            let newest = self.newest_cut().await;
            let is_final = newest.as_ref().is_ok_and(|it| it.is_final);
            self.check_rival(newest.as_ref().is_ok_and(|it| it.has_rival))?;
            let (taken, checked) = match newest {
                Ok(newest) if !newest.is_final && !self.is_site_lost => return Ok(Err(newest)),
                Ok(newest) => (newest.taken, self.check(newest).await.map(|()| newest)),
                // The name of a damaged point still gives its time.
                Err(damage @ Error::Damaged { .. }) => {
                    let taken = self.repository.newest_time_after(Timestamp(0)).await?;
                    (taken.unwrap_or_default().max(self.seen), Err(damage))
                }
                Err(error) => return Err(error),
            };
            let cut = match checked {
                Err(damage @ Error::Damaged { .. })
                    if self.is_site_lost && self.on_damage == OnDamage::FallBack =>
                {
                    (self.repository.warn)(&damage);
                    let mut cut = self.last_sound_cut(taken).await?.ok_or(damage)?;
                    cut.is_final = is_final && cut.taken > taken;
                    cut
                }
                checked => checked?,
            };
            if !is_final && !self.has_site_stopped && !self.has_lease_ended {
                return Ok(Err(cut));
            }
            if !is_final && !self.are_others_unpromoted {
                self.check_rival(self.repository.has_rival().await?.ok_or(Error::MayHaveRival)?)?;
            }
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
        let repository = &self.repository.clone();
        let is_fit = async |base: &Manifest| self.check_base(base, cut.taken).await.map(|()| true);
        let found = repository.find_cut_from(cut, is_fit).await?;
        self.checked.add_log(repository, &found).await
    }

    /// No site serves once one is lost, so it then reads a base only if a machine may need it.
    async fn check_base(&mut self, base: &Manifest, cut: Timestamp) -> Result<(), Error> {
        let Self { repository, checked, is_site_lost, id, .. } = self;
        let is_needed =
            async || Ok(!*is_site_lost || repository.copies(*id).await?.need(base, cut));
        checked.add_base_while(repository, base, is_needed).await
    }

    /// A base needs no earlier point, so this may be later than the damaged cut.
    async fn last_sound_cut(&mut self, damaged: Timestamp) -> Result<Option<ChosenCut>, Error> {
        let repository = &self.repository.clone();
        let names = &mut repository.base_names().await?;
        while let Some(base) = repository.pop_sound(names, Repository::LATEST).await? {
            // The first check only spares the search.
            if repository.unless_damaged(self.check_base(&base, damaged).await)?.is_some() {
                let cut = self.last_sound_cut_of(&base, damaged).await?;
                if repository.unless_damaged(self.check_base(&base, cut.taken).await)?.is_some() {
                    return Ok(Some(cut));
                }
            }
        }
        Ok(None)
    }

    /// Damage spoils every later point of its base, so this is a binary search.
    async fn last_sound_cut_of(
        &mut self,
        base: &Manifest,
        mut damaged: Timestamp,
    ) -> Result<ChosenCut, Error> {
        let Self { repository, checked, .. } = self;
        let mut check = async |time| {
            let cut: Manifest = repository.extend(base.clone(), time).await?;
            checked.add_log(repository, &cut).await.map(|()| ChosenCut::of(&cut))
        };
        let (mut best, mut sound) = (ChosenCut::of(base), base.taken);
        while sound.moved(1) < damaged {
            let middle = Timestamp(sound.0.midpoint(damaged.0));
            match check(middle).await {
                Ok(cut) => (best, sound) = (std::cmp::max_by_key(best, cut, |it| it.taken), middle),
                Err(Error::Damaged { .. }) => damaged = middle,
                Err(error) => return Err(error),
            }
        }
        Ok(best)
    }
}

/// Whether a step after `known` is a cancellation, and no cut has been decided. `last` has that `number`.
fn is_cancelled_after(known: u32, number: u32, last: Option<Promotion>) -> bool {
    match last {
        Some(Promotion::Cancelled(_)) => number > known,
        // The step before a request is a cancellation.
        Some(Promotion::Requested(_)) => number > known + 1,
        Some(Promotion::Decided(..)) | None => false,
    }
}
