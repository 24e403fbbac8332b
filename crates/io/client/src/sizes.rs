//! Asks every node for the sizes of its tables and streams.

use futures::{StreamExt, stream};
use kore_wire::{CollectionSizes, NodeSizes};

use crate::Client;
use crate::admin::{ASKED_AT_ONCE, STATUS_TIMEOUT};
use crate::transport::GrpcClient;

impl Client {
    /// Returns the size of one copy of each table and stream, without what is only in the tier. It is
    /// `None` unless the leader of every partition answers.
    pub async fn sizes(&self) -> Option<CollectionSizes> {
        NodeSizes::total(&self.leaders_sizes().await?, self.map().layout())
    }

    /// Asks all nodes, until those that have answered lead as many Raft groups as there are.
    pub(crate) async fn leaders_sizes(&self) -> Option<Vec<NodeSizes>> {
        let (map, timeout) = (self.map(), self.timeout.min(STATUS_TIMEOUT));
        let mut asked = Vec::new();
        for (node, _) in map.nodes() {
            let target = self.driver.member_by_any_way(&map, node);
            asked.push(GrpcClient::ask(target, timeout, GrpcClient::node_sizes));
        }
        let mut asked = stream::iter(asked).buffer_unordered(ASKED_AT_ONCE);
        let (mut answers, mut groups) = (Vec::new(), 0);
        // A node that leads nothing may be frozen, and is not waited for.
        while groups < map.layout().group_count() as usize {
            if let Ok(answer) = asked.next().await? {
                groups += answer.led_groups.len();
                answers.push(answer);
            }
        }
        Some(answers)
    }
}
