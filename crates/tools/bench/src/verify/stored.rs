//! The verifier's record of an acknowledged put.

use std::time::Duration;

use kore_model::{Instant, Row, Version};

use crate::job::fingerprint;

#[derive(Clone, Copy, Debug)]
pub struct Stored {
    pub version: Version,
    fingerprint: u64,
    /// It cannot expire before this.
    kept_until: Option<Instant>,
}

impl Stored {
    pub fn new(fingerprint: u64, version: Version, ttl: Option<Duration>, sent: Instant) -> Self {
        Self { version, fingerprint, kept_until: ttl.map(|ttl| sent + ttl) }
    }

    pub fn is(&self, row: &Row) -> bool {
        row.version == self.version
            && fingerprint(None, Some(&row.value)) == self.fingerprint
            && row.expires.is_some() == self.kept_until.is_some()
    }

    pub fn may_have_expired(&self, now: Instant) -> bool {
        self.kept_until.is_some_and(|until| until <= now)
    }
}
