//! A node's part in an upgrade: it marks its data directory with this release's cluster version.
//! [`kore_control::ClusterVersion`] has the rules.
//!
//! - The mark is synced before anything else is written, so no earlier release meets a newer record.
//! - It is not made while a peer runs an earlier release. The two cannot talk, so an operator who
//!   restarts one node at a time would be left with a node that can neither serve nor go back.
//!   A node that has the order to switch asks nobody. A peer that has missed the order, or a silent
//!   address, would hold up the whole cluster.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::join_all;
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
/// Clients wait while the nodes switch.
const PEER_POLL: Duration = Duration::from_millis(10);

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
    let members = membership.map.nodes().map(|(_, member)| &member.address);
    let peers: BTreeSet<_> = members.chain(&me.seeds).collect();
    while !restart::has_switched_by_order()
        && let Some(address) = find_earlier_release(&peers, security).await
    {
        let mut warned_at = Instant::now();
        while handshake::runs_earlier_release(security, address).await {
            if warned_at.elapsed() > POLL {
                warned_at = Instant::now();
                warn!(
                    %address,
                    "waiting, because a node there runs an earlier release. Run `kore cluster \
                     upgrade`, or stop all nodes. Nothing has been changed, so this node can still \
                     go back"
                );
            }
            sleep(PEER_POLL).await;
        }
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

async fn find_earlier_release<'a>(
    peers: &BTreeSet<&'a String>,
    security: &Security,
) -> Option<&'a String> {
    let ask = async |&address: &&'a String| {
        handshake::runs_earlier_release(security, address).await.then_some(address)
    };
    join_all(peers.iter().map(ask)).await.into_iter().flatten().next()
}
