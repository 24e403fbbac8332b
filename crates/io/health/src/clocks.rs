//! What a node's report on the wall clocks means for an operator.

use std::fmt::{self, Display};
use std::time::Duration;

use kore_model::{ClockState, ClockStatus, NodeId};

use crate::ProblemCause;

/// A node's own clock is mentioned once it is this far off, which NTP would never leave it.
const OWN_ERROR_MAX_MS: u64 = 2000;
/// A shorter stop in doubt leaves the dates as near to the clocks as they are while they follow them.
const STOP_HARMLESS_MS: u64 = 10_000;
const ACCEPT: &str = "`kore cluster accept-clocks`";

/// Milliseconds ahead, shown as "5m ahead of" or "5m behind".
#[derive(Clone, Copy, Debug)]
pub struct ClockOffset(pub i64);

pub fn cause(node: NodeId, clocks: ClockStatus) -> Option<ProblemCause> {
    let ClockStatus { state, own_ahead_ms, median_ahead_ms } = clocks;
    match state {
        ClockState::Unknown => None,
        ClockState::Following => (own_ahead_ms.unsigned_abs() >= OWN_ERROR_MAX_MS)
            .then_some(ProblemCause::WrongClock { node, ahead_seconds: seconds(own_ahead_ms) }),
        ClockState::Unconfirmed if median_ahead_ms.unsigned_abs() <= STOP_HARMLESS_MS => {
            Some(ProblemCause::ShortStopInDoubt { node, seconds: seconds(median_ahead_ms) })
        }
        _ => Some(ProblemCause::ClocksDisagree {
            node,
            state,
            ahead_seconds: seconds(median_ahead_ms),
        }),
    }
}

pub fn explain(f: &mut fmt::Formatter<'_>, state: ClockState) -> fmt::Result {
    match state {
        ClockState::Unconfirmed => write!(
            f,
            "Every machine has rebooted, or the cluster was restored. Most clocks are not known to have been synchronised before that.\n  \
             Writes go on, but keys that may have expired in the stop wait, and events are dated too early.\n  \
             To end that, check the clocks and see {ACCEPT}."
        ),
        ClockState::Behind => write!(
            f,
            "Every machine has rebooted, or the cluster was restored. Older keys with a TTL wait until the time is known.\n  \
             Wait for NTP or correct the clocks, or if they are right, see {ACCEPT}."
        ),
        _ => write!(
            f,
            "They have jumped. Cluster time runs on without them, so nothing expires early.\n  \
             Correct the clocks, or if they are right, see {ACCEPT}."
        ),
    }
}

fn seconds(millis: i64) -> i64 {
    millis.saturating_add(500 * millis.signum()) / 1000
}

impl Display for ClockOffset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let span = humantime::format_duration(Duration::from_secs(seconds(self.0).unsigned_abs()));
        write!(f, "{span} {}", if self.0 < 0 { "behind" } else { "ahead of" })
    }
}
