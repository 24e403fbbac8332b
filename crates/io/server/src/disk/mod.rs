//! The threads that write, trim and scrub the node's files, and that watch its limits. Workers give
//! them work through queues, and get the results as inputs in their inboxes.

mod ballast;
pub mod checkpointer;
mod event_flow;
pub mod flush_queue;
pub mod flusher;
pub mod gauges;
mod log_reserve;
pub mod maintenance;
pub mod quick_start;
pub mod quotas;
pub mod retention;
pub mod rewrite_room;
pub mod space;
mod sync_times;
pub mod wal_scrub;
