//! Volumes that are mounted late, clones, and swapped addresses.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::sleep;

use super::pause;
use crate::lab::Lab;

/// Long enough for an election on each side of a cut, and for writes after it.
const SPLIT: Duration = Duration::from_secs(4);

/// Two replicas of a partition boot with no volume, and not even the operator's order may retire them.
/// Then they do so in turn, with no order, and their volumes are mounted together.
pub async fn boot_without_volumes(lab: &mut Lab, [a, b]: [usize; 2]) -> Result<()> {
    let library = lab.load.clients.libraries[0].clone();
    let before = library.describe().await?.ring.clone();
    for is_ordered in [true, false] {
        if is_ordered {
            [a, b].into_iter().try_for_each(|node| lab.unmount(node))?;
            [a, b].into_iter().try_for_each(|node| lab.revive(node))?;
            [a, b].into_iter().try_for_each(|node| lab.replace_by_mistake(node))?;
            pause(lab, 2000, 3000).await?;
        } else {
            for node in [a, b] {
                lab.unmount(node)?;
                lab.revive(node)?;
                pause(lab, 2000, 3000).await?;
            }
        }
        // If the control group is down too, there may be no answer, but nor can the members change.
        let now = library.describe().await.unwrap_or_else(|_| library.map()).ring.clone();
        ensure!(now == before, "the members were {before:?}, and are now {now:?}");
        [a, b].into_iter().try_for_each(|node| lab.mount(node))?;
        [a, b].into_iter().try_for_each(|node| lab.revive(node))?;
        lab.expect_service().await?;
        lab.expect_ready()?;
    }
    Ok(())
}

/// A is cut off and cloned, and its address is given to the clone. Then B finds the original again
/// and loses everybody else, so that each copy has one other replica beside it.
pub async fn clone_node(lab: &mut Lab, [a, b]: [usize; 2]) -> Result<()> {
    let (peers, clone_host) = ((0..lab.nodes()).filter(move |&node| node != a), lab.clone_host());
    lab.isolate(a)?;
    peers.clone().try_for_each(|peer| lab.misdirect(Some(peer), a, clone_host))?;
    let clone = lab.start_clone(a)?;
    let played = async {
        lab.expect_clone_at_work(&clone, a).await?;
        lab.correct_routes(Some(b))?;
        lab.split_off([a, b])?;
        sleep(SPLIT).await;
        lab.expect_fenced(a)
    };
    let played = played.await;
    lab.destroy_clone(clone)?;
    peers.clone().try_for_each(|peer| lab.correct_routes(Some(peer)))?;
    played
}

/// Two nodes are rescheduled onto each other's IP addresses, and DNS is three seconds late.
pub async fn swap_addresses(lab: &mut Lab, [a, b]: [usize; 2]) -> Result<()> {
    let everybody = (0..lab.nodes()).map(Some).chain([None]);
    for from in everybody.clone() {
        lab.misdirect(from, a, b)?;
        lab.misdirect(from, b, a)?;
    }
    [a, b].into_iter().try_for_each(|node| lab.kill(node))?;
    [a, b].into_iter().try_for_each(|node| lab.revive(node))?;
    pause(lab, 3000, 3000).await?;
    everybody.clone().try_for_each(|from| lab.correct_routes(from))?;
    lab.expect_forwarding().await
}
