//! Nodes of unequal sizes fill up and empty again while they fail. Their gauges follow what they hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kore_model::{
    Batch, Event, GeneratedId, Key, Offset, PartitionId, Request, RequestId, Resource, Response,
    StreamId, start_offsets,
};
use kore_node::MemoryRoom;
use kore_sim::{HostId, Judgement, STREAM, Shape, TABLE, World, wall_clock};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const PARTITIONS: u32 = 4;
const ROWS: usize = 400;
const ROW_BYTES: usize = 1000;
const HOSTS: [HostId; 3] = [HostId(0), HostId(1), HostId(2)];
const READING_PERIOD: Duration = Duration::from_millis(100);

#[test]
fn nothing_is_lost_and_deletes_bring_every_replica_back() -> Judgement {
    (0..8).chain([1208]).try_for_each(|seed| {
        let mut story = Story::new(seed)?;
        story.fill_and_empty_under_faults()?;
        story.check_rows()?;
        story.delete_all_rows()?;
        story.check_events()
    })
}

struct Story {
    seed: u64,
    world: World,
    rng: ChaCha8Rng,
    limits: [(Resource, u64); 3],
    batches: u64,
    /// What each row may hold: its last acknowledged write, and those with unknown outcomes.
    rows: Vec<(Option<u64>, BTreeSet<Option<u64>>)>,
    /// The acknowledged events of partition 0.
    events: BTreeMap<Offset, Bytes>,
    /// The highest offsets before which a deletion was acknowledged, and asked for.
    deleted: [Offset; 2],
}

impl Story {
    fn new(seed: u64) -> Judgement<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut shape = Shape {
            log_bytes: 64 << 10,
            segment_bytes: 4096,
            slice_bytes: 2000,
            backlog_bytes: [5 * ROW_BYTES, 1 << 20][rng.random_range(0..2)],
            ..Shape::plain(3, PARTITIONS)
        };
        shape.settings.id_window = Duration::from_secs(30);
        let mut world = World::new(shape, seed)?;
        world.run_for(Duration::from_secs(3))?;
        let limits = HOSTS.map(|_| match rng.random_range(0..3) {
            0 => (Resource::Memory, rng.random_range(150_000..500_000)),
            1 => (Resource::Disk, rng.random_range(300_000..700_000)),
            _ => (Resource::Disk, u64::MAX),
        });
        let (rows, events) = (vec![Default::default(); ROWS], BTreeMap::new());
        Ok(Self { seed, world, rng, limits, batches: 0, rows, events, deleted: [Offset(0); 2] })
    }

    fn fill_and_empty_under_faults(&mut self) -> Judgement {
        let (wipe_at, mut wiped) = (self.rng.random_range(0..30), None);
        for round in 0..20 {
            let victim = HostId(self.rng.random_range(0..3));
            let (cluster, mut needs_trust) = (&mut self.world.cluster, false);
            match self.rng.random_range(0..5) {
                _ if round == wipe_at => {
                    wiped = cluster[victim].node();
                    cluster.cut_power(victim);
                    cluster.wipe_disk(victim);
                }
                0 => cluster.kill(victim),
                1 => {
                    // A node that reboots while a member's disk is gone serves only on an operator's word.
                    needs_trust = wiped.is_some_and(|node| !cluster.map().is_retired(node));
                    cluster.cut_power(victim);
                }
                2 => cluster.isolate(victim),
                3 => cluster.network.cut(victim, HostId((victim.0 + 1) % 3)),
                _ => {}
            }
            let puts = if round % 5 < 3 { 0.9 } else { 0.1 };
            for step in 0..60 {
                if step == 40 {
                    self.world.cluster.network.heal();
                    self.world.cluster.start(victim);
                    if needs_trust {
                        self.world.cluster.trust_disk(victim);
                    }
                }
                let (first, puts) = (self.rng.random_range(0..ROWS), self.rng.random_bool(puts));
                self.write_rows(first, puts)?;
                self.write_event()?;
                self.read_gauges()?;
            }
        }
        Ok(())
    }

    fn write_rows(&mut self, first: usize, puts: bool) -> Judgement<bool> {
        let (rows, written) = (first..ROWS.min(first + 5), puts.then_some(self.batches));
        let batch = rows.clone().map(key).fold(Batch::new(), |batch, key| match written {
            Some(number) => batch.put(key, value(number)),
            None => batch.delete(key),
        });
        let response = self.commit(batch)?;
        for (acknowledged, unknown) in &mut self.rows[rows] {
            match response {
                Response::Final(Ok(_)) | Response::Replayed(Ok(_)) => *acknowledged = written,
                Response::Unknown(_) => _ = unknown.insert(written),
                _ => {}
            }
        }
        Ok(matches!(response, Response::Final(Ok(_)) | Response::Replayed(Ok(_))))
    }

    fn write_event(&mut self) -> Judgement {
        let (label, route) = (self.world.history.next_id().label(0), self.route());
        if let Some((&last, _)) = self.events.last_key_value()
            && self.rng.random_bool(0.05)
        {
            let offset = Offset(last.0.saturating_sub(5)).max(self.deleted[1]);
            self.deleted[1] = offset;
            let delete = start_offsets::delete_before(self.stream(), route, offset);
            if let Response::Final(Ok(_)) = self.commit(delete)? {
                self.deleted[0] = offset;
            }
        } else if let Response::Final(Ok(receipt)) =
            self.commit(Batch::new().append(STREAM, Event::new(route, label.clone())))?
        {
            let earlier = self.events.insert(receipt.events[0].offset, label);
            assert_eq!(earlier, None, "seed {}: two events have one offset", self.seed);
        }
        Ok(())
    }

    fn commit(&mut self, batch: Batch) -> Judgement<Response> {
        self.batches += 1;
        let id = GeneratedId::new(wall_clock(self.world.now()), PartitionId(0), self.batches);
        let batch = batch.with_id(RequestId::Generated(id));
        self.world.call(Request::Batch(batch), 2 * READING_PERIOD)
    }

    /// Tells each node how it stands with its limit, and lets some time pass.
    fn read_gauges(&mut self) -> Judgement {
        for (host, (resource, limit)) in HOSTS.into_iter().zip(self.limits) {
            let cluster = &mut self.world.cluster;
            let used: u64 = match resource {
                Resource::Memory => cluster.status(host).iter().map(|it| it.bytes).sum(),
                Resource::Disk => cluster[host].disk.files().iter().map(|(_, bytes)| bytes).sum(),
            };
            let (near, at) = (limit / 100 * 85, limit / 100 * 95);
            cluster.set_near_limit(host, (used > near).then_some(resource));
            if resource == Resource::Disk {
                cluster.set_at_disk_limit(host, used > at);
            } else {
                let below_limit = at as i64 - used as i64;
                cluster.set_memory_room(host, MemoryRoom { below_limit, ..MemoryRoom::UNLIMITED });
            }
        }
        self.world.run_for(READING_PERIOD / 4)
    }

    fn until(
        &mut self,
        what: &str,
        mut holds: impl FnMut(&mut Self) -> Judgement<bool>,
    ) -> Judgement {
        let deadline = self.world.now() + Duration::from_secs(120);
        while !holds(self)? {
            if self.world.now() > deadline {
                let replicas = HOSTS.map(|host| self.world.cluster.status(host));
                panic!("seed {}: never {what}: {:?} {replicas:?}", self.seed, self.limits);
            }
            self.read_gauges()?;
        }
        Ok(())
    }

    fn check_rows(&mut self) -> Judgement {
        (0..ROWS).try_for_each(|row| {
            self.until("a row is read", |story| {
                let get = Request::Get(key(row));
                let Response::Row(found) = story.world.call(get, 2 * READING_PERIOD)? else {
                    return Ok(false);
                };
                let (acknowledged, unknown) = &story.rows[row];
                let found = found.map(|it| it.value);
                let is_right =
                    unknown.iter().chain([acknowledged]).any(|it| it.map(value) == found);
                assert!(is_right, "seed {}: row {row} is wrong", story.seed);
                Ok(true)
            })
        })
    }

    fn delete_all_rows(&mut self) -> Judgement {
        for first in (0..ROWS).step_by(5) {
            self.until("a delete commits", |story| story.write_rows(first, false))?;
        }
        self.until("every replica catches up", |story| {
            let replicas = HOSTS.map(|host| story.world.cluster.status(host));
            let is_whole = |nth: usize| {
                let last = |host: usize| replicas[host].get(nth).map(|it| it.applied_index);
                (0..3).all(|host| last(host) == last(0) && !replicas[host][nth].restoring)
            };
            Ok((0..replicas[0].len()).all(is_whole))
        })
    }

    fn check_events(&mut self) -> Judgement {
        self.limits = self.limits.map(|(resource, _)| (resource, 1 << 40));
        self.read_gauges()?;
        self.world.run_for(Duration::from_secs(30))?;
        let of = (self.stream(), PartitionId(0));
        for host in HOSTS {
            let start = self.world.cluster.first_stored(host, of);
            assert!((self.deleted[0]..=self.deleted[1]).contains(&start), "seed {}", self.seed);
            let (stored, _) = self.world.cluster.stored_from(host, of, start);
            for (offset, label) in self.events.range(start..) {
                let has_it = stored.windows(label.len()).any(|it| it == &label[..]);
                assert!(has_it, "seed {}: {host} lacks offset {offset}", self.seed);
            }
        }
        Ok(())
    }

    fn stream(&self) -> StreamId {
        self.world.cluster.map().catalog.streams[STREAM].id
    }

    /// A key on partition 0.
    fn route(&self) -> Bytes {
        let mut keys = (0..).map(|nth: u32| Bytes::from(nth.to_string()));
        let catalog = &self.world.cluster.map().catalog;
        keys.find(|key| catalog.partition_of_key(key) == PartitionId(0)).expect("they never end")
    }
}

fn key(row: usize) -> Key {
    Key::new(TABLE, format!("row/{row}"))
}

fn value(number: u64) -> Bytes {
    format!("{number:ROW_BYTES$}").into()
}
