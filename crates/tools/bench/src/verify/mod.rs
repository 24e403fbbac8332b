//! Checks every answer while the load runs. Pure: it is told what was seen, and when.
//!
//! - Its memory follows the work in flight, not the length of the run, unless that has replays
//!   or several generators.
//! - What it cannot judge is counted as unchecked, never passed: such a run is not verified.

mod backlog;
mod digests;
mod matcher;
mod offset_history;
mod partial_findings;
mod stored;
#[cfg(test)]
mod tests;
mod violation;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use kore_model::{
    EventOffset, Instant, Key, Offset, Receipt, Row, StreamPartition, Version, WriteResult,
};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use self::backlog::{Backlog, Sighting, SightingKind};
use self::digests::Digests;
use self::matcher::Matcher;
use self::offset_history::OffsetHistory;
pub use self::stored::Stored;
pub use self::violation::Violation;
use crate::job::{GroupLayout, MERCHANTS, Merchant, Order, TTL, Update, is_lasting_value};

/// An event and its acknowledgement must meet within this long. It is longer than anyone tries
/// to settle an unknown outcome.
const MATCH_TIMEOUT: Duration = Duration::from_secs(90);
const EXAMPLES_KEPT: usize = 10;

/// Checks each answer as it is reported, and matches events with acknowledgements a moment later.
#[derive(Debug)]
pub struct Verifier {
    group_layout: GroupLayout,
    backlog: Backlog,
    /// By stream partition. Take them through [`Self::matchers`].
    matchers: Mutex<Vec<Matcher>>,
    /// Likewise, if there are to be replays.
    offset_histories: Vec<Mutex<OffsetHistory>>,
    /// Likewise, if there are other generators. The matchers then check only the order of offsets.
    digests: Vec<Mutex<Digests>>,
    /// By merchant: the sum of its acknowledged payments.
    balances: Vec<AtomicI64>,
    findings: Mutex<Findings>,
    has_straggler: AtomicBool,
}

/// The wrong answers of a run, and the checks that could not be made.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub violations: u64,
    /// The first few of them.
    pub examples: Vec<Violation>,
    /// Checks that could not be made, as the cluster did not answer in time.
    pub unchecked: u64,
}

/// Whether a run's answers were right.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    Verified,
    /// No answer was wrong, but some checks could not be made.
    Incomplete,
    Violated,
}

/// An event as a consumer got it.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub offset: Offset,
    /// `None` if another run wrote it.
    pub fingerprint: Option<u64>,
}

impl Findings {
    pub fn flag(&mut self, violation: Violation) {
        self.violations += 1;
        if self.examples.len() < EXAMPLES_KEPT {
            self.examples.push(violation);
        }
    }

    fn absorb(&mut self, other: Self) {
        self.violations += other.violations;
        self.unchecked += other.unchecked;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES_KEPT);
    }

    pub fn verdict(&self) -> Verdict {
        match (self.violations, self.unchecked) {
            (0, 0) => Verdict::Verified,
            (0, _) => Verdict::Incomplete,
            _ => Verdict::Violated,
        }
    }

    pub fn is_verified(&self) -> bool {
        self.verdict() == Verdict::Verified
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { violations, examples, unchecked } = self;
        match self.verdict() {
            Verdict::Verified => writeln!(f, "Every answer was verified."),
            Verdict::Incomplete => writeln!(
                f,
                "INCOMPLETE: no answer was wrong, but {unchecked} check(s) could not be made in time."
            ),
            Verdict::Violated => {
                writeln!(
                    f,
                    "VIOLATION: {violations} wrong answer(s); {unchecked} check(s) not made."
                )?;
                examples.iter().try_for_each(|example| writeln!(f, "  {example}"))
            }
        }
    }
}

impl Verifier {
    /// `starts` has, for each stream partition, the offset from which all groups read.
    pub fn new(starts: &[Offset], group_layout: GroupLayout, has_replays: bool) -> Self {
        let starts = || (0..).map(StreamPartition).zip(starts);
        let matcher = |(partition, &start)| Matcher::new(partition, start, group_layout.reads);
        let offset_history = |(partition, &start)| OffsetHistory::new(partition, start).into();
        Self {
            group_layout,
            backlog: Backlog::default(),
            matchers: Mutex::new(starts().map(matcher).collect()),
            offset_histories: starts().filter(|_| has_replays).map(offset_history).collect(),
            digests: Vec::new(),
            balances: (0..MERCHANTS).map(|_| AtomicI64::new(0)).collect(),
            findings: Mutex::default(),
            has_straggler: AtomicBool::new(false),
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

    pub fn preloaded(&self, key: &Key, found: Option<&Row>) {
        if !found.is_some_and(|row| is_lasting_value(key, &row.value)) {
            self.flag(Violation::LostRecord { key: key.bytes.escape_ascii().to_string() });
        }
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
        let EventOffset { partition, offset } = placed;
        if let Some(earlier) = order.offset.filter(|&earlier| earlier >= offset) {
            self.flag(Violation::Reordered { partition, offset, earlier });
        }
        if let Some(earlier) = order.status.map(|put| put.version).filter(|&was| was >= status) {
            self.flag(Violation::VersionFell { order: order.number, earlier, later: status });
        }
        let kind = SightingKind::Acknowledged { offset, fingerprint: update.fingerprints.event };
        self.backlog.add_acknowledgement(Sighting { partition, at: now, kind });
        if let Some(&(_, amount)) = update.payment.as_deref() {
            self.balances[order.merchant.0 as usize].fetch_add(amount, Ordering::Relaxed);
        }
        order.state += 1;
        order.offset = Some(offset);
        order.status =
            Some(Stored::new(update.fingerprints.status, status, update.status_ttl, sent));
        Some(Stored::new(update.fingerprints.claim, claim, Some(TTL), sent))
    }

    /// The update's outcome will never be known, so its event may turn up or not.
    pub fn unsettled(&self, update: &Update) {
        let partition = partition_of(update);
        match self.digests(partition) {
            Some(digests) => digests.lock().excuse(),
            None => self.matchers.lock()[partition.0 as usize].excuse(update.fingerprints.event),
        }
        self.unchecked();
    }

    pub fn delivered(
        &self,
        group: usize,
        partition: StreamPartition,
        deliveries: &[Delivery],
        now: Instant,
    ) {
        let Some(reader_index) = self.group_layout.reader_index(group, partition) else {
            return self.flag(Violation::WrongPartition { group, partition });
        };
        let sighting = |&delivery| {
            let (group, reader_index) = (group as u32, reader_index as u32);
            let kind = SightingKind::Delivered { group, reader_index, delivery };
            Sighting { partition, at: now, kind }
        };
        if self.backlog.add_deliveries(group, deliveries.iter().map(sighting)) {
            self.match_backlog();
        }
        if reader_index == 0 {
            self.offset_history(partition, deliveries);
        }
    }

    /// A group that has stopped must have saved just the positions that it came to.
    pub fn saved(&self, group: usize, positions: &BTreeMap<StreamPartition, Offset>) {
        for (partition, matcher) in (0..).map(StreamPartition).zip(&*self.matchers()) {
            let found = positions.get(&partition).map(|position| position.0);
            let reader_index = self.group_layout.reader_index(group, partition);
            match reader_index.map(|reader_index| matcher.next(reader_index)) {
                Some(expected) if found != Some(expected.0) => {
                    self.flag(Violation::WrongPosition { group, partition, expected, found });
                }
                None if found.is_some() => {
                    self.flag(Violation::WrongPartition { group, partition })
                }
                _ => {}
            }
        }
    }

    /// A replay was given these, when it should have been given `next`, which this moves on.
    pub fn replayed(
        &self,
        group: usize,
        partition: StreamPartition,
        next: &mut Offset,
        deliveries: &[Delivery],
    ) {
        for &Delivery { offset, .. } in deliveries {
            let expected = std::mem::replace(next, Offset(offset.0 + 1));
            if offset != expected {
                self.flag(Violation::NotDense { group, partition, offset, expected });
            }
        }
        self.offset_history(partition, deliveries);
    }

    /// Call it once every update is settled. An event past the end is lost, whoever straggles.
    pub fn ends_at(&self, ends: &[Offset]) {
        for (matcher, &end) in self.matchers().iter_mut().zip(ends) {
            matcher.judge(|offset, _| offset >= end).for_each(|it| self.flag(it));
        }
        for ((partition, digests), &end) in (0..).map(StreamPartition).zip(&self.digests).zip(ends)
        {
            if let Some(offset) = digests.lock().last_acknowledged().filter(|&last| last >= end) {
                self.flag(Violation::LostEvent {
                    partition,
                    offset,
                    missed_by: self.group_layout.reads,
                });
            }
        }
    }

    /// Whether every group has been given every event below these offsets.
    pub fn has_read_to(&self, ends: &[Offset]) -> bool {
        self.matchers().iter().zip(ends).all(|(matcher, &end)| matcher.read_to() >= end)
    }

    /// A consumer has fallen too far behind to finish. The run is not verified, but an event that
    /// some consumer never gets is no longer proof of a loss.
    pub fn leave_behind(&self) {
        self.has_straggler.store(true, Ordering::Relaxed);
        self.unchecked();
    }

    pub fn has_straggler(&self) -> bool {
        self.has_straggler.load(Ordering::Relaxed)
    }

    /// Judges, and forgets, what has waited too long for its match.
    pub fn sweep(&self, now: Instant) {
        self.judge(|since| since + MATCH_TIMEOUT <= now);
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
        self.findings.lock().flag(violation);
    }

    pub fn unchecked(&self) {
        self.findings.lock().unchecked += 1;
    }

    pub fn findings(&self) -> Findings {
        self.match_backlog();
        self.findings.lock().clone()
    }

    fn judge(&self, is_due: impl Fn(Instant) -> bool) {
        for matcher in &mut *self.matchers() {
            matcher.judge(|_, since| is_due(since)).for_each(|violation| match violation {
                Violation::LostEvent { .. } if self.has_straggler() => self.unchecked(),
                violation => self.flag(violation),
            });
        }
    }

    fn offset_history(&self, partition: StreamPartition, deliveries: &[Delivery]) {
        let Some(offset_history) = self.offset_histories.get(partition.0 as usize) else { return };
        let mut offset_history = offset_history.lock();
        for &delivery in deliveries {
            match offset_history.note(delivery) {
                Ok(true) => {}
                Ok(false) => self.unchecked(),
                Err(violation) => self.flag(violation),
            }
        }
    }

    /// Returns the matchers, which have by then heard all that was reported.
    fn matchers(&self) -> MutexGuard<'_, Vec<Matcher>> {
        self.match_backlog();
        self.matchers.lock()
    }

    fn match_backlog(&self) {
        self.backlog.drain(|sightings| {
            let mut matchers = self.matchers.lock();
            for &sighting in sightings {
                let matched = self.enter(&mut matchers[sighting.partition.0 as usize], sighting);
                matched.unwrap_or_else(|violation| self.flag(violation));
            }
        });
    }

    fn enter(&self, matcher: &mut Matcher, sighting: Sighting) -> Result<(), Violation> {
        let Sighting { partition, at, kind } = sighting;
        match (kind, self.digests(partition)) {
            (SightingKind::Acknowledged { offset, fingerprint }, None) => {
                matcher.acknowledged(offset, fingerprint, at)
            }
            (SightingKind::Acknowledged { offset, fingerprint }, Some(digests)) => {
                digests.lock().acknowledged(offset, fingerprint);
                Ok(())
            }
            (SightingKind::Delivered { group, reader_index, mut delivery }, digests) => {
                if let Some(digests) = digests {
                    digests.lock().delivered(group as usize, &[delivery]);
                    delivery.fingerprint = None;
                }
                matcher.delivered(group as usize, reader_index as usize, delivery, at)
            }
        }
    }

    fn digests(&self, partition: StreamPartition) -> Option<&Mutex<Digests>> {
        self.digests.get(partition.0 as usize)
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
fn parts(update: &Update, receipt: &Receipt) -> Option<(Version, Version, EventOffset)> {
    let version = |write: usize| match receipt.writes.get(write)? {
        WriteResult::Version(version) => Some(*version),
        WriteResult::Counter { .. } | WriteResult::Added => None,
    };
    let placed = receipt.events.first().filter(|placed| placed.partition == partition_of(update));
    Some((version(Update::CLAIM)?, version(Update::STATUS)?, *placed?))
}
