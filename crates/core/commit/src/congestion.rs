//! Congestion control for a remote coordinator's session, in the manner of TCP's.
//!
//! Home's window bounds its memory, but says nothing of how fast it is just now. If a slow home
//! queued a whole window, attempts would time out before they were decided, and it would spend its
//! time on work that nobody waits for. So each session also keeps a window of its own, which shrinks
//! while home's answers are late. Only speed depends on it. See `journal/hot-home.md`.
//!
//! There is no slow start. The window also counts batches that wait for votes, so a small one would
//! let a silent participant hold up the batches that do not need it (rule 12).

use std::time::Duration;

use kore_model::Instant;

/// An answer to a Decide is late after this long, besides the wait for the disks. That is well before
/// participants begin to ask home about the attempt.
pub(crate) const LATE_AFTER: Duration = Duration::from_millis(250);
/// The window stops applying when no answer has been late for this long.
const LIFTED_AFTER: Duration = Duration::from_secs(5);
const SIZE_MIN: u32 = 4;

/// How many batches a session may run without adding to a queue at home.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct CongestionWindow {
    size: u32,
    last_decrease: Option<Instant>,
}

impl CongestionWindow {
    pub fn size(&self, now: Instant) -> u32 {
        if self.has_decreased_within(LIFTED_AFTER, now) { self.size } else { u32::MAX }
    }

    /// Grows by one, and so doubles in a round trip, if at least half of the window is in use.
    pub fn on_timely_answer(&mut self, running: u32, now: Instant) {
        if 2 * running >= self.size && !self.has_decreased_within(LATE_AFTER, now) {
            self.size += 1;
        }
    }

    /// Halves the window, unless the late Decide was sent before the last decrease.
    pub fn on_late_answer(&mut self, running: u32, now: Instant) {
        if !self.has_decreased_within(LATE_AFTER, now) {
            self.size = (self.size(now).min(running) / 2).max(SIZE_MIN);
            self.last_decrease = Some(now);
        }
    }

    fn has_decreased_within(&self, period: Duration, now: Instant) -> bool {
        self.last_decrease.is_some_and(|then| now < then + period)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_halves_once_a_period_and_grows_only_while_it_is_used() {
        let (mut window, start) = (CongestionWindow::default(), Instant::default());
        window.on_late_answer(40, start);
        window.on_late_answer(40, start + LATE_AFTER / 2);
        window.on_timely_answer(40, start + LATE_AFTER / 2);
        assert_eq!(window.size(start), 20);

        let later = start + LATE_AFTER;
        for _ in 0..100 {
            window.on_timely_answer(20, later);
        }
        assert_eq!(window.size(later), 41);
        for period in 1..10 {
            window.on_late_answer(40, start + period * LATE_AFTER);
        }
        assert_eq!(window.size(start + 10 * LATE_AFTER), SIZE_MIN);
    }

    #[test]
    fn the_window_applies_only_while_answers_have_lately_been_late() {
        let (mut window, start) = (CongestionWindow::default(), Instant::default());
        assert_eq!(window.size(start), u32::MAX);
        window.on_late_answer(40, start);
        assert_eq!(window.size(start + LIFTED_AFTER), u32::MAX);
    }
}
