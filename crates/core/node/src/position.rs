//! Places in the node's write-ahead log (WAL).

use std::ops::Add;

use serde::{Deserialize, Serialize};

/// A byte's place in the node's WAL. Positions only rise, but there are gaps between chunks.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct WalPosition(pub u64);

/// A range of bytes in the write-ahead log, inside one chunk. A chunk's bytes have consecutive
/// positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WalSpan {
    pub position: WalPosition,
    pub len: u32,
}

impl Add<u64> for WalPosition {
    type Output = Self;

    fn add(self, bytes: u64) -> Self {
        Self(self.0 + bytes)
    }
}
