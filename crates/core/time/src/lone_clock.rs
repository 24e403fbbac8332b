//! Doubts a time that rests on one machine's monotonic clock, because the others have rebooted.
//!
//! That machine may have been paused meanwhile, and only the wall clocks can show it. They age
//! nothing, but what they show is in doubt, as a stop is. See `journal/bugs/bug-1603-lone-paused-clock.md`.

use std::time::Duration;

use kore_model::Timestamp;

use crate::heartbeat::{Estimate, Source};
use crate::{GAP_MIN, Heard, StopLength, TOLERANCE};

/// With the error of a reading, a shorter lag stays under [`GAP_MIN`].
const LAG_MIN: Duration = GAP_MIN.saturating_sub(Duration::from_millis(250));

/// What our time may lack, if at most one machine has measured it and the wall clocks disagree.
pub(crate) fn lag_in_doubt(ours: &Estimate, heard: &Heard) -> Option<StopLength> {
    let all = heard.times().chain([*ours]);
    if all.clone().filter(|it| it.source == Source::Own).count() > 1 {
        return None;
    }
    let rebooted = all.filter(|it| it.source != Source::Own && it.stopped > Timestamp(0));
    // A greater lead was that of wrong clocks, which may have been put right since.
    let lead = |it: Estimate| if it.lead <= TOLERANCE { it.lead } else { Duration::ZERO };
    let (lead, date) = (rebooted.map(lead).min()?, ours.date());
    let ahead = heard.each_wall(false).filter(|it| it.earliest - date.latest > lead + LAG_MIN);
    let lag = heard.stop_length(date.earliest);
    (2 * ahead.count() > heard.peers.len() || lag.max == Duration::MAX).then_some(lag)
}
