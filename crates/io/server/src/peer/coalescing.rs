//! Decides how long envelopes wait for others, so that they share a packet. See
//! `journal/packets.md`.
//!
//! A packet costs CPU on both hosts, and on a busy network it delays every other packet. That cost
//! is expressed as a time, the *linger*. Envelopes leave once their waits add up to the linger, so
//! they wait far less on a busy connection than on a quiet one. They also leave once the linger has
//! passed since the last write, so the first envelope after a pause does not wait at all.
//!
//! The linger is the measured round trip, scaled by how busy the node is. So it is nearly zero on
//! an idle node or a fast network, and grows when packets begin to queue.

use std::time::Duration;

use kore_model::Instant;
use kore_node::Urgency;

/// The most that an urgent envelope waits, however slow the network.
const LINGER_MAX: Duration = Duration::from_millis(10);
/// How long an envelope that is not urgent waits on a busy node, unless the linger is longer.
const LAZY_WAIT: Duration = Duration::from_millis(5);
/// The urgent envelopes a second at which a node is fully busy: about 4,000 order updates.
const BUSY_RATE: f64 = 50_000.0;
/// Below this rate nothing waits: waking up to send would cost more than the packet that it saves.
const LIGHT_RATE: f64 = 10_000.0;
/// The window of the load's measurement is short, so that the end of a burst is soon noticed.
pub const LOAD_WINDOW: Duration = Duration::from_millis(10);

/// How busy a node is, by the rate of urgent envelopes that it sends. Unlike the rate of packets,
/// that does not depend on the linger.
#[derive(Debug, Default)]
pub struct SendLoad {
    window_began: Instant,
    envelopes: u64,
    /// The load in the last window, from 0 to 1.
    share: f64,
}

/// How urgent the envelopes are that one thread has for one connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct UrgencyCounts {
    pub urgent: u32,
    has_soon: bool,
}

/// Decides when the pending envelopes of one connection are due.
#[derive(Debug, Default)]
pub struct Coalescer {
    last_write: Instant,
    urgent: u32,
    /// The sum of the urgent envelopes' arrival times, counted from `last_write`.
    arrivals: Duration,
    due: Option<Instant>,
    /// A moving average, which includes the time that the peer takes to start reading.
    round_trip: Duration,
}

impl SendLoad {
    /// Counts some urgent envelopes, and returns the load, from 0 to 1.
    pub fn count(&mut self, envelopes: u64, now: Instant) -> f64 {
        self.envelopes += envelopes;
        let window = now - self.window_began;
        if window >= 2 * LOAD_WINDOW {
            let rate = self.envelopes as f64 / window.as_secs_f64();
            let share = ((rate - LIGHT_RATE) / (BUSY_RATE - LIGHT_RATE)).clamp(0.0, 1.0);
            *self = Self { window_began: now, envelopes: 0, share };
        }
        self.share
    }
}

impl UrgencyCounts {
    pub fn add(&mut self, urgency: Urgency) {
        match urgency {
            Urgency::Now => self.urgent += 1,
            Urgency::Soon => self.has_soon = true,
            Urgency::Later => {}
        }
    }
}

impl Coalescer {
    /// Adds some envelopes, and returns when all the pending ones are due. Until they are written,
    /// that time can only move earlier.
    pub fn add(&mut self, urgencies: UrgencyCounts, load: f64, now: Instant) -> Instant {
        let linger = self.round_trip.min(LINGER_MAX).mul_f64(load);
        let lazy = LAZY_WAIT.mul_f64(load).max(linger);
        let mut due = now + if urgencies.has_soon { lazy.min(2 * linger) } else { lazy };
        if urgencies.urgent > 0 {
            self.urgent = self.urgent.saturating_add(urgencies.urgent);
            self.arrivals += (now - self.last_write).min(linger) * urgencies.urgent;
            due = due.min(self.last_write + linger.min((linger + self.arrivals) / self.urgent));
        }
        *self.due.insert(self.due.map_or(due, |earlier| earlier.min(due)))
    }

    /// Makes the pending envelopes due now, when waiting would gain nothing more.
    pub fn make_due(&mut self, now: Instant) -> Instant {
        *self.due.insert(self.due.map_or(now, |earlier| earlier.min(now)))
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.due.is_some_and(|due| due <= now)
    }

    pub fn written(&mut self, now: Instant) {
        *self = Self { last_write: now, round_trip: self.round_trip, ..Self::default() };
    }

    pub fn measure(&mut self, round_trip: Duration) {
        // The sample is capped, so that one pause of the peer does not raise the average for long.
        self.round_trip = (7 * self.round_trip + round_trip.min(2 * LINGER_MAX)) / 8;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(1_000_000);
    const MICROSECOND: Duration = Duration::from_micros(1);

    fn urgencies(urgency: Urgency, count: usize) -> UrgencyCounts {
        let mut urgencies = UrgencyCounts::default();
        (0..count).for_each(|_| urgencies.add(urgency));
        urgencies
    }

    /// One that last wrote at `START`.
    fn coalescer(round_trip: Duration) -> Coalescer {
        Coalescer { last_write: START, round_trip, ..Coalescer::default() }
    }

    #[test]
    fn nothing_waits_on_an_idle_node() {
        for urgency in [Urgency::Now, Urgency::Soon, Urgency::Later] {
            assert_eq!(coalescer(LINGER_MAX).add(urgencies(urgency, 1), 0.0, START), START);
        }
    }

    #[test]
    fn no_wait_is_longer_than_its_bound_or_than_the_network_warrants() {
        let wait = |round_trip, urgency| {
            coalescer(round_trip).add(urgencies(urgency, 1), 1.0, START) - START
        };
        let (fast, slow) = (100 * MICROSECOND, Duration::from_secs(1));
        assert_eq!([wait(fast, Urgency::Now), wait(slow, Urgency::Now)], [fast, LINGER_MAX]);
        assert_eq!([wait(fast, Urgency::Soon), wait(slow, Urgency::Soon)], [2 * fast, LINGER_MAX]);
        assert_eq!(
            [wait(fast, Urgency::Later), wait(slow, Urgency::Later)],
            [LAZY_WAIT, LINGER_MAX]
        );
    }

    #[test]
    fn the_more_that_wait_the_sooner_they_leave() {
        let mut coalescer = coalescer(LINGER_MAX);
        assert_eq!(coalescer.add(urgencies(Urgency::Now, 2), 1.0, START), START + LINGER_MAX / 2);
        assert_eq!(coalescer.add(urgencies(Urgency::Now, 6), 1.0, START), START + LINGER_MAX / 8);
        assert_eq!(coalescer.add(urgencies(Urgency::Later, 9), 1.0, START), START + LINGER_MAX / 8);
    }

    #[test]
    fn the_first_urgent_envelope_after_a_pause_leaves_at_once_and_takes_the_rest() {
        let (mut coalescer, now) = (coalescer(LINGER_MAX), START + LINGER_MAX);
        coalescer.add(urgencies(Urgency::Later, 1), 1.0, now);
        assert!(!coalescer.is_due(now));
        coalescer.add(urgencies(Urgency::Now, 1), 1.0, now);
        assert!(coalescer.is_due(now));
    }

    #[test]
    fn the_load_falls_as_soon_as_a_burst_is_over() {
        let mut load = SendLoad { window_began: START, ..SendLoad::default() };
        assert_eq!(load.count(5_000, START + 2 * LOAD_WINDOW), 1.0);
        assert_eq!(load.count(1_000, START + Duration::from_secs(1)), 0.0);
    }
}
