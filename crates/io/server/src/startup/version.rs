//! A node's part in an upgrade: it marks its data directory with this release's cluster version.
//! [`kore_control::ClusterVersion`] has the rules.
//!
//! - The mark is synced before anything else is written, so no earlier release meets a newer record.
//! - It is not made while a peer runs an earlier release. The two cannot talk, so an operator who
//!   restarts one node at a time would be left with a node that can neither serve nor go back.
//!   Silence shows no stop, so some other member must answer or refuse the connection.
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
use crate::listener::native::NativeListener;
use crate::os::restart;
use crate::peer::handshake::{self, Occupant};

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
    listener: &NativeListener,
) -> Result<(), Error> {
    let (from, to) = (membership.min_version, ClusterVersion::latest());
    if from == to {
        return Ok(());
    }
    let (mut warned_at, mut seen) = (Instant::now(), BTreeSet::new());
    while !restart::has_switched_by_order()
        && let Err(why) = check_peers(membership, listener, &mut seen).await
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

/// Fails with the reason, unless some address shows that the earlier release has stopped. Only those count at which
/// it has been `seen`, if there are any. No majority is asked for, since the map is that of the node's joining.
async fn check_peers(
    membership: &ClusterMembership,
    listener: &NativeListener,
    seen: &mut BTreeSet<String>,
) -> Result<(), String> {
    let me = listener.node_info();
    let others = membership.map.nodes().filter(|&(id, _)| id != membership.node);
    let others = others.map(|(_, member)| member.address.clone());
    let mut peers = BTreeSet::from_iter(others.chain(me.seeds).chain(listener.callers.members()));
    peers.remove(&me.address);
    let ask = async |address: String| {
        (handshake::find_occupant(&listener.security, &address, me.disk).await, address)
    };
    let mut answers = FuturesUnordered::from_iter(peers.into_iter().map(ask));
    let (mut has_stopped, mut has_silent) = (false, false);
    while let Some((occupant, address)) = answers.next().await {
        match occupant {
            Occupant::EarlierRelease => {
                let why = format!(
                    "the node at {address} runs an earlier release. Run `kore cluster upgrade`, or \
                     stop all nodes"
                );
                seen.insert(address);
                return Err(why);
            }
            Occupant::NoEarlierRelease => has_stopped |= seen.is_empty() || seen.contains(&address),
            Occupant::Unknown => has_silent = true,
            Occupant::Itself => {}
        }
    }
    match has_silent && !has_stopped {
        true => {
            Err("the other members are silent, and may still run an earlier release. If they have \
                     moved, name one in --seeds"
                .into())
        }
        false => Ok(()),
    }
}
