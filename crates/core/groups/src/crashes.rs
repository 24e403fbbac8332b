//! Remembers the calls of handlers that never returned, so that an event which crashes its processor
//! becomes a dead letter.
//!
//! - A crash counts against an event only if the handler had that event alone.
//! - A call that returns clears the count, even if its member has been removed meanwhile.
//! - To forget a crash is safe: it only delays a dead letter. So a call in progress is not saved,
//!   and the oldest crashes make room for new ones.

use kore_model::group::{Crashes, OffsetRanges};
use kore_model::{Name, StreamId};
use serde::{Deserialize, Serialize};

use crate::streams::TrackedStreams;

/// How many ranges a group keeps, besides two for each partition.
const SPARE_RANGES: usize = 256;
/// What a call takes besides its ranges: its member's ID, and the first node of its map.
const CALL_BYTES: usize = 384;
const RANGE_BYTES: usize = 64;

/// One call of a member's handler.
#[derive(Debug, Serialize, Deserialize)]
pub struct Call {
    member: Name,
    stream: StreamId,
    /// Those of its events that the group has not passed since.
    events: OffsetRanges,
    is_single: bool,
}

/// The calls that were in progress when their members left the group, oldest first.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CrashedCalls(Vec<Call>);

impl Call {
    pub fn new(member: Name, stream: StreamId, events: OffsetRanges) -> Self {
        let is_single = events.len() == 1 && events.values().all(|(first, last)| first == last);
        Self { member, stream, events, is_single }
    }

    /// Whether the member will make this call, after it has heard of these crashes.
    pub fn goes_ahead(&self, crashes: Crashes, is_exclusive: bool) -> bool {
        if self.is_single { crashes.count == 0 || is_exclusive } else { !crashes.is_suspect }
    }

    fn has_same_event(&self, other: &Self) -> bool {
        self.is_single
            && other.is_single
            && (self.stream, &self.events) == (other.stream, &other.events)
    }
}

impl CrashedCalls {
    pub fn ranges(&self) -> usize {
        self.0.iter().map(|call| call.events.len()).sum()
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        self.0.len() * CALL_BYTES + self.ranges() * RANGE_BYTES
    }

    pub fn any_in(&self, streams: &TrackedStreams) -> bool {
        self.0.iter().any(|call| streams.has(call.stream))
    }

    pub fn add(&mut self, call: Call, streams: &TrackedStreams) {
        self.0.push(call);
        while self.ranges() > 2 * streams.stream_partitions().count() + SPARE_RANGES {
            self.0.remove(0);
        }
    }

    /// Forgets the events before the call's, which have been committed, and returns what is known
    /// of the call's own.
    pub fn before(&mut self, call: &Call) -> Crashes {
        let mut crashes = Crashes::default();
        for crashed in self.0.iter_mut().filter(|it| it.stream == call.stream) {
            crashed.events.retain(|partition, (_, last)| {
                call.events.get(partition).is_none_or(|(first, _)| first <= last)
            });
            crashes.is_suspect |= crashed.events.keys().any(|it| call.events.contains_key(it));
            crashes.count += u32::from(crashed.has_same_event(call));
        }
        self.0.retain(|it| !it.events.is_empty());
        crashes
    }

    /// The member's handler has returned. `call` is `None` if that member is not in the group.
    pub fn on_returned(&mut self, member: &Name, call: Option<Call>) {
        let removed = self.0.iter().position(|it| it.member == *member);
        if let Some(call) = call.or_else(|| Some(self.0.remove(removed?))) {
            self.0.retain(|it| !it.has_same_event(&call));
        }
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{Offset, StreamPartition};

    use super::*;

    /// A member can leave in the middle of a call, and join again, as often as it likes.
    #[test]
    fn a_call_of_one_event_counts_for_all_that_it_takes() {
        let (member, range) = ("m".repeat(64), (StreamPartition(0), (Offset(0), Offset(0))));
        let call = Call::new(member.as_str().into(), StreamId(1), [range].into());
        // A node of a `BTreeMap` has room for 11 entries.
        let taken = size_of_val(&call) + member.len() + 11 * (4 + 8 + 8);
        assert!(CrashedCalls(vec![call]).bytes() >= taken);
    }
}
