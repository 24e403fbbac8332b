//! Tells the group's coordinator of a handler's calls, so that it can count those that crash.
//!
//! A crash makes a partition change its owner, and the next owner meets the same events first. So a
//! member announces calls only until it has committed events in each of their partitions.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::group::{Crashes, GroupError, GroupResponse, HandlerCall, OffsetRanges};
use kore_model::{Name, Offset, StreamPartition};
use kore_wire::NativeGroupRequest;
use tokio::time::{Instant, sleep_until};

use super::turns::Turn;
use super::{Consumer, EventError, RetryPolicy};
use crate::{ConsumerRecord, Error};

/// How long a process must stay alive before an event's last attempt. One that is being killed again
/// and again then dies here, and not in the handler.
const LAST_ATTEMPT_DELAY: Duration = Duration::from_secs(10);

/// What may be done with some events.
pub(super) enum Verdict {
    /// Call the handler, and then [`Announcer::end`].
    Call { is_suspect: bool, turn: Turn },
    /// They were in a call that crashed, so the handler must get fewer.
    Split,
    /// The event has crashed the handler this many times.
    Dead(u32),
}

/// Announces the calls of one processor's handler.
#[derive(Default)]
pub(super) struct Announcer {
    /// The member ID under which a call was announced, until the coordinator has heard of its end.
    caller: Option<Name>,
    /// Since when an event has waited for its call. The wait may have been cancelled meanwhile.
    waiting: BTreeMap<StreamPartition, (Offset, Instant)>,
}

impl Announcer {
    pub async fn begin(
        &mut self,
        consumer: &mut Consumer,
        policy: &RetryPolicy,
        events: &[ConsumerRecord],
    ) -> Result<Verdict, EventError> {
        if events.iter().all(|it| consumer.owned.is_past_crashes(it.partition)) {
            let turn = self.take_turn(&events[0], false, Duration::ZERO).await;
            return Ok(Verdict::Call { is_suspect: false, turn });
        }
        let mut ranges = OffsetRanges::new();
        for ConsumerRecord { partition, record } in events {
            ranges.entry(*partition).or_insert((record.offset, record.offset)).1 = record.offset;
        }
        let member = &self.caller.insert(consumer.member.clone()).clone();
        let Crashes { is_suspect, count } =
            announce(consumer, member, ranges.clone(), false).await?;
        // One unrelated kill must not make a dead letter, and a coordinator keeps only so many.
        let limit = policy.attempts.clamp(3, 100);
        if count >= limit {
            return Ok(Verdict::Dead(count));
        } else if is_suspect && events.len() > 1 {
            return Ok(Verdict::Split);
        }
        let delay = if count + 1 == limit { LAST_ATTEMPT_DELAY } else { Duration::ZERO };
        let turn = self.take_turn(&events[0], count > 0, delay).await;
        // Without this, a further crash does not count.
        if let Turn::Exclusive { .. } = turn {
            announce(consumer, member, ranges, true).await?;
        }
        Ok(Verdict::Call { is_suspect, turn })
    }

    async fn take_turn(
        &mut self,
        ConsumerRecord { partition, record }: &ConsumerRecord,
        is_exclusive: bool,
        delay: Duration,
    ) -> Turn {
        let waiting = self.waiting.get(partition).filter(|(offset, _)| *offset == record.offset);
        let since = waiting.map_or_else(Instant::now, |(_, since)| *since);
        self.waiting.insert(*partition, (record.offset, since));
        if !delay.is_zero() {
            sleep_until(since + delay).await;
        }
        let turn = Turn::take(is_exclusive, since + delay).await;
        self.waiting.remove(partition);
        turn
    }

    /// Says that the last call has not crashed, unless the coordinator has heard so.
    pub async fn end(&mut self, consumer: &mut Consumer) {
        if let Some(member) = &self.caller
            && announce(consumer, member, OffsetRanges::new(), false).await.is_ok()
        {
            self.caller = None;
        }
    }
}

async fn announce(
    consumer: &mut Consumer,
    member: &Name,
    events: OffsetRanges,
    is_exclusive: bool,
) -> Result<Crashes, EventError> {
    let (config, member) = (&consumer.config, member.clone());
    let stream = config.subscription.stream.clone();
    let call =
        NativeGroupRequest::HandlerCall(HandlerCall { member, stream, events, is_exclusive });
    match config.client.call_group(&config.group, call).await {
        Ok(GroupResponse::Crashes(crashes)) => Ok(crashes),
        Ok(_) => Err(Error::from(GroupError::UnknownOutcome).into()),
        Err(error @ GroupError::UnknownMember) => Err(EventError::Unavailable(error.to_string())),
        Err(error) => Err(Error::from(error).into()),
    }
}
