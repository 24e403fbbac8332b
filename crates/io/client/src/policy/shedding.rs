//! Fails the calls that an overloaded node would refuse, without sending them. A refusal over the network
//! costs both ends much of what serving the call would. See `journal/overload-gate.md`.

use std::time::Duration;

use kore_model::Instant;
use kore_model::{Response, Share, Ticket};
use rand::Rng;

use super::pending_call::{CallStage, PendingCall};

/// Under overload a repeat waits this long first. So its caller cannot spin, and new calls go ahead of those
/// that are late already.
const REPEAT_PAUSE: Duration = Duration::from_millis(250);
/// A repeat whose deadline comes within the pause ends up to this much early, so that many share one timer.
const DEADLINE_GRAIN: Duration = Duration::from_millis(25);

/// Applies the share that limits a call whose next copy is due. Returns the response if the call ends here.
#[cold]
pub fn shed(
    now: Instant,
    call: &mut PendingCall,
    share: Share,
    rng: &mut impl Rng,
) -> Option<Response> {
    if call.may_have_run() {
        call.ticket = Some(Ticket::FIRST);
        return None;
    }
    if call.ticket.is_none() {
        call.ticket = Some(Ticket::draw(call.request()?, rng.random()));
        if call.repeats.is_some() {
            let left = call.deadline - now;
            if (2 * DEADLINE_GRAIN..REPEAT_PAUSE).contains(&left) {
                call.deadline.0 -= call.deadline.0 % DEADLINE_GRAIN.as_micros() as u64;
            }
            (call.stage, call.last_refusal) =
                (CallStage::Ready(now + REPEAT_PAUSE), Some(Share::REFUSAL));
            return None;
        }
    }
    (!share.admits(call.ticket?)).then_some(Response::NotAttempted(Share::REFUSAL))
}
