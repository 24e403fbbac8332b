//! Spreads the readers of a busy partition over more nodes than its leader.
//!
//! A *relay* is a node with no replica of the partition. It takes one copy of the events from a
//! replica, its *feed*, and serves many readers from that.
//!
//! - [`ReaderPlacement`] is the leader's choice of a follower or a relay for each reader.
//! - [`RelayPlan`] is the order in which nodes become relays, and the replica that feeds each.
//! - [`Rings`] holds a relay's pages, and says which of them a reader may have.
//!
//! Only [`Rings`] matters for safety. See `journal/relays.md`.

mod placement;
mod plan;
mod rings;

pub use placement::{Candidates, ReaderPlacement, RedirectReason, RelayCandidate};
pub use plan::RelayPlan;
pub use rings::{Confirmation, FeedStep, RelayedReader, RingId, RingPage, RingRead, Rings};
