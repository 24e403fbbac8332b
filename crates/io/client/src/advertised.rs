//! Detects a client that can reach its seed, but not the addresses that the nodes advertise.
//!
//! That happens behind a port forward, or outside a container's network. Without this check, every
//! call would wait for its timeout and then report that a partition had no leader.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kore_control::ClusterMap;
use kore_model::NodeId;

use crate::Error;
use crate::transport::Resolved;

/// How many other nodes are tried if the seed's own advertised address fails.
const OTHERS_MAX: usize = 8;

/// Checks the cluster whose `node` has just answered at `seed`. It costs nothing if the seed is an
/// advertised address.
pub async fn check(
    seed: &str,
    node: NodeId,
    map: &ClusterMap,
    timeout: Duration,
) -> Result<(), Error> {
    let Some(own) = map.members.get(&node).map(|member| &member.address) else { return Ok(()) };
    if map.nodes().any(|(_, member)| member.address == seed) {
        return Ok(());
    }
    let Err(why) = reach(own, timeout).await else { return Ok(()) };
    // The node may have stopped since, or may not have announced a new address yet.
    let others = map.nodes().filter(|&(id, _)| id != node).take(OTHERS_MAX);
    let mut tries: FuturesUnordered<_> =
        others.map(|(_, it)| reach(&it.address, timeout)).collect();
    while let Some(reached) = tries.next().await {
        if reached.is_ok() {
            return Ok(());
        }
    }
    Err(Error::AdvertisedUnreachable { seed: seed.into(), advertised: own.clone(), why })
}

async fn reach(address: &str, timeout: Duration) -> Result<(), String> {
    let connected = async { Resolved::of(address).await?.connect(timeout).await };
    connected.await.map(drop).map_err(|error| match error.kind() {
        std::io::ErrorKind::TimedOut => format!("no connection in {timeout:?}"),
        _ => error.to_string(),
    })
}
