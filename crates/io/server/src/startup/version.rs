//! A node's part in an upgrade: it marks its data directory with this release's cluster version.
//! [`kore_control::ClusterVersion`] has the rules.
//!
//! - The mark is synced before anything else is written, so no earlier release meets a newer record.
//! - It is not made while a peer runs an earlier release. The two cannot talk, so an operator who
//!   restarts one node at a time would be left with a node that can neither serve nor go back.
//!   Silence shows no stop, so most members must answer or refuse the connection.
//!   A node that has the order to switch asks nobody. A peer that has missed the order, or a silent
//!   address, would hold up the whole cluster.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kore_control::ClusterVersion;
use kore_storage::Disk;
use tokio::time::sleep;
use tracing::{info, warn};

use super::identity::{ClusterMembership, Identity};
use crate::Error;
use crate::cluster::node_info::NodeInfo;
use crate::os::restart;
use crate::peer::handshake;
use crate::security::Security;

const POLL: Duration = Duration::from_secs(1);
/// Clients wait while the nodes switch. Each round dials every peer.
const PEER_POLL: Duration = Duration::from_millis(50);

/// Refuses a directory that a later release has marked.
pub fn check(mark: ClusterVersion) -> Result<(), Error> {
    let max = ClusterVersion::latest();
    if mark > max { Err(Error::TooOld { needed: mark, max }) } else { Ok(()) }
}

/// Marks a directory that an earlier release wrote. It may wait for ever for that release to stop,
/// or for room.
pub async fn mark(
    disk: &dyn Disk,
    membership: &mut ClusterMembership,
    me: &NodeInfo,
    security: &Security,
) -> Result<(), Error> {
    let (from, to) = (membership.min_version, ClusterVersion::latest());
    if from == to {
        return Ok(());
    }
    let mut warned_at = Instant::now();
    while !restart::has_switched_by_order()
        && let Err(why) = check_peers(membership, me, security).await
    {
        if warned_at.elapsed() > POLL {
            warned_at = Instant::now();
            warn!(
                "waiting, because {why}. Nothing has been changed, so this node can still go back"
            );
        }
        sleep(PEER_POLL).await;
    }
    while let Err(error) = Identity::mark(disk, to) {
        let Error::Storage(kore_storage::Error::Full) = error else { return Err(error) };
        warn!("waiting, because the disk is full. This upgrade needs 1 MiB of room on it");
        sleep(POLL).await;
    }
    membership.min_version = to;
    info!(%from, %to, "marked the data directory with the new cluster version");
    Ok(())
}

/// Fails with the reason, unless the earlier release is known to have stopped.
async fn check_peers(
    membership: &ClusterMembership,
    me: &NodeInfo,
    security: &Security,
) -> Result<(), String> {
    let others = membership.map.nodes().filter(|&(id, _)| id != membership.node);
    let others = Vec::from_iter(others.map(|(_, member)| &member.address));
    let ask = async |address| (address, handshake::runs_earlier_release(security, address).await);
    let peers = BTreeSet::from_iter(others.iter().copied().chain(&me.seeds).map(String::as_str));
    let mut answers = FuturesUnordered::from_iter(peers.into_iter().map(ask));
    let mut stopped = BTreeSet::new();
    while let Some((address, runs)) = answers.next().await {
        match runs {
            Some(true) => {
                return Err(format!(
                    "the node at {address} runs an earlier release. Run `kore cluster upgrade`, or \
                     stop all nodes"
                ));
            }
            Some(false) => _ = stopped.insert(address),
            None => {}
        }
    }
    // If all addresses have changed, only the seeds can tell. One of them may be this node.
    let members = 1 + others.iter().filter(|it| stopped.contains(it.as_str())).count();
    let seeds = me.seeds.iter().filter(|it| stopped.contains(it.as_str())).count();
    match 2 * members > 1 + others.len() || 2 * seeds > me.seeds.len().max(2) {
        true => Ok(()),
        false => Err("most members are silent, and may still run an earlier release".into()),
    }
}
