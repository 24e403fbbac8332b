//! Decides what retention deletes, ahead of deleting it.
//!
//! A node may have stale settings, and learns only afterwards that they were current. So it first
//! plans, then checks its settings, and then carries out the plan. Whatever it deletes had
//! therefore expired at a moment when those settings held.
//!
//! Only its partition's [`EventAges`] say how old an event is. One that they do not cover is kept.
//!
//! Objects in the tier expire by the same plan. A leader then has its log unlist them, so that they
//! can be deleted. It goes by the objects' own ages and sizes, and never by its log start offset,
//! which may have passed events that other replicas rightly keep.

use std::sync::Arc;
use std::time::Duration;

use kore_model::{
    EventAges, EventLogId, Instant, Offset, PartitionId, Retention, StreamId, Term, TierChange,
    TierCommand, Timestamp,
};

use super::EventStore;
use super::file_name::PartitionLogId;
use super::partition_log::PartitionLog;
use super::streams::Chore;
use crate::Result;

/// One moment, by each of the clocks that the store goes by.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreTime {
    /// Cluster time. It says when work is due, and never that something may be deleted.
    pub date: Timestamp,
    /// The time that the cluster has certainly measured, as in [`EventAges`].
    pub age: Timestamp,
    pub instant: Instant,
}

/// The events that had expired at one moment, by the settings that it was given.
#[derive(Debug)]
pub struct RetentionPlan {
    /// The store's count of truncations, before the plan was made.
    truncations: u64,
    /// Each log that has expired events, and the offset at which they end.
    expired: Vec<(Arc<PartitionLog>, Offset)>,
    /// What to propose for the objects that have expired, each with the last term that was led.
    commands: Vec<(Term, TierCommand)>,
}

impl StoreTime {
    /// The moment at which clocks that have never leapt show this time.
    pub fn steady(time: Timestamp) -> Self {
        Self { date: time, age: time, instant: Instant(0) + (time - Timestamp(0)) }
    }
}

impl EventStore {
    /// They must be of the history that the partition's stored events belong to.
    pub fn set_ages(&self, partition: PartitionId, ages: EventAges) {
        self.ages.lock().insert(partition, ages);
    }

    /// The partition's events with an earlier date than the result are older than `age`.
    pub(super) fn cutoff(
        &self,
        partition: PartitionId,
        age: Duration,
        now: StoreTime,
    ) -> Timestamp {
        if age.is_zero() {
            return now.date.moved(1);
        }
        let then = Timestamp(now.age.0.saturating_sub((Timestamp(0) + age).0));
        self.ages.lock().get(&partition).map_or(Timestamp(0), |ages| ages.date_at(then))
    }

    /// Finds what `retention` allows to be deleted at `now`, and deletes nothing. A stream whose
    /// retention is unknown loses nothing.
    pub fn plan_retention(
        &self,
        now: StoreTime,
        retention: impl Fn(StreamId) -> Option<Retention>,
    ) -> Result<RetentionPlan> {
        let (truncations, mut expired) = (self.truncations(), Vec::new());
        let mut commands = Vec::new();
        for log in self.due_logs(Chore::Retention, |_| true) {
            log.end_expired_holds(now.date);
            self.release_objects(&log);
            let PartitionLogId { stream, partition } = log.id;
            // It is read first, because a later term may have other events at the same offsets.
            let term = self.term_led(partition);
            let Some(retention) = retention(stream) else { continue };
            let (end, cutoff) = (log.end(), self.cutoff(partition, retention.age, now));
            let of_objects = log.objects_expiry(retention, cutoff);
            let command = |end| TierCommand {
                log: EventLogId { stream, partition },
                change: TierChange::Expire(end),
            };
            commands.extend(term.zip(of_objects.map(command)));
            let expiry =
                log.expiry(retention, cutoff)?.max(of_objects.unwrap_or_default()).min(end);
            if expiry > log.start_offset() {
                // The caller may drop this plan.
                self.directory.streams.note_change(stream);
                expired.push((log, expiry));
            }
        }
        Ok(RetentionPlan { truncations, expired, commands })
    }

    /// Plans, carries out the plan and deletes the files, for a caller whose settings cannot change.
    pub fn apply_retention(
        &self,
        now: StoreTime,
        retention: impl Fn(StreamId) -> Option<Retention>,
    ) -> Result<()> {
        self.plan_retention(now, retention)?.carry_out(|_| true);
        self.maintain()
    }
}

impl RetentionPlan {
    pub fn is_empty(&self) -> bool {
        self.expired.is_empty() && self.commands.is_empty()
    }

    /// Raises the log start offsets of the streams that `is_confirmed` selects. Their settings must
    /// have held at some moment after the plan was made. [`EventStore::maintain`] deletes the files.
    /// Returns the commands that the caller must have proposed, each in its term or not at all.
    pub fn carry_out(
        mut self,
        is_confirmed: impl Fn(StreamId) -> bool,
    ) -> Vec<(Term, TierCommand)> {
        for (log, expiry) in self.expired.iter().filter(|(log, _)| is_confirmed(log.id.stream)) {
            // A truncation may since have given these offsets to new events.
            if let Some(_guard) = log.lock_unless_truncated(self.truncations) {
                log.advance_start_offset(*expiry);
            }
        }
        self.commands.retain(|(_, command)| is_confirmed(command.log.stream));
        self.commands
    }
}
