//! An operator trusts a disk that did forget.

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::Rng;

use super::cast;
use super::lossy::{self, Progress, expect_writes};
use crate::lab::{Lab, say};
use crate::wait;

pub async fn play(lab: &mut Lab) -> Result<()> {
    const DISCARDED: &str = "went on from a trusted disk";
    let earlier = lab.count_logged(DISCARDED)?;
    lossy::play(lab, 0, inject_faults).await?;
    let discarded = lab.count_logged(DISCARDED)? - earlier;
    say!(lab, "  {discarded} replicas had diverged, and started over");
    ensure!(discarded > 0, "nothing was lost, so nothing was tested");
    Ok(())
}

/// A and B commit what C misses. A forgets it, B goes away, and A and C are trusted. B returns.
async fn inject_faults(lab: &mut Lab, progress: &Mutex<Progress>) -> Result<()> {
    let [a, b, c] = cast(lab);
    expect_writes(lab, progress).await?;
    lab.kill(c)?;
    expect_writes(lab, progress).await?;
    lab.copy_disk(a)?;
    expect_writes(lab, progress).await?;
    expect_writes(lab, progress).await?;
    lab.kill(b)?;
    if lab.rng.random() { lab.restore_disk(a) } else { lab.restore_log(a) }?;

    for node in [a, c] {
        lab.revive(node)?;
        say!(lab, "  trust the disk of node{}", node + 1);
        let (clients, operator) = (&lab.load.clients, lab.operator()?);
        let trust = || async { Ok(operator.trust_disk(&clients.nodes[node].address).await?) };
        wait::until("the disk is trusted", trust).await?;
    }
    progress.lock().must_last = true;
    expect_writes(lab, progress).await?;

    lab.revive(b)?;
    expect_writes(lab, progress).await?;
    // Its log still has what it gave up.
    lab.kill(b)?;
    lab.revive(b)?;
    expect_writes(lab, progress).await
}
