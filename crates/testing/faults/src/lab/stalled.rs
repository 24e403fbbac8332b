//! Clients that stop in the middle of their requests.

use std::net::TcpStream;

use anyhow::Result;
use kore_local::stalled::{Transport, half_sent_request};
use kore_wire::ResourceUsage;
use rand::seq::IndexedRandom;

use super::{Lab, say};
use crate::wait;

impl Lab {
    pub async fn memory_of(&self, node: usize) -> Result<ResourceUsage> {
        let node = &self.load.clients.nodes[node];
        Ok(wait::until("the node answers", || node.status()).await?.memory)
    }

    /// Sends about `bytes` over all the transports. The senders stall until they are dropped.
    pub async fn stall_requests(&mut self, node: usize, bytes: u64) -> Result<Vec<TcpStream>> {
        say!(self, "  half-send {} MiB of requests to node{}", bytes >> 20, node + 1);
        let (mut stalled, mut sent) = (Vec::new(), 0);
        while sent < bytes {
            let transport = *Transport::ALL.choose(&mut self.rng).expect("there are some");
            let size = if transport == Transport::Tail { 1_000_000 } else { 4_000_000 };
            let address = match transport {
                Transport::Kafka => self.cluster.kafka_address(node),
                _ => self.cluster.address(node).into(),
            };
            let send = move || half_sent_request(transport, &address, size);
            stalled.push(tokio::task::spawn_blocking(send).await??);
            sent += size as u64;
        }
        Ok(stalled)
    }
}
