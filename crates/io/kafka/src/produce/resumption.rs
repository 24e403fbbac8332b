//! Lets an idempotent producer continue after a gap in its sequence numbers.
//!
//! Suppose that a record batch starts after the next expected number. An earlier one may still be in
//! flight. Or none will ever come: the producer has given up on it, its row has expired, its topic
//! has been recreated, or an operator's recovery has lost its last records.
//!
//! - We never answer `UNKNOWN_PRODUCER_ID`, or report the gap. A client then renumbers all that it
//!   has in flight, and whatever of that had committed without a response is appended twice.
//! - Nor do we simply accept the record batch, because it may have overtaken an earlier one.
//! - Instead we defer it with a retriable error, and a second row records the lowest sequence
//!   number that was deferred. A client retries from its first unacknowledged record batch. So when
//!   that same one arrives again after a pause, the producer continues from there.
//! - If a later one arrives instead, the producer may have given up on that one too. The later one
//!   takes its place, with no new pause.
//! - If a record batch that was skipped arrives after all, the producer's row does not list it, so it
//!   is refused. So clocks decide only the length of the pause, and nothing is lost or duplicated.
//!
//! See `journal/kafka-producers.md`.

use std::cmp::Ordering;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use kafka_protocol::ResponseError as Code;
use kore_model::{Batch, Expect, Key, Request, Response};

use super::producer_id;
use super::sequence::{PRODUCER_LIFETIME, ProducerSequence, ProducerState, RETRY_UNCHANGED};
use crate::error::KafkaError;
use crate::{Broker, BrokerBackend};

/// A pause is counted in whole seconds of the clock, so it may be up to a second shorter. It is
/// longer if the gap cannot be one of ours, as an earlier record batch is then more likely to come.
const FORGOTTEN_PAUSE_SECONDS: u64 = 2;
const PAUSE_SECONDS: u64 = 4;

/// A record batch that starts after the sequence number that its producer's row expects.
#[derive(Clone, Copy, Debug)]
pub struct Gap {
    pub state: Option<ProducerState>,
    pub sequence: ProducerSequence,
    /// Whether there is no row, and there may have been one.
    pub may_have_had_row: bool,
    /// Whether an earlier record batch has just failed, and may be sent again.
    pub follows_failure: bool,
}

/// The value of the second row: the sequence number at which a producer has asked to continue.
#[derive(Clone, Debug, PartialEq, Eq)]
struct ResumePoint {
    epoch: i16,
    first: u32,
    /// The second in which the pause began.
    since: u64,
    /// What the producer's row expected then, encoded. If that has changed, this is another gap.
    expected: Bytes,
}

impl Gap {
    /// Returns the second row's next value, or `None` if the producer continues from here.
    fn next_point(self, old: Option<ResumePoint>, now: u64) -> Result<Option<ResumePoint>, Code> {
        let Self { state, sequence, .. } = self;
        let expected = state.map(|it| it.next_sequence().encode()).unwrap_or_default().into();
        let new =
            ResumePoint { epoch: sequence.epoch, first: sequence.first, since: now, expected };
        let Some(old) = old.filter(|old| old.expected == new.expected) else {
            return Ok(Some(new));
        };
        let pause = if self.may_have_had_row { FORGOTTEN_PAUSE_SECONDS } else { PAUSE_SECONDS };
        match (sequence.epoch.cmp(&old.epoch), sequence.behind(old.first)) {
            (Ordering::Less, _) => Err(Code::InvalidProducerEpoch),
            (Ordering::Greater, _) | (_, Some(1..)) => Ok(Some(new)),
            _ if now.abs_diff(old.since) < pause => Err(RETRY_UNCHANGED),
            (_, None) => Ok(Some(ResumePoint { since: old.since, ..new })),
            (_, Some(0)) if self.follows_failure => Err(RETRY_UNCHANGED),
            (_, Some(0)) => Ok(None),
        }
    }
}

impl ResumePoint {
    fn key(producer: &Key) -> Key {
        Key { bytes: [&producer.bytes[..], b"/gap"].concat().into(), ..producer.clone() }
    }

    fn encode(&self) -> Bytes {
        let mut bytes = Vec::new();
        bytes.put_i16(self.epoch);
        bytes.put_u32(self.first);
        bytes.put_u64(self.since);
        bytes.put_slice(&self.expected);
        bytes.into()
    }

    fn decode(mut bytes: Bytes) -> Option<Self> {
        let (epoch, first) = (bytes.try_get_i16().ok()?, bytes.try_get_u32().ok()?);
        Some(Self { epoch, first, since: bytes.try_get_u64().ok()?, expected: bytes })
    }
}

impl<H: BrokerBackend> Broker<H> {
    /// Makes this record batch the next that the producer's row expects, or defers it.
    pub(super) async fn resume(
        &self,
        producer: &Key,
        gap: Gap,
        timeout: Duration,
    ) -> Result<ProducerState, KafkaError> {
        let key = ResumePoint::key(producer);
        let state = ProducerState::after_gap(gap.state, gap.sequence);
        let old = self.get(key.clone(), timeout).await?;
        let decoded = old.clone().and_then(ResumePoint::decode);
        let point = gap.next_point(decoded, producer_id::second(self.backend.now()))?;
        let batch = Batch::new()
            .expect(
                producer.clone(),
                gap.state.map_or(Expect::Absent, |it| Expect::Value(it.encode())),
            )
            .expect(key.clone(), old.map_or(Expect::Absent, Expect::Value));
        let batch = match &point {
            Some(point) => batch.put_with_ttl(key, point.encode(), PRODUCER_LIFETIME),
            None => {
                batch.delete(key).put_with_ttl(producer.clone(), state.encode(), PRODUCER_LIFETIME)
            }
        };
        match self.backend.call(Request::Batch(batch), timeout).await {
            Response::Final(Ok(_)) if point.is_none() => Ok(state),
            _ => Err(RETRY_UNCHANGED.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from(first: u32) -> Gap {
        let sequence = ProducerSequence { producer: 7, epoch: 1, first, count: 10 };
        Gap { state: None, sequence, may_have_had_row: true, follows_failure: false }
    }

    #[test]
    fn only_the_earliest_record_batch_is_taken_and_only_after_a_pause() {
        let later = from(60).next_point(None, 100).unwrap();
        let earliest = from(50).next_point(later.clone(), 200).unwrap();
        assert!(later.is_some() && earliest.is_some());
        assert_eq!(from(50).next_point(earliest.clone(), 201), Err(RETRY_UNCHANGED));
        assert_eq!(from(60).next_point(earliest.clone(), 201), Err(RETRY_UNCHANGED));
        let after_failure = Gap { follows_failure: true, ..from(50) };
        assert_eq!(after_failure.next_point(earliest.clone(), 202), Err(RETRY_UNCHANGED));
        assert_eq!(from(50).next_point(earliest.clone(), 202), Ok(None));
        assert_eq!(ResumePoint::decode(earliest.clone().unwrap().encode()), earliest);
    }

    #[test]
    fn a_later_record_batch_takes_the_place_of_one_that_was_given_up() {
        let given_up = from(50).next_point(None, 100).unwrap();
        let later = from(60).next_point(given_up, 300).unwrap();
        assert!(later.is_some(), "it is taken only when it comes again");
        assert_eq!(from(60).next_point(later.clone(), 300), Ok(None));
        assert!(from(50).next_point(later, 300).unwrap().is_some_and(|it| it.since == 300));
    }

    #[test]
    fn the_pause_of_a_gap_that_has_closed_does_not_count_for_the_next() {
        let old = from(50).next_point(None, 100).unwrap();
        let state = Some(ProducerState::before(None, from(40).sequence));
        let new = Gap { state, ..from(50) }.next_point(old, 300).unwrap();
        assert!(new.is_some_and(|it| it.since == 300));
    }
}
