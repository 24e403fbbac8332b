//! The partitions of a subscription that this node serves from its own replicas.
//!
//! A push is read from the event store only when the connection can take it. A consumer that
//! stalls therefore holds no queue: its cursors fall behind, and it reads from disk later.
//! A page that is in a hole comes from another replica, and the other partitions do not wait for it.

use std::collections::VecDeque;
use std::sync::Arc;

use kore_control::ClusterMap;
use kore_model::{Invalid, Name, NodeId, PartitionId, NotAttempted, StreamId};
use kore_wire::{KEEP_ALIVE, Page, Push, TailRole, Start, PartitionStop};
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep_until};

use super::Fanout;
use super::follower_reads::Gait;
use super::notifier::Bell;
use super::cursor::Cursor;
use crate::shared::inbox::BUSY;

const PUSH_BYTES: usize = 512 << 10;
/// Each may hold a push's worth of bytes. Further partitions wait their turn.
const LOANS_MAX: usize = 4;

pub struct Feed {
    fanout: Arc<Fanout>,
    name: Name,
    stream: StreamId,
    role: TailRole,
    /// Whether it is in the share of a crowd that a leader keeps.
    is_kept: bool,
    /// In the order of the bell's marks. `None` once stopped.
    followed: Vec<Option<Followed>>,
    bell: Bell,
    /// Those of `followed` that were marked and have yet to be read. They take turns.
    due: VecDeque<usize>,
    /// Those that have come to a hole, and the pages that are on their way for them.
    lacking: VecDeque<usize>,
    loans: JoinSet<Loan>,
    next_review: Instant,
    /// The view's count of changes at the last review.
    reviewed: Option<u64>,
}

struct Followed {
    cursor: Cursor,
    gait: Gait,
    is_lacking: bool,
}

type Loan = (usize, Result<Page, NotAttempted>);

impl Feed {
    pub fn new(
        fanout: Arc<Fanout>,
        name: Name,
        stream: StreamId,
        cursors: Vec<Cursor>,
        role: TailRole,
    ) -> Self {
        let bell = fanout.notifier.hang(stream, cursors.iter().map(|it| it.carrier).collect());
        let follow = |cursor| Some(Followed { cursor, gait: Gait::default(), is_lacking: false });
        let is_kept = rand::random_ratio(1, fanout.node.view.map().settings.replicas);
        Self {
            fanout,
            name,
            stream,
            role,
            is_kept,
            followed: cursors.into_iter().map(follow).collect(),
            bell,
            due: VecDeque::new(),
            lacking: VecDeque::new(),
            loans: JoinSet::new(),
            next_review: Instant::now(),
            reviewed: None,
        }
    }

    /// `None` once every partition has been stopped.
    pub async fn next(&mut self) -> Option<Push> {
        while self.followed.iter().any(Option::is_some) {
            let loan =
                if self.due.is_empty() { self.wait().await } else { self.loans.try_join_next() };
            let mut push = Push::default();
            if Instant::now() >= self.next_review {
                self.next_review = Instant::now() + KEEP_ALIVE;
                self.review(&mut push.stops);
                self.refer(&mut push.stops);
            }
            if let Some((nth, page)) = loan.map(|loan| loan.expect("a panic ends the process")) {
                self.deliver(nth, page, &mut push);
            }
            self.read(&mut push).await;
            self.borrow();
            if push != Push::default() {
                return Some(push);
            }
        }
        None
    }

    async fn wait(&mut self) -> Option<Result<Loan, JoinError>> {
        tokio::select! {
            () = self.bell.rung() => {}
            () = sleep_until(self.next_review) => {}
            Some(loan) = self.loans.join_next() => return Some(loan),
        }
        self.due.extend((0..self.followed.len()).filter(|&nth| self.bell.take_mark(nth)));
        None
    }

    /// Stops what should be served here no longer. Until then a former leader still has events.
    fn review(&mut self, stops: &mut Vec<PartitionStop>) {
        let changes = self.fanout.node.view.changes();
        if self.reviewed.replace(changes) == Some(changes) {
            return;
        }
        let (node, map) = (&self.fanout.node, self.fanout.node.view.map());
        let dropped = find_stream(&map, &self.name, Some(self.stream)).err();
        for slot in &mut self.followed {
            let Some(Followed { cursor, .. }) = slot else { continue };
            let leader = node.view.leader(cursor.carrier.into());
            let has_left = !node.has_replica(&map, cursor.carrier.into());
            let why = match dropped.clone() {
                Some(invalid) => invalid.into(),
                None if has_left || (self.role == TailRole::Leader && leader != Some(node.id)) => {
                    NotAttempted::NotLeader { partition: Some(cursor.carrier), leader }
                }
                None => continue,
            };
            stops.push(PartitionStop::new(cursor.partition, why));
            *slot = None;
        }
    }

    /// Stops what another replica would serve better.
    fn refer(&mut self, stops: &mut Vec<PartitionStop>) {
        let (node, now) = (&self.fanout.node, self.fanout.node.view.now());
        for (nth, slot) in self.followed.iter_mut().enumerate() {
            let Some(Followed { cursor, gait, .. }) = slot else { continue };
            let (partition, carrier) = (cursor.partition, cursor.carrier);
            let crowd = || if self.is_kept { 0 } else { self.bell.crowd(nth) };
            let leader = || node.view.leader(carrier.into());
            stops.push(match self.role {
                TailRole::Leader
                    if gait.should_refer(crowd, || node.hot_partitions.contains(carrier)) =>
                {
                    let Some(follower) = self.fanout.next_follower(carrier) else { continue };
                    PartitionStop { partition, reason: BUSY, preferred_follower: Some(follower) }
                }
                // A follower that has been elected has its guests come back as a leader's readers.
                TailRole::Follower
                    if gait.should_return(now)
                        || gait.should_rebalance(rand::random())
                        || leader() == Some(node.id)
                        || (gait.has_begun() && node.view.is_slow(node.id)) =>
                {
                    let why =
                        NotAttempted::NotLeader { partition: Some(carrier), leader: leader() };
                    PartitionStop::new(partition, why)
                }
                _ => continue,
            });
            *slot = None;
        }
    }

    async fn read(&mut self, push: &mut Push) {
        let mut room = PUSH_BYTES;
        while room > 0
            && let Some(nth) = self.due.pop_front()
        {
            let followed = self.followed[nth].as_mut();
            let Some(followed) = followed.filter(|it| !it.is_lacking) else { continue };
            let (node, cursor) = (&self.fanout.node, &mut followed.cursor);
            let page = match cursor.posted_page(node, self.bell.board(nth)) {
                Some(page) => {
                    // It has missed a peal, and the rest is at hand.
                    if page.next < page.end && page.batches.len() < room && !page.is_empty() {
                        self.due.push_front(nth);
                    }
                    Some(Ok(page))
                }
                None => cursor.next_page(&self.fanout, room).await.transpose(),
            };
            let Some(page) = page else {
                followed.is_lacking = true;
                self.lacking.push_back(nth);
                continue;
            };
            room = room.saturating_sub(page.as_ref().map_or(0, |it| it.batches.len()));
            self.deliver(nth, page, push);
        }
    }

    fn borrow(&mut self) {
        while self.loans.len() < LOANS_MAX
            && let Some(nth) = self.lacking.pop_front()
        {
            let Some(Followed { cursor, .. }) = &self.followed[nth] else { continue };
            let (fanout, cursor) = (self.fanout.clone(), cursor.clone());
            self.loans.spawn(async move { (nth, fanout.borrow(&cursor, PUSH_BYTES).await) });
        }
    }

    fn deliver(&mut self, nth: usize, page: Result<Page, NotAttempted>, push: &mut Push) {
        let Some(followed) = &mut self.followed[nth] else { return };
        match page {
            Ok(page) => {
                followed.cursor.at = Start::Offset(page.next);
                // A lender's end says nothing of ours.
                if std::mem::take(&mut followed.is_lacking) || page.next < page.end {
                    self.bell.ring(nth);
                }
                let is_news = !followed.gait.has_begun() || !page.is_empty();
                followed.gait.note(&page, self.role == TailRole::Follower);
                if is_news {
                    push.pages.push(page);
                }
            }
            Err(why) => {
                push.stops.push(PartitionStop::new(followed.cursor.partition, why));
                self.followed[nth] = None;
            }
        }
    }
}

impl Fanout {
    /// The follower that the partition's next reader is referred to.
    fn next_follower(&self, partition: PartitionId) -> Option<NodeId> {
        let mut followers = self.node.view.map().placement(partition.into())?.replicas.clone();
        followers.retain(|&it| it != self.node.id && !self.node.view.is_slow(it));
        self.follower_rotation.lock().next(partition, &followers)
    }
}

/// A later stream of the same name does not pass for the one with `id`.
pub fn find_stream(
    map: &ClusterMap,
    name: &Name,
    id: Option<StreamId>,
) -> Result<StreamId, Invalid> {
    let found = map.catalog.stream(name)?.id;
    if id.is_some_and(|id| id != found) {
        Err(Invalid::UnknownStream(name.clone()))
    } else {
        Ok(found)
    }
}
