//! A run with a planned switch to a standby, under the usual traffic and faults.
//!
//! The old cluster stays fenced through the rest of the faults, and the standby must have all that it
//! acknowledged until their end. Only then is the fence lifted, so that its history can be judged.

use std::time::Duration;

use futures::executor::block_on;
use kore_backup::{ChosenCut, OnDamage, Promoter, Schedule};
use kore_commit::Message;
use kore_control::MetadataChange;
use kore_model::{PromotionId, Response};

use super::follow::Follower;
use super::{FAULT_PHASE, draw_traffic, draw_world};
use crate::nemesis::Nemesis;
use crate::oracle::{Judgement, Violation, require};
use crate::rng::SimRng;
use crate::{CALL_TIMEOUT, Delivery, Report, World};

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
    await_fence(&mut follower, &mut world)?;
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

/// Gives the follower the points in which it must make a cut final.
///
/// That takes a change of the map. Messages that were delayed before the faults ended can keep the control
/// group down for seconds, and a simulated node, unlike a real one, gives out the map meanwhile.
fn await_fence(follower: &mut Follower, world: &mut World) -> Judgement {
    world.poll("the control group commits", |world| {
        let response = world.alter_cluster(MetadataChange::Barrier, CALL_TIMEOUT)?;
        require!(matches!(response, Response::Changed { .. }), "{response:?}");
        Ok(())
    })?;
    (0..2).try_for_each(|_| follower.await_point(world).map(drop))
}

#[cfg(test)]
mod tests {
    use kore_control::{GroupId, StandbyChange};
    use kore_model::{Batch, FenceChange, Key, Request, RequestId};

    use super::*;
    use crate::{FOR_EVER, Shape, TABLE};

    const DELAY: Duration = Duration::from_secs(25);

    /// One late message holds up each connection between the system workers, while a promotion is asked for.
    fn request_while_the_control_group_is_late() -> Judgement<(Follower, World)> {
        let mut world = World::new(Shape::plain(3, 2), 1)?;
        world.recover()?;
        let mut follower = Follower::with_rare_bases(Duration::from_millis(100));
        follower.await_point(&mut world)?;
        let micros = DELAY.as_micros() as u64;
        world.cluster.network.conditions.latency_micros = micros..micros + 1;
        request(&follower);
        // What the follower does next, but before the leader steps down.
        let leader = world.cluster.leaders(GroupId::Control)[0];
        world.cluster.change_standby(
            leader,
            1,
            StandbyChange::Fence(FenceChange::Raise(PROMOTION)),
        );
        world.run_for(Duration::from_millis(150))?;
        world.end_faults()?;
        Ok((follower, world))
    }

    fn request(follower: &Follower) {
        let repository = follower.backups.repository.clone();
        block_on(Promoter::new(repository, PROMOTION, true, OnDamage::Refuse).request()).unwrap();
    }

    fn cancel(follower: &Follower) {
        block_on(follower.backups.repository.cancel_promotion(PROMOTION, async |_| {})).unwrap();
    }

    fn is_final(follower: &Follower) -> bool {
        block_on(follower.backups.repository.newest_cut(PROMOTION)).unwrap().is_final
    }

    #[test]
    fn a_cut_is_final_once_a_late_control_group_has_the_fence() -> Judgement {
        let (mut follower, mut world) = request_while_the_control_group_is_late()?;
        (0..2).try_for_each(|_| follower.await_point(&mut world).map(drop))?;
        assert!(!world.cluster.map().standby.is_fenced() && !is_final(&follower));
        await_fence(&mut follower, &mut world)?;
        assert!(is_final(&follower));
        Ok(())
    }

    #[test]
    fn a_cancelled_switch_leaves_no_fence_in_the_log_of_a_late_control_group() -> Judgement {
        let (mut follower, mut world) = request_while_the_control_group_is_late()?;
        follower.await_point(&mut world)?;
        await_fence(&mut follower, &mut world)?;
        cancel(&follower);
        follower.await_point(&mut world)?;
        world.run_for(2 * DELAY)?;
        world.recover()
    }

    #[test]
    fn a_follower_lifts_a_fence_that_commits_after_the_cancellation() -> Judgement {
        let (mut follower, mut world) = request_while_the_control_group_is_late()?;
        follower.await_point(&mut world)?;
        cancel(&follower);
        follower.await_point(&mut world)?;
        for is_fenced in [false, true, false] {
            follower
                .run_until(&mut world, |_, it| it.cluster.map().standby.is_fenced() == is_fenced)?;
        }
        world.recover()
    }

    /// The batch's Decide comes after the base and before the next point, so only the base says that it is fenced.
    #[test]
    fn a_standby_that_begins_from_a_fenced_base_commits_no_batch_that_the_fence_stopped()
    -> Judgement {
        let mut world = World::new(Shape::plain(3, 2), 1)?;
        world.recover()?;
        world.cluster.network.intercept(|packet| match packet.envelope.commit_message() {
            Some(_) => Delivery::Hold,
            None => Delivery::Pass,
        });
        let (label, map) = (world.history.next_id().label(0), world.cluster.map().clone());
        let keys = [0, 1].map(|partition| {
            let mut keys = (0..).map(|number: u32| Key::new(TABLE, number.to_string()));
            keys.find(|key| map.catalog.partition_of_row(key).0 == partition).unwrap()
        });
        let batch = Batch::new().with_id(RequestId::undated(label.clone(), FOR_EVER));
        let batch = keys.iter().fold(batch, |batch, key| batch.put(key.clone(), label.clone()));
        let id = world.history.begin(Request::Batch(batch));
        world.begin_call(0, id, CALL_TIMEOUT);
        world.run_for(Duration::from_millis(10))?;
        assert!(!world.cluster.network.held.is_empty());

        let mut follower = Follower::with_rare_bases(Duration::from_secs(5));
        follower.act(&mut world, None)?;
        request(&follower);
        follower.run_until(&mut world, |it, _| !it.restorable.is_empty())?;
        world.cluster.network.heal();
        for packet in std::mem::take(&mut world.cluster.network.held) {
            world.cluster.deliver(packet);
        }
        follower.run_until(&mut world, |it, _| it.restorable.len() > 1)?;

        let at = |cut: usize| block_on(follower.backups.repository.at(follower.restorable[cut].0));
        let (base, point) = (at(0).unwrap(), at(1).unwrap());
        let mut standby = follower.backups.restore_by_way_of(&[base], &point, &world)?;
        // A fenced site serves no get.
        cancel(&follower);
        follower.await_point(&mut world)?;
        follower.run_until(&mut world, |_, it| !it.cluster.map().standby.is_fenced())?;
        world.recover()?;
        for key in keys {
            for site in [&mut world, &mut standby] {
                let found = site.call(Request::Get(key.clone()), CALL_TIMEOUT)?;
                assert!(matches!(found, Response::Row(None)), "{key:?} is {found:?}");
            }
        }
        Ok(())
    }
}
