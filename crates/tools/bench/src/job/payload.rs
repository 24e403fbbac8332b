//! The bytes of an update.
//!
//! Values are random, so they do not compress. No key has a routing key, except a merchant's balance.

use std::array;
use std::io::Write as _;
use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use kore_model::{
    Add, Append, Batch, Catalog, Condition, Event, Expect, Instant, Key, Mutation, Name,
    PartitionId, Write,
};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Merchant, Order, STATES, STREAM, TABLE, TTL};

const KEY_BYTES: usize = 40;
const CLAIM_BYTES: usize = 60;
const STATUS_BYTES: usize = 200;
/// Key and value together.
pub const LASTING_BYTES: usize = 667;

/// Where the parts lie in an update's bytes.
const CLAIM_KEY: Range<usize> = 0..KEY_BYTES;
const STATUS_KEY: Range<usize> = CLAIM_KEY.end..CLAIM_KEY.end + KEY_BYTES;
const CLAIM: Range<usize> = STATUS_KEY.end..STATUS_KEY.end + CLAIM_BYTES;
const STATUS: Range<usize> = CLAIM.end..CLAIM.end + STATUS_BYTES;
const EVENT_AT: usize = STATUS.end;

/// What a key begins with.
type Kind = &'static [u8; 6];
const CLAIMS: Kind = b"claims";
const ORDERS: Kind = b"orders";
const STORES: Kind = b"stores";

/// Drawn afresh whatever the seed, so that no two runs share a key or a value, and several can
/// share a cluster. The generators of one run differ in its lowest bits, which are their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunId(pub u64);

impl RunId {
    pub const GENERATORS_MAX: u64 = 1 << 12;

    pub fn for_generator(self, generator: usize) -> Self {
        Self(self.0 - self.0 % Self::GENERATORS_MAX + generator as u64)
    }

    pub fn generator(self) -> usize {
        (self.0 % Self::GENERATORS_MAX) as usize
    }

    pub fn is_same_run(self, other: Self) -> bool {
        self.for_generator(0) == other.for_generator(0)
    }
}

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

/// One try at moving an order on, complete but for the version that it expects.
#[derive(Clone, Debug)]
pub struct Update {
    pub label: Label,
    pub status_ttl: Option<Duration>,
    pub payment: Option<Box<(Key, i64)>>,
    pub fingerprints: Fingerprints,
    /// All its keys and values, end to end.
    bytes: Bytes,
    /// Where the event's value ends and its key, which is last, begins.
    merchant_at: usize,
}

/// Taken while the bytes are in the cache, which they will have left when the answer comes.
#[derive(Clone, Copy, Debug)]
pub struct Fingerprints {
    pub claim: u64,
    pub status: u64,
    pub event: u64,
}

impl Payloads {
    /// `claim` is the number in its claim's key, which must be new.
    pub fn update(
        &self,
        order: &Order,
        claim: u64,
        intended: Instant,
        rng: &mut impl Rng,
    ) -> Update {
        let merchant_at = EVENT_AT + self.event_bytes;
        let mut bytes = Vec::with_capacity(merchant_at + KEY_BYTES);
        bytes.extend(key(CLAIMS, self.run, claim));
        bytes.extend(key(ORDERS, self.run, order.number));
        bytes.resize(merchant_at, 0);
        rng.fill_bytes(&mut bytes[CLAIM.start..]);
        write!(bytes, "{}", order.merchant).expect("a vector grows");

        let keys = [&bytes[CLAIM_KEY], &bytes[STATUS_KEY], &bytes[merchant_at..]];
        let partitions = keys.map(|key| self.catalog.partition_of_key(key));
        let label = Label { run: self.run, intended, partitions };
        label.write(&mut bytes[EVENT_AT..merchant_at]);
        let fingerprints = Fingerprints {
            claim: fingerprint(None, Some(&bytes[CLAIM])),
            status: fingerprint(None, Some(&bytes[STATUS])),
            event: fingerprint(Some(&bytes[merchant_at..]), Some(&bytes[EVENT_AT..merchant_at])),
        };
        let payment = || Box::new((self.balance_key(order.merchant), rng.random_range(1..=10_000)));
        Update {
            label,
            status_ttl: (order.state + 1 == STATES).then_some(TTL),
            payment: self.with_balance.then(payment),
            fingerprints,
            bytes: bytes.into(),
            merchant_at,
        }
    }

    /// Those that [`Self::update`] will put in its label.
    pub fn partitions(&self, order: &Order, claim: u64) -> [PartitionId; 3] {
        let merchant = order.merchant.to_string();
        [&key(CLAIMS, self.run, claim), &self.status_key_bytes(order), merchant.as_bytes()]
            .map(|key| self.catalog.partition_of_key(key))
    }

    pub fn status_key(&self, order: &Order) -> Key {
        in_table(self.status_key_bytes(order).to_vec())
    }

    pub fn status_key_bytes(&self, order: &Order) -> [u8; KEY_BYTES] {
        key(ORDERS, self.run, order.number)
    }

    pub fn hot_partition(&self) -> PartitionId {
        self.catalog.partition_of_key(Merchant::HOT.to_string().as_bytes())
    }

    /// All generators add to the same one.
    pub fn balance_key(&self, merchant: Merchant) -> Key {
        Key::new(TABLE, format!("balance/{:016x}", self.run.for_generator(0).0))
            .routed_by(merchant.to_string())
    }
}

impl Update {
    /// Where the claim is among the batch's conditions, and among its writes.
    pub const CLAIM: usize = 0;
    /// Likewise the status.
    pub const STATUS: usize = 1;

    pub fn batch(&self, status: Expect) -> Batch {
        let put = |key, value, ttl| Write { key, mutation: Mutation::Put { value, ttl } };
        let event =
            Append { stream: Name::new_static(STREAM), partition: None, event: self.event() };
        let batch = Batch {
            conditions: vec![
                Condition::Key { key: self.claim_key(), expect: Expect::Absent },
                Condition::Key { key: self.status_key(), expect: status },
            ],
            writes: vec![
                put(self.claim_key(), self.bytes.slice(CLAIM), Some(TTL)),
                put(self.status_key(), self.status(), self.status_ttl),
            ],
            events: vec![event],
            ..Batch::new()
        };
        match self.payment.as_deref() {
            Some((balance, amount)) => batch.add(balance.clone(), Add::unbounded(*amount)),
            None => batch,
        }
    }

    pub fn claim_key(&self) -> Key {
        in_table(self.bytes.slice(CLAIM_KEY))
    }

    pub fn status_key(&self) -> Key {
        in_table(self.bytes.slice(STATUS_KEY))
    }

    pub fn status(&self) -> Bytes {
        self.bytes.slice(STATUS)
    }

    fn event(&self) -> Event {
        Event::new(
            self.bytes.slice(self.merchant_at..),
            self.bytes.slice(EVENT_AT..self.merchant_at),
        )
    }
}

/// Stands for an event's key and value, or for a row's value.
pub fn fingerprint(key: Option<&[u8]>, value: Option<&[u8]>) -> u64 {
    // The value goes first, because a seed slows the hash of more than 240 bytes.
    xxh3_64_with_seed(key.unwrap_or_default(), xxh3_64(value.unwrap_or_default()))
}

/// The same in every run, so that preloading a cluster twice does not double its table.
pub fn lasting_key(number: u64) -> Key {
    in_table(key(STORES, RunId(0), number).to_vec())
}

/// It opens with `salt`, and the rest follows from that and the key, so anyone can check it.
pub fn lasting_value(key: &Key, salt: u64) -> Vec<u8> {
    let mut value = vec![0; LASTING_BYTES - KEY_BYTES];
    let (opening, rest) = value.split_at_mut(size_of::<u64>());
    opening.copy_from_slice(&salt.to_le_bytes());
    SmallRng::seed_from_u64(xxh3_64_with_seed(&key.bytes, salt)).fill_bytes(rest);
    value
}

pub fn is_lasting_value(key: &Key, value: &[u8]) -> bool {
    value.first_chunk().is_some_and(|&salt| value == lasting_value(key, u64::from_le_bytes(salt)))
}

/// As in `orders/<run>/<number>`, in hexadecimal.
fn key(kind: Kind, run: RunId, number: u64) -> [u8; KEY_BYTES] {
    let hex = |number: u64| -> [u8; 16] {
        array::from_fn(|place| b"0123456789abcdef"[(number >> (60 - 4 * place)) as usize % 16])
    };
    let mut key = [b'/'; KEY_BYTES];
    key[..6].copy_from_slice(kind);
    key[7..23].copy_from_slice(&hex(run.0));
    key[24..].copy_from_slice(&hex(number));
    key
}

fn in_table(key: impl Into<Bytes>) -> Key {
    Key::new(Name::new_static(TABLE), key)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn update(state: u8) -> Update {
        let catalog = Catalog::new(512);
        let payloads = Payloads { run: RunId(7), catalog, event_bytes: 300, with_balance: true };
        let order = Order {
            number: 1,
            merchant: Merchant(42),
            heat: crate::job::Heat::Other,
            state,
            status: None,
            offset: None,
        };
        let update = payloads.update(&order, 3, Instant(5), &mut rand::rng());
        assert_eq!(update.label.partitions, payloads.partitions(&order, 3));
        update
    }

    #[test]
    fn sizes_are_the_jobs() {
        let Batch { writes, events, .. } = update(0).batch(Expect::Absent);
        let sizes = [Update::CLAIM, Update::STATUS].map(|part| match &writes[part] {
            Write { key, mutation: Mutation::Put { value, .. } } => (key.bytes.len(), value.len()),
            other => panic!("{other:?}"),
        });
        assert_eq!(sizes, [(40, 60), (40, 200)]);
        assert_eq!(events[0].event.value.as_ref().unwrap().len(), 300);
        assert_eq!(lasting_key(9).bytes.len() + lasting_value(&lasting_key(9), 0).len(), 667);
    }

    #[test]
    fn keys_say_what_they_are() {
        assert_eq!(update(0).status_key().bytes, "orders/0000000000000007/0000000000000001");
        assert_eq!(update(0).event().key.unwrap(), "merchant-42");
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
        let update = update(0);
        let (event, Update { label, payment, .. }) = (update.event(), update);
        assert_eq!(Label::read(&event.value.unwrap()), Some(label));
        let (balance, _) = *payment.unwrap();
        assert_eq!(Catalog::new(512).partition_of_row(&balance), label.partitions[2]);
    }
}
