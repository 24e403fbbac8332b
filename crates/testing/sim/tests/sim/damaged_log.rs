//! Damage to the write-ahead log that is found while the node runs costs nothing.

use std::time::Duration;

use kore_model::{Batch, Key, RaftGroupId, Request, RequestId, Response};
use kore_sim::{CALL_TIMEOUT, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

const HOSTS: [HostId; 3] = [HostId(0), HostId(1), HostId(2)];
const A_WHILE: Duration = Duration::from_secs(5);

#[test]
fn a_leader_that_cannot_read_back_an_entry_sends_a_checkpoint() -> Judgement {
    let mut world = world()?;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let follower = HOSTS[(leader.0 + 1) % 3];
    world.cluster.kill(follower);
    write(&mut world)?;
    damage_every_segment(&world, leader);
    let run = world.cluster[leader].incarnation();

    world.cluster.start(follower);
    world.run_for(A_WHILE)?;
    assert_eq!(world.cluster[leader].incarnation(), run);
    world.recover_and_judge()
}

#[test]
fn damage_to_every_copy_is_repaired_from_memory() -> Judgement {
    let mut world = world()?;
    write(&mut world)?;
    for host in HOSTS {
        damage_every_segment(&world, host);
        world.cluster.scrub_log(host);
    }
    world.run_for(A_WHILE)?;

    for host in HOSTS {
        world.cluster.cut_power(host);
        assert!(!world.cluster.copy_disk(host).shows_damage());
    }
    world.recover_and_judge()
}

fn world() -> Judgement<World> {
    World::new(Shape { segment_bytes: 4096, log_cache_bytes: 0, ..Shape::plain(3, 1) }, 0)
}

fn write(world: &mut World) -> Judgement {
    for row in 0..20 {
        let label = world.history.next_id().label(0);
        let batch = Batch::new().put(Key::new(TABLE, format!("row/{row}")), label.clone());
        let batch = batch.with_id(RequestId::undated(label, FOR_EVER));
        let response = world.call(Request::Batch(batch), CALL_TIMEOUT)?;
        assert!(matches!(response, Response::Final(Ok(_))), "{response:?}");
    }
    world.run_for(A_WHILE)
}

/// Each block of all but the newest two, which are in use or still to be.
fn damage_every_segment(world: &World, host: HostId) {
    let disk = &world.cluster[host].disk;
    let segments = disk.files().into_iter().filter(|(path, _)| path.ends_with(".wal"));
    for (path, size) in segments.rev().skip(2) {
        (4096..size).step_by(512).for_each(|byte| disk.flip_bit(&path, 8 * byte));
    }
}
