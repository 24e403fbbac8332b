//! The one rule for dated IDs: an ID is forgotten and refused by the same fact.
//!
//! - A row keeps the dates of every ID that it has answered.
//! - Deleting a row adds those to the [`ForgottenIds`]. So does an answer of "too old".
//! - An ID that has ended, or is among those, never runs.
//!
//! So a row may be deleted at any time, for any reason. When that is affects only how long a retry gets
//! its outcome. See `journal/forgotten-ids.md`.

use std::time::Duration;

use kore_model::{Timestamp, limits};

use super::dates::{DateRange, RowDates};
use super::{BucketKey, Duplicate, ForgottenIds, IdRule, OutcomePlace, RequestIds, StoredOutcome};
use crate::{IdLifetime, RequestIdPart};

impl StoredOutcome {
    /// The dates that the row, which is in this bucket, may have answered.
    pub(super) fn dates(&self, key: BucketKey, forgotten: &ForgottenIds) -> RowDates {
        let inherited = || forgotten.inherited(key.0).map(RowDates::from);
        RowDates::split(&self.outcome).0.or_else(inherited).unwrap_or_default()
    }

    pub(super) fn set_dates(&mut self, dates: &RowDates) {
        self.outcome = dates.with_outcome(RowDates::split(&self.outcome).1);
    }
}

impl RequestIds {
    /// Goes over to this rule, at the first entry of a release that has it. `now` is the time of the
    /// entry before.
    #[inline]
    pub fn leave_legacy_rule(&mut self, now: Timestamp) {
        if let Some(legacy) = self.legacy() {
            let extension = legacy.extension(now);
            if !extension.is_zero() {
                self.move_chosen(extension.as_millis() as i64);
            }
            self.rule = IdRule::Current(self.forgotten_as_of(extension, now));
        }
    }

    #[cold]
    fn forgotten_as_of(&self, extension: Duration, now: Timestamp) -> ForgottenIds {
        match &self.rule {
            IdRule::Legacy(legacy) => legacy.forgotten(self.chosen.len() > 0, extension, now),
            IdRule::Current(forgotten) => forgotten.clone(),
        }
    }

    /// Takes in what another group has forgotten, before its rows are loaded. `now` is that group's time.
    pub fn absorb_forgotten(&mut self, other: &Self, now: Timestamp) {
        let mut forgotten = self.forgotten_as_of(Duration::ZERO, now);
        forgotten.merge(&other.forgotten_as_of(Duration::ZERO, now), now);
        self.rule = IdRule::Current(forgotten);
    }

    pub(super) fn duplicate_of_dated(
        &self,
        id: &RequestIdPart,
        (first_sent, keep): (Timestamp, Duration),
        now: Timestamp,
    ) -> Option<Duplicate> {
        let place = self.place_of_chosen(id.digest);
        let found = place.map(|it| self.outcome_at(it).duplicate(id));
        let forgotten = match &self.rule {
            IdRule::Legacy(legacy) => return legacy.duplicate(found, (first_sent, keep), now),
            IdRule::Current(forgotten) => forgotten,
        };
        let (dates, row) = (DateRange::of(first_sent, keep), self.dates_at(place, forgotten));
        let is_same_send = row.has_first_send(first_sent);
        if dates.last_end() < now || forgotten.contains(&dates) {
            // Any other row is of a later use of the name. An abort with the same first send may be too:
            // that of a cancellation with a longer time to keep.
            let is_commit = matches!(found, Some(Duplicate::Final(Ok(_))));
            let is_own = row.has(&dates, now) || is_same_send && is_commit;
            return if is_own { found } else { Some(Duplicate::TooOld) };
        }
        if keep == limits::KEEP_UNSTATED && !is_same_send && forgotten.spans_first_send(first_sent)
        {
            return Some(Duplicate::KeepUnstated);
        }
        found
    }

    /// Makes this answer to a dated ID last: no copy with its dates runs from now on.
    pub(super) fn note(&mut self, id: &RequestIdPart, answer: &Duplicate, now: Timestamp) {
        let IdLifetime::FirstSent { first_sent, keep } = id.lifetime else { return };
        let (dates, lasts) = (DateRange::of(first_sent, keep), self.lasts(id, answer));
        let place = self.place_of_chosen(id.digest);
        match (&mut self.rule, answer, place) {
            (IdRule::Legacy(_), ..) => {}
            _ if lasts || id.lifetime.is_from_future(now) => {}
            (IdRule::Current(forgotten), Duplicate::TooOld, _) => forgotten.add(dates, now),
            (IdRule::Current(forgotten), Duplicate::Final(_) | Duplicate::Reused, Some(place)) => {
                let (OutcomePlace(key, _), forgotten) = (place, forgotten.clone());
                let (until, mut stored) = self.take_chosen(place);
                let mut row = stored.dates(key, &forgotten);
                row.add(dates);
                stored.set_dates(&row);
                let key = key.max(BucketKey::after(dates.last_end()));
                self.insert(key, until, true, stored);
                self.dirty.insert(key);
            }
            _ => {}
        }
    }

    /// Whether this answer to the ID lasts, though it is not logged.
    pub fn lasts(&self, id: &RequestIdPart, answer: &Duplicate) -> bool {
        let IdLifetime::FirstSent { first_sent, keep } = id.lifetime else { return true };
        let IdRule::Current(forgotten) = &self.rule else { return false };
        let dates = DateRange::of(first_sent, keep);
        match answer {
            Duplicate::TooOld => forgotten.contains(&dates),
            _ => self.dates_at(self.place_of_chosen(id.digest), forgotten).contains(&dates),
        }
    }

    /// Call it before a bucket is deleted for good.
    pub(super) fn leave_evidence(&mut self, key: BucketKey, now: Timestamp) {
        let IdRule::Current(forgotten) = &mut self.rule else { return };
        for (at, stored) in (0..).zip(&self.buckets[&key].outcomes) {
            let hash = || self.chosen.hash(u128::from_ne_bytes(stored.digest));
            let is_place = |it| it == OutcomePlace(key, at);
            if self.chosen.len() > 0 && self.chosen.find(hash(), is_place).is_some() {
                let dates = stored.dates(key, forgotten);
                dates.ranges().iter().for_each(|&it| forgotten.add(it, now));
            }
        }
    }

    fn dates_at(&self, place: Option<OutcomePlace>, forgotten: &ForgottenIds) -> RowDates {
        place.map(|it| self.outcome_at(it).dates(it.0, forgotten)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue 9944")]
    fn a_batch_with_no_time_to_keep_runs_though_it_was_first_sent_before_the_upgrade() {
        let (first_sent, keep) = (Timestamp(1_800_000_000_000), limits::KEEP_UNSTATED);
        let lifetime = IdLifetime::FirstSent { first_sent, keep };
        let id = |name| RequestIdPart { digest: [name; 16], fingerprint: [name; 8], lifetime };
        let (mut ids, now) = (RequestIds::new(Duration::from_secs(60)), first_sent.moved(30));
        ids.note_as_before(&id(1), first_sent, keep);
        assert_eq!(ids.duplicate(&id(2), now, now), None);
        ids.leave_legacy_rule(now);
        assert_eq!(ids.duplicate(&id(2), now, now), None, "known issue 9944");
    }
}
