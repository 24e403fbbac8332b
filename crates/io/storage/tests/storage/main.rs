//! Storage through its public interface, on disks that crash, rot and fill up.

mod background_work;
mod checkpoint_segments;
mod checkpoints;
mod compaction;
mod compression;
mod events;
mod failed_syncs;
mod full_deletions;
mod history;
mod holds;
mod identity;
mod interleaved;
mod log;
mod logged_sizes;
mod memory_disk;
mod read_errors;
mod real_disk;
mod spares;
mod wal_crashes;
mod wal_damage;
mod wal_errors;
mod wal_overlap;
mod wal_trimming;
