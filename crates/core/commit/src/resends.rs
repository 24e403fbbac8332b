//! Times resends, and paces the Prepares that a coordinator resends to a participant whose votes are overdue.
//! Only speed depends on this. See `journal/runs/forty-machines-again.md`.
//!
//! Every leader has batches that need the participant, and those pile up until their deadlines. If each
//! were resent on its own timer, the participant would get over ten times its usual load, and could never
//! recover. So resends need credit. A silent participant earns a trickle, and each of its votes earns two,
//! as in TCP's slow start.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, RaftGroupId};

/// Time earns one resend in each period, up to the burst.
const TRICKLE_PERIOD: Duration = Duration::from_millis(50);
const BURST: u32 = 16;
const EARNED_PER_VOTE: u32 = 2;

/// A coordinator's credit with each participant to which it has lately resent an overdue Prepare.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct ResendPacer(BTreeMap<RaftGroupId, Credit>);

#[derive(Clone, Debug, Hash)]
struct Credit {
    resends: u32,
    next_trickle: Instant,
    /// Batches take turns, so that some which wait for locks cannot use all the credit. This is the
    /// sequence number that had the last turn.
    last_turn: u64,
}

impl ResendPacer {
    /// Spends a resend on the attempt, if it may have one. Each tick must ask in the order of the attempts.
    pub fn take(&mut self, participant: RaftGroupId, sequence: u64, now: Instant) -> bool {
        let full = Credit { resends: BURST, next_trickle: now + TRICKLE_PERIOD, last_turn: 0 };
        let credit = self.0.entry(participant).or_insert(full);
        let has_turn = credit.resends > 0 && sequence > credit.last_turn;
        if has_turn {
            (credit.resends, credit.last_turn) = (credit.resends - 1, sequence);
        }
        has_turn
    }

    pub fn on_vote(&mut self, from: RaftGroupId) {
        if let Some(credit) = self.0.get_mut(&from) {
            credit.resends += EARNED_PER_VOTE;
        }
    }

    /// Call this after each tick's resends. A participant with credit to spare is forgotten.
    pub fn end_tick(&mut self, now: Instant) {
        self.0.retain(|_, credit| {
            if credit.resends > 0
                && std::mem::take(&mut credit.last_turn) == 0
                && credit.resends >= BURST
            {
                return false;
            }
            if now >= credit.next_trickle {
                (credit.resends, credit.next_trickle) = (credit.resends + 1, now + TRICKLE_PERIOD);
            }
            true
        });
    }
}

/// When to resend a message. The interval doubles, so that resends do not make a slow cluster
/// slower.
#[derive(Clone, Copy, Debug, Hash)]
pub(crate) struct ResendTimer {
    at: Instant,
    gap: Duration,
}

impl ResendTimer {
    const GAP_MIN: Duration = Duration::from_millis(100);
    const GAP_MAX: Duration = Duration::from_millis(400);

    pub fn new(now: Instant) -> Self {
        Self { at: now + Self::GAP_MIN, gap: Self::GAP_MIN }
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        now >= self.at
    }

    /// Whether it is time to resend. If so, the timer is set for the next resend.
    pub fn is_due(&mut self, now: Instant) -> bool {
        let due = self.has_expired(now);
        if due {
            *self = Self { at: now + self.gap, gap: (self.gap * 2).min(Self::GAP_MAX) };
        }
        due
    }
}
