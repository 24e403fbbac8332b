//! Old disks, with something that might make a node believe that it has forgotten nothing.

use anyhow::Result;
use rand::Rng;

use super::restarts::set_always;
use super::{pause, wrong_clock};
use crate::lab::Lab;

/// C's connections are refused, as if its peers were dead and could commit nothing.
pub async fn refused_ports(lab: &mut Lab, [a, b, c]: [usize; 3]) -> Result<()> {
    lab.refuse(c)?;
    pause(lab, 200, 500).await?;
    lab.copy_disk(a)?;
    pause(lab, 2000, 3000).await?;
    lab.kill(b)?;
    lab.restore_disk(a)?;
    return_without_b(lab, a).await
}

/// Disks are always trusted, but A's has plainly lost its log.
pub async fn deleted_log(lab: &mut Lab, [a, b, c]: [usize; 3]) -> Result<()> {
    set_always(lab, true).await?;
    lab.isolate(c)?;
    pause(lab, 2000, 3000).await?;
    lab.kill(b)?;
    lab.delete_log(a)?;
    return_without_b(lab, a).await?;
    lab.heal()?;
    lab.expect_recovery().await?;
    set_always(lab, false).await
}

/// The copy is from a time when the node's wall clock was wrong.
pub async fn old_disk_with_a_wrong_clock(lab: &mut Lab, node: usize) -> Result<()> {
    wrong_clock(lab, node).await?;
    lab.kill(node)?;
    lab.revive(node)?;
    pause(lab, 3000, 4000).await?;
    lab.kill(node)?;
    lab.copy_disk(node)?;
    pause(lab, 2000, 3000).await?;
    lab.restore_disk(node)?;
    lab.set_clock(node, 0)
}

/// B alone has the newest writes, so A and C must wait for it.
async fn return_without_b(lab: &mut Lab, a: usize) -> Result<()> {
    // Then nothing but the disk is left to say how far A had come.
    if lab.rng.random() {
        lab.forget_flush_records();
    }
    lab.heal_network()?;
    lab.revive(a)?;
    pause(lab, 4000, 5000).await
}
