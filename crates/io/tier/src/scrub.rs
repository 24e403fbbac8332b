//! Has a leader read all its objects back in turn, so that damage shows while a backup or an earlier
//! version in the store can still mend it.

use std::ops::Range;
use std::time::Duration;

use kore_model::{Offset, TierObject, Timestamp};

use crate::LogContext;

const PASS: Duration = Duration::from_secs(7 * 24 * 3600);
/// It bounds what one stream partition reads from the store. A pass over many objects takes longer.
const PAUSE_MIN: Duration = Duration::from_secs(60);
const PAUSE_MAX: Duration = Duration::from_secs(24 * 3600);

/// How far one leader has come.
#[derive(Debug, Default)]
pub struct ObjectScrub {
    /// No read is due at these dates.
    pause: Option<Range<Timestamp>>,
    next: Option<Offset>,
}

impl ObjectScrub {
    /// The object that is due to be read.
    pub fn due(&mut self, cx: &LogContext) -> Option<TierObject> {
        cx.term?;
        let pause = pause_millis(cx)?;
        // The first pause ends at the same date for every leader, so short terms do not put it off.
        let turn = cx.date.0 / pause;
        if self.pause.get_or_insert(cx.date..Timestamp((turn + 1) * pause)).contains(&cx.date) {
            return None;
        }
        cx.with_objects(|list| {
            // A new leader begins by the date, and so about where the last one stopped.
            let by_date = (turn as usize).checked_rem(list.count())?;
            let next = match self.next {
                Some(offset) => list.from(offset.max(list.start())).next(),
                None => list.from(list.start()).nth(by_date),
            };
            next.or(list.from(list.start()).next()).copied()
        })
    }

    /// Moves on as a read begins, so that an object which never answers holds up no other.
    pub fn pass(&mut self, object: &TierObject, cx: &LogContext) {
        self.pause = pause_millis(cx).map(|it| cx.date..Timestamp(cx.date.0 + it));
        self.next = Some(object.end);
    }
}

fn pause_millis(cx: &LogContext) -> Option<u64> {
    let pause = PASS.checked_div(cx.with_objects(|list| list.count()) as u32)?;
    Some(pause.clamp(PAUSE_MIN, PAUSE_MAX).as_millis() as u64)
}
