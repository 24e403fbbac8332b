//! What the nodes and the generator use, by their own accounts.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use kore_client::Client;
use rustix::time::{ClockId, clock_gettime};

#[derive(Debug)]
pub struct Meter {
    client: Client,
    /// By address: the CPU time that each running node last gave.
    nodes: BTreeMap<String, Duration>,
    /// `None` once a node has failed to answer, as the sum would be too low.
    used: Option<Usage>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Of all nodes together, since they started.
    pub cpu: Duration,
    /// Of the largest node.
    pub peak_rss_bytes: u64,
}

impl Meter {
    pub fn new(client: Client) -> Self {
        let map = client.map();
        let nodes = map.nodes().map(|(_, node)| (node.address.clone(), Duration::ZERO)).collect();
        Self { client, nodes, used: Some(Usage::default()) }
    }

    pub async fn read(&mut self) -> Option<Usage> {
        let asked = self.nodes.keys().map(|address| self.client.node_status(address));
        let statuses = join_all(asked).await;
        for (last, status) in self.nodes.values_mut().zip(statuses) {
            self.used = self.used.zip(status.ok()).map(|(used, status)| Usage {
                cpu: used.cpu + status.cpu.saturating_sub(std::mem::replace(last, status.cpu)),
                peak_rss_bytes: used.peak_rss_bytes.max(status.peak_rss_bytes),
            });
        }
        self.used
    }

    /// Takes the last reading of a node that is about to fail.
    pub async fn close(&mut self, address: &str) {
        self.read().await;
        self.nodes.remove(address);
    }
}

pub fn own_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
