//! Fills one ring of a [relay](super::relay), by a tail at one of the partition's replicas.
//!
//! The tail is in the role [`TailRole::Any`], so nobody redirects it. The feed moves to the next replica
//! if that one stops, leads or has no room, and its readers stay where they are.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kore_fanout::{FeedStep, RelayPlan, RingId, RingPage};
use kore_model::{NodeId, NotAttempted, Offset};
use kore_wire::{Fetch, Page, Push, ReadPosition, Start, TailRequest, TailRole};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tracing::debug;

use super::Fanout;
use super::cursor::ReadCursor;
use crate::os::clock;

/// A replica that sends not even a keep-alive for this long has stopped.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// One that sends no event for this long may be cut off from its leader.
const IDLE_TIMEOUT: Duration = Duration::from_millis(600);
/// How often a paused feed asks its ring again, and how long it rests between two replicas.
const POLL_PERIOD: Duration = Duration::from_millis(5);
/// How often a feed looks whether another replica would be better. One that has just been elected has
/// little room for readers.
const PLAN_PERIOD: Duration = Duration::from_millis(200);
/// A feed leaves a follower whose link is full once it has been behind for this long. It stays at the next
/// for the second time, before it returns to the one that the plan has for it.
const BEHIND_MAX: Duration = Duration::from_millis(300);
const STAY: Duration = Duration::from_secs(10);

impl Fanout {
    /// Runs until the ring closes.
    pub(super) async fn feed(
        self: Arc<Self>,
        ring: RingId,
        cursor: ReadCursor,
        mut leader: NodeId,
    ) {
        let (mut failed, mut chosen) = (Vec::new(), None);
        while let Some(from) = self.next_wanted(ring).await {
            let sources = self.sources(&cursor, leader);
            if sources.iter().all(|it| failed.contains(it)) {
                failed.clear();
            }
            let untried = sources.into_iter().find(|it| !failed.contains(it));
            let Some(source) = chosen.take().or(untried) else { break };
            debug!(stream = %cursor.name, partition = %cursor.partition, %source, "relaying");
            let kept_up_at = Mutex::new(Instant::now());
            tokio::select! {
                _ = self.feed_from(source, ring, &cursor, from, &kept_up_at) => {
                    failed.push(source);
                    sleep(POLL_PERIOD).await;
                }
                (better, new_leader) = self.better_source(source, &cursor, &kept_up_at) => {
                    (chosen, leader, failed) = (Some(better), new_leader, Vec::new());
                }
            }
        }
    }

    /// Waits until the ring wants a page, and returns its offset, or `None` once the ring has closed.
    async fn next_wanted(&self, ring: RingId) -> Option<Offset> {
        loop {
            let step = self.rings.state.lock().feed_step(ring, clock::instant());
            match step {
                FeedStep::Read(from) => return Some(from),
                FeedStep::Pause => sleep(POLL_PERIOD).await,
                FeedStep::Close => return None,
            }
        }
    }

    /// The plan's replicas, with those last that have not been heard lately. In a large cluster that may
    /// be because they are no neighbours, and then the plan stands.
    fn sources(&self, cursor: &ReadCursor, leader: NodeId) -> Vec<NodeId> {
        let (map, links) = (self.node.view.map(), self.node.bulk.links());
        let plan = RelayPlan::new(&map, cursor.cluster_partition, leader);
        let mut sources: Vec<_> = plan.sources(self.node.id).collect();
        sources.sort_by_key(|&it| map.is_silent(it) || (!map.is_large() && links.of(it).is_none()));
        sources
    }

    /// Appends the replica's pages until it fails or the ring closes.
    async fn feed_from(
        &self,
        source: NodeId,
        ring: RingId,
        cursor: &ReadCursor,
        from: Offset,
        kept_up_at: &Mutex<Instant>,
    ) -> Option<Infallible> {
        let request = TailRequest {
            stream: cursor.name.clone(),
            stream_id: Some(cursor.stream),
            from: vec![ReadPosition { partition: cursor.partition, start: Start::Offset(from) }],
            decoded: false,
            role: TailRole::Any,
        };
        let client = self.forwarder.client();
        let mut pushes =
            timeout(SILENCE_TIMEOUT, client.pushes_from(source, request)).await.ok()?.ok()?;
        let mut idle_for = Duration::ZERO;
        while idle_for < IDLE_TIMEOUT {
            self.next_wanted(ring).await?;
            let began = Instant::now();
            let push = timeout(SILENCE_TIMEOUT, pushes.next()).await.ok()?.ok()?;
            let is_idle = push.pages.iter().all(Page::is_empty);
            idle_for = if is_idle { idle_for + began.elapsed() } else { Duration::ZERO };
            if push.pages.last().is_some_and(|it| it.next >= it.end) {
                *kept_up_at.lock() = Instant::now();
            }
            self.append(ring, push)?;
        }
        None
    }

    /// Returns `None` if the replica will send no more.
    fn append(&self, ring: RingId, Push { pages, stops, .. }: Push) -> Option<()> {
        let (mut rings, now) = (self.rings.state.lock(), clock::instant());
        let has_news = !pages.is_empty() || !stops.is_empty();
        let fit = pages.into_iter().all(|Page { first, next, end, batches, .. }| {
            rings.append(ring, RingPage { first, next, end, batches }, now)
        });
        if stops.iter().any(|it| matches!(it.reason, NotAttempted::Invalid(_))) {
            rings.fail(ring);
        }
        drop(rings);
        if has_news {
            self.rings.changed.send_replace(());
        }
        (fit && stops.is_empty()).then_some(())
    }

    /// Waits until another replica would be better, and has caught up. Returns it, and the leader.
    async fn better_source(
        &self,
        source: NodeId,
        cursor: &ReadCursor,
        kept_up_at: &Mutex<Instant>,
    ) -> (NodeId, NodeId) {
        let began = Instant::now();
        loop {
            sleep(PLAN_PERIOD).await;
            let Some((leader, _)) = self.leader_known_to(source, cursor).await else { continue };
            let links = self.node.bulk.links();
            let is_full = |node| links.of(node).map(|it| it.is_full);
            // Only some of a follower's feeds leave at once, or they would fill the next.
            let is_starved = kept_up_at.lock().elapsed() > BEHIND_MAX
                && is_full(source) == Some(true)
                && rand::random();
            let mut followers = self.sources(cursor, leader).into_iter().filter(|&it| it != leader);
            let better = if is_starved {
                followers.find(|&it| is_full(it) == Some(false))
            } else if source == leader {
                followers.next()
            } else {
                followers.next().filter(|&it| began.elapsed() > STAY && is_full(it) != Some(true))
            };
            let Some(better) = better.filter(|&it| it != source) else { continue };
            let probe = Fetch::new(cursor.name.clone(), cursor.partition, Start::End);
            let (client, probe) = (self.forwarder.client(), Fetch { max_bytes: 1, ..probe });
            if let Ok(Some(Ok(_))) =
                timeout(SILENCE_TIMEOUT, client.fetch_from(better, probe)).await
            {
                return (better, leader);
            }
        }
    }
}
