//! A deterministic simulator. It runs whole clusters in one thread, with the real workers, the real
//! storage and the client's real retries, on simulated clocks, disks and networks.
//! `crates/testing/sim/README.md` is the guide, and `journal/simulation.md` explains the design.
//!
//! [`run()`] draws a cluster, a workload and faults from a seed. A scripted test builds a
//! [`World`], and chooses them itself.
//!
//! - `cluster` simulates the machines and the network, and drives the workers.
//! - `world` adds the clients, and records what they send and get back.
//! - `workload`, `traffic`, `consumers`, `timers`, `snapshot_scans` and `look_ups` make the
//!   requests, and `nemesis` injects the faults.
//! - `oracle` checks the recorded history against Kore's guarantees.
//! - `backup` is a second kind of run, which takes backups and restores them.
//! - `moves` is a third, in which a host forgets while a partition moves.

mod aside;
mod backup;
mod cluster;
mod consumers;
mod features;
mod keyed_writer;
mod later_writes;
mod look_ups;
pub mod lost_majority;
mod misplaced_trust;
mod moves;
mod nemesis;
mod oracle;
mod rng;
mod run;
mod schedule;
mod shape;
mod snapshot_scans;
mod tiering;
mod timers;
mod trace;
mod traffic;
mod transactions;
mod workload;
mod world;

pub use backup::gaps::back_up_across_a_gap;
pub use backup::promotions::take_bases_between_two_points;
pub use backup::{back_up, back_up_across_a_rollback};
pub use cluster::{
    Cluster, Delivery, DiskCopy, DiskDamage, Endpoint, Host, HostId, Network, NetworkConditions,
    Packet, Process,
};
pub use features::Features;
pub use nemesis::Fault;
pub use oracle::{CopyId, History, Judgement, OperationId, Violation};
pub use rng::SimRng;
pub use run::{
    Report, run, run_mixed, run_with, run_with_backups, run_with_follower,
    run_with_indexed_backups, run_with_moves, run_with_promotions, run_with_switch, run_with_tier,
};
pub use schedule::{Time, wall_clock};
pub use shape::{Ntp, Shape};
pub use traffic::Traffic;
pub use workload::{FOR_EVER, NARROW_STREAM, STREAM, TABLE};
pub use world::{CALL_TIMEOUT, CallId, World};
