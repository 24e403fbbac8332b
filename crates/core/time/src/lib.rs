//! The rule by which TTLs, request IDs and events age.
//!
//! **A lifetime ages only by time that a monotonic clock has measured since its request arrived. A
//! user's key also ages by a stop of all machines that is believed. Time that may have passed, and
//! does not count, is a doubt: the key stays, and is not shown.**
//!
//! 1. The nodes vote among their monotonic clocks, which gives cluster time ([`ClusterClock`]). Each
//!    move of it that no clock has measured goes into a sum ([`Leaps`]). A tie over 100 ms stops service.
//! 2. After all machines reboot, no node has a time, and nothing is served, until the stop is believed:
//!    a majority of the wall clocks is synchronised at both its ends, or an operator accepts them.
//! 3. A quorum *checks* a leader's time after a batch arrives, and before the entry that applies it
//!    is stamped ([`Checkers`]). So the stamp is right unless that whole quorum was paused.
//! 4. The leader logs a [`Confirm`] once a majority of the nodes has agreed with those stamps.
//! 5. If its time has gone further than a replica has measured, the leader first logs a [`Leap`]
//!    ([`Timekeeper`]). That moves the end of each lifetime by the part that it must not age by.
//!    A key whose expiry is likely to be right keeps it, and is only deleted later ([`DeletionDelays`]).
//!
//! It assumes that no majority of the monotonic clocks runs fast, and that the wall clocks by which a
//! stop is believed were right at both its ends. See `journal/one-rule-for-time.md`.

mod basis;
mod bounds;
mod checkers;
mod cluster;
mod companions;
mod delays;
mod heartbeat;
mod leads;
mod leap;
mod leaps;
pub mod legacy;
mod logged;
mod lone_clock;
mod node_time;
mod outvoted;
mod rival;
mod ties;
mod timekeeper;

use std::time::Duration;

pub use basis::{LateRanges, LateRows, StopLength, TimeBasis, TimeDoubt};
pub use bounds::TimeBounds;
pub use checkers::{Checkers, FollowerTime};
pub use cluster::{ClusterClock, SavedClock};
pub use companions::SavedCompanions;
pub use delays::DeletionDelays;
pub use heartbeat::{ClockReport, Heard, PeerClock};
pub use leads::PeerLeads;
pub use leap::{Confirm, Leap, Moves, Starts};
pub use leaps::Leaps;
pub use logged::LoggedTime;
pub use node_time::NodeTime;
pub use ties::WallOffset;
pub use timekeeper::Timekeeper;

/// Clocks that are read over a network differ by less than this with no leap.
pub const LEAP_MIN: Duration = Duration::from_millis(100);
/// Times that differ by more than this, beyond the error of their readings, differ by a pause and not by
/// drift. They do not agree, and a vote that takes a node from one to the other makes up for that pause.
const PAUSE_MIN: Duration = Duration::from_millis(10);
/// Nodes slew at different instants, so they may differ by this much without being corrected.
const SLACK: Duration = Duration::from_millis(3);
/// A shorter gap in time is taken for no pause, and is worth no wait.
const GAP_MIN: Duration = Duration::from_secs(1);
/// The nodes of one majority learn within this time of each other that they agree.
const AGREEMENT_SPREAD: Duration = Duration::from_millis(500);
/// Heartbeats confirm or correct a node's time within this long, even if a neighbour has just failed.
const HEARING_TIME: Duration = Duration::from_secs(4);
/// Wall clocks that are further than this from cluster time are not followed.
const TOLERANCE: Duration = Duration::from_secs(10);

fn millis(span: Duration) -> i64 {
    span.as_millis().try_into().unwrap_or(i64::MAX)
}

/// A negative number is no time at all.
fn span(millis: i64) -> Duration {
    Duration::from_millis(millis.try_into().unwrap_or(0))
}
