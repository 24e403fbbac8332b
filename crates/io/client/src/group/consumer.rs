//! One member of a group.
//!
//! Its partitions change only inside a poll. So between polls the application has all the time
//! that it needs to commit what it was given, and nobody else is given the same meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{BoxFuture, pending};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt};
use kore_model::group::{Assignment, GroupError, StreamPartitionRef};
use kore_model::{
    PartitionCommit, Batch, Generation, Name, Offset, Outcome, OffsetCommit, Receipt,
    StreamPartition,
};
use kore_wire::{NativeGroupRequest, Page, ReadPosition, Start};
use tokio::sync::watch;
use tokio::time::sleep;

use super::ConsumerBuilder;
use super::asking::PAUSE;
use super::saver::Saver;
use super::session::{Session, Standing};
use crate::policy::OwnedPartitions;
use crate::transport::Child;
use crate::{ConsumerRecord, Error};

/// In one poll.
const PAGES_MAX: usize = 1024;

type Places = BTreeMap<StreamPartition, Option<Offset>>;

/// Reads its share of a stream's partitions, from where its group left off.
///
/// ```no_run
/// # use kore_model::{Add, Batch, Key};
/// # async fn count(client: kore_client::Client) -> Result<(), kore_client::Error> {
/// let mut consumer = client.consumer("counter", "payments").join().await?;
/// loop {
///     let events = consumer.poll().await?;
///     let count = Add::unbounded(events.len() as i64);
///     // Whatever the outcome, each event is counted exactly once.
///     _ = consumer.commit(Batch::new().add(Key::new("counts", "payments"), count)).await;
/// }
/// # }
/// ```
///
/// One that is dropped without [`Self::leave`] keeps its partitions until its session ends.
pub struct Consumer {
    terms: Arc<ConsumerBuilder>,
    member: Name,
    holdings: OwnedPartitions,
    /// The reading of the positions that the holdings lack.
    places: BoxFuture<'static, Result<Places, Error>>,
    /// Of the partitions that have been placed.
    pages: BoxStream<'static, Result<Page, Error>>,
    /// What has been taken from `pages`, and not delivered.
    leftover: Option<Result<Page, Error>>,
    news: watch::Receiver<Result<Standing, GroupError>>,
    applied: watch::Sender<Standing>,
    saver: Arc<Saver>,
    heartbeats: Child,
    _saving: Child,
}

impl Consumer {
    pub(super) async fn join(terms: ConsumerBuilder) -> Result<Self, Error> {
        let terms = Arc::new(terms);
        let session = Session::begin(terms.clone()).await?;
        let (first, saver) = (session.standing.clone(), Arc::new(Saver::new(terms.clone())));
        let (announce, news) = watch::channel(Ok(first.clone()));
        let (applied, to_obey) = watch::channel(first.clone());
        let (obey, obeyed) = watch::channel(first.clone());
        let mut consumer = Self {
            terms,
            member: Name::default(),
            holdings: OwnedPartitions::default(),
            places: pending().boxed(),
            pages: stream::pending().boxed(),
            leftover: None,
            news,
            applied,
            heartbeats: Child::spawn(session.run(obeyed, announce)),
            _saving: Child::spawn(saver.clone().run(to_obey, obey)),
            saver,
        };
        consumer.apply(first);
        Ok(consumer)
    }

    /// Waits for events, each partition's in order. It returns none if [`Self::partitions`] may
    /// have changed. It can be cancelled without loss, and waits out any outage.
    pub async fn poll(&mut self) -> Result<Vec<ConsumerRecord>, Error> {
        let (mut events, mut next) = (Vec::new(), self.wait().await?);
        while let Some(page) = next {
            let (partition, room) = (page.partition, self.terms.events_per_poll - events.len());
            let records = match page.records().take(room).collect::<Result<Vec<_>, _>>() {
                Ok(records) => records,
                Err(damage) => {
                    self.leftover = Some(Err(damage.into()));
                    break;
                }
            };
            let first = Offset(page.first.0 + records.len() as u64);
            self.holdings.deliver(partition, first);
            self.leftover = Some(Page { first, ..page }).filter(|rest| !rest.is_empty()).map(Ok);
            events.extend(records.into_iter().map(|record| ConsumerRecord { partition, record }));
            next = (events.len() < self.terms.events_per_poll).then(|| self.ready()).flatten();
        }
        Ok(events)
    }

    /// Like [`Self::poll`], for a reader that passes events on undecoded or only glimpses them.
    pub async fn poll_pages(&mut self) -> Result<Vec<Page>, Error> {
        let Some(first) = self.wait().await? else { return Ok(Vec::new()) };
        let more = std::iter::from_fn(|| self.ready());
        let pages: Vec<_> = [first].into_iter().chain(more).take(PAGES_MAX).collect();
        pages.iter().for_each(|page| self.holdings.deliver(page.partition, page.next));
        Ok(pages)
    }

    /// Commits the batch together with the positions after all that has been polled.
    ///
    /// Unless it is [`Outcome::Committed`], the next poll goes back to the group's positions. So
    /// whatever did not take effect comes again, here or at another member, and nothing else does.
    /// Until that poll, the same batch or another can be tried.
    pub async fn commit(&mut self, mut batch: Batch) -> Outcome {
        batch.offset_commits.extend(self.offset_commit());
        if batch.parts() == 0 {
            return Outcome::Committed(Receipt::default());
        }
        self.holdings.begin_commit();
        let outcome = self.terms.client.commit(batch).await;
        if matches!(outcome, Outcome::Committed(_)) {
            self.holdings.mark_committed();
        }
        outcome
    }

    /// Takes back all that has been polled and neither committed nor saved, so that it comes again.
    pub fn rewind(&mut self) {
        self.holdings.begin_commit();
        self.catch_up();
    }

    /// Saves the positions after all that has been polled, with nothing else.
    pub async fn commit_offsets(&mut self) -> Result<(), Error> {
        self.saver.note(&self.member, self.holdings.mark_committed());
        self.saver.flush().await
    }

    /// Hands its partitions to the other members at once. With [`Joining::save_every`], it first
    /// saves all that has been polled.
    pub async fn leave(mut self) -> Result<(), Error> {
        self.catch_up();
        let saved = self.saver.flush().await;
        drop(self.heartbeats);
        let member = self.news.borrow().clone().map_or(self.member, |latest| latest.member);
        match self
            .terms
            .client
            .call_group(&self.terms.group, NativeGroupRequest::Leave(member))
            .await
        {
            Ok(_) | Err(GroupError::UnknownMember) => saved,
            Err(denial) => Err(denial.into()),
        }
    }

    /// Its ID in the group, which changes if it is replaced and joins again.
    pub fn member(&self) -> &Name {
        &self.member
    }

    /// The partitions that it is reading, and where each goes on.
    pub fn partitions(&self) -> Vec<ReadPosition> {
        self.holdings.positions()
    }

    /// What [`Self::commit`] would add to a batch now.
    pub fn offset_commit(&self) -> Option<OffsetCommit> {
        let advances: Vec<_> = self.holdings.uncommitted().collect();
        (!advances.is_empty()).then(|| self.terms.offset_commit(&self.member, advances))
    }

    /// The next page that has events, or `None` once the partitions have changed.
    async fn wait(&mut self) -> Result<Option<Page>, Error> {
        self.catch_up();
        loop {
            let page = async {
                match self.leftover.take() {
                    None => self.pages.next().await.expect("a tail ends only after an error"),
                    Some(leftover) => leftover,
                }
            };
            tokio::select! {
                biased;
                _ = self.news.changed() => {
                    let standing = self.news.borrow_and_update().clone()?;
                    self.apply(standing);
                    return Ok(None);
                }
                places = &mut self.places => {
                    places.iter().flatten().for_each(|(&p, &saved)| self.holdings.initialize(p, saved));
                    self.read_afresh();
                    return places.map(|_| None);
                }
                page = page => match page {
                    Ok(page) if page.is_empty() => {}
                    Ok(page) => return Ok(Some(page)),
                    Err(error) => {
                        self.read_afresh();
                        if !error.is_retryable() {
                            return Err(error);
                        }
                        sleep(PAUSE).await;
                    }
                },
            }
        }
    }

    /// The next page that has events, if it has come.
    fn ready(&mut self) -> Option<Page> {
        while self.leftover.is_none() {
            match self.pages.next().now_or_never()?? {
                Ok(page) if page.is_empty() => {}
                Ok(page) => return Some(page),
                Err(error) => self.leftover = Some(Err(error)),
            }
        }
        None
    }

    /// The application is done with what it has polled.
    fn catch_up(&mut self) {
        if self.holdings.rewind() {
            self.read_afresh();
        } else if self.terms.auto_commit_interval.is_some() {
            self.saver.note(&self.member, self.holdings.mark_committed());
        }
    }

    fn apply(&mut self, standing: Standing) {
        if self.member != standing.member {
            self.member = standing.member.clone();
            self.holdings.assign(&Assignment::default());
        }
        self.holdings.assign(&standing.assignment);
        self.read_afresh();
        self.applied.send_replace(standing);
    }

    /// Drops all that was being read. Nothing new is, until the next poll.
    fn read_afresh(&mut self) {
        let (terms, from) = (self.terms.clone(), self.holdings.positions());
        self.leftover = None;
        self.pages = if from.is_empty() {
            stream::pending().boxed()
        } else {
            let tail = async move {
                terms.client.tail_pages(terms.subscription.stream.clone(), from).await
            };
            tail.try_flatten_stream().boxed()
        };
        let (terms, member) = (self.terms.clone(), self.member.clone());
        let unplaced: BTreeMap<_, _> = self.holdings.uninitialized().collect();
        self.places = Box::pin(async move {
            if unplaced.is_empty() {
                return pending().await;
            }
            loop {
                match terms.find_places(&member, &unplaced).await {
                    Err(error) if error.is_retryable() || matches!(error, Error::Aborted(_)) => {
                        sleep(PAUSE).await
                    }
                    found => return found,
                }
            }
        });
    }
}

impl ConsumerBuilder {
    /// Where the group has no position, the start is saved as one. Otherwise the end would have
    /// moved on for whoever holds the partition next, and events would be skipped.
    async fn find_places(
        &self,
        member: &Name,
        partitions: &BTreeMap<StreamPartition, Generation>,
    ) -> Result<Places, Error> {
        let stream = &self.subscription.stream;
        let lane = |&partition: &_| StreamPartitionRef { stream: stream.clone(), partition };
        let saved = self
            .client
            .committed_offsets_of(&self.group, partitions.keys().map(lane).collect())
            .await?;
        let mut places: Places =
            partitions.keys().map(|p| (*p, saved.get(&lane(p)).copied())).collect();
        if self.start == Start::OLDEST {
            return Ok(places);
        }
        let fresh = places.iter().filter(|(_, saved)| saved.is_none());
        let starts =
            fresh.map(|(&partition, _)| ReadPosition { partition, start: self.start }).collect();
        let advance = |(partition, offset)| PartitionCommit {
            partition,
            generation: partitions[&partition],
            expected: Some(Offset(0)),
            offset,
        };
        let advances: Vec<_> =
            self.client.resolve_offsets(stream, starts).await?.into_iter().map(advance).collect();
        for some in advances.chunks(kore_model::limits::BATCH_PARTS) {
            self.client
                .receipt(Batch::new().commit_offsets(self.offset_commit(member, some.to_vec())))
                .await?;
        }
        places.extend(advances.iter().map(|it| (it.partition, Some(it.offset))));
        Ok(places)
    }
}
