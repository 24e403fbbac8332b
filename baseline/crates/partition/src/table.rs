//! One table's rows on one partition, and when they expire.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use bytes::Bytes;
use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, HashTable};
use kore_model::{Row, Timestamp, Version};

#[derive(Clone, Debug, Default)]
pub(crate) struct Table {
    rows: HashTable<PackedRow>,
    /// Seeded at random against crafted keys, so the order of `rows` must never show.
    hasher: DefaultHashBuilder,
    /// The hash of each row that has a TTL. No two rows of a partition share a version.
    expiries: BTreeMap<(Timestamp, Version), u64>,
}

/// Version, expiry, key length, key and value in one allocation, as memory goes by the row.
#[derive(Clone, Debug)]
pub(crate) struct PackedRow(Box<[u8]>);

const HEADER_BYTES: usize = 8 + 8 + 2;

impl PackedRow {
    pub fn new(key: &[u8], value: &[u8], version: Version, expires: Option<Timestamp>) -> Self {
        let key_len = u16::try_from(key.len()).expect("keys are validated");
        let expires = expires.map_or(0, |time| time.0);
        let parts: [&[u8]; 5] =
            [&version.0.to_le_bytes(), &expires.to_le_bytes(), &key_len.to_le_bytes(), key, value];
        Self(parts.concat().into())
    }

    pub fn version(&self) -> Version {
        Version(u64::from_le_bytes(self.field(0)))
    }

    pub fn expires(&self) -> Option<Timestamp> {
        Some(u64::from_le_bytes(self.field(8))).filter(|&time| time != 0).map(Timestamp)
    }

    pub fn value(&self) -> &[u8] {
        &self.0[self.key_end()..]
    }

    pub fn unpack(&self) -> Row {
        let value = Bytes::copy_from_slice(self.value());
        Row { value, version: self.version(), expires: self.expires() }
    }

    fn key(&self) -> &[u8] {
        &self.0[HEADER_BYTES..self.key_end()]
    }

    fn key_end(&self) -> usize {
        HEADER_BYTES + usize::from(u16::from_le_bytes(self.field(16)))
    }

    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        *self.0[at..].first_chunk().expect("a row has a header")
    }

    fn expiry(&self) -> Option<(Timestamp, Version)> {
        Some((self.expires()?, self.version()))
    }
}

impl Table {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn get(&self, key: &[u8]) -> Option<&PackedRow> {
        self.rows.find(self.hasher.hash_one(key), |row| row.key() == key)
    }

    pub fn put(&mut self, row: PackedRow) {
        let hash = self.hasher.hash_one(row.key());
        self.expiries.extend(row.expiry().map(|expiry| (expiry, hash)));
        let rehash = |row: &PackedRow| self.hasher.hash_one(row.key());
        match self.rows.entry(hash, |old| old.key() == row.key(), rehash) {
            Entry::Occupied(mut entry) => {
                let old = std::mem::replace(entry.get_mut(), row);
                self.forget_expiry(&old);
            }
            Entry::Vacant(entry) => drop(entry.insert(row)),
        }
    }

    pub fn delete(&mut self, key: &[u8]) {
        if let Ok(entry) = self.rows.find_entry(self.hasher.hash_one(key), |row| row.key() == key) {
            let (old, _) = entry.remove();
            self.forget_expiry(&old);
        }
    }

    /// The keys whose time has come by `now`, oldest first.
    pub fn expired(&self, now: Timestamp) -> impl Iterator<Item = &[u8]> {
        self.expiries.range(..=(now, Version(u64::MAX))).map(|(&(_, version), &hash)| {
            let row = self.rows.find(hash, |row| row.version() == version);
            row.expect("an expiry belongs to a row").key()
        })
    }

    fn forget_expiry(&mut self, row: &PackedRow) {
        if let Some(expiry) = row.expiry() {
            self.expiries.remove(&expiry);
        }
    }
}
