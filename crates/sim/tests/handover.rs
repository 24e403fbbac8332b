//! A leader that is about to be of no use makes way, sooner than an election would replace it.

use std::time::Duration;

use kore_model::PartitionId;
use kore_sim::{Cluster, HostId, Judgement, Shape, World};

const A: HostId = HostId(0);
const B: HostId = HostId(1);

/// Less than the shortest election timeout.
const AT_ONCE: Duration = Duration::from_millis(500);
/// Longer than the replica that should lead takes to get the lead back.
const LONG: Duration = Duration::from_secs(10);

#[test]
fn a_node_that_is_stopping_hands_over_for_good() -> Judgement {
    a_makes_way(|cluster| cluster.begin_stopping(A))
}

#[test]
fn a_node_whose_disk_is_full_hands_over_until_it_has_room() -> Judgement {
    a_makes_way(|cluster| cluster[A].disk.set_full(true))
}

fn a_makes_way(trouble: fn(&mut Cluster)) -> Judgement {
    let leads =
        |host| move |world: &mut World| world.cluster.leaders(PartitionId(0).into()) == [host];
    let mut world = World::new(Shape { segment_bytes: 4096, ..Shape::plain(3, 1) }, 0)?;
    world.run_for(LONG)?;
    assert!(leads(A)(&mut world));
    trouble(&mut world.cluster);
    assert!(world.run_until(AT_ONCE, leads(B))?);
    assert!(!world.run_until(LONG, leads(A))?);
    world.settle()?;
    world.expect("A leads again", leads(A))
}
