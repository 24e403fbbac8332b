//! The data in the write-ahead log's records. Their layouts are a stored format.

mod entry;
mod mark;
mod membership;
mod snapshot;
mod term_history;

pub(crate) use self::entry::{EpochGap, LogEntry, LogId, epoch};
pub(crate) use self::mark::{MarkScope, StopRecord, WalMark};
pub(crate) use self::membership::Membership;
pub(crate) use self::snapshot::{SnapshotMeta, TruncationPoint};
pub(crate) use self::term_history::TermHistory;
