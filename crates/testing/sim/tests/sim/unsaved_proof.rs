//! A node counts as recovered only once nothing that has already happened can put it back on probation.

use kore_sim::{Judgement, Shape};

use crate::lagging::{LOG_BYTES, Story};
use crate::order::{A_MOMENT, replica};
use crate::trap::{A, B, an_order_that_is_pending};

#[test]
fn a_node_is_not_proven_until_its_disk_says_so() -> Judgement {
    let mut world = an_order_that_is_pending()?;
    world.cluster.network.cut(A, B);
    world.cluster.cut_power(A);
    world.cluster.start(A);
    world.run_for(10 * A_MOMENT)?;
    assert!(replica(&mut world, A).on_probation);
    world.cluster.network.heal();
    let deadline = world.now() + 100 * A_MOMENT;
    while world.cluster.status(A).iter().any(|it| it.on_probation) {
        assert!(world.now() < deadline, "probation does not end");
        world.step()?;
    }
    world.cluster[A].disk.set_full(true);
    world.run_for(3 * A_MOMENT)?;
    world.cluster.wipe_disk(B);
    world.cluster.kill(A);
    world.recover_and_judge()
}

/// The log turns over so fast that the map is written again, and its old copy trimmed, between two marks.
#[test]
fn a_killed_node_needs_only_a_quorum_though_its_map_was_just_written_again() -> Judgement {
    (0..20).try_for_each(|seed| {
        // Two nodes join later, so B's first map places no partition.
        let mut shape = Shape { log_bytes: LOG_BYTES / 4, ..Story::shape(1) };
        (shape.settings.nodes, shape.settings.replicas) = (5, 5);
        let mut story = Story::shaped(shape, seed)?;
        let Story { b, c, .. } = story;
        story.write(100)?;
        let mut before = 0;
        while std::mem::replace(&mut before, story.log_bytes(b)) <= before {
            story.write(1)?;
        }
        story.world.cluster.kill(b);
        story.world.cluster.kill(c);
        story.world.cluster.start(b);
        story.run_until("B takes part", |story| !story.replica(b).on_probation)?;
        story.world.recover_and_judge()
    })
}
