//! Decides whether a shard is overloaded, and what share of its requests it can then take. See
//! `journal/overload-gate.md`.
//!
//! The signal is the *standing wait*: the least backlog of a period, divided by the rate at which the shard
//! has worked. It counts requests and messages, so it means the same on any machine.
//!
//! - A backlog that drains is no overload, however large. So the gate closes only if the work that is
//!   outstanding still grows after half a second, or a long wait has stood for three. A shard that has a long
//!   wait while its peers are overloaded needs no more proof: their refusals may be what keeps it from growing.
//! - The backlog of a stall grows while it leaves the sockets. If requests have come no faster than before,
//!   the gate closes only once the wait has stood for three seconds, and puts their deadlines at risk.
//! - A bulk load also grows the backlog, for as long as it takes to arrive, and would rather wait than fail.
//!   So a backlog that came mostly from such loads is overload only once it has stood for three seconds.
//! - Requests that wait for a disk, a network or a quorum are no backlog, unless they keep others from starting.
//! - Once it has closed, the share follows the wait's distance from a target, and the wait's trend, as in
//!   PIE (RFC 8033). Only a wait that a lower share would shorten counts, or it would hold the share down.

mod arrivals;

use std::time::Duration;

use kore_model::{Instant, Share, Ticket};
use kore_partition::rare;

use self::arrivals::ArrivalHistory;

const PERIOD: Duration = Duration::from_millis(50);
/// So short a queue still keeps the shard busy.
const TARGET: Duration = Duration::from_millis(10);
/// An iteration takes every message that has come. Those beyond this many count as a backlog.
pub(super) const MESSAGES_PER_ITERATION: u64 = 1024;

/// Work must still grow after this long, which is longer than clients spread the backlog of a failover. It must
/// have grown in so much of that time.
const GRACE: Duration = Duration::from_millis(500);
const GROWING_FOR: Duration = Duration::from_millis(300);
/// A period counts if its growth is at least this part of the work that it did.
const GROWTH_MIN: f64 = 0.03;
/// While the log's writes are queued for longer than this, time counts for only a third, so that a disk
/// may stall for a second.
pub(super) const SLOW_SYNC: Duration = Duration::from_millis(50);
/// A wait above the target that does not grow must have lasted this long, and be at least `LONG_WAIT`.
const STANDING_FOR: Duration = Duration::from_secs(3);
const LONG_WAIT: Duration = Duration::from_millis(100);
/// The same for the backlog of a stall. It is the longest that [`ratio`] can tell.
const STALL_WAIT: Duration = Duration::from_secs(1);
/// Once the share is whole again, the gate stays ready to lower it for this long.
const READY_FOR: Duration = Duration::from_millis(500);
/// The same while its peers still refuse. They would refuse the batches that its held gets lead to.
const READY_FOR_PEERS: Duration = Duration::from_secs(2);

/// The share changes by the wait's excess over the target, divided by this, and by this part of its trend.
const CORRECTION_TIME: Duration = Duration::from_millis(600);
const TREND_GAIN: f64 = 0.15;
/// A period without a queue raises the share by this factor. After so many in a row the load has probably
/// fallen, and each raises it by this much more.
const RISE: f64 = 1.03;
const SLOW_RISES: u32 = 14;
const SPEED_UP: f64 = 0.05;
/// The bounds on one period's change, so that one stall does little.
const FACTOR_MIN: f64 = 0.9;
const FACTOR_MAX: f64 = 1.4;
const SHARE_MIN: f64 = 0.01;
/// A closed gate's highest share passes every new request, but none that a client has held. Those would all come
/// at once, while the gate is still quick to refuse.
const SHARE_MAX: Share = Share(Ticket::LAST.0 - 1);
/// The first share is the part of the requests that was served, but no less. A stall may have lowered that part.
const FIRST_SHARE_MIN: f64 = 0.5;

/// The controller of one shard.
#[derive(Debug, Default)]
pub(super) struct OverloadGate {
    period: Period,
    last_wait: Duration,
    others_limited_until: Instant,
    /// Until then, the gate has only just opened.
    reopened_until: Instant,
    arrivals: ArrivalHistory,
    state: State,
}

/// What a shard has seen since the period began.
#[derive(Debug, Default)]
struct Period {
    began: Instant,
    arrived: u64,
    /// Those of them that were part of a bulk load.
    bulk: u64,
    started: u64,
    messages: u64,
    /// Requests that left the queue without starting.
    dropped: u64,
    /// The least of each that any iteration had as its backlog.
    least: Option<(u64, u64)>,
    is_disk_slow: bool,
}

#[derive(Debug)]
enum State {
    Open(Congestion),
    Closed(Regulator),
}

/// The share of a closed gate.
#[derive(Debug)]
struct Regulator {
    share: f64,
    /// The periods in a row that had no standing wait.
    idle_periods: u32,
    whole_for: Duration,
}

/// The evidence of overload so far.
#[derive(Debug, Default)]
struct Congestion {
    /// How long the wait has been above the target without a break.
    standing_for: Duration,
    /// These two count a slow disk's time for less.
    lasted: Duration,
    growing_for: Duration,
    /// The sums of its periods' counts.
    arrived: u64,
    bulk: u64,
    started: u64,
    dropped: u64,
    /// The most outstanding requests so far, including the dropped, and the highest backlog of messages.
    /// Only a new high is growth, so callers that wait for their answers soon show none.
    highest: (u64, u64),
}

impl Default for State {
    fn default() -> Self {
        Self::Open(Congestion::default())
    }
}

impl OverloadGate {
    /// Counts an iteration that started and left queued so many requests, and took so many messages.
    pub fn note_iteration(&mut self, started: usize, queued: usize, messages: u64) {
        let period = &mut self.period;
        period.started += started as u64;
        period.messages += messages;
        let ours = (queued as u64, messages.saturating_sub(MESSAGES_PER_ITERATION));
        period.least = Some(period.least.map_or(ours, |it| (it.0.min(ours.0), it.1.min(ours.1))));
    }

    pub fn note_arrival(&mut self, is_bulk: bool) {
        self.period.arrived += 1;
        self.period.bulk += u64::from(is_bulk);
    }

    pub fn note_dropped(&mut self) {
        self.period.dropped += 1;
    }

    pub fn note_slow_disk(&mut self) {
        self.period.is_disk_slow = true;
    }

    /// Notes the share of another shard, to which this one sends batches.
    pub fn note_others_share(&mut self, now: Instant, share: Share) {
        if share < SHARE_MAX {
            self.others_limited_until = now + READY_FOR;
        }
    }

    /// `None` while the gate is open.
    pub fn share(&self) -> Option<Share> {
        let State::Closed(Regulator { share, .. }) = self.state else { return None };
        Some(Share((share * f64::from(Share::ALL.0)) as u16).min(SHARE_MAX))
    }

    /// Ends the period if it is over, and returns whether it did. `outstanding` counts the requests that are
    /// queued or in flight.
    pub fn tick(&mut self, now: Instant, outstanding: impl FnOnce() -> usize) -> bool {
        let span = now - self.period.began;
        if span < PERIOD {
            return false;
        }
        let period =
            std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
        // A thread that was held up has seen no more than in a usual period.
        let span = span.min(2 * PERIOD);
        let (queued, messages) = period.least.unwrap_or_default();
        let wait = span.mul_f64(ratio(queued, period.started) + ratio(messages, period.messages));
        let last_wait = std::mem::replace(&mut self.last_wait, wait);
        self.arrivals.end_period(now, period.arrived);

        let are_others_limited = now < self.others_limited_until;
        if let State::Open(congestion) = &mut self.state {
            // The overload is not over then, and only its peers' refusals had relieved this shard.
            let has_opened_early = are_others_limited && now < self.reopened_until;
            let is_overload = if wait <= TARGET {
                congestion.ease(span);
                false
            } else {
                let is_growing = congestion.extend(&period, span, outstanding() as u64);
                if !has_opened_early && self.arrivals.were_only_late(congestion.arrived) {
                    congestion.has_stood(wait, STALL_WAIT)
                } else {
                    congestion.is_overload(wait, is_growing, are_others_limited)
                }
            };
            if is_overload {
                rare!("a shard was overloaded");
                self.state = State::Closed(Regulator {
                    share: congestion.served_part(),
                    idle_periods: 0,
                    whole_for: Duration::ZERO,
                });
            }
        }
        if let State::Closed(regulator) = &mut self.state {
            regulator.adjust(span, wait, last_wait, ratio(period.dropped, period.started));
            if regulator.whole_for > if are_others_limited { READY_FOR_PEERS } else { READY_FOR } {
                (self.state, self.reopened_until) = (State::default(), now + STANDING_FOR);
            }
        }
        true
    }
}

impl Regulator {
    fn adjust(&mut self, span: Duration, wait: Duration, last_wait: Duration, dropped: f64) {
        // By how much the load has exceeded the work done, as a part of that work.
        let trend = (wait.as_secs_f64() - last_wait.as_secs_f64()) / span.as_secs_f64() + dropped;
        self.idle_periods = if wait.is_zero() { self.idle_periods + 1 } else { 0 };
        let factor = if self.idle_periods > 1 {
            let quick = self.idle_periods.saturating_sub(SLOW_RISES);
            (RISE + SPEED_UP * f64::from(quick)).min(FACTOR_MAX)
        } else {
            let excess =
                (wait.as_secs_f64() - TARGET.as_secs_f64()) / CORRECTION_TIME.as_secs_f64();
            // A long queue may shrink only because its oldest requests were refused.
            let most = if wait > 2 * TARGET { 1.0 } else { RISE };
            // Requests that passed before the last cut still arrive, so a wait that falls fast needs no further one.
            let least = if wait < last_wait * 2 / 3 { 1.0 } else { FACTOR_MIN };
            (1.0 - excess - TREND_GAIN * trend).clamp(least, most)
        };
        self.share = (self.share * factor).clamp(SHARE_MIN, 1.0);
        self.whole_for = if self.share < 1.0 { Duration::ZERO } else { self.whole_for + span };
    }
}

impl Congestion {
    /// The part of the requests that the shard has been able to start.
    fn served_part(&self) -> f64 {
        (self.started as f64 / self.arrived.max(1) as f64).clamp(FIRST_SHARE_MIN, 1.0)
    }

    /// The whole congestion counts. Any overload that lasts makes connections deep, but a bulk load's begin so.
    fn is_bulk(&self) -> bool {
        2 * self.bulk > self.arrived
    }

    /// One short wait among long ones may be chance, so it does not undo all the growth.
    fn ease(&mut self, span: Duration) {
        self.standing_for = Duration::ZERO;
        self.growing_for = self.growing_for.saturating_sub(2 * span);
        if self.growing_for.is_zero() {
            *self = Self::default();
        }
    }

    /// Adds a period, and returns whether the backlog grew in it.
    fn extend(&mut self, period: &Period, span: Duration, outstanding: u64) -> bool {
        self.arrived += period.arrived;
        self.bulk += period.bulk;
        self.started += period.started;
        self.dropped += period.dropped;
        let ours = (outstanding + self.dropped, period.least.unwrap_or_default().1);
        let growth = ratio(ours.0.saturating_sub(self.highest.0), period.started)
            + ratio(ours.1.saturating_sub(self.highest.1), period.messages);
        self.highest = (self.highest.0.max(ours.0), self.highest.1.max(ours.1));
        let counted = if period.is_disk_slow { span / 3 } else { span };
        let is_growing = growth >= GROWTH_MIN;
        self.standing_for += span;
        self.lasted += counted;
        self.growing_for += counted * is_growing.into();
        is_growing
    }

    fn has_stood(&self, wait: Duration, least: Duration) -> bool {
        self.standing_for >= STANDING_FOR && wait >= least
    }

    fn is_overload(&self, wait: Duration, is_growing: bool, are_others_limited: bool) -> bool {
        let has_grown = is_growing && self.lasted >= GRACE && self.growing_for >= GROWING_FOR;
        let has_spread = are_others_limited && wait >= LONG_WAIT / 2;
        self.has_stood(wait, LONG_WAIT) || (!self.is_bulk() && (has_grown || has_spread))
    }
}

/// How many periods the backlog would take. A shard that did nothing is not infinitely slow.
fn ratio(backlog: u64, done: u64) -> f64 {
    (backlog as f64 / done.max(1) as f64).min(20.0)
}

#[cfg(test)]
mod tests;
