//! A run with a planned switch to a standby, under the usual traffic and faults.
//!
//! The old cluster stays fenced through the rest of the faults, and the standby must have all that it
//! acknowledged until their end. Only then is the fence lifted, so that its history can be judged.

use std::time::Duration;

use futures::executor::block_on;
use kore_backup::{ChosenCut, OnDamage, Promoter, Schedule};
use kore_commit::Message;
use kore_model::PromotionId;

use super::follow::Follower;
use super::{FAULT_PHASE, draw_traffic, draw_world};
use crate::nemesis::Nemesis;
use crate::oracle::{Judgement, Violation, require};
use crate::rng::SimRng;
use crate::{Delivery, Report};

const PROMOTION: PromotionId = PromotionId(1);

/// The report counts one backup if the switch was made before the faults ended.
pub fn simulate(seed: u64) -> Judgement<Report> {
    let mut rng = SimRng::new(seed);
    let mut world = draw_world(seed, &mut rng)?;
    let mut traffic = draw_traffic(seed, &mut rng, &world);
    let mut nemesis = Nemesis::new(rng.fork(), &world.cluster);
    let [base_every, keep] = [rng.pick(&[2, 3600]), 3600].map(Duration::from_secs);
    let schedule = Schedule { point_every: rng.millis(100..700), base_every, keep };
    let mut follower = Follower::new(rng.fork(), schedule);
    let repository = follower.backups.repository.clone();
    let mut promoter = Promoter::new(repository.clone(), PROMOTION, true, OnDamage::Refuse);
    let mut request = || block_on(promoter.request()).expect("it is in memory");
    let final_cut = || block_on(repository.newest_cut(PROMOTION)).ok().filter(|it| it.is_final);

    let (end, after_points) = (world.now() + FAULT_PHASE, rng.within(1..6));
    let (mut chosen, mut seen) = (None::<ChosenCut>, 0);
    // The last batches to commit then get their offsets only after the faults.
    let strands_batches = seed % 4 == 3;
    while world.now() < end {
        world.step()?;
        traffic.act(&mut world)?;
        follower.act(&mut world, Some(&mut traffic))?;
        nemesis.act(&mut world, &mut traffic);
        let points = follower.restorable.len();
        if std::mem::replace(&mut seen, points) < points && points >= after_points {
            request();
            chosen = chosen.or_else(final_cut);
            if strands_batches {
                world.cluster.network.intercept(|packet| match packet.envelope.commit_message() {
                    Some(Message::Resolve { .. }) => Delivery::Drop,
                    _ => Delivery::Pass,
                });
            }
        }
    }
    let backups = u64::from(chosen.is_some());
    nemesis.finish(&mut world.cluster);
    request();
    world.end_faults()?;
    for _ in 0..2 {
        follower.await_point(&mut world)?;
    }
    let cut = chosen.or_else(final_cut).ok_or(Violation("the fence never comes".into()))?;
    traffic.start_burst(&mut world);
    traffic.run_for(Duration::from_millis(300), &mut world)?;

    let lifted = world.now();
    block_on(repository.cancel_promotion(PROMOTION, async |_| {}))
        .expect("no cut has been decided");
    follower.await_point(&mut world)?;
    world.recover_and_judge()?;

    let manifest = block_on(repository.at(cut.taken)).expect("nothing is pruned");
    require!(cut.is_that_of(&manifest), "{cut:?} cannot be restored");
    let mut earlier = follower.cuts_before(&manifest, &mut rng);
    // A standby may also start once the fence is up.
    if rng.percent(50) {
        earlier.drain(..earlier.len().saturating_sub(1));
    }
    let mut standby = follower.backups.restore_by_way_of(&earlier, &manifest, &world)?;
    world.history.judge_restore(lifted, &standby.read_state(&world.history)?)?;
    follower.backups.check_request_ids(&mut standby)?;
    let (simulated, commits) = (world.now(), world.history.commits() as u64);
    let (faults, hash) = (nemesis.inflicted, world.cluster.hash() ^ standby.cluster.hash());
    Ok(Report { runs: 1, simulated, commits, faults, hash, backups, ..Report::default() })
}
