//! A workload of timers on a table with a change stream, and the checker of its history. The
//! simulator and the fault suite both drive it, so it has no clock and no socket.
//!
//! Clients set timers, capture or delete them, overwrite leases and add to counters. They also
//! retry, inspect and cancel those batches, scan the table and read the stream's end offsets. When
//! the faults are over, the driver settles every batch, waits for the last timer, and reads the whole
//! stream and the whole table. [`History::check`] then requires that:
//!
//! - folding the stream gives exactly the table;
//! - each timer fired exactly once and not early, or was deleted or replaced, and never both;
//! - the stream has each change of each committed batch once, and nothing of any other batch;
//! - a key's changes, adds included, are in an order that agrees with their acknowledgements;
//! - a batch whose chosen ID expires runs again no sooner than that, and only if it is sent again;
//! - all answers for one request ID agree, at most one is not a replay, and none is "no outcome"
//!   once another has been final;
//! - each page of a scan, and each end offset, covers all that was acknowledged before it.
//!
//! A driver may add [payments on a hot balance](Workload::draw_payments) to the same table.

mod balance;
mod check;
mod history;
mod reads;
mod short_ids;
mod workload;

pub use check::{Summary, Violation};
pub use history::{CallId, History};
pub use workload::Workload;
