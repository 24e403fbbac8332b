//! One stream of each kind, and the events that it must have.

use std::collections::BTreeMap;
use std::io::Write;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kore_client::{Fetch, Page, Start};
use kore_model::{Batch, Compression, Event, NotAttempted, Offset, StreamPartition};
use kore_wire::pb;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::kafka::wire::{self, Wire};
use crate::support::{Kore, committed, until};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// Its first events have been trimmed.
    Plain,
    /// A short retention has deleted its first events, and been raised again.
    ByAge,
    JustUnderItsLimit,
    OverItsLimit,
    JustUnderItsQuota,
    /// Its live keys take a small part of its limit in bytes, and its replaced events far more.
    Compacted,
    CompactedWithQuota,
}

#[derive(Clone, Copy, Debug)]
pub enum Values {
    /// All but a few compress to almost nothing.
    Repetitive,
    /// Only a producer finds them worth compressing.
    Dense,
}

pub struct Stream {
    pub name: String,
    pub kind: Kind,
    values: Values,
    /// The codec of its Kafka producer, or `None` for the native client.
    codec: Option<Compression>,
    pub start: usize,
    /// Each key and value, by offset.
    pub events: Vec<(Bytes, Bytes)>,
}

impl Stream {
    pub fn of_every_kind() -> Vec<Self> {
        use Compression::{Gzip, Lz4, Snappy, Zstd};
        use Kind::*;
        let kinds = [
            Plain,
            ByAge,
            JustUnderItsLimit,
            JustUnderItsQuota,
            Compacted,
            CompactedWithQuota,
            OverItsLimit,
        ];
        let codecs =
            [None].into_iter().chain([Compression::None, Gzip, Snappy, Lz4, Zstd].map(Some));
        let mut all = Vec::new();
        for kind in kinds {
            for values in [Values::Repetitive, Values::Dense] {
                for codec in codecs.clone() {
                    let writer = codec.map_or("Native".into(), |it| format!("{it:?}"));
                    let name = format!("{kind:?}-{values:?}-{writer}");
                    all.push(Self { name, kind, values, codec, start: 0, events: Vec::new() });
                }
            }
        }
        all
    }

    pub fn is_compacted(&self) -> bool {
        matches!(self.kind, Kind::Compacted | Kind::CompactedWithQuota)
    }

    /// Commits one batch, with a value of 8 KB for each key.
    pub async fn write(&mut self, kore: &Kore, keys: std::ops::Range<u32>, rng: &mut ChaCha8Rng) {
        let symbols = match self.values {
            Values::Repetitive if self.events.is_empty() || self.kind == Kind::OverItsLimit => {
                u8::MAX
            }
            Values::Repetitive => 0,
            Values::Dense => 63,
        };
        let pairs = keys.map(|key| {
            let mut value = vec![0_u8; 8000];
            rng.fill(&mut value[..]);
            value[8..].iter_mut().for_each(|it| *it &= symbols);
            (Bytes::from(key.to_string()), Bytes::from(value))
        });
        self.commit(kore, pairs.collect()).await;
    }

    /// It waits while the stream is full.
    pub async fn commit(&mut self, kore: &Kore, pairs: Vec<(Bytes, Bytes)>) {
        let events = pairs.iter().map(|(key, value)| Event::new(key.clone(), value.clone()));
        if let Some(codec) = self.codec {
            let mut request = wire::produce(0, compressed(&Vec::from_iter(events), codec));
            request.topic_data[0].name = wire::text(&self.name);
            let mut nodes =
                holders(kore).into_iter().filter(|&it| kore.nodes.pid(it).is_some()).cycle();
            until(&format!("{} takes events", self.name), async || {
                let mut wire = Wire::to(kore, nodes.next().unwrap()).await;
                match wire::appended(wire.call(wire::PRODUCE, &request).await) {
                    Ok(_) => true,
                    Err(ResponseError::KafkaStorageError) => false,
                    Err(_) => self.end(kore).await > self.events.len(),
                }
            })
            .await;
        } else {
            let batch = events.fold(Batch::new(), |batch, it| batch.append(&*self.name, it));
            committed(kore.client.commit_outcome(batch).await);
        }
        self.events.extend(pairs);
    }

    pub async fn first_kept(&self, kore: &Kore) -> usize {
        let fetch = Fetch::new(&*self.name, StreamPartition(0), Start::OLDEST);
        kore.client.fetch(fetch).await.unwrap().first.0 as usize
    }

    /// Checks that the node's own replica has every event or live key, and no deleted event.
    pub async fn check(&self, kore: &Kore, node: usize) {
        let (mut plain, name) = (kore.plain(node).await, &*self.name);
        let (mut from, mut stored) = (Start::OLDEST, BTreeMap::new());
        until(&format!("node {node} has served all of {name}"), async || {
            loop {
                let fetch = Fetch { direct: true, ..Fetch::new(name, StreamPartition(0), from) };
                let response = plain.fetch(pb::FetchRequest::from(fetch)).await.unwrap();
                let page = Result::<Page, NotAttempted>::try_from(response.into_inner()).unwrap();
                let Ok(page) = page else { return false };
                if from == Start::OLDEST && page.first < Offset(self.start as u64) {
                    return false;
                }
                for record in page.records().map(Result::unwrap) {
                    let Event { key, value, .. } = record.event;
                    stored.insert(record.offset.0 as usize, key.zip(value).unwrap());
                }
                from = Start::Offset(page.next);
                if page.next >= page.end {
                    return page.next.0 as usize >= self.events.len();
                }
            }
        })
        .await;
        for (offset, event) in self.events.iter().enumerate().skip(self.start) {
            let is_replaced =
                self.is_compacted() && self.events[offset + 1..].iter().any(|it| it.0 == event.0);
            let is_right = stored.get(&offset).map_or(is_replaced, |it| it == event);
            assert!(is_right, "node {node} lacks offset {offset} of {name}");
        }
    }

    async fn end(&self, kore: &Kore) -> usize {
        kore.client.end_offset(&*self.name, StreamPartition(0)).await.unwrap().0 as usize
    }
}

/// The cluster's three nodes, which are the last to have been added.
pub fn holders(kore: &Kore) -> [usize; 3] {
    [3, 2, 1].map(|it| kore.nodes.nodes() - it)
}

fn compressed(events: &[Event], codec: Compression) -> Bytes {
    wire::altered(wire::batch(events), |bytes| {
        let records = bytes.split_off(61);
        let (attributes, packed) = match codec {
            Compression::None => (0, records),
            Compression::Gzip => {
                let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
                encoder.write_all(&records).unwrap();
                (1, encoder.finish().unwrap())
            }
            Compression::Snappy => (2, snap::raw::Encoder::new().compress_vec(&records).unwrap()),
            Compression::Lz4 => {
                let mut encoder = lz4_flex::frame::FrameEncoder::new(Vec::new());
                encoder.write_all(&records).unwrap();
                (3, encoder.finish().unwrap())
            }
            Compression::Zstd => (4, zstd::encode_all(&records[..], 3).unwrap()),
        };
        bytes[22] = attributes;
        bytes.extend(packed);
    })
}
