//! Decides whether a woken node's leap overrules a time by which lifetimes were confirmed.
//!
//! Two majorities need share no machine: nodes have different neighbours, and one may be cloned or
//! replaced. So it is not enough that the later clock was in some majority. It must have been with us.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, Timestamp};

use crate::heartbeat::{Estimate, Source};
use crate::ties::WallOffset;
use crate::{AGREEMENT_SPREAD, HEARING_TIME, Heard, LEAP_MIN, PAUSE_MIN, PeerClock};

/// The machines that had our time when a majority last agreed with it.
#[derive(Debug, Default)]
pub(crate) struct Companions {
    /// Their boot IDs, if they were not all of our neighbours.
    pub only: Option<Vec<u64>>,
    /// Each of them has had our time since it was this.
    met_since: Timestamp,
    /// They stand for every majority up to this elapsed time.
    agreed: Timestamp,
    /// The elapsed time at which each machine last had our time, by its boot ID.
    met: BTreeMap<u64, Timestamp>,
    /// Since when a later time has been heard, but from none of them.
    awaited_since: Option<Instant>,
}

/// What an incarnation leaves of its companions for the next.
#[derive(Clone, Debug, Default)]
pub struct SavedCompanions {
    /// Their boot IDs, if they were not all of its neighbours.
    pub only: Option<Vec<u64>>,
    /// Each of them has had its time since that was this.
    pub met_since: Timestamp,
    /// How far the wall clocks were ahead then. A later lead may be the incarnation's own pause.
    pub wall_offset: Option<WallOffset>,
}

/// What is known of a pause that a later time shows.
#[derive(Debug)]
pub(crate) enum Pause {
    /// A companion ran through it, or the leap is disputed already.
    Accounted,
    /// A companion may yet say so.
    Unknown,
    /// All of them may have been paused with us, and then have confirmed lifetimes. So much of the
    /// leap is to be disputed.
    Shared(Duration),
}

impl Companions {
    /// They stay companions for as long as they would have with no restart. Otherwise the first neighbour
    /// that we hear would replace them all, and we would dispute a pause that they ran through.
    pub fn restore(
        SavedCompanions { only, met_since, .. }: SavedCompanions,
        agreed: Timestamp,
    ) -> Self {
        Self {
            only,
            met_since,
            agreed: agreed.max(met_since + AGREEMENT_SPREAD),
            ..Self::default()
        }
    }

    pub fn save(&self, wall_offset: Option<WallOffset>) -> SavedCompanions {
        SavedCompanions { only: self.only.clone(), met_since: self.met_since, wall_offset }
    }

    /// A neighbour's majority counts as ours does, since it may lead a log that we follow.
    pub fn note<'a>(
        &mut self,
        ours: &Estimate,
        agreeing: impl Iterator<Item = &'a PeerClock>,
        heard: &Heard,
    ) {
        let mut agreed = ours.agreed;
        for peer in agreeing {
            self.met.insert(peer.boot, ours.elapsed.earliest.at(peer.after));
            agreed = peer.time.map_or(agreed, |it| it.agreed.max(agreed));
        }
        if agreed > self.agreed {
            self.met.retain(|_, at| *at + AGREEMENT_SPREAD >= agreed);
            let present = heard.peers.iter().filter(|it| self.met.contains_key(&it.boot)).count();
            self.only = (present + 1 < heard.voters).then(|| self.met.keys().copied().collect());
            self.met_since = self.met.values().min().copied().unwrap_or_default();
            self.agreed = agreed;
        }
    }

    /// Whether other nodes may have kept another time.
    pub fn are_partial(&self) -> bool {
        self.only.is_some() || self.awaited_since.is_some()
    }

    /// Judges the vote that would take a running clock from `before` to `voted`.
    pub fn judge(&mut self, before: &Estimate, voted: &Estimate, heard: &Heard) -> Pause {
        let is_companion =
            |it: &&PeerClock| self.only.as_ref().is_none_or(|only| only.contains(&it.boot));
        let companions = heard.peers.iter().filter(is_companion);
        let ran_on =
            companions.clone().filter(|it| it.woke <= before.agreed).filter_map(|it| it.time);
        let reached = ran_on.map(|it| it.elapsed.latest).fold(before.elapsed.latest, Ord::max);
        let since = self.awaited_since.take().unwrap_or(heard.now);
        let is_fresh = |it: &&PeerClock| it.after >= since;
        let is_one_unheard = heard.peers.iter().filter(is_fresh).count() + 1 < heard.voters
            && self.only.as_ref().is_none_or(|it| companions.filter(is_fresh).count() < it.len());
        if voted.elapsed.earliest - reached
            <= voted.leaps.disputed - before.leaps.disputed + PAUSE_MIN
        {
            Pause::Accounted
        } else if is_one_unheard && heard.now - since < HEARING_TIME {
            self.awaited_since = Some(since);
            Pause::Unknown
        } else {
            Pause::Shared(voted.elapsed.earliest - before.elapsed.latest)
        }
    }

    /// The same for a clock that has lost its power since. So may its companions, which then have other
    /// boot IDs. The first of them to take the later time disputes it for all.
    pub fn judge_after_reboot(
        &mut self,
        before: &Estimate,
        voted: &Estimate,
        heard: &Heard,
    ) -> Pause {
        let since = self.awaited_since.take().unwrap_or(heard.now);
        let leap = (voted.elapsed.earliest - before.elapsed.latest)
            .saturating_sub(voted.leaps.believed - before.leaps.believed);
        let is_open = voted.source >= Source::Copy
            && leap > voted.leaps.disputed - before.leaps.disputed + LEAP_MIN;
        let Some(only) = self.only.as_ref().filter(|_| is_open) else { return Pause::Accounted };
        // The neighbours that were no companions, less those that we can tell by their boots.
        let mut strangers = (heard.voters - 1).saturating_sub(only.len());
        let mut rebooted_with_it = 0;
        for (boot, theirs) in heard.peers.iter().filter_map(|it| Some((it.boot, it.time?))) {
            let has_it = voted.elapsed.earliest - theirs.elapsed.latest <= LEAP_MIN;
            match (only.contains(&boot), theirs.stopped + AGREEMENT_SPREAD >= self.met_since) {
                (true, _) if has_it => return Pause::Accounted,
                (true, _) => {}
                (false, true) => rebooted_with_it += usize::from(has_it),
                (false, false) => strangers = strangers.saturating_sub(1),
            }
        }
        if rebooted_with_it > strangers {
            Pause::Accounted
        } else if heard.times().count() + 1 < heard.voters && heard.now - since < HEARING_TIME {
            self.awaited_since = Some(since);
            Pause::Unknown
        } else {
            Pause::Shared(leap)
        }
    }
}
