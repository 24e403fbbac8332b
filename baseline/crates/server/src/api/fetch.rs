//! One page of one stream partition, from this node's replica if it has one.

use std::sync::Arc;

use kore_model::{PartitionId, Refusal};
use kore_wire::{Fetch, Page};
use tokio::time::{Instant, timeout_at};

use super::pages::Cursor;
use super::{Api, NEW_NAME_PATIENCE};

impl Api {
    pub(super) async fn fetch(&self, fetch: Fetch) -> Result<Page, Refusal> {
        let node = &self.node;
        let find = |map: &Arc<_>| Cursor::new(map, &fetch.stream, fetch.from);
        let mut cursor = self.look_up(NEW_NAME_PATIENCE, find).await?;
        let partition = Some(cursor.carrier);
        if !node.has_replica(&node.view.map(), cursor.carrier.into()) {
            if fetch.direct {
                return Err(Refusal::NotLeader { partition, leader: None });
            }
            return self.forwarder().fetch(fetch).await.map_err(|error| refusal(error, partition));
        }
        let give_up = Instant::now() + fetch.wait;
        let bell = node.bells.hang(cursor.stream, vec![cursor.carrier]);
        loop {
            bell.take_mark(0);
            let page = cursor.next_page(node, fetch.max_bytes as usize).await?;
            if !page.is_empty()
                || fetch.wait.is_zero()
                || timeout_at(give_up, bell.rung()).await.is_err()
            {
                return Ok(page);
            }
        }
    }
}

/// A read changes nothing, so whatever became of it counts as a refusal.
pub fn refusal(error: kore_client::Error, partition: Option<PartitionId>) -> Refusal {
    match error {
        kore_client::Error::Refused(refusal) => refusal,
        _ => Refusal::Unavailable { partition },
    }
}
