//! The rule by which cluster versions up to 8 judged dated IDs. Only their entries apply by it, so that
//! old logs replay as they did. **Never change what it does.**
//!
//! It deletes a row by one number and refuses its ID by another, which `model.rs` shows to be unsound.

use std::time::Duration;

use kore_model::{Timestamp, limits};
use serde::{Deserialize, Serialize};

use super::dates::DateRange;
use super::{BucketKey, Duplicate, ForgottenIds, IdRule, OutcomePlace, RequestIds};
use crate::RequestIdPart;

/// What such a log knows of the IDs that it has no rows for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct LegacyRule {
    /// The least `kept_longer_than` of the orders to give up IDs.
    pub given_up_over: Option<Duration>,
    pub first_sends: FirstSends,
}

/// What it knows of the first sends that it has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FirstSends {
    newest: Timestamp,
    /// What `newest` was when the time was last set back.
    newest_before_set_back: Timestamp,
    /// The sum by which it has been set back, since the log had a first send.
    set_back: Duration,
    /// What `newest` was when an operator last gave up IDs.
    newest_given_up: Timestamp,
}

impl LegacyRule {
    /// `found` is the answer of the ID's row.
    pub(super) fn duplicate(
        &self,
        found: Option<Duplicate>,
        (first_sent, keep): (Timestamp, Duration),
        now: Timestamp,
    ) -> Option<Duplicate> {
        let FirstSends { newest_before_set_back, set_back, newest_given_up, .. } = self.first_sends;
        let now = if first_sent <= newest_before_set_back { now + set_back } else { now };
        match found {
            Some(Duplicate::Final(Ok(_))) => found,
            _ if first_sent + keep < now => Some(Duplicate::TooOld),
            None if first_sent <= newest_given_up && self.may_be_given_up(keep) => {
                Some(Duplicate::TooOld)
            }
            _ => found,
        }
    }

    /// Whether an operator may have given up an ID that was to be kept for this long.
    pub fn may_be_given_up(&self, keep: Duration) -> bool {
        self.given_up_over.is_some_and(|over| keep.saturating_add(limits::DATE_TOLERANCE) > over)
    }

    pub fn set_back(&mut self, by: Duration) {
        let first_sends = &mut self.first_sends;
        if *first_sends != FirstSends::default() {
            first_sends.newest_before_set_back = first_sends.newest;
            first_sends.set_back = first_sends.set_back.saturating_add(by);
        }
    }

    /// Notes an order to give up IDs, and returns the time from which it counts.
    pub(super) fn give_up(&mut self, over: Duration, now: Timestamp) -> Timestamp {
        self.given_up_over = Some(self.given_up_over.unwrap_or(over).min(over));
        self.first_sends.newest_given_up = self.first_sends.newest;
        self.first_sends.newest.clamp(now, now + limits::FIRST_SEND_AHEAD_MAX)
    }

    /// How much longer to keep the log's rows, if it has had first sends that are still to come. Any row
    /// may have answered those, so one that ended sooner would refuse new IDs. It also undoes a
    /// set-back, so that each row's key bounds its ends again.
    pub(super) fn extension(&self, now: Timestamp) -> Duration {
        let FirstSends { newest, newest_before_set_back, set_back, .. } = self.first_sends;
        if newest <= now {
            return Duration::ZERO;
        }
        let set_back = if newest_before_set_back > now { set_back } else { Duration::ZERO };
        (newest - now).max(set_back).min(limits::FIRST_SEND_AHEAD_MAX) + limits::COPY_DELAY
    }

    /// Covers every ID that the log may have answered by `now`, and has no row for. The rows that it
    /// has given up may have had any end. So may those that it has moved back, unless their
    /// `extension` makes up for that.
    pub(super) fn forgotten(
        &self,
        has_rows: bool,
        extension: Duration,
        now: Timestamp,
    ) -> ForgottenIds {
        let FirstSends { newest, newest_before_set_back, set_back, newest_given_up } =
            self.first_sends;
        if !has_rows && self.first_sends == FirstSends::default() {
            return ForgottenIds::default();
        }
        let mut forgotten = ForgottenIds::inheriting(newest.max(now));
        forgotten.add(DateRange::up_to(now, now.moved(-1)), now);
        let never = Timestamp(u64::MAX);
        let end = if set_back <= extension { now + set_back } else { never };
        for (moved, end) in [(newest_before_set_back, end), (newest_given_up, never)] {
            if moved > Timestamp(0) {
                forgotten.add(DateRange::up_to(moved, end), now);
            }
        }
        forgotten
    }
}

impl RequestIds {
    /// The state of the old rule, if the log has had only entries of earlier releases.
    pub fn legacy(&self) -> Option<&LegacyRule> {
        if let IdRule::Legacy(legacy) = &self.rule { Some(legacy) } else { None }
    }

    pub fn legacy_mut(&mut self) -> Option<&mut LegacyRule> {
        if let IdRule::Legacy(legacy) = &mut self.rule { Some(legacy) } else { None }
    }

    /// Keeps an outcome that was stored under an earlier date until the end of this one.
    pub(super) fn note_as_before(&mut self, id: &RequestIdPart, first: Timestamp, keep: Duration) {
        let Some(LegacyRule { first_sends, .. }) = self.legacy_mut() else { return };
        first_sends.newest = first_sends.newest.max(first);
        let needed = BucketKey::after(first + keep);
        let place = self.place_of_chosen(id.digest).filter(|&OutcomePlace(key, _)| key < needed);
        if let Some(place) = place {
            let (until, stored) = self.take_chosen(place);
            self.insert(needed, until, true, stored);
            self.dirty.insert(needed);
        }
    }
}
