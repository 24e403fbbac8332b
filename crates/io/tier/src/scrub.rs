//! Has a leader read all its objects back in turn, so that damage shows while a backup or an earlier
//! version in the store can still mend it.

use std::time::Duration;

use kore_model::{Instant, Offset, TierObject};

use crate::LogContext;

const PASS: Duration = Duration::from_secs(7 * 24 * 3600);
/// It bounds what one stream partition reads from the store. A pass over many objects takes longer.
const PAUSE_MIN: Duration = Duration::from_secs(60);
/// A leader that does not last for a whole pass still reads some objects.
const PAUSE_MAX: Duration = Duration::from_secs(24 * 3600);

/// How far one leader has come.
#[derive(Debug, Default)]
pub struct ObjectScrub {
    last: Option<Instant>,
    next: Option<Offset>,
}

impl ObjectScrub {
    /// The object that is due to be read.
    pub fn due(&mut self, cx: &LogContext) -> Option<TierObject> {
        cx.term?;
        let waited = cx.now - *self.last.get_or_insert(cx.now);
        cx.with_objects(|list| {
            let pause = PASS.checked_div(list.count() as u32)?.clamp(PAUSE_MIN, PAUSE_MAX);
            (waited >= pause).then_some(())?;
            // A new leader begins by the date, and so about where the last one stopped.
            let by_date = (cx.date.0 / pause.as_millis() as u64) as usize % list.count();
            let next = match self.next {
                Some(offset) => list.from(offset.max(list.start())).next(),
                None => list.from(list.start()).nth(by_date),
            };
            next.or(list.from(list.start()).next()).copied()
        })
    }

    /// Moves on as a read begins, so that an object which never answers holds up no other.
    pub fn pass(&mut self, object: &TierObject, now: Instant) {
        (self.last, self.next) = (Some(now), Some(object.end));
    }
}
