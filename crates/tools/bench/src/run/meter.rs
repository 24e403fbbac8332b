//! Reads the CPU, memory and disk that the nodes and the generator report using.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use kore_client::{Client, ClusterStatus, NodeStatus};
use kore_control::GroupId;
use kore_model::Term;
use kore_partition::epoch;
use rustix::time::{ClockId, clock_gettime};

#[derive(Debug)]
pub struct Meter {
    client: Client,
    /// By address: the CPU time that each running node last gave.
    nodes: BTreeMap<String, Duration>,
    /// Those of them that are not asked.
    down: BTreeSet<String>,
    /// The highest that any node has given.
    terms: BTreeMap<GroupId, Term>,
    /// `None` once a node has failed to answer, as the sum would be too low.
    used: Option<Usage>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Of all nodes together, since they started.
    pub cpu: Duration,
    /// Of the largest node.
    pub peak_rss_bytes: u64,
    /// In all groups together, since the first reading. Each raised a term, as a leadership transfer
    /// does too.
    pub elections: u64,
}

impl Meter {
    pub fn new(client: Client) -> Self {
        let map = client.map();
        let nodes = map.nodes().map(|(_, node)| (node.address.clone(), Duration::ZERO)).collect();
        Self {
            client,
            nodes,
            down: BTreeSet::new(),
            terms: BTreeMap::new(),
            used: Some(Usage::default()),
        }
    }

    pub async fn read(&mut self) -> Option<Usage> {
        let asked: Vec<_> =
            self.nodes.keys().filter(|it| !self.down.contains(*it)).cloned().collect();
        let statuses = join_all(asked.iter().map(|address| self.client.node_status(address))).await;
        for (address, status) in asked.iter().zip(statuses) {
            match status {
                Ok(status) => self.note(address, &status),
                Err(_) => self.used = None,
            }
        }
        self.used
    }

    /// For a cluster whose faults are injected externally: a node that did not answer is down,
    /// until it does.
    pub fn follow(&mut self, cluster: &ClusterStatus) {
        self.down = self.nodes.keys().cloned().collect();
        for member in &cluster.members {
            if let Ok(status) = &member.status {
                self.down.remove(&member.address);
                self.note(&member.address, status);
            }
        }
    }

    /// Takes the last reading of a node that is about to fail.
    pub async fn close(&mut self, address: &str) {
        self.read().await;
        self.nodes.remove(address);
    }

    /// For a node that has been started again.
    pub fn open(&mut self, address: &str) {
        self.nodes.insert(address.into(), Duration::ZERO);
    }

    fn note(&mut self, address: &str, status: &NodeStatus) {
        let mut elections = 0;
        for replica in &status.replicas {
            let term = self.terms.entry(replica.group).or_insert(replica.term);
            elections += elections_between(*term, replica.term);
            *term = replica.term.max(*term);
        }
        let last = self.nodes.insert(address.into(), status.cpu).unwrap_or_default();
        // Less than before is a new process's.
        let spent = status.cpu.checked_sub(last).unwrap_or(status.cpu);
        self.used = self.used.map(|used| Usage {
            cpu: used.cpu + spent,
            peak_rss_bytes: used.peak_rss_bytes.max(status.peak_rss_bytes),
            elections: used.elections + elections,
        });
    }
}

/// A term that begins an epoch, as after `trust-disk`, leaps far ahead with one election.
fn elections_between(earlier: Term, later: Term) -> u64 {
    match later.0.saturating_sub(earlier.0) {
        1.. if epoch(earlier) != epoch(later) => 1,
        terms => terms,
    }
}

pub fn own_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_epoch_counts_as_one_election() {
        let pairs = [(3, 5), (5, 3), (5, 1_800_000_000 << 20)];
        assert_eq!(pairs.map(|(from, to)| elections_between(Term(from), Term(to))), [2, 0, 1]);
    }
}
