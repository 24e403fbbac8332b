//! Doubts a time that rests on one machine's monotonic clock, because the others have rebooted.
//!
//! That machine may have been paused meanwhile, or its clock may have jumped, and only the wall clocks can
//! show it. So nothing is served until the time is known. See `journal/bugs/bug-1603-lone-paused-clock.md`.

use std::time::Duration;

use kore_model::Timestamp;

use crate::bounds::ClockBounds;
use crate::heartbeat::{Estimate, Source};
use crate::{GAP_MIN, Heard, TOLERANCE, WallOffset};

/// With the error of a reading, a shorter lag stays under [`GAP_MIN`].
const LAG_MIN: Duration = GAP_MIN.saturating_sub(Duration::from_millis(250));

/// Why the wall clocks do not bear out a time that one machine has measured.
#[derive(Clone, Copy, Debug)]
pub(crate) enum LoneDoubt {
    MayLackAStop,
    /// They show this earlier time, which is still after the others' stop.
    MayHaveJumped(ClockBounds),
}

/// Finds a doubt only if at most one machine has measured our time. `offset` is our own.
pub(crate) fn judge(
    ours: &Estimate,
    offset: Option<WallOffset>,
    heard: &Heard,
) -> Option<LoneDoubt> {
    let all = heard.offsets(ours, offset);
    if all.clone().filter(|it| it.0.source == Source::Own).count() > 1 {
        return None;
    }
    let rebooted = all.filter(|it| it.0.source != Source::Own && it.0.stopped > Timestamp(0));
    // A greater lead was that of wrong clocks, which may have been put right since.
    let lead = |it: Estimate| if it.lead <= TOLERANCE { it.lead } else { Duration::ZERO };
    let (lead, date) = (rebooted.clone().map(|it| lead(it.0)).min()?, ours.date());
    let count =
        |is_off: &dyn Fn(&ClockBounds) -> bool| heard.each_wall(false).filter(is_off).count();

    let (last, offset) = rebooted.max_by_key(|it| it.0.stopped)?;
    let offset = offset.unwrap_or(WallOffset::of(ours));
    let shown = offset.time_of(heard.walls());
    let is_passed = |it: ClockBounds| ours.elapsed.earliest - it.latest > LAG_MIN;
    // Wall clocks that have been put right to our date show no jump.
    let has_jumped = is_passed(shown) && date.earliest - heard.walls().latest > LAG_MIN;
    if has_jumped && shown.latest.at(heard.now) + LAG_MIN >= last.stopped {
        return Some(LoneDoubt::MayHaveJumped(shown));
    }

    let ahead = count(&|it| it.earliest - date.latest > lead + LAG_MIN);
    // Clocks that are far behind could show no pause, so they outvote none that does.
    let is_behind = |it: &ClockBounds| date.earliest - it.latest > TOLERANCE;
    let may_lack = ahead > 0 && 2 * (ahead + count(&is_behind)) > heard.peers.len()
        || is_behind(&heard.walls());
    may_lack.then_some(LoneDoubt::MayLackAStop)
}
