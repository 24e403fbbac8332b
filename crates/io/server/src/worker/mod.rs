//! The threads that run [`kore_node`]'s workers.
//!
//! - `event_loop` runs one thread's `task`s. Each task is a worker with its `driver` and its
//!   sockets.
//! - `pool`, `scaling` and `cores` choose how many threads there are, and where shards and threads
//!   run.
//! - `balancer` moves connections and partitions between shards.

pub mod balancer;
pub mod cores;
pub mod driver;
pub mod event_loop;
mod neighbours;
pub mod outgoing;
pub mod pool;
pub mod replay;
pub mod scaling;
pub mod task;
