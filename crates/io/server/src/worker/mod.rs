//! The threads that run workers.

pub mod balance;
pub mod cores;
pub mod driver;
pub mod event_loop;
pub mod outgoing;
pub mod pool;
pub mod replay;
pub mod scaling;
pub mod task;
