//! A node counts as recovered only once nothing that has already happened can put it back on probation.

use kore_sim::Judgement;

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
