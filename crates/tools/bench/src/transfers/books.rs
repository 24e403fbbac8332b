//! Checks the accounts' balances against the acknowledged transfers. Pure.
//!
//! - A get finds a whole value, no overdraft, and no older a version than was seen before it began.
//! - Read at one instant, the balances add up to what they opened with.
//! - In the end each has moved by exactly its acknowledged transfers, and the stream holds exactly
//!   their events, where they were said to be.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};

use bytes::Bytes;
use kore_client::ConsumerRecord;
use kore_model::{Event, EventOffset, Key, Name, Receipt, Row, Version, WriteResult};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::job::TABLE;
use crate::verify::{Findings, Violation};

/// Beyond these, reading every account at one instant would be more of the load than a check on it.
const SNAPSHOT_ACCOUNTS_MAX: usize = 256;
const SNAPSHOT_BYTES_MAX: usize = 1 << 20;

/// What the accounts and their stream must hold.
#[derive(Debug)]
pub struct Books {
    accounts: Vec<Account>,
    pub opening_balance: i64,
    value_bytes: usize,
    /// The sum of the acknowledged events' hashes, less those of the events read back.
    unmatched: AtomicU64,
    findings: Mutex<Findings>,
}

#[derive(Debug, Default)]
struct Account {
    moved: AtomicI64,
    newest: AtomicU64,
}

/// An account, and what one transfer adds to it.
pub type Leg = (usize, i64);

impl Books {
    pub fn new(accounts: usize, opening_balance: i64, value_bytes: usize) -> Self {
        let accounts = (0..accounts).map(|_| Account::default()).collect();
        Self {
            accounts,
            opening_balance,
            value_bytes,
            unmatched: AtomicU64::new(0),
            findings: Mutex::default(),
        }
    }

    pub fn key(account: usize) -> Key {
        Key::new(Name::new_static(TABLE), format!("account/{account}"))
    }

    pub fn accounts(&self) -> Range<usize> {
        0..self.accounts.len()
    }

    pub fn fit_one_batch(&self) -> bool {
        let count = self.accounts.len();
        count <= SNAPSHOT_ACCOUNTS_MAX && count * self.value_bytes <= SNAPSHOT_BYTES_MAX
    }

    /// The balance in decimal. Any padding comes after a space, and follows from the two numbers.
    pub fn value(&self, account: usize, balance: i64) -> Bytes {
        let mut value = balance.to_string().into_bytes();
        let digits = value.len();
        if self.value_bytes > digits {
            value.resize(self.value_bytes, b' ');
            let seed = (account as u64) << 32 ^ balance as u64;
            SmallRng::seed_from_u64(seed).fill_bytes(&mut value[digits + 1..]);
        }
        value.into()
    }

    /// What a get that begins now must find, at the least.
    pub fn newest(&self, account: usize) -> Version {
        Version(self.accounts[account].newest.load(Relaxed))
    }

    /// Returns the balance, unless the answer is wrong.
    pub fn read(&self, account: usize, newest: Version, found: Option<&Row>) -> Option<i64> {
        let key = || format!("account/{account}");
        let Some(row) = found.filter(|row| row.version >= newest) else {
            let found = found.map(|row| row.version);
            self.flag(Violation::WrongVersion { key: key(), expected: Some(newest), found });
            return None;
        };
        self.accounts[account].newest.fetch_max(row.version.0, Relaxed);
        let digits = row.value.split(|&byte| byte == b' ').next().unwrap_or_default();
        let balance = str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok());
        let balance = balance.filter(|&it| it >= 0 && self.value(account, it) == row.value);
        if balance.is_none() {
            self.flag(Violation::WrongValue { key: key() });
        }
        balance
    }

    pub fn committed(&self, legs: &[Leg], event: &Event, receipt: &Receipt) {
        let ([placed], true) = (&receipt.events[..], receipt.writes.len() == legs.len()) else {
            return self.flag(Violation::WrongReceipt { receipt: format!("{receipt:?}") });
        };
        self.unmatched.fetch_add(hash(*placed, event), Relaxed);
        for (&(account, delta), written) in legs.iter().zip(&receipt.writes) {
            self.accounts[account].moved.fetch_add(delta, Relaxed);
            if let WriteResult::Version(version) | WriteResult::Counter { version, .. } = written {
                self.accounts[account].newest.fetch_max(version.0, Relaxed);
            }
        }
    }

    /// Takes every account, as read at one instant.
    pub fn snapshot(&self, rows: &[Option<Row>]) {
        let read = |(account, row): (_, &Option<Row>)| self.read(account, Version(0), row.as_ref());
        let total: Option<i64> = self.accounts().zip(rows).map(read).sum();
        let expected = self.opening_balance * self.accounts.len() as i64;
        if let Some(found) = total.filter(|&total| total != expected) {
            self.flag(Violation::WrongSum { of: "all accounts".into(), expected, found });
        }
    }

    /// Takes an account once every transfer has ended.
    pub fn closing(&self, account: usize, found: Option<&Row>) {
        let expected = self.opening_balance + self.accounts[account].moved.load(Relaxed);
        let found = self.read(account, self.newest(account), found);
        if let Some(found) = found.filter(|&found| found != expected && self.is_settled()) {
            self.flag(Violation::WrongSum { of: format!("account {account}"), expected, found });
        }
    }

    pub fn delivered(&self, ConsumerRecord { partition, record }: &ConsumerRecord) {
        let placed = EventOffset { partition: *partition, offset: record.offset };
        self.unmatched.fetch_sub(hash(placed, &record.event), Relaxed);
    }

    /// Once the whole stream has been delivered.
    pub fn close(&self) {
        if self.unmatched.load(Relaxed) != 0 && self.is_settled() {
            self.flag(Violation::WrongEvents);
        }
    }

    /// A transfer's outcome will never be known, so no sum can be.
    pub fn unsettled(&self) {
        self.findings.lock().unchecked += 1;
    }

    pub fn flag(&self, violation: Violation) {
        self.findings.lock().flag(violation);
    }

    pub fn findings(&self) -> Findings {
        self.findings.lock().clone()
    }

    fn is_settled(&self) -> bool {
        self.findings.lock().unchecked == 0
    }
}

fn hash(EventOffset { partition, offset }: EventOffset, event: &Event) -> u64 {
    let place = u64::from(partition.0) << 48 ^ offset.0;
    xxh3_64_with_seed(event.value.as_deref().unwrap_or_default(), place)
}

#[cfg(test)]
mod tests {
    use kore_model::{Offset, StreamPartition};

    use super::*;

    /// Books in which account 0 has paid 5 to account 1, and both are at version 7.
    fn after_a_transfer() -> Books {
        let (books, placed) = (
            Books::new(2, 1000, 40),
            EventOffset { partition: StreamPartition(0), offset: Offset(0) },
        );
        let writes = vec![WriteResult::Version(Version(7)); 2];
        let receipt = Receipt { reads: Vec::new(), writes, events: vec![placed] };
        books.committed(&[(0, -5), (1, 5)], &Event::new("key", "value"), &receipt);
        books
    }

    fn row(books: &Books, account: usize, moved: i64, version: u64) -> Option<Row> {
        let value = books.value(account, books.opening_balance + moved);
        Some(Row { value, version: Version(version), expires: None })
    }

    #[test]
    fn right_answers_pass() {
        let books = after_a_transfer();
        books.snapshot(&[row(&books, 0, -5, 7), row(&books, 1, 5, 7)]);
        books.closing(0, row(&books, 0, -5, 7).as_ref());
        assert!(books.findings().is_verified());
    }

    #[test]
    fn each_wrong_answer_is_caught() {
        let half_a_batch = |it: &Books| it.snapshot(&[row(it, 0, -5, 7), row(it, 1, 0, 1)]);
        let applied_twice = |it: &Books| it.closing(0, row(it, 0, -10, 8).as_ref());
        let stale = |it: &Books| _ = it.read(0, it.newest(0), row(it, 0, 0, 6).as_ref());
        let anothers = |it: &Books| _ = it.read(0, it.newest(0), row(it, 1, -5, 7).as_ref());
        let lost_event = Books::close;
        for answer in [half_a_batch, applied_twice, stale, anothers, lost_event] {
            let books = after_a_transfer();
            answer(&books);
            assert_eq!(books.findings().violations, 1);
        }
    }
}
