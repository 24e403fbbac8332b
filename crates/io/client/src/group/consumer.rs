//! One member of a consumer group.
//!
//! Its partitions change only inside a poll. So between polls the application can commit what it
//! was given, and no other member gets the same events, as long as it polls again within the
//! release timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, pending};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt};
use kore_model::group::{Assignment, GroupError, StreamPartitionRef};
use kore_model::{
    AbortReason, Batch, Name, NotAttempted, Offset, OffsetCommit, StreamId, StreamInfo,
    StreamPartition,
};
use kore_wire::{NativeGroupRequest, Page, ReadPosition};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::ConsumerBuilder;
use super::committer::OffsetCommitter;
use super::coordinator::RETRY_DELAY;
use super::read_ahead::ReadAhead;
use super::rebalance::Notices;
use super::session::{GroupSession, IdleClock, MemberState, ReportedRetries};
use crate::policy::OwnedPartitions;
use crate::transport::AbortOnDrop;
use crate::{CommitError, CommitFailure, Committed, ConsumerRecord, Error};

/// The most pages that one poll returns.
const PAGES_MAX: usize = 1024;
const BACKOFF_MIN: Duration = Duration::from_millis(5);
const BACKOFF_MAX: Duration = Duration::from_secs(1);

/// The committed offset of each newly assigned partition, if it has one.
type StartOffsets = BTreeMap<StreamPartition, Option<Offset>>;

/// Reads its assigned partitions of a stream, from its group's committed offsets.
///
/// ```no_run
/// # async fn mail(client: kore_client::Client) -> Result<(), kore_client::Error> {
/// let mut consumer = client.consumer("mailer", "payments").join().await?;
/// loop {
///     for delivered in consumer.poll().await? {
///         println!("{:?}", delivered.record.event);
///     }
///     consumer.commit_offsets().await?;
/// }
/// # }
/// ```
///
/// To process each event exactly once, with retries and dead letters, see [`super::Processor`].
///
/// A consumer that is dropped without [`Self::leave`] keeps its partitions until its session times
/// out.
pub struct Consumer {
    pub(super) config: Arc<ConsumerBuilder>,
    /// The stream that had the name when it joined. Its positions mean nothing in any other.
    stream: StreamId,
    pub(super) member: Name,
    pub(super) owned: OwnedPartitions,
    /// Fetches the committed offsets of the partitions that are not yet initialized.
    start_offsets: BoxFuture<'static, Result<StartOffsets, Error>>,
    idle: IdleClock,
    pub(super) retries: ReportedRetries,
    /// The tail of the partitions that are initialized.
    pages: BoxStream<'static, Result<Page, Error>>,
    /// The partitions that `pages` has. Some may have been paused since.
    pub(super) tailed: BTreeSet<StreamPartition>,
    pub(super) read_ahead: ReadAhead,
    /// The latest assignment from the heartbeats.
    assignments: watch::Receiver<Result<MemberState, GroupError>>,
    /// Tells the committer of each assignment that has been applied, so that it can be
    /// acknowledged.
    applied: watch::Sender<MemberState>,
    pub(super) committer: Arc<OffsetCommitter>,
    pub(super) notices: Notices,
    /// [`Self::partitions`] has changed outside a poll, so the next poll returns no events.
    has_unreported_change: bool,
    /// How many times in a row the application has failed to process what it polled.
    pub(super) failures: u32,
    /// No event is delivered before this time.
    backoff_until: Option<Instant>,
    heartbeats: AbortOnDrop,
    _committing: AbortOnDrop,
}

impl Consumer {
    pub(super) async fn join(
        config: Arc<ConsumerBuilder>,
        stream: StreamInfo,
    ) -> Result<Self, Error> {
        let session = GroupSession::begin(config.clone(), stream.id).await?;
        let (first, committer) =
            (session.state.clone(), Arc::new(OffsetCommitter::new(config.clone())));
        let (publish, assignments) = watch::channel(Ok(first.clone()));
        let (applied, to_ack) = watch::channel(first.clone());
        let (ack, acked) = watch::channel(first.clone());
        let mut consumer = Self {
            config,
            stream: stream.id,
            idle: session.idle.clone(),
            retries: session.retries.clone(),
            member: Name::default(),
            owned: OwnedPartitions::default(),
            start_offsets: pending().boxed(),
            pages: stream::pending().boxed(),
            tailed: BTreeSet::new(),
            read_ahead: ReadAhead::default(),
            assignments,
            applied,
            notices: Notices::default(),
            has_unreported_change: false,
            failures: 0,
            backoff_until: None,
            heartbeats: AbortOnDrop::spawn(session.run(acked, publish)),
            _committing: AbortOnDrop::spawn(committer.clone().run(to_ack, ack)),
            committer,
        };
        consumer.apply(first);
        Ok(consumer)
    }

    /// Waits for events, and returns those of each partition in order. It returns none if
    /// [`Self::partitions`] may have changed. It is safe to cancel, and it waits through any
    /// outage. It fails if an automatic commit has failed in a way that a retry cannot fix.
    pub async fn poll(&mut self) -> Result<Vec<ConsumerRecord>, Error> {
        let (mut events, mut next) = (Vec::new(), self.wait().await?);
        while let Some(page) = next {
            let (partition, remaining) =
                (page.partition, self.config.events_per_poll - events.len());
            let records = match page.records().take(remaining).collect::<Result<Vec<_>, _>>() {
                Ok(records) => records,
                Err(damage) => {
                    self.read_ahead.fail(damage.into());
                    break;
                }
            };
            let is_cut_short = records.len() == remaining;
            let last = records.last().filter(|_| is_cut_short);
            let first = last.map_or(page.next, |last| Offset(last.offset.0 + 1));
            self.owned.begin_delivery(partition, page.first);
            self.owned.deliver(partition, first);
            self.read_ahead.deliver(page, first);
            events.extend(records.into_iter().map(|record| ConsumerRecord { partition, record }));
            next = (events.len() < self.config.events_per_poll).then(|| self.ready()).flatten();
        }
        Ok(events)
    }

    /// Like [`Self::poll`], for a reader that forwards events undecoded or only borrows them.
    pub async fn poll_pages(&mut self) -> Result<Vec<Page>, Error> {
        let Some(first) = self.wait().await? else { return Ok(Vec::new()) };
        let more = std::iter::from_fn(|| self.ready());
        let pages: Vec<_> = [first].into_iter().chain(more).take(PAGES_MAX).collect();
        for page in &pages {
            self.owned.begin_delivery(page.partition, page.first);
            self.owned.deliver(page.partition, page.next);
        }
        Ok(pages)
    }

    /// Commits the batch together with the offsets of everything that has been polled.
    ///
    /// After an error, the next poll goes back to the group's committed offsets. So exactly the
    /// events that did not take effect are delivered again, here or to another member. Until that
    /// poll, the application may try the same batch or another. If the batch itself keeps failing,
    /// polls back off for up to a second.
    ///
    /// A commit that is dropped counts as an error, even if it was never polled.
    pub fn commit(&mut self, batch: Batch) -> impl Future<Output = Result<Committed, CommitError>> {
        // This comes before the future's first poll, because it may be dropped first. The next commit
        // would then have these events' offsets without their effects.
        let offsets = self.offset_commit();
        let is_empty = batch.parts() == 0 && offsets.is_none();
        if !is_empty {
            self.owned.begin_commit();
        }
        async move {
            if is_empty {
                return Ok(Committed::default());
            }
            let result = self.config.client.commit_with(batch, offsets).await;
            match &result {
                Ok(_) => {
                    self.owned.mark_committed();
                    (self.failures, self.backoff_until) = (0, None);
                }
                Err(error) if is_transient(&error.failure) => {}
                Err(_) => self.back_off(),
            }
            result
        }
    }

    /// Goes back to the committed offsets, so that all uncommitted events are delivered again.
    pub fn rewind(&mut self) {
        self.owned.begin_commit();
        self.finish_polled();
    }

    /// Commits the offsets of everything that has been polled, and nothing else. It leaves out the
    /// events of a [`Self::commit`] that has failed, which are delivered again.
    ///
    /// If it fails, the offsets stay uncommitted, so the application can try again or rewind.
    pub async fn commit_offsets(&mut self) -> Result<(), Error> {
        if self.owned.rewind() {
            self.restart_reading();
        }
        self.committer.enqueue(&self.member, Vec::new());
        self.committer.flush_with(self.owned.still_owned()).await?;
        self.owned.mark_committed();
        Ok(())
    }

    /// Leaves the group, so that the other members get its partitions at once. With
    /// [`ConsumerBuilder::auto_commit_interval`], it first commits everything that has been polled.
    pub async fn leave(mut self) -> Result<(), Error> {
        self.finish_polled();
        let deadline = Instant::now() + self.config.client.timeout;
        let committed = self.committer.flush().await;
        drop(self.heartbeats);
        let member = self.assignments.borrow().clone().map_or(self.member, |latest| latest.member);
        match self
            .config
            .client
            .with_timeout(deadline - Instant::now())
            .call_group(&self.config.group, NativeGroupRequest::Leave(member))
            .await
        {
            Ok(_) | Err(GroupError::UnknownMember) => committed,
            Err(error) => Err(error.into()),
        }
    }

    /// Returns its member ID, which changes if it is removed and joins again.
    pub fn member(&self) -> &Name {
        &self.member
    }

    /// Returns the partitions that it is reading, and its position in each.
    pub fn partitions(&self) -> Vec<ReadPosition> {
        self.owned.positions()
    }

    /// Returns what [`Self::commit`] would add to a batch now.
    pub fn offset_commit(&self) -> Option<OffsetCommit> {
        let commits: Vec<_> = self.owned.uncommitted().collect();
        (!commits.is_empty()).then(|| self.config.offset_commit(&self.member, commits))
    }

    /// Returns the next page that has events, or `None` once the partitions have changed.
    async fn wait(&mut self) -> Result<Option<Page>, Error> {
        let _polling = self.idle.begin_poll();
        self.finish_polled();
        self.read_ahead.forget_delivered();
        if let Some(error) = self.committer.take_permanent_error() {
            return Err(error);
        }
        if std::mem::take(&mut self.has_unreported_change) {
            return Ok(None);
        }
        if let Some(state) = self.notices.take_announced() {
            self.apply(state);
            return Ok(None);
        }
        loop {
            let page = async {
                if let Some(until) = self.backoff_until {
                    sleep_until(until).await;
                    self.backoff_until = None;
                }
                loop {
                    if let Some(page) = self.read_ahead.take(|it| self.owned.is_paused(it)) {
                        return Ok(Some(page));
                    }
                    if let Some(error) = self.read_ahead.take_error() {
                        return Err(error);
                    }
                    if self.tailed.iter().all(|&it| self.owned.is_paused(it)) {
                        return pending().await;
                    }
                    if !self.read_ahead.has_room() {
                        return Ok(None);
                    }
                    let next = self.pages.next().await.expect("a tail ends only after an error");
                    self.read_ahead.push(next);
                }
            };
            tokio::select! {
                biased;
                _ = self.assignments.changed() => {
                    let state = self.assignments.borrow_and_update().clone()?;
                    if !self.notices.announce(&self.member, &self.owned, &state) {
                        self.apply(state);
                    }
                    return Ok(None);
                }
                () = self.committer.failed() => {
                    if let Some(error) = self.committer.take_permanent_error() {
                        return Err(error);
                    } else if self.notices.are_wanted {
                        return Ok(None);
                    }
                }
                start_offsets = &mut self.start_offsets => {
                    return self.initialize(start_offsets).map(|()| None);
                }
                page = page => match page {
                    Ok(Some(page)) => return Ok(Some(page)),
                    // The pages of paused partitions have taken all the room.
                    Ok(None) => self.restart_reading(),
                    Err(error) => {
                        self.restart_reading();
                        if !error.is_retryable() {
                            return Err(error);
                        }
                        sleep(RETRY_DELAY).await;
                    }
                },
            }
        }
    }

    fn initialize(&mut self, fetched: Result<StartOffsets, Error>) -> Result<(), Error> {
        for (&partition, &committed) in fetched.iter().flatten() {
            self.owned.initialize(partition, committed);
            self.notices.note_initialized(partition);
        }
        self.restart_reading();
        fetched.map(drop)
    }

    /// Initializes the partitions that are not yet, of which there must be one.
    pub(super) async fn await_start_offsets(&mut self) -> Result<(), Error> {
        let fetched = timeout(self.config.client.timeout, &mut self.start_offsets).await;
        self.has_unreported_change = true;
        self.initialize(fetched.or(Err(NotAttempted::Unavailable { partition: None }))?)
    }

    /// Returns the next page that has events, if it has already arrived.
    fn ready(&mut self) -> Option<Page> {
        loop {
            let page = self.read_ahead.take(|it| self.owned.is_paused(it));
            if page.is_some() || !self.read_ahead.has_room() {
                return page;
            }
            self.read_ahead.push(self.pages.next().now_or_never()??);
        }
    }

    /// Called when the application has finished with the events that it polled. It rewinds after a
    /// failed commit, and otherwise queues their offsets if automatic commits are on.
    fn finish_polled(&mut self) {
        if self.owned.rewind() {
            self.restart_reading();
        } else if self.config.auto_commit_interval.is_some() {
            self.committer.enqueue(&self.member, self.owned.mark_committed());
        }
    }

    fn apply(&mut self, state: MemberState) {
        if self.member != state.member {
            self.member = state.member.clone();
            self.notices.note_lost(self.owned.lost_in(&Assignment::default()));
            self.owned.end_membership();
        }
        self.notices.note_lost(self.owned.lost_in(&state.assignment));
        self.owned.assign(&state.assignment);
        self.restart_reading();
        self.applied.send_replace(state);
    }

    /// Delays the next delivery, for longer after each failure in a row.
    pub(super) fn back_off(&mut self) {
        let pause = BACKOFF_MIN.saturating_mul(1 << self.failures.min(16)).min(BACKOFF_MAX);
        (self.failures, self.backoff_until) = (self.failures + 1, Some(Instant::now() + pause));
    }

    /// Drops the current tail and offset fetch, and prepares new ones, which start at the next
    /// poll.
    pub(super) fn restart_reading(&mut self) {
        let (config, mut from) = (self.config.clone(), self.owned.positions());
        from.retain(|it| !self.owned.is_paused(it.partition));
        self.tailed = from.iter().map(|it| it.partition).collect();
        self.read_ahead = ReadAhead::default();
        self.pages = if from.is_empty() {
            stream::pending().boxed()
        } else {
            let id = self.stream;
            let tail = async move {
                config.client.tail_pages_of(config.subscription.stream.clone(), id, from).await
            };
            tail.try_flatten_stream().boxed()
        };
        let config = self.config.clone();
        let named = |(partition, _)| StreamPartitionRef {
            stream: config.subscription.stream.clone(),
            partition,
        };
        let uninitialized = Vec::from_iter(self.owned.uninitialized().map(named));
        self.start_offsets = Box::pin(async move {
            if uninitialized.is_empty() {
                return pending().await;
            }
            let committed = loop {
                match config.client.committed_offsets_of(&config.group, uninitialized.clone()).await
                {
                    Err(error) if error.is_retryable() => sleep(RETRY_DELAY).await,
                    found => break found?,
                }
            };
            Ok(uninitialized.iter().map(|it| (it.partition, committed.get(it).copied())).collect())
        });
    }
}

/// Whether a batch with offsets failed because of the cluster or the group, and not because of what
/// it does.
pub(super) fn is_transient(failure: &CommitFailure) -> bool {
    match failure {
        CommitFailure::Aborted(why) => {
            matches!(why, AbortReason::Fenced { .. } | AbortReason::OffsetMoved { .. })
        }
        CommitFailure::NotAttempted(why) => why.is_retryable(),
        CommitFailure::Unknown(_) => true,
    }
}
