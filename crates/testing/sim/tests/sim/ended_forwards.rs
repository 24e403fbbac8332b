//! A node ends its forwards early when its pool is short. It forwards with the client library, so these
//! are a client's calls.

use std::time::Duration;

use kore_model::{Batch, Key, RaftGroupId, Request, RequestId, Response};
use kore_sim::{CALL_TIMEOUT, Endpoint, FOR_EVER, HostId, Judgement, Shape, TABLE, World};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const PARTITIONS: u32 = 3;

/// Each batch has a row of its own. It is ended before it is sent, in flight, or between two copies.
#[test]
fn a_call_that_is_ended_early_is_not_attempted_only_if_it_never_commits() -> Judgement {
    let (mut refusals, mut unknown_commits) = (0, 0);
    for seed in 0..12 {
        let mut world = World::new(Shape::plain(3, PARTITIONS), seed)?;
        let (mut rng, mut calls) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        world.run_for(Duration::from_secs(3))?;
        for _ in 0..10 {
            let (victim, fault) = (HostId(rng.random_range(0..3)), rng.random_range(0..5));
            for step in 0..10 {
                let name = world.history.next_id().label(0);
                let key = Key::new(TABLE, name.clone());
                let batch = Batch::new().put(key.clone(), name.clone());
                let batch = batch.with_id(RequestId::undated(name, FOR_EVER));
                let operation = world.history.begin(Request::Batch(batch));
                let call = world.begin_call(0, operation, CALL_TIMEOUT);
                if step == 0 {
                    world.step()?;
                    match fault {
                        0 => world.cluster.kill(victim),
                        1 => world.cluster.isolate(victim),
                        2 => world.cluster.pause(victim),
                        3 => world.cluster.network.cut_one_way(victim, Endpoint::Client(0)),
                        _ => world.cluster.cut_power(victim),
                    }
                }
                let mut response = None;
                let delay = Duration::from_micros(1 << rng.random_range(6..21));
                world.run_until(delay, |world| {
                    response = response.take().or(world.just_finished(call).cloned());
                    response.is_some()
                })?;
                let ended = world.now();
                (0..PARTITIONS).for_each(|it| world.expire_calls(0, RaftGroupId(it).into()));
                let response = response.map_or_else(|| world.finish(call), Ok)?;
                assert!(
                    world.now() < ended + Duration::from_millis(1),
                    "seed {seed}: the call went on"
                );
                calls.push((key, response));
            }
            world.cluster.resume(victim);
            world.recover()?;
        }
        for (key, response) in calls {
            let Response::Row(row) = world.call(Request::Get(key), CALL_TIMEOUT)? else {
                panic!("seed {seed}: a row cannot be read");
            };
            let is_refused = matches!(response, Response::NotAttempted(_));
            assert!(!is_refused || row.is_none(), "seed {seed}: it committed after {response:?}");
            refusals += usize::from(is_refused);
            unknown_commits +=
                usize::from(matches!(response, Response::Unknown(_)) && row.is_some());
        }
        world.recover_and_judge()?;
    }
    assert!(refusals > 0 && unknown_commits > 0, "{refusals} and {unknown_commits}");
    Ok(())
}
