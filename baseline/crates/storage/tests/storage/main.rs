//! Storage through its public interface, on disks that crash, rot and fill up.

mod events;
mod identity;
mod log;
mod memory_disk;
mod real_disk;
mod wal_crashes;
mod wal_damage;
mod wal_errors;
