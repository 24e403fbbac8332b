//! Runs real Kafka clients as child processes, all behind one interface.
//!
//! A library is wrapped in a *driver* of a page or so, in `java/`, `python/`, `go/` or `js/`. A
//! tool is run as it comes. Neither is given a setting beyond what its role names, except that a new group
//! starts from the earliest offset. `cargo xtask` installs them.

mod child;
mod client;
pub mod lines;
mod quirks;
mod transactions;

pub use child::Child;
pub use client::{Client, Codec, Drivers, Isolation, Login, Role};
pub use quirks::Quirk;
