//! All nodes stop in a cluster's first second, before any lifetime is confirmed.

use kore_model::{ClockState, Key, Request};
use kore_sim::{CALL_TIMEOUT, Cluster, Judgement, Shape, SimRng, TABLE, World};

use crate::leases::{HOUR, SECOND, are_all, put, restart_all, without_ntp};

#[test]
fn a_power_cut_in_the_first_second_is_believed_from_synchronised_clocks() -> Judgement {
    for (seed, nodes) in (0..200).zip([3, 4, 5, 7].into_iter().cycle()) {
        let shape = Shape::plain(nodes, 3);
        let mut world = World::bootstrap(shape, seed)?;
        // Heartbeats wait for the disk, so the first two nodes hear only each other for a while.
        for host in world.cluster.hosts().skip(2).filter(|_| seed % 3 == 0) {
            world.cluster[host].sync_micros = 2000..400_000;
        }
        world.run_for(SimRng::new(seed).millis(1..1000))?;
        restart_all(&mut world, Cluster::cut_power, SECOND)?;
        let is_believed = world.run_until(10 * SECOND, |it| are_all(it, ClockState::Following))?;
        assert!(is_believed, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_clusters_first_key_keeps_its_expiry_when_all_nodes_are_killed() -> Judgement {
    for (seed, nodes) in (0..100).zip([1, 3].into_iter().cycle()) {
        let mut world = World::bootstrap(without_ntp(nodes, 1), seed)?;
        put(&mut world, "lease", HOUR)?;
        let get = Request::Get(Key::new(TABLE, "lease"));
        let before = world.call(get.clone(), CALL_TIMEOUT)?;
        world.run_for(SimRng::new(seed).millis(1..1000))?;
        restart_all(&mut world, Cluster::kill, 3 * SECOND)?;
        assert_eq!(world.call(get, CALL_TIMEOUT)?, before, "seed {seed}");
    }
    Ok(())
}
