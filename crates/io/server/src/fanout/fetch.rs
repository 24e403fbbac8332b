//! Serves a fetch: one page of one stream partition, with a long poll if it has no events yet.
//!
//! The page comes from this node's replica if it has one that has caught up. Otherwise the fetch is
//! forwarded.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kore_control::{Permission, Right};
use kore_model::{NotAttempted, PartitionId, Term};
use kore_wire::{Fetch, Page, Start};
use tokio::time::{Instant, timeout_at};

use super::Fanout;
use super::cursor::ReadCursor;
use super::subscription::find_stream;
use crate::peer::forwarder::LOOK_UP_TIMEOUT;
use crate::security::Principal;

impl Fanout {
    /// Checks the caller's right and quota, and returns the page.
    pub async fn fetch(&self, principal: &Principal, fetch: Fetch) -> Result<Page, NotAttempted> {
        let stream = fetch.stream.clone();
        let needed = Permission::stream(Right::Read, &stream);
        self.node.auth.authorize(principal, needed)?;
        self.node.auth.charge_fetch(principal, 0)?;
        // A fetch from the end would skip the page if it were sent again.
        let may_repeat = !fetch.wait.is_zero() && fetch.from.start != Start::End;
        // Only a peer names an epoch, and a stopped site still repairs its replicas.
        let is_peer = fetch.epoch.is_some();
        let check_site = || if is_peer { Ok(()) } else { self.node.view.check_site() };
        check_site()?;
        let max_bytes = self.node.bulk.share().min(fetch.max_bytes as usize) as u32;
        let page = self.wait_for_page(Fetch { max_bytes, ..fetch }).await?;
        self.node.bulk.send(page.batches.len()).await;
        check_site()?;
        // Check again, because the right may have been revoked during the wait.
        self.node.auth.authorize(principal, needed)?;
        self.node.auth.check_in_touch(principal)?;
        // One event may end all of a user's waits, and the first may use up its quota.
        if let Some(retry_after) =
            self.node.auth.read_delay(principal).filter(|_| may_repeat && !page.is_empty())
        {
            return Err(NotAttempted::Busy { retry_after });
        }
        self.node.auth.charge_read(principal, page.batches.len());
        Ok(page)
    }

    async fn wait_for_page(&self, fetch: Fetch) -> Result<Page, NotAttempted> {
        let node = &self.node;
        let find = |map: &Arc<_>| {
            find_stream(map, &fetch.stream, fetch.stream_id)?;
            ReadCursor::new(map, &fetch.stream, fetch.from)
        };
        let mut cursor = self.forwarder.look_up(LOOK_UP_TIMEOUT, fetch.direct, find).await?;
        let partition = Some(cursor.cluster_partition);
        let unavailable = NotAttempted::Unavailable { partition };
        let is_ready = match fetch.epoch {
            _ if !node.has_replica(&node.view.map(), node.group_of(cursor.cluster_partition)) => {
                Err(NotAttempted::NotLeader { partition, leader: None })
            }
            None => self.catch_up(&cursor).await.map(drop),
            Some(term) if cursor.at == Start::End => {
                let Range { start, end } =
                    self.offsets_as_leader(Term(term), &cursor).await.ok_or(unavailable)?;
                let (partition, batches) = (cursor.partition, Bytes::new());
                return Ok(Page { partition, first: start, next: start, end, batches });
            }
            Some(epoch) if !node.events.may_serve(cursor.cluster_partition, epoch) => {
                return Err(unavailable);
            }
            Some(_) => Ok(()),
        };
        match is_ready {
            Ok(()) => {}
            Err(why) if fetch.direct => return Err(why),
            Err(_) => {
                let page = self.forwarder.client().fetch(fetch).await;
                return page.map_err(|error| not_attempted(error, partition));
            }
        }
        // During a move, only the replicas that are leaving may have the old events. They are out of
        // date, so a client cannot ask them itself.
        let group = node.group_of(cursor.cluster_partition);
        let is_moving = node.view.map().placement(group).is_some_and(|it| !it.leaving.is_empty());
        let may_ask_peers = !fetch.direct || (is_moving && fetch.epoch.is_none());
        let deadline = Instant::now() + fetch.wait;
        let watcher = self.notifier.watch(cursor.stream, vec![cursor.cluster_partition]);
        loop {
            watcher.take_mark(0);
            // Only a peer names an epoch.
            let page = match fetch.epoch {
                Some(_) => cursor.next_stored_page(self, fetch.max_bytes as usize).await,
                None => cursor.next_page(self, fetch.max_bytes as usize).await,
            };
            let page = match page {
                Ok(Some(page)) => page,
                Ok(None) if !may_ask_peers => {
                    let page = self.tier_page(&cursor, fetch.max_bytes as usize).await;
                    return page.ok_or_else(|| self.unreadable(&cursor));
                }
                Err(dropped) if fetch.epoch.is_some() => return Err(dropped),
                _ => return self.read_lacking(&cursor, fetch.max_bytes as usize).await,
            };
            if !page.is_empty()
                || fetch.wait.is_zero()
                || timeout_at(deadline, watcher.woken()).await.is_err()
            {
                return Ok(page);
            }
        }
    }
}

/// Converts the error of a forwarded read. A read changes nothing, so any failure of it can be
/// reported as not attempted.
pub fn not_attempted(error: kore_client::Error, partition: Option<PartitionId>) -> NotAttempted {
    match error {
        kore_client::Error::NotAttempted(why) => why,
        _ => NotAttempted::Unavailable { partition },
    }
}
