//! Puts and deletes a few keys in a compacted stream, next to the usual traffic.

use std::time::Duration;

use kore_control::MetadataChange;
use kore_model::{Batch, Compaction, Event, Header, Request, RequestId, Retention};

use crate::oracle::{Judgement, require};
use crate::rng::SimRng;
use crate::{CALL_TIMEOUT, FOR_EVER, Time, World};

const COMPACTED_STREAM: &str = "latest";
/// A replica that is down for a few seconds misses a whole tombstone.
const COMPACTION: Compaction = Compaction {
    tombstone_age: Duration::from_millis(500),
    min_lag: Duration::ZERO,
    max_lag: Duration::from_millis(500),
};

pub struct KeyedWriter {
    rng: SimRng,
    keys: u32,
    next: Time,
}

impl KeyedWriter {
    /// Creates the stream, on one or two partitions.
    pub fn new(mut rng: SimRng, world: &mut World) -> Judgement<Self> {
        let partitions = Some(world.cluster.map().settings.partitions.min(2));
        // The limit in bytes must delete no live key.
        let retention =
            Retention { compaction: Some(COMPACTION), bytes: Some(1), ..Retention::FOR_EVER };
        let create =
            MetadataChange::CreateStream { name: COMPACTED_STREAM.into(), partitions, retention };
        world.alter_cluster(create, CALL_TIMEOUT)?;
        world.run_for(Duration::from_secs(1))?;
        require!(
            world.cluster.map().catalog.streams.contains_key(COMPACTED_STREAM),
            "it is missing"
        );
        Ok(Self { keys: rng.pick(&[5, 20, 60]), rng, next: Time::ZERO })
    }

    /// Follows every step of the world.
    pub fn act(&mut self, world: &mut World) {
        if world.now() < self.next {
            return;
        }
        let id = world.history.next_id();
        let mut batch = Batch::new().with_id(RequestId::undated(id.label(0), FOR_EVER));
        for part in 0..self.rng.within(1..=4) {
            let mut event = Event::new(self.rng.within(0..self.keys).to_string(), id.label(part));
            if self.rng.percent(40) {
                // A tombstone has no value to tell the oracle who sent it.
                event.headers.push(Header { name: "label".into(), value: event.value.take() });
            }
            batch = batch.append(COMPACTED_STREAM, event);
        }
        let operation = world.history.begin(Request::Batch(batch));
        world.begin_call(0, operation, CALL_TIMEOUT);
        self.next = world.now() + self.rng.millis(1..300);
        world.set_timer(self.next);
    }
}
