//! `kore cluster version`.

use std::fmt;

use kore_client::Client;
use kore_control::{ClusterMap, ClusterVersion};
use kore_model::NodeId;
use serde::Serialize;

use crate::failure::Failure;
use crate::output::{Output, columns};

/// The cluster's version, and those with which its nodes can work.
#[derive(Serialize)]
pub struct Versions {
    cluster_version: ClusterVersion,
    target: ClusterVersion,
    nodes: Vec<NodeRow>,
}

#[derive(Serialize)]
struct NodeRow {
    node: NodeId,
    address: String,
    min: ClusterVersion,
    max: ClusterVersion,
}

pub async fn show(client: &Client, output: Output) -> Result<(), Failure> {
    Ok(output.print(&Versions::of(&*client.latest_map().await?))?)
}

impl Versions {
    pub fn of(map: &ClusterMap) -> Self {
        let nodes = map.nodes().map(|(node, member)| NodeRow {
            node,
            address: member.address.clone(),
            min: member.versions.min,
            max: member.versions.max,
        });
        let (cluster_version, target) = (map.cluster_version, map.target_cluster_version);
        Self { cluster_version, target, nodes: nodes.collect() }
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "cluster version {}\n", self.cluster_version)?;
        let row = |it: &NodeRow| {
            [it.node.to_string(), it.address.clone(), it.min.to_string(), it.max.to_string()]
        };
        columns(f, ["NODE", "ADDRESS", "DIRECTORY NEEDS", "CAN FOLLOW"], self.nodes.iter().map(row))
    }
}
