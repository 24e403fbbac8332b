//! Checks every answer while the load runs. Pure: it is told what was seen, and when.
//!
//! - Its memory follows the work in flight, not the length of the run.
//! - What it cannot judge is counted as unchecked, never passed: such a run is not verified.

mod ledger;
mod stored;
#[cfg(test)]
mod tests;
mod violation;

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use kore_model::{Instant, Offset, Placed, Receipt, Row, StreamPartition, Version, Written};
use parking_lot::Mutex;
use serde::Serialize;

use self::ledger::Ledger;
pub use self::stored::Stored;
pub use self::violation::Violation;
use crate::job::{MERCHANTS, Merchant, Order, TTL, Update};

/// An event and its acknowledgement must meet within this long. It is longer than anyone tries
/// to settle an unknown outcome.
const PATIENCE: Duration = Duration::from_secs(90);
const EXAMPLES_KEPT: usize = 10;

#[derive(Debug)]
pub struct Verifier {
    /// By stream partition.
    ledgers: Vec<Mutex<Ledger>>,
    /// By merchant: the sum of its acknowledged payments.
    balances: Vec<AtomicI64>,
    findings: Mutex<Findings>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    pub violations: u64,
    /// The first few of them.
    pub examples: Vec<Violation>,
    /// Checks that could not be made, as the cluster did not answer in time.
    pub unchecked: u64,
}

/// An event as a consumer got it.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub offset: Offset,
    /// `None` if another run wrote it.
    pub fingerprint: Option<u64>,
}

impl Findings {
    pub fn is_verified(&self) -> bool {
        self.violations == 0 && self.unchecked == 0
    }
}

impl Verifier {
    /// `starts` has, for each stream partition, the offset from which all groups read.
    pub fn new(starts: &[Offset], groups: usize) -> Self {
        let ledger = |(number, &start)| Ledger::new(StreamPartition(number), start, groups);
        Self {
            ledgers: (0..).zip(starts).map(ledger).map(Mutex::new).collect(),
            balances: (0..MERCHANTS).map(|_| AtomicI64::new(0)).collect(),
            findings: Mutex::default(),
        }
    }

    /// A get of a key with one writer must find that writer's last acknowledged put. Returns
    /// whether it did.
    pub fn read(&self, key: &[u8], put: Option<Stored>, found: Option<&Row>, now: Instant) -> bool {
        let (expected, version) = (put.map(|put| put.version), found.map(|row| row.version));
        let key = || key.escape_ascii().to_string();
        match (put, found) {
            (None, None) => return true,
            (Some(put), Some(row)) if put.is(row) => return true,
            (Some(put), None) if put.may_have_expired(now) => self.unchecked(),
            _ if version == expected => self.flag(Violation::WrongValue { key: key() }),
            _ => self.flag(Violation::WrongVersion { key: key(), expected, found: version }),
        }
        false
    }

    /// Takes note of an update that was first sent at `sent`, and moves its order on. Returns the
    /// claim that should now be stored.
    pub fn committed(
        &self,
        order: &mut Order,
        update: &Update,
        receipt: &Receipt,
        sent: Instant,
        now: Instant,
    ) -> Option<Stored> {
        let Some((claim, status, placed)) = parts(update, receipt) else {
            self.flag(Violation::WrongReceipt { receipt: format!("{receipt:?}") });
            return None;
        };
        let Placed { partition, offset } = placed;
        if let Some(earlier) = order.offset.filter(|&earlier| earlier >= offset) {
            self.flag(Violation::Reordered { partition, offset, earlier });
        }
        if let Some(earlier) = order.status.map(|put| put.version).filter(|&was| was >= status) {
            self.flag(Violation::VersionFell { order: order.number, earlier, later: status });
        }
        let noted = self.ledger(partition).lock().acknowledged(offset, update.fingerprint(), now);
        noted.unwrap_or_else(|violation| self.flag(violation));
        if let Some((_, amount)) = update.payment {
            self.balances[order.merchant.0 as usize].fetch_add(amount, Ordering::Relaxed);
        }
        order.state += 1;
        order.offset = Some(offset);
        order.status = Some(Stored::new(&update.status, status, update.status_ttl, sent));
        Some(Stored::new(&update.claim, claim, Some(TTL), sent))
    }

    /// The update's outcome will never be known, so its event may turn up or not.
    pub fn unsettled(&self, update: &Update) {
        self.ledger(partition_of(update)).lock().excuse(update.fingerprint());
        self.unchecked();
    }

    pub fn delivered(
        &self,
        group: usize,
        partition: StreamPartition,
        delivery: Delivery,
        now: Instant,
    ) {
        let noted = self.ledger(partition).lock().delivered(group, delivery, now);
        noted.unwrap_or_else(|violation| self.flag(violation));
    }

    /// Whether every group has been given every event below these offsets.
    pub fn has_read_to(&self, ends: &[Offset]) -> bool {
        self.ledgers.iter().zip(ends).all(|(ledger, &end)| ledger.lock().read_to() >= end)
    }

    /// Judges, and forgets, what has waited too long for its match.
    pub fn sweep(&self, now: Instant) {
        self.judge(|since| since + PATIENCE <= now);
    }

    /// Judges all that is left, once every update is settled and the consumers have caught up.
    pub fn close(&self) {
        self.judge(|_| true);
    }

    /// The merchants that have been paid anything.
    pub fn paid(&self) -> impl Iterator<Item = Merchant> {
        (0..MERCHANTS).map(Merchant).filter(|&merchant| self.sum(merchant) != 0)
    }

    /// Call it once every update is settled.
    pub fn balance(&self, merchant: Merchant, found: Option<&Row>) {
        let expected = self.sum(merchant);
        let found = found.map_or("0".into(), |row| row.value.escape_ascii().to_string());
        // An unsettled payment may or may not be in the sum.
        if found != expected.to_string() && self.findings.lock().unchecked == 0 {
            self.flag(Violation::WrongBalance { merchant: merchant.0, expected, found });
        }
    }

    pub fn flag(&self, violation: Violation) {
        let mut findings = self.findings.lock();
        findings.violations += 1;
        if findings.examples.len() < EXAMPLES_KEPT {
            findings.examples.push(violation);
        }
    }

    pub fn unchecked(&self) {
        self.findings.lock().unchecked += 1;
    }

    pub fn findings(&self) -> Findings {
        self.findings.lock().clone()
    }

    fn judge(&self, is_due: impl Fn(Instant) -> bool) {
        for ledger in &self.ledgers {
            ledger.lock().judge(&is_due).for_each(|violation| self.flag(violation));
        }
    }

    fn ledger(&self, partition: StreamPartition) -> &Mutex<Ledger> {
        &self.ledgers[partition.0 as usize]
    }

    fn sum(&self, merchant: Merchant) -> i64 {
        self.balances[merchant.0 as usize].load(Ordering::Relaxed)
    }
}

/// The stream spans the whole cluster, so its partitions have the cluster's numbers.
fn partition_of(update: &Update) -> StreamPartition {
    let [_, _, event] = update.label.partitions;
    StreamPartition(event.0)
}

/// The claim's version, the status's version and the event's place, if the receipt is well made.
fn parts(update: &Update, receipt: &Receipt) -> Option<(Version, Version, Placed)> {
    let version = |write: usize| match receipt.writes.get(write)? {
        Written::Version(version) => Some(*version),
        Written::Counter { .. } | Written::Added => None,
    };
    let placed = receipt.events.first().filter(|placed| placed.partition == partition_of(update));
    Some((version(Update::CLAIM)?, version(Update::STATUS)?, *placed?))
}
