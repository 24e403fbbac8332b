//! The task that keeps a tail subscribed to its partitions' leaders.
//!
//! Each subscription has a connection of its own, so a reader that stalls holds up no calls.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use kore_control::GroupId;
use kore_model::{Invalid, Name, NodeId, Refusal, Stream};
use kore_wire::{KEEP_ALIVE, Page, Position, Push, Stop, Subscription};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};

use crate::driver::address;
use crate::policy::{Opening, SubscriptionId, Subscriptions};
use crate::transport::{Child, Connection};
use crate::{Client, Error};

/// A subscription that misses this many signs of life is given up.
const SILENCE: Duration = KEEP_ALIVE.saturating_mul(5);
/// Opening takes a few round trips, and a first push may be large.
const FIRST_PUSH: Duration = Duration::from_secs(2);
/// How often partitions that lack a subscription are given one.
const ASSIGN_GAP: Duration = Duration::from_millis(10);

/// A subscription's next push, or `None` at its end.
type News = (SubscriptionId, Option<Push>);
type Reader = mpsc::Sender<Result<Vec<Page>, Error>>;

pub struct Follower {
    client: Client,
    name: Name,
    stream: Stream,
    subscriptions: Subscriptions,
    listeners: BTreeMap<SubscriptionId, Child>,
    /// When to look for leaders, if some partition lacks a subscription.
    next_assign: Option<Instant>,
}

impl Follower {
    pub fn new(client: Client, name: Name, stream: Stream, from: Vec<Position>) -> Self {
        let (subscriptions, next_assign) = (Subscriptions::new(from), Some(Instant::now()));
        Self { client, name, stream, subscriptions, listeners: BTreeMap::new(), next_assign }
    }

    /// The reader ends this task when it goes, so failures to send to it need no handling.
    pub async fn run(mut self, reader: Reader) {
        let Err(error) = self.follow(&reader).await;
        reader.send(Err(error)).await.ok();
    }

    async fn follow(&mut self, reader: &Reader) -> Result<Infallible, Error> {
        let (sender, mut news) = mpsc::channel(1);
        loop {
            tokio::select! {
                biased;
                () = until(self.next_assign) => self.assign(&sender),
                Some((id, push)) = news.recv() => self.receive(id, push, reader).await?,
            }
        }
    }

    fn assign(&mut self, news: &mpsc::Sender<News>) {
        let map = self.client.map();
        let openings = self.client.driver.with(|dispatcher| {
            self.subscriptions.assign(|partition| {
                dispatcher.locate(map.catalog.locate(&self.stream, partition).ok()?.into())
            })
        });
        for Opening { id, node, from } in openings {
            let (stream, stream_id) = (self.name.clone(), Some(self.stream.id));
            let request = Subscription { stream, stream_id, from, decoded: false, direct: true };
            let (address, news) = (address(&map, node), news.clone());
            let listener = Child::spawn(async move {
                listen(&address, request, id, &news).await;
                news.send((id, None)).await.ok();
            });
            self.listeners.insert(id, listener);
        }
        self.next_assign = None;
        self.tidy();
    }

    async fn receive(
        &mut self,
        id: SubscriptionId,
        push: Option<Push>,
        reader: &Reader,
    ) -> Result<(), Error> {
        let Some(node) = self.subscriptions.node(id) else { return Ok(()) };
        let Some(Push { mut pages, stops }) = push else {
            self.client.driver.with(|dispatcher| dispatcher.suspect(node));
            self.subscriptions.close(id);
            self.tidy();
            return Ok(());
        };
        let offered = pages.len();
        pages.retain(|page| self.subscriptions.take(id, page));
        let is_disturbed = pages.len() < offered || !stops.is_empty();
        if !pages.is_empty() {
            reader.send(Ok(pages)).await.ok();
        }
        if is_disturbed {
            self.stop(id, node, stops).await?;
            self.tidy();
        }
        Ok(())
    }

    async fn stop(
        &mut self,
        id: SubscriptionId,
        node: NodeId,
        stops: Vec<Stop>,
    ) -> Result<(), Error> {
        let mut is_disowned = false;
        for Stop { partition, why } in stops {
            self.subscriptions.stop(id, partition);
            match why {
                Refusal::NotLeader { leader, .. } => {
                    let group = self.client.map().catalog.locate(&self.stream, partition)?;
                    let group = GroupId::Partition(group);
                    self.client.driver.with(|dispatcher| dispatcher.redirect(node, group, leader));
                }
                Refusal::Invalid(Invalid::UnknownStream(_)) => is_disowned = true,
                Refusal::Invalid(invalid) => return Err(invalid.into()),
                _retryable => {}
            }
        }
        // The stream has been dropped, or else the node has yet to hear of it.
        if is_disowned
            && let Ok(map) = self.client.describe().await
            && map.catalog.stream(&self.name)?.id != self.stream.id
        {
            return Err(Invalid::UnknownStream(self.name.clone()).into());
        }
        Ok(())
    }

    fn tidy(&mut self) {
        self.listeners.retain(|&id, _| self.subscriptions.node(id).is_some());
        if !self.subscriptions.all_are_served() {
            self.next_assign.get_or_insert_with(|| Instant::now() + ASSIGN_GAP);
        }
    }
}

/// Passes on pushes until the subscription fails or falls silent. Time spent waiting for the
/// reader does not count as silence.
async fn listen(
    address: &str,
    request: Subscription,
    id: SubscriptionId,
    news: &mpsc::Sender<News>,
) -> Option<Infallible> {
    let pushes = Connection::ask(address, FIRST_PUSH, |node| node.tail(request)).await.ok()?;
    let (mut pushes, mut patience) = (pin!(pushes), FIRST_PUSH);
    loop {
        let push = timeout(patience, pushes.next()).await.ok()??.ok()?;
        news.send((id, Some(push))).await.ok()?;
        patience = SILENCE;
    }
}

async fn until(time: Option<Instant>) {
    match time {
        Some(time) => sleep_until(time).await,
        None => std::future::pending().await,
    }
}
