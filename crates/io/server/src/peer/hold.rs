//! Holds envelopes back so that they share packets, on a node that is talking with many others. See
//! `journal/holds.md`. Only speed depends on this.
//!
//! A packet costs the same however little it carries, and the commit protocol sends a few envelopes
//! to every node. So each connection keeps a *gap* between its packets, which grows with the number
//! of busy connections to nodes that are not neighbours. That bounds the node's packets a second.
//!
//! - An envelope waits only if its connection has sent a packet within the gap.
//! - One that no client awaits waits longer, to leave with one that is awaited.
//! - Neighbours keep a fraction of the gap, because an update passes between them most often.
//! - With few busy connections there is no gap, so small clusters and light loads lose no time.

use std::time::Duration;

use kore_model::Instant;

use crate::shared::load::PacketPressure;

/// A connection is busy if it was given an envelope in the last window.
const WINDOW: Duration = Duration::from_millis(20);
/// With fewer busy connections than this, nothing is held.
const BUSY_MIN: u32 = 4;
/// With this many, the node is short of packets, and saves them elsewhere too.
const BUSY_WHEN_SHORT: u32 = 20;
/// The gap is this long for each busy connection, so together they send at most 12,500 packets a second.
const SPACING_MIN: Duration = Duration::from_micros(80);
/// They also send at most this many in a round trip. A network that is short of packets queues them,
/// so its round trip grows, and the gap grows with it until the queues are short.
const PACKETS_PER_ROUND_TRIP: u32 = 32;
const GAP_MAX: Duration = Duration::from_millis(12);
const NEIGHBOUR_DIVISOR: u32 = 6;
/// An envelope that nobody awaits is held for this many gaps. Both it and its answer may be held, so
/// the limit is well under half of the 100 ms after which it would be sent again.
const UNAWAITED_GAPS: u32 = 8;
const UNAWAITED_MAX: Duration = Duration::from_millis(20);

/// Counts a node's busy connections, and sets the gap from that count.
#[derive(Debug, Default)]
pub(super) struct PacketBudget {
    /// The round trip to the nearest neighbour.
    pub round_trip: Duration,
    window: u64,
    busy: u32,
    busy_before: u32,
}

/// Decides when one connection sends its next packet.
#[derive(Debug, Default)]
pub(super) struct Hold {
    /// The window in which the gap was last set.
    window: u64,
    gap: Duration,
    last_packet: Instant,
    due: Option<Instant>,
}

impl PacketBudget {
    pub fn pressure(&self, now: Instant) -> PacketPressure {
        match if window_of(now) <= self.window + 1 { self.busy_before } else { 0 } {
            ..BUSY_MIN => PacketPressure::None,
            BUSY_MIN..BUSY_WHEN_SHORT => PacketPressure::Holding,
            BUSY_WHEN_SHORT.. => PacketPressure::Short,
        }
    }

    /// Each connection calls this with its first envelope of a window.
    pub fn gap(&mut self, is_neighbour: bool, now: Instant) -> Duration {
        let window = window_of(now);
        if window > self.window {
            self.busy_before = if window == self.window + 1 { self.busy } else { 0 };
            (self.window, self.busy) = (window, 0);
        }
        self.busy += u32::from(!is_neighbour);
        if self.busy_before < BUSY_MIN {
            return Duration::ZERO;
        }
        let spacing = SPACING_MIN.max(self.round_trip / PACKETS_PER_ROUND_TRIP);
        GAP_MAX.min(spacing * self.busy_before) / if is_neighbour { NEIGHBOUR_DIVISOR } else { 1 }
    }
}

impl Hold {
    /// Records that envelopes have been queued. `gap` asks the node's [`PacketBudget`].
    pub fn add(&mut self, is_awaited: bool, now: Instant, gap: impl FnOnce() -> Duration) {
        if window_of(now) > self.window {
            (self.window, self.gap) = (window_of(now), gap());
        }
        let due = if is_awaited {
            self.last_packet + self.gap
        } else {
            now + UNAWAITED_MAX.min(self.gap * UNAWAITED_GAPS)
        };
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    /// Until when the queued envelopes must still wait.
    pub fn until(&self, now: Instant) -> Option<Instant> {
        self.due.filter(|&due| now < due)
    }

    /// Records that all the queued envelopes are being sent.
    pub fn release(&mut self, now: Instant) {
        (self.last_packet, self.due) = (now, None);
    }
}

fn window_of(now: Instant) -> u64 {
    now.0 / WINDOW.as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(100);

    /// Gives each of so many connections an envelope at every step of a second. Returns how many packets
    /// they sent in its second half.
    fn packets(connections: usize, is_awaited: bool, round_trip: Duration) -> usize {
        let mut budget = PacketBudget { round_trip, ..PacketBudget::default() };
        let mut holds: Vec<_> = (0..connections).map(|_| Hold::default()).collect();
        let mut packets = 0;
        for step in 0..10_000 {
            let now = Instant(0) + STEP * step;
            for hold in &mut holds {
                hold.add(is_awaited, now, || budget.gap(false, now));
                if hold.until(now).is_none() {
                    hold.release(now);
                    packets += usize::from(step >= 5000);
                }
            }
        }
        packets
    }

    #[test]
    fn a_node_sends_no_more_packets_for_having_more_busy_connections() {
        for connections in [10, 40, 100] {
            assert!((6000..6400).contains(&packets(connections, true, Duration::ZERO)));
        }
    }

    #[test]
    fn a_node_sends_fewer_packets_when_its_round_trip_grows() {
        assert_eq!(packets(40, true, Duration::from_millis(8)), 2000);
    }

    #[test]
    fn nothing_is_held_while_few_connections_are_busy() {
        for is_awaited in [true, false] {
            assert_eq!(packets(3, is_awaited, Duration::from_millis(80)), 3 * 5000);
        }
    }

    #[test]
    fn envelopes_that_nobody_awaits_leave_by_themselves_in_bounded_time() {
        assert_eq!(packets(1000, false, Duration::from_secs(1)), 1000 * 25);
    }

    #[test]
    fn the_first_envelope_after_a_pause_in_the_load_is_not_held() {
        let (mut budget, mut hold) = (PacketBudget::default(), Hold::default());
        (0..40).for_each(|_| _ = budget.gap(false, Instant(0) + WINDOW));
        let now = Instant(0) + 3 * WINDOW;
        hold.add(false, now, || budget.gap(false, now));
        assert_eq!(hold.until(now), None);
    }
}
