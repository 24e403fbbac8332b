//! Reads from another replica the events that this one lacks.
//!
//! The peer gets a `direct` fetch, which it answers from its own replica or not at all. So a
//! request cannot be forwarded in a cycle.
//!
//! A replica's files may start after the log's start offset, as an earlier release or a lost history left
//! them. So a reader may come with an offset that only this replica has deleted. That is read from a peer too.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::select_ok;
use kore_model::{Invalid, NodeId, NotAttempted, Offset, PartitionId, Timestamp};
use kore_storage::ObjectList;
use kore_wire::{Fetch, Page, Start};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::Fanout;
use super::cursor::{ReadCursor, or_missing};

/// A peer is passed over once it has sent nothing for this long. A page may take far longer.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// It is less than a client waits before it tries another replica.
const EXPIRED_TIMEOUT: Duration = Duration::from_millis(700);
/// How long a peer that gave no answer is asked last.
const ASK_LAST_FOR: Duration = Duration::from_secs(10);

/// The peers that recently failed to answer a remote read, and when each did.
#[derive(Default)]
pub struct UnresponsivePeers(Mutex<BTreeMap<NodeId, Instant>>);

impl Fanout {
    /// Returns a reader's page that this replica lacks, whether in the tier, in a hole or before its start.
    /// A peer answers without catching up, so the page ends no earlier than this replica does.
    pub async fn read_lacking(
        &self,
        cursor: &ReadCursor,
        max_bytes: usize,
    ) -> Result<Page, NotAttempted> {
        if let Some(page) = self.tier_page(cursor, max_bytes).await {
            return Ok(self.node.readable_part(cursor.log(), page));
        }
        let Range { start: first, end } =
            self.node.events.retained_offsets(cursor.stream, cursor.cluster_partition);
        let page = match cursor.at {
            Start::Offset(asked) if asked < first => {
                let page = timeout(EXPIRED_TIMEOUT, self.read_expired(cursor, asked, max_bytes));
                page.await.ok().flatten().ok_or(Invalid::OffsetDropped { asked, first }.into())
            }
            Start::Time(time) => self.read_from_time(cursor, time, max_bytes).await,
            _ => self.remote_read(cursor, max_bytes).await,
        };
        let page = page?;
        Ok(self.node.readable_part(cursor.log(), Page { end: page.end.max(end), ..page }))
    }

    /// Has a peer search what we lack. One that is leaving the group hears of no later event and of no
    /// deletion, so our own start and our own events complete its answer.
    async fn read_from_time(
        &self,
        cursor: &ReadCursor,
        time: Timestamp,
        max_bytes: usize,
    ) -> Result<Page, NotAttempted> {
        let (stream, partition) = (cursor.stream, cursor.cluster_partition);
        let page = self.remote_read(cursor, max_bytes).await?;
        let ours = self.node.events.retained_offsets(stream, partition);
        let first = if page.is_empty() && page.end < ours.end {
            let (node, time) = (self.node.clone(), self.node.events.earliest_date(partition, time));
            let find =
                move || or_missing(node.events.offset_past(stream, partition, time, page.end));
            self.cold_reader.search(find).await.map_err(|_| self.unreadable(cursor))?
        } else if page.first < self.logged_start(cursor) {
            self.logged_start(cursor)
        } else {
            return Ok(page);
        };
        let mut cursor = ReadCursor { at: Start::Offset(first), ..cursor.clone() };
        match cursor.next_stored_page(self, max_bytes).await {
            Ok(Some(page)) => Ok(page),
            _ => match Box::pin(self.read_lacking(&cursor, max_bytes)).await {
                // It was deleted meanwhile, and a read from a time must then search again.
                Err(NotAttempted::Invalid(_)) => Err(self.unreadable(&cursor)),
                read => read,
            },
        }
    }

    /// The start offset by the partition's log. No replica may serve an earlier event.
    fn logged_start(&self, cursor: &ReadCursor) -> Offset {
        self.node.events.with_objects(cursor.stream, cursor.cluster_partition, ObjectList::start)
    }

    /// Returns the page from any peer that still has it. A peer may not have heard that it was
    /// deleted on request, so the leader is asked that first.
    async fn read_expired(
        &self,
        cursor: &ReadCursor,
        asked: Offset,
        max_bytes: usize,
    ) -> Option<Page> {
        let mut peers = self.peers_to_ask(cursor);
        peers.retain(|&peer| !self.node.view.map().is_silent(peer));
        if peers.is_empty()
            || asked < self.logged_start(cursor)
            || asked < self.deleted_on_request(cursor).await?
        {
            return None;
        }
        let ask = async |peer| {
            let fetch = self.fetch_for_peer(cursor, max_bytes);
            let page = self.forwarder.client().fetch_from(peer, fetch).await.and_then(Result::ok);
            page.filter(|it| !it.is_empty() && self.admits(cursor, it)).ok_or(())
        };
        let asks: Vec<_> = peers.into_iter().map(|peer| Box::pin(ask(peer))).collect();
        select_ok(asks).await.ok().map(|(page, _)| page)
    }

    /// Returns the page at the cursor from the first peer that has it, or else says that retention
    /// has dropped it. One peer's word is not enough for that, because another may have kept the
    /// events: every peer must have answered, but those that the map has as silent.
    pub async fn remote_read(
        &self,
        cursor: &ReadCursor,
        max_bytes: usize,
    ) -> Result<Page, NotAttempted> {
        let fetch = self.fetch_for_peer(cursor, max_bytes);
        // An empty page may only mean that the peer lags. It counts only as the result of a search
        // by time, from a peer that has at least our events, or all that we lack.
        let (events, partition) = (&self.node.events, cursor.cluster_partition);
        let end = match events.lacking_to(cursor.stream, partition) {
            Offset(0) => events.end(cursor.stream, partition),
            lacking_to => lacking_to,
        };
        let is_useful = |page: &Page| {
            let is_answer =
                !page.is_empty() || (matches!(cursor.at, Start::Time(_)) && page.end >= end);
            is_answer && self.admits(cursor, page)
        };
        let client = self.forwarder.client();
        let (mut dropped, mut has_all_answers) = (None, true);
        for peer in self.peers_to_ask(cursor) {
            match client.fetch_from_until_silent(peer, fetch.clone(), SILENCE_MAX).await {
                Some(Ok(page)) if is_useful(&page) => return Ok(page),
                Some(Err(NotAttempted::Invalid(Invalid::OffsetDropped { asked, first }))) => {
                    dropped = dropped.into_iter().chain([(first, asked)]).min();
                }
                Some(_lacks_it_too) => {}
                None => {
                    has_all_answers &= self.node.view.map().is_silent(peer);
                    self.unresponsive_peers.0.lock().insert(peer, Instant::now());
                }
            }
        }
        Err(match dropped.filter(|_| has_all_answers) {
            Some((first, asked)) => Invalid::OffsetDropped { asked, first }.into(),
            None => self.unreadable(cursor),
        })
    }

    /// Whether no holder of the partition has lately failed to answer, but those that the map has as silent.
    pub(super) fn have_all_answered(&self, partition: PartitionId) -> bool {
        let (map, unresponsive) = (self.node.view.map(), self.unresponsive_peers.0.lock());
        let mut holders =
            map.placement(map.group_of(partition)).into_iter().flat_map(|it| it.holders());
        holders.all(|it| map.is_silent(it) || !unresponsive.contains_key(&it))
    }

    fn fetch_for_peer(&self, cursor: &ReadCursor, max_bytes: usize) -> Fetch {
        Fetch {
            stream_id: Some(cursor.stream),
            max_bytes: max_bytes as u32,
            epoch: Some(self.node.events.first_term(cursor.cluster_partition)),
            ..Fetch::new(cursor.name.clone(), cursor.partition, cursor.at)
        }
    }

    fn admits(&self, cursor: &ReadCursor, page: &Page) -> bool {
        self.node.events.admits(cursor.stream, cursor.cluster_partition, &page.batches)
    }

    /// The partition's other replicas, in the order in which to ask them: unresponsive peers last,
    /// and followers before the leader, which has other work.
    fn peers_to_ask(&self, cursor: &ReadCursor) -> Vec<NodeId> {
        let (map, group) = (self.node.view.map(), self.node.group_of(cursor.cluster_partition));
        let holders = map.placement(group).into_iter().flat_map(|placement| placement.holders());
        let mut peers: Vec<_> = holders.filter(|&peer| peer != self.node.id).collect();
        let (leader, mut unresponsive_peers) =
            (self.node.view.leader(group), self.unresponsive_peers.0.lock());
        unresponsive_peers.retain(|_, since| since.elapsed() < ASK_LAST_FOR);
        peers.sort_by_key(|peer| (unresponsive_peers.contains_key(peer), Some(*peer) == leader));
        peers
    }
}
