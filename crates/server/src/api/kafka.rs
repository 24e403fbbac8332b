//! The node as the Kafka protocol sees it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{Amendment, ClusterMap, Proposal};
use kore_groups::{Reply, Summary};
use kore_kafka::{Host, Place};
use kore_model::{Name, NodeId, Offset, PartitionId, Refusal, Request, Response, StreamId};
use kore_wire::{Amend, Leadership, Options, Page, Start};
use tokio::time::timeout;

use super::Api;
use super::pages::Cursor;
use crate::bells::Bell;
use crate::security::Principal;
use crate::threads::Charge;

/// For a question to another node. Kafka's clients would rather have an old answer than a late one.
const PATIENCE: Duration = Duration::from_millis(500);

pub struct KafkaHost(pub Arc<Api>);

impl Host for KafkaHost {
    type Bell = Bell;

    fn id(&self) -> NodeId {
        self.0.node.id
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.0.node.view.map()
    }

    async fn latest_map(&self) -> Option<Arc<ClusterMap>> {
        timeout(PATIENCE, self.0.latest_map(PATIENCE)).await.ok()?
    }

    fn leader(&self, partition: PartitionId) -> Option<NodeId> {
        self.0.node.view.leader(partition.into())
    }

    async fn beliefs(&self, of: NodeId) -> Option<Vec<Leadership>> {
        if of == self.id() {
            return Some(self.0.node.view.leaders());
        }
        let (map, client) = (self.map(), self.0.forwarder().with_timeout(PATIENCE));
        client.leaders_at(&map.members.get(&of)?.address).await.ok()
    }

    fn changes(&self) -> u64 {
        self.0.node.view.changes()
    }

    async fn call(&self, mut request: Request, timeout: Duration) -> Response {
        let size = match &request {
            Request::Batch(batch) => batch.events.iter().map(|it| it.event.size()).sum(),
            _ => 0,
        };
        let options = Options { timeout, direct: false };
        let response = self
            .0
            .respond(&Principal::UNCHECKED, &mut request, options, &mut None, Charge::of(size))
            .await;
        response.unwrap_or_else(Response::Refused)
    }

    async fn amend(&self, amendment: Amendment, timeout: Duration) -> Response {
        let (proposal, options) =
            (Proposal { token: 0, amendment }, Options { timeout, direct: false });
        self.0.amend(&Principal::UNCHECKED, Amend { proposal, options }, Charge::of(0)).await
    }

    async fn ask(&self, group: Name, request: kore_groups::Request) -> Reply {
        self.0.groups.ask(group, request).await
    }

    async fn groups(&self) -> Vec<Summary> {
        self.0.groups.list_by_partition().await.into_iter().flat_map(|(_, groups)| groups).collect()
    }

    fn kept(&self, place: &Place) -> Range<Offset> {
        self.0.node.events.kept(place.stream, place.carrier)
    }

    async fn read(&self, place: &Place, from: Start, max_bytes: usize) -> Result<Page, Refusal> {
        let mut cursor = cursor(place, from);
        match cursor.next_page(&self.0.node, max_bytes).await? {
            Some(page) => Ok(page),
            None => self.0.borrow(&cursor, max_bytes).await,
        }
    }

    fn posted(&self, bell: &Bell, nth: usize, place: &Place, from: Offset) -> Option<Page> {
        cursor(place, Start::Offset(from)).posted_page(&self.0.node, bell.board(nth))
    }

    fn hang(&self, stream: StreamId, partitions: Vec<PartitionId>) -> Bell {
        self.0.node.bells.hang(stream, partitions)
    }
}

impl kore_kafka::Bell for Bell {
    async fn rung(&self) {
        self.rung().await;
    }

    fn take_mark(&self, nth: usize) -> bool {
        self.take_mark(nth)
    }
}

fn cursor(place: &Place, at: Start) -> Cursor {
    let Place { name, stream, partition, carrier } = place.clone();
    Cursor { name, stream, partition, carrier, at }
}
