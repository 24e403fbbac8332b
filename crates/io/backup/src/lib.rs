//! Backups of a running cluster, and their restore to a new one. `docs/backup.md` is the guide, and
//! `journal/backup.md` explains the design.
//!
//! - [`create()`] takes a cut (`cut`), and copies each partition's state and events as of that cut
//!   (`copy`) into a [`Repository`]. The nodes' side of that is in [`protocol`].
//! - [`follow`] stores a cut every few seconds, with the log entries since the last (`log`).
//! - [`verify`] and [`Restore`] read a backup back through the same checks (`load`). A [`Standby`] is a
//!   restore that goes on.
//!
//! Nothing here needs a particular runtime. The network and the clock come from a [`Source`], so
//! the simulator runs this same code.

mod copy;
mod create;
mod cut;
mod dates;
mod error;
mod load;
mod log;
mod manifest;
pub mod protocol;
mod regroup;
mod repository;
mod restore;
mod session;
mod settle;
mod standby;
mod tiering;

pub use create::{Options, create};
pub use dates::SKEW_MAX;
pub use error::Error;
pub use load::{Verified, verify};
pub use log::{
    ChosenCut, LeaseWait, LeasedSite, LogStart, OnDamage, Promoter, Promotion, Renewal,
    RenewalMemory, Renewer, Schedule, SiteLease, StandbyCursor, StandbyStep, Window, follow,
    forget_standby,
};
pub use manifest::{Manifest, Object};
pub use regroup::Regrouping;
pub use repository::Repository;
pub use restore::{NodeDisks, Restore, restored_map};
pub use session::{Progress, Source, SourceError};
pub use settle::{Settlement, read_in_flight};
pub use standby::Standby;
pub use tiering::{claim_tier, mark_restored};
