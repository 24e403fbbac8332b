//! Kills and freezes the node that leads the most partitions, one fault at a time.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kore_client::{Client, ClusterStatus};
use kore_local::Cluster;
use tokio::time::sleep;

use super::recording::{Phase, Recording};

/// A client that waits for the node to come back, and not for an election, pauses this long.
const FAULT_LASTS: Duration = Duration::from_secs(6);
const CALM: Duration = Duration::from_secs(1);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn run(
    recording: &Recording,
    cluster: &mut Cluster,
    admin: &Client,
    rounds: usize,
) -> Result<()> {
    // The readers' first connections and assignments are not a pause.
    sleep(2 * CALM).await;
    recording.enter(Phase::Faults);
    for is_kill in [true, false].repeat(rounds) {
        let status = await_recovery(admin).await?;
        let leaders = status.leaders();
        let led = |node| leaders.values().filter(|&&leader| leader == node).count();
        let victim = status.members.iter().max_by_key(|it| led(it.node)).context("no members")?;
        let node = cluster.node_at(&victim.address).context("the leader is not one of ours")?;

        let from = recording.now();
        if is_kill {
            cluster.kill(node)
        } else {
            cluster.freeze(node)
        };
        sleep(FAULT_LASTS).await;
        if is_kill {
            cluster.restart(node)?
        } else {
            cluster.thaw(node)
        };
        let verb = if is_kill { "killed" } else { "froze" };
        let what = format!("{verb} node {}, which led {} groups", victim.node, led(victim.node));
        println!("{what}");
        recording.fault(from, what);
        sleep(CALM).await;
    }
    await_recovery(admin).await.map(drop)
}

/// Waits until the cluster can lose any node again.
pub async fn await_recovery(admin: &Client) -> Result<ClusterStatus> {
    let began = Instant::now();
    loop {
        let status = admin.status().await;
        let has_recovered = |replica: &kore_client::ReplicaStatus| {
            replica.leader.is_some()
                && !replica.on_probation
                && !replica.restoring
                && replica.waiting_for.is_empty()
                && replica.silent_voters.is_empty()
                && replica.lagging_voters.is_empty()
        };
        let mut nodes = status.members.iter().map(|member| member.status.as_ref());
        if nodes.all(|node| node.is_ok_and(|node| node.replicas.iter().all(has_recovered))) {
            return Ok(status);
        }
        ensure!(began.elapsed() < RECOVERY_TIMEOUT, "the cluster did not recover: {status:?}");
        sleep(Duration::from_millis(100)).await;
    }
}
