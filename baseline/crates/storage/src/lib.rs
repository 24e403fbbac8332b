//! What a node keeps in its data directory: its [`identity`], the write-ahead log ([`Wal`]) and
//! committed events ([`EventStore`]). `docs/storage.md` gives the formats.
//!
//! Everything here is synchronous, has no thread or clock of its own, and touches files only
//! through [`Disk`]. So the server runs it on a [`RealDisk`], and the simulator runs the same
//! code on a [`MemoryDisk`].

mod disk;
mod error;
mod events;
pub mod identity;
mod seal;
mod twin;
mod wal;

pub use disk::{Disk, File, MemoryDisk, RealDisk};
pub use error::{Error, Result};
pub use events::{EventStore, EventStoreConfig, Fetched};
pub use wal::{Health, Preparer, Replay, Wal, WalConfig, WalReader};
