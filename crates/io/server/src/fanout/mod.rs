//! Gets events to consumers.

pub mod backfill;
pub mod cold_cache;
pub mod cold_reader;
pub mod feed;
pub mod fetch;
pub mod follower_reads;
pub mod notifier;
pub mod pages;
pub mod pushes;
pub mod remote_read;
pub mod tail;
pub mod tail_cache;
