//! Kore's main job, order updates, run against a real cluster with every answer checked.
//!
//! `job` says what to send, `verify` judges the answers, `measure` makes figures of their times
//! and `search` picks rates: these four are pure. `load` is the clients and consumers, and `run`
//! takes a cluster through one run. All of it sees Kore as any application does.

mod capacity;
mod demo;
mod error;
mod job;
mod load;
mod measure;
mod orders;
mod plan;
mod progress;
mod report;
mod run;
mod search;
mod verify;

pub use demo::{Demo, Story};
pub use error::Error;
pub use orders::Orders;
pub use report::Report;
