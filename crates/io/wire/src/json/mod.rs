//! The JSON form of bytes and batches, which the HTTP API and the `kore` command share.

pub mod data;
pub mod document;
pub mod duration;
pub mod indexes;
pub mod totals;
