//! The tier's store fails, alone and together with nodes.

use std::time::Duration;

use anyhow::Result;
use kore_s3::StoreCondition;
use rand::seq::SliceRandom;

use super::{pause, take_away};
use crate::lab::Lab;

/// Every partition must serve throughout, and the status must say what is wrong. A node is replaced
/// during the outage, so it must get from its peers what they could not upload. It is whole only once the
/// store is back and it has seen the objects, which the end of every scenario requires.
pub async fn play(lab: &mut Lab, [a, b]: [usize; 2]) -> Result<()> {
    let mut outages = [StoreCondition::Hung, StoreCondition::Away, StoreCondition::LosesAnswers];
    outages.shuffle(&mut lab.rng);
    lab.set_store(outages[0]);
    lab.expect_problem("has trouble with the tier").await?;
    lab.expect_service().await?;
    lab.empty_disk(a)?;
    lab.revive(a)?;
    lab.expect_catch_up_without_store().await?;
    // Requests of deposed and dead leaders reach the store late.
    for condition in [outages[1], StoreCondition::Slow(Duration::from_secs(1)), outages[2]] {
        lab.set_store(condition);
        pause(lab, 1500, 3000).await?;
        take_away(lab, b)?;
        lab.expect_service().await?;
        lab.heal_network()?;
        lab.revive(b)?;
    }
    Ok(())
}
