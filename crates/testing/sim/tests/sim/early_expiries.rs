//! A scan gives expiry times by which a copy ends no row early, or says that they are in doubt.

use kore_model::{Request, Response, Scan};
use kore_sim::{CALL_TIMEOUT, Cluster, HostId, Judgement, TABLE, World, wall_clock};

use crate::leases::{HOUR, SECOND, put, restart_all, synchronise, without_ntp};

#[test]
#[should_panic(expected = "known issue 1112")]
fn a_key_that_is_put_between_a_pause_and_a_power_cut_is_not_scanned_with_an_early_expiry() {
    let story = || -> Judgement {
        let (mut world, pause) = (World::new(without_ntp(3, 1), 0)?, 5 * SECOND);
        synchronise(&mut world, true);
        world.run_for(3 * SECOND)?;
        world.cluster.hosts().for_each(|host| world.cluster.pause(host));
        world.run_for(pause)?;
        world.cluster.hosts().for_each(|host| world.cluster.resume_machine(host, pause));
        let end = wall_clock(world.now() + HOUR - SECOND);
        put(&mut world, "lease", HOUR)?;
        world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
        world.cluster.hosts().for_each(|host| world.cluster.set_clock(host, 0));
        restart_all(&mut world, Cluster::cut_power, 10 * SECOND)?;
        let scan = Request::Scan(Scan::new(TABLE).live().into());
        let Response::Scanned(page) = world.call(scan, CALL_TIMEOUT)? else { panic!("no page") };
        assert!(
            page.are_expiries_in_doubt || page.rows[0].row.expires >= Some(end),
            "known issue 1112"
        );
        Ok(())
    };
    story().unwrap();
}

/// The two that were paused still call their clocks synchronised.
#[test]
fn a_node_that_ran_through_a_majoritys_pause_puts_the_expiries_in_doubt() -> Judgement {
    let (mut world, paused) = (World::new(without_ntp(3, 1), 0)?, [HostId(0), HostId(1)]);
    synchronise(&mut world, true);
    world.run_for(3 * SECOND)?;
    for host in paused {
        world.cluster[host].admits_clock_errors = false;
        world.cluster.pause_machine(host);
    }
    world.run_for(5 * SECOND)?;
    paused.into_iter().for_each(|host| world.cluster.resume(host));
    world.run_for(3 * SECOND)?;
    put(&mut world, "lease", HOUR)?;
    let scan = Request::Scan(Scan::new(TABLE).live().into());
    let Response::Scanned(page) = world.call(scan, CALL_TIMEOUT)? else { panic!("no page") };
    assert!(page.are_expiries_in_doubt);
    Ok(())
}
