//! No clock shows some of the time that has passed.

use kore_model::{ClockState, Key, Request, Response};
use kore_sim::{CALL_TIMEOUT, Cluster, Judgement, Shape, TABLE, World};

use crate::leases::{
    MINUTE, SECOND, claim, has, lasts_a_minute, put, restart_all, set_clocks, without_ntp,
};

fn lease(world: &mut World) -> Judgement<Response> {
    world.call(Request::Get(Key::new(TABLE, "lease")), SECOND)
}

/// With no battery, a clock goes on from the time at which its machine stopped.
#[test]
fn clocks_that_come_back_behind_show_no_expired_key_before_ntp_answers() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    put(&mut world, "lease", MINUTE / 2)?;
    put(&mut world, "longer", 5 * MINUTE)?;
    world.run_for(3 * SECOND)?;
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    set_clocks(&mut world, 3, -60_000);
    restart_all(&mut world, Cluster::cut_power, MINUTE)?;
    assert!(!matches!(lease(&mut world)?, Response::Row(_)), "the key is not in doubt");
    set_clocks(&mut world, 3, 0);
    assert!(!has(&mut world, "lease")? && has(&mut world, "longer")?);
    Ok(())
}

/// The status then says to wait, and not to accept the clocks.
#[test]
fn nodes_report_that_they_wait_for_ntp_after_a_short_stop() -> Judgement {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    put(&mut world, "lease", 5 * MINUTE)?;
    world.run_for(3 * SECOND)?;
    world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
    set_clocks(&mut world, 3, -55_000);
    restart_all(&mut world, Cluster::cut_power, MINUTE)?;
    world.run_for(5 * SECOND)?;
    assert!(!matches!(lease(&mut world)?, Response::Row(_)), "the key is not in doubt");
    for host in world.cluster.hosts() {
        let state = world.cluster[host].process().map(|it| it.clocks.state);
        assert_eq!(state, Some(ClockState::Behind));
    }
    Ok(())
}

/// The clocks come back behind on machines that have never had NTP.
#[test]
fn no_expired_key_is_shown_after_a_stop_that_the_wall_clocks_leave_out() {
    let story = || {
        let mut world = World::new(without_ntp(3, 1), 0)?;
        put(&mut world, "lease", MINUTE / 2)?;
        world.run_for(3 * SECOND)?;
        set_clocks(&mut world, 3, -60_000);
        restart_all(&mut world, Cluster::cut_power, MINUTE)?;
        lease(&mut world)
    };
    assert!(!matches!(story().unwrap(), Response::Row(_)));
}

/// Only the keys from before an outage may be deleted later by it.
#[test]
fn a_put_that_waits_for_a_rebooted_replica_to_be_trusted_expires_on_time() -> Judgement {
    for seed in 0..3 {
        let mut world = World::new(Shape::plain(5, 1), seed)?;
        world.run_for(3 * SECOND)?;
        let holders = Vec::from_iter(world.cluster.map().placements[0].holders());
        let [frozen, rebooted, lost] =
            [0, 1, 2].map(|it| world.cluster.host_of(holders[(it + seed as usize) % 3]));
        put(&mut world, "before", MINUTE)?;
        world.accept_loss();
        world.cluster.pause(frozen);
        [rebooted, lost].into_iter().for_each(|host| world.cluster.cut_power(host));
        world.run_for(3 * SECOND)?;
        world.cluster.resume(frozen);
        world.call(claim(), 4 * SECOND)?;
        world.cluster.start(rebooted);
        world.run_for(15 * SECOND)?;
        world.cluster.trust_disk(rebooted);
        let answer = world.call(claim(), CALL_TIMEOUT)?;
        let made = world.now();
        lasts_a_minute(&mut world, made, &answer)?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "known issue 1613")]
fn a_key_that_is_put_just_before_its_replicas_reboot_is_deleted_on_time() {
    let story = || {
        let mut world = World::new(Shape::plain(7, 1), 0)?;
        world.run_for(3 * SECOND)?;
        put(&mut world, "lease", MINUTE)?;
        let (end, holders) = (world.now() + MINUTE, world.cluster.map().placements[0].holders());
        let replicas = Vec::from_iter(holders.map(|node| world.cluster.host_of(node)));
        replicas.iter().for_each(|&host| world.cluster.cut_power(host));
        world.run_for(20 * SECOND)?;
        replicas.iter().for_each(|&host| world.cluster.start(host));
        world.run_for(end + 5 * SECOND - world.now())?;
        lease(&mut world)
    };
    assert_eq!(story().unwrap(), Response::Row(None), "known issue 1613");
}
