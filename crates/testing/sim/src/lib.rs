//! Whole clusters in one thread: the real workers, the real write-ahead log and the client's real
//! retries, on simulated clocks, disks and networks. `docs/simulation.md` is the guide.
//!
//! [`run()`] draws everything from a seed. A script builds a [`World`], and chooses for itself.

mod schedule;
mod rng;
mod cluster;
mod consumers;
mod misplaced_trust;
mod nemesis;
mod oracle;
mod run;
mod shape;
mod trace;
mod traffic;
mod workload;
mod world;

pub use schedule::{Time, wall_clock};
pub use cluster::{
    Cluster, DiskCopy, Delivery, DiskDamage, Host, HostId, Network, Packet, Endpoint, Process,
    NetworkConditions,
};
pub use nemesis::Fault;
pub use oracle::{CopyId, History, Judgement, OperationId, Violation};
pub use run::{Report, run};
pub use shape::Shape;
pub use workload::{FOR_EVER, NARROW_STREAM, STREAM, TABLE};
pub use world::{CallId, CALL_TIMEOUT, World};
