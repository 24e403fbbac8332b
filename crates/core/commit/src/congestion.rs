//! Congestion control for a remote coordinator's session, in the manner of TCP's.
//!
//! Home's window bounds its memory, but says nothing of how fast it is just now. If a slow home
//! queued a whole window, attempts would time out before they were decided, and it would spend its
//! time on work that nobody waits for. So each session also keeps a window of its own, which shrinks
//! while home's answers are late. Only speed depends on it. See `journal/hot-home.md`.

use std::time::Duration;

use kore_model::Instant;

/// An answer to a Decide is late after this long. That is well before participants begin to ask home
/// about the attempt.
pub(crate) const LATE_AFTER: Duration = Duration::from_millis(250);
const SIZE_INITIAL: u32 = 16;
const SIZE_MIN: u32 = 4;

/// How many batches a session may run without adding to a queue at home.
#[derive(Clone, Debug, Hash)]
pub(crate) struct CongestionWindow {
    size: u32,
    /// Until then, late answers are to Decides from before the last decrease.
    next_decrease: Instant,
}

impl CongestionWindow {
    pub fn new() -> Self {
        Self { size: SIZE_INITIAL, next_decrease: Instant::default() }
    }

    pub fn size(&self) -> u32 {
        self.size
    }

    /// Grows by one, and so doubles in a round trip, if at least half of the window is in use.
    pub fn on_timely_answer(&mut self, running: u32, now: Instant) {
        if 2 * running >= self.size && now >= self.next_decrease {
            self.size += 1;
        }
    }

    pub fn on_late_answer(&mut self, now: Instant) {
        if now >= self.next_decrease {
            self.size = (self.size / 2).max(SIZE_MIN);
            self.next_decrease = now + LATE_AFTER;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_grows_only_while_it_is_used_and_halves_once_for_each_period() {
        let (mut window, start) = (CongestionWindow::new(), Instant::default());
        for _ in 0..100 {
            window.on_timely_answer(20, start);
        }
        assert_eq!(window.size(), 41);
        window.on_late_answer(start);
        window.on_late_answer(start + LATE_AFTER / 2);
        window.on_timely_answer(20, start + LATE_AFTER / 2);
        assert_eq!(window.size(), 20);
        for period in 1..10 {
            window.on_late_answer(start + period * LATE_AFTER);
        }
        assert_eq!(window.size(), SIZE_MIN);
    }
}
