//! Keeps a replica from serving readers until it has caught up with its leader.
//!
//! A replica may be new, empty, an old copy, cut off or moving away, and cannot tell by itself. So
//! it asks the leader where the stream partition ends, by a linearizable read, and waits until its
//! own events reach that far, in the leader's epoch. That is Raft's ReadIndex for a follower.
//!
//! - The question has the stream's ID, so it fails if the node's map gives the name to a stream
//!   that has been dropped.
//! - The question has the term that the replica knows, so it fails if the same leader has since begun
//!   another epoch.
//! - The answer also says which events have been deleted on request, and the replica waits until it
//!   has deleted them too.
//! - Every new reader needs a fresh answer. One that goes on from its last page does not, because
//!   events never change within an epoch.
//! - A follower cannot tell "nothing new" from "nothing gets here". So while a tail that relies on it is
//!   quiet, it asks again every few seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kore_model::{NodeId, NotAttempted, Offset, PartitionId, Response, StreamId, Term};
use kore_node::{Job, epoch_of_term};
use kore_wire::{Fetch, Start};
use parking_lot::{Mutex, RwLock};
use tokio::time::{Instant, sleep, timeout};

use super::Fanout;
use super::cursor::ReadCursor;
use crate::os::clock;
use crate::shared::inbox::RequestCost;

/// It is less than a client waits before it tries another replica.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(900);
const POLL_PERIOD: Duration = Duration::from_millis(4);
/// How often a quiet stream partition is compared with its leader's, however many tails it has.
const RECHECK_PERIOD: Duration = Duration::from_secs(5);
/// A comparison that fails is repeated after this long, which allows for an election.
const RECHECK_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// For each stream partition, the latest epoch in which a leader has told this process an end
/// offset, and the first that it told.
#[derive(Default)]
pub struct LeaderEnds {
    first: RwLock<BTreeMap<(StreamId, PartitionId), (u64, Offset)>>,
    rechecks: Mutex<BTreeMap<(StreamId, PartitionId), Recheck>>,
}

/// The last comparison of a quiet stream partition with its leader's.
struct Recheck {
    began: Instant,
    failed: Option<Instant>,
}

impl Fanout {
    /// Waits until this node's replica has every event that its leader had published before the
    /// call, and none that had been deleted on request. Returns the offset after those.
    pub async fn catch_up(&self, cursor: &ReadCursor) -> Result<Offset, NotAttempted> {
        let catch_up = async {
            let (leader, term) = self.leader_and_term(cursor)?;
            let Range { start, end } = self.ask_leader(leader, term, cursor).await?;
            let epoch = epoch_of_term(term);
            self.remember_end(cursor, epoch, end);
            let retained =
                || self.node.events.retained_offsets(cursor.stream, cursor.cluster_partition);
            while !self.has_reached(cursor, epoch, end) || retained().start < start {
                sleep(POLL_PERIOD).await;
            }
            // The leader's end may be within a Kafka transaction.
            Some(self.node.end_of_transactions(cursor.log()).map_or(end, |it| it.max(end)))
        };
        let end = timeout(CATCH_UP_TIMEOUT, catch_up).await.ok().flatten();
        end.ok_or(NotAttempted::Unavailable { partition: Some(cursor.cluster_partition) })
    }

    /// Whether the replica has been found unable to catch up after `since`. It looks in the background,
    /// so the caller must keep asking.
    pub fn has_fallen_behind(self: &Arc<Self>, cursor: &ReadCursor, since: Instant) -> bool {
        let (key, now) = ((cursor.stream, cursor.cluster_partition), Instant::now());
        let mut rechecks = self.leader_ends.rechecks.lock();
        let last = rechecks.get(&key);
        if last.is_some_and(|it| it.failed > Some(since)) {
            return true;
        }
        if last.is_none_or(|it| now - it.began >= RECHECK_PERIOD) {
            let is_new = rechecks.insert(key, Recheck { began: now, failed: None }).is_none();
            if is_new && rechecks.len().is_power_of_two() {
                rechecks.retain(|_, it| now - it.began < RECHECK_PERIOD);
            }
            tokio::spawn(self.clone().recheck(cursor.clone()));
        }
        false
    }

    async fn recheck(self: Arc<Self>, cursor: ReadCursor) {
        if self.catch_up(&cursor).await.is_ok() {
            return;
        }
        sleep(RECHECK_RETRY_PAUSE).await;
        let key = (cursor.stream, cursor.cluster_partition);
        if self.catch_up(&cursor).await.is_err()
            && let Some(recheck) = self.leader_ends.rechecks.lock().get_mut(&key)
        {
            recheck.failed = Some(Instant::now());
        }
    }

    /// Asks the leader before which offset the events have been deleted on request.
    pub async fn deleted_on_request(&self, cursor: &ReadCursor) -> Option<Offset> {
        let (leader, term) = self.leader_and_term(cursor)?;
        Some(self.ask_leader(leader, term, cursor).await?.start)
    }

    /// Whether the replica knows a leader, and has caught up before in that leader's epoch.
    pub fn has_caught_up(&self, cursor: &ReadCursor) -> bool {
        let Some(epoch) = self.epoch(cursor) else { return false };
        let told =
            self.leader_ends.first.read().get(&(cursor.stream, cursor.cluster_partition)).copied();
        told.is_some_and(|(then, end)| then == epoch && self.has_reached(cursor, epoch, end))
            && !self.is_leaving(cursor.cluster_partition)
    }

    /// Whether the replica is a follower that is moving away. It gets no more entries once it is out
    /// of the Raft group, though it stays until the new replicas have all the old events.
    pub fn is_leaving(&self, partition: PartitionId) -> bool {
        let (node, group) = (&self.node, self.node.group_of(partition));
        node.view.borrow_map().placement(group).is_some_and(|it| it.leaving.contains(&node.id))
            && node.view.leader(group) != Some(node.id)
    }

    /// If this node leads the partition in the epoch of `term`, reads linearizably how far its events
    /// have been deleted on request, and where they end.
    pub async fn offsets_as_leader(
        &self,
        term: Term,
        cursor: &ReadCursor,
    ) -> Option<Range<Offset>> {
        let (log, deadline) = (cursor.log(), clock::instant() + CATCH_UP_TIMEOUT);
        let run = |job| self.node.run(job, RequestCost::of(0), deadline);
        let start = run(Job::start_offset(self.node.layout, log));
        let end = run(Job::published_end(self.node.layout, log));
        match tokio::join!(start, end) {
            _ if self.epoch(cursor) != Some(epoch_of_term(term)) => None,
            (Response::Offset(start), Response::Offset(end)) => Some(start.min(end)..end),
            _ => None,
        }
    }

    pub(super) async fn ask_leader(
        &self,
        leader: NodeId,
        term: Term,
        cursor: &ReadCursor,
    ) -> Option<Range<Offset>> {
        if leader == self.node.id {
            return self.offsets_as_leader(term, cursor).await;
        }
        let fetch = Fetch {
            stream_id: Some(cursor.stream),
            epoch: Some(term.0),
            ..Fetch::new(cursor.name.clone(), cursor.partition, Start::End)
        };
        let page = self.forwarder.client().fetch_from(leader, fetch).await?.ok()?;
        Some(page.first..page.end)
    }

    fn leader_and_term(&self, cursor: &ReadCursor) -> Option<(NodeId, Term)> {
        let leadership = self.node.view.leadership(self.node.group_of(cursor.cluster_partition))?;
        Some((leadership.leader?, leadership.term))
    }

    fn epoch(&self, cursor: &ReadCursor) -> Option<u64> {
        self.leader_and_term(cursor).map(|(_, term)| epoch_of_term(term))
    }

    fn has_reached(&self, cursor: &ReadCursor, epoch: u64, end: Offset) -> bool {
        let events = &self.node.events;
        epoch_of_term(Term(events.first_term(cursor.cluster_partition))) == epoch
            && self.node.readable_end(cursor.log()) >= end
    }

    fn remember_end(&self, cursor: &ReadCursor, epoch: u64, end: Offset) {
        let (mut ends, key) =
            (self.leader_ends.first.write(), (cursor.stream, cursor.cluster_partition));
        if ends.get(&key).is_some_and(|&(then, _)| then == epoch) {
            return;
        }
        ends.insert(key, (epoch, end));
        // Forget dropped streams, each time that the number of entries has doubled.
        if ends.len().is_power_of_two() {
            let map = self.node.view.map();
            let live: BTreeSet<_> = map.catalog.streams.values().map(|it| it.id).collect();
            ends.retain(|(stream, _), _| live.contains(stream));
        }
    }
}
