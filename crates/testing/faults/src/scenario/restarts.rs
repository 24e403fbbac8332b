//! Restarts while a node is away. Nothing may be lost in any of them, because no disk that goes on
//! has forgotten anything.

use anyhow::{Result, ensure};
use rand::Rng;

use super::{cast, pause, take_away};
use crate::lab::Lab;
use crate::wait;

pub async fn stop_while_down(lab: &mut Lab, [a, b, c]: [usize; 3]) -> Result<()> {
    take_away(lab, c)?;
    lab.expect_service().await?;
    let others: Vec<_> = (0..lab.nodes()).filter(|&node| node != c).collect();
    for stopped in [&[a][..], &[b], &others] {
        // A replica that was on probation at the stop has to hear every peer.
        lab.expect_no_probation(&others).await?;
        stopped.iter().try_for_each(|&node| lab.stop(node))?;
        pause(lab, 0, 2000).await?;
        stopped.iter().try_for_each(|&node| lab.revive(node))?;
        lab.expect_service().await?;
    }
    Ok(())
}

/// B alone has the newest writes. A's old disk ends with a clean stop, at which C was absent.
pub async fn trap(lab: &mut Lab, [a, b, c]: [usize; 3]) -> Result<()> {
    take_away(lab, c)?;
    lab.stop(a)?;
    lab.copy_disk(a)?;
    lab.expect_service().await?;
    pause(lab, 1100, 3000).await?;
    lab.restore_disk(a)?;
    lab.kill(b)?;
    lab.heal_network()?;
    [a, c].into_iter().try_for_each(|node| lab.revive(node))?;
    pause(lab, 4000, 6000).await
}

pub async fn partial_return(lab: &mut Lab, away: usize) -> Result<()> {
    restart_all_but(lab, away)?;
    pause(lab, 2500, 4000).await?;
    lab.expect_to_wait(&Vec::from_iter((0..lab.nodes()).filter(|&node| node != away))).await?;
    lab.command("cluster trust-disk --all --yes").map(drop)
}

pub async fn always_trusted(lab: &mut Lab, away: usize) -> Result<()> {
    set_always(lab, true).await?;
    lab.reboot_all()?;
    (0..lab.nodes()).filter(|&node| node != away).try_for_each(|node| lab.revive(node))?;
    lab.expect_service().await?;
    pause(lab, 1000, 2000).await?;
    lab.revive(away)?;
    set_always(lab, false).await
}

/// A later cut may come before the nodes have recovered from the last.
pub async fn cut_power(lab: &mut Lab) -> Result<()> {
    lab.write_cache.turn_on()?;
    lab.expect_service().await?;
    let (all, mut undone) = (Vec::from_iter(0..lab.nodes()), 0);
    for round in 0..4 {
        pause(lab, 100, 2000).await?;
        let some = &cast(lab)[..lab.rng.random_range(1..=2)];
        let nodes = if round % 2 == 0 { &all } else { some };
        undone += lab.cut_power(nodes)?;
        nodes.iter().try_for_each(|&node| lab.revive(node))?;
        if round % 2 == 1 {
            lab.expect_service().await?;
        }
    }
    ensure!(undone > 0, "no cut met an unsynced write, so they prove nothing");
    Ok(lab.write_cache.turn_off()?)
}

fn restart_all_but(lab: &mut Lab, away: usize) -> Result<()> {
    let others = (0..lab.nodes()).filter(|&node| node != away);
    if lab.rng.random() {
        lab.reboot_all()?;
    } else {
        lab.forget_flush_records();
        others.clone().chain([away]).try_for_each(|node| lab.stop(node))?;
    }
    others.into_iter().try_for_each(|node| lab.revive(node))
}

/// Returns once every node has the setting.
pub async fn set_always(lab: &mut Lab, is_on: bool) -> Result<()> {
    let operator = lab.operator()?.with_timeout(wait::WAIT_TIMEOUT);
    operator.always_trust_disks(is_on).await?;
    for node in &lab.load.clients.nodes {
        wait::until("a node has the setting", || async {
            let map = operator.to_builder().connect([&node.address]).await?.map();
            ensure!(map.trusts_disks == is_on, "{} does not", node.address);
            Ok(())
        })
        .await?;
    }
    pause(lab, 500, 500).await
}
