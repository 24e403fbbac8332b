//! Reads a stream's events as they commit.
//!
//! Each partition's events come in order, and no failure skips or repeats one. A tail waits for a
//! partition that is down, and meanwhile delivers the others. It ends only after an error that a
//! retry cannot fix, such as a dropped stream. See `journal/tails.md`.
//!
//! There is one exception. A tail that opened without the control group may find, before its first
//! page, that its map was stale and the stream has been made again. It then ends as unavailable.

mod queue;
mod task;

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::future::try_join_all;
use futures::{Stream, StreamExt};
use kore_model::{Invalid, Name, NodeId, StreamId, StreamInfo, StreamPartition};
use kore_records::Record;
use kore_wire::{Page, PageRecords, ReadPosition, Start, TailRequest};

use self::task::TailTask;
use crate::transport::{AbortOnDrop, PushReader};
use crate::{Client, Error};

/// A [`Stream`] of events.
#[derive(Debug)]
pub struct Tail {
    /// `None` after an error, because later events would follow a gap.
    pages: Option<Pages>,
    current: Option<(StreamPartition, PageRecords)>,
}

/// A record, and the stream partition that it came from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConsumerRecord {
    pub partition: StreamPartition,
    pub record: Record,
}

/// A [`Stream`] of pages, for a reader that forwards them undecoded. Some pages are empty.
#[derive(Debug)]
pub struct Pages {
    pushes: queue::Receiver,
    current: std::vec::IntoIter<Page>,
    _task: AbortOnDrop,
}

impl Client {
    /// Tails all the stream's partitions, and any that it gains from their first events. From
    /// [`Start::End`], it delivers every event that commits after this returns.
    ///
    /// Unless it starts at [`Start::OLDEST`], opening it needs the control group. It would take a
    /// partition that a stale map lacks for a new one, and deliver events from before its start.
    pub async fn tail(&self, stream: impl Into<Name>, start: Start) -> Result<Tail, Error> {
        self.in_time(self.tail_whole(stream.into(), start)).await
    }

    async fn tail_whole(&self, name: Name, start: Start) -> Result<Tail, Error> {
        let (StreamInfo { partitions, .. }, may_be_stale) = if start == Start::OLDEST {
            let (_, may_be_stale) = self.latest_or_any_map().await?;
            (self.stream_with(&name, StreamPartition(0)).await?, may_be_stale)
        } else {
            (self.stream(&name).await?, false)
        };
        let all = (0..partitions).map(|p| ReadPosition { partition: StreamPartition(p), start });
        let pages = self.open_tail(name, all.collect(), true, may_be_stale).await?;
        Ok(Tail { pages: Some(pages), current: None })
    }

    /// Tails some partitions, each from its own position.
    pub async fn tail_from(
        &self,
        stream: impl Into<Name>,
        from: Vec<ReadPosition>,
    ) -> Result<Tail, Error> {
        let opening = async {
            // A stale map may give this name to a stream that has been dropped.
            let (_, may_be_stale) = self.latest_or_any_map().await?;
            self.open_tail(stream.into(), from, false, may_be_stale).await
        };
        let pages = self.in_time(opening).await?;
        Ok(Tail { pages: Some(pages), current: None })
    }

    /// Like [`Self::tail_from`], but it yields whole pages, and does not wait for the control group.
    /// So it may end as unavailable if the stream was made again since the client's last map.
    pub async fn tail_pages(
        &self,
        stream: impl Into<Name>,
        from: Vec<ReadPosition>,
    ) -> Result<Pages, Error> {
        self.open_tail(stream.into(), from, false, true).await
    }

    /// Like [`Self::tail_pages`], for the stream with this ID. Once that is dropped it is unknown,
    /// even if another has its name.
    pub async fn tail_pages_of(
        &self,
        name: Name,
        id: StreamId,
        from: Vec<ReadPosition>,
    ) -> Result<Pages, Error> {
        let pages = self.open_tail(name.clone(), from, false, false).await?;
        if self.map().catalog.stream(&name)?.id != id {
            return Err(Invalid::UnknownStream(name).into());
        }
        Ok(pages)
    }

    /// Subscribes at one node, with no retry. It is for a relay's feed.
    #[doc(hidden)]
    pub async fn pushes_from(&self, node: NodeId, request: TailRequest) -> io::Result<PushReader> {
        PushReader::open(&self.driver.member(&self.map(), node), request).await
    }

    async fn open_tail(
        &self,
        name: Name,
        from: Vec<ReadPosition>,
        is_whole: bool,
        may_be_stale: bool,
    ) -> Result<Pages, Error> {
        // A consumer comes here at every rewind, so this does not wait for the control group.
        self.describe().await?;
        let last = from.iter().map(|it| it.partition).max().unwrap_or_default();
        let stream = self.stream_with(&name, last).await?;
        let pinned: Vec<_> = from.into_iter().map(|from| self.pin_end(&name, from)).collect();
        let from = try_join_all(pinned).await?;
        let (reader, pushes) = queue::new();
        let task = TailTask::new(self.clone(), name, stream, from, is_whole, may_be_stale);
        let task = AbortOnDrop::spawn(task.run(reader));
        Ok(Pages { pushes, current: Default::default(), _task: task })
    }

    /// Resolves [`Start::End`] to an offset. If a subscription did that, and had to be opened
    /// again, the end would have moved and events would be skipped.
    async fn pin_end(&self, stream: &Name, from: ReadPosition) -> Result<ReadPosition, Error> {
        if from.start != Start::End {
            return Ok(from);
        }
        let end = self.end_offset(stream.clone(), from.partition).await?;
        Ok(ReadPosition { start: Start::Offset(end), ..from })
    }
}

impl Stream for Pages {
    type Item = Result<Page, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        loop {
            if let Some(page) = self.current.next() {
                return Poll::Ready(Some(Ok(page)));
            }
            match ready!(self.pushes.poll_recv(context)?) {
                Some(pages) => self.current = pages.into_iter(),
                None => return Poll::Ready(None),
            }
        }
    }
}

impl Stream for Tail {
    type Item = Result<ConsumerRecord, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let Self { pages, current } = &mut *self;
        loop {
            if let Some((partition, records)) = current
                && let Some(record) = records.next()
            {
                let record = record.inspect_err(|_| *pages = None)?;
                return Poll::Ready(Some(Ok(ConsumerRecord { partition: *partition, record })));
            }
            let Some(pages) = pages else { return Poll::Ready(None) };
            match ready!(pages.poll_next_unpin(context)?) {
                Some(page) => *current = Some((page.partition, page.records())),
                None => return Poll::Ready(None),
            }
        }
    }
}
