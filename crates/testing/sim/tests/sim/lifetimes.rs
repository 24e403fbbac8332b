//! Random faults of the machines and their clocks, with each key's lifetime judged by the true time.
//!
//! The simulator's own faults pause no machine with its clocks, and its operator accepts no clocks.

use std::time::Duration;

use kore_model::{Batch, Key, Request, RequestId, Response};
use kore_sim::{CALL_TIMEOUT, HostId, Judgement, Shape, TABLE, World};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SECOND: Duration = Duration::from_secs(1);
const EARLY_MAX: Duration = Duration::from_millis(200);
const LATE_MAX: Duration = Duration::from_secs(3);

/// A key, and the true times between which it expires.
struct Lease {
    key: Key,
    from: Duration,
    to: Duration,
}

#[test]
fn no_key_ends_early_or_is_found_long_after() -> Judgement {
    (0..60).try_for_each(run)
}

fn run(seed: u64) -> Judgement {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let nodes = [3, 5][seed as usize % 2];
    let (mut world, mut leases) = (World::new(Shape::plain(nodes, 2), seed)?, Vec::new());
    world.run_for(3 * SECOND)?;
    for _ in 0..8 {
        let mut latest = put(&mut world, rng)?;
        world.run_for(Duration::from_millis(1 << rng.random_range(0..12)))?;
        let [one, other] = [(); 2].map(|_| HostId(rng.random_range(0..nodes as usize)));
        let span = SECOND * [1, 5, 20, 40][rng.random_range(0..4)];
        match rng.random_range(0..7) {
            fault @ 0..3 => {
                world.cluster.pause(one);
                if fault == 0 && other != one {
                    world.cluster.kill(other);
                }
                world.run_for(span)?;
                world.cluster.resume_machine(one, span);
                latest.extend(put(&mut world, rng)?);
                world.run_for(5 * SECOND)?;
                world.cluster.set_clock(one, 0);
            }
            3 => {
                [one, other].into_iter().for_each(|host| world.cluster.kill(host));
                world.run_for(span)?;
            }
            4 | 5 => {
                world.cluster.hosts().for_each(|host| world.cluster.cut_power(host));
                world.run_for(span)?;
            }
            _ => world.cluster.try_to_accept_clocks(one),
        }
        world.cluster.hosts().for_each(|host| world.cluster.start(host));
        world.run_for(3 * SECOND)?;
        leases.extend(latest);
        for Lease { key, from, to } in &leases {
            let sent = world.now();
            let is_right = match world.call(Request::Get(key.clone()), SECOND / 5)? {
                Response::Row(Some(_)) => sent <= *to + LATE_MAX,
                Response::Row(None) => world.now() + EARLY_MAX >= *from,
                _ => true,
            };
            assert!(is_right, "seed {seed}: {key:?} of {from:?} to {to:?} was wrong at {sent:?}");
        }
    }
    Ok(())
}

/// Puts a few keys, and returns those that are known to have committed.
fn put(world: &mut World, rng: &mut impl Rng) -> Judgement<Vec<Lease>> {
    let mut leases = Vec::new();
    for _ in 0..6 {
        let (name, ttl) = (world.history.next_id().label(0), SECOND * rng.random_range(2..70));
        let (key, sent) = (Key::new(TABLE, name.clone()), world.now());
        let id = RequestId::Chosen {
            routing_key: Some(name.clone()),
            name,
            first_sent: None,
            keep: 3600 * SECOND,
        };
        let batch = Batch::new().put_with_ttl(key.clone(), "", ttl).with_id(id);
        if let Response::Final(Ok(_)) = world.call(Request::Batch(batch), CALL_TIMEOUT)? {
            leases.push(Lease { key, from: sent + ttl, to: world.now() + ttl });
        }
    }
    Ok(leases)
}
