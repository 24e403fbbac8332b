//! What a node's report on the wall clocks means for an operator.

use std::fmt::{self, Display};
use std::time::Duration;

use kore_model::{ClockState, ClockStatus, NodeId};

use crate::ProblemCause;

/// A node's own clock is mentioned once it is this far off, which NTP would never leave it.
const OWN_ERROR_MAX_MS: u64 = 2000;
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
        _ => Some(ProblemCause::ClocksDisagree {
            node,
            state,
            ahead_seconds: seconds(median_ahead_ms),
        }),
    }
}

pub fn explain(
    f: &mut fmt::Formatter<'_>,
    node: NodeId,
    state: ClockState,
    ahead_seconds: i64,
) -> fmt::Result {
    let offset = ClockOffset(ahead_seconds.saturating_mul(1000));
    if !state.is_in_doubt() {
        return write!(
            f,
            "Node {node} finds most wall clocks {offset} cluster time.\n  \
             They have jumped. Cluster time runs on without them, so nothing expires early.\n  \
             Correct the clocks, or if they are right, see {ACCEPT}."
        );
    }
    writeln!(
        f,
        "Node {node} does not know the time, so it serves nothing.\n  \
         All machines have stopped, the cluster was restored, or the nodes' times differ and no majority decides.\n  \
         Most wall clocks are {offset} its last known time. Start any nodes that are down."
    )?;
    match state {
        ClockState::Behind => {
            write!(f, "  Wait for NTP or correct the clocks, or if they are right, run {ACCEPT}.")
        }
        _ => write!(f, "  Check the machines' clocks, and then run {ACCEPT}."),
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
