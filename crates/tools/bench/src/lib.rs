//! Kore's main job, order updates, run against a real cluster with every answer checked.
//!
//! `job` says what to send, `verify` judges the answers, `measure` makes figures of their times
//! and `search` picks rates: these four are pure. `load` is the clients and consumers, and `run`
//! takes a cluster through one run, which a `team` of processes may share.
//! All of it sees Kore as any application does.

mod capacity;
mod core_allocation;
mod crowd;
mod demo;
mod error;
mod footprint;
mod job;
mod load;
mod measure;
mod node_flags;
mod orders;
mod plan;
mod report;
mod round_trip;
mod run;
mod search;
mod seeds;
mod team;
mod transfers;
mod verify;

pub use crowd::{Crowd, CrowdReport};
pub use demo::{Demo, Story};
pub use error::Error;
pub use footprint::{Costs, Footprint};
pub use orders::Orders;
pub use report::Report;
pub use round_trip::{RoundTrip, RoundTripTimes};
pub use transfers::{Summary, Transfers};
pub use verify::Verdict;
