//! What a partition's log means: tables, stream offsets, intents, transaction records and
//! request IDs.
//!
//! All of it is a function of the committed entries, time included, so every replica holds the
//! same. This crate knows nothing of consensus, of messages or of who leads.

mod command;
mod evaluate;
mod home;
mod intent;
mod locks;
mod lookup;
mod output;
mod participant;
mod partition;
mod record;
mod request_ids;
mod results;
mod share;
mod table;

pub use command::{Attempt, Command, Decide, Decision, Position, Priority, Stamp};
pub use lookup::Lookup;
pub use output::{Ack, Output, Ruling, Vote};
pub use partition::{Census, Partition};
pub use record::{Participant, Record};
pub use request_ids::Repeat;
pub use results::Results;
pub use share::{Check, Collection, IdLifetime, IdShare, RowKey, Share, StagedEvent};

/// Notes that a path was taken which few runs reach. The simulator counts these, so that one it
/// never reaches shows.
#[macro_export]
macro_rules! rare {
    ($path:literal) => {
        tracing::trace!(target: "rare", $path)
    };
}
