//! The parts of objects that have been read, or are being read, within a bound in bytes.
//!
//! A reader's own request always gets room. A read ahead gets only room that no reader is about to
//! use. So with more readers than the cache can serve, they stop reading ahead, and do not evict
//! each other's chunks before those are read.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::{Duration, Instant};

/// A part counts as at least this large, which keeps the search for one to evict short.
const BYTES_MIN: u64 = 64 << 10;
/// A part that has waited this long for its reader is taken to be abandoned.
const ABANDONED_AFTER: Duration = Duration::from_secs(5);

/// Parts by their keys. Objects never change, so no part is ever stale.
#[derive(Debug)]
pub struct PartCache<K, T> {
    parts: HashMap<K, Part<T>>,
    free_bytes: i64,
}

#[derive(Debug)]
struct Part<T> {
    value: T,
    bytes: i64,
    last_used: Instant,
    /// A reader has reached its end.
    is_read: bool,
}

impl<K: Copy + Eq + Hash, T: Clone> PartCache<K, T> {
    pub fn new(bytes: u64) -> Self {
        Self { parts: HashMap::new(), free_bytes: bytes as i64 }
    }

    /// Returns the part, or else the result of `start`, which is kept. With `is_ahead`, it returns
    /// `None` if there is no room to spare.
    pub fn get(
        &mut self,
        key: K,
        bytes: u64,
        is_ahead: bool,
        now: Instant,
        start: impl FnOnce() -> Option<T>,
    ) -> Option<T> {
        if let Some(part) = self.parts.get_mut(&key) {
            part.last_used = now;
            return Some(part.value.clone());
        }
        let bytes = bytes.max(BYTES_MIN) as i64;
        let is_wanted = |it: &Part<T>| !it.is_read && now < it.last_used + ABANDONED_AFTER;
        while self.free_bytes < bytes
            && let Some((&oldest, part)) =
                self.parts.iter().min_by_key(|(_, it)| (is_wanted(it), it.last_used))
        {
            if is_ahead && is_wanted(part) {
                return None;
            }
            self.remove(oldest);
        }
        let value = start()?;
        self.free_bytes -= bytes;
        let part = Part { value: value.clone(), bytes, last_used: now, is_read: false };
        self.parts.insert(key, part);
        Some(value)
    }

    pub fn mark_read(&mut self, key: K) {
        self.parts.entry(key).and_modify(|part| part.is_read = true);
    }

    pub fn remove(&mut self, key: K) {
        self.free_bytes += self.parts.remove(&key).map_or(0, |part| part.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_ahead_evicts_only_what_has_been_read_or_abandoned() {
        let (mut cache, now) = (PartCache::new(2 * BYTES_MIN), Instant::now());
        let ahead =
            |cache: &mut PartCache<_, _>, key, now| cache.get(key, 1, true, now, || Some(key));
        assert_eq!([1, 2, 3].map(|key| ahead(&mut cache, key, now)), [Some(1), Some(2), None]);
        cache.mark_read(2);
        assert_eq!([3, 4].map(|key| ahead(&mut cache, key, now)), [Some(3), None]);
        assert_eq!(cache.get(4, 1, false, now, || Some(4)), Some(4));
        assert_eq!(ahead(&mut cache, 5, now + ABANDONED_AFTER), Some(5));
        assert_eq!(cache.parts.len(), 2);
    }
}
