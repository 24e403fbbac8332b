//! `kore cluster version` and `kore cluster upgrade`.

use std::fmt;
use std::time::{Duration, Instant};

use kore_client::Client;
use kore_control::{ClusterMap, ClusterVersion};
use kore_model::{NodeId, NotAttempted};
use serde::Serialize;
use tokio::time::sleep;

use crate::confirm::confirm;
use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::{Output, columns};

pub const WARNING: &str = "\
This cannot be undone. Afterwards no node can go back to a release that lacks the new cluster version.";

const POLL: Duration = Duration::from_millis(100);
/// Each node has only to write one small file, and to report that.
const MARK_TIMEOUT: Duration = Duration::from_secs(60);
/// A node that has restarted reports its versions within a second of the control group having a leader.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// The cluster's version, and those that its nodes last reported.
#[derive(Serialize)]
struct Versions {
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

/// By default it aims for the newest node's version, so that an older node is an error and is named.
pub async fn upgrade(
    to: Option<u32>,
    is_sure: bool,
    client: &Client,
    output: Output,
) -> Result<(), Failure> {
    let mut map = client.latest_map().await?;
    // With nothing to raise it to, the reports may be from before the nodes were restarted.
    let deadline = Instant::now() + REPORT_TIMEOUT;
    while to.is_none()
        && newest(&map) == map.cluster_version
        && newest(&map) < ClusterVersion::LATEST
    {
        if Instant::now() > deadline {
            let why = format!(
                "no node has reported that it can follow a cluster version above {}",
                map.cluster_version
            );
            return Err(Failure::new(Kind::NotAttempted, why)
                .advise("Nothing was changed. Repeat this once the nodes run the new release."));
        }
        sleep(POLL).await;
        map = client.latest_map().await?;
    }
    let target = to.map_or(newest(&map), ClusterVersion);
    if target != map.target_cluster_version {
        let refused = |why| kore_client::Error::NotAttempted(NotAttempted::Invalid(why));
        map.check_upgrade(target).map_err(refused)?;
        if !is_sure {
            confirm(&format!("raising the cluster version to {target}"), WARNING, "upgrade")?;
        }
        // The map takes seconds to show that a node is silent.
        let status = super::status(client).await?;
        if let Some(absent) = status.members.iter().find(|it| it.status.is_err()) {
            let why = format!("node {} does not answer", absent.node);
            return Err(Failure::new(Kind::NotAttempted, why)
                .advise("Nothing was changed. Start the node, or remove it."));
        }
        client.raise_cluster_version(target).await?;
    }
    let deadline = Instant::now() + MARK_TIMEOUT;
    while map.cluster_version < target {
        if let Some(node) = map.nodes_before_target().next().filter(|_| Instant::now() > deadline) {
            let why = format!("node {node} has yet to mark its directory with version {target}");
            return Err(Failure::new(Kind::Unknown, why)
                .advise("The upgrade finishes by itself once that node runs the new release.")
                .advise(CHECK_NODES));
        }
        sleep(POLL).await;
        map = client.latest_map().await?;
    }
    Ok(output.print(&Versions::of(&map))?)
}

/// The highest version that any node has reported, or the target if that is higher.
fn newest(map: &ClusterMap) -> ClusterVersion {
    map.nodes().map(|(_, member)| member.versions.max).fold(map.target_cluster_version, Ord::max)
}

impl Versions {
    fn of(map: &ClusterMap) -> Self {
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
        write!(f, "cluster version {}", self.cluster_version)?;
        if self.target > self.cluster_version {
            write!(f, ", rising to {}", self.target)?;
        }
        writeln!(f, "\n")?;
        let row = |it: &NodeRow| {
            [it.node.to_string(), it.address.clone(), it.min.to_string(), it.max.to_string()]
        };
        columns(f, ["NODE", "ADDRESS", "DIRECTORY NEEDS", "CAN FOLLOW"], self.nodes.iter().map(row))
    }
}
