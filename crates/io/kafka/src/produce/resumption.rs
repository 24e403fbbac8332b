//! Lets an idempotent producer continue after a partition has lost its state.
//!
//! Suppose that a producer with no row sends a record batch that does not start at sequence 0. Its
//! row may have expired, or its topic may have been deleted and recreated. Or it is new to the
//! partition, and an earlier record batch is still in flight.
//!
//! - We never answer `UNKNOWN_PRODUCER_ID`. A client then renumbers all that it has in flight, and
//!   whatever of that had committed without a response is appended twice.
//! - Nor do we simply accept the record batch, because an earlier one would then look like a
//!   duplicate.
//! - Instead we defer it with a retriable error, and a second row records the lowest sequence
//!   number that was deferred. A client retries from its first unacknowledged record batch. So when
//!   that same one arrives again after a pause, the producer continues from there.
//! - The second row then records where the producer continued. If an earlier record batch arrives
//!   after all, it is refused. So clocks decide only the length of the pause, and nothing is lost
//!   or duplicated.
//!
//! See `journal/kafka-producers.md`.

use std::cmp::Ordering;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use kafka_protocol::ResponseError as Code;
use kore_model::{Batch, Expect, Key, Request, Response, limits};

use super::producer_id;
use super::sequence::{PRODUCER_LIFETIME, ProducerSequence, ProducerState, RETRY_UNCHANGED};
use crate::error::KafkaError;
use crate::{Broker, BrokerBackend};

/// The pause is counted in whole seconds of the clock, so it lasts between one and two.
const PAUSE_SECONDS: u64 = 2;
/// This is far more records than a client has in flight, and far fewer than it takes for sequence
/// numbers to wrap around.
const IN_FLIGHT_MAX: u32 = 64 * limits::SINGLE_PARTITION_EVENTS as u32;

/// The value of the second row: the sequence number at which a producer with no state has asked to
/// continue, or has continued.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ResumePoint {
    epoch: i16,
    first: u32,
    /// The second in which that record batch was first deferred.
    since: u64,
    is_accepted: bool,
}

impl ResumePoint {
    /// Returns the row's next value when this record batch arrives, or an error if the row stays as
    /// it is.
    fn after(old: Option<Self>, sequence: ProducerSequence, now: u64) -> Result<Self, Code> {
        let new =
            Self { epoch: sequence.epoch, first: sequence.first, since: now, is_accepted: false };
        let Some(old) = old.filter(|old| !old.is_accepted) else { return Ok(new) };
        match (sequence.epoch.cmp(&old.epoch), sequence.behind(old.first)) {
            (Ordering::Less, _) => Err(Code::InvalidProducerEpoch),
            (Ordering::Greater, _) | (_, Some(1..)) => Ok(new),
            (_, Some(0)) if now.abs_diff(old.since) >= PAUSE_SECONDS => {
                Ok(Self { is_accepted: true, ..old })
            }
            _ => Err(RETRY_UNCHANGED),
        }
    }

    fn skipped(self, sequence: ProducerSequence) -> bool {
        let is_before =
            sequence.behind(self.first).is_some_and(|by| (1..IN_FLIGHT_MAX).contains(&by));
        self.is_accepted && self.epoch == sequence.epoch && is_before
    }

    fn key(producer: &Key) -> Key {
        Key { bytes: [&producer.bytes[..], b"/resume"].concat().into(), ..producer.clone() }
    }

    fn encode(self) -> Bytes {
        let mut bytes = Vec::new();
        bytes.put_i16(self.epoch);
        bytes.put_u32(self.first);
        bytes.put_u64(self.since);
        bytes.put_u8(self.is_accepted.into());
        bytes.into()
    }

    fn decode(mut bytes: Bytes) -> Option<Self> {
        let (epoch, first) = (bytes.try_get_i16().ok()?, bytes.try_get_u32().ok()?);
        let (since, is_accepted) = (bytes.try_get_u64().ok()?, bytes.try_get_u8().ok()? != 0);
        Some(Self { epoch, first, since, is_accepted })
    }
}

impl<H: BrokerBackend> Broker<H> {
    /// Creates the producer's row with this record batch as the next expected, or defers the record
    /// batch.
    pub(super) async fn resume(
        &self,
        producer: &Key,
        sequence: ProducerSequence,
        timeout: Duration,
    ) -> Result<ProducerState, KafkaError> {
        let (key, state) = (ResumePoint::key(producer), ProducerState::before(sequence));
        let old = self.get(key.clone(), timeout).await?;
        let decoded = old.clone().and_then(ResumePoint::decode);
        let point = ResumePoint::after(decoded, sequence, producer_id::second(self.backend.now()))?;
        let mut batch = Batch::new()
            .expect(producer.clone(), Expect::Absent)
            .expect(key.clone(), old.map_or(Expect::Absent, Expect::Value))
            .put_with_ttl(key, point.encode(), PRODUCER_LIFETIME);
        if point.is_accepted {
            batch = batch.put_with_ttl(producer.clone(), state.encode(), PRODUCER_LIFETIME);
        }
        match self.backend.call(Request::Batch(batch), timeout).await {
            Response::Final(Ok(_)) if point.is_accepted => Ok(state),
            _ => Err(RETRY_UNCHANGED.into()),
        }
    }

    /// Whether the producer continued from a later record batch, without this one.
    pub(super) async fn was_skipped(
        &self,
        producer: &Key,
        sequence: ProducerSequence,
        timeout: Duration,
    ) -> Result<bool, KafkaError> {
        let point = self.get(ResumePoint::key(producer), timeout).await?;
        Ok(point.and_then(ResumePoint::decode).is_some_and(|point| point.skipped(sequence)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from(first: u32) -> ProducerSequence {
        ProducerSequence { producer: 7, epoch: 1, first, count: 10 }
    }

    #[test]
    fn only_the_earliest_record_batch_is_taken_and_only_after_a_pause() {
        let later = ResumePoint::after(None, from(60), 100).unwrap();
        let earliest = ResumePoint::after(Some(later), from(50), 200).unwrap();
        assert!(!later.is_accepted && !earliest.is_accepted && !earliest.skipped(from(40)));
        assert_eq!(ResumePoint::after(Some(earliest), from(60), 300), Err(RETRY_UNCHANGED));
        assert_eq!(ResumePoint::after(Some(earliest), from(50), 201), Err(RETRY_UNCHANGED));

        let taken = ResumePoint::after(Some(earliest), from(50), 202).unwrap();
        assert_eq!([40, 50, 60].map(|first| taken.skipped(from(first))), [true, false, false]);
        assert_eq!(ResumePoint::decode(taken.encode()), Some(taken));
    }
}
