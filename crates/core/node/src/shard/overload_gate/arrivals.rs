//! Tells the backlog of a stall from that of a higher load. See `journal/stalls-are-not-overload.md`.
//!
//! A stall anywhere, in this thread, a peer, a network or a client, makes requests come late and together.
//! Counted from before the stall, no more have come than usual.

use std::collections::VecDeque;

use kore_model::Instant;

/// So many periods are remembered: a stall as long as a call's default timeout, and three seconds after it.
const PERIODS: usize = 180;
/// The usual rate is the mean of so many periods.
const USUAL_PERIODS: usize = 20;
/// The load has risen if at least this part of the requests of a backlog's time came on top of the usual.
const SURPLUS_MIN: f64 = 0.2;

/// How many requests had come to a shard by the end of each recent period.
#[derive(Debug, Default)]
pub(super) struct ArrivalHistory {
    totals: VecDeque<(Instant, u64)>,
}

impl ArrivalHistory {
    pub fn end_period(&mut self, now: Instant, arrived: u64) {
        let total = self.totals.back().map_or(0, |it| it.1) + arrived;
        if self.totals.len() == PERIODS {
            self.totals.pop_front();
        }
        self.totals.push_back((now, total));
    }

    /// Whether the `latest` requests were only late. That is so if, since some time before the first of them,
    /// requests have come about as often as just before that time.
    pub fn were_only_late(&self, latest: u64) -> bool {
        let Some(&(now, total)) = self.totals.back() else { return false };
        let spans = self.totals.iter().zip(self.totals.iter().skip(USUAL_PERIODS));
        spans.take_while(|(_, to)| total - to.1 >= latest).any(|(from, to)| {
            let usual = (to.1 - from.1) as f64 * (now - to.0).div_duration_f64(to.0 - from.0);
            ((total - to.1) as f64 - usual).max(0.0) < SURPLUS_MIN * latest as f64
        })
    }
}
