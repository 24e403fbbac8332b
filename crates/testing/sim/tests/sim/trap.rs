//! What the stories of old disks share. A and B commit a write that C misses, and A forgets it.

use kore_control::GroupId;
use kore_model::{Batch, Key, NodeId, Request, RequestId, Response};
use kore_sim::{Delivery, FOR_EVER, HostId, Judgement, Shape, TABLE, World};

use crate::order::{A_MOMENT, commit, order, status};

pub const A: HostId = HostId(0);
pub const B: HostId = HostId(1);
pub const C: HostId = HostId(2);
pub const NODE_C: NodeId = NodeId(3);

/// Takes B away and brings A and C together. Once B is back, the order is paid.
pub fn only_b_knows(mut world: World) -> Judgement {
    world.cluster.cut_power(B);
    world.cluster.network.heal();
    world.cluster.resume(C);
    world.cluster.start(C);
    world.run_for(A_MOMENT)?;
    world.cluster.start(A);
    nothing_is_answered(&mut world)?;

    world.cluster.start(B);
    // B has rebooted, so it waits for A's disk if that is lost.
    world.end_waits_for_an_operator()?;
    assert_eq!(status(&mut world)?, "paid");
    world.recover_and_judge()
}

pub fn cut_off(world: &mut World) {
    world.cluster.isolate(C);
}

/// It hears every heartbeat, and none of its partition's entries.
pub fn lagging(world: &mut World) {
    world.cluster.network.intercept(|packet| match packet.envelope.group() {
        GroupId::Data(_) if packet.to == NODE_C => Delivery::Drop,
        _ => Delivery::Pass,
    });
}

pub fn an_order_that_is_pending() -> Judgement<World> {
    let mut world = World::new(Shape::plain(3, 1), 0)?;
    commit(&mut world, "pending")?;
    world.run_for(3 * A_MOMENT)?;
    Ok(world)
}

/// Neither node reads the order or takes a write, for longer than any election takes.
pub fn nothing_is_answered(world: &mut World) -> Judgement {
    for _ in 0..10 {
        for host in [A, C] {
            let id = RequestId::undated(world.history.next_id().label(0), FOR_EVER);
            let write = Batch::new().with_id(id).delete(Key::new(TABLE, "other"));
            for request in [Request::Batch(write), Request::Get(order())] {
                let response = world.ask(host, request, A_MOMENT)?;
                let is_answer = matches!(response, Some(Response::Row(_) | Response::Final(_)));
                assert!(!is_answer, "{host} answered {response:?}");
            }
        }
        world.run_for(3 * A_MOMENT)?;
    }
    Ok(())
}
