//! Doubts a time that rests on one machine's monotonic clock, because the others have rebooted.
//!
//! That machine may have been paused meanwhile, and only the wall clocks can show it. All machines
//! have then stopped, so nothing is served until the time is known. See `journal/bugs/bug-1603-lone-paused-clock.md`.

use std::time::Duration;

use kore_model::Timestamp;

use crate::bounds::ClockBounds;
use crate::heartbeat::{Estimate, Source};
use crate::{GAP_MIN, Heard, TOLERANCE};

/// With the error of a reading, a shorter lag stays under [`GAP_MIN`].
const LAG_MIN: Duration = GAP_MIN.saturating_sub(Duration::from_millis(250));

/// Whether at most one machine has measured our time, and the wall clocks disagree with it.
pub(crate) fn may_lack_a_stop(ours: &Estimate, heard: &Heard) -> bool {
    let all = heard.times().chain([*ours]);
    if all.clone().filter(|it| it.source == Source::Own).count() > 1 {
        return false;
    }
    let rebooted = all.filter(|it| it.source != Source::Own && it.stopped > Timestamp(0));
    // A greater lead was that of wrong clocks, which may have been put right since.
    let lead = |it: Estimate| if it.lead <= TOLERANCE { it.lead } else { Duration::ZERO };
    let (Some(lead), date) = (rebooted.map(lead).min(), ours.date()) else { return false };
    let count =
        |is_off: &dyn Fn(&ClockBounds) -> bool| heard.each_wall(false).filter(is_off).count();
    let ahead = count(&|it| it.earliest - date.latest > lead + LAG_MIN);
    // Clocks that are far behind could show no pause, so they outvote none that does.
    let is_behind = |it: &ClockBounds| date.earliest - it.latest > TOLERANCE;
    ahead > 0 && 2 * (ahead + count(&is_behind)) > heard.peers.len() || is_behind(&heard.walls())
}
