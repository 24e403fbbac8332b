//! The bytes of an update.
//!
//! Values are random, so they do not compress. No key has a `{tag}`, except a merchant's balance.

use std::io::Write;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use kore_model::{Add, Batch, Catalog, Change, Event, Expect, Instant, Key, Name, PartitionId};
use rand::Rng;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Merchant, Order, STATES, STREAM, TABLE, TTL};

const KEY_BYTES: usize = 40;
const CLAIM_BYTES: usize = 60;
const STATUS_BYTES: usize = 200;
/// Key and value together.
pub const LASTING_BYTES: usize = 667;

/// Drawn afresh whatever the seed, so that no two runs share a key or a value, and several can
/// share a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunId(pub u64);

/// The start of each event's value, from which a consumer times it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub run: RunId,
    pub intended: Instant,
    /// Of the claim, the status and the event.
    pub partitions: [PartitionId; 3],
}

impl Label {
    pub const BYTES: usize = 28;

    fn write(&self, mut out: &mut [u8]) {
        out.put_u64(self.run.0);
        out.put_u64(self.intended.0);
        self.partitions.iter().for_each(|partition| out.put_u32(partition.0));
    }

    pub fn read(value: &[u8]) -> Option<Self> {
        let mut bytes = value.get(..Self::BYTES)?;
        let (run, intended) = (RunId(bytes.get_u64()), Instant(bytes.get_u64()));
        Some(Self { run, intended, partitions: [(); 3].map(|()| PartitionId(bytes.get_u32())) })
    }
}

/// Makes one run's updates.
#[derive(Debug)]
pub struct Payloads {
    pub run: RunId,
    pub catalog: Catalog,
    pub event_bytes: usize,
    pub with_balance: bool,
}

/// One try at moving an order on, complete but for the version that its read will find.
#[derive(Clone, Debug)]
pub struct Update {
    pub label: Label,
    pub claim_key: Key,
    pub claim: Bytes,
    pub status_key: Key,
    pub status: Bytes,
    pub status_ttl: Option<Duration>,
    pub event: Event,
    pub payment: Option<(Key, i64)>,
}

impl Payloads {
    pub fn update(&self, order: &Order, intended: Instant, rng: &mut impl Rng) -> Update {
        let claim_key = key("claim", self.run, rng.random());
        let status_key = self.status_key(order);
        let merchant = order.merchant.name();
        let keys = [&claim_key.bytes, &status_key.bytes, merchant.as_bytes()];
        let partitions = keys.map(|key| self.catalog.partition_of_key(key));
        let label = Label { run: self.run, intended, partitions };

        let mut values = vec![0; self.event_bytes + CLAIM_BYTES + STATUS_BYTES];
        rng.fill_bytes(&mut values);
        label.write(&mut values);
        let mut values = Bytes::from(values);
        let payment = || (self.balance_key(order.merchant), rng.random_range(1..=10_000));
        Update {
            label,
            event: Event::new(merchant, values.split_to(self.event_bytes)),
            claim_key,
            claim: values.split_to(CLAIM_BYTES),
            status_key,
            status: values,
            status_ttl: (order.state + 1 == STATES).then_some(TTL),
            payment: self.with_balance.then(payment),
        }
    }

    pub fn status_key(&self, order: &Order) -> Key {
        key("order", self.run, order.number)
    }

    pub fn balance_key(&self, merchant: Merchant) -> Key {
        Key::new(TABLE, format!("balance/{:016x}/{{{}}}", self.run.0, merchant.name()))
    }
}

impl Update {
    /// Where the claim is among the batch's conditions, and among its writes.
    pub const CLAIM: usize = 0;
    /// Likewise the status.
    pub const STATUS: usize = 1;

    pub fn batch(&self, status: Expect) -> Batch {
        let put_status = Change::Put { value: self.status.clone(), ttl: self.status_ttl };
        let batch = Batch::new()
            .expect(self.claim_key.clone(), Expect::Absent)
            .put_with_ttl(self.claim_key.clone(), self.claim.clone(), TTL)
            .expect(self.status_key.clone(), status)
            .write(self.status_key.clone(), put_status)
            .append(Name::new_static(STREAM), self.event.clone());
        match &self.payment {
            Some((balance, amount)) => batch.add(balance.clone(), Add::unbounded(*amount)),
            None => batch,
        }
    }

    pub fn fingerprint(&self) -> u64 {
        fingerprint(self.event.key.as_deref(), self.event.value.as_deref())
    }
}

/// Stands for an event's key and value.
pub fn fingerprint(key: Option<&[u8]>, value: Option<&[u8]>) -> u64 {
    xxh3_64_with_seed(value.unwrap_or_default(), xxh3_64(key.unwrap_or_default()))
}

/// The same in every run, so that preloading a cluster twice does not double its table.
pub fn lasting_key(number: u64) -> Key {
    key("store", RunId(0), number)
}

pub fn lasting_value(rng: &mut impl Rng) -> Vec<u8> {
    let mut value = vec![0; LASTING_BYTES - KEY_BYTES];
    rng.fill_bytes(&mut value);
    value
}

fn key(kind: &str, run: RunId, number: u64) -> Key {
    let mut bytes = Vec::with_capacity(KEY_BYTES);
    write!(bytes, "{kind}s/{:016x}/{number:016x}", run.0).expect("a vector grows");
    Key::new(Name::new_static(TABLE), bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn update(state: u8) -> Update {
        let catalog = Catalog::new(512);
        let payloads = Payloads { run: RunId(7), catalog, event_bytes: 300, with_balance: true };
        let order = Order { number: 1, merchant: Merchant(42), state, status: None, offset: None };
        payloads.update(&order, Instant(5), &mut rand::rng())
    }

    #[test]
    fn sizes_are_the_jobs() {
        let update = update(0);
        assert_eq!((update.claim_key.bytes.len(), update.claim.len()), (40, 60));
        assert_eq!((update.status.len(), update.event.value.unwrap().len()), (200, 300));
        assert_eq!(lasting_key(9).bytes.len() + lasting_value(&mut rand::rng()).len(), 667);
    }

    #[test]
    fn only_the_last_status_expires() {
        assert_eq!(
            [0, 1, 2, 3].map(|state| update(state).status_ttl),
            [None, None, None, Some(TTL)]
        );
    }

    #[test]
    fn an_event_carries_its_label_and_shares_a_partition_with_the_balance() {
        let Update { label, event, payment, .. } = update(0);
        assert_eq!(Label::read(&event.value.unwrap()), Some(label));
        let (balance, _) = payment.unwrap();
        assert_eq!(Catalog::new(512).partition_of_key(&balance.bytes), label.partitions[2]);
    }
}
