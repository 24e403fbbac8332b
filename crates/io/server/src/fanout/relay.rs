//! The partitions of a subscription that this node serves as a *relay*: from [`Rings`] that
//! [feeds](super::relay_feed) fill, and not from replicas of its own. See `journal/relays.md`.
//!
//! A relay gives no verdict. Whatever goes wrong, it sends the reader back to the leader.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, select_ok};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kore_budget::ClientMemory;
use kore_fanout::{Confirmation, RelayedReader, RingPage, RingRead, Rings};
use kore_model::{NodeId, NotAttempted, Offset, StreamPartition, Term};
use kore_node::epoch_of_term;
use kore_wire::{KEEP_ALIVE, Page, PartitionStop, Push, Start};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use super::Fanout;
use super::cursor::ReadCursor;
use super::follower_reads::{ReaderStats, is_due_to_rebalance};
use super::subscription::{PUSH_BYTES, find_stream};
use crate::os::clock;
use crate::security::Principal;

/// The bounds on the memory of all a node's rings.
const RING_BYTES_MIN: usize = 16 << 20;
const RING_BYTES_MAX: usize = 128 << 20;
/// A reader has just come from the leader, so an answer that takes longer means that it has failed.
const CONFIRM_TIMEOUT: Duration = Duration::from_millis(300);

/// The node's rings, as its subscriptions and feeds share them.
pub struct RelayRings {
    pub(super) state: Mutex<Rings>,
    /// Changes when any ring has.
    pub(super) changed: watch::Sender<()>,
}

/// Produces the pushes of one subscription, for the partitions that have no replica on this node.
pub struct RelaySubscription {
    fanout: Arc<Fanout>,
    reader: Principal,
    /// Each partition, with its leader's answer once that has come.
    arriving: FuturesUnordered<BoxFuture<'static, (ReadCursor, Option<Admission>)>>,
    partitions: Vec<RelayedPartition>,
    changed: watch::Receiver<()>,
    next_review: Instant,
}

/// A reader that may read the rings, and the leader that said so.
type Admission = (RelayedReader, NodeId);

struct RelayedPartition {
    cursor: ReadCursor,
    reader: RelayedReader,
    leader: NodeId,
    stats: ReaderStats,
}

impl RelayRings {
    pub fn new(memory: &ClientMemory) -> Self {
        let rings = Rings::new(memory.pool_bytes(RING_BYTES_MIN, RING_BYTES_MAX));
        Self { state: Mutex::new(rings), changed: watch::Sender::new(()) }
    }

    /// How many there are, and their bytes.
    pub fn size(&self) -> (usize, usize) {
        let rings = self.state.lock();
        (rings.count(), rings.bytes())
    }
}

impl RelaySubscription {
    pub fn new(fanout: Arc<Fanout>, reader: Principal, cursors: Vec<ReadCursor>) -> Self {
        let arriving = cursors.into_iter().enumerate().map(|(nth, cursor)| {
            let fanout = fanout.clone();
            let admit = async move {
                let admission =
                    if nth < Rings::COUNT_MAX { fanout.admit(&cursor).await } else { None };
                (cursor, admission)
            };
            admit.boxed()
        });
        let (arriving, changed) = (arriving.collect(), fanout.rings.changed.subscribe());
        let next_review = Instant::now() + KEEP_ALIVE;
        Self { fanout, reader, arriving, partitions: Vec::new(), changed, next_review }
    }

    /// Waits for the next push. Returns `None` once every partition has been stopped.
    pub async fn next(&mut self) -> Option<Push> {
        while !self.partitions.is_empty() || !self.arriving.is_empty() {
            let mut push = Push::default();
            tokio::select! {
                _ = self.changed.changed() => {}
                () = sleep_until(self.next_review) => {}
                Some((cursor, admission)) = self.arriving.next() => match admission {
                    Some((reader, leader)) => {
                        let stats = ReaderStats::default();
                        self.partitions.push(RelayedPartition { cursor, reader, leader, stats });
                    }
                    None => push.stops.push(back_to_leader(&cursor)),
                },
            }
            self.fanout.node.auth.wait_to_read(&self.reader).await;
            self.review(&mut push.stops);
            self.read(&mut push);
            if push != Push::default() {
                return Some(push);
            }
        }
        None
    }

    /// Stops the partitions that this node may no longer serve, or that another would serve better.
    fn review(&mut self, stops: &mut Vec<PartitionStop>) {
        let (fanout, view) = (&self.fanout, &self.fanout.node.view);
        let is_due = Instant::now() >= self.next_review;
        if is_due {
            self.next_review = Instant::now() + KEEP_ALIVE;
        }
        let has_site_stopped = view.check_site().is_err();
        let leaves = |RelayedPartition { cursor, stats, .. }: &mut RelayedPartition| {
            let is_dropped =
                || find_stream(&view.borrow_map(), &cursor.name, Some(cursor.stream)).is_err();
            has_site_stopped
                || is_due
                    && (is_dropped()
                        || is_due_to_rebalance(rand::random())
                        || (stats.is_losing_ground(view.now())
                            && !fanout.node.bulk.links().own.is_full)
                        || fanout.gives_up_reader(&fanout.node.bulk.links()))
        };
        stops.extend(self.partitions.extract_if(.., leaves).map(|it| back_to_leader(&it.cursor)));
    }

    /// Adds pages to `push` until it is full. The partitions take turns at being first.
    fn read(&mut self, push: &mut Push) {
        let fanout = &self.fanout;
        let mut bytes_left = PUSH_BYTES.min(fanout.node.bulk.share());
        self.partitions.retain_mut(|RelayedPartition { cursor, reader, leader, stats }| {
            while bytes_left > 0 {
                let read = fanout.rings.state.lock().read(reader, clock::instant());
                match read {
                    RingRead::Page(from, page) => {
                        let page = to_page(cursor.partition, from, page);
                        bytes_left = bytes_left.saturating_sub(page.batches.len());
                        stats.record_page(&page);
                        push.pages.push(page);
                    }
                    RingRead::Wait => break,
                    RingRead::Feed(ring) => {
                        tokio::spawn(fanout.clone().feed(ring, cursor.clone(), *leader));
                    }
                    RingRead::Leave => {
                        push.stops.push(back_to_leader(cursor));
                        return false;
                    }
                }
            }
            true
        });
        if bytes_left == 0 && !self.partitions.is_empty() {
            self.partitions.rotate_left(1);
            self.changed.mark_changed();
        }
    }
}

impl Fanout {
    /// Has the leader confirm a new reader, as [a replica does](super::read_index).
    async fn admit(&self, cursor: &ReadCursor) -> Option<Admission> {
        let Start::Offset(from) = cursor.at else { return None };
        let (leader, confirmation) = self.confirm(cursor).await?;
        Some((RelayedReader::admit(cursor.log(), from, confirmation, clock::instant())?, leader))
    }

    pub(super) async fn leader_known_to(
        &self,
        replica: NodeId,
        cursor: &ReadCursor,
    ) -> Option<(NodeId, Term)> {
        let group = self.node.group_of(cursor.cluster_partition);
        let all = self.forwarder.client().leaders_on(replica).await?;
        let known = all.into_iter().find(|it| it.group == group)?;
        Some((known.leader?, known.term))
    }

    /// Asks each replica that believes it leads. The first to answer counts.
    async fn confirm(&self, cursor: &ReadCursor) -> Option<(NodeId, Confirmation)> {
        let ask = async |replica| {
            let known = self.leader_known_to(replica, cursor).await;
            let (leader, term) = known.filter(|it| it.0 == replica)?;
            let deleted_before = self.ask_leader(leader, term, cursor).await?.start;
            Some((leader, Confirmation { epoch: epoch_of_term(term), deleted_before }))
        };
        let group = self.node.group_of(cursor.cluster_partition);
        let holders: Vec<_> = self.node.view.map().placement(group)?.holders().collect();
        let asks = holders.into_iter().map(|it| Box::pin(ask(it).map(|it| it.ok_or(()))));
        Some(timeout(CONFIRM_TIMEOUT, select_ok(asks)).await.ok()?.ok()?.0)
    }
}

fn back_to_leader(cursor: &ReadCursor) -> PartitionStop {
    let why = NotAttempted::NotLeader { partition: Some(cursor.cluster_partition), leader: None };
    PartitionStop::new(cursor.partition, why)
}

fn to_page(partition: StreamPartition, from: Offset, page: RingPage) -> Page {
    let RingPage { first, next, end, batches } = page;
    Page { partition, first, next, end, batches }.rest_from(from)
}
