//! Processes each event exactly once, retries those that fail, and then moves them to a dead-letter
//! stream. See `journal/dead-letters.md`.
//!
//! - An event's offset commits together with either its effects or its dead letter. So exactly one
//!   of the two happens, whatever fails.
//! - The events of a partition are processed in order. One that waits for a retry holds up its own
//!   partition, and no other.
//! - An outage or a rebalance never counts as an attempt.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{AbortReason, Batch, Invalid, Name, NotAttempted, Offset, StreamPartition};
use tokio::time::{Instant, sleep, timeout_at};
use tracing::warn;

use super::consumer::is_transient;
use super::crashes::{Announcer, Verdict};
use super::{Consumer, ConsumerBuilder, DeadLetter};
use crate::{CommitError, CommitFailure, ConsumerRecord, Error};

const JOIN_RETRY_DELAY: Duration = Duration::from_millis(200);

/// What a [`Processor`] does with an event that fails.
#[derive(Clone, Debug)]
pub struct RetryPolicy {
    /// The stream for the events that it gives up on.
    pub dead_letters: Name,
    /// How many times an event is tried by itself. Failures are counted in each process. Crashes are
    /// counted by the group, which allows for at least 3 and at most 100.
    pub attempts: u32,
    /// The wait after the first attempt, which doubles after each further one.
    pub backoff: Duration,
    pub backoff_max: Duration,
}

/// Why a handler could not make a batch of its events.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EventError {
    /// Another attempt may succeed. After the policy's last attempt, the event is a dead letter.
    Retry(String),
    /// No attempt will succeed, so the event is a dead letter at once.
    DeadLetter(String),
    /// The fault is not the events': something that the handler needs is down. They are tried again
    /// with backoff, for as long as it takes.
    Unavailable(String),
    /// The processor stops, and returns this error.
    Stop(Error),
}

/// What one call of [`Processor::process`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// How many events are known to have had their effects committed.
    pub processed: usize,
    pub failures: Vec<EventFailure>,
    /// Why the remaining events were left for later, if they were.
    pub interrupted_by: Option<String>,
}

/// One failed attempt at one event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventFailure {
    pub partition: StreamPartition,
    pub offset: Offset,
    pub attempts: u32,
    pub error: String,
    /// Whether the event is now in the dead-letter stream. If not, it will be tried again.
    pub is_dead: bool,
}

/// A member of a group that turns events into batches. [`ConsumerBuilder::join_processor`] makes one.
pub struct Processor {
    consumer: Consumer,
    policy: RetryPolicy,
    announcer: Announcer,
    /// The last event that failed in each partition, and its number of attempts.
    failed: BTreeMap<StreamPartition, (Offset, u32)>,
    /// When each paused partition is due for its retry.
    retries: BTreeMap<StreamPartition, Instant>,
}

impl RetryPolicy {
    /// Five attempts, over a second and a half.
    pub fn new(dead_letters: impl Into<Name>) -> Self {
        let (backoff, backoff_max) = (Duration::from_millis(100), Duration::from_secs(30));
        Self { dead_letters: dead_letters.into(), attempts: 5, backoff, backoff_max }
    }
}

impl ConsumerBuilder {
    /// Joins the group as a [`Processor`], which never commits offsets automatically. The policy's
    /// dead-letter stream must exist. It waits through any outage.
    pub async fn join_processor(self, policy: RetryPolicy) -> Result<Processor, Error> {
        if policy.dead_letters == self.subscription.stream {
            let why = "a stream cannot be its own dead-letter stream";
            return Err(Invalid::Malformed(why.into()).into());
        }
        let join = || async {
            self.client.describe().await?;
            self.client.stream_with(&policy.dead_letters, StreamPartition(0)).await?;
            // Under one timeout for all its steps, every join could fail, and leave a member behind.
            Self { auto_commit_interval: None, ..self.clone() }.join_latest_stream().await
        };
        let consumer = loop {
            match join().await {
                Err(error) if error.is_retryable() => {
                    warn!(group = %self.group, %error, "a processor could not yet join");
                }
                joined => break joined?,
            }
            sleep(JOIN_RETRY_DELAY).await;
        };
        Ok(Processor {
            consumer,
            policy,
            announcer: Announcer::default(),
            failed: BTreeMap::new(),
            retries: BTreeMap::new(),
        })
    }
}

impl Processor {
    /// Waits for events, and commits the batch that `handler` makes of them. Call it in a loop. It
    /// is safe to cancel.
    ///
    /// If the handler fails or its batch is aborted, each half of the events is tried by itself,
    /// until the event at fault is found. So the handler may see an event many times, and only what
    /// it puts in the batch happens exactly once.
    ///
    /// It returns an error only for a mistake that every event would meet, such as a missing table
    /// or a missing right, or a batch that has a request ID.
    pub async fn process(
        &mut self,
        mut handler: impl AsyncFnMut(&[ConsumerRecord]) -> Result<Batch, EventError>,
    ) -> Result<Progress, Error> {
        let (mut progress, mut held) = (Progress::default(), BTreeSet::new());
        // The last call may have been cancelled inside its handler, or have ended in an outage.
        self.announcer.end(&mut self.consumer).await;
        let mut pending = self.poll().await?;
        while let Some(mut events) = pending.pop() {
            events.retain(|event| !held.contains(&event.partition));
            if events.is_empty() {
                continue;
            }
            let (error, is_retryable) = match self.attempt(&events, &mut handler).await {
                Ok(()) => {
                    progress.processed += events.len();
                    continue;
                }
                Err(EventError::Retry(error)) => (error, true),
                Err(EventError::DeadLetter(error)) => (error, false),
                Err(EventError::Unavailable(why)) => return Ok(self.interrupt(progress, why)),
                Err(EventError::Stop(error)) => return Err(error),
            };
            if events.len() > 1 {
                pending.push(events.split_off(events.len() / 2));
                pending.push(events);
                continue;
            }
            let failure = self.count_failure(&events[0], error, is_retryable);
            if failure.is_dead {
                match self
                    .consumer
                    .commit_events(&events, self.dead_letter(&events[0], &failure))
                    .await
                {
                    Ok(()) => {}
                    Err(error) if is_transient(&error.failure) => {
                        return Ok(self.interrupt(progress, error.to_string()));
                    }
                    Err(error) => return Err(error.into()),
                }
            } else {
                self.schedule_retry(&failure);
                held.insert(failure.partition);
            }
            warn!(group = %self.consumer.config.group, ?failure, "an event failed");
            progress.failures.push(failure);
        }
        self.consumer.finish_events().await?;
        Ok(progress)
    }

    pub fn consumer(&self) -> &Consumer {
        &self.consumer
    }

    /// Leaves the group, so that the other members get its partitions at once.
    pub async fn leave(mut self) -> Result<(), Error> {
        self.announcer.end(&mut self.consumer).await;
        self.consumer.leave().await
    }

    /// Stops without leaving the group, as a static member does to restart. If the processor were only
    /// dropped, a call that was cancelled inside its handler would count as a crash.
    pub async fn close(mut self) {
        self.announcer.end(&mut self.consumer).await;
    }

    /// Returns a stack of the runs of events to try. An event that has failed before is a run of its
    /// own, which is tried first. It is the first of its partition, so the order is kept.
    async fn poll(&mut self) -> Result<Vec<Vec<ConsumerRecord>>, Error> {
        let now = Instant::now();
        let due: Vec<_> = self.retries.iter().filter(|it| *it.1 <= now).map(|it| *it.0).collect();
        if !due.is_empty() {
            self.retries.retain(|_, at| *at > now);
            self.consumer.resume(due);
        }
        let events = match self.retries.values().min() {
            Some(&at) => {
                timeout_at(at, self.consumer.poll_events()).await.unwrap_or(Ok(Vec::new()))?
            }
            None => self.consumer.poll_events().await?,
        };
        let mut seen = BTreeSet::new();
        let (failed, rest): (Vec<_>, Vec<_>) = events
            .into_iter()
            .partition(|event| seen.insert(event.partition) && self.attempts_at(event) > 0);
        Ok([rest].into_iter().chain(failed.into_iter().map(|event| vec![event])).collect())
    }

    async fn attempt(
        &mut self,
        events: &[ConsumerRecord],
        handler: &mut impl AsyncFnMut(&[ConsumerRecord]) -> Result<Batch, EventError>,
    ) -> Result<(), EventError> {
        match self.announcer.begin(&mut self.consumer, &self.policy, events).await? {
            Verdict::Split => Err(EventError::Retry("the events were in a crash".into())),
            Verdict::Dead(crashes) => {
                self.failed.insert(events[0].partition, (events[0].record.offset, crashes - 1));
                Err(EventError::DeadLetter(format!("the handler crashed {crashes} times")))
            }
            Verdict::Call { is_suspect, turn } => {
                let watch = self.consumer.config.client.driver.watch_calls();
                let batch = handler(events).await;
                let watch = watch.close();
                self.announcer.end(&mut self.consumer).await;
                drop(turn);
                if let Err(EventError::Retry(error)) = &batch
                    && watch.has_seen_outage().await
                {
                    return Err(EventError::Unavailable(format!(
                        "Kore left a call unanswered: {error}"
                    )));
                }
                self.commit(events, batch?).await?;
                for run in
                    events.chunk_by(|a, b| a.partition == b.partition).filter(|_| !is_suspect)
                {
                    self.consumer.owned.set_past_crashes(run[0].partition);
                }
                Ok(())
            }
        }
    }

    async fn commit(&mut self, events: &[ConsumerRecord], batch: Batch) -> Result<(), EventError> {
        // A fenced attempt would use the ID up, and fail every later one.
        if batch.id.is_some() {
            let why = Invalid::Malformed("a handler's batch must have no request ID".into());
            return Err(EventError::Stop(why.into()));
        }
        self.consumer.commit_events(events, batch).await.map_err(|error| match &error.failure {
            failure if is_transient(failure) => EventError::Unavailable(error.to_string()),
            CommitFailure::Aborted(why) if *why != AbortReason::Dropped => {
                EventError::Retry(why.describe(error.key()))
            }
            _ => Error::from(error).into(),
        })
    }

    fn attempts_at(&self, event: &ConsumerRecord) -> u32 {
        let failed = self.failed.get(&event.partition);
        failed.filter(|(offset, _)| *offset == event.record.offset).map_or(0, |it| it.1)
    }

    fn count_failure(
        &mut self,
        event: &ConsumerRecord,
        error: String,
        is_retryable: bool,
    ) -> EventFailure {
        let (partition, offset) = (event.partition, event.record.offset);
        let attempts = self.attempts_at(event).saturating_add(1);
        self.failed.insert(partition, (offset, attempts));
        let is_dead = !is_retryable || attempts >= self.policy.attempts;
        EventFailure { partition, offset, attempts, error, is_dead }
    }

    fn dead_letter(&self, event: &ConsumerRecord, failure: &EventFailure) -> Batch {
        let letter = DeadLetter {
            stream: self.consumer.config.subscription.stream.clone(),
            partition: failure.partition,
            offset: failure.offset,
            group: self.consumer.config.group.clone(),
            attempts: failure.attempts,
            error: failure.error.clone(),
            event: Some(event.record.event.clone()),
        };
        Batch::new().append(self.policy.dead_letters.clone(), letter.encode_at(event.record.time))
    }

    fn schedule_retry(&mut self, failure: &EventFailure) {
        let RetryPolicy { backoff, backoff_max, .. } = self.policy;
        let pause = backoff.saturating_mul(1 << (failure.attempts - 1).min(30)).min(backoff_max);
        self.retries.insert(failure.partition, Instant::now() + pause);
        self.consumer.hold(failure.partition, failure.offset);
    }

    /// Leaves the remaining events uncommitted, so the next poll rewinds to them.
    fn interrupt(&mut self, progress: Progress, why: String) -> Progress {
        warn!(group = %self.consumer.config.group, why, "events will be processed again");
        self.consumer.back_off();
        Progress { interrupted_by: Some(why), ..progress }
    }
}

/// Only an error that one event's contents can cause counts against the event.
impl From<Error> for EventError {
    fn from(error: Error) -> Self {
        match error {
            Error::NotAttempted(NotAttempted::Invalid(
                why @ (Invalid::TooLarge { .. }
                | Invalid::Malformed(_)
                | Invalid::UnknownPartition { .. }),
            )) => Self::Retry(why.to_string()),
            Error::NotAttempted(NotAttempted::Invalid(Invalid::SnapshotExpired)) => {
                Self::Unavailable(error.to_string())
            }
            _ if error.is_retryable() => Self::Unavailable(error.to_string()),
            _ => Self::Stop(error),
        }
    }
}

/// Commits the events of one poll in several batches.
impl Consumer {
    /// Like [`Self::poll`], but the next poll rewinds unless [`Self::finish_events`] comes first. So
    /// a caller that stops half way skips no event.
    pub(super) async fn poll_events(&mut self) -> Result<Vec<ConsumerRecord>, Error> {
        let events = self.poll().await?;
        if !events.is_empty() {
            self.owned.begin_commit();
        }
        Ok(events)
    }

    /// Commits the batch with the offsets of `events`, which must be the next uncommitted events of
    /// their partitions.
    pub(super) async fn commit_events(
        &mut self,
        events: &[ConsumerRecord],
        batch: Batch,
    ) -> Result<(), CommitError> {
        let ends = events.iter().map(|it| (it.partition, Offset(it.record.offset.0 + 1))).collect();
        let commits = self.owned.uncommitted_before(&ends);
        self.config.commit(batch, &self.member, &commits).await?;
        self.owned.mark_partly_committed(&commits);
        self.failures = 0;
        Ok(())
    }

    /// Pauses the partition, which will resume at `offset`. That is its first uncommitted event, and
    /// the last poll returned it.
    pub(super) fn hold(&mut self, partition: StreamPartition, offset: Offset) {
        self.owned.rewind_partition(partition, offset);
        self.read_ahead.undeliver(partition, offset);
        self.pause([partition]);
    }

    /// Commits the offsets that remain. Compaction has removed their events.
    pub(super) async fn finish_events(&mut self) -> Result<(), Error> {
        for rest in self.owned.uncommitted() {
            let from = rest.expected.unwrap_or_default();
            let is_skipped = self.read_ahead.has_delivered(rest.partition, from);
            assert!(!is_skipped, "each polled event must be committed or held: {rest:?}");
        }
        match self.commit(Batch::new()).await {
            Ok(_) => _ = self.owned.mark_committed(),
            Err(error) if is_transient(&error.failure) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }
}
