//! Faults that come while leaders, connections or replicas are changing.

use anyhow::{Context, Result};
use kore_client::NodeState;
use rand::Rng;

use super::{cast, pause};
use crate::lab::Lab;
use crate::wait;

/// Freezes nodes in turn, each for about an election timeout.
pub async fn stutter(lab: &mut Lab, nodes: [usize; 3]) -> Result<()> {
    for node in nodes.into_iter().cycle().take(8) {
        lab.freeze(node);
        pause(lab, 100, 900).await?;
        lab.revive(node)?;
    }
    Ok(())
}

/// Drains a node and takes it back, so that replicas move while nodes are killed and frozen.
pub async fn drain(lab: &mut Lab, drained: usize) -> Result<()> {
    let operator = lab.operator()?.with_timeout(wait::WAIT_TIMEOUT);
    let address = &lab.load.clients.nodes[drained].address;
    let member = operator.describe().await?.node_at(address).context("it is no member")?;
    lab.let_replicas_move();
    for state in [NodeState::Draining, NodeState::Active] {
        operator.set_node_state(member, state).await?;
        for _ in 0..3 {
            let [node, ..] = cast(lab);
            pause(lab, 0, 700).await?;
            if lab.rng.random() {
                lab.kill(node)?;
            } else {
                lab.freeze(node);
                pause(lab, 500, 1500).await?;
            }
            lab.revive(node)?;
        }
    }
    Ok(())
}
