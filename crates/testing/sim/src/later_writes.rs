//! Checks that the writes which are acknowledged after `trust-disk` or `recover` are as safe as any.

use std::time::Duration;

use kore_model::{Batch, Event, Key, Request, RequestId, Response};

use crate::cluster::SYNC_MICROS;
use crate::oracle::{Judgement, require};
use crate::rng::SimRng;
use crate::{CALL_TIMEOUT, FOR_EVER, STREAM, TABLE, World};

/// The keys of the writes that have been acknowledged. Each write has an event with its label.
#[derive(Default)]
pub struct LaterWrites(Vec<Key>);

impl LaterWrites {
    /// Tries so many writes, and gives up after a few that fail.
    pub fn write(&mut self, count: usize, world: &mut World) -> Judgement {
        let mut failures = 0;
        for _ in 0..count {
            let label = world.history.next_id().label(0);
            let key = Key::new(TABLE, [b"later/", &label[..]].concat());
            let batch = Batch::new().with_id(RequestId::undated(label.clone(), FOR_EVER));
            let batch =
                batch.put(key.clone(), "v").append(STREAM, Event::new(label.clone(), label));
            match world.call(Request::Batch(batch), Duration::from_millis(500))? {
                Response::Final(Ok(_)) => self.0.push(key),
                _ if failures == 4 => break,
                _ => failures += 1,
            }
        }
        Ok(())
    }

    /// Every key is there, and still is once every node has restarted.
    pub fn check(mut self, world: &mut World, rng: &mut SimRng) -> Judgement {
        self.read(world, "at once")?;
        self.write(rng.pick(&[0, 20, 400]), world)?;
        world.cluster.hosts().for_each(|host| world.cluster.kill(host));
        world.converge()?;
        self.read(world, "after a restart")
    }

    fn read(&self, world: &mut World, when: &str) -> Judgement {
        for keys in self.0.chunks(100) {
            let reads = Request::Batch(Batch { reads: keys.to_vec(), ..Batch::new() });
            let mut rows = None;
            for _ in 0..5 {
                if let Response::Final(Ok(receipt)) = world.call(reads.clone(), CALL_TIMEOUT)? {
                    rows = Some(receipt.reads);
                    break;
                }
                world.run_for(Duration::from_secs(1))?;
            }
            require!(rows.is_some(), "{when}, the later writes cannot be read");
            let lost = keys.iter().zip(rows.iter().flatten()).find(|(_, row)| row.is_none());
            require!(lost.is_none(), "{when}, the later write {lost:?} is gone");
        }
        Ok(())
    }
}

/// In some runs, makes some disks slow until the world is healed.
pub fn slow_some_disks(world: &mut World, rng: &mut SimRng) {
    let percent = rng.pick(&[0, 0, 50]);
    for host in world.cluster.hosts() {
        let slow = rng.pick(&[1000..50_000, 100_000..400_000]);
        world.cluster[host].sync_micros = if rng.percent(percent) { slow } else { SYNC_MICROS };
    }
}
