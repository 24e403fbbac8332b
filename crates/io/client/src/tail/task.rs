//! The task that keeps a tail subscribed to its partitions' leaders, or to the followers that the
//! leaders redirect it to.
//!
//! Each subscription has its own connection, so a reader that stalls does not delay any calls.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt, TryFutureExt, stream};
use kore_model::{Invalid, Name, NodeId, NotAttempted, StreamInfo};
use kore_wire::{KEEP_ALIVE, PartitionStop, Push, ReadPosition, TailRequest, TailRole};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};

use super::queue::Sender as Reader;
use crate::policy::{FollowerChoice, NewSubscription, SubscriptionId, TailSubscriptions};
use crate::transport::{AbortOnDrop, ConnectTarget, PushReader};
use crate::{Client, Error};

/// After this long without a push, a leader's partitions move if they are known to have another. The
/// client may have heard of an election while the reader was busy, which is not counted as silence.
const QUIET_TIMEOUT: Duration = Duration::from_millis(150);
/// After this long without a push, the node is suspected too, so the client looks for new leaders.
const SILENCE_TIMEOUT: Duration = KEEP_ALIVE.saturating_mul(4);
/// After this long without a byte, the connection is closed as dead.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// How often partitions that lack a subscription are given one.
const ASSIGN_GAP: Duration = Duration::from_millis(10);
/// Waiting pushes are merged until they have this many bytes of events, or this many pages.
const MERGED_BYTES_MAX: usize = 256 << 10;
const MERGED_PAGES_MAX: usize = 1 << 10;

/// What a subscription's listener reports to the [`TailTask`].
enum SubscriptionEvent {
    Push(Push),
    Quiet,
    Silence,
    /// The reader has caught up with a follower, which has then been silent for longer than is
    /// normal for a busy partition.
    FollowerStalled {
        had_pushed: bool,
    },
    End,
}

type EventSender = mpsc::Sender<(SubscriptionId, SubscriptionEvent)>;

/// Opens and closes one tail's subscriptions, and forwards their pages to the reader.
pub struct TailTask {
    client: Client,
    name: Name,
    stream: StreamInfo,
    /// The stream is from a map that the control group did not confirm, and has given no page yet.
    may_be_stale: bool,
    /// If the tail is of the whole stream, how many partitions it has so far.
    whole: Option<u32>,
    subscriptions: TailSubscriptions,
    listeners: BTreeMap<SubscriptionId, AbortOnDrop>,
    /// When to look for leaders, if some partition lacks a subscription.
    next_assign: Option<Instant>,
    choice: FollowerChoice,
}

impl TailTask {
    pub fn new(
        client: Client,
        name: Name,
        stream: StreamInfo,
        from: Vec<ReadPosition>,
        is_whole: bool,
        may_be_stale: bool,
    ) -> Self {
        Self {
            client,
            name,
            stream,
            may_be_stale,
            whole: is_whole.then_some(from.len() as u32),
            subscriptions: TailSubscriptions::new(from),
            listeners: BTreeMap::new(),
            next_assign: Some(Instant::now()),
            choice: FollowerChoice::default(),
        }
    }

    pub async fn run(mut self, reader: Reader) {
        let Err(error) = self.follow(&reader).await;
        reader.send(Err(error)).await;
    }

    async fn follow(&mut self, reader: &Reader) -> Result<Infallible, Error> {
        let (sender, mut events) = mpsc::channel(1);
        loop {
            tokio::select! {
                biased;
                () = until(self.next_assign) => self.assign(&sender)?,
                Some((id, event)) = events.recv() => self.receive(id, event, reader).await?,
            }
        }
    }

    fn assign(&mut self, events: &EventSender) -> Result<(), Error> {
        self.client.driver.with(|dispatcher| dispatcher.check_login())?;
        let map = self.client.map();
        let to_open = self.client.driver.with(|dispatcher| {
            self.subscriptions.assign(|partition| {
                dispatcher.find_leader(
                    map.group_of(map.catalog.cluster_partition(&self.stream, partition).ok()?),
                )
            })
        });
        for NewSubscription { id, node, role, from } in to_open {
            let (stream, stream_id) = (self.name.clone(), Some(self.stream.id));
            let request = TailRequest { stream, stream_id, from, decoded: false, role };
            let way_changed = self.client.driver.way_changed(node);
            let (target, events) = (self.client.driver.member(&map, node), events.clone());
            let stall_timeout =
                (role == TailRole::Follower).then(|| self.choice.timeout(self.client.driver.now()));
            let listener = AbortOnDrop::spawn(async move {
                tokio::select! {
                    biased;
                    _ = listen(&target, request, stall_timeout, id, &events) => {}
                    () = way_changed => {}
                }
                events.send((id, SubscriptionEvent::End)).await.ok();
            });
            self.listeners.insert(id, listener);
        }
        self.next_assign = None;
        self.drop_unused_listeners();
        Ok(())
    }

    async fn receive(
        &mut self,
        id: SubscriptionId,
        event: SubscriptionEvent,
        reader: &Reader,
    ) -> Result<(), Error> {
        let Some(node) = self.subscriptions.node(id) else { return Ok(()) };
        match event {
            SubscriptionEvent::Push(push) => return self.deliver(id, node, push, reader).await,
            SubscriptionEvent::Quiet => {
                self.subscriptions.mark_silent(id);
                self.drop_unused_listeners();
                return Ok(());
            }
            SubscriptionEvent::Silence => self.subscriptions.mark_silent(id),
            // So short a silence is no reason to suspect the node, which would delay calls to it.
            SubscriptionEvent::FollowerStalled { had_pushed } => {
                self.choice.note_silence(self.client.driver.now(), node, had_pushed);
                self.subscriptions.close(id);
                self.next_assign = Some(Instant::now());
                return Ok(());
            }
            SubscriptionEvent::End => self.subscriptions.close(id),
        }
        self.client.driver.with(|dispatcher| dispatcher.suspect(node));
        self.drop_unused_listeners();
        Ok(())
    }

    async fn deliver(
        &mut self,
        id: SubscriptionId,
        node: NodeId,
        Push { mut pages, stops, partitions }: Push,
        reader: &Reader,
    ) -> Result<(), Error> {
        self.subscriptions.mark_live(id);
        if let Some(count) = self.whole.filter(|&count| count < partitions) {
            self.subscriptions.add(ReadPosition::from_first_event(count..partitions));
            self.stream.partitions = self.stream.partitions.max(partitions);
            (self.whole, self.next_assign) = (Some(partitions), Some(Instant::now()));
        }
        let offered = pages.len();
        pages.retain(|page| self.subscriptions.accept_page(id, page));
        let needs_reassignment = pages.len() < offered || !stops.is_empty();
        if !pages.is_empty() {
            self.may_be_stale = false;
            reader.send(Ok(pages)).await;
        }
        if needs_reassignment {
            self.stop(id, node, stops).await?;
            self.drop_unused_listeners();
        }
        Ok(())
    }

    async fn stop(
        &mut self,
        id: SubscriptionId,
        node: NodeId,
        stops: Vec<PartitionStop>,
    ) -> Result<(), Error> {
        let mut is_stream_unknown = false;
        for PartitionStop { partition, reason, preferred_follower: follower } in stops {
            let map = self.client.map();
            let group = map.group_of(map.catalog.cluster_partition(&self.stream, partition)?);
            match reason {
                NotAttempted::Busy { .. } => {
                    let followers = self.client.driver.with(|it| it.servers(group, follower));
                    let now = self.client.driver.now();
                    if let Some(follower) = self.choice.choose(now, follower, &followers) {
                        self.subscriptions.prefer_follower(id, partition, follower);
                        self.next_assign = Some(Instant::now());
                    }
                }
                NotAttempted::NotLeader { leader, .. } => {
                    self.client.driver.with(|dispatcher| dispatcher.redirect(node, group, leader));
                }
                NotAttempted::Invalid(Invalid::UnknownStream(_)) => is_stream_unknown = true,
                // The partition is new, and the node's map does not have it yet.
                NotAttempted::Invalid(Invalid::UnknownPartition { .. }) => {}
                NotAttempted::Invalid(invalid) => return Err(invalid.into()),
                _retryable => {}
            }
            self.subscriptions.stop(id, partition);
        }
        // Either the stream has been dropped, or the node's map does not have it yet.
        if is_stream_unknown
            && let Ok((map, is_unconfirmed)) = self.client.latest_or_any_map().await
            && let id = map.catalog.stream(&self.name).ok().map(|it| it.id)
            && id != Some(self.stream.id)
        {
            // The name may have been another stream's since before the tail was opened.
            if self.may_be_stale && (id.is_some() || is_unconfirmed) {
                return Err(NotAttempted::Unavailable { partition: None }.into());
            }
            return Err(Invalid::UnknownStream(self.name.clone()).into());
        }
        Ok(())
    }

    /// Ends the listeners of closed subscriptions, and schedules an assignment if any partition
    /// lacks a subscription.
    fn drop_unused_listeners(&mut self) {
        self.listeners.retain(|&id, _| self.subscriptions.node(id).is_some());
        if !self.subscriptions.all_are_served() {
            self.next_assign.get_or_insert_with(|| Instant::now() + ASSIGN_GAP);
        }
    }
}

/// Forwards pushes until the subscription fails or stays silent. Time spent waiting for the reader
/// does not count as silence. `stall_timeout` is set for a follower, and applies only once the
/// reader has caught up with it.
async fn listen(
    target: &ConnectTarget,
    request: TailRequest,
    stall_timeout: Option<Duration>,
    id: SubscriptionId,
    events: &EventSender,
) -> Option<Infallible> {
    let has_read = &AtomicBool::new(false);
    let next = |mut pushes: PushReader| async move {
        Some((pushes.next_noting(|| has_read.store(true, Relaxed)).await, pushes))
    };
    let subscribe = PushReader::open(target, request).map_ok(|pushes| stream::unfold(pushes, next));
    let (mut pushes, mut silence) = (pin!(subscribe.try_flatten_stream()), Duration::ZERO);
    let (mut is_replaying, mut had_pushed, mut is_reader_behind) = (false, false, false);
    while silence < CONNECTION_TIMEOUT {
        let is_leader = stall_timeout.is_none();
        let (limit, if_exceeded) = match stall_timeout {
            Some(limit) if !is_replaying && limit < SILENCE_TIMEOUT => {
                (limit, SubscriptionEvent::FollowerStalled { had_pushed })
            }
            _ if is_leader && silence.is_zero() => (QUIET_TIMEOUT, SubscriptionEvent::Quiet),
            _ if is_leader && silence == QUIET_TIMEOUT => {
                (SILENCE_TIMEOUT - QUIET_TIMEOUT, SubscriptionEvent::Silence)
            }
            _ => (SILENCE_TIMEOUT, SubscriptionEvent::Silence),
        };
        let mut event;
        has_read.store(false, Relaxed);
        (event, silence) = match timeout(limit, pushes.next()).await {
            Ok(push) => (SubscriptionEvent::Push(push?.ok()?), Duration::ZERO),
            Err(_) if has_read.load(Relaxed) => {
                silence = Duration::ZERO;
                continue;
            }
            Err(_) => (if_exceeded, silence + limit),
        };
        if is_reader_behind && let SubscriptionEvent::Push(push) = &mut event {
            merge_waiting(push, &mut pushes).ok()?;
        }
        if let SubscriptionEvent::Push(Push { pages, .. }) = &event
            && let Some(last) = pages.last()
        {
            (is_replaying, had_pushed) = (last.next < last.end, true);
        }
        is_reader_behind = events.capacity() == 0;
        events.send((id, event)).await.ok()?;
    }
    None
}

/// Adds the pushes that have already arrived. The queues to the reader count pushes, which may have
/// one event each, so a reader that commits after each poll could otherwise never catch up.
fn merge_waiting(
    push: &mut Push,
    waiting: &mut (impl Stream<Item = io::Result<Push>> + Unpin),
) -> io::Result<()> {
    let bytes_of = |push: &Push| push.pages.iter().map(|page| page.batches.len()).sum::<usize>();
    let mut bytes = bytes_of(push);
    while push.stops.is_empty()
        && bytes < MERGED_BYTES_MAX
        && push.pages.len() < MERGED_PAGES_MAX
        && let Some(next) = waiting.next().now_or_never().flatten().transpose()?
    {
        bytes += bytes_of(&next);
        push.pages.extend(next.pages);
        push.stops = next.stops;
        push.partitions = push.partitions.max(next.partitions);
    }
    Ok(())
}

async fn until(time: Option<Instant>) {
    match time {
        Some(time) => sleep_until(time).await,
        None => std::future::pending().await,
    }
}
