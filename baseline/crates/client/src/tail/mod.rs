//! Reading a stream's events as they commit.
//!
//! Each partition's events come in order, with none skipped or repeated, whatever fails. A tail
//! waits for a partition that is down and meanwhile delivers the others. It ends only after an
//! error that waiting cannot mend, such as a dropped stream.

mod follower;

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::future::try_join_all;
use futures::{Stream, StreamExt};
use kore_model::{Name, StreamPartition};
use kore_records::Record;
use kore_wire::{Page, PageRecords, Position, Start};
use tokio::sync::mpsc;

use self::follower::Follower;
use crate::transport::Child;
use crate::{Client, Error};

/// Pushes that may wait for the reader. When they fill up, the nodes stop sending.
const PUSHES_MAX: usize = 4;

/// A [`Stream`] of events.
#[derive(Debug)]
pub struct Tail {
    /// `None` after an error, as what followed it would have a gap.
    pages: Option<Pages>,
    current: Option<(StreamPartition, PageRecords)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub partition: StreamPartition,
    pub record: Record,
}

/// A [`Stream`] of pages, for a reader that passes them on undecoded. Some are empty.
#[derive(Debug)]
pub struct Pages {
    pushes: mpsc::Receiver<Result<Vec<Page>, Error>>,
    current: std::vec::IntoIter<Page>,
    _follower: Child,
}

impl Client {
    /// Tails all the stream's partitions. From [`Start::End`], it delivers every event that
    /// commits after this returns.
    pub async fn tail(&self, stream: impl Into<Name>, start: Start) -> Result<Tail, Error> {
        let name = stream.into();
        let partitions = self.describe().await?.catalog.stream(&name)?.partitions;
        let all = (0..partitions).map(|p| Position { partition: StreamPartition(p), start });
        self.tail_from(name, all.collect()).await
    }

    /// Tails some partitions, each from its own position.
    pub async fn tail_from(
        &self,
        stream: impl Into<Name>,
        from: Vec<Position>,
    ) -> Result<Tail, Error> {
        Ok(Tail { pages: Some(self.tail_pages(stream, from).await?), current: None })
    }

    pub async fn tail_pages(
        &self,
        stream: impl Into<Name>,
        from: Vec<Position>,
    ) -> Result<Pages, Error> {
        let name = stream.into();
        let map = self.describe().await?;
        let stream = *map.catalog.stream(&name)?;
        for position in &from {
            map.catalog.locate(&stream, position.partition)?;
        }
        let pinned: Vec<_> = from.into_iter().map(|from| self.pin_end(&name, from)).collect();
        let from = try_join_all(pinned).await?;
        let (reader, pushes) = mpsc::channel(PUSHES_MAX);
        let follower = Follower::new(self.clone(), name, stream, from);
        let follower = Child::spawn(follower.run(reader));
        Ok(Pages { pushes, current: Default::default(), _follower: follower })
    }

    /// Left to a subscription, the end would move on if that had to be opened twice.
    async fn pin_end(&self, stream: &Name, from: Position) -> Result<Position, Error> {
        if from.start != Start::End {
            return Ok(from);
        }
        let end = self.end_offset(stream.clone(), from.partition).await?;
        Ok(Position { start: Start::Offset(end), ..from })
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
    type Item = Result<Delivery, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let Self { pages, current } = &mut *self;
        loop {
            if let Some((partition, records)) = current
                && let Some(record) = records.next()
            {
                let record = record.inspect_err(|_| *pages = None)?;
                return Poll::Ready(Some(Ok(Delivery { partition: *partition, record })));
            }
            let Some(pages) = pages else { return Poll::Ready(None) };
            match ready!(pages.poll_next_unpin(context)?) {
                Some(page) => *current = Some((page.partition, page.records())),
                None => return Poll::Ready(None),
            }
        }
    }
}
