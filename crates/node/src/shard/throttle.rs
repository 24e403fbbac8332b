//! How many jobs a shard may start, going by how long they wait to reach it.
//!
//! A shard cannot refuse its peers, whose work is already half done, so clients' jobs get the time
//! that is left. Nobody knows how much that is. The throttle feels for it: it lets fewer start while
//! the delay is over its target, and more while it is under.
//!
//! - It does nothing until the delay has stood for a while, so a stall or a burst goes unnoticed.
//! - The delay is the shard's own. A partition that is stuck, or far away, adds nothing to it.

use std::mem::take;
use std::time::Duration;

use kore_model::Instant;
use kore_partition::rare;

/// Several times the delay at capacity. Rounds this long are full enough to be as cheap as any.
const TARGET: Duration = Duration::from_millis(3);
const PERIOD: Duration = Duration::from_millis(25);
const PERIODS_TO_ENGAGE: u32 = 4;
/// It lets go once no job has had to wait for this long.
const CALM: Duration = Duration::from_secs(1);
/// The most that one period can do to the rate.
const CUT_MAX: f64 = 0.7;
const RISE_MAX: f64 = 1.1;

#[derive(Debug, Default)]
pub(super) struct Throttle {
    period: Period,
    /// In a row, and the delay in the first.
    slow_periods: (u32, Duration),
    limit: Option<Limit>,
}

#[derive(Debug, Default)]
struct Period {
    began: Instant,
    arrivals: u32,
    delays: Duration,
}

#[derive(Debug)]
struct Limit {
    since: Instant,
    per_second: f64,
    /// Jobs that may start, as reckoned at this time.
    credit: (f64, Instant),
    last_denied: Instant,
}

impl Throttle {
    pub fn note_arrival(&mut self, delay: Duration) {
        self.period.arrivals += 1;
        self.period.delays += delay;
    }

    /// Counts the job as started, if so.
    pub fn may_start(&mut self, now: Instant) -> bool {
        let Some(limit) = &mut self.limit else { return true };
        let (credit, reckoned) = limit.credit;
        let most = limit.per_second * PERIOD.as_secs_f64() + 1.0;
        let credit = most.min(credit + limit.per_second * (now - reckoned).as_secs_f64());
        let may = credit >= 1.0;
        limit.credit = (credit - f64::from(may), now);
        if !may {
            limit.last_denied = now;
        }
        may
    }

    /// For how long it has been holding the shard back.
    pub fn engaged_for(&self, now: Instant) -> Duration {
        self.limit.as_ref().map_or(Duration::ZERO, |limit| now - limit.since)
    }

    /// Due at each tick. The rate never falls below `floor`.
    pub fn adjust(&mut self, now: Instant, floor: f64) {
        if now - self.period.began < PERIOD {
            return;
        }
        let Period { began, arrivals, delays } = take(&mut self.period);
        self.period.began = now;
        let delay = delays / arrivals.max(1);
        let offered = f64::from(arrivals) / (now - began).as_secs_f64();
        // Below the floor, the delay is not of our clients' making.
        let is_slow = delay > TARGET && offered > floor;
        self.slow_periods = match self.slow_periods {
            _ if !is_slow => (0, Duration::ZERO),
            // A delay that has halved is a backlog that is draining by itself.
            (count @ 1.., first) if delay > first / 2 => (count + 1, first),
            _ => (1, delay),
        };
        // The eighth root, since a little more load makes for a lot more delay.
        let change = TARGET.div_duration_f64(delay).sqrt().sqrt().sqrt().clamp(CUT_MAX, RISE_MAX);
        match &mut self.limit {
            Some(limit) if !is_slow && now - limit.last_denied > CALM => self.limit = None,
            // A rate that is not being used says nothing of what the shard could do.
            Some(limit) if limit.last_denied < began => {
                let in_use = if is_slow { offered.min(limit.per_second) } else { limit.per_second };
                limit.per_second = floor.max(in_use * change.min(1.0));
            }
            Some(limit) => limit.per_second = floor.max(limit.per_second * change),
            None if self.slow_periods.0 >= PERIODS_TO_ENGAGE => {
                rare!("a shard was throttled");
                let (per_second, credit) = (floor.max(offered * change), (0.0, now));
                self.limit = Some(Limit { since: now, per_second, credit, last_denied: now });
            }
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOR: f64 = 2000.0;
    const JOB: Duration = Duration::from_micros(20);

    /// A shard that can do 50,000 jobs a second, and whose turns last as long as their work does.
    #[derive(Default)]
    struct Model {
        throttle: Throttle,
        now: Instant,
        turn: Duration,
    }

    impl Model {
        /// Returns how many jobs started, and how many were denied.
        fn offer(&mut self, per_second: f64, span: Duration) -> (u32, u32) {
            let (end, mut started, mut denied) = (self.now + span, 0, 0);
            while self.now < end {
                let arrivals = (per_second * self.turn.as_secs_f64()).round() as u32;
                (0..arrivals).for_each(|_| self.throttle.note_arrival(self.turn / 2));
                let jobs =
                    (0..arrivals).filter(|_| self.throttle.may_start(self.now)).count() as u32;
                self.throttle.adjust(self.now, FLOOR);
                (started, denied) = (started + jobs, denied + arrivals - jobs);
                self.turn = Duration::from_micros(200) + JOB * jobs;
                self.now = self.now + self.turn;
            }
            (started, denied)
        }
    }

    #[test]
    fn a_stall_below_capacity_holds_nothing_back() {
        let mut model = Model::default();
        model.offer(30_000.0, CALM);
        model.turn = Duration::from_millis(80);
        model.now = model.now + model.turn;
        assert_eq!(model.offer(30_000.0, CALM).1, 0);
    }

    #[test]
    fn under_overload_turns_stay_short_and_the_shard_busy() {
        let mut model = Model::default();
        model.offer(100_000.0, 5 * CALM);
        let (started, _) = model.offer(100_000.0, 10 * CALM);
        assert!(started > 450_000, "{started}");
        assert!(model.turn < 10 * TARGET, "{:?}", model.turn);

        model.offer(30_000.0, 2 * CALM);
        assert_eq!(model.throttle.engaged_for(model.now), Duration::ZERO);
    }
}
