//! A leader that has not heard of a drop goes on serving the table. So nobody is told of the drop
//! until that can no longer happen.

use std::time::Duration;

use kore_control::{GroupId, MetadataChange};
use kore_model::{PartitionId, Response};
use kore_sim::{CALL_TIMEOUT, Delivery, Judgement, Shape, World};

#[test]
fn a_drop_is_acknowledged_only_once_no_partition_serves_the_table() -> Judgement {
    let mut world = World::new(Shape { initial_nodes: 3, ..Shape::plain(4, 4) }, 0)?;
    assert!(is_done(
        world.alter_cluster(MetadataChange::CreateTable { name: "t".into() }, CALL_TIMEOUT)?
    ));
    world.run_for(Duration::from_secs(2))?;
    let deaf = world.cluster.leaders(PartitionId(3).into())[0];
    let node = world.cluster[deaf].node();
    world.cluster.network.intercept(move |packet| {
        let is_news = packet.envelope.group() == GroupId::Control && Some(packet.to) == node;
        if is_news { Delivery::Drop } else { Delivery::Pass }
    });

    let drop = MetadataChange::DropTable { name: "t".into() };
    assert!(!is_done(world.alter_cluster(drop, Duration::from_secs(2))?));
    world.cluster.network.heal();
    assert!(is_done(
        world.alter_cluster(MetadataChange::CreateTable { name: "t".into() }, CALL_TIMEOUT)?
    ));
    world.recover_and_judge()
}

fn is_done(response: Response) -> bool {
    matches!(response, Response::Changed { .. })
}
