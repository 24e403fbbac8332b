//! Decides what retention deletes. Only a leader does, and only its log then moves the start offset.
//! So every replica, standby and restore keeps the same events. See `journal/logged-sizes.md`.
//!
//! A node may have stale settings, and learns only afterwards that they were current. So it first
//! plans, then checks its settings, and then proposes the plan. Whatever it deletes had therefore
//! expired at a moment when those settings held.
//!
//! - Only its partition's [`EventAges`] say how old an event is. One that they do not cover is kept.
//! - Only the [logged sizes](super::measuring) count towards a limit in bytes. That deletes nothing
//!   of a compacted stream, because no logged size says what its live keys take.
//! - A leader proposes its own log start offset only once all before it are known to be old enough. An
//!   earlier release may have moved that past events that other replicas rightly keep.

use std::time::Duration;

use kore_model::{
    EventAges, EventLogId, EventSizes, Instant, Offset, PartitionId, Retention, StreamId, Term,
    TierChange, TierCommand, TierUpdate, Timestamp,
};

use super::EventStore;
use super::file_name::PartitionLogId;
use super::measuring::StreamLimits;
use super::partition_log::PartitionLog;
use super::streams::Chore;
use crate::Result;

/// One plan has commands for at most this many logs. The next takes the rest.
const COMMANDS_MAX: usize = 8192;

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
/// Each command must be proposed in its term, or not at all. A [`TierChange::Recount`] holds in any.
#[derive(Debug, Default)]
pub struct RetentionPlan {
    expiries: Vec<(Term, TierCommand)>,
    reports: Vec<(Term, TierCommand)>,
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

    /// Finds what `limits` allow to be deleted at `now`, and deletes nothing. A stream whose limits are
    /// unknown loses nothing. `leads` says whether this node still leads a partition in a term.
    pub fn plan_retention(
        &self,
        now: StoreTime,
        limits: impl Fn(StreamId) -> Option<StreamLimits>,
        leads: impl Fn(PartitionId, Term) -> bool,
    ) -> Result<RetentionPlan> {
        let mut plan = RetentionPlan::default();
        self.end_expired_holds(now.date);
        for log in self.due_logs(Chore::Retention, |_| true) {
            self.release_objects(&log);
            let PartitionLogId { stream, partition } = log.id;
            // It is read first, because a later term may have other events at the same offsets.
            let term = self.term_led(partition).filter(|&it| leads(partition, it));
            let Some(limits @ StreamLimits { retention, .. }) = limits(stream) else { continue };
            let cutoff = self.cutoff(partition, retention.age, now);
            log.prepare_for(retention, cutoff)?;
            let (id, count) =
                (EventLogId { stream, partition }, plan.expiries.len() + plan.reports.len());
            if count < COMMANDS_MAX
                && let Some(change) = log.recount()?
            {
                plan.reports.push((term.unwrap_or_default(), TierCommand { log: id, change }));
                self.directory.streams.note_change(stream);
            }
            let Some(term) = term else { continue };
            if count < COMMANDS_MAX {
                let command = |change| (term, TierCommand { log: id, change });
                let (sizes, measured) = log.measure(limits)?;
                let noted_to =
                    self.ages.lock().get(&partition).map(EventAges::end).unwrap_or_default();
                plan.expiries.extend(log.expiry(limits, cutoff, noted_to, &sizes)?.map(command));
                plan.reports
                    .extend(measured.into_iter().chain(log.eviction(now.date)).map(command));
                plan.reports.extend(log.regained()?.map(command));
            }
            // The caller may drop this plan, and the log may lose a command.
            if count >= COMMANDS_MAX || count < plan.expiries.len() + plan.reports.len() {
                self.directory.streams.note_change(stream);
            }
        }
        Ok(plan)
    }

    /// Drops the plan's [`TierChange::Evict`] for each partition that `has_absent_replica`. That replica's
    /// disk keeps its events, so one that takes its place must read their objects back. A log's first one
    /// stays, because no object is read back without it.
    pub fn hold_back_evictions(
        &self,
        plan: &mut RetentionPlan,
        has_absent_replica: impl Fn(PartitionId) -> bool,
    ) {
        plan.reports.retain(|(_, TierCommand { log, change })| {
            !(matches!(change, TierChange::Evict(_))
                && has_absent_replica(log.partition)
                && self.with_objects(log.stream, log.partition, |list| list.evicted_to.is_some()))
        });
    }

    /// Sizes segments by `retention`, and deletes the files below the start offsets. It moves none of
    /// those, so it suits a store that only follows a log.
    pub fn follow_retention(
        &self,
        retention: impl Fn(StreamId) -> Option<Retention>,
    ) -> Result<()> {
        self.plan_retention(StoreTime::default(), |id| Some(retention(id)?.into()), |_, _| false)?;
        self.maintain()
    }

    /// Measures every event anew, and deletes what has expired. It is for a store with no log and no peer.
    pub fn apply_retention(
        &self,
        now: StoreTime,
        retention: impl Fn(StreamId) -> Option<Retention>,
    ) -> Result<()> {
        for (stream, partition) in self.stream_partitions() {
            self.update_tier(
                partition,
                &TierUpdate::Measured(stream, EventSizes::default().into()),
            );
            self.update_tier(partition, &TierUpdate::Leading(Term(0)));
        }
        let plan = self.plan_retention(now, |id| Some(retention(id)?.into()), |_, _| true)?;
        for (_, TierCommand { log, change }) in plan.expiries {
            let TierChange::Expire(offset) = change else { unreachable!("it is an expiry") };
            self.delete_before(log.stream, log.partition, offset);
        }
        self.maintain()
    }
}

impl PartitionLog {
    /// The command that deletes what the limits allow, if that is anything. Events with dates before
    /// `cutoff` are old enough. `noted_to` is the end of the partition's ages.
    fn expiry(
        &self,
        StreamLimits { retention, was_ever_compacted, .. }: StreamLimits,
        cutoff: Timestamp,
        noted_to: Timestamp,
        sizes: &EventSizes,
    ) -> Result<Option<TierChange>> {
        let (start, end) = (self.with_objects(|list| list.start()), self.end());
        let limit = retention.bytes.filter(|_| retention.compaction.is_none());
        // Events that this replica lacks may have been compacted too.
        let lacking = was_ever_compacted.then(|| self.lacking().pop()).flatten();
        let by_bytes = limit.map(|it| sizes.expiry(it)).filter(|&it| it >= self.compacted_to());
        let by_bytes = by_bytes.filter(|&it| lacking.is_none_or(|hole| it >= hole.end));
        if retention.compaction.is_some() && self.requested_pass.lock().pending().is_some() {
            self.directory.streams.note_change(self.id.stream);
        }
        let of_objects = self.with_objects(|list| list.end_before(cutoff));
        let by_age =
            self.expiry_by_age(retention, cutoff)?.max(self.expiry_if_empty(cutoff, noted_to));
        let expiry = by_age.max(of_objects).max(by_bytes.unwrap_or(start)).min(end);
        Ok((expiry > start).then_some(TierChange::Expire(expiry)))
    }

    /// The log's end, if all its events are gone from here and are old enough. Or else 0.
    ///
    /// An earlier release logged no start offset, so a replica that was away may still have them. Only
    /// their age can have removed them all, so they had been noted by then.
    fn expiry_if_empty(&self, cutoff: Timestamp, noted_to: Timestamp) -> Offset {
        let (start, end) = (self.start_offset(), self.end());
        if start < end || noted_to == Timestamp(0) {
            return Offset(0);
        }
        let mut emptied = self.emptied.lock();
        emptied.take_if(|(earlier, _)| *earlier != end);
        let (_, before) = *emptied.get_or_insert((end, noted_to));
        if before <= cutoff { end } else { Offset(0) }
    }
}

impl RetentionPlan {
    /// Whether it deletes nothing.
    pub fn is_empty(&self) -> bool {
        self.expiries.is_empty()
    }

    /// Takes the commands that delete nothing, and so need no confirmation.
    pub fn take_reports(&mut self) -> Vec<(Term, TierCommand)> {
        std::mem::take(&mut self.reports)
    }

    /// The commands that raise the start offsets of the streams that `is_confirmed` selects. Their
    /// settings must have held at some moment after the plan was made.
    pub fn confirmed(
        mut self,
        is_confirmed: impl Fn(StreamId) -> bool,
    ) -> Vec<(Term, TierCommand)> {
        self.expiries.retain(|(_, command)| is_confirmed(command.log.stream));
        self.expiries
    }
}
