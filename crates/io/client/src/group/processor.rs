//! Processes each event exactly once, and retries one that fails until it succeeds or its handler
//! declares it a dead letter. See `journal/only-handlers-make-dead-letters.md`.
//!
//! - An event's offset commits together with either its effects or its dead letter. So exactly one
//!   of the two happens, whatever fails.
//! - The events of a partition are processed in order. One that waits for a retry holds up its own
//!   partition, and no other.
//! - No number or kind of failures makes a dead letter: nothing here can tell a bad event from an
//!   outage.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use kore_control::StreamChange;
use kore_model::group::{EventRetry, StreamPartitionRef};
use kore_model::{Batch, Invalid, Name, Offset, PartitionCommit, Retention, StreamPartition};
use tokio::time::{Instant, sleep, timeout_at};
use tracing::warn;

use super::consumer::is_transient;
use super::{Consumer, ConsumerBuilder, DeadLetter, Verdict};
use crate::builder::TIMEOUT_MAX;
use crate::{Client, CommitError, CommitFailure, ConsumerRecord, Error};

const JOIN_RETRY_DELAY: Duration = Duration::from_millis(200);

/// What a [`Processor`] does with an event that fails.
#[derive(Clone, Debug)]
pub struct RetryPolicy {
    /// The stream for the events that the handler gives up on. If it has the default retention of
    /// seven days, the processor changes that to for ever.
    pub dead_letters: Name,
    /// The wait after the first attempt, which doubles after each further one.
    pub backoff: Duration,
    pub backoff_max: Duration,
}

/// Why a handler could not make a batch of its events.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EventError {
    /// The event is tried again with backoff, for as long as it takes.
    Retry(String),
    /// The handler gives up, so the event is a dead letter at once.
    DeadLetter(String),
    /// The processor stops, and returns this error.
    Stop(Error),
}

/// What a handler is told of its earlier calls. An event that has failed comes alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attempt {
    /// It counts from 1, and starts again when the process restarts or the partition moves. An
    /// outage raises it too, so give up only if `last_error` blames the event.
    pub number: u32,
    pub last_error: Option<AttemptError>,
}

/// Why an attempt failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AttemptError {
    /// The handler returned this, or the stream of dead letters could not be made to keep them.
    Handler(String),
    /// The handler's batch, or its dead letter, is not known to have committed.
    Commit(CommitError),
}

/// What one call of [`Processor::process`] did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// How many events are known to have had their effects committed.
    pub processed: usize,
    pub failures: Vec<EventFailure>,
    /// Why the remaining events will be read again, if they will: they may have a new owner.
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
    /// The event that each partition waits for, and its next attempt.
    failed: BTreeMap<StreamPartition, (Offset, Attempt)>,
    /// When each paused partition is due for its retry.
    retries: BTreeMap<StreamPartition, Instant>,
}

/// What became of some events that were tried together.
enum Tried {
    Committed,
    /// This is the one event's dead letter, which has committed.
    Dead(String),
    Failed(AttemptError),
    /// The group's offsets or owners are not as this member knew them.
    Overtaken(CommitError),
}

impl RetryPolicy {
    /// Waits from 100 ms up to 30 seconds between attempts.
    pub fn new(dead_letters: impl Into<Name>) -> Self {
        let (backoff, backoff_max) = (Duration::from_millis(100), Duration::from_secs(30));
        Self { dead_letters: dead_letters.into(), backoff, backoff_max }
    }
}

impl Attempt {
    pub const FIRST: Self = Self { number: 1, last_error: None };
}

impl fmt::Display for AttemptError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Handler(why) => f.write_str(why),
            Self::Commit(error) => match &error.failure {
                CommitFailure::Aborted(why) => f.write_str(&why.describe(error.key())),
                _ => error.fmt(f),
            },
        }
    }
}

impl Client {
    /// Makes a stream that has the default retention keep its events for ever.
    async fn keep_dead_letters(&self, name: &Name) -> Result<(), Error> {
        let expires = |retention: Retention| retention.age == Retention::default().age;
        self.describe().await?;
        let stream = self.stream_with(name, StreamPartition(0)).await?;
        if !expires(stream.retention) {
            return Ok(());
        }
        let change = StreamChange {
            retention: Some(Retention { age: Retention::FOR_EVER.age, ..stream.retention }),
            if_revision: Some(stream.revision),
            ..StreamChange::default()
        };
        match self.alter_stream(name.clone(), change).await {
            Err(error) if error.is_retryable() => Err(error),
            // Another member may have been first, which only the latest map is sure to show.
            Err(error) if expires(self.stream(name).await?.retention) => Err(Invalid::Malformed(format!(
                "dead letters would expire after 7 days: run `kore stream alter {name} --retention \
                 forever`, which this client could not do: {error}"
            ))
            .into()),
            _ => Ok(()),
        }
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
            self.client.keep_dead_letters(&policy.dead_letters).await?;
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
        Ok(Processor { consumer, policy, failed: BTreeMap::new(), retries: BTreeMap::new() })
    }
}

impl Processor {
    /// Waits for events, and commits the batch that `handler` makes of them. Call it in a loop. It
    /// is safe to cancel.
    ///
    /// If the handler fails or its batch is aborted, each half of the events is tried by itself,
    /// until the event at fault is found. That is retried until it succeeds, or the handler returns
    /// [`EventError::DeadLetter`]. So the handler may see an event many times, and only what it puts
    /// in the batch happens exactly once.
    ///
    /// It returns an error only for a mistake that every event would meet, such as a missing table
    /// or a missing right, or a batch that has a request ID.
    pub async fn process(
        &mut self,
        mut handler: impl AsyncFnMut(&[ConsumerRecord], &Attempt) -> Result<Batch, EventError>,
    ) -> Result<Progress, Error> {
        let (mut progress, mut held) = (Progress::default(), BTreeSet::new());
        let mut pending = self.poll().await?;
        self.report_retries();
        // Without a committed offset, the next owner would not notice if retention took these events.
        let starts = self.consumer.owned.starts();
        if !starts.is_empty()
            && let Err(error) = self.consumer.commit_part(&starts, Batch::new()).await
        {
            return match is_transient(&error.failure) {
                true => Ok(self.interrupt(progress, &error)),
                false => Err(error.into()),
            };
        }
        while let Some(mut events) = pending.pop() {
            events.retain(|event| !held.contains(&event.partition));
            let Some(first) = events.first() else { continue };
            let (partition, offset) = (first.partition, first.record.offset);
            let attempt = self.next_attempt(first).cloned().unwrap_or(Attempt::FIRST);
            let failed = match self.attempt(&events, &attempt, &mut handler).await? {
                Tried::Committed => {
                    progress.processed += events.len();
                    None
                }
                Tried::Overtaken(why) => return Ok(self.interrupt(progress, &why)),
                Tried::Failed(_) if events.len() > 1 => {
                    pending.push(events.split_off(events.len() / 2));
                    pending.push(events);
                    continue;
                }
                Tried::Failed(error) => {
                    held.insert(partition);
                    let why = error.to_string();
                    self.schedule_retry(first, attempt.number, error);
                    Some((why, false))
                }
                Tried::Dead(why) => Some((why, true)),
            };
            if let Some((error, is_dead)) = failed {
                let attempts = attempt.number;
                let failure = EventFailure { partition, offset, attempts, error, is_dead };
                warn!(group = %self.consumer.config.group, ?failure, "an event failed");
                progress.failures.push(failure);
            }
            self.report_retries();
        }
        self.consumer.finish_events().await?;
        Ok(progress)
    }

    pub fn consumer(&self) -> &Consumer {
        &self.consumer
    }

    /// Leaves the group, so that the other members get its partitions at once.
    pub async fn leave(self) -> Result<(), Error> {
        self.consumer.leave().await
    }

    /// The remaining events stay uncommitted, so the next poll rewinds to them.
    fn interrupt(&mut self, progress: Progress, why: &CommitError) -> Progress {
        warn!(group = %self.consumer.config.group, %why, "events will be read again");
        self.consumer.owned.begin_commit();
        self.consumer.back_off();
        Progress { interrupted_by: Some(why.to_string()), ..progress }
    }

    /// Returns a stack of the runs of events to try. An event that has failed before is a run of its
    /// own, which is tried first. It is the first of its partition, so the order is kept.
    async fn poll(&mut self) -> Result<Vec<Vec<ConsumerRecord>>, Error> {
        let now = Instant::now();
        let due: Vec<_> = self.retries.iter().filter(|it| *it.1 <= now).map(|it| *it.0).collect();
        if !due.is_empty() {
            self.consumer.pass_committed(&due).await;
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
            .partition(|event| seen.insert(event.partition) && self.next_attempt(event).is_some());
        Ok([rest].into_iter().chain(failed.into_iter().map(|event| vec![event])).collect())
    }

    async fn attempt(
        &mut self,
        events: &[ConsumerRecord],
        attempt: &Attempt,
        handler: &mut impl AsyncFnMut(&[ConsumerRecord], &Attempt) -> Result<Batch, EventError>,
    ) -> Result<Tried, Error> {
        let (batch, outcome) = match handler(events, attempt).await {
            // A fenced attempt would use the ID up, and fail every later one.
            Ok(batch) if batch.id.is_some() => {
                let why = "a handler's batch must have no request ID";
                return Err(Invalid::Malformed(why.into()).into());
            }
            Ok(batch) => (batch, Tried::Committed),
            Err(EventError::DeadLetter(why)) if events.len() == 1 => {
                // The stream may have been created again since the join.
                let client = &self.consumer.config.client;
                match client.keep_dead_letters(&self.policy.dead_letters).await {
                    Ok(()) => {}
                    Err(error) if Verdict::of(&error) == Verdict::Stop => return Err(error),
                    Err(error) => {
                        return Ok(Tried::Failed(AttemptError::Handler(error.to_string())));
                    }
                }
                (self.dead_letter(&events[0], attempt.number, why.clone()), Tried::Dead(why))
            }
            Err(EventError::Retry(why) | EventError::DeadLetter(why)) => {
                return Ok(Tried::Failed(AttemptError::Handler(why)));
            }
            Err(EventError::Stop(error)) => return Err(error),
        };
        let Err(error) = self.consumer.commit_events(events, batch).await else {
            return Ok(outcome);
        };
        match Verdict::of(&error.clone().into()) {
            // A batch of unknown outcome may have committed, so each retry rereads the offset.
            Verdict::Retry => Ok(Tried::Failed(AttemptError::Commit(error))),
            Verdict::Rewind => Ok(Tried::Overtaken(error)),
            Verdict::Stop => Err(error.into()),
        }
    }

    /// Returns `None` unless the event has failed before.
    fn next_attempt(&self, event: &ConsumerRecord) -> Option<&Attempt> {
        let (offset, attempt) = self.failed.get(&event.partition)?;
        (*offset == event.record.offset).then_some(attempt)
    }

    fn dead_letter(&self, event: &ConsumerRecord, attempts: u32, error: String) -> Batch {
        let ConsumerRecord { partition, record } = event;
        let mut original = record.event.clone();
        original.created.get_or_insert(record.time);
        let letter = DeadLetter {
            stream: self.consumer.config.subscription.stream.clone(),
            partition: *partition,
            offset: record.offset,
            group: self.consumer.config.group.clone(),
            attempts,
            error,
            event: Some(original),
        };
        Batch::new().append(self.policy.dead_letters.clone(), letter.encode())
    }

    fn schedule_retry(&mut self, event: &ConsumerRecord, attempts: u32, error: AttemptError) {
        let RetryPolicy { backoff, backoff_max, .. } = self.policy;
        let pause = backoff.saturating_mul(1 << (attempts - 1).min(30)).min(backoff_max);
        let next = Attempt { number: attempts.saturating_add(1), last_error: Some(error) };
        self.failed.insert(event.partition, (event.record.offset, next));
        self.retries.insert(event.partition, Instant::now() + pause.min(TIMEOUT_MAX));
        self.consumer.hold(event.partition, event.record.offset);
    }

    /// Forgets the events that have committed or moved, and has the heartbeats report the rest.
    fn report_retries(&mut self) {
        self.failed
            .retain(|&partition, (offset, _)| self.consumer.owned.awaits(partition, *offset));
        let retries = self.failed.iter().filter_map(|(&partition, (offset, next))| {
            let error = next.last_error.as_ref()?.to_string();
            let error = error.chars().take(EventRetry::ERROR_BYTES).collect();
            Some((partition, EventRetry { offset: *offset, attempts: next.number - 1, error }))
        });
        *self.consumer.retries.lock() = retries.collect();
    }
}

/// An error stops the processor only if every event would meet it.
impl From<Error> for EventError {
    fn from(error: Error) -> Self {
        match Verdict::of(&error) {
            Verdict::Retry | Verdict::Rewind => Self::Retry(error.to_string()),
            Verdict::Stop => Self::Stop(error),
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
        self.commit_part(&self.owned.uncommitted_before(&ends), batch).await
    }

    async fn commit_part(
        &mut self,
        commits: &[PartitionCommit],
        batch: Batch,
    ) -> Result<(), CommitError> {
        self.config.commit(batch, &self.member, commits).await?;
        self.owned.mark_partly_committed(commits);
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

    /// Moves each of these held partitions to its committed offset, if a batch of unknown outcome has
    /// moved that. Its retry might never find out: it can fail for the very effects of that batch.
    async fn pass_committed(&mut self, held: &[StreamPartition]) {
        let (config, stream) = (&self.config, &self.config.subscription.stream);
        let named = |&partition| StreamPartitionRef { stream: stream.clone(), partition };
        let held = held.iter().map(named).collect();
        // After an error, the next retry asks again.
        let found = config.client.committed_offsets_of(&config.group, held).await;
        let mut has_moved = false;
        for (of, committed) in found.unwrap_or_default() {
            has_moved |= self.owned.forget_if_behind(of.partition, committed);
        }
        if has_moved {
            self.restart_reading();
        }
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
