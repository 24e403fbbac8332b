//! The buckets of request IDs, by their keys. Nearly every lookup is for the newest, which needs no hash.

use std::ops::Index;

use hashbrown::HashMap;

use super::{BucketKey, TimeBucket};
use crate::Unordered;

#[derive(Clone, Debug, Default)]
pub(super) struct Buckets {
    /// The bucket that was added last, unless it has been removed.
    newest: Option<(BucketKey, TimeBucket)>,
    older: Unordered<HashMap<BucketKey, TimeBucket>>,
}

impl Buckets {
    #[inline(always)]
    pub fn get(&self, key: &BucketKey) -> Option<&TimeBucket> {
        match &self.newest {
            Some((newest, bucket)) if newest == key => Some(bucket),
            _ => get(&self.older, *key),
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: &BucketKey) -> Option<&mut TimeBucket> {
        match &mut self.newest {
            Some((newest, bucket)) if newest == key => Some(bucket),
            _ => get_mut(&mut self.older, *key),
        }
    }

    /// Adds a bucket whose key has none.
    pub fn insert(&mut self, key: BucketKey, bucket: TimeBucket) {
        self.older.extend(self.newest.replace((key, bucket)));
    }

    pub fn remove(&mut self, key: &BucketKey) -> Option<TimeBucket> {
        let newest = self.newest.take_if(|(newest, _)| newest == key);
        newest.map(|(_, bucket)| bucket).or_else(|| self.older.remove(key))
    }

    /// The buckets in no order.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut TimeBucket> {
        self.older.values_mut().chain(self.newest.as_mut().map(|(_, bucket)| bucket))
    }
}

#[inline(never)]
fn get(buckets: &HashMap<BucketKey, TimeBucket>, key: BucketKey) -> Option<&TimeBucket> {
    buckets.get(&key)
}

#[inline(never)]
fn get_mut(
    buckets: &mut HashMap<BucketKey, TimeBucket>,
    key: BucketKey,
) -> Option<&mut TimeBucket> {
    buckets.get_mut(&key)
}

impl Index<&BucketKey> for Buckets {
    type Output = TimeBucket;

    fn index(&self, key: &BucketKey) -> &TimeBucket {
        self.get(key).expect("the bucket exists")
    }
}
