//! Says whether a node stores enough events for its spare files to be worth their room. A node with
//! fewer frees its files at once, which then takes under a hundredth of the device's time.

use std::time::{Duration, Instant};

/// The flow is heavy while this many bytes come in each period.
const HEAVY_BYTES: u64 = 16 << 20;
const PERIOD: Duration = Duration::from_secs(4);

/// Watches the count of bytes that the event store has been given.
pub struct EventFlow {
    /// When the current period began, and the count then.
    period: (Instant, u64),
    was_heavy: bool,
}

impl EventFlow {
    pub fn new(now: Instant) -> Self {
        Self { period: (now, 0), was_heavy: false }
    }

    /// Whether the last whole period was heavy.
    pub fn is_heavy(&mut self, appended_bytes: u64, now: Instant) -> bool {
        let (began, before) = self.period;
        if now >= began + PERIOD {
            (self.period, self.was_heavy) =
                ((now, appended_bytes), appended_bytes - before >= HEAVY_BYTES);
        }
        self.was_heavy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flow_is_heavy_only_while_many_events_keep_coming() {
        let start = Instant::now();
        let mut flow = EventFlow::new(start);
        let readings = [(4, 10), (8, 20), (12, 40), (14, 40), (16, 60), (20, 61)];
        let heavy =
            readings.map(|(s, mib)| flow.is_heavy(mib << 20, start + Duration::from_secs(s)));
        assert_eq!(heavy, [false, false, true, true, true, false]);
    }
}
