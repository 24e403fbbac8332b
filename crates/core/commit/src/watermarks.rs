//! What a coordinator learns from its participants' Votes, in place of Acks. See `journal/watermarks.md`.
//!
//! A Vote carries the position of the participant's oldest intent. Any intent before that has been
//! resolved by a command that the participant has applied (rule 7).
//!
//! A watermark counts only for the intents whose votes came from the same leader. Old disks can take a
//! log back, and it then gives the same positions out again. Its later watermarks would pass an intent that it
//! has lost, and nobody would notice the torn batch. A Resolve that asks for an Ack does notice it.

use std::time::Duration;

use kore_model::{Instant, RaftGroupId};
use kore_partition::{ApplyPosition, Participant, rare};
use serde::{Deserialize, Serialize};

/// A participant is asked for Acks unless its watermark passes a vote within this time. That fails if it seldom
/// votes for us, or if any batch is stuck there.
const TIMELY_WITHIN: Duration = Duration::from_millis(125);

/// How far a participant has resolved its intents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Watermark {
    /// Identifies the leader. A term alone does not, because a log that has gone back may repeat it.
    pub(crate) leader_id: u64,
    /// No intent has a lower position.
    pub(crate) lowest_open: ApplyPosition,
}

/// The latest from each Raft group, by its number.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Watermarks(Vec<Option<Progress>>);

#[derive(Clone, Copy, Debug, Hash)]
struct Progress {
    watermark: Watermark,
    /// Our attempts from this sequence number on have had no vote from another of its leaders.
    first_sequence: u64,
    /// A vote that the watermark has yet to pass, and when it ought to have.
    timed: (ApplyPosition, Instant),
    /// Whether it passed the one before in time.
    was_timely: bool,
}

impl Watermarks {
    /// Takes the watermark of a vote for the intent at `position`. We have yet to begin the attempt `next_sequence`.
    #[inline]
    pub fn note(
        &mut self,
        from: RaftGroupId,
        watermark: Watermark,
        position: ApplyPosition,
        next_sequence: u64,
        now: Instant,
    ) {
        let (at, timed) = (from.0 as usize, (position, now + TIMELY_WITHIN));
        if at >= self.0.len() {
            self.0.resize(at + 1, None);
        }
        match &mut self.0[at] {
            Some(known) if known.watermark.leader_id == watermark.leader_id => {
                known.watermark.lowest_open =
                    watermark.lowest_open.max(known.watermark.lowest_open);
                if known.timed.0 < watermark.lowest_open {
                    (known.was_timely, known.timed) = (now < known.timed.1, timed);
                }
            }
            known => {
                let first_sequence = known.map_or(0, |_| {
                    rare!("a watermark came from another leader");
                    next_sequence
                });
                *known = Some(Progress { watermark, first_sequence, timed, was_timely: false });
            }
        }
    }

    /// Whether the participant's watermark is likely to pass its intent of our attempt `sequence` soon.
    #[inline]
    pub fn will_pass(&self, participant: &Participant, sequence: u64, now: Instant) -> bool {
        self.of(participant, sequence).is_some_and(|it| it.was_timely && now < it.timed.1)
    }

    /// Whether it has.
    #[inline]
    pub fn has_passed(&self, participant: &Participant, sequence: u64) -> bool {
        self.of(participant, sequence)
            .is_some_and(|it| participant.position < it.watermark.lowest_open)
    }

    #[inline]
    fn of(&self, participant: &Participant, sequence: u64) -> Option<&Progress> {
        let known = self.0.get(participant.group.0 as usize)?.as_ref();
        known.filter(|it| sequence >= it.first_sequence)
    }
}
