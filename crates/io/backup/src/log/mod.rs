//! Continuous backup: the groups' committed entries, stored between restore points.
//!
//! A *restore point* is a cut with no copy of the state. A *series* is a chain of points with every
//! entry between them, and a *base* is an ordinary backup that was taken during a series. The state at
//! a point is that of an earlier base, with the entries since then applied.
//!
//! - `follow` runs the three tasks: storing points (`ship`), taking bases and pruning (`prune`), and
//!   telling the cluster of a promotion (`fence`).
//! - `point` has the stored form, `find` chooses a base and points for a time, and `replay` applies them.
//! - `windows` says which times can be restored, and `hashes` checks what a cut needs. `gaps` says
//!   when a base lacks events that have since returned.
//! - `promotion` is the record by which a standby takes over. `promoter` writes it, and `cursor` obeys it.
//!   `steps` stores it, and `copies` has the standby's answers.
//! - `lease` is the record of the first site's lease, which `fence` and a standby's `renewer` extend.
//!
//! See `journal/continuous-backup.md`.

mod copies;
mod cursor;
mod fence;
mod find;
mod follow;
mod gaps;
mod hashes;
mod lease;
mod point;
mod promoter;
mod promotion;
mod prune;
mod renewer;
mod replay;
mod ship;
mod steps;
mod windows;

pub use cursor::{StandbyCursor, StandbyStep};
pub use fence::forget_standby;
pub use follow::{Schedule, follow};
pub use lease::{LeaseWait, LeasedSite, SiteLease};
pub(crate) use point::LogSinceBase;
pub use point::LogStart;
pub use promoter::{OnDamage, Promoter};
pub use promotion::{ChosenCut, Promotion};
pub use renewer::{Renewal, RenewalMemory, Renewer};
pub(crate) use replay::replay;
pub use windows::Window;
