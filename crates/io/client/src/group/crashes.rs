//! Tells the group's coordinator of a handler's calls, so that it can count those that crash. See
//! `journal/bug-270-crashing-event.md`.
//!
//! A crash makes a partition change its owner, and the next owner meets the same events first. So a
//! member announces calls only until it has committed events in each of their partitions.

use kore_model::group::{Crashes, GroupError, GroupResponse, HandlerCall, OffsetRanges};
use kore_model::{Invalid, NotAttempted};
use kore_wire::NativeGroupRequest;
use tokio::sync::{Mutex, MutexGuard};

use super::{Consumer, EventError, RetryPolicy};
use crate::{ConsumerRecord, Error};

/// Held for a call with an event that has crashed a handler by itself. Otherwise the slow event of
/// one processor would be blamed for each crash of another in the same process.
static EXCLUSIVE: Mutex<()> = Mutex::const_new(());

/// What may be done with some events.
pub(super) enum Verdict {
    /// Call the handler, and then [`Announcer::end`].
    Call { is_suspect: bool, exclusive: Option<MutexGuard<'static, ()>> },
    /// They were in a call that crashed, so the handler must get fewer.
    Split,
    /// The event has crashed the handler this many times.
    Dead(u32),
}

/// Announces the calls of one processor's handler.
#[derive(Default)]
pub(super) struct Announcer {
    is_calling: bool,
}

impl Announcer {
    pub async fn begin(
        &mut self,
        consumer: &mut Consumer,
        policy: &RetryPolicy,
        events: &[ConsumerRecord],
    ) -> Result<Verdict, EventError> {
        if events.iter().all(|it| consumer.owned.is_past_crashes(it.partition)) {
            return Ok(Verdict::Call { is_suspect: false, exclusive: None });
        }
        let mut ranges = OffsetRanges::new();
        for ConsumerRecord { partition, record } in events {
            ranges.entry(*partition).or_insert((record.offset, record.offset)).1 = record.offset;
        }
        self.is_calling = true;
        let Crashes { is_suspect, count } = announce(consumer, ranges.clone(), false).await?;
        // One unrelated kill must not make a dead letter, and a coordinator keeps only so many.
        if count >= policy.attempts.clamp(3, 100) {
            return Ok(Verdict::Dead(count));
        } else if is_suspect && events.len() > 1 {
            return Ok(Verdict::Split);
        }
        let mut exclusive = None;
        if count > 0 {
            exclusive = Some(EXCLUSIVE.lock().await);
            announce(consumer, ranges, true).await?;
        }
        Ok(Verdict::Call { is_suspect, exclusive })
    }

    /// Says that the last call has not crashed. If that fails, the next announcement replaces it.
    pub async fn end(&mut self, consumer: &mut Consumer) {
        if self.is_calling {
            _ = announce(consumer, OffsetRanges::new(), false).await;
            self.is_calling = false;
        }
    }
}

async fn announce(
    consumer: &mut Consumer,
    events: OffsetRanges,
    is_exclusive: bool,
) -> Result<Crashes, EventError> {
    let (config, member) = (&consumer.config, consumer.member.clone());
    let stream = config.subscription.stream.clone();
    let call =
        NativeGroupRequest::HandlerCall(HandlerCall { member, stream, events, is_exclusive });
    match config.client.call_group(&config.group, call).await {
        Ok(GroupResponse::Crashes(crashes)) => Ok(crashes),
        // An older node does not know the request.
        Ok(_) | Err(GroupError::NotAttempted(NotAttempted::Invalid(Invalid::Malformed(_)))) => {
            Ok(Crashes::default())
        }
        Err(error @ GroupError::UnknownMember) => Err(EventError::Unavailable(error.to_string())),
        Err(error) => Err(Error::from(error).into()),
    }
}
