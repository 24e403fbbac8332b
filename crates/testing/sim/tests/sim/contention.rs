//! A crowd of clients moves money between two accounts that are often near their floor.

use std::time::Duration;

use kore_model::{Add, Batch, GeneratedId, Key, PartitionId, Request, RequestId, Response};
use kore_sim::{Judgement, OperationId, Shape, SimRng, TABLE, World, wall_clock};

const PARTITIONS: u32 = 16;
const CLIENTS: usize = 300;
const TIMEOUT: Duration = Duration::from_secs(4);

#[test]
fn no_escrow_transfer_runs_out_of_time() -> Judgement {
    let (mut world, rng) = (World::new(Shape::plain(3, PARTITIONS), 0)?, &mut SimRng::new(0));
    world.run_for(Duration::from_secs(3))?;
    let deposits = Batch::new().put(account(0), "2000").put(account(1), "2000");
    world.call(at_home(&world, deposits, PartitionId(0), rng), TIMEOUT)?;
    let mut transfers: Vec<_> = (0..CLIENTS).map(|_| transfer(&mut world, rng)).collect();
    let end = world.now() + 2 * TIMEOUT;
    while world.now() < end {
        world.run_for(Duration::from_millis(1))?;
        for operation in &mut transfers {
            let Some(answer) = world.history.last_answer(*operation) else { continue };
            assert!(matches!(answer, Response::Final(_)), "{answer:?}");
            *operation = transfer(&mut world, rng);
        }
    }
    Ok(())
}

fn transfer(world: &mut World, rng: &mut SimRng) -> OperationId {
    let (payer, amount) = (rng.within(0..2), rng.within(1..100));
    let home = PartitionId(rng.within(0..PARTITIONS));
    let batch = Batch::new()
        .escrow(account(payer), Add { floor: Some(0), ..Add::unbounded(-amount) })
        .add(account(1 - payer), Add::unbounded(amount));
    let operation = world.history.begin(at_home(world, batch, home, rng));
    world.send_copy(world.cluster.leaders_of(home)[0], operation, TIMEOUT);
    operation
}

fn at_home(world: &World, batch: Batch, home: PartitionId, rng: &mut SimRng) -> Request {
    let id = GeneratedId::new(wall_clock(world.now()), home, rng.bits());
    Request::Batch(Batch { home: Some(home), ..batch.with_id(RequestId::Generated(id)) })
}

fn account(nth: u32) -> Key {
    Key::new(TABLE, nth.to_string())
}
