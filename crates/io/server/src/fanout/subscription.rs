//! The partitions of a subscription that this node serves from its own replicas.
//!
//! - A push is read from the event store only when the connection can take it. A consumer that
//!   stalls therefore holds no queue: its cursors fall behind, and it reads from disk later.
//! - A partition is not read until its replica has caught up, and the others do not wait for it.
//! - A page that lies in a hole, or before the replica's start, is fetched from another replica,
//!   and the other partitions do not wait for it.
//! - Every [`KEEP_ALIVE`] period, a *review* stops the partitions that this node should no longer
//!   serve. The client then subscribes to them elsewhere.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc::UnboundedSender;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use kore_control::ClusterMap;
use kore_model::{Invalid, Name, NotAttempted, Offset, StreamId};
use kore_wire::{KEEP_ALIVE, Page, PartitionStop, Push, ReadPosition, Start, TailRole};
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep_until};

use super::Fanout;
use super::cursor::ReadCursor;
use super::follower_reads::ReaderStats;
use super::notifier::Watcher;
use crate::security::Principal;
use crate::shared::inbox::BUSY;

/// A push takes no further pages once it is this large.
pub(super) const PUSH_BYTES: usize = 512 << 10;
/// The most remote reads that one subscription has in flight. Each may hold [`PUSH_BYTES`].
const REMOTE_READS_MAX: usize = 4;
/// The most partitions of one subscription that ask their leaders for an end offset at once.
const CATCH_UPS_MAX: usize = 256;
/// A partition that has had no page for this long may be at a replica that has fallen behind.
const QUIET_PERIOD: Duration = Duration::from_secs(1);

/// Produces the pushes of one subscription, for the partitions that have a replica on this node.
pub struct LocalSubscription {
    fanout: Arc<Fanout>,
    reader: Principal,
    name: Name,
    stream: StreamId,
    role: TailRole,
    /// The partitions, in the same order as the watcher's marks. A stopped one is `None`.
    partitions: Vec<Option<SubscribedPartition>>,
    watcher: Watcher,
    /// Indexes into `partitions` of those that have changed and have yet to be read, in FIFO order.
    unread: VecDeque<usize>,
    /// Indexes of the partitions whose cursor is in a hole, and whose remote read has yet to start.
    in_hole: VecDeque<usize>,
    remote_reads: JoinSet<RemotePage>,
    /// The result of each partition's catch-up, before which it is not read.
    catch_ups: BoxStream<'static, CatchUp>,
    /// In the role [`TailRole::Any`], takes the partitions that other nodes must serve from now on.
    to_relay: UnboundedSender<Vec<ReadPosition>>,
    next_review: Instant,
    /// When the present [`QUIET_PERIOD`] began.
    quiet_since: Instant,
    /// The view's count of changes at the last review. If it is the same, no leader has moved.
    view_changes_seen: Option<u64>,
}

/// One partition of a subscription.
struct SubscribedPartition {
    cursor: ReadCursor,
    stats: ReaderStats,
    /// Whether it waits for a remote read. It is not read locally until that has ended.
    is_in_hole: bool,
    is_catching_up: bool,
    /// Whether it has had no page in the present [`QUIET_PERIOD`].
    is_quiet: bool,
}

/// The result of [`Fanout::catch_up`], with the index of its partition.
type CatchUp = (usize, Result<Offset, NotAttempted>);

/// Where a partition was stopped, and why.
type Stopped = (ReadPosition, NotAttempted);

/// The result of a remote read, with the index of its partition.
type RemotePage = (usize, Result<Page, NotAttempted>);

impl LocalSubscription {
    pub fn new(
        fanout: Arc<Fanout>,
        reader: Principal,
        name: Name,
        stream: StreamId,
        cursors: Vec<ReadCursor>,
        role: TailRole,
        to_relay: UnboundedSender<Vec<ReadPosition>>,
    ) -> Self {
        let watcher =
            fanout.notifier.watch(stream, cursors.iter().map(|it| it.cluster_partition).collect());
        let subscribe = |cursor| {
            let stats = ReaderStats::default();
            Some(SubscribedPartition {
                cursor,
                stats,
                is_in_hole: false,
                is_catching_up: true,
                is_quiet: false,
            })
        };
        let partitions = cursors.iter().cloned().map(subscribe).collect();
        let shared = fanout.clone();
        let catch_ups = stream::iter(cursors).enumerate().map(move |(nth, cursor)| {
            let fanout = shared.clone();
            async move { (nth, fanout.catch_up(&cursor).await) }
        });
        Self {
            fanout,
            reader,
            name,
            stream,
            role,
            partitions,
            watcher,
            unread: VecDeque::new(),
            in_hole: VecDeque::new(),
            remote_reads: JoinSet::new(),
            catch_ups: catch_ups.buffer_unordered(CATCH_UPS_MAX).fuse().boxed(),
            to_relay,
            next_review: Instant::now(),
            quiet_since: Instant::now(),
            view_changes_seen: None,
        }
    }

    /// Waits until each partition has caught up, and has the others relayed. It is for the role
    /// [`TailRole::Any`].
    pub async fn catch_up(&mut self) {
        let mut stops = Vec::new();
        while let Some(catch_up) = self.catch_ups.next().await {
            self.end_catch_up(catch_up, &mut stops);
        }
        self.relay(&mut stops);
    }

    /// Waits for the next push. Returns `None` once every partition has been stopped.
    pub async fn next(&mut self) -> Option<Push> {
        while self.partitions.iter().any(Option::is_some) {
            let mut stops = Vec::new();
            let remote = if self.unread.is_empty() {
                self.wait(&mut stops).await
            } else {
                self.remote_reads.try_join_next()
            };
            // One event may wake all of a user's tails, and the first may use up its quota.
            if !self.unread.is_empty() {
                self.fanout.node.auth.wait_to_read(&self.reader).await;
            }
            while let Some(Some(catch_up)) = self.catch_ups.next().now_or_never() {
                self.end_catch_up(catch_up, &mut stops);
            }
            let mut push = Push::default();
            if Instant::now() >= self.next_review {
                self.next_review = Instant::now() + KEEP_ALIVE;
                self.stop_unservable(&mut stops);
                self.stop_behind(&mut stops);
                self.redirect(&mut push.stops);
            }
            self.relay(&mut stops);
            push.stops
                .extend(stops.into_iter().map(|(at, why)| PartitionStop::new(at.partition, why)));
            if let Some((nth, page)) =
                remote.map(|remote| remote.expect("a panic ends the process"))
            {
                self.add_to_push(nth, page, &mut push);
            }
            self.read(&mut push).await;
            self.start_remote_reads();
            if push != Push::default() {
                return Some(push);
            }
        }
        None
    }

    /// Waits for new events, a catch-up, the next review, or a remote read, whose result it returns.
    async fn wait(&mut self, stops: &mut Vec<Stopped>) -> Option<Result<RemotePage, JoinError>> {
        tokio::select! {
            () = self.watcher.woken() => {}
            () = sleep_until(self.next_review) => {}
            Some(catch_up) = self.catch_ups.next() => self.end_catch_up(catch_up, stops),
            Some(remote) = self.remote_reads.join_next() => return Some(remote),
        }
        self.unread.extend((0..self.partitions.len()).filter(|&nth| self.watcher.take_mark(nth)));
        None
    }

    /// Begins to read the partition, or stops it if its replica is behind.
    fn end_catch_up(&mut self, (nth, end): CatchUp, stops: &mut Vec<Stopped>) {
        let Some(subscribed) = &mut self.partitions[nth] else { return };
        match end {
            Ok(end) => {
                if subscribed.cursor.at == Start::End {
                    subscribed.cursor.at = Start::Offset(end);
                }
                subscribed.is_catching_up = false;
                self.watcher.mark_unread(nth);
            }
            Err(mut why) => {
                // A reader that takes us for the leader would otherwise come back for ever.
                let (node, partition) = (&self.fanout.node, subscribed.cursor.cluster_partition);
                let leader = node.view.leader(node.group_of(partition));
                if self.role == TailRole::Leader && leader != Some(node.id) {
                    why = NotAttempted::NotLeader { partition: Some(partition), leader };
                }
                stops.push((subscribed.cursor.position(), why));
                self.partitions[nth] = None;
            }
        }
    }

    /// Takes the stopped partitions that another node can serve, if the reader relies on us for that.
    /// All their earlier pages must have been delivered.
    fn relay(&self, stops: &mut Vec<Stopped>) {
        let is_relayed = |(_, why): &mut Stopped| self.role == TailRole::Any && why.is_retryable();
        let from: Vec<_> = stops.extract_if(.., is_relayed).map(|(at, _)| at).collect();
        if !from.is_empty() {
            _ = self.to_relay.unbounded_send(from);
        }
    }

    /// Stops the partitions whose site has stopped, whose stream was dropped, whose replica is moving away, or which this
    /// node was asked to serve as leader and no longer leads. Serving them until the review is
    /// safe, because a former leader's events are still committed ones.
    fn stop_unservable(&mut self, stops: &mut Vec<Stopped>) {
        let changes = self.fanout.node.view.changes();
        let site_refusal = self.fanout.node.view.check_site().err();
        if self.view_changes_seen.replace(changes) == Some(changes) && site_refusal.is_none() {
            return;
        }
        let (node, map) = (&self.fanout.node, self.fanout.node.view.map());
        let dropped = find_stream(&map, &self.name, Some(self.stream)).err();
        let refusal = dropped.map(Into::into).or(site_refusal);
        for slot in &mut self.partitions {
            let Some(SubscribedPartition { cursor, .. }) = slot else { continue };
            let leader = node.view.leader(node.group_of(cursor.cluster_partition));
            let has_left = !node.has_replica(&map, node.group_of(cursor.cluster_partition))
                || self.fanout.is_leaving(cursor.cluster_partition);
            let why = match refusal.clone() {
                Some(refusal) => refusal,
                None if has_left || (self.role == TailRole::Leader && leader != Some(node.id)) => {
                    NotAttempted::NotLeader { partition: Some(cursor.cluster_partition), leader }
                }
                None => continue,
            };
            stops.push((cursor.position(), why));
            *slot = None;
        }
    }

    /// Stops the quiet partitions whose replica has fallen behind. In the other roles, a follower sends
    /// every quiet reader back to the leader.
    fn stop_behind(&mut self, stops: &mut Vec<Stopped>) {
        if self.role != TailRole::Any || self.quiet_since.elapsed() < QUIET_PERIOD {
            return;
        }
        let (since, node) =
            (std::mem::replace(&mut self.quiet_since, Instant::now()), &self.fanout.node);
        for slot in &mut self.partitions {
            let Some(SubscribedPartition { cursor, is_quiet, is_in_hole: false, .. }) = slot else {
                continue;
            };
            let partition = cursor.cluster_partition;
            if std::mem::replace(is_quiet, true)
                && node.view.leader(node.group_of(partition)) != Some(node.id)
                && self.fanout.has_fallen_behind(cursor, since)
            {
                stops.push((
                    cursor.position(),
                    NotAttempted::Unavailable { partition: Some(partition) },
                ));
                *slot = None;
            }
        }
    }

    /// Stops the partitions that another replica would serve better: see [`super::follower_reads`].
    fn redirect(&mut self, stops: &mut Vec<PartitionStop>) {
        let (node, now) = (&self.fanout.node, self.fanout.node.view.now());
        let links = node.bulk.links();
        for (nth, slot) in self.partitions.iter_mut().enumerate() {
            let Some(SubscribedPartition { cursor, stats, .. }) = slot else { continue };
            let (partition, cluster_partition) = (cursor.partition, cursor.cluster_partition);
            let readers = || self.watcher.watcher_count(nth);
            let leader = || node.view.leader(node.group_of(cluster_partition));
            stops.push(match self.role {
                TailRole::Leader => {
                    let is_hot = || node.hot_partitions.contains(cluster_partition);
                    let reason = stats.should_redirect(readers, is_hot, links.is_holding);
                    let place =
                        |why| self.fanout.place(cluster_partition, why, stats.rate(), &links);
                    let Some(follower) = reason.and_then(place) else { continue };
                    PartitionStop { partition, reason: BUSY, preferred_follower: Some(follower) }
                }
                // A follower that has become leader also sends its readers back, so that they
                // subscribe again in the leader's role.
                TailRole::Follower
                    if stats.should_return(now, links.own.is_full)
                        || self.fanout.gives_up_reader(&links)
                        || stats.should_rebalance(rand::random())
                        || leader() == Some(node.id)
                        || (stats.should_leave_slow_node() && node.view.is_slow(node.id)) =>
                {
                    let why = NotAttempted::NotLeader {
                        partition: Some(cluster_partition),
                        leader: leader(),
                    };
                    PartitionStop::new(partition, why)
                }
                _ => continue,
            });
            *slot = None;
        }
    }

    /// Adds local pages of the unread partitions to `push`, until it is full.
    async fn read(&mut self, push: &mut Push) {
        let mut bytes_left = PUSH_BYTES.min(self.fanout.node.bulk.share());
        while bytes_left > 0
            && let Some(nth) = self.unread.pop_front()
        {
            let subscribed = self.partitions[nth].as_mut();
            let Some(subscribed) = subscribed.filter(|it| !it.is_in_hole && !it.is_catching_up)
            else {
                continue;
            };
            let (node, cursor) = (&self.fanout.node, &mut subscribed.cursor);
            let page = match cursor.cached_page(node, self.watcher.tail_cache(nth)) {
                Some(page) => {
                    // The reader has missed a wake-up, so the next page is cached too.
                    if page.next < page.end && page.batches.len() < bytes_left && !page.is_empty() {
                        self.unread.push_front(nth);
                    }
                    Some(page)
                }
                None => cursor.next_page(&self.fanout, bytes_left).await.ok().flatten(),
            };
            let Some(page) = page else {
                subscribed.is_in_hole = true;
                self.in_hole.push_back(nth);
                continue;
            };
            bytes_left = bytes_left.saturating_sub(page.batches.len());
            self.add_to_push(nth, Ok(page), push);
        }
    }

    fn start_remote_reads(&mut self) {
        while self.remote_reads.len() < REMOTE_READS_MAX
            && let Some(nth) = self.in_hole.pop_front()
        {
            let Some(SubscribedPartition { cursor, .. }) = &self.partitions[nth] else { continue };
            let (fanout, cursor) = (self.fanout.clone(), cursor.clone());
            self.remote_reads
                .spawn(async move { (nth, fanout.read_lacking(&cursor, PUSH_BYTES).await) });
        }
    }

    /// Adds a page to `push` and advances its cursor, or stops the partition on an error.
    fn add_to_push(&mut self, nth: usize, page: Result<Page, NotAttempted>, push: &mut Push) {
        let Some(subscribed) = &mut self.partitions[nth] else { return };
        match self.fanout.node.view.check_site().and(page) {
            Ok(page) => {
                subscribed.cursor.at = Start::Offset(page.next);
                // Read again if events are left. A peer's end offset says nothing of ours, so
                // always read again after a remote read.
                if std::mem::take(&mut subscribed.is_in_hole) || page.next < page.end {
                    self.watcher.mark_unread(nth);
                }
                let must_send = !subscribed.stats.has_sent_page() || !page.is_empty();
                subscribed.is_quiet &= page.is_empty();
                subscribed.stats.record_page(&page);
                if must_send {
                    push.pages.push(page);
                }
            }
            Err(why) => {
                push.stops.push(PartitionStop::new(subscribed.cursor.partition, why));
                self.partitions[nth] = None;
            }
        }
    }
}

/// Looks a stream up by name. If `id` is given, a newer stream of the same name does not match.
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
