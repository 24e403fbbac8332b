//! A backup that has died keeps a checkpoint file from being rewritten, so a follower has far more than the
//! state to fetch.

use std::time::Duration;

use kore_model::{CutId, CutRequest, CutResponse, RaftGroupId};

use super::kept_log::{USUAL_BYTES, ask_at, write};
use crate::{CALL_TIMEOUT, HostId, Judgement, Shape, World};

const SLOW_RATE: u64 = 100 << 10;
const ROUNDS: u64 = 8;

#[test]
fn a_follower_fetches_a_pinned_file_once_and_at_its_full_rate() -> Judgement {
    let shape = Shape { log_bytes: 64 << 10, segment_bytes: 4096, ..Shape::plain(3, 1) };
    let world = &mut World::new(shape, 0)?;
    world.recover()?;
    write(world)?;
    let leader = world.cluster.leaders(RaftGroupId(0).into())[0];
    let CutResponse::Paused(after) = ask_at(leader, world, CutRequest::Pause(CALL_TIMEOUT))? else {
        panic!("a leader at rest can cut")
    };
    ask_at(leader, world, CutRequest::Cut { id: CutId(1), after })?;
    world.run_for(Duration::from_secs(1))?;
    let follower = HostId((leader.0 + 1) % 3);
    world.cluster.kill(follower);
    (0..ROUNDS).try_for_each(|_| write(world))?;
    while world.cluster[follower]
        .process()
        .is_none_or(|it| it.transfer_bytes_per_second != SLOW_RATE)
    {
        world.cluster.kill(follower);
        world.cluster.start(follower);
    }

    let began = world.now();
    world.recover()?;
    let (took, stats) = (world.now() - began, world.transfer_stats());
    assert!(stats.bytes > ROUNDS * USUAL_BYTES * 3 / 4, "the file was not pinned: {stats:?}");
    assert_eq!((stats.finished, stats.restarted), (1, 0));
    assert!(took.as_secs() < stats.bytes / SLOW_RATE + 5, "{stats:?} took {took:?}");
    Ok(())
}
