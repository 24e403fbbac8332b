//! The threads that run workers.

pub mod balancer;
pub mod cores;
pub mod driver;
pub mod event_loop;
pub mod outgoing;
pub mod pool;
pub mod replay;
pub mod scaling;
pub mod task;
