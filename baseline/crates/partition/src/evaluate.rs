//! Judging a share that has its locks, and performing one that has committed.
//!
//! Whatever could make a share fail is found by [`Partition::evaluate`]. While its locks are
//! held, [`Partition::perform`] then has nothing left to refuse.

use bytes::Bytes;
use derive_more::From;
use kore_model::{Add, Change, Expect, Found, Placed, Rejection, Version, Written, limits};

use crate::locks::{Mode, Target};
use crate::table::PackedRow;
use crate::{Attempt, Check, Output, Partition, Repeat, Results, RowKey, Share, rare};

#[derive(Debug, From)]
pub(crate) enum Obstacle {
    Rejection(Rejection),
    Repeat(Repeat),
    /// The answer depends on how undecided batches end.
    Conflict,
}

impl Partition {
    /// Returns the results of the share's reads and writes, and changes no row.
    pub(crate) fn evaluate(
        &mut self,
        attempt: Attempt,
        share: &Share,
    ) -> Result<Results, Obstacle> {
        if let Some(repeat) = share.id.and_then(|id| self.repeat(&id)) {
            return Err(repeat.into());
        }
        if share.collections().any(|collection| self.dropped.contains(&collection)) {
            rare!("a batch met a dropped table or stream");
            return Err(Rejection::Dropped.into());
        }
        for &(condition, ref check) in &share.conditions {
            self.check(check).map_err(|found| Rejection::ConditionFailed { condition, found })?;
        }
        let rows = share.reads.iter().filter_map(|(_, key)| self.row(key));
        if rows.map(|row| row.value().len()).sum::<usize>() > limits::READ_BYTES {
            return Err(Rejection::ReadsTooLarge.into());
        }
        let mut results = Results::default();
        for (read, key) in &share.reads {
            results.reads.push((*read, self.row(key).map(PackedRow::unpack)));
        }
        for &(write, ref key, ref change) in &share.writes {
            let written = match change {
                Change::Put { .. } | Change::Delete => Written::Version(self.next_version()),
                Change::Add(add) => self.evaluate_add(attempt, write, key, add)?,
            };
            results.writes.push((write, written));
        }
        Ok(results)
    }

    fn check(&self, check: &Check) -> Result<(), Found> {
        match check {
            Check::NextOffset(stream, expected) => {
                let next = self.next_offset(*stream);
                if next == *expected { Ok(()) } else { Err(Found::NextOffset(next)) }
            }
            Check::Row(key, expect) => match (self.row(key), expect) {
                (None, Expect::Absent) | (Some(_), Expect::Present) => Ok(()),
                (Some(row), Expect::Version(version)) if row.version() == *version => Ok(()),
                (Some(row), Expect::Value(value)) if row.value() == value => Ok(()),
                (None, _) => Err(Found::Absent),
                (Some(row), _) => Err(Found::Present {
                    version: row.version(),
                    value: (*expect == Expect::Absent).then(|| Bytes::copy_from_slice(row.value())),
                }),
            },
        }
    }

    fn evaluate_add(
        &mut self,
        attempt: Attempt,
        write: u32,
        key: &RowKey,
        add: &Add,
    ) -> Result<Written, Obstacle> {
        let current = self.counter(key).ok_or(Rejection::NotACounter { write })?;
        if !add.is_bounded() && self.could_overflow(attempt, key, current, add.delta) {
            rare!("pending adds could overflow");
            return Err(Obstacle::Conflict);
        }
        let value = current.checked_add(add.delta).ok_or(Rejection::Overflow { write, current })?;
        if !add.is_bounded() {
            return Ok(Written::Added);
        }
        if !(add.floor.unwrap_or(i64::MIN)..=add.ceiling.unwrap_or(i64::MAX)).contains(&value) {
            return Err(Rejection::OutOfBounds { write, current }.into());
        }
        Ok(Written::Counter { version: self.next_version(), value })
    }

    /// Whether other adds are pending on the key, and some of them with ours would overflow it.
    fn could_overflow(&self, attempt: Attempt, key: &RowKey, current: i64, delta: i64) -> bool {
        let queue = self.locks.queue(Target::row(key.table, &key.bytes)).iter();
        let mut pending = queue
            .filter(|(other, _)| *other != attempt && self.standing_vote(*other).is_some())
            .filter_map(|(_, mode)| if let Mode::Add(delta) = mode { Some(*delta) } else { None })
            .peekable();
        pending.peek().is_some()
            && (pending.filter(|other| other.signum() == delta.signum()).chain([delta]))
                .try_fold(current, i64::checked_add)
                .is_none()
    }

    /// `None` if the value is not a counter.
    fn counter(&self, key: &RowKey) -> Option<i64> {
        self.row(key).map_or(Some(0), |row| str::from_utf8(row.value()).ok()?.parse().ok())
    }

    fn next_version(&mut self) -> Version {
        Version(self.advance().0)
    }

    /// Writes the share as `evaluated`, publishes its events and returns their offsets.
    pub(crate) fn perform(
        &mut self,
        share: &Share,
        evaluated: &Results,
        out: &mut Vec<Output>,
    ) -> Results {
        for ((_, key, change), (_, written)) in share.writes.iter().zip(&evaluated.writes) {
            let version = match *written {
                Written::Version(version) | Written::Counter { version, .. } => version,
                Written::Added => self.next_version(),
            };
            self.write(key, change, version);
        }
        let mut placed = Results::default();
        for (number, staged) in &share.events {
            let offset = self.publish(staged.stream, staged.event.clone(), out);
            placed.events.push((*number, Placed { partition: staged.partition, offset }));
        }
        placed
    }

    fn write(&mut self, key: &RowKey, change: &Change, version: Version) {
        let row = match change {
            Change::Put { value, ttl } => {
                let expires = ttl.map(|ttl| self.stamp.latest + ttl);
                Some(PackedRow::new(&key.bytes, value, version, expires))
            }
            Change::Add(add) => {
                let sum = self.counter(key).and_then(|current| current.checked_add(add.delta));
                let sum = sum.expect("the add was evaluated").to_string();
                let expires = self.row(key).and_then(PackedRow::expires);
                Some(PackedRow::new(&key.bytes, sum.as_bytes(), version, expires))
            }
            Change::Delete => None,
        };
        let table = self.tables.entry(key.table).or_default();
        match row {
            Some(row) => table.put(row),
            None => table.delete(&key.bytes),
        }
    }
}
