//! Builds a random batch from its parts, and gives it a request ID.

use std::time::Duration;

use bytes::Bytes;
use kore_model::{
    Append, Batch, Catalog, Condition, Event, Expect, GeneratedId, Header, Key, Mutation, Name,
    PartitionId, RequestId, StreamPartition, Timestamp, Write,
};

use super::{FOR_EVER, NARROW_STREAM, STREAM, TABLE, Workload};
use crate::oracle::OperationId;
use crate::rng::SimRng;
use crate::{Time, wall_clock};

/// A batch in the making, with all that its parts are drawn from.
pub struct BatchBuilder<'a> {
    pub workload: &'a mut Workload,
    pub catalog: &'a Catalog,
    pub id: OperationId,
    pub batch: Batch,
}

impl BatchBuilder<'_> {
    pub fn finish(mut self, now: Time) -> Batch {
        let partitions = self.catalog.partitions;
        if self.rng().percent(15) {
            self.batch.home = Some(PartitionId(self.rng().within(0..partitions)));
        }
        if self.batch.is_read_only() && self.rng().percent(90) {
            return self.batch;
        }
        let id = self.request_id(now);
        if self.batch.events.is_empty() && self.needs_a_trace(&id, now) {
            let home = self.catalog.home(&self.batch).expect("the batch has a part");
            self.append(STREAM.into(), Some(StreamPartition(home.0)), None);
        }
        // A bundle is no part of its batch's fingerprint, so it must not reuse an ID.
        if self.workload.makes_bundles
            && !self.workload.recent_ids.contains(&id)
            && self.rng().percent(70)
        {
            self.make_bundle();
        }
        let recent = &mut self.workload.recent_ids;
        recent.truncate(7);
        recent.insert(0, id.clone());
        self.batch.with_id(id)
    }

    /// Adds events beside the first, and gives them all the timestamps that make them a bundle.
    fn make_bundle(&mut self) {
        let Some(first) = self.batch.events.first().cloned() else { return };
        for _ in 0..self.rng().within(0..4) {
            self.append(first.stream.clone(), first.partition, first.event.key.clone());
        }
        for Append { event, .. } in &mut self.batch.events {
            let padding = vec![b'.'; self.workload.rng.within(0..100)];
            event.headers.push(Header { name: "bundled".into(), value: Some(padding.into()) });
            event.created = Some(Timestamp(self.workload.rng.within(1..4)));
        }
    }

    /// Whether the oracle needs an event to tell if the batch committed, or when: asking again may
    /// not tell, or the answer would have no version. An event also makes a reused ID's body
    /// differ.
    fn needs_a_trace(&self, id: &RequestId, now: Time) -> bool {
        let soon = wall_clock(now + FOR_EVER / 2);
        let writes = &self.batch.writes;
        let has_no_version = |change: &Mutation| match change {
            Mutation::Add(add) => !add.is_bounded(),
            other => matches!(other, Mutation::Escrow(_)),
        };
        self.workload.recent_ids.contains(id)
            || matches!(id, RequestId::Generated(id) if id.created() + self.workload.id_window < soon)
            || (!writes.is_empty() && writes.iter().all(|write| has_no_version(&write.mutation)))
            || writes.iter().any(|write| write.key.table != TABLE)
    }

    fn request_id(&mut self, now: Time) -> RequestId {
        let home = self.catalog.home(&self.batch).expect("the batch has a part");
        let Workload { rng, recent_ids, id_window, .. } = self.workload;
        let anywhere = PartitionId(rng.within(0..self.catalog.partitions));
        let (created, partition) = match rng.within(0..100) {
            0..3 if !recent_ids.is_empty() => return rng.pick(recent_ids),
            0..10 => return RequestId::undated(self.id.label(0), FOR_EVER),
            10..25 => return RequestId::chosen(self.id.label(0), wall_clock(now), FOR_EVER),
            25..28 => {
                let age = *id_window + rng.millis(1..20_000) - Duration::from_millis(500);
                (Timestamp(wall_clock(now).0 - age.as_millis() as u64), home)
            }
            28..40 => (wall_clock(now), anywhere),
            _ => (wall_clock(now), home),
        };
        RequestId::Generated(GeneratedId::new(created, partition, rng.bits()))
    }

    pub fn rng(&mut self) -> &mut SimRng {
        &mut self.workload.rng
    }

    pub fn key(&mut self, kind: &str) -> Key {
        self.key_among(kind, self.workload.keys_of_a_kind)
    }

    pub fn key_among(&mut self, kind: &str, count: u32) -> Key {
        Key::new(TABLE, format!("{kind}/{}", self.rng().within(0..count)))
    }

    pub fn any_key(&mut self) -> Key {
        let kind =
            self.rng().pick(&["order", "order", "claim", "lease", "account", "count", "huge"]);
        self.key(kind)
    }

    pub fn stream_partition(&mut self) -> (Name, StreamPartition) {
        let stream = Name::from(self.rng().pick(&[STREAM, NARROW_STREAM]));
        let partitions = self.catalog.streams[&stream].partitions;
        (stream, StreamPartition(self.rng().within(0..partitions)))
    }

    pub fn expect(&mut self, key: Key, expect: Expect) {
        self.batch.conditions.push(Condition::Key { key, expect });
    }

    pub fn expect_as_last_seen(&mut self, key: Key) {
        let Workload { rng, versions, values, .. } = self.workload;
        let by_value = values.get(&key).filter(|_| rng.percent(15)).cloned().map(Expect::Value);
        let by_version = versions.get(&key).copied().map(Expect::Version);
        self.expect(key, by_value.or(by_version).unwrap_or(Expect::Absent));
    }

    pub fn write(&mut self, key: Key, change: Mutation) {
        if self.batch.writes.iter().all(|write| write.key != key) {
            self.batch.writes.push(Write { key, mutation: change });
        }
    }

    pub fn put(&mut self, key: Key) {
        self.write(key, Mutation::Put { value: self.id.label(self.batch.writes.len()), ttl: None });
    }

    pub fn put_for_a_while(&mut self, key: Key) {
        let ttl = Some(Duration::from_millis(self.rng().pick(&[1, 50, 300, 1500, 4000])));
        self.write(key, Mutation::Put { value: self.id.label(self.batch.writes.len()), ttl });
    }

    pub fn put_or_delete(&mut self, key: Key) {
        if self.rng().percent(20) { self.write(key, Mutation::Delete) } else { self.put(key) }
    }

    pub fn append(&mut self, stream: Name, partition: Option<StreamPartition>, key: Option<Bytes>) {
        let mut event =
            Event { key, value: Some(self.id.label(self.batch.events.len())), ..Event::default() };
        if self.workload.adds_noise {
            let words = 0..self.rng().within(24..48);
            let noise = Vec::from_iter(words.flat_map(|_| self.rng().bits().to_le_bytes()));
            event.headers.push(Header { name: "noise".into(), value: Some(noise.into()) });
        } else if self.rng().percent(5) {
            let padding = vec![b'.'; self.rng().within(0..3000)];
            event.headers.push(Header { name: "padding".into(), value: Some(padding.into()) });
        }
        self.batch.events.push(Append { stream, partition, event });
    }
}
