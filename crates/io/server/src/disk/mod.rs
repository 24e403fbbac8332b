//! The threads that write, trim and check the files.

pub mod checkpointer;
pub mod flush_queue;
pub mod flusher;
pub mod gauges;
pub mod maintenance;
pub mod retention;
pub mod space;
pub mod wal_scrub;
