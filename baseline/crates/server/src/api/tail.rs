//! Pushes the events of many partitions as they commit.
//!
//! A push is read from the event store only when the connection can take it. A consumer that
//! stalls therefore holds no queue: its cursors fall behind, and it reads from disk later.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use kore_client::Client;
use kore_control::ClusterMap;
use kore_model::{Invalid, Name, Refusal, StreamId};
use kore_wire::{KEEP_ALIVE, Page, Position, Push, Stop, Subscription};
use tokio::time::{Instant, sleep_until, timeout};

use super::fetch::refusal;
use super::pages::Cursor;
use super::{Api, NEW_NAME_PATIENCE};
use crate::bells::Bell;
use crate::node::Node;

/// A consumer that has caught up gets a push at most this often, so that each carries many
/// partitions' events. An event after a lull does not wait.
const GATHER: Duration = Duration::from_millis(2);
const PUSH_BYTES: usize = 512 << 10;

impl Api {
    /// Ends once every partition has been stopped.
    pub(super) async fn tail(&self, subscription: Subscription) -> BoxStream<'static, Push> {
        let Subscription { stream: name, stream_id, from, direct, .. } = subscription;
        let find = |map: &Arc<_>| find_stream(map, &name, stream_id).map(|id| (id, map.clone()));
        let (id, map) = match self.look_up(NEW_NAME_PATIENCE, find).await {
            Ok(found) => found,
            Err(invalid) => return stream::iter([stop_all(&from, invalid.into())]).boxed(),
        };
        let (mut cursors, mut elsewhere, mut stops) = (Vec::new(), Vec::new(), Vec::new());
        for position in from {
            match Cursor::new(&map, &name, position) {
                Ok(cursor) if direct || self.node.has_replica(&map, cursor.carrier.into()) => {
                    cursors.push(cursor);
                }
                Ok(_) => elsewhere.push(position),
                Err(why) => stops.push(Stop { partition: position.partition, why: why.into() }),
            }
        }
        let relayed =
            (!elsewhere.is_empty()).then(|| relay(self.forwarder(), name.clone(), elsewhere));
        let local = Tail::new(self.node.clone(), name, id, cursors, direct);
        let local = stream::unfold(local, async |mut tail| Some((tail.next().await?, tail)));
        let refused = (!stops.is_empty()).then_some(Push { pages: Vec::new(), stops });
        let served = stream::select(local, stream::iter(relayed).flatten());
        with_signs_of_life(stream::iter(refused).chain(served).boxed())
    }
}

/// The partitions of a subscription that this node serves from its own replicas.
struct Tail {
    node: Arc<Node>,
    name: Name,
    stream: StreamId,
    /// Whether to stop the partitions that this node does not lead.
    direct: bool,
    /// In the order of the bell's marks. `None` once stopped.
    followed: Vec<Option<Followed>>,
    bell: Bell,
    /// Those of `followed` that were marked and have yet to be read. Each gets one page a turn.
    due: VecDeque<usize>,
    next_push: Instant,
    next_review: Instant,
}

struct Followed {
    cursor: Cursor,
    has_begun: bool,
}

impl Tail {
    fn new(
        node: Arc<Node>,
        name: Name,
        stream: StreamId,
        cursors: Vec<Cursor>,
        direct: bool,
    ) -> Self {
        let bell = node.bells.hang(stream, cursors.iter().map(|cursor| cursor.carrier).collect());
        let follow = |cursor| Some(Followed { cursor, has_begun: false });
        let followed = cursors.into_iter().map(follow).collect();
        let (due, now) = (VecDeque::new(), Instant::now());
        Self { node, name, stream, direct, followed, bell, due, next_push: now, next_review: now }
    }

    async fn next(&mut self) -> Option<Push> {
        while self.followed.iter().any(Option::is_some) {
            if self.due.is_empty() {
                self.wait().await;
            }
            let mut push = Push::default();
            if Instant::now() >= self.next_review {
                self.review(&mut push.stops);
            }
            self.read(&mut push).await;
            if push != Push::default() {
                return Some(push);
            }
        }
        None
    }

    async fn wait(&mut self) {
        tokio::select! {
            () = self.bell.rung() => {}
            () = sleep_until(self.next_review) => {}
        }
        if Instant::now() < self.next_push {
            sleep_until(self.next_push).await;
        }
        self.due.extend((0..self.followed.len()).filter(|&nth| self.bell.take_mark(nth)));
    }

    /// Stops what should be served here no longer. Until then a former leader still has events.
    fn review(&mut self, stops: &mut Vec<Stop>) {
        self.next_review = Instant::now() + KEEP_ALIVE;
        let dropped = find_stream(&self.node.view.map(), &self.name, Some(self.stream)).err();
        for slot in &mut self.followed {
            let Some(Followed { cursor, .. }) = slot else { continue };
            let leader = self.node.view.leader(cursor.carrier.into());
            let why = match dropped.clone() {
                Some(invalid) => invalid.into(),
                None if self.direct && leader != Some(self.node.id) => {
                    Refusal::NotLeader { partition: Some(cursor.carrier), leader }
                }
                None => continue,
            };
            stops.push(Stop { partition: cursor.partition, why });
            *slot = None;
        }
    }

    async fn read(&mut self, push: &mut Push) {
        let mut room = PUSH_BYTES;
        self.next_push = Instant::now() + GATHER;
        while room > 0
            && let Some(nth) = self.due.pop_front()
        {
            let Some(Followed { cursor, has_begun }) = &mut self.followed[nth] else { continue };
            match cursor.next_page(&self.node, room).await {
                Ok(page) if page.is_empty() && *has_begun => {}
                Ok(page) => {
                    *has_begun = true;
                    room = room.saturating_sub(page.batches.len());
                    if page.next < page.end {
                        self.bell.ring(nth);
                        self.next_push = Instant::now();
                    }
                    push.pages.push(page);
                }
                Err(why) => {
                    push.stops.push(Stop { partition: cursor.partition, why });
                    self.followed[nth] = None;
                }
            }
        }
    }
}

fn find_stream(map: &ClusterMap, name: &Name, id: Option<StreamId>) -> Result<StreamId, Invalid> {
    let found = map.catalog.stream(name)?.id;
    if id.is_some_and(|id| id != found) {
        Err(Invalid::UnknownStream(name.clone()))
    } else {
        Ok(found)
    }
}

/// The partitions of which this node has no replica.
fn relay(client: Client, name: Name, from: Vec<Position>) -> BoxStream<'static, Push> {
    let positions = from.clone();
    let pages = async move { client.tail_pages(name, positions).await };
    let push = move |page: Result<Page, _>| match page {
        Ok(page) => Push { pages: vec![page], stops: Vec::new() },
        Err(error) => stop_all(&from, refusal(error, None)),
    };
    pages.try_flatten_stream().map(push).boxed()
}

fn stop_all(from: &[Position], why: Refusal) -> Push {
    let stop = |position: &Position| Stop { partition: position.partition, why: why.clone() };
    Push { pages: Vec::new(), stops: from.iter().map(stop).collect() }
}

fn with_signs_of_life(pushes: BoxStream<'static, Push>) -> BoxStream<'static, Push> {
    let next = async |mut pushes: BoxStream<'static, Push>| {
        let push = timeout(KEEP_ALIVE, pushes.next()).await.unwrap_or(Some(Push::default()));
        Some((push?, pushes))
    };
    stream::unfold(pushes, next).boxed()
}
