//! Payments are sent again while their IDs expire and are given up, clocks are set, and nodes restart.
//! Each adds to a counter of its own.

use std::time::Duration;

use kore_model::forgetting::{Forget, ForgetOrder};
use kore_model::{Add, Batch, Key, Request, RequestId, Response, Timestamp, limits};
use kore_sim::{CALL_TIMEOUT, HostId, Judgement, Shape, TABLE, World};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const KEEPS: [Duration; 4] = [Duration::from_secs(5), HOUR, limits::KEEP_UNSTATED, limits::TTL];
/// An ID is given up within this time of an order.
const GRACE: Duration = Duration::from_secs(190);

struct Payment {
    name: String,
    first_sent: Option<Timestamp>,
    keep: Duration,
}

impl Payment {
    fn key(&self) -> Key {
        Key::new(TABLE, self.name.clone())
    }

    fn send(&self, keep: Duration, world: &mut World) -> Judgement<Response> {
        let (name, first_sent) = (self.name.clone().into(), self.first_sent);
        let id = RequestId::Chosen { name, routing_key: None, first_sent, keep };
        let batch = Batch::new().add(self.key(), Add::unbounded(1)).with_id(id);
        world.call(Request::Batch(batch), CALL_TIMEOUT)
    }

    /// A replay may ask for a longer time while the ID is young, and a retry may leave the time out.
    fn retry(&self, world: &mut World) -> Judgement {
        for keep in [self.keep, limits::KEEP_UNSTATED] {
            self.send(keep, world)?;
        }
        let Response::Row(row) = world.call(Request::Get(self.key()), 6 * CALL_TIMEOUT)? else {
            panic!("the counter cannot be read");
        };
        assert_eq!(row.map(|it| it.value), Some("1".into()), "{}", self.name);
        Ok(())
    }
}

#[test]
fn no_payment_runs_twice_whatever_becomes_of_its_id() -> Judgement {
    for seed in 0..6 {
        let mut world = World::new(Shape::plain(3, 2), seed)?;
        let (mut rng, mut payments) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        let (mut error_ms, mut orders) = (0, 0);
        world.run_for(3 * SECOND)?;
        for step in 0..30 {
            match rng.random_range(0..10) {
                0..5 => {
                    let now = kore_sim::wall_clock(world.now()).moved(error_ms);
                    let (name, keep) =
                        (format!("pay/{seed}/{step}"), *KEEPS.choose(&mut rng).unwrap());
                    // No order below concerns an hour, so such an ID may be undated.
                    let first_sent = (keep != HOUR || rng.random()).then_some(now);
                    let payment = Payment { name, first_sent, keep };
                    if let Response::Final(Ok(_)) =
                        payment.send(keep, &mut world)?.ignoring_replay()
                    {
                        if first_sent.is_some() && keep >= HOUR && rng.random() {
                            payment.send(limits::TTL, &mut world)?;
                        }
                        payments.push(payment);
                    }
                }
                5 if orders < 2 => {
                    orders += 1;
                    give_up(&mut world, step)?;
                    world.run_for(GRACE)?;
                }
                6 => {
                    error_ms = *[0, -7_200_000, -60_000].choose(&mut rng).unwrap();
                    world.cluster.hosts().for_each(|host| world.cluster.set_clock(host, error_ms));
                    world.run_for(SECOND)?;
                    world.cluster.try_to_accept_clocks(HostId(0));
                    world.run_for(3 * SECOND)?;
                }
                7 => {
                    let host = HostId(rng.random_range(0..3));
                    world.cluster.kill(host);
                    world.run_for(SECOND)?;
                    world.cluster.start(host);
                    world.run_for(3 * SECOND)?;
                }
                _ => {
                    world.run_for(6 * SECOND)?;
                    payments.iter().try_for_each(|it| it.retry(&mut world))?;
                }
            }
        }
        assert!(!payments.is_empty(), "seed {seed}");
        payments.iter().try_for_each(|it| it.retry(&mut world))?;
    }
    Ok(())
}

fn give_up(world: &mut World, step: u32) -> Judgement {
    let order = ForgetOrder { what: Forget::Ids, kept_longer_than: 2 * HOUR };
    for (number, batch) in order.batches(&world.cluster.map().catalog).into_iter().enumerate() {
        let id = RequestId::undated(format!("order/{step}/{number}").into(), HOUR);
        let response = world.call(Request::Batch(batch.with_id(id)), 6 * CALL_TIMEOUT)?;
        assert!(matches!(response.ignoring_replay(), Response::Final(Ok(_))));
    }
    Ok(())
}
