//! What a node keeps in its data directory: its [`identity`], the write-ahead log ([`Wal`]),
//! [`Checkpoints`] and committed events ([`EventStore`]). `crates/io/storage/README.md` gives the formats.
//!
//! Everything here is synchronous, has no thread or clock of its own, and touches files only
//! through [`Disk`]. So the server runs it on a [`RealDisk`], and the simulator runs the same
//! code on a [`MemoryDisk`].

mod checkpoints;
mod checksummed;
mod disk;
pub mod epochs;
mod error;
mod events;
mod file_number;
pub mod identity;
mod mirrored;
mod owner;
mod wal;

pub use checkpoints::{CheckpointPosition, Checkpoints};
pub use checksummed::FORMAT;
pub use disk::{
    BadSector, Disk, File, MayDiscard, MemoryDisk, RealDisk, WrittenBytes, create_private_directory,
};
pub use error::{Error, Result};
pub use events::{
    CompactionPass, EventLookup, EventStore, EventStoreConfig, Evictable, FetchedEvents, Hole,
    LocalLimits, ObjectList, ReadMiss, RetentionPlan, StoreTime, StreamLimits,
};
pub use owner::FileOwner;
pub use wal::{Flush, Wal, WalConfig, WalHealth, WalPreallocator, WalReader, WalReplay};
