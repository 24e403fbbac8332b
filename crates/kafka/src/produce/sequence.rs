//! Commits an idempotent producer's record batches once each, and in their order.
//!
//! - How far a producer has come is a row, on the partition that carries its events. The batch that
//!   appends them compares and sets that row, so no failover or restart can part the two.
//! - The batch's request ID is made of the step that it takes. A retry thus gets the first answer,
//!   with its offset. Once the ID is forgotten, the retry fails its condition as a duplicate.
//! - A rejection is final for its ID. So a record batch that comes too early is never run.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use kafka_protocol::ResponseError as Code;
use kore_model::{
    Batch, Catalog, Expect, Invalid, Key, Offset, PRODUCERS, Refusal, Rejection, Request,
    RequestId, Response,
};

use super::{first_offset, identity};
use crate::failure::Failure;
use crate::{Broker, Host, Place};

/// How long an idle producer is remembered, as in Kafka.
const PRODUCER_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// By any node's clock, none of a younger producer's rows can have expired.
const YOUTH: Duration = Duration::from_secs(23 * 3600);
/// Sequence numbers start again from 0 here.
const SEQUENCES: u32 = 1 << 31;
/// Every client takes this to mean that nothing was written, and sends the same again.
const EARLY: Code = Code::NotEnoughReplicas;

/// What a record batch says of where it comes from.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub producer: i64,
    pub epoch: i16,
    pub first: u32,
    pub count: u32,
}

/// How far a producer has come on one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    epoch: i16,
    next: u32,
}

/// What a connection knows from the record batch before, which as a rule spares it a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Baton {
    Fresh,
    Reached(i64, Progress),
    /// That one failed short of this, or may have, and its producer will send it again.
    Dropped(i64, Progress),
}

#[derive(Debug, PartialEq, Eq)]
enum Turn {
    Due,
    Past,
}

/// For each of the cluster's partitions, a routing key that takes a row there.
pub struct RoutingKeys(Vec<Bytes>);

impl RoutingKeys {
    fn new(catalog: &Catalog) -> Self {
        let mut keys = vec![Bytes::new(); catalog.partitions as usize];
        let (mut candidates, mut lacking) = ((0..).map(|n: u64| n.to_string()), keys.len());
        while let Some(key) = candidates.next().filter(|_| lacking > 0) {
            let slot = &mut keys[catalog.partition_of_key(key.as_bytes()).0 as usize];
            if slot.is_empty() {
                (*slot, lacking) = (key.into(), lacking - 1);
            }
        }
        Self(keys)
    }

    fn key(&self, place: &Place, producer: i64) -> Key {
        let routing_key = self.0[place.carrier.0 as usize].clone();
        Key::new(PRODUCERS, format!("{}/{producer:x}", place.stream)).routed_by(routing_key)
    }
}

impl Baton {
    pub fn reached(by: Stamp) -> Self {
        Self::Reached(by.producer, by.end())
    }

    pub fn dropped(by: Stamp) -> Self {
        Self::Dropped(by.producer, by.end())
    }
}

impl Stamp {
    fn start(&self) -> Progress {
        Progress { epoch: self.epoch, next: self.first }
    }

    fn end(&self) -> Progress {
        Progress { epoch: self.epoch, next: (self.first + self.count) % SEQUENCES }
    }

    /// By how many records it starts before `next`, unless it starts after.
    fn behind(&self, next: u32) -> Option<u32> {
        Some(next.wrapping_sub(self.first) % SEQUENCES).filter(|&behind| behind < SEQUENCES / 2)
    }

    /// Whether an earlier one of the producer's has just failed, and is to be sent again.
    fn follows_failure(&self, baton: Baton) -> bool {
        matches!(baton, Baton::Dropped(producer, Progress { epoch, next })
            if (producer, epoch) == (self.producer, self.epoch) && self.behind(next) <= Some(0))
    }

    /// A producer that is told of a gap, or that it is unknown, may number anew all that it has in
    /// flight, though some of that has committed. So one that is only early is told to try again.
    fn turn(&self, progress: Option<Progress>, baton: Baton) -> Result<Turn, Code> {
        let Some(Progress { next, .. }) = progress.filter(|it| it.epoch == self.epoch) else {
            return match progress {
                Some(other) if other.epoch > self.epoch => Err(Code::InvalidProducerEpoch),
                _ if self.first == 0 => Ok(Turn::Due),
                // At once, for librdkafka recovers from this only on a first try.
                None if identity::age(self.producer) > YOUTH && !self.follows_failure(baton) => {
                    Err(Code::UnknownProducerId)
                }
                _ => Err(EARLY),
            };
        };
        match self.behind(next) {
            None => Err(EARLY),
            Some(0) => Ok(Turn::Due),
            Some(behind) if behind >= self.count => Ok(Turn::Past),
            Some(_) => Err(Code::OutOfOrderSequenceNumber),
        }
    }
}

impl Progress {
    fn encode(self) -> Bytes {
        let mut bytes = Vec::new();
        bytes.put_i16(self.epoch);
        bytes.put_u32(self.next);
        bytes.into()
    }

    fn decode(mut bytes: Bytes) -> Option<Self> {
        Some(Self { epoch: bytes.try_get_i16().ok()?, next: bytes.try_get_u32().ok()? })
    }
}

impl<H: Host> Broker<H> {
    pub(super) async fn commit_in_sequence(
        &self,
        place: &Place,
        stamp: Stamp,
        batch: Batch,
        baton: Baton,
        timeout: Duration,
    ) -> Result<Offset, Failure> {
        let map = self.host.map();
        let routing_keys = self.routing_keys.get_or_init(|| RoutingKeys::new(&map.catalog));
        let key = routing_keys.key(place, stamp.producer);
        let progress = if baton == Baton::Reached(stamp.producer, stamp.start()) {
            Some(stamp.start())
        } else {
            self.progress(key.clone(), timeout).await?
        };
        let turn = stamp.turn(progress, baton)?;
        let from = match turn {
            Turn::Due => progress,
            Turn::Past => Some(stamp.start()).filter(|start| start.next > 0),
        };
        let batch = step(batch, key, from, stamp.end(), map.settings.id_window);
        match self.host.call(Request::Batch(batch), timeout).await {
            Response::Verdict(Err(Rejection::ConditionFailed { .. }))
            | Response::Refused(Refusal::Invalid(Invalid::IdReused)) => Err(match turn {
                Turn::Past => Code::DuplicateSequenceNumber.into(),
                // The row was not as we thought. The producer's retry will have it read.
                Turn::Due => Code::NotLeaderOrFollower.into(),
            }),
            response => first_offset(response),
        }
    }

    async fn progress(&self, key: Key, timeout: Duration) -> Result<Option<Progress>, Failure> {
        match self.host.call(Request::Get(key), timeout).await {
            Response::Row(row) => Ok(row.and_then(|row| Progress::decode(row.value))),
            other => Err(Failure::instead(other)),
        }
    }
}

/// Has the batch take the producer's row from one value to another.
fn step(batch: Batch, key: Key, from: Option<Progress>, to: Progress, keep: Duration) -> Batch {
    let (from, to) = (from.map(Progress::encode), to.encode());
    let name =
        [&key.bytes, PRODUCERS.as_bytes(), &to, from.as_deref().unwrap_or_default()].concat();
    batch
        .with_id(RequestId::Chosen {
            name: name.into(),
            routing_key: key.routing_key.clone(),
            keep,
        })
        .expect(key.clone(), from.map_or(Expect::Absent, Expect::Value))
        .put_with_ttl(key, to, PRODUCER_LIFETIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turn(epoch: i16, first: u32, reached: u32) -> Result<Turn, Code> {
        let progress = Progress { epoch: 1, next: reached };
        Stamp { producer: 7, epoch, first, count: 10 }.turn(Some(progress), Baton::Fresh)
    }

    #[test]
    fn sequences_wrap_around() {
        let last = Stamp { producer: 7, epoch: 1, first: SEQUENCES - 4, count: 10 };
        assert_eq!(last.end().next, 6);
        assert_eq!(turn(1, last.first, 6), Ok(Turn::Past));
        assert_eq!(turn(1, 6, last.first), Err(EARLY));
    }

    #[test]
    fn a_new_epoch_starts_from_zero_and_fences_the_old() {
        assert_eq!(turn(2, 0, 50), Ok(Turn::Due));
        assert_eq!(turn(2, 50, 50), Err(EARLY));
        assert_eq!(turn(0, 50, 50), Err(Code::InvalidProducerEpoch));
    }

    #[test]
    fn an_old_producer_is_told_that_it_is_unknown_unless_it_has_an_earlier_one_to_send_again() {
        let producer = identity::issued(PRODUCER_LIFETIME);
        let nth = |n: u32| Stamp { producer, epoch: 1, first: 10 * n, count: 10 };
        let after = |failed| nth(2).turn(None, Baton::dropped(nth(failed)));
        assert_eq!([0, 1].map(after), [const { Err(EARLY) }; 2]);
        assert_eq!([2, 3].map(after), [const { Err(Code::UnknownProducerId) }; 2]);
        assert_eq!(nth(2).turn(None, Baton::Fresh), Err(Code::UnknownProducerId));
    }

    #[test]
    fn a_record_batch_that_overlaps_the_last_is_no_duplicate() {
        assert_eq!(turn(1, 45, 50), Err(Code::OutOfOrderSequenceNumber));
    }
}
