//! Continuous backup: the groups' committed entries, stored between restore points.
//!
//! A *restore point* is a cut with no copy of the state. A *series* is a chain of points with every
//! entry between them, and a *base* is an ordinary backup that was taken during a series. The state at
//! a point is that of an earlier base, with the entries since then applied.
//!
//! - `follow` runs the two tasks: storing points (`ship`), and taking bases and pruning (`prune`).
//! - `point` has the stored form, `find` chooses a base and points for a time, and `replay` applies them.
//! - `promotion` has a standby take over at one point.
//!
//! See `journal/continuous-backup.md`.

mod find;
mod follow;
mod point;
mod promotion;
mod prune;
mod replay;
mod ship;

pub use find::Window;
pub use follow::{Schedule, follow};
pub(crate) use point::LogSinceBase;
pub use point::LogStart;
pub use promotion::{ChosenCut, Promotion, forget_standby};
pub(crate) use replay::replay;
