//! Keeps back the calls that an overloaded node would refuse. A refusal over the network costs both ends much
//! of what serving the call would. See `journal/overload-gate.md` and `journal/stalls-are-not-overload.md`.
//!
//! A refused call is *held*, unsent, until no share limits it. So a short overload only delays it, and it
//! never takes the place of a new call. It fails at once if the overload has already outlasted its timeout.
//! A call with a long timeout is held only for the first seconds, and then draws tickets until one passes.

use std::time::Duration;

use kore_model::{Instant, RaftGroupId, Share, ShareLimit, Shares, Ticket};
use rand::Rng;

use super::pending_call::{CallStage, PendingCall};

/// Under overload a repeat waits this long first. So its caller cannot spin, and new calls go ahead of those
/// that are late already.
const REPEAT_PAUSE: Duration = Duration::from_millis(250);
/// A repeat whose deadline comes within the pause ends up to this much early, so that many share one timer.
const DEADLINE_GRAIN: Duration = Duration::from_millis(25);
const HOLD_CHECK_PERIOD: Duration = Duration::from_millis(100);
/// An older call draws a new ticket at each check, or an overload that never ends would starve it.
const HOLD_MAX: Duration = Duration::from_secs(5);

/// The calls that wait for an overload to end. There may be seconds' worth, so a check does not read them.
#[derive(Debug)]
pub struct HeldCalls<T> {
    /// Each with the group that it waits for, and the time at which it stops waiting.
    calls: Vec<(RaftGroupId, Instant, T)>,
    next_check: Instant,
}

impl<T> Default for HeldCalls<T> {
    fn default() -> Self {
        Self { calls: Vec::new(), next_check: Instant(0) }
    }
}

impl<T> HeldCalls<T> {
    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn hold(&mut self, now: Instant, group: RaftGroupId, until: Instant, call: T) {
        if self.calls.is_empty() {
            self.next_check = now + HOLD_CHECK_PERIOD;
        }
        self.calls.push((group, until, call));
    }

    pub fn next_timer(&self) -> Option<Instant> {
        (!self.calls.is_empty()).then_some(self.next_check)
    }

    /// Removes the calls whose group has room again, or that stop waiting before the next check.
    pub fn take_due(&mut self, now: Instant, shares: &Shares) -> Vec<T> {
        if now < self.next_check {
            return Vec::new();
        }
        self.next_check = now + HOLD_CHECK_PERIOD;
        let due = self.calls.extract_if(.., |&mut (group, until, _)| {
            until <= self.next_check || shares.of_group(now, group).is_none()
        });
        due.map(|(.., call)| call).collect()
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = T> + use<T> {
        std::mem::take(&mut self.calls).into_iter().map(|(.., call)| call)
    }
}

/// Makes a refused call ready to be held, and returns until when. `None` if waiting would probably be in vain.
pub fn prepare_hold(now: Instant, call: &mut PendingCall, limit: ShareLimit) -> Option<Instant> {
    let has_lasted = call.submitted_at >= limit.since + call.timeout();
    if has_lasted || now + HOLD_CHECK_PERIOD >= call.retry_cutoff {
        return None;
    }
    let draws_again_at = call.submitted_at + HOLD_MAX;
    call.ticket = (now < draws_again_at).then_some(Ticket::LAST);
    (call.stage, call.confirmation) = (CallStage::Ready(now), None);
    call.last_refusal = Some(Share::REFUSAL);
    Some(draws_again_at.min(call.retry_cutoff))
}

/// Applies the share that limits a call whose next copy is due. Returns whether it refuses the call.
#[cold]
pub fn is_refused(now: Instant, call: &mut PendingCall, share: Share, rng: &mut impl Rng) -> bool {
    if call.may_have_run() {
        call.ticket = Some(Ticket::FIRST);
    } else if call.ticket.is_none() {
        call.ticket = call.request().map(|it| Ticket::draw(it, rng.random()));
        if call.repeats.is_some() {
            let left = call.deadline - now;
            if (2 * DEADLINE_GRAIN..REPEAT_PAUSE).contains(&left) {
                call.deadline.0 -= call.deadline.0 % DEADLINE_GRAIN.as_micros() as u64;
            }
            (call.stage, call.last_refusal) =
                (CallStage::Ready(now + REPEAT_PAUSE), Some(Share::REFUSAL));
            return false;
        }
    }
    call.ticket.is_some_and(|it| !share.admits(it))
}
