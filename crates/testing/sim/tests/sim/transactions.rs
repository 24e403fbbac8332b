//! The rows of Kafka's transactions through a stop of the whole cluster.

use kore_model::transaction::*;
use kore_model::{GeneratedId, Request, Response};
use kore_sim::{Cluster, Judgement, Shape, World, wall_clock};

use crate::leases::{HOUR, MINUTE, SECOND, accept, restart_all, synchronise};

#[test]
fn a_power_cut_neither_ends_nor_holds_up_a_kafka_transactions_lease() -> Judgement {
    // Without synchronised clocks, an operator says how long the stop was.
    for is_synchronised in [false, true] {
        let mut world = World::new(Shape::plain(3, 1), 0)?;
        synchronise(&mut world, is_synchronised);
        world.run_for(3 * SECOND)?;
        let lease = TransactionKey::of_id(TransactionTable::Leases, "id");
        let mut put = TransactionBatch::default().put_with_ttl(lease.clone(), "", MINUTE);
        put.id = Some(GeneratedId::new(wall_clock(world.now()), Default::default(), 1));
        world.call_aside(Request::from(TransactionRequest::Batch(put)))?;
        world.run_for(3 * SECOND)?;
        restart_all(&mut world, Cluster::cut_power, HOUR)?;
        if !is_synchronised {
            accept(&mut world)?;
        }
        let found = world.call_aside(TransactionRequest::Get(lease).into())?;
        assert!(matches!(found, Response::Row(Some(_))), "{found:?}");
    }
    Ok(())
}
