//! Decides what retention deletes, ahead of deleting it.
//!
//! A node may have stale settings, and learns only afterwards that they were current. So it first
//! plans, then checks its settings, and then carries out the plan. Whatever it deletes had
//! therefore expired at a moment when those settings held.
//!
//! An event that was stamped while a stop was in doubt looks older than it is. Only its partition's
//! log knows of that, so each age is stretched by that log's [`EventClock`].
//! One from just after a pause does too, so events also age only from their [arrival](super::arrivals).

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use kore_model::{EventClock, Offset, PartitionId, Retention, SkippedTime, StreamId, Timestamp};

use super::EventStore;
use super::partition_log::PartitionLog;
use crate::Result;

/// The events that had expired at one moment, by the settings that it was given.
#[derive(Debug)]
pub struct RetentionPlan {
    /// The store's count of truncations, before the plan was made.
    truncations: u64,
    /// Each log that has expired events, and the offset at which they end.
    expired: Vec<(Arc<PartitionLog>, Offset)>,
}

impl EventStore {
    pub fn set_clock(&self, partition: PartitionId, clock: EventClock) {
        self.clocks.lock().insert(partition, clock);
    }

    /// Call it when a node starts. Stored events may be from a doubt that the replay has yet to reach.
    /// So until it has passed all of a log's events, they age only up to the time that it has shown.
    pub fn await_replay(&self) {
        self.all_logs().iter().for_each(|log| log.awaits_replay.store(true, SeqCst));
    }

    /// Notes that the stored events existed by `now`, the furthest that the time is known to have come.
    /// Call it before the first plan, and every second. Commit times from before the first call are trusted.
    pub fn note_arrivals(&self, now: Timestamp, skipped: SkippedTime) {
        let mut last = self.last_note.lock();
        if last.is_none() {
            self.directory.noted_since.store(now.0, SeqCst);
        }
        let leapt_from = last.replace((now, skipped)).filter(|it| it.1 != skipped).map(|it| it.0);
        for log in self.all_logs() {
            let mut segment_list = log.segment_list.lock();
            if let Some(from) = leapt_from {
                segment_list.arrivals.leap(from, now);
            }
            segment_list.note_arrivals(log.start_offset()..log.end(), now);
        }
    }

    /// The retention for the events that the log has now.
    pub(super) fn stretch(
        &self,
        log: &PartitionLog,
        retention: Retention,
        now: Timestamp,
    ) -> Retention {
        // The clock is set before the replay ends, so it is read after.
        let awaits_replay = log.awaits_replay.load(SeqCst);
        let mut clock = self.clocks.lock().get(&log.id.partition).copied().unwrap_or_default();
        clock.is_in_doubt |= awaits_replay;
        retention.map_ages(|age| clock.stretch(age, now))
    }

    /// Finds what `retention` allows to be deleted at `now`, and deletes nothing. A stream whose
    /// retention is unknown loses nothing.
    pub fn plan_retention(
        &self,
        now: Timestamp,
        retention: impl Fn(StreamId) -> Option<Retention>,
    ) -> Result<RetentionPlan> {
        let (truncations, mut expired) = (self.truncations(), Vec::new());
        for log in self.all_logs() {
            log.end_expired_holds(now);
            let Some(retention) = retention(log.id.stream) else { continue };
            let (end, retention) = (log.end(), self.stretch(&log, retention, now));
            let expiry = log.expiry(retention, now)?.min(end);
            if expiry > log.start_offset() {
                expired.push((log, expiry));
            }
        }
        Ok(RetentionPlan { truncations, expired })
    }

    /// Plans, carries out the plan and deletes the files, for a caller whose settings cannot change.
    pub fn apply_retention(
        &self,
        now: Timestamp,
        retention: impl Fn(StreamId) -> Option<Retention>,
    ) -> Result<()> {
        self.plan_retention(now, retention)?.carry_out(|_| true);
        self.maintain()
    }
}

impl RetentionPlan {
    pub fn is_empty(&self) -> bool {
        self.expired.is_empty()
    }

    /// Raises the log start offsets of the streams that `is_confirmed` selects. Their settings must
    /// have held at some moment after the plan was made. [`EventStore::maintain`] deletes the files.
    pub fn carry_out(self, is_confirmed: impl Fn(StreamId) -> bool) {
        for (log, expiry) in self.expired.iter().filter(|(log, _)| is_confirmed(log.id.stream)) {
            // A truncation may since have given these offsets to new events.
            if let Some(_guard) = log.lock_unless_truncated(self.truncations) {
                log.advance_start_offset(*expiry);
            }
        }
    }
}
