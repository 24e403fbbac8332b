//! What is remembered of an acknowledged put.

use std::time::Duration;

use kore_model::{Instant, Row, Version};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy, Debug)]
pub struct Stored {
    pub version: Version,
    hash: u64,
    /// It cannot expire before this.
    kept_until: Option<Instant>,
}

impl Stored {
    pub fn new(value: &[u8], version: Version, ttl: Option<Duration>, sent: Instant) -> Self {
        Self { version, hash: xxh3_64(value), kept_until: ttl.map(|ttl| sent + ttl) }
    }

    pub fn is(&self, row: &Row) -> bool {
        row.version == self.version
            && xxh3_64(&row.value) == self.hash
            && row.expires.is_some() == self.kept_until.is_some()
    }

    pub fn may_have_expired(&self, now: Instant) -> bool {
        self.kept_until.is_some_and(|until| until <= now)
    }
}
