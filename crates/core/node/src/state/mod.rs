//! The parts of a worker's view of its node. Each follows the local messages that concern it.

mod budgets;
mod disk;
mod health;
mod limits;
mod log_fill;
mod sweep_budget;

pub(crate) use self::budgets::{Activity, CatchUpBudget, ExportBudget, ScanBudget};
pub(crate) use self::disk::{DiskTrust, gained_groups, returned_groups};
pub(crate) use self::health::PeerHealth;
pub(crate) use self::limits::Limits;
pub(crate) use self::log_fill::{LogFill, LogGauge};
pub(crate) use self::sweep_budget::SweepBudget;
