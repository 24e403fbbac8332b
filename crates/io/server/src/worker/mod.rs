//! The threads that run [`kore_node`]'s workers.
//!
//! - `event_loop` is a worker's thread, and `ticker` its timer. `gathering` decides when one
//!   thread runs all the shards.
//! - `task` is one iteration of a worker, with its `driver`, its sockets and its `outgoing` buffers.
//! - `cores` gives each busy shard a core to itself.
//! - `balancer` moves connections and Raft groups between shards.

pub mod balancer;
pub mod cores;
pub mod driver;
pub mod event_loop;
mod gathering;
pub mod outgoing;
pub mod replay;
pub mod task;
mod ticker;
